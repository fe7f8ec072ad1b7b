//! Real backlogs and desks beside the agents, on links that break. Rank 0 answers only while its attempt could commit.

mod crowds;
mod two_runs;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use hashferry_store::Epoch;

use super::rules::running;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::bounds::SEAT_GRACE;
use crate::mutation::{Mutation, plant};
use crate::{Allowance, Ask, Backlog, Bytes, Desk, Link, Opening, Refusals, Session, Shown, ToClient, Turns, Wish};

const CLIENTS: u8 = 3;
const REQUESTS: u8 = 7;

/// Requests have two bytes, so only a client's first needs no grant.
const ALLOWANCE: Allowance = Allowance { shared_bytes: 6, standing_bytes: 2 };
const ACCOUNT_BYTES: u64 = 12;

/// Each request is its client and its number. This one outgrows the budget whenever it is shown first.
const TOO_LARGE: [u8; 2] = [1, 3];

fn answer_to(request: &[u8]) -> Vec<u8> {
    request.iter().map(|byte| !byte).collect()
}

/// A connection to the desk of one attempt.
struct Wire {
    link: Link,
    desk: (u16, Epoch),
    session: Session,
    up: VecDeque<Ask>,
    down: VecDeque<ToClient>,
}

struct Client {
    backlog: Backlog,
    wire: Option<Wire>,
    /// One that it has closed, and whose last words may still arrive.
    old_wire: Option<Wire>,
    replies: u8,
    /// It makes no call.
    is_away: bool,
    /// It keeps its link, and neither speaks nor listens.
    is_asleep: bool,
}

struct Host {
    epoch: Epoch,
    desk: Desk,
    /// What rank 0 works on, and since when.
    pass: Option<(u64, Vec<Bytes>, Duration)>,
    has_failed: bool,
}

struct Service {
    world: World,
    rng: Rng,
    takes_turns: bool,
    turn_timeout: Duration,
    /// One link in so many breaks at each tick.
    breaks: u32,
    clients: Vec<Client>,
    hosts: BTreeMap<u16, Host>,
    refusals: Refusals,
    links: usize,
    /// The messages, passes and answers so far.
    steps: usize,
    /// The clients whose requests rank 0 has been shown, without repeats.
    served: Vec<u8>,
}

impl World {
    /// Whether all members of this machine's attempt are in it, awake and within its reach.
    fn can_commit(&self, machine: u16) -> bool {
        let crew = |machine: u16| {
            self.agents[usize::from(machine)].as_ref().filter(|agent| agent.paused_until <= self.now)?.crew.as_ref()
        };
        crew(machine).is_some_and(|own| {
            let is_in =
                |other: &u16| crew(*other).is_some_and(|it| it.epoch == own.epoch) && self.are_joined(machine, *other);
            own.layout.members.iter().all(is_in)
        })
    }
}

impl Service {
    /// Machine 1 leads, and machine 0 runs rank 0.
    fn new(seed: u64, takes_turns: bool, breaks: u32) -> Self {
        let mut world = running(5, |world| world.rng.seed(seed));
        world.work_time = TIMEOUT;
        world.pause(0, 2 * TIMEOUT);
        let is_back = |world: &World| {
            world.agents.iter().flatten().all(|agent| {
                let directive = agent.node.directive();
                directive.is_running() && (directive.leader.machine, directive.roles.desk) == (1, 0)
            })
        };
        assert!(world.run_until(10 * TIMEOUT, is_back).unwrap());
        world.work_time = 100 * TIMEOUT;
        let mut rng = Rng::with_seed(seed);
        let client = |number| {
            let mut backlog = Backlog::new(rng.u64(..));
            (0..REQUESTS).for_each(|request| backlog.push(vec![number, request]));
            backlog.close(None);
            Client { backlog, wire: None, old_wire: None, replies: 0, is_away: false, is_asleep: false }
        };
        let (clients, (hosts, refusals, served)) = ((0..CLIENTS).map(client).collect(), Default::default());
        Self {
            world,
            rng,
            takes_turns,
            turn_timeout: TIMEOUT,
            breaks,
            clients,
            hosts,
            refusals,
            links: 0,
            steps: 0,
            served,
        }
    }

    fn run_ranks(&mut self, machine: u16) {
        let (now, can_commit) = (self.world.now, self.world.can_commit(machine));
        let agent = self.world.agent(machine).filter(|agent| agent.node.directive().is_running());
        let attempt = agent.filter(|agent| agent.node.directive().roles.desk == machine);
        let Some((epoch, paused_until)) = attempt.and_then(|it| Some((it.crew.as_ref()?.epoch, it.paused_until)))
        else {
            return drop(self.hosts.remove(&machine));
        };
        let named = self.world.agent(machine).expect("it runs").node.approval();
        if self.hosts.get(&machine).is_none_or(|host| host.epoch != epoch) {
            let turns = self.takes_turns.then(|| Turns::new(named.turn, self.turn_timeout, now));
            let desk = Desk::new(epoch.counter, ACCOUNT_BYTES, false, turns);
            self.hosts.insert(machine, Host { epoch, desk, pass: None, has_failed: false });
        }
        let Some(host) = self.hosts.get_mut(&machine).filter(|host| paused_until <= now && !host.has_failed) else {
            return;
        };
        if let Some((first, requests, _)) = host.pass.take_if(|(.., since)| can_commit && now - *since >= millis(20)) {
            let shared = (first..).zip(requests).take_while(|(_, request)| **request != TOO_LARGE);
            shared.for_each(|(id, request)| _ = host.desk.answer(id, answer_to(&request)));
            self.steps += 1;
        }
        for link in host.desk.tend(&self.refusals, named, || 2, now) {
            self.clients.iter_mut().for_each(|client| _ = client.wire.take_if(|wire| wire.link == link));
        }
        self.world.view(machine).into_iter().for_each(|view| view.desk = host.desk.view());
        if host.pass.is_none()
            && let Some(Shown::Requests(id, requests)) = host.desk.show(&self.refusals, 12)
        {
            self.served.extend(requests.iter().map(|request| request[0]));
            self.served.dedup();
            if *requests[0] == TOO_LARGE {
                self.refusals.note(id, "it does not fit".into());
                self.world.kill_rank(machine);
                host.has_failed = true;
            }
            (host.pass, self.steps) = (Some((id, requests, now)), self.steps + 1);
        }
    }

    fn run_client(&mut self, number: u8) -> Checked {
        let (client, now) = (&mut self.clients[usize::from(number)], self.world.now);
        let is_open = |(machine, epoch): (u16, Epoch)| self.hosts.get(&machine).is_some_and(|host| host.epoch == epoch);
        // It hears of a later attempt from the other hosts.
        let newest = self.hosts.iter().map(|(machine, host)| (*machine, host.epoch)).max_by_key(|(_, epoch)| *epoch);
        let is_broken = |wire: &mut Wire| {
            !is_open(wire.desk) || Some(wire.desk) != newest || client.is_away || self.rng.u32(..self.breaks) == 1
        };
        let ended = match client.wire.take_if(is_broken) {
            Some(wire) => client.old_wire.replace(wire),
            None => client.old_wire.take_if(|_| self.rng.u8(..4) == 0),
        };
        if let Some(Wire { link, desk: (machine, _), up, .. }) = ended
            && let Some(Host { desk, .. }) = self.hosts.get_mut(&machine)
        {
            for ask in up {
                let displaced = desk.hear((number.into(), link), ALLOWANCE, ask)?;
                for wire in [&mut client.wire, &mut client.old_wire] {
                    wire.take_if(|wire| Some(wire.link) == displaced);
                }
            }
            desk.hang_up(link, now);
        }
        let Some(desk) = newest.filter(|_| !client.is_away && !client.is_asleep) else { return Ok(()) };
        let wire = client.wire.get_or_insert_with(|| {
            self.links += 1;
            let session =
                Session::new(&Opening { attempt: desk.1.counter, allowance: ALLOWANCE, ..Opening::default() });
            Wire { link: Link::Connection(self.links), desk, session, up: VecDeque::new(), down: VecDeque::new() }
        });
        wire.up.extend(std::iter::from_fn(|| client.backlog.next_ask(&mut wire.session)));
        let node = self.world.agent(desk.0).map(|agent| &mut agent.node);
        let desk = &mut self.hosts.get_mut(&desk.0).expect("it is open").desk;
        wire.down.extend(std::iter::from_fn(|| desk.next_word(wire.link)));
        if let Some(ask) = self.rng.bool().then(|| wire.up.pop_front()).flatten() {
            if let (Wish::Finish(_), Some(node)) = (&ask.wish, node) {
                node.note_finished_client(number.into());
            }
            let displaced = desk.hear((number.into(), wire.link), ALLOWANCE, ask)?;
            client.old_wire.take_if(|old| Some(old.link) == displaced);
            self.steps += 1;
        }
        match self.rng.bool().then(|| wire.down.pop_front()).flatten() {
            Some(ToClient::Turn { holder, .. }) => client.backlog.holder = Some(holder),
            Some(ToClient::Grant(ids)) => wire.session.note_grant(ids),
            Some(ToClient::Reply(id, reply)) if client.backlog.settle(id, 2).is_some() => {
                let request = [number, client.replies];
                if reply.as_deref().ok() != (request != TOO_LARGE).then(|| answer_to(&request)).as_ref() {
                    return Err(format!("{request:?} gets the reply {reply:?}"));
                }
                (client.replies, self.steps) = (client.replies + 1, self.steps + 1);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the clients had all their replies before so many steps.
    fn run(&mut self, steps: usize) -> Checked<bool> {
        let (mut last_replies, mut last_reply) = (0, self.world.now);
        while self.steps < steps {
            let replies = self.clients.iter().map(|client| client.replies).sum();
            if std::mem::replace(&mut last_replies, replies) != replies {
                last_reply = self.world.now;
            }
            if replies == CLIENTS * REQUESTS {
                return Ok(true);
            }
            if self.world.now - last_reply > Duration::from_secs(8) {
                return Err(format!("no reply follows the first {replies}: {:?}", self.world.endings));
            }
            self.tick()?;
        }
        Ok(false)
    }

    fn tick(&mut self) -> Checked {
        self.world.wait(millis(5))?;
        self.world.all().for_each(|machine| self.run_ranks(machine));
        (0..CLIENTS).try_for_each(|number| self.run_client(number))
    }
}

#[test]
fn each_request_gets_its_own_reply_once_whenever_the_leader_or_the_host_of_rank_0_is_lost() {
    type Fault = fn(&mut World, u16);
    let faults: [Fault; 3] = [
        World::destroy,
        |world, machine| world.pause(machine, 3 * TIMEOUT),
        |world, machine| world.partition(&[machine]),
    ];
    for (takes_turns, victim) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        for step in 0.. {
            let mut service = Service::new(1, takes_turns, 1);
            if service.run(step).unwrap() {
                assert!(step > 40);
                break;
            }
            faults[step % 3](&mut service.world, victim);
            assert_eq!(service.run(usize::MAX), Ok(true), "machine {victim} at step {step}");
        }
    }
}

fn run_on_bad_links(seed: u64) -> Checked {
    let mut service = Service::new(seed, seed.is_multiple_of(3), 12);
    let (step, victim) = (service.rng.usize(..150), service.rng.u16(..3));
    service.run(step)?;
    service.world.destroy(victim);
    service.run(usize::MAX).map(drop)
}

#[test]
fn random_breaks_of_the_clients_links_lose_and_repeat_no_reply() {
    super::schedules::assert_pass(0..30, run_on_bad_links);
}

#[test]
fn a_request_that_is_taken_twice_or_a_reply_that_is_sent_only_on_an_old_link_is_caught() {
    for (mutation, words) in [(Mutation::TakeRepeats, "gets the reply"), (Mutation::DeliverOnce, "no reply follows")] {
        plant(Some(mutation));
        let is_caught = (0..30).any(|seed| run_on_bad_links(seed).is_err_and(|error| error.contains(words)));
        plant(None);
        assert!(is_caught, "{mutation:?}");
    }
}

#[test]
fn a_client_keeps_its_turn_through_restarts_and_broken_links() {
    for seed in 0..10 {
        let mut service = Service::new(seed, true, 40);
        service.run(25).unwrap();
        service.world.destroy(0);
        assert_eq!(service.run(usize::MAX), Ok(true));
        assert_eq!(service.served.len(), usize::from(CLIENTS), "seed {seed}: {:?}", service.served);
    }
}

impl Service {
    /// Client 0 has the turn and a reply. It is away now, and the others begin to call.
    fn with_a_holder(seed: u64, turn_timeout: Duration) -> Self {
        let mut service = Self { turn_timeout, ..Self::new(seed, true, 1) };
        service.clients[1..].iter_mut().for_each(|client| client.is_away = true);
        while service.clients[0].replies == 0 {
            service.run(service.steps + 1).unwrap();
        }
        service.clients.iter_mut().for_each(|client| client.is_away = !client.is_away);
        service
    }

    /// Returns how long it took until rank 0 was shown another client's request, unless that is over `most`.
    fn await_other(&mut self, most: Duration) -> Option<Duration> {
        let start = self.world.now;
        while self.served == [0] && self.world.now - start < most {
            self.tick().unwrap();
        }
        (self.served != [0]).then(|| self.world.now - start)
    }

    fn await_new_desk(&mut self) {
        let newest = |service: &Self| service.hosts.values().map(|host| host.epoch).max();
        let old = newest(self);
        while newest(self) <= old {
            self.tick().unwrap();
        }
    }
}

/// The newcomers reach the next desk first.
fn keeps_turn_from_newcomers(seed: u64) -> bool {
    let mut service = Service::with_a_holder(seed, TIMEOUT);
    service.clients.iter_mut().for_each(|client| client.is_away = true);
    service.world.destroy(seed as u16 % 2);
    service.await_new_desk();
    service.clients[1..].iter_mut().for_each(|client| client.is_away = false);
    service.await_other(TIMEOUT / 2);
    service.clients[0].is_away = false;
    service.run(usize::MAX).unwrap() && service.served.len() == usize::from(CLIENTS)
}

#[test]
fn a_fault_gives_no_newcomer_the_turn() {
    assert!((0..6).all(keeps_turn_from_newcomers));
    plant(Some(Mutation::ForgetTurn));
    let is_caught = !keeps_turn_from_newcomers(0);
    plant(None);
    assert!(is_caught);
}

#[test]
fn the_turn_passes_at_once_if_its_holder_has_told_any_host_that_it_has_ended() {
    for witness in 1..5 {
        let mut service = Service::with_a_holder(witness.into(), 100 * TIMEOUT);
        service.world.destroy(0);
        service.world.agent(witness).unwrap().node.note_finished_client(0);
        service.await_new_desk();
        assert!(service.await_other(millis(500)).is_some(), "{witness}");
    }
}

#[test]
fn restarts_do_not_begin_the_wait_for_an_absent_holder_anew() {
    let mut service = Service::with_a_holder(1, Duration::from_secs(6));
    // Its link never closes.
    (service.clients[0].is_away, service.clients[0].is_asleep) = (false, true);
    let waits = (0..3).map(|_| {
        service.world.kill_rank(2);
        service.await_new_desk();
        service.await_other(millis(2500))
    });
    assert!(matches!(Vec::from_iter(waits)[..], [None, None, Some(_)]));
}

#[test]
fn nor_does_one_lengthen_the_wait_for_a_holder_that_has_hung_up() {
    let mut service = Service::with_a_holder(1, 100 * TIMEOUT);
    assert!(service.await_other(millis(500)).is_none());
    service.world.destroy(0);
    service.await_new_desk();
    assert!(service.await_other(SEAT_GRACE + millis(500)).is_some());
}

#[test]
fn a_holder_that_asks_nothing_gives_way_after_the_timeout_and_gets_the_turn_again() {
    let mut service = Service::with_a_holder(1, TIMEOUT);
    (service.clients[0].is_away, service.clients[0].is_asleep) = (false, true);
    assert!(service.await_other(2 * TIMEOUT).is_some_and(|time| time >= TIMEOUT - millis(100)));
    service.clients[0].is_asleep = false;
    assert_eq!(service.run(usize::MAX), Ok(true));
}

/// The desk's host is cut off, alone or with the leader, and a client reaches only that one. The client is new, or
/// else it has been served there before and now reads.
fn serves_behind_a_cut(side: &[u16], is_new: bool) -> bool {
    let mut service = Service::new(1, false, 1);
    service.clients.iter_mut().for_each(|client| client.is_away = true);
    (service.clients[0].backlog, service.clients[0].is_away) = (Backlog::new(0), is_new);
    (0..40).for_each(|_| service.tick().unwrap());
    service.world.partition(side);
    let client = &mut service.clients[0];
    client.is_away = false;
    if !is_new {
        client.backlog.is_read = |_| true;
    }
    client.backlog.push(vec![0, 0]);
    let old = service.hosts[&0].epoch;
    while service.served.is_empty() {
        service.tick().unwrap();
    }
    service.hosts.values().all(|host| host.epoch == old)
}

#[test]
fn a_desk_that_may_have_been_replaced_serves_no_new_client_and_no_read() {
    for (side, is_new) in [(&[0][..], true), (&[0, 1], true), (&[0], false), (&[0, 1], false)] {
        assert!(!serves_behind_a_cut(side, is_new), "{side:?} {is_new}");
        plant(Some(Mutation::ServeUnheard));
        let is_caught = serves_behind_a_cut(side, is_new);
        plant(None);
        assert!(is_caught, "{side:?}");
    }
}

#[test]
fn a_client_that_takes_no_replies_gets_one_pass_and_holds_up_nobody() {
    let (mut desk, refusals, mut passes) = (Desk::new(0, 1 << 20, true, None), Refusals::default(), [0; 2]);
    let opening = Opening { allowance: Allowance { shared_bytes: 99, standing_bytes: 99 }, ..Opening::default() };
    let mut clients = [0, 1].map(|number| {
        let mut backlog = Backlog::new(u64::from(number) << 60);
        (0..100).for_each(|_| backlog.push(vec![number]));
        (backlog, Session::new(&opening))
    });
    while clients[1].0.oldest().is_some() {
        for (number, (backlog, session)) in clients.iter_mut().enumerate() {
            while let Some(ask) = backlog.next_ask(session) {
                desk.hear((number as u64, Link::Connection(number)), opening.allowance, ask).unwrap();
            }
        }
        let Some(Shown::Requests(first, requests)) = desk.show(&refusals, 99) else { panic!("rank 0 waits") };
        passes[usize::from(requests[0][0])] += 1;
        (first..).zip(requests).for_each(|(id, _)| _ = desk.answer(id, vec![0; 10_000]));
        while let Some(ToClient::Reply(id, Ok(answer))) = desk.next_word(Link::Connection(1)) {
            clients[1].0.settle(id, answer.len()).unwrap();
        }
    }
    assert_eq!(passes, [1, 13]);
}

#[test]
fn late_words_on_an_old_link_close_the_new_one() {
    let (mut desk, mut backlog) = (Desk::new(0, 0, false, None), Backlog::new(0));
    let mut hear = |link| {
        let ask = backlog.next_ask(&mut Session::new(&Opening::default())).unwrap();
        desk.hear((1, Link::Connection(link)), ALLOWANCE, ask).unwrap()
    };
    assert_eq!([2, 2, 1].map(&mut hear), [None, None, Some(Link::Connection(2))]);
}

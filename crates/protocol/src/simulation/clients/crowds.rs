//! Many clients at one desk, with requests and replies of all sizes. Some stall, and links break.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;

use crate::bounds::{MAX_CLIENTS, REQUESTS_AT_ONCE, STALL, STANDING_BYTES};
use crate::mutation::{Mutation, plant};
use crate::simulation::schedules::assert_pass;
use crate::simulation::world::{Checked, millis};
use crate::{Allowance, Approval, Ask, Backlog, Desk, Link, Opening, Refusals, Session, Shown, ToClient};

const ACCOUNT_BYTES: u64 = 200_000;
const LONGEST_REQUEST_BYTES: u64 = 300_000;
const LONGEST_REPLY_BYTES: u64 = 60_000;

struct Wire {
    link: Link,
    session: Session,
    up: VecDeque<Ask>,
    down: VecDeque<ToClient>,
}

struct Client {
    backlog: Backlog,
    /// The bytes of the requests that have no reply.
    due: VecDeque<usize>,
    wire: Option<Wire>,
    /// From then on it does nothing, until all the others are done.
    stalls_at: Option<Duration>,
}

/// A reply says how long its request was.
fn answer_to(bytes: usize) -> Vec<u8> {
    let mut answer = bytes.to_le_bytes().to_vec();
    answer.resize(8 + bytes * 7919 % [100, LONGEST_REPLY_BYTES as usize - 8][bytes % 2], 0);
    answer
}

impl Client {
    fn draw(rng: &mut Rng) -> Self {
        let mut backlog = Backlog::new(rng.u64(..));
        let most = [100, 10_000, 100_000, 100_000, 350_000][rng.usize(..5)];
        let due = VecDeque::from_iter((0..rng.usize(1..20)).map(|_| rng.usize(..most)));
        due.iter().for_each(|bytes| backlog.push(vec![0; *bytes]));
        Self { backlog, due, wire: None, stalls_at: (rng.u8(..8) == 0).then(|| millis(rng.u64(..400))) }
    }

    /// Returns whether it has had a reply.
    fn step(&mut self, (number, links): (u64, &mut usize), desk: &mut Desk, rng: &mut Rng) -> Checked<bool> {
        let wire = self.wire.get_or_insert_with(|| {
            *links += 1;
            let session = Session::new(&Opening { allowance: Allowance::OF_GUEST, ..Opening::default() });
            Wire { link: Link::Connection(*links), session, up: VecDeque::new(), down: VecDeque::new() }
        });
        wire.up.extend(std::iter::from_fn(|| self.backlog.next_ask(&mut wire.session)));
        for ask in wire.up.drain(..rng.usize(..=wire.up.len())) {
            desk.hear((number, wire.link), Allowance::OF_GUEST, ask)?;
        }
        wire.down.extend(std::iter::from_fn(|| desk.next_word(wire.link)));
        let due = self.due.len();
        for word in wire.down.drain(..rng.usize(..=wire.down.len())) {
            match word {
                ToClient::Grant(ids) => wire.session.note_grant(ids),
                ToClient::Reply(id, reply)
                    if self.backlog.settle(id, reply.as_ref().map_or(0, |it| it.len())).is_some() =>
                {
                    let bytes = self.due.pop_front().ok_or("a reply has no request")?;
                    if reply.as_deref().ok()
                        != (bytes as u64 <= LONGEST_REQUEST_BYTES).then(|| answer_to(bytes)).as_ref()
                    {
                        return Err(format!("a request of {bytes} bytes gets the wrong reply"));
                    }
                }
                _ => {}
            }
        }
        Ok(self.due.len() < due)
    }
}

fn serve_a_crowd(seed: u64) -> Checked {
    let (mut rng, refusals) = (Rng::with_seed(seed), Refusals::default());
    let mut clients = Vec::from_iter((0..rng.usize(2..=MAX_CLIENTS)).map(|_| Client::draw(&mut rng)));
    let (mut desk, mut links) = (Desk::new(0, ACCOUNT_BYTES, true, None), 0);
    let (mut now, mut last_reply) = (Duration::ZERO, Duration::ZERO);
    // Each client that stalls may get a grant once, and then costs one wait.
    let patience = STALL * (1 + clients.iter().filter(|client| client.stalls_at.is_some()).count() as u32);
    while clients.iter().any(|client| !client.due.is_empty()) {
        now += millis(20);
        if clients.iter().all(|client| client.due.is_empty() || client.stalls_at.is_some()) {
            clients.iter_mut().for_each(|client| client.stalls_at = None);
        }
        for (number, client) in (0..).zip(&mut clients).filter(|(_, it)| it.stalls_at.is_none_or(|at| now < at)) {
            if let Some(wire) = client.wire.take_if(|_| rng.u8(..200) == 0) {
                desk.hang_up(wire.link, now);
            }
            last_reply = if client.step((number, &mut links), &mut desk, &mut rng)? { now } else { last_reply };
        }
        for link in desk.tend(&refusals, Approval::default(), || LONGEST_REQUEST_BYTES, now) {
            clients.iter_mut().for_each(|client| _ = client.wire.take_if(|wire| wire.link == link));
        }
        let (standing, pass) = (clients.len() as u64 * STANDING_BYTES, REQUESTS_AT_ONCE as u64 * LONGEST_REPLY_BYTES);
        let [requests, replies] = desk.held_bytes();
        if requests > LONGEST_REQUEST_BYTES + standing || replies > ACCOUNT_BYTES + pass + standing {
            return Err(format!("the desk holds {requests} bytes of requests and {replies} of replies"));
        }
        if let Some(Shown::Requests(first, shown)) = desk.show(&refusals, ACCOUNT_BYTES) {
            (first..).zip(shown).for_each(|(id, request)| _ = desk.answer(id, answer_to(request.len())));
        }
        if now - last_reply > patience {
            return Err(format!("no reply has come for {patience:?}"));
        }
    }
    Ok(())
}

#[test]
fn random_crowds_stay_within_one_account_and_each_request_gets_its_reply() {
    assert_pass(0..20, serve_a_crowd);
}

#[test]
fn a_desk_with_no_account_or_one_that_waits_for_stalled_clients_is_caught() {
    for (mutation, words) in [(Mutation::KeepNoAccount, "the desk holds"), (Mutation::WaitForStalled, "no reply")] {
        plant(Some(mutation));
        let is_caught = (0..20).any(|seed| serve_a_crowd(seed).is_err_and(|error| error.contains(words)));
        plant(None);
        assert!(is_caught, "{mutation:?}");
    }
}

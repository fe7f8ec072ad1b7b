//! The launcher's loop: starts its agents, passes on what they say, and decides whose verdict is the job's.

use std::io;
use std::ops::Range;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::time::Instant;

use hashferry_control::wire;
use hashferry_protocol::{Ending, Layout, Run, Setback, ToClient, Verdict, Whereabouts};

use super::child::Children;
use super::inbox::{Message, watch_signals};
use super::last_resort;
use crate::agent::{self, Listeners};
use crate::bounds::{FAREWELL, MAX_QUEUED_LINES};
use crate::clients::{Caller, Client, Heard, Route};
use crate::launcher_messages::{FromLauncher, Sink, ToLauncher};
use crate::site::Site;
use crate::system::{self, Lifeline};
use crate::{Error, ErrorKind, Event, Fault, Placement, mailbox};

struct AgentHandle {
    listeners: Listeners,
    /// `None` once it is no more.
    orders: Option<Box<dyn Fn(FromLauncher)>>,
    has_spoken_last: bool,
    /// Since the last commit.
    deaths: u32,
}

/// Whom the job waits for, if that was its last news. Each follower tells of a silent leader, and one is enough.
#[derive(Default)]
struct Awaited(Option<(u32, Fault)>);

impl Awaited {
    fn is_repeat(&mut self, event: &Event) -> bool {
        let awaited = match event {
            Event::Waiting(culprit) => Some((culprit.rank, culprit.fault)),
            // Ranks go on without a leader, so what they say does not show that the wait is over.
            Event::Output { .. } | Event::Published(_) => return false,
            _ => None,
        };
        std::mem::replace(&mut self.0, awaited) == awaited && awaited.is_some()
    }
}

pub struct Supervisor<'a> {
    site: Site,
    events: &'a mut dyn FnMut(Event),
    messages: SyncSender<Message>,
    /// `None` if the one agent runs in this process.
    children: Option<Children>,
    agents: Vec<AgentHandle>,
    /// Until this host is to read them.
    requests: Option<Receiver<Vec<u8>>>,
    client: Client,
    /// While it reads them, and rank 0 runs on another host.
    caller: Option<Caller>,
    callers_made: u64,
    restarts: u32,
    round: u64,
    awaited: Awaited,
    is_stopping: bool,
    ending: Option<Ending>,
    /// When the agents that have not ended by themselves are killed.
    deadline: Option<Instant>,
}

impl<'a> Supervisor<'a> {
    pub fn run(
        site: Site,
        listeners: Vec<Listeners>,
        requests: Option<Receiver<Vec<u8>>>,
        events: &'a mut dyn FnMut(Event),
    ) -> Verdict {
        let failure = |error: io::Error| system::blame("cannot start an agent", &error, ErrorKind::Failed);
        let (messages, inbox) = sync_channel(MAX_QUEUED_LINES);
        let (lifeline, keeps_them_alive) = Lifeline::new().map_err(failure)?;
        // A slow reader can keep the inbox full for minutes.
        let ((urgent, urgent_inbox), waker) = (channel(), messages.clone());
        let notices = urgent.clone();
        let explain =
            move |signal| drop(notices.send(Message::Agent(0, ToLauncher::Event(system::explain_signal(signal)))));
        let pass_on =
            move |signal| _ = urgent.send(Message::Signal(signal)).is_ok() && waker.try_send(Message::Wake).is_ok();
        let signals = watch_signals(explain, pass_on).map_err(failure)?;
        last_resort::hand_over();
        let replies = messages.clone();
        site.launch.recap.on_reply(move || drop(replies.send(Message::Replied)));
        let children = match &site.launch.placement {
            Placement::Machines { agent_command, .. } => {
                Some(Children::new(agent_command, listeners.len(), lifeline, &messages).map_err(failure)?)
            }
            _ => None,
        };
        let mut supervisor = Self {
            events,
            messages,
            children,
            agents: listeners
                .into_iter()
                .map(|listeners| AgentHandle { listeners, orders: None, has_spoken_last: false, deaths: 0 })
                .collect(),
            requests,
            client: Client::new(),
            caller: None,
            callers_made: 0,
            restarts: 0,
            round: 0,
            awaited: Awaited::default(),
            is_stopping: false,
            ending: None,
            deadline: None,
            site,
        };
        if supervisor.site.machine == 0 {
            supervisor.read_requests().map_err(failure)?;
        }
        supervisor.start().map_err(failure)?;
        let mut keeps_them_alive = Some(keeps_them_alive);
        while supervisor.agents.iter().any(|handle| handle.orders.is_some()) {
            let message = match supervisor.deadline {
                Some(deadline) => inbox.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok(),
                None => inbox.recv().ok(),
            };
            urgent_inbox.try_iter().try_for_each(|message| supervisor.take(message)).map_err(failure)?;
            match message {
                Some(message) => supervisor.take(message).map_err(failure)?,
                None if keeps_them_alive.take().is_some() => supervisor.deadline = Some(Instant::now() + FAREWELL / 2),
                // One that is stuck on its disk does not die even when it is killed.
                None => break,
            }
        }
        signals.close();
        supervisor
            .ending
            .map_or_else(|| Err(Error::new(ErrorKind::Resumable, "every agent has died")), |ending| ending.verdict)
    }

    fn read_requests(&mut self) -> io::Result<()> {
        let (Some(requests), messages) = (self.requests.take(), self.messages.clone()) else { return Ok(()) };
        self.client.fill_from(requests, move |request| messages.send(Message::Request(request)).is_ok())
    }

    #[inline(never)]
    fn call(&mut self, desk: Option<Whereabouts>, run: Option<Run>) -> io::Result<()> {
        let Some(desk) = desk else {
            self.caller = None;
            self.hear_desk(Route::Caller, ToClient::Closed);
            return Ok(());
        };
        if self.caller.is_none() {
            self.callers_made += 1;
            let (site, number, messages) = (&self.site, self.callers_made, self.messages.clone());
            let hear = move |heard| drop(messages.send(Message::Called(number, heard)));
            let proof = (site.secret.clone(), site.terms(), Some((site.machine, site.host_list().digest())));
            self.caller = Some(Caller::start(proof, site.directory(), hear)?);
        }
        self.caller.iter().for_each(|caller| caller.hint(desk, run));
        Ok(())
    }

    fn hear_desk(&mut self, route: Route, word: ToClient) {
        if let ToClient::Open(opening) = &word {
            self.site.launch.recap.note_attempt(opening.attempt, opening.origin, opening.recap);
        }
        self.client.hear(route, word).into_iter().for_each(|event| self.pass_on_from_desk(event));
    }

    fn pass_on_from_desk(&mut self, event: Event) {
        let Event::Answer(_) = event else { return (self.events)(event) };
        self.site.launch.recap.note_answer();
        (self.events)(event);
        if self.site.launch.rebuild != crate::Rebuild::WithRecap {
            self.note_reply();
        }
        last_resort::note_life();
    }

    fn send_requests(&mut self) {
        // A restored rank 0 asks before it opens its desk, and reads its whole plan if there are none.
        self.client.news_for_closed_desks().into_iter().for_each(|any| self.order(&FromLauncher::HasRequests(any)));
        // A line of a job that grows takes many requests, and the stop's commit may need the next one's safe point.
        let is_within_line =
            self.site.launch.rebuild == crate::Rebuild::WithRecap && self.client.backlog.oldest().is_some();
        if !self.is_stopping || is_within_line {
            self.client.speak(|route, asks| match (route, &self.caller) {
                (Route::Agent(place), _) => self.agents[place]
                    .orders
                    .iter()
                    .zip([FromLauncher::Asks(asks)])
                    .for_each(|(orders, asks)| orders(asks)),
                (Route::Caller, Some(caller)) => caller.send(asks),
                (Route::Caller, None) => {}
            });
        }
    }

    fn start(&mut self) -> io::Result<()> {
        if self.children.is_some() {
            return self.start_children(0..self.agents.len(), None);
        }
        let (handle, messages, (orders, orders_read)) = (&mut self.agents[0], self.messages.clone(), channel());
        handle.orders = Some(Box::new(move |order| drop(orders.send(order))));
        let payload = std::mem::take(&mut self.site.launch.payload);
        let (mut site, listeners, sink) = (self.site.clone(), std::mem::take(&mut handle.listeners), messages.clone());
        site.launch.payload = payload;
        let sink: Sink = Arc::new(move |up| drop(sink.send(Message::Agent(0, up))));
        mailbox::spawn("agent", move || {
            // A panic has been printed, and must not leave the launcher waiting.
            let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                agent::serve(site, listeners, orders_read, &sink)
            }));
            let _ = messages.send(Message::Ended(0, None));
        })
    }

    fn start_children(&mut self, places: Range<usize>, setback: Option<Setback>) -> io::Result<()> {
        let children = self.children.as_ref().expect("only an agent in a process of its own starts again");
        let memory_bytes = self.site.memory_bytes / self.agents.len() as u64;
        let site = Arc::new(wire::encode(&Site { memory_bytes, ..self.site.clone() }));
        for place in places {
            let handle = &mut self.agents[place];
            let listener = handle.listeners.agents.first().expect("each of several machines listens").try_clone()?;
            let order = children.start(site.clone(), (place as u16, setback.clone()), listener);
            if self.is_stopping {
                order(FromLauncher::Stop);
            }
            handle.orders = Some(Box::new(order));
        }
        Ok(())
    }

    fn order(&self, order: &FromLauncher) {
        self.agents.iter().filter_map(|handle| handle.orders.as_ref()).for_each(|orders| orders(order.clone()));
    }

    fn take(&mut self, message: Message) -> io::Result<()> {
        match message {
            Message::Agent(_, ToLauncher::Event(event)) => {
                let is_line = matches!(event, Event::Output { .. });
                if event == Event::Reading(true) {
                    self.read_requests()?;
                }
                self.pass_on(event);
                if is_line {
                    last_resort::note_life();
                }
                // An agent that still has lines to deliver is not stuck, however long their reader takes.
                self.deadline = self.deadline.map(|_| Instant::now() + 2 * FAREWELL);
            }
            Message::Agent(place, ToLauncher::Desk(word)) => self.hear_desk(Route::Agent(place), word),
            Message::Agent(_, ToLauncher::MustCall(desk, run)) => self.call(desk, run)?,
            Message::Called(number, Heard::Word(word)) if number == self.callers_made && self.caller.is_some() => {
                self.hear_desk(Route::Caller, word)
            }
            // Its own agent tells of the job's troubles.
            Message::Called(..) => {}
            Message::Agent(_, ToLauncher::Forgiven(failures)) if failures > self.site.forgiven => {
                self.forgive(failures)
            }
            Message::Agent(_, ToLauncher::Forgiven(_)) => {}
            Message::Agent(place, ToLauncher::WantsRecap { origin }) => {
                if let Some((orders, recap)) =
                    self.agents[place].orders.as_ref().zip(self.site.launch.recap.get(origin))
                {
                    orders(FromLauncher::Recap(recap));
                }
            }
            Message::Agent(place, ToLauncher::AwaitsLines(mark)) => {
                self.agents[place].orders.iter().for_each(|orders| orders(FromLauncher::HasPrinted(mark)));
            }
            Message::Agent(_, ToLauncher::Renumbered(place)) => self.site.machine = place,
            Message::Agent(place, ToLauncher::WantsOutlook) => {
                let outlook = self.site.launch.outlook.get();
                self.agents[place].orders.iter().for_each(|orders| orders(FromLauncher::Outlook(outlook)));
            }
            Message::Agent(_, ToLauncher::Stopping) => last_resort::note_life(),
            Message::Agent(place, ToLauncher::End(ending)) => {
                self.agents[place].has_spoken_last = true;
                self.conclude(ending);
                // All that is left is for them to exit, which one that is stuck on its disk never does.
                if self.agents.iter().all(|handle| handle.has_spoken_last || handle.orders.is_none()) {
                    self.deadline = Some(Instant::now() + FAREWELL / 4);
                }
            }
            Message::Request(Some(request)) => self.client.backlog.push(request),
            Message::Request(None) => self.client.backlog.close(self.site.launch.intake.get().copied()),
            Message::Signal(FromLauncher::Interrupt) => {
                self.order(&FromLauncher::Interrupt);
                self.conclude(Ending {
                    verdict: Err(Error::new(ErrorKind::Resumable, "interrupted")),
                    has_quorum: true,
                });
            }
            Message::Signal(order) => {
                self.is_stopping = true;
                self.order(&order);
            }
            Message::Replied => self.note_reply(),
            Message::Wake => {}
            Message::Ended(place, status) => self.bury(place, status)?,
        }
        self.send_requests();
        Ok(())
    }

    /// A line that has its reply is never asked again, so that is progress even without a commit.
    fn note_reply(&mut self) {
        if self.site.forgiven < self.restarts {
            self.forgive(self.restarts);
            self.order(&FromLauncher::Replied { restarts: self.restarts });
        }
    }

    fn forgive(&mut self, failures: u32) {
        self.agents.iter_mut().for_each(|handle| handle.deaths = 0);
        self.site.forgiven = failures;
    }

    fn pass_on(&mut self, event: Event) {
        if matches!(event, Event::Committed { .. }) {
            self.forgive(self.restarts);
        }
        if self.awaited.is_repeat(&event) {
            return;
        }
        self.site.follows_own_commit |= matches!(event, Event::Committed { .. });
        match event {
            // When the machines split evenly, both halves tell of it.
            Event::Restarting { restarts, .. } if restarts <= self.restarts => return,
            Event::Restarting { restarts, .. } => self.restarts = restarts,
            Event::TooLarge { id, ref cause } if self.client.settle(id, Err(cause.clone())).is_none() => return,
            Event::Progress(progress) => self.round = progress.round,
            Event::Committed { round, .. } | Event::Started { round: round @ 1.. } => {
                (self.site.has_committed, self.round) = (true, round)
            }
            _ => {}
        }
        (self.events)(event);
    }

    /// A minority's verdict stands only if no other comes.
    fn conclude(&mut self, ending: Ending) {
        if ending.has_quorum && self.deadline.is_none() {
            self.deadline = Some(Instant::now() + 2 * FAREWELL);
            // Only a verdict that the agents did not reach together leaves any of them running.
            self.order(if ending.verdict.is_ok() { &FromLauncher::Dismiss } else { &FromLauncher::Interrupt });
            self.ending = Some(ending);
        } else {
            self.ending.get_or_insert(ending);
        }
    }

    fn bury(&mut self, place: usize, status: Option<ExitStatus>) -> io::Result<()> {
        self.hear_desk(Route::Agent(place), ToClient::Closed);
        let handle = &mut self.agents[place];
        (handle.orders, handle.deaths) = (None, handle.deaths + 1);
        if handle.has_spoken_last || self.deadline.is_some() {
            return Ok(());
        }
        let (config, machine, deaths) = (self.site.config(), place as u16, handle.deaths);
        let detail = format!("its machine's agent {}", status.map_or("has failed".into(), system::describe_exit));
        let culprit =
            config.culprit(Layout::home(&config).first_rank(machine), machine, self.round, Fault::Dead, detail);
        let was_killed = status.is_some_and(|status| status.code().is_none());
        // Once more than the restarts allow, so that the agents give up by themselves and write down why.
        if was_killed && deaths - 1 <= config.max_restarts {
            self.client.told_of_requests = None;
            let setback = Setback { count: self.restarts + 1, culprit, is_crash: false };
            return self.start_children(place..place + 1, Some(setback));
        }
        // An agent that has lost its folder or its disk says so itself, and exits at once.
        let resumable = Error::new(ErrorKind::Resumable, "").exit_status().into();
        let has_stood_down = status.and_then(|status| status.code()) == Some(resumable);
        let kind = if was_killed || has_stood_down { ErrorKind::Resumable } else { ErrorKind::Failed };
        self.conclude(Ending { verdict: Err(Error::new(kind, culprit.to_string())), has_quorum: true });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Launch;

    #[test]
    fn a_late_leader_is_announced_once_whatever_the_ranks_say_meanwhile() {
        let config = Site::alone(Launch::new(Vec::new(), 4, [0; 32])).config();
        let late = Event::Waiting(config.culprit(0, 0, 7, Fault::CutOff, ""));
        let output = Event::Output { rank: 1, is_stderr: false, line: Vec::new() };
        let (published, committed) = (Event::Published(Vec::new()), Event::Committed { round: 8, is_count: false });
        let mut awaited = Awaited::default();
        let repeats =
            [&late, &output, &late, &published, &late, &committed, &late].map(|event| awaited.is_repeat(event));
        assert_eq!(repeats, [false, false, true, false, true, false, false]);
    }
}

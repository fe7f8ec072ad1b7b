//! Keeps a client connected to whichever host runs rank 0, on a thread of its own.
//!
//! Every host says where that is. One that is paused says nothing, and one that is cut off may not know that it has been
//! replaced. So whenever replies are overdue, the caller also asks the other hosts in turn, and follows the newest attempt.
//! It heeds only the hosts of its own run.

mod hearing;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hashferry_control::{Secret, random_bytes};
use hashferry_protocol::{Ask, Ident, Opening, Pin, Run, ToClient, Whereabouts, Wish};
use mio::{Interest, Token};

use super::rota::Rota;
use super::trouble::{Cause, Failures, Trouble};
use crate::bounds::{
    CLIENT_FAREWELL, CLIENT_FIRST_PAUSE, CLIENT_LONGEST_PAUSE, CLIENT_PADDED_LULLS, MAX_CLIENT_CALLS,
    MAX_CLIENT_DOUBLINGS,
};
use crate::mailbox::{self, EventQueue, Mailbox};
use crate::net::{ANY_MACHINE, Connection, Directory, Endpoint, Handshake, Purpose};

const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// What a caller passes on.
pub enum Heard {
    Word(ToClient),
    Trouble(Trouble),
    /// It has sent what it could and closed its connections, or else it has panicked.
    Ended,
}

enum Mail {
    Asks(Vec<Ask>),
    Hint(Whereabouts, Option<Run>),
    End,
}

/// Dropping it ends the thread.
pub struct Caller(Mailbox<Mail>);

impl Caller {
    /// A `launcher` gives its machine, and the digest of its list of hosts. `terms` stand for the job that it expects.
    pub fn start(
        (secret, terms, launcher): (Secret, [u8; 32], Option<(u16, u64)>),
        given: Directory,
        hear: impl Fn(Heard) + Send + 'static,
    ) -> io::Result<Self> {
        let (machine, list) = launcher.unwrap_or((ANY_MACHINE, 0));
        let me = Ident { machine, life: u64::from_le_bytes(random_bytes()) };
        let ((mailbox, queue), now) = (Mailbox::new()?, Instant::now());
        let search = Search {
            endpoint: Endpoint { list: list.into(), ..Endpoint::of_client(me, terms, secret) },
            queue,
            hear: Box::new(hear),
            quick_calls: given.len(),
            rota: Rota::new(given, me.life as u16),
            pin: Pin::default(),
            beat: CLIENT_LONGEST_PAUSE / 2,
            calls: BTreeMap::new(),
            last_token: 0,
            desk: None,
            hint: None,
            pause: CLIENT_FIRST_PAUSE,
            next_call: now,
            next_beat: now,
            last_content: now,
            last_reply: now,
            last_progress: now,
            last_heard: None,
            born: now,
            ids: (0, 0),
            successors: 0,
            has_turn: false,
            has_had_desk: false,
            failures: Failures::default(),
        };
        mailbox::spawn("caller", move || search.run()).map(|()| Self(mailbox))
    }

    /// They are dropped unless the opening that they answer still holds. The next one is sent everything anew.
    pub fn send(&self, asks: Vec<Ask>) {
        self.0.send(Mail::Asks(asks));
    }

    /// For a launcher, whose own agent knows.
    pub fn hint(&self, desk: Whereabouts, run: Option<Run>) {
        self.0.send(Mail::Hint(desk, run));
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.0.send(Mail::End);
    }
}

struct Call {
    connection: Connection,
    address: SocketAddr,
    purpose: Purpose,
    /// Those that are yet to be made. A call through another host has two.
    handshakes: Vec<Handshake>,
    /// The host that it has reached.
    machine: u16,
    /// The run that this says it serves, once it has been heeded.
    claim: Option<Option<Run>>,
    /// See [`Pin::hear`].
    may_rename: bool,
    /// When it was dialled, or last brought bytes.
    heard: Instant,
    /// The attempt in which that host says that it runs rank 0.
    desk_of: Option<u64>,
    opening: Option<Box<Opening>>,
    /// The last ask on it, without its wish.
    sign_of_life: Option<Ask>,
    /// A further part of a long reply has come since the last beat.
    is_receiving: bool,
}

struct Search {
    endpoint: Endpoint,
    queue: EventQueue<Mail>,
    hear: Box<dyn Fn(Heard) + Send>,
    rota: Rota,
    /// How many more calls may follow a failed one at once.
    quick_calls: usize,
    pin: Pin,
    beat: Duration,
    calls: BTreeMap<usize, Call>,
    last_token: usize,
    /// The call that the client's words take.
    desk: Option<usize>,
    hint: Option<Whereabouts>,
    pause: Duration,
    next_call: Instant,
    next_beat: Instant,
    /// When the desk was last heard, in the newest attempt that was known.
    last_content: Instant,
    /// Or when the oldest request without one was sent.
    last_reply: Instant,
    /// When the job last replied or kept the client waiting, or the client had nothing to wait for.
    last_progress: Instant,
    /// When a host of its run was.
    last_heard: Option<Instant>,
    born: Instant,
    /// The ids that follow the last reply and the last request.
    ids: (u64, u64),
    /// How often a call to the desk has given way to another to the same, since the last reply.
    successors: u32,
    has_turn: bool,
    has_had_desk: bool,
    failures: Failures,
}

impl Drop for Search {
    fn drop(&mut self) {
        self.calls.clear();
        (self.hear)(Heard::Ended);
    }
}

impl Search {
    fn run(mut self) {
        let mut deadline = None;
        while deadline.is_none_or(|deadline| !self.give_up_turn() && Instant::now() < deadline) {
            let due = self.tend(Instant::now());
            let ready = self.queue.wait(Some(due.saturating_duration_since(Instant::now())));
            let now = Instant::now();
            ready.into_iter().for_each(|token| self.serve(token, now));
            while let Ok(mail) = self.queue.mail.try_recv() {
                match mail {
                    Mail::Asks(asks) => asks.iter().for_each(|ask| self.send(ask, now)),
                    Mail::Hint(desk, run) => {
                        self.repin(Pin(run));
                        self.note_hint(desk, now);
                    }
                    Mail::End => deadline = Some(now + CLIENT_FAREWELL),
                }
            }
            self.flush();
        }
    }

    /// Tells each host that it hears, since no desk may be open. Returns whether that is done.
    fn give_up_turn(&mut self) -> bool {
        let (finish, lull) = (Ask { wish: Wish::Finish(None), ..Ask::default() }, self.lull());
        let is_heard = |call: &&mut Call| call.claim.is_some() && call.heard.elapsed() <= lull;
        let heard = self.calls.values_mut().filter(|_| self.has_turn).filter(is_heard);
        let told = heard.map(|call| call.connection.queue(&finish)).count();
        self.flush();
        told > 0 || !self.has_turn
    }

    fn lull(&self) -> Duration {
        3 * self.beat
    }

    /// For how long the desk may be silent. A new call begins a long request or reply again, which on a slow way only adds to
    /// the load. So each that brings no reply doubles this.
    fn desk_lull(&self) -> Duration {
        self.lull() * (1 << self.successors.min(MAX_CLIENT_DOUBLINGS))
    }

    fn is_waiting(&self) -> bool {
        self.ids.0 < self.ids.1
    }

    fn send(&mut self, ask: &Ask, now: Instant) {
        let (is_waiting, call) = (self.is_waiting(), self.desk.and_then(|token| self.calls.get_mut(&token)));
        let is_answered = |opening: &Opening| (opening.attempt, opening.link) == (ask.attempt, ask.link);
        let Some(call) = call.filter(|call| call.opening.as_deref().is_some_and(is_answered)) else { return };
        if !is_waiting {
            (self.last_reply, self.last_progress) = (now, now);
        }
        let end = if let Wish::Request(id, _) | Wish::Announce(id, _) = ask.wish { id + 1 } else { 0 };
        self.ids = (ask.oldest.max(self.ids.0), end.max(self.ids.1));
        call.connection.queue(ask);
        call.sign_of_life = Some(Ask { wish: Wish::Nothing, ..*ask });
    }

    fn flush(&mut self) {
        let proved = self.calls.iter_mut().filter(|(_, call)| call.handshakes.is_empty());
        let broken = proved.filter_map(|(token, call)| call.connection.flush().is_err().then_some(*token));
        // Its last words may say why.
        Vec::from_iter(broken).into_iter().for_each(|token| self.serve(token, Instant::now()));
    }

    /// The call to the desk, if that is heard, and no host knows of a later attempt.
    fn sound_desk(&self, now: Instant) -> Option<&Call> {
        let is_newest = |call: &&Call| call.desk_of.is_some() && call.desk_of >= self.hint.map(|hint| hint.attempt);
        self.calls.get(&self.desk?).filter(is_newest).filter(|call| now - call.heard <= self.desk_lull())
    }

    /// Makes the calls and the beats that are due, and returns when the next are.
    fn tend(&mut self, now: Instant) -> Instant {
        if now >= self.next_beat {
            // Time that this process has slept through says nothing about the job.
            if now - self.next_beat > self.lull() {
                (self.last_progress, self.last_heard) = (now, self.last_heard.and(Some(now)));
            }
            self.next_beat = now + self.beat;
            for call in self.calls.values_mut().filter(|call| call.handshakes.is_empty()) {
                match call.sign_of_life.as_ref().filter(|_| std::mem::take(&mut call.is_receiving)) {
                    Some(ask) => call.connection.queue(ask),
                    None => call.connection.queue_beat(),
                }
            }
            self.flush();
            self.trouble(now).into_iter().for_each(|trouble| (self.hear)(Heard::Trouble(trouble)));
        }
        let is_open = self.sound_desk(now).map(|call| call.opening.is_some());
        if is_open.is_some() {
            (self.last_content, self.pause, self.quick_calls) = (now, CLIENT_FIRST_PAUSE, self.rota.round());
            self.next_call = self.next_call.min(now + CLIENT_LONGEST_PAUSE);
        }
        if is_open == Some(true) && (!self.is_waiting() || now - self.last_reply <= self.lull()) {
            self.calls.retain(|token, _| Some(*token) == self.desk);
            self.next_call = now;
            return self.next_beat;
        }
        if now >= self.next_call {
            self.call_around(is_open.is_some(), now);
        }
        self.next_beat.min(self.next_call)
    }

    fn note_progress(&mut self, now: Instant) {
        (self.last_progress, self.failures) = (now, Failures::default());
    }

    /// What has kept the client from its replies for over a lull, if anything has.
    fn trouble(&self, now: Instant) -> Option<Trouble> {
        let (failures, heard) = (&self.failures, self.last_heard.unwrap_or(self.born));
        let refusal = failures.why_turned_away().filter(|_| self.last_heard.is_none());
        let is_sure = (failures.is_denied || failures.refusal.is_some()) && self.rota.has_called_all_given();
        let is_final = refusal.is_some() && is_sure;
        let (cause, since) = match (refusal, self.desk.and_then(|token| self.calls.get(&token))) {
            (Some(error), _) => (Cause::Refusal(error), heard),
            _ if now - heard > self.lull() && failures.calls.count > 0 => (Cause::Silence, heard),
            (_, Some(desk)) => (Cause::Stuck(desk.address), self.last_progress),
            _ if failures.has_met_full_host => (Cause::Full, self.last_progress),
            _ => (Cause::NoWayToDesk, self.last_progress),
        };
        let calls = || failures.calls.to_string();
        (now - since > self.lull()).then(|| Trouble { cause, since, until: now, is_final, calls: calls() })
    }

    fn call_around(&mut self, has_desk: bool, now: Instant) {
        // One host that is heard is enough to bring news at once. The rest make way, the oldest first.
        let (lull, desk) = (self.lull(), self.desk);
        let is_witness = |call: &Call| call.claim.is_some() && now - call.heard <= lull;
        let witness = self.calls.iter().rfind(|(token, call)| Some(**token) != desk && is_witness(call));
        let (kept, way) = ([desk, witness.map(|(token, _)| *token)], witness.map(|(_, call)| call.address));
        self.calls.retain(|token, call| kept.contains(&Some(*token)) || call.claim.is_none());
        let old = self.calls.keys().rev().skip(MAX_CLIENT_CALLS).filter(|token| !kept.contains(&Some(**token)));
        Vec::from_iter(old.copied()).into_iter().for_each(|token| drop(self.calls.remove(&token)));

        if !has_desk {
            self.call_desk(now);
        }
        let (address, is_given) = self.rota.next();
        let is_desks = |address: &SocketAddr| self.hint.is_some_and(|hint| hint.address == Some(*address));
        if !(has_desk && address.as_ref().is_ok_and(is_desks)) {
            // A launcher's own agent names the run.
            let may_rename = is_given && self.endpoint.me.machine == ANY_MACHINE;
            self.dial(&address, Purpose::Client, may_rename, now);
        }
        if self.hint.is_some() && now - self.last_content > lull {
            self.dial(&way.map_or(address, Ok), Purpose::Through, false, now);
        }
        self.next_call = now + if has_desk { CLIENT_LONGEST_PAUSE } else { self.pause };
        self.pause = (2 * self.pause).min(CLIENT_LONGEST_PAUSE / 2);
    }

    /// A host that says no at once has cost no time, so the next is called at once too, for one round.
    fn hurry(&mut self, now: Instant) {
        if self.quick_calls > 0 && self.sound_desk(now).is_none() {
            (self.quick_calls, self.next_call) = (self.quick_calls - 1, self.next_call.min(now + CLIENT_FIRST_PAUSE));
        }
    }

    /// After a cut, TCP may back off for as long again, so a call that stays silent gets a successor.
    fn call_desk(&mut self, now: Instant) {
        let Some(address) = self.hint.and_then(|hint| hint.address) else { return };
        if !self.calls.values().any(|call| call.address == address && now - call.heard <= self.lull()) {
            self.dial(&Ok(address), Purpose::Client, false, now);
        }
    }

    /// A desk may have been lost on a way that drops large packets, and a plain call would take that way again. If no
    /// other way is found, that one may still do for short lines.
    fn wants_large_packets(&self, now: Instant) -> bool {
        let has_lost_desk = self.last_content > self.born && self.sound_desk(now).is_none();
        has_lost_desk && now - self.last_content <= CLIENT_PADDED_LULLS * self.lull()
    }

    fn dial(&mut self, address: &io::Result<SocketAddr>, purpose: Purpose, may_rename: bool, now: Instant) {
        // A far host has yet to answer. More calls would only push others out of its places for strangers.
        let lull = self.lull();
        let is_under_way = |call: &Call| {
            let is_alike = address.as_ref().is_ok_and(|address| (call.address, call.purpose) == (*address, purpose));
            is_alike && call.claim.is_none() && now - call.heard <= lull
        };
        if let Some(call) = self.calls.values_mut().find(|call| is_under_way(call)) {
            return call.may_rename |= may_rename;
        }
        self.failures.calls.note_call(address);
        let &Ok(address) = address else { return };
        self.last_token += 1;
        let called = self.endpoint.begin_plain_call(address).and_then(|mut stream| {
            self.queue.registry().register(&mut stream, Token(self.last_token), BOTH_WAYS).map(|()| stream)
        });
        let mut purposes = vec![Purpose::Client, purpose];
        purposes.dedup();
        let mut handshakes = Vec::from_iter(purposes.into_iter().map(|purpose| Handshake::dial(ANY_MACHINE, purpose)));
        if self.wants_large_packets(now) {
            handshakes = handshakes.into_iter().map(Handshake::padded).collect();
        }
        match called.map(Connection::new) {
            Ok(connection) => {
                let call = Call {
                    connection,
                    address,
                    purpose,
                    handshakes,
                    machine: ANY_MACHINE,
                    claim: None,
                    may_rename,
                    heard: now,
                    desk_of: None,
                    opening: None,
                    sign_of_life: None,
                    is_receiving: false,
                };
                self.calls.insert(self.last_token, call);
            }
            Err(error) => self.failures.calls.note_error(address, &error),
        }
    }
}

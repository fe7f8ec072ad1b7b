//! Keeps a client connected to whichever host runs rank 0, on a thread of its own.
//!
//! Every host says where that is. One that is paused says nothing, and one that is cut off may not know that it has been
//! replaced. So whenever replies are overdue, the caller also asks the other hosts in turn, and follows the newest attempt.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hashferry_control::wire::MAX_MESSAGE_BYTES;
use hashferry_control::{Secret, random_bytes};
use hashferry_protocol::{Ask, Ident, Opening, ToClient, Whereabouts, Wish};
use mio::{Interest, Token};

use crate::bounds::{CLIENT_FIRST_PAUSE, CLIENT_LONGEST_PAUSE, CLIENT_PADDED_LULLS, MAX_CLIENT_CALLS};
use crate::mailbox::{self, EventQueue, Mailbox};
use crate::net::{ANY_MACHINE, Connection, Directory, Endpoint, FailedCalls, Handshake, Purpose};

const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// What a caller passes on.
pub enum Heard {
    Word(ToClient),
    /// No host has answered for so long, and this is what became of the calls.
    Nobody {
        silence: Duration,
        calls: String,
        /// None has ever answered, and each that was reached has hung up on the proof.
        is_denied: bool,
    },
    /// It has sent what it could and closed its connections, or else it has panicked.
    Ended,
}

enum Mail {
    Asks(Vec<Ask>),
    Hint(Whereabouts),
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
            hosts: [given, Directory::new(&[], None)],
            beat: CLIENT_LONGEST_PAUSE / 2,
            calls: BTreeMap::new(),
            last_token: 0,
            desk: None,
            hint: None,
            turn: 0,
            pause: CLIENT_FIRST_PAUSE,
            next_call: now,
            next_beat: now,
            last_content: now,
            last_reply: now,
            last_heard: None,
            born: now,
            ids: (0, 0),
            failed: FailedCalls::default(),
            denials: 0,
        };
        mailbox::spawn("caller", move || search.run()).map(|()| Self(mailbox))
    }

    /// They are dropped if no desk is open. The next one that opens is sent everything anew.
    pub fn send(&self, asks: Vec<Ask>) {
        self.0.send(Mail::Asks(asks));
    }

    /// For a launcher, whose own agent knows.
    pub fn hint(&self, desk: Whereabouts) {
        self.0.send(Mail::Hint(desk));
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
    /// Those that are yet to be made. A call through another host has two.
    handshakes: Vec<Handshake>,
    /// The host that it has reached.
    machine: u16,
    /// When it was dialled, or last brought a sound chunk.
    heard: Instant,
    /// The attempt in which that host says that it runs rank 0.
    desk_of: Option<u64>,
    opening: Option<Box<Opening>>,
}

struct Search {
    endpoint: Endpoint,
    queue: EventQueue<Mail>,
    hear: Box<dyn Fn(Heard) + Send>,
    /// Those that the client was given, and those that the job has named last.
    hosts: [Directory; 2],
    beat: Duration,
    calls: BTreeMap<usize, Call>,
    last_token: usize,
    /// The call that the client's words take.
    desk: Option<usize>,
    hint: Option<Whereabouts>,
    /// Counts the calls to other hosts.
    turn: usize,
    pause: Duration,
    next_call: Instant,
    next_beat: Instant,
    /// When the desk was last heard, in the newest attempt that was known.
    last_content: Instant,
    /// Or when the oldest request without one was sent.
    last_reply: Instant,
    last_heard: Option<Instant>,
    born: Instant,
    /// The ids that follow the last reply and the last request.
    ids: (u64, u64),
    failed: FailedCalls,
    denials: usize,
}

impl Drop for Search {
    fn drop(&mut self) {
        self.calls.clear();
        (self.hear)(Heard::Ended);
    }
}

impl Search {
    fn run(mut self) {
        let mut is_ending = false;
        while !is_ending {
            let due = self.tend(Instant::now());
            let ready = self.queue.wait(Some(due.saturating_duration_since(Instant::now())));
            let now = Instant::now();
            ready.into_iter().for_each(|token| self.serve(token, now));
            while let Ok(mail) = self.queue.mail.try_recv() {
                match mail {
                    Mail::Asks(asks) => asks.iter().for_each(|ask| self.send(ask, now)),
                    Mail::Hint(desk) => self.note_hint(desk, now),
                    Mail::End => is_ending = true,
                }
            }
            self.flush();
        }
    }

    fn lull(&self) -> Duration {
        3 * self.beat
    }

    fn send(&mut self, ask: &Ask, now: Instant) {
        let Some(call) = self.desk.and_then(|token| self.calls.get_mut(&token)) else { return };
        if self.ids.0 >= self.ids.1 {
            self.last_reply = now;
        }
        self.ids = (ask.oldest, if let Wish::Request(id, _) = ask.wish { id + 1 } else { self.ids.1 });
        call.connection.queue(ask);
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
        self.calls.get(&self.desk?).filter(is_newest).filter(|call| now - call.heard <= self.lull())
    }

    /// Makes the calls and the beats that are due, and returns when the next are.
    fn tend(&mut self, now: Instant) -> Instant {
        if now >= self.next_beat {
            self.next_beat = now + self.beat;
            let proved = self.calls.values_mut().filter(|call| call.handshakes.is_empty());
            proved.for_each(|call| call.connection.queue_beat());
            self.flush();
            self.tell_of_silence(now);
        }
        let is_open = self.sound_desk(now).map(|call| call.opening.is_some());
        if is_open.is_some() {
            (self.last_content, self.pause) = (now, CLIENT_FIRST_PAUSE);
            self.next_call = self.next_call.min(now + CLIENT_LONGEST_PAUSE);
        }
        if is_open == Some(true) && (self.ids.0 >= self.ids.1 || now - self.last_reply <= self.lull()) {
            self.calls.retain(|token, _| Some(*token) == self.desk);
            self.next_call = now;
            return self.next_beat;
        }
        if now >= self.next_call {
            self.call_around(is_open.is_some(), now);
        }
        self.next_beat.min(self.next_call)
    }

    fn tell_of_silence(&self, now: Instant) {
        let silence = now - self.last_heard.unwrap_or(self.born);
        if silence > self.lull() && self.failed.count > 0 {
            let is_denied = self.last_heard.is_none() && self.denials >= 2 * self.hosts[0].len();
            (self.hear)(Heard::Nobody { silence, calls: self.failed.to_string(), is_denied });
        }
    }

    fn call_around(&mut self, has_desk: bool, now: Instant) {
        // One host that is heard is enough to bring news at once. The rest make way, the oldest first.
        let (lull, desk) = (self.lull(), self.desk);
        let is_witness = |call: &Call| call.handshakes.is_empty() && now - call.heard <= lull;
        let witness = self.calls.iter().rfind(|(token, call)| Some(**token) != desk && is_witness(call));
        let kept = [desk, witness.map(|(token, _)| *token)];
        self.calls.retain(|token, call| kept.contains(&Some(*token)) || !call.handshakes.is_empty());
        let old = self.calls.keys().rev().skip(MAX_CLIENT_CALLS).filter(|token| !kept.contains(&Some(**token)));
        Vec::from_iter(old.copied()).into_iter().for_each(|token| drop(self.calls.remove(&token)));

        if !has_desk {
            self.call_desk(now);
        }
        let [given, named] = self.hosts.each_ref().map(Directory::len);
        let (round, place) = (self.turn / (given + named), self.turn % (given + named));
        let (list, machine) = if place < given { (0, place) } else { (1, place - given) };
        let address = self.hosts[list].address_to_try(machine as u16, round);
        self.turn += 1;
        self.dial(&address, Purpose::Client, now);
        if self.hint.is_some() && now - self.last_content > lull {
            self.dial(&address, Purpose::Through, now);
        }
        self.next_call = now + if has_desk { CLIENT_LONGEST_PAUSE } else { self.pause };
        self.pause = (2 * self.pause).min(CLIENT_LONGEST_PAUSE / 2);
    }

    /// After a cut, TCP may back off for as long again, so a call that stays silent gets a successor.
    fn call_desk(&mut self, now: Instant) {
        let Some(address) = self.hint.and_then(|hint| hint.address) else { return };
        if !self.calls.values().any(|call| call.address == address && now - call.heard <= self.lull()) {
            self.dial(&Ok(address), Purpose::Client, now);
        }
    }

    /// A desk may have been lost on a way that drops large packets, and a plain call would take that way again. If no
    /// other way is found, that one may still do for short lines.
    fn wants_large_packets(&self, now: Instant) -> bool {
        let has_lost_desk = self.last_content > self.born && self.sound_desk(now).is_none();
        has_lost_desk && now - self.last_content <= CLIENT_PADDED_LULLS * self.lull()
    }

    fn dial(&mut self, address: &io::Result<SocketAddr>, purpose: Purpose, now: Instant) {
        self.failed.note_call(address);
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
                let (machine, desk_of, opening) = (ANY_MACHINE, None, None);
                let call = Call { connection, address, handshakes, machine, heard: now, desk_of, opening };
                self.calls.insert(self.last_token, call);
            }
            Err(error) => self.failed.note_error(address, &error),
        }
    }

    fn serve(&mut self, token: usize, now: Instant) {
        let Err(error) = self.try_serve(token, now) else { return };
        if let Some(call) = self.calls.remove(&token).filter(|call| !call.handshakes.is_empty()) {
            self.failed.note_error(call.address, &error);
            self.denials +=
                usize::from(matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::PermissionDenied));
        }
        if self.desk.take_if(|desk| *desk == token).is_some() {
            (self.hear)(Heard::Word(ToClient::Closed));
        }
    }

    fn try_serve(&mut self, token: usize, now: Instant) -> io::Result<()> {
        let Some(call) = self.calls.get_mut(&token) else { return Ok(()) };
        while let Some(handshake) = call.handshakes.last_mut() {
            let Some(greeting) = handshake.advance(&mut call.connection.stream, &self.endpoint)? else { return Ok(()) };
            (_, call.machine, call.heard) = (call.handshakes.pop(), greeting.from.machine, now);
        }
        let received = call.connection.receive(MAX_MESSAGE_BYTES);
        // One host that is full, or has been launched for another job, must not end a client that others serve.
        if let ([ToClient::Refused(why), ..], Some(_)) = (&received.messages[..], self.last_heard) {
            self.failed.note_refusal(call.address, why.to_string());
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        if received.has_life {
            (call.heard, self.last_heard, self.failed) = (now, Some(now), FailedCalls::default());
        }
        if received.has_more {
            self.queue.registry().reregister(&mut call.connection.stream, Token(token), BOTH_WAYS)?;
        }
        received.messages.into_iter().for_each(|word| self.take(token, word, now));
        received.end.map_or(Ok(()), Err)
    }

    fn take(&mut self, token: usize, word: ToClient, now: Instant) {
        let call = self.calls.get_mut(&token).expect("it has just been read");
        match &word {
            ToClient::Hosts(roster) => {
                let names = roster.names.as_ref().filter(|(names, _)| names.len() == roster.addresses.len());
                self.hosts[1] = Directory::new(&roster.addresses, names.cloned());
                self.beat = roster.beat.clamp(CLIENT_FIRST_PAUSE / 2, CLIENT_LONGEST_PAUSE);
                self.next_beat = self.next_beat.min(now + self.beat);
                return;
            }
            &ToClient::DeskIs(desk) => {
                call.desk_of = desk.filter(|desk| desk.machine == call.machine).map(|desk| desk.attempt);
                if call.desk_of.is_some() {
                    self.consider(token, now);
                }
                return desk.into_iter().for_each(|desk| self.note_hint(desk, now));
            }
            ToClient::Open(opening) => call.opening = Some(opening.clone()),
            ToClient::Closed => call.opening = None,
            ToClient::Reply(id, _) if self.desk == Some(token) => {
                (self.ids.0, self.last_reply) = (id.saturating_add(1), now)
            }
            _ => {}
        }
        if self.desk == Some(token) || matches!(word, ToClient::Refused(_) | ToClient::End(_)) {
            (self.hear)(Heard::Word(word));
        }
    }

    /// A host says that it runs rank 0.
    fn consider(&mut self, token: usize, now: Instant) {
        let (new, old) = (&self.calls[&token], self.desk.and_then(|desk| self.calls.get(&desk)));
        let is_better = old.is_none_or(|old| new.desk_of > old.desk_of || now - old.heard > self.lull());
        if is_better && self.desk != Some(token) {
            let opening = new.opening.clone();
            self.desk.replace(token).and_then(|old| self.calls.remove(&old));
            (self.hear)(Heard::Word(opening.map_or(ToClient::Closed, ToClient::Open)));
        }
    }

    fn note_hint(&mut self, desk: Whereabouts, now: Instant) {
        // A job that has been launched in new folders counts its attempts anew.
        let is_current = |hint: Whereabouts| hint.attempt > desk.attempt && self.sound_desk(now).is_some();
        if !self.hint.is_some_and(is_current) && self.hint.replace(desk) != Some(desk) && self.sound_desk(now).is_none()
        {
            self.call_desk(now);
        }
    }
}

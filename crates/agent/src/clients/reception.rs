//! An agent's clients. It tells them where rank 0 runs, and if that is here, passes their words to and from the desk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::wire::MAX_MESSAGE_BYTES;
use hashferry_protocol::{
    Allowance, Approval, Ask, Desk, Link, MAX_CLIENTS, Opening, REQUESTS_AT_ONCE, REQUESTS_PER_CLIENT, Refusals,
    Roster, Run, STANDING_BYTES, Shown, ToClient, Whereabouts, Wish,
};
use mio::{Interest, Registry, Token};
use rustix::process::{Resource, getrlimit};

use super::tunnel::Tunnel;
use crate::bounds::{CLIENT_FILES, CLIENT_REQUEST_PARTS};
use crate::net::Connection;
use crate::{Error, ErrorKind, Event, read_ahead_bytes, system};

/// The mesh counts its own up from below.
pub const FIRST_CLIENT_TOKEN: usize = usize::MAX / 2;

const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// What a message of a client has besides its request.
const ASK_BYTES: usize = 80;

struct Guest {
    connection: Connection,
    client: u64,
    /// Its machine, if it is a launcher of this job.
    machine: Option<u16>,
    heard: Duration,
    /// A further part of a request has come since the last beat.
    is_sending: bool,
    /// What it was last told.
    run: Option<Run>,
    whereabouts: Option<Whereabouts>,
    /// The hosts, if it has yet to hear of them.
    roster: Option<Arc<Roster>>,
    knows_desk_is_open: bool,
}

struct OpenDesk {
    desk: Desk,
    /// As guests are told it.
    opening: Opening,
    /// The only machine whose launcher is served, if the job has a reader.
    reader: Option<u16>,
}

/// It holds nothing until a client calls, or rank 0 asks for a request.
#[derive(Default)]
pub struct Reception {
    guests: BTreeMap<usize, Guest>,
    tunnels: BTreeMap<usize, Tunnel>,
    calls: usize,
    run: Option<Run>,
    whereabouts: Option<Whereabouts>,
    open: Option<Box<OpenDesk>>,
    pub refusals: Refusals,
    /// While no desk is open: whether the last had any, or the launcher has.
    pub expects_requests: bool,
    /// The clients that have said that they need no more, until the protocol has been told.
    pub finished: Vec<u64>,
    /// The same for the end of a line.
    pub has_ended_line: bool,
}

/// Requests go into a memory file, which `ulimit -f` holds like any other.
fn file_limit() -> u64 {
    getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)
}

/// The launcher's requests are this process's own, or wait there within the same bound.
fn launchers_allowance() -> Allowance {
    Allowance { shared_bytes: read_ahead_bytes() as u64 / 2, standing_bytes: u64::MAX }
}

/// For one that has the desk's account to itself. It is held as a frame, by itself, and in the ranks' file.
fn longest_request_bytes() -> u64 {
    (system::free_memory_bytes() / CLIENT_REQUEST_PARTS).min((MAX_MESSAGE_BYTES - ASK_BYTES) as u64).min(file_limit())
}

/// What all guests together may have at a desk in requests, and again in replies.
pub fn account_bytes() -> u64 {
    (read_ahead_bytes() as u64).min(file_limit())
}

/// The most that a host holds for any number of clients, whose requests and replies have up to so many bytes.
pub fn desk_bytes(request_bytes: u64, reply_bytes: u64) -> u64 {
    let of_all = |bytes: u64| account_bytes().min((MAX_CLIENTS * REQUESTS_PER_CLIENT) as u64 * bytes);
    let at_once = (launchers_allowance().shared_bytes / request_bytes.max(1)).clamp(1, REQUESTS_AT_ONCE as u64);
    let standing_bytes = MAX_CLIENTS as u64 * STANDING_BYTES;
    // Each is held by itself and as a frame. The requests of a pass are in the ranks' file too, and its replies may
    // overfill the account.
    let [requests, replies] = [of_all(request_bytes).max(request_bytes), of_all(reply_bytes) + at_once * reply_bytes];
    2 * (requests + replies + standing_bytes) + at_once * request_bytes
}

impl Reception {
    pub fn has_connections(&self) -> bool {
        !self.guests.is_empty() || !self.tunnels.is_empty()
    }

    /// Finds a place for a connection that takes so many descriptors. A client's spare ones make way, the oldest first.
    fn make_place(&mut self, client: u64, files: usize) -> bool {
        loop {
            let guests = self.guests.iter().map(|(token, guest)| (*token, guest.client));
            let all = Vec::from_iter(guests.chain(self.tunnels.iter().map(|(token, it)| (*token, it.client))));
            if all.iter().map(|(_, other)| *other).chain([client]).collect::<BTreeSet<_>>().len() > MAX_CLIENTS {
                return false;
            }
            if self.guests.len() + 2 * self.tunnels.len() + files <= CLIENT_FILES {
                return true;
            }
            let is_seated = |token| self.open.iter().any(|open| open.desk.is_seated(Link::Connection(token)));
            let has_another = |owner| owner == client || all.iter().filter(|(_, other)| *other == owner).count() > 1;
            let Some((spare, _)) = all.iter().find(|&&(token, owner)| !is_seated(token) && has_another(owner)) else {
                return false;
            };
            (_, _) = (self.guests.remove(spare), self.tunnels.remove(spare));
        }
    }

    fn next_token(&mut self) -> usize {
        self.calls += 1;
        FIRST_CLIENT_TOKEN + self.calls
    }

    /// Says one thing, which a new socket takes at once, and hangs up.
    pub fn say_only(stream: TcpStream, word: &ToClient) {
        Self::say_all(stream, std::slice::from_ref(word));
    }

    fn say_all(stream: TcpStream, words: &[ToClient]) {
        let mut connection = Connection::new(stream);
        words.iter().for_each(|word| connection.queue(word));
        let _ = connection.flush();
    }

    /// `machine` is the client's, if it is a launcher of this job.
    pub fn admit(
        &mut self,
        (stream, client, machine): (TcpStream, u64, Option<u16>),
        roster: Roster,
        registry: &Registry,
        now: Duration,
    ) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        if !self.make_place(client, 1) {
            Self::say_all(stream, &[ToClient::Run(self.run), ToClient::DeskIs(self.whereabouts), ToClient::Full]);
            return Ok(());
        }
        let (mut connection, token) = (Connection::new(mio::net::TcpStream::from_std(stream)), self.next_token());
        registry.register(&mut connection.stream, Token(token), BOTH_WAYS)?;
        connection.queue(&ToClient::Run(self.run));
        connection.queue(&ToClient::Hosts(roster));
        let guest = Guest {
            connection,
            client,
            machine,
            heard: now,
            is_sending: false,
            run: self.run,
            whereabouts: None,
            roster: None,
            knows_desk_is_open: false,
        };
        self.guests.insert(token, guest);
        Ok(())
    }

    /// Joins a client to the host of rank 0, where it proves the secret again.
    pub fn carry(
        &mut self,
        (stream, client): (TcpStream, u64),
        dial: impl FnOnce(SocketAddr) -> io::Result<mio::net::TcpStream>,
        registry: &Registry,
        now: Duration,
    ) -> io::Result<()> {
        let Some(address) = self.whereabouts.and_then(|desk| desk.address).filter(|_| self.make_place(client, 2))
        else {
            return Ok(());
        };
        stream.set_nonblocking(true)?;
        let (mut ends, token) = ([mio::net::TcpStream::from_std(stream), dial(address)?], self.next_token());
        ends.iter_mut().try_for_each(|end| registry.register(end, Token(token), BOTH_WAYS))?;
        self.tunnels.insert(token, Tunnel::new(client, ends, now));
        Ok(())
    }

    /// Serves a socket that has become ready.
    #[inline(never)]
    pub fn serve(&mut self, token: usize, registry: &Registry, now: Duration) {
        // Registering again brings a new event for what has been left unread.
        let come_back = |stream: &mut _| registry.reregister(stream, Token(token), BOTH_WAYS);
        if let Some(tunnel) = self.tunnels.get_mut(&token) {
            let carried = tunnel.carry(now);
            if carried.and_then(|has_more| tunnel.ends.iter_mut().filter(|_| has_more).try_for_each(come_back)).is_err()
            {
                self.tunnels.remove(&token);
            }
            return;
        }
        let Some(guest) = self.guests.get_mut(&token) else { return };
        let (link, allowance) = (Link::Connection(token), Allowance::OF_GUEST);
        let granted = self.open.as_ref().and_then(|open| open.desk.longest_grant(link)).unwrap_or(0);
        let received = guest.connection.receive::<Ask>(granted.max(allowance.standing_bytes) as usize + ASK_BYTES);
        if received.has_life {
            guest.heard = now;
        }
        if received.has_part {
            guest.is_sending = true;
            self.open.iter_mut().for_each(|open| open.desk.note_progress(link));
        }
        self.has_ended_line |= received.messages.iter().any(|ask| ask.wish == Wish::EndLine);
        let has_finished = received.messages.iter().any(|ask| matches!(ask.wish, Wish::Finish(_)));
        self.finished.extend(has_finished.then_some(guest.client));
        let mut offence = received.end.as_ref().filter(|error| is_nonsense(error)).map(ToString::to_string);
        let mut displaced = Vec::new();
        if let Some(open) = self.open.as_mut().filter(|_| guest.knows_desk_is_open) {
            let from = (guest.client, link);
            let heard = received
                .messages
                .into_iter()
                .try_for_each(|ask| open.desk.hear(from, allowance, ask).map(|old| displaced.extend(old)));
            offence = heard.err().map(String::from).or(offence);
        }
        if let Some(offence) = &offence {
            let why = format!("the job has hung up on this client: {offence}");
            guest.connection.queue(&ToClient::End(Error::new(ErrorKind::Failed, why)));
            let _ = guest.connection.flush();
        }
        let is_lost = received.has_more && come_back(&mut guest.connection.stream).is_err();
        if offence.is_some() || received.end.is_some() || is_lost {
            self.hang_up(token, now);
        }
        self.guests.retain(|token, _| !displaced.contains(&Link::Connection(*token)));
    }

    fn hang_up(&mut self, token: usize, now: Duration) {
        self.guests.remove(&token);
        self.open.iter_mut().for_each(|open| open.desk.hang_up(Link::Connection(token), now));
    }

    /// Call it once a beat, and say whether the job is known to have no desk that a client could be at.
    pub fn beat(&mut self, lacks_desk: bool, timeout: Duration, now: Duration) {
        self.tunnels.retain(|_, tunnel| tunnel.silence(now) <= timeout);
        let silent = self.guests.iter().filter(|(_, guest)| now - guest.heard > timeout).map(|(token, _)| *token);
        Vec::from_iter(silent).into_iter().for_each(|token| self.hang_up(token, now));
        for (&token, guest) in &mut self.guests {
            let is_at_desk = self.open.iter().any(|open| open.desk.keeps_waiting(Link::Connection(token)));
            if (std::mem::take(&mut guest.is_sending) || is_at_desk || lacks_desk) && guest.connection.has_sent_all() {
                guest.connection.queue(&ToClient::Waits);
            }
            guest.connection.queue_beat();
        }
    }

    pub fn tell_hosts(&mut self, roster: Roster) {
        let roster = Arc::new(roster);
        self.guests.values_mut().for_each(|guest| guest.roster = Some(roster.clone()));
    }

    /// Returns whether that is news.
    pub fn note_whereabouts(&mut self, run: Option<Run>, whereabouts: Option<Whereabouts>) -> bool {
        (std::mem::replace(&mut self.run, run), std::mem::replace(&mut self.whereabouts, whereabouts))
            != (run, whereabouts)
    }

    /// Whether this machine's launcher has been heard since then.
    pub fn has_heard(&self, machine: u16, since: Duration) -> bool {
        self.guests.values().any(|guest| guest.machine == Some(machine) && guest.heard >= since)
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Returns what the launcher is to be told, if it is a client.
    pub fn open(&mut self, desk: Desk, mut opening: Opening, reader: Option<u16>) -> Opening {
        opening.allowance = Allowance::OF_GUEST;
        let own = Opening { allowance: launchers_allowance(), budgets: None, published: None, ..opening };
        self.open = Some(Box::new(OpenDesk { desk, opening, reader }));
        own
    }

    /// Returns whether it was open.
    pub fn close(&mut self) -> bool {
        // Grants end with the desk, and what is on its way would take room beside the next one's.
        let has_grant = |token| self.open.iter().any(|open| open.desk.longest_grant(Link::Connection(token)).is_some());
        self.guests.retain(|token, _| !has_grant(*token));
        for guest in self.guests.values_mut() {
            if std::mem::take(&mut guest.knows_desk_is_open) {
                guest.connection.queue(&ToClient::Closed);
            }
        }
        self.expects_requests = self.has_requests();
        self.open.take().is_some()
    }

    pub fn has_requests(&self) -> bool {
        self.open.as_ref().map_or(self.expects_requests, |open| open.desk.has_requests())
    }

    pub fn desk(&mut self) -> Option<&mut Desk> {
        self.open.as_mut().map(|open| &mut open.desk)
    }

    pub fn hear_launcher(&mut self, asks: Vec<Ask>) {
        let Some(desk) = self.desk() else { return };
        for ask in asks {
            desk.hear((0, Link::Launcher), launchers_allowance(), ask).expect("a launcher keeps the rules");
        }
    }

    /// Lets the desk act on what it has heard, and on the directive.
    pub fn tend(&mut self, approval: Approval, now: Duration) {
        let Some(open) = &mut self.open else { return };
        for link in open.desk.tend(&self.refusals, approval, longest_request_bytes, now) {
            let Link::Connection(token) = link else { continue };
            // The kernel would otherwise keep what the client has not read.
            let forget =
                |guest: Guest| socket2::SockRef::from(&guest.connection.stream).set_linger(Some(Duration::ZERO));
            let _ = self.guests.remove(&token).map(forget);
        }
    }

    /// For a rank 0 that waits.
    pub fn show(&mut self) -> Option<Shown> {
        self.open.as_mut()?.desk.show(&self.refusals, launchers_allowance().shared_bytes.min(file_limit()))
    }

    /// Passes an event of rank 0 on to a reader elsewhere, unless that lags.
    pub fn tell_reader(&mut self, reader: u16, event: &Event) {
        for guest in self.guests.values_mut().filter(|guest| guest.machine == Some(reader)) {
            if guest.connection.flush().unwrap_or(false) {
                guest.connection.queue(&ToClient::Told(event.clone()));
            }
        }
    }

    /// Sends each guest what it has yet to hear, as far as its socket takes that.
    pub fn flush(&mut self, now: Duration) {
        let mut broken = Vec::new();
        for (&token, guest) in &mut self.guests {
            loop {
                let word = match guest.connection.flush() {
                    Ok(true) => guest.next_word(token, (self.run, self.whereabouts), self.open.as_deref_mut()),
                    Ok(false) => None,
                    Err(_) => break broken.push(token),
                };
                let Some(word) = word else { break };
                guest.connection.queue(&word);
            }
        }
        broken.into_iter().for_each(|token| self.hang_up(token, now));
    }

    /// The job has ended, and not only this agent.
    pub fn say_last(&mut self, error: &Error) {
        for guest in self.guests.values_mut() {
            guest.connection.queue(&ToClient::End(error.clone()));
            let _ = guest.connection.flush();
        }
    }
}

/// Damage on the way is mended by calling again.
fn is_nonsense(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData && !hashferry_control::seal::Damaged::caused(error)
}

impl Guest {
    fn next_word(
        &mut self,
        token: usize,
        (run, desk): (Option<Run>, Option<Whereabouts>),
        open: Option<&mut OpenDesk>,
    ) -> Option<ToClient> {
        if std::mem::replace(&mut self.run, run) != run {
            return Some(ToClient::Run(run));
        }
        if let Some(roster) = self.roster.take() {
            return Some(ToClient::Hosts(Arc::unwrap_or_clone(roster)));
        }
        if std::mem::replace(&mut self.whereabouts, desk) != desk {
            return Some(ToClient::DeskIs(desk));
        }
        let open = open.filter(|open| open.reader == self.machine)?;
        if !std::mem::replace(&mut self.knows_desk_is_open, true) {
            return Some(ToClient::Open(Box::new(Opening { link: token as u64, ..open.opening.clone() })));
        }
        open.desk.next_word(Link::Connection(token))
    }
}

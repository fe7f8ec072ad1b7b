//! An agent's clients. It tells them where rank 0 runs, and if that is here, passes their words to and from the desk.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::wire::MAX_MESSAGE_BYTES;
use hashferry_protocol::{Allowance, Ask, Desk, Link, Opening, Refusals, Roster, Shown, ToClient, Whereabouts};
use mio::{Interest, Registry, Token};
use rustix::process::{Resource, getrlimit};

use super::tunnel::Tunnel;
use crate::bounds::{CLIENT_REQUEST_PARTS, CLIENT_SHARED_BYTES, MAX_CLIENTS};
use crate::net::Connection;
use crate::{Error, ErrorKind, Event, read_ahead_bytes, system};

/// The mesh counts its own up from below.
pub const FIRST_CLIENT_TOKEN: usize = usize::MAX / 2;

const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// What a message of a client has besides its request.
const ASK_BYTES: usize = 64;

struct Guest {
    connection: Connection,
    client: u64,
    /// Its machine, if it is a launcher of this job.
    machine: Option<u16>,
    heard: Duration,
    /// What it was last told.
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
    whereabouts: Option<Whereabouts>,
    open: Option<Box<OpenDesk>>,
    pub refusals: Refusals,
    /// While no desk is open: whether the last had any, or the launcher has.
    pub expects_requests: bool,
    /// The longest request of a guest, once one has been needed.
    most_bytes: Option<u64>,
}

/// Requests go into a memory file, which `ulimit -f` holds like any other.
fn file_limit() -> u64 {
    getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)
}

/// The launcher's requests are this process's own, or wait there within the same bound.
fn launchers_allowance() -> Allowance {
    Allowance { shared_bytes: read_ahead_bytes() as u64 / 2, most_bytes: u64::MAX }
}

impl Reception {
    pub fn has_connections(&self) -> bool {
        !self.guests.is_empty() || !self.tunnels.is_empty()
    }

    fn is_full(&self) -> bool {
        self.guests.len() + self.tunnels.len() >= MAX_CLIENTS
    }

    fn next_token(&mut self) -> usize {
        self.calls += 1;
        FIRST_CLIENT_TOKEN + self.calls
    }

    /// Says one thing, which a new socket takes at once, and hangs up.
    pub fn say_only(stream: TcpStream, word: &ToClient) {
        let mut connection = Connection::new(stream);
        connection.queue(word);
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
        if self.is_full() {
            let why = format!("a host of the job has {MAX_CLIENTS} clients already, which is the most that it takes");
            Self::say_only(stream, &ToClient::Refused(Error::new(ErrorKind::Limit, why)));
            return Ok(());
        }
        let (mut connection, token) = (Connection::new(mio::net::TcpStream::from_std(stream)), self.next_token());
        registry.register(&mut connection.stream, Token(token), BOTH_WAYS)?;
        connection.queue(&ToClient::Hosts(roster));
        let guest = Guest {
            connection,
            client,
            machine,
            heard: now,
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
        stream: TcpStream,
        dial: impl FnOnce(SocketAddr) -> io::Result<mio::net::TcpStream>,
        registry: &Registry,
        now: Duration,
    ) -> io::Result<()> {
        let Some(address) = self.whereabouts.and_then(|desk| desk.address).filter(|_| !self.is_full()) else {
            return Ok(());
        };
        stream.set_nonblocking(true)?;
        let (mut ends, token) = ([mio::net::TcpStream::from_std(stream), dial(address)?], self.next_token());
        ends.iter_mut().try_for_each(|end| registry.register(end, Token(token), BOTH_WAYS))?;
        self.tunnels.insert(token, Tunnel::new(ends, now));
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
        let received = guest.connection.receive::<Ask>(self.most_bytes.unwrap_or(0) as usize + ASK_BYTES);
        if received.has_life {
            guest.heard = now;
        }
        let mut offence = received.end.as_ref().filter(|error| is_nonsense(error)).map(ToString::to_string);
        let mut displaced = Vec::new();
        if let Some(open) = self.open.as_mut().filter(|_| guest.knows_desk_is_open) {
            let (from, allowance) = ((guest.client, Link::Connection(token)), open.opening.allowance);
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

    /// Call it once a beat.
    pub fn beat(&mut self, timeout: Duration, now: Duration) {
        self.tunnels.retain(|_, tunnel| tunnel.silence(now) <= timeout);
        let silent = self.guests.iter().filter(|(_, guest)| now - guest.heard > timeout).map(|(token, _)| *token);
        Vec::from_iter(silent).into_iter().for_each(|token| self.hang_up(token, now));
        self.guests.values_mut().for_each(|guest| guest.connection.queue_beat());
    }

    pub fn tell_hosts(&mut self, roster: Roster) {
        let roster = Arc::new(roster);
        self.guests.values_mut().for_each(|guest| guest.roster = Some(roster.clone()));
    }

    /// Returns whether that is news.
    pub fn note_whereabouts(&mut self, whereabouts: Option<Whereabouts>) -> bool {
        std::mem::replace(&mut self.whereabouts, whereabouts) != whereabouts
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
        // A request is held as a frame, by itself, and in the ranks' file.
        let room = || (system::free_memory_bytes() / CLIENT_REQUEST_PARTS).min((MAX_MESSAGE_BYTES - ASK_BYTES) as u64);
        let most_bytes = *self.most_bytes.get_or_insert_with(|| room().min(file_limit()));
        opening.allowance = Allowance { shared_bytes: CLIENT_SHARED_BYTES, most_bytes };
        let own = Opening { allowance: launchers_allowance(), budgets: None, published: None, ..opening };
        self.open = Some(Box::new(OpenDesk { desk, opening, reader }));
        own
    }

    /// Returns whether it was open.
    pub fn close(&mut self) -> bool {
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

    /// Lets the desk act on what it has heard.
    pub fn tend(&mut self, now: Duration) {
        self.open.iter_mut().for_each(|open| open.desk.tend(&self.refusals, now));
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
                    Ok(true) => guest.next_word(token, self.whereabouts, self.open.as_deref_mut()),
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
    fn next_word(&mut self, token: usize, desk: Option<Whereabouts>, open: Option<&mut OpenDesk>) -> Option<ToClient> {
        if let Some(roster) = self.roster.take() {
            return Some(ToClient::Hosts(Arc::unwrap_or_clone(roster)));
        }
        if std::mem::replace(&mut self.whereabouts, desk) != desk {
            return Some(ToClient::DeskIs(desk));
        }
        let open = open.filter(|open| open.reader == self.machine)?;
        if !std::mem::replace(&mut self.knows_desk_is_open, true) {
            return Some(ToClient::Open(Box::new(open.opening.clone())));
        }
        open.desk.next_word(Link::Connection(token))
    }
}

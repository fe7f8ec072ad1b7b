//! Opening links. The lower rank dials, and each side proves that it knows the attempt's key.
//!
//! The dialler sends its rank, a nonce and a proof over both and the other's rank. The answer is a second proof over
//! the same. A pair has one link in an attempt, so a hello that is recorded and sent again is turned away.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use hashferry_control::{Addresses, Secret, random_bytes, wire};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use socket2::{Domain, SockAddr, Socket, Type};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::ring::{self, Ring};
use super::stream::Link;
use super::{address_of, core, find, host_of, options};
use crate::limits::{
    FIRST_CONNECT_TIME, MAX_RING_RANKS, MAX_STRANGERS, REDIAL_PAUSE, SOCKET_BYTES, SOCKET_TOTAL_BYTES,
};

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Hello {
    from: u32,
    nonce: [u8; 16],
    proof: [u8; 32],
}

/// A connection that has not yet sent a whole hello.
struct Stranger {
    socket: Socket,
    is_local: bool,
    hello: Hello,
    read: usize,
}

struct Dial {
    partner: u32,
    state: DialState,
    /// How long its next call may take to connect.
    patience: Duration,
}

enum DialState {
    Paused(Instant),
    Calling(Call),
}

struct Call {
    socket: Socket,
    nonce: [u8; 16],
    /// When to give up connecting. `None` once the hello is sent, since the partner may then count on this link.
    deadline: Option<Instant>,
    /// On a local socket, the answer opens with the ring's file, or with none.
    files: Option<Vec<File>>,
    proof: [u8; 32],
    read: usize,
}

/// The listeners, and the links that are not open yet.
pub(crate) struct Doorway {
    pub rank: u32,
    pub size: u32,
    pub own_core: bool,
    key: Secret,
    local: Option<Socket>,
    remote: Option<Socket>,
    addresses: Addresses,
    /// The other ranks of this machine.
    neighbours: usize,
    strangers: VecDeque<Stranger>,
    dials: Vec<Dial>,
}

impl Doorway {
    /// Starts to listen. Returns the TCP port, or 0.
    pub fn listen(
        rank: u32,
        size: u32,
        key: Secret,
        host: Option<IpAddr>,
        tcp_only: bool,
        own_core: bool,
    ) -> io::Result<(Self, u16)> {
        let (addresses, strangers, dials) = Default::default();
        let mut doorway =
            Self { rank, size, own_core, key, local: None, remote: None, addresses, neighbours: 0, strangers, dials };
        let listener = |address: SockAddr| -> io::Result<Socket> {
            let socket = doorway.socket(address.domain())?;
            socket.bind(&address)?;
            socket.listen(i32::MAX)?;
            Ok(socket)
        };
        let local = (!tcp_only).then(|| listener(doorway.local_address(rank)?)).transpose()?;
        let remote = host.map(|host| listener(SocketAddr::new(host, 0).into())).transpose()?;
        let port = remote.as_ref().map(Socket::local_addr).transpose()?.and_then(|address| address.as_socket());
        (doorway.local, doorway.remote) = (local, remote);
        Ok((doorway, port.map_or(0, |address| address.port())))
    }

    /// Whether links within the machine are rings.
    pub fn has_rings(&self) -> bool {
        self.own_core && self.local.is_some() && self.neighbours < MAX_RING_RANKS
    }

    pub fn set_addresses(&mut self, addresses: Addresses) {
        self.addresses = addresses;
        self.neighbours = (0..self.size).filter(|&rank| self.is_local(rank)).count().saturating_sub(1);
        self.return_to_own_core();
    }

    /// For when the agent has woken all ranks.
    pub fn return_to_own_core(&self) {
        if self.own_core {
            core::move_to(self.rank as usize);
        }
    }

    /// Sees to it that a link to `partner` comes about. Returns whether there is a new call to make.
    pub(super) fn want(&mut self, partner: u32) -> bool {
        let is_new = self.rank < partner && self.dials.iter().all(|dial| dial.partner != partner);
        if is_new {
            self.dials.push(Dial { partner, state: DialState::Paused(Instant::now()), patience: FIRST_CONNECT_TIME });
        }
        is_new
    }

    /// Adds what a wait must watch, and returns the longest that it may sleep.
    pub(super) fn watch<'a>(&'a self, watched: &mut Vec<PollFd<'a>>) -> Option<Duration> {
        let listening = self.local.iter().chain(&self.remote).chain(self.strangers.iter().map(|one| &one.socket));
        watched.extend(listening.map(|socket| PollFd::new(socket, PollFlags::IN)));
        let mut pause = None;
        for dial in &self.dials {
            let connects = !matches!(dial.state, DialState::Calling(Call { deadline: None, .. }));
            if let DialState::Calling(call) = &dial.state {
                watched.push(PollFd::new(&call.socket, if connects { PollFlags::OUT } else { PollFlags::IN }));
            }
            pause = pause.or(connects.then_some(REDIAL_PAUSE));
        }
        pause
    }

    /// Moves every handshake on as far as it goes without blocking. An error names the partner, if there is one.
    pub(super) fn serve(&mut self, open: &mut Vec<(u32, Link)>) -> Result<(), (Option<u32>, io::Error)> {
        for _ in 0..self.strangers.len() {
            let stranger = self.strangers.pop_front().expect("counted");
            self.hear(stranger, open).map_err(|error| (None, error))?;
        }
        self.accept(open).map_err(|error| (None, error))?;
        for mut dial in std::mem::take(&mut self.dials) {
            match self.advance(&mut dial) {
                Ok(link) => {
                    add(open, dial.partner, link);
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Err((Some(dial.partner), error)),
                Err(error) if is_exhaustion(&error) => return Err((None, error)),
                // A lost packet, a full backlog, a cut or a crowd of strangers. The agents decide when it has lasted too long.
                Err(_) => dial.state = paused(),
            }
            self.dials.push(dial);
        }
        Ok(())
    }

    fn accept(&mut self, open: &mut Vec<(u32, Link)>) -> io::Result<()> {
        for is_local in [true, false] {
            // Bounded, so that a flood of connections cannot keep the rank from its work.
            for _ in 0..MAX_STRANGERS {
                let Some(listener) = (if is_local { &self.local } else { &self.remote }) else { break };
                let socket = match listener.accept() {
                    Ok((socket, _)) => socket,
                    Err(error) if is_exhaustion(&error) && self.strangers.pop_front().is_none() => return Err(error),
                    Err(_) => break,
                };
                socket.set_nonblocking(true)?;
                if !is_local {
                    options::resend_soon(&socket);
                }
                if self.strangers.len() == MAX_STRANGERS {
                    self.strangers.pop_front();
                }
                self.hear(Stranger { socket, is_local, hello: Hello::new_zeroed(), read: 0 }, open)?;
            }
        }
        Ok(())
    }

    /// Reads on in a stranger's hello. It becomes a link, stays a stranger, or is dropped.
    fn hear(&mut self, mut stranger: Stranger, open: &mut Vec<(u32, Link)>) -> io::Result<()> {
        if let Err(error) = fill(&stranger.socket, stranger.hello.as_mut_bytes(), &mut stranger.read) {
            if error.kind() == ErrorKind::WouldBlock {
                self.strangers.push_back(stranger);
            }
            return Ok(());
        }
        let Stranger { socket, is_local, hello: Hello { from, nonce, proof }, .. } = stranger;
        let terms = |label: &'static [u8]| [label, from.as_bytes(), self.rank.as_bytes(), &nonce];
        if !self.key.verify(&terms(b"dial"), &proof) || from >= self.rank || find(open, from).is_some() {
            return Ok(());
        }
        let has_ring = is_local && self.has_rings();
        let file = has_ring.then(|| ring::new_file(self.size, self.neighbours)).transpose()?;
        let answer = || -> io::Result<usize> {
            if is_local {
                socket.set_send_buffer_size(self.socket_bytes())?;
                wire::send_files(&socket, file.as_ref().map(File::as_fd).as_slice())?;
            }
            Ok(send(&socket, &self.key.prove(&terms(b"answer")), SendFlags::NOSIGNAL)?)
        };
        if answer().is_ok() {
            add(open, from, Link::new(socket, file.map(|file| Ring::open(&file, false)).transpose()?));
        }
        Ok(())
    }

    /// Returns the link once it is open, and `WouldBlock` until then.
    fn advance(&self, dial: &mut Dial) -> io::Result<Link> {
        let partner = dial.partner;
        if matches!(dial.state, DialState::Paused(until) if until <= Instant::now()) {
            dial.state = DialState::Calling(self.call(partner, dial.patience)?);
        }
        let DialState::Calling(call) = &mut dial.state else { return Err(ErrorKind::WouldBlock.into()) };
        let nonce = call.nonce;
        let terms = |label: &'static [u8]| [label, self.rank.as_bytes(), partner.as_bytes(), &nonce];
        if let Some(deadline) = call.deadline {
            // A socket that is still connecting says `WouldBlock`, and a new one has room for all of this.
            let hello = Hello { from: self.rank, nonce, proof: self.key.prove(&terms(b"dial")) };
            match send(&call.socket, hello.as_bytes(), SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) if deadline <= Instant::now() => {
                    dial.patience = dial.patience.saturating_mul(2);
                    return Err(ErrorKind::TimedOut.into());
                }
                sent => _ = sent?,
            }
            call.deadline = None;
        }
        if self.is_local(partner) && call.files.is_none() {
            call.files = Some(wire::receive_files(&call.socket)?);
        }
        fill(&call.socket, &mut call.proof, &mut call.read)?;
        if !self.key.verify(&terms(b"answer"), &call.proof) {
            return Err(io::Error::new(ErrorKind::ConnectionRefused, "what answered does not know the job's secret"));
        }
        let ring = call.files.iter().flatten().next().map(|file| Ring::open(file, true)).transpose()?;
        match std::mem::replace(&mut dial.state, DialState::Paused(Instant::now())) {
            DialState::Calling(call) => Ok(Link::new(call.socket, ring)),
            DialState::Paused(_) => unreachable!("it was calling above"),
        }
    }

    fn call(&self, partner: u32, patience: Duration) -> io::Result<Call> {
        let is_local = self.is_local(partner);
        let address = if is_local { self.local_address(partner)? } else { address_of(&self.addresses, partner).into() };
        let socket = self.socket(address.domain())?;
        // Loopback would call from 127.0.0.1 whichever machine this stands for.
        let host = host_of(&self.addresses, self.rank);
        if !is_local && host.is_loopback() {
            options::bind_without_port(&socket)?;
            socket.bind(&SocketAddr::new(host, 0).into())?;
        }
        match socket.connect(&address) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(io::Error::other("its backlog is full")),
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(Call {
            socket,
            nonce: random_bytes(),
            deadline: Some(Instant::now() + patience),
            files: None,
            proof: [0; 32],
            read: 0,
        })
    }

    /// Accepted TCP sockets inherit their listener's buffer sizes and lack of delay.
    fn socket(&self, domain: Domain) -> io::Result<Socket> {
        let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
        socket.set_send_buffer_size(self.socket_bytes())?;
        if domain != Domain::UNIX {
            socket.set_recv_buffer_size(self.socket_bytes())?;
            socket.set_tcp_nodelay(true)?;
            options::resend_soon(&socket);
        }
        Ok(socket)
    }

    fn socket_bytes(&self) -> usize {
        (SOCKET_TOTAL_BYTES / self.size as usize).clamp(*SOCKET_BYTES.start(), *SOCKET_BYTES.end())
    }

    fn is_local(&self, rank: u32) -> bool {
        self.local.is_some()
            && self.addresses.machine_of[rank as usize] == self.addresses.machine_of[self.rank as usize]
    }

    /// A name in the abstract namespace, which vanishes with the process. Nobody can guess it to take it first.
    fn local_address(&self, rank: u32) -> io::Result<SockAddr> {
        let (tag, _) = u128::read_from_prefix(&self.key.prove(&[b"socket", rank.as_bytes()])).expect("32 bytes");
        SockAddr::unix(format!("\0hashferry-rank-{tag:032x}"))
    }
}

fn add(open: &mut Vec<(u32, Link)>, partner: u32, link: Link) {
    open.insert(open.partition_point(|(rank, _)| *rank < partner), (partner, link));
}

fn paused() -> DialState {
    let [jitter] = random_bytes();
    DialState::Paused(Instant::now() + REDIAL_PAUSE + REDIAL_PAUSE * u32::from(jitter) / 256)
}

/// Reads until `bytes` is full, and never beyond.
fn fill(socket: &Socket, bytes: &mut [u8], read: &mut usize) -> io::Result<()> {
    while *read < bytes.len() {
        match rustix::io::retry_on_intr(|| rustix::io::read(socket, &mut bytes[*read..]))? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            more => *read += more,
        }
    }
    Ok(())
}

/// Waiting would not help.
fn is_exhaustion(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

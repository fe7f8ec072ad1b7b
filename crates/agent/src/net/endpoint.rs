//! Calling another agent: over which way, and for how long.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use hashferry_control::Secret;
use hashferry_protocol::Ident;
use socket2::{Domain, Socket, Type};

use super::damage::DamageLog;
use super::directory::Directory;
use super::fabric::{Fabric, Way};
use super::failed_calls::FailedCalls;
use super::handshake::{ANY_MACHINE, Handshake, Purpose};
use super::own_addresses::source_for;
use super::waits::Waits;
use crate::bounds::CONNECT_PATIENCE;

/// An error comes with the address that was called.
type Called<T> = Result<T, (SocketAddr, io::Error)>;

/// What an agent needs to open or accept a connection.
pub struct Endpoint {
    pub me: Ident,
    pub terms: [u8; 32],
    /// The mark of its latest list of hosts. A launcher that calls as a client has the digest of its own.
    pub list: AtomicU64,
    pub secret: Secret,
    /// Where this agent listens.
    pub address: SocketAddr,
    /// Every address at which it has that port.
    pub ips: Vec<IpAddr>,
    pub directory: Directory,
    pub fabric: Fabric,
    pub waits: Waits,
    pub damage: DamageLog,
}

impl Endpoint {
    /// That of a client, which listens nowhere.
    pub fn of_client(me: Ident, terms: [u8; 32], secret: Secret) -> Self {
        let (address, directory) = (([0; 4], 0).into(), Directory::new(&[], None));
        let (list, ips, fabric, waits, damage) = Default::default();
        Self { me, terms, list, secret, address, ips, directory, fabric, waits, damage }
    }

    /// A call that does not block, and has no handshake yet.
    pub fn begin_plain_call(&self, address: SocketAddr) -> io::Result<mio::net::TcpStream> {
        begin_to_connect(socket_between(source_for(&self.ips, address.ip()), address)?, address)
    }

    /// One call that blocks, to whichever machine is there.
    pub fn call_any(&self, address: SocketAddr, purpose: Purpose, timeout: Duration) -> io::Result<TcpStream> {
        self.call_over(Way::ByName, (ANY_MACHINE, address), purpose, timeout).map_err(|(_, error)| error)
    }

    /// A socket for a call, and its handshake. It calls from an address on which this agent listens, if one is of the
    /// same family, and tells the other side to call back there.
    pub fn prepare_call(&self, machine: u16, address: SocketAddr, purpose: Purpose) -> io::Result<(Socket, Handshake)> {
        let own_ip = source_for(&self.ips, address.ip());
        Ok((socket_between(own_ip, address)?, Handshake::dial(machine, purpose).calling_from(own_ip)))
    }

    /// Opens a connection that blocks, trying each address in turn until one answers or this agent ends.
    ///
    /// It is for the protocol to say when that has taken too long. The calls outlast the attempt that needed them, so
    /// that the next does not run into the same wall.
    pub fn reach(&self, machine: u16, purpose: Purpose, beat: Duration) -> io::Result<TcpStream> {
        let (wait, mut failed) = (self.waits.watch_call(machine), FailedCalls::default());
        wait.begin();
        while !self.waits.is_closed() {
            let named = self.directory.address_to_try(machine, failed.count);
            // Eight beats may be the whole timeout, which would leave none for another interface.
            let beats = if failed.count + 1 < self.fabric.interfaces() { 3 } else { 8 };
            match named.map(|named| self.try_once(machine, named, purpose, failed.count, beats * beat)) {
                Ok(Ok(stream)) => {
                    wait.end();
                    return Ok(stream);
                }
                Ok(Err((address, error))) => {
                    failed.note_call(&Ok(address));
                    failed.note_error(address, &error);
                }
                Err(unknown) => failed.note_call(&Err(unknown)),
            }
            wait.describe(format!("a new connection {failed}"));
            std::thread::sleep(beat);
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }

    /// The same for a machine that the protocol does not watch, so it gives up by itself.
    pub fn reach_within(
        &self,
        machine: u16,
        purpose: Purpose,
        beat: Duration,
        most: Duration,
    ) -> io::Result<TcpStream> {
        let began = Instant::now();
        for failures in (0..).take_while(|_| began.elapsed() < most) {
            let named = self.directory.address_to_try(machine, failures);
            // It never hangs up on a slow handshake to call again, or the other side could take the dead call for this one.
            if let Ok(Ok(stream)) = named.map(|named| self.try_once(machine, named, purpose, failures, most)) {
                return Ok(stream);
            }
            std::thread::sleep(beat);
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Calls over a chosen interface if both sides have one, and else by name.
    fn try_once(
        &self,
        machine: u16,
        named: SocketAddr,
        purpose: Purpose,
        failures: usize,
        timeout: Duration,
    ) -> Called<TcpStream> {
        let mut way = Way::ByName;
        if let Some(turn) = purpose.turn(machine) {
            self.ask_for_doors(machine, named, failures, timeout)?;
            way = self.fabric.ways(machine).map_or(way, |ways| ways.pick(turn, failures));
        }
        self.call_over(way, (machine, named), purpose, timeout)
    }

    /// Learns where a machine listens on its chosen interfaces. After a failure, its agent may have other doors.
    pub(super) fn ask_for_doors(
        &self,
        machine: u16,
        named: SocketAddr,
        failures: usize,
        timeout: Duration,
    ) -> Called<()> {
        if self.fabric.interfaces() == 0 || (failures == 0 && self.fabric.knows(machine)) {
            return Ok(());
        }
        let answer = self.call_over(Way::ByName, (machine, named), Purpose::Doors, timeout)?;
        let heard = answer.set_read_timeout(Some(timeout)).and_then(|()| self.fabric.hear(machine, answer));
        heard.map_err(|error| (named, error))
    }

    /// A call to a door is padded, since the agents' own links test only the network of the names.
    pub(super) fn prepare_call_over(
        &self,
        way: Way,
        (machine, named): (u16, SocketAddr),
        purpose: Purpose,
    ) -> io::Result<(Socket, Handshake)> {
        match way {
            Way::ByName => self.prepare_call(machine, named, purpose),
            Way::Between(own_ip, door) => {
                Ok((socket_between(Some(own_ip), door)?, Handshake::dial(machine, purpose).padded()))
            }
        }
    }

    pub(super) fn call_over(
        &self,
        way: Way,
        (machine, named): (u16, SocketAddr),
        purpose: Purpose,
        timeout: Duration,
    ) -> Called<TcpStream> {
        let address = way.address(named);
        let call = |(socket, mut handshake): (Socket, Handshake)| {
            socket.connect_timeout(&address.into(), timeout.min(CONNECT_PATIENCE))?;
            let mut stream = TcpStream::from(socket);
            stream.set_read_timeout(Some(timeout))?;
            handshake.advance(&mut stream, self)?.ok_or_else(|| handshake.silence())?;
            stream.set_read_timeout(None).map(|()| stream)
        };
        self.prepare_call_over(way, (machine, named), purpose).and_then(call).map_err(|error| (address, error))
    }
}

pub fn begin_to_connect(socket: Socket, address: SocketAddr) -> io::Result<mio::net::TcpStream> {
    socket.set_nonblocking(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

fn socket_between(own_ip: Option<IpAddr>, address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_tcp_nodelay(true)?;
    crate::system::limit_back_off(&socket);
    own_ip.map_or(Ok(()), |ip| socket.bind(&SocketAddr::new(ip, 0).into())).map(|()| socket)
}

//! How two agents prove to each other that they know the job's secret.
//!
//! The listener sends a nonce. The dialler answers with its own nonce, its greeting and a proof, and the listener with
//! its greeting and a proof. Every piece has a fixed size, and no greeting is decoded before its proof is verified.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use hashferry_control::{Secret, random_bytes};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use super::directory::Directory;
use super::failed_calls::FailedCalls;
use super::own_addresses::source_for;
use super::waits::Waits;
use crate::bounds::CONNECT_PATIENCE;
use crate::protocol::Ident;
use crate::store::Epoch;

const NONCE_BYTES: usize = 16;
const GREETING_BYTES: usize = 112;
const SIGNED_GREETING_BYTES: usize = GREETING_BYTES + 32;

type Nonce = [u8; NONCE_BYTES];

/// Who an agent is, and what it wants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Greeting {
    pub from: Ident,
    /// Where it listens, which its name may not say.
    pub address: SocketAddr,
    /// A digest of the job and of the settings on which all machines must agree.
    pub terms: [u8; 32],
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Gossip,
    /// To send second copies.
    Ship(Epoch),
    /// To ask for ranks of the starting commit.
    Fetch(Epoch),
    /// To link a router to the one at this place on the other machine.
    Route {
        epoch: Epoch,
        from_router: u32,
        to_place: u16,
    },
    /// To say why this host will not join. It is no agent, and must not pass for a new life of one.
    Refusal,
}

/// What an agent needs to open or accept a connection.
pub struct Endpoint {
    pub me: Ident,
    pub terms: [u8; 32],
    pub secret: Secret,
    /// Where this agent listens.
    pub address: SocketAddr,
    /// Every address at which it has that port.
    pub ips: Vec<IpAddr>,
    pub directory: Directory,
    pub waits: Waits,
}

impl Endpoint {
    /// A socket for a call, and its handshake. It calls from an address on which this agent listens, if one is of the
    /// same family, and tells the other side to call back there.
    pub fn prepare_call(&self, machine: u16, address: SocketAddr, purpose: Purpose) -> io::Result<(Socket, Handshake)> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_tcp_nodelay(true)?;
        let own_ip = source_for(&self.ips, address.ip());
        if let Some(ip) = own_ip {
            socket.bind(&SocketAddr::new(ip, 0).into())?;
        }
        Ok((socket, Handshake { own_ip, ..Handshake::dial(machine, purpose) }))
    }

    /// Opens a connection that blocks, trying each address in turn until one answers or this agent ends.
    ///
    /// It is for the protocol to say when that has taken too long. The calls outlast the attempt that needed them, so
    /// that the next does not run into the same wall.
    pub fn reach(&self, machine: u16, purpose: Purpose, beat: Duration) -> io::Result<TcpStream> {
        let (wait, mut failed) = (self.waits.watch(machine, "a new connection"), FailedCalls::default());
        wait.begin();
        while !self.waits.is_closed() {
            let address = self.directory.address_to_try(machine, failed.count);
            failed.note_call(&address);
            if let Ok(address) = address {
                match self.call(machine, address, purpose, 8 * beat) {
                    Ok(stream) => return Ok(stream),
                    Err(error) => failed.note_error(address, &error),
                }
            }
            wait.describe(format!("a new connection {failed}"));
            std::thread::sleep(beat);
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }

    fn call(&self, machine: u16, address: SocketAddr, purpose: Purpose, timeout: Duration) -> io::Result<TcpStream> {
        let (socket, mut handshake) = self.prepare_call(machine, address, purpose)?;
        socket.connect_timeout(&address.into(), timeout.min(CONNECT_PATIENCE))?;
        let mut stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(timeout))?;
        handshake.advance(&mut stream, self)?.ok_or(io::ErrorKind::TimedOut)?;
        stream.set_read_timeout(None)?;
        Ok(stream)
    }
}

/// One side of the exchange.
pub struct Handshake {
    /// The machine that this side dialled.
    dialled: Option<u16>,
    purpose: Purpose,
    /// The address that it calls from, if that is chosen.
    own_ip: Option<IpAddr>,
    own_nonce: Nonce,
    other_nonce: Option<Nonce>,
    received: Vec<u8>,
}

impl Handshake {
    pub fn dial(machine: u16, purpose: Purpose) -> Self {
        Self {
            dialled: Some(machine),
            purpose,
            own_ip: None,
            own_nonce: random_bytes(),
            other_nonce: None,
            received: Vec::new(),
        }
    }

    pub fn answer(stream: &mut impl Write) -> io::Result<Self> {
        let handshake = Self { dialled: None, ..Self::dial(0, Purpose::Gossip) };
        stream.write_all(&handshake.own_nonce).map(|()| handshake)
    }

    /// Reads what has come, and no byte beyond the handshake. Returns the other side's greeting once it is proved.
    ///
    /// The pieces are far smaller than a new socket's buffer, so writing never has to wait.
    pub fn advance(&mut self, stream: &mut (impl Read + Write), endpoint: &Endpoint) -> io::Result<Option<Greeting>> {
        loop {
            let mut piece = [0; SIGNED_GREETING_BYTES];
            let wanted = if self.other_nonce.is_none() { NONCE_BYTES } else { SIGNED_GREETING_BYTES };
            match stream.read(&mut piece[self.received.len()..wanted]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.received.extend_from_slice(&piece[self.received.len()..][..count]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
            }
            if self.received.len() < wanted {
                continue;
            }
            let received = std::mem::take(&mut self.received);
            let Some(other_nonce) = self.other_nonce else {
                let other_nonce = *self.other_nonce.insert(received.try_into().expect("a nonce's worth has come"));
                if let Some(machine) = self.dialled {
                    stream.write_all(&[&self.own_nonce[..], &self.sign(endpoint, machine, other_nonce)].concat())?;
                }
                continue;
            };
            let (greeting, proof) = received.split_last_chunk().expect("a signed greeting's worth has come");
            let signed = [
                &[u8::from(self.dialled.is_none())],
                &endpoint.me.machine.to_le_bytes()[..],
                &self.own_nonce,
                &other_nonce,
                greeting,
            ];
            let greeting = endpoint
                .secret
                .verify(&signed, proof)
                .then(|| postcard::from_bytes::<Greeting>(greeting).ok())
                .flatten();
            let is_expected = |greeting: &Greeting| self.dialled.is_none_or(|machine| machine == greeting.from.machine);
            let greeting = greeting.filter(is_expected).ok_or(io::ErrorKind::PermissionDenied)?;
            if self.dialled.is_none() {
                stream.write_all(&self.sign(endpoint, greeting.from.machine, other_nonce))?;
            }
            return Ok(Some(greeting));
        }
    }

    /// The proof covers which side makes it and for whom, so it cannot be reflected or passed on.
    fn sign(&self, endpoint: &Endpoint, reader: u16, other_nonce: Nonce) -> Vec<u8> {
        let (mut greeting, &Endpoint { me: from, address, terms, .. }) = ([0; GREETING_BYTES], endpoint);
        let address = SocketAddr::new(self.own_ip.unwrap_or(address.ip()), address.port());
        postcard::to_slice(&Greeting { from, address, terms, purpose: self.purpose }, &mut greeting)
            .expect("any greeting fits");
        let signed =
            [&[u8::from(self.dialled.is_some())], &reader.to_le_bytes()[..], &other_nonce, &self.own_nonce, &greeting];
        [&greeting[..], &endpoint.secret.prove(&signed)].concat()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    fn endpoint(machine: u16, secret: &[u8]) -> Endpoint {
        let me = Ident { machine, life: u64::MAX };
        let (address, directory) = (([u16::MAX; 8], u16::MAX).into(), Directory::new(&[], None));
        Endpoint {
            me,
            terms: [0xff; 32],
            secret: Secret::from_text(secret),
            address,
            ips: Vec::new(),
            directory,
            waits: Waits::default(),
        }
    }

    /// What the listener makes of a dialler that wants machine `wanted`.
    fn meet(dialler: &Endpoint, wanted: u16, listener: &Endpoint) -> io::Result<Option<Greeting>> {
        let (mut near, mut far) = UnixStream::pair()?;
        near.set_nonblocking(true)?;
        let purpose = Purpose::Route {
            epoch: Epoch { counter: u64::MAX, id: u64::MAX },
            from_router: u32::MAX,
            to_place: u16::MAX,
        };
        let (mut dialling, mut answering) = (Handshake::dial(wanted, purpose), Handshake::answer(&mut far)?);
        assert_eq!(dialling.advance(&mut near, dialler)?, None);
        let greeting = answering.advance(&mut far, listener)?;
        assert_eq!(dialling.advance(&mut near, dialler)?.map(|greeting| greeting.from), Some(listener.me));
        Ok(greeting)
    }

    #[test]
    fn only_the_right_secret_and_machine_are_let_in() {
        let dialler = endpoint(u16::MAX, b"right");
        assert_eq!(meet(&dialler, 1, &endpoint(1, b"right")).unwrap().unwrap().from, dialler.me);
        assert!(meet(&dialler, 1, &endpoint(1, b"wrong")).is_err());
        assert!(meet(&dialler, 2, &endpoint(1, b"right")).is_err());
    }
}

//! How two agents prove to each other that they know the job's secret.
//!
//! The listener sends a nonce. The dialler answers with its own nonce, its greeting and a proof, and the listener with
//! its greeting and a proof. Every piece has a fixed size, and no greeting is decoded before its proof is verified.
//!
//! Each piece is sealed, so damage is not taken for a wrong secret. Only the dialler knows whom it is talking to, so a
//! listener that finds damage answers with a blank greeting, and the dialler reports it.
//!
//! A *padded* call goes on: each side sends a piece that fills a packet, and the listener repeats its greeting once it
//! has the dialler's. So that call fails where either way drops large packets.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;

use hashferry_control::random_bytes;
use hashferry_control::seal::{Chain, Damaged, SEAL_BYTES};
use hashferry_protocol::Ident;
use hashferry_store::Epoch;
use serde::{Deserialize, Serialize};

use super::endpoint::Endpoint;
use crate::bounds::MAX_PADDING_BYTES;

const NONCE_BYTES: usize = 16;
const GREETING_BYTES: usize = 112;
const SIGNED_GREETING_BYTES: usize = GREETING_BYTES + 32;

/// Each piece starts with this. Bytes with neither it nor a sound seal are another program's.
const MARK: &[u8] = b"hashferry";
const BLANK_GREETING: [u8; SIGNED_GREETING_BYTES] = [0; SIGNED_GREETING_BYTES];

/// The answer to a wrong proof. It proves nothing either, so the dialler can tell a denial from a broken call.
const DENIAL: [u8; SIGNED_GREETING_BYTES] = [u8::MAX; SIGNED_GREETING_BYTES];

/// No machine has this number. A client dials it, since it need not know which host it calls.
pub const ANY_MACHINE: u16 = u16::MAX;

type Nonce = [u8; NONCE_BYTES];

/// Who an agent is, and what it wants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Greeting {
    pub from: Ident,
    /// Where it listens, which its name may not say. It is unspecified behind a gateway.
    pub address: SocketAddr,
    /// A digest of the job and of the settings on which all machines must agree.
    pub terms: [u8; 32],
    pub purpose: Purpose,
    pub is_padded: bool,
    /// See [`Endpoint::list`].
    pub list: u64,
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
    /// To ask where the other side listens on its chosen interfaces.
    Doors,
    /// To have requests answered, or to learn which host does that.
    Client,
    /// To see whether a way works, or to time it.
    Ping,
    /// To ask a running attempt for the blocks that a stock lacks.
    Stock(Epoch),
    /// To be joined to that host, for a client that cannot reach it.
    Through,
    /// To ask how the job is doing.
    Status,
    /// To bring this machine's part of the trace, once the job has stopped.
    Timeline(Epoch),
    /// To make parity, for the order of this number.
    Parity(Epoch, u64),
    /// To ask for a machine's part in rebuilding ranks.
    Rebuild(Epoch),
    /// To ask for a place in the job.
    Join,
}

impl Purpose {
    /// Whether the caller need be no host of the job.
    pub fn is_of_client(self) -> bool {
        matches!(self, Self::Client | Self::Through | Self::Status | Self::Join)
    }

    /// Which of the chosen interfaces a link takes, counting round. `None` if it goes by the host's name.
    pub(super) fn turn(self, machine: u16) -> Option<usize> {
        match self {
            Self::Route { to_place, .. } => Some(to_place.into()),
            Self::Ship(_) | Self::Fetch(_) | Self::Stock(_) | Self::Parity(..) | Self::Rebuild(_) => {
                Some(machine.into())
            }
            _ => None,
        }
    }
}

/// One side of the exchange.
pub struct Handshake {
    /// The machine that this side dialled.
    dialled: Option<u16>,
    purpose: Purpose,
    /// The address that it calls from, if that is chosen.
    own_ip: Option<IpAddr>,
    is_padded: bool,
    /// The other side's, once it is proved.
    greeting: Option<Greeting>,
    has_padding: bool,
    own_nonce: Nonce,
    other_nonce: Option<Nonce>,
    received: Vec<u8>,
    sent_chain: Chain,
    received_chain: Chain,
}

impl Handshake {
    pub fn dial(machine: u16, purpose: Purpose) -> Self {
        Self {
            dialled: Some(machine),
            purpose,
            own_ip: None,
            is_padded: false,
            greeting: None,
            has_padding: false,
            own_nonce: random_bytes(),
            other_nonce: None,
            received: Vec::new(),
            sent_chain: Chain::default(),
            received_chain: Chain::default(),
        }
    }

    pub fn calling_from(self, own_ip: Option<IpAddr>) -> Self {
        Self { own_ip, ..self }
    }

    pub fn padded(self) -> Self {
        Self { is_padded: true, ..self }
    }

    /// Whether a dialler has heard from an agent at all.
    pub fn has_nonce(&self) -> bool {
        self.other_nonce.is_some()
    }

    /// What it means if a dialler hears no more.
    pub fn silence(&self) -> io::Error {
        self.greeting.map_or(io::ErrorKind::TimedOut.into(), |_| io::Error::from_raw_os_error(libc::EMSGSIZE))
    }

    pub fn answer(stream: &mut impl Write) -> io::Result<Self> {
        let mut handshake = Self { dialled: None, ..Self::dial(0, Purpose::Gossip) };
        let nonce = handshake.own_nonce;
        handshake.send(stream, &nonce).map(|()| handshake)
    }

    /// Reads what has come, and no byte beyond the handshake. Returns the other side's greeting once it is proved.
    ///
    /// The pieces are smaller than a new socket's buffer, so writing never has to wait.
    pub fn advance(&mut self, stream: &mut (impl Read + Write), endpoint: &Endpoint) -> io::Result<Option<Greeting>> {
        match self.dialled {
            Some(machine) => self.hear_listener(stream, endpoint, machine).inspect_err(|error| {
                if Damaged::caused(error) {
                    endpoint.damage.note(machine);
                }
            }),
            None => self.hear_dialler(stream, endpoint).inspect_err(|error| {
                if Damaged::caused(error) {
                    let _ = self.send(stream, &BLANK_GREETING);
                }
            }),
        }
    }

    fn hear_listener(
        &mut self,
        stream: &mut (impl Read + Write),
        endpoint: &Endpoint,
        machine: u16,
    ) -> io::Result<Option<Greeting>> {
        let other_nonce = match self.other_nonce {
            Some(nonce) => nonce,
            None => {
                let Some(nonce) = self.receive(stream)? else { return Ok(None) };
                self.send(stream, &[&self.own_nonce[..], &self.sign(endpoint, machine, nonce)].concat())?;
                *self.other_nonce.insert(nonce)
            }
        };
        if self.greeting.is_none() {
            self.greeting = self.hear_greeting(stream, endpoint, other_nonce)?;
        }
        if self.greeting.is_none() || !self.is_padded {
            return Ok(self.greeting);
        }
        if !self.has_padding {
            let Some(padding) = self.receive::<MAX_PADDING_BYTES>(stream)? else { return Ok(None) };
            self.has_padding = true;
            self.send(stream, &padding)?;
        }
        self.hear_greeting(stream, endpoint, other_nonce)
    }

    fn hear_greeting(
        &mut self,
        stream: &mut impl Read,
        endpoint: &Endpoint,
        other_nonce: Nonce,
    ) -> io::Result<Option<Greeting>> {
        match self.receive(stream)? {
            None => Ok(None),
            Some(BLANK_GREETING) => Err(Damaged.into()),
            Some(signed) => self.verify(endpoint, &signed, other_nonce).map(Some),
        }
    }

    fn hear_dialler(&mut self, stream: &mut (impl Read + Write), endpoint: &Endpoint) -> io::Result<Option<Greeting>> {
        if self.greeting.is_none() {
            let Some(piece) = self.receive::<{ NONCE_BYTES + SIGNED_GREETING_BYTES }>(stream)? else { return Ok(None) };
            let (&other_nonce, signed) = piece.split_first_chunk().expect("the piece starts with a nonce");
            let greeting =
                self.verify(endpoint, signed, other_nonce).inspect_err(|_| _ = self.send(stream, &DENIAL))?;
            self.send(stream, &self.sign(endpoint, greeting.from.machine, other_nonce))?;
            if !greeting.is_padded {
                return Ok(Some(greeting));
            }
            (self.greeting, self.other_nonce) = (Some(greeting), Some(other_nonce));
            self.send(stream, &[0; MAX_PADDING_BYTES])?;
        }
        let padded = self.receive::<MAX_PADDING_BYTES>(stream)?.and(self.greeting.zip(self.other_nonce));
        let Some((greeting, other_nonce)) = padded else { return Ok(None) };
        self.send(stream, &self.sign(endpoint, greeting.from.machine, other_nonce)).map(|()| Some(greeting))
    }

    fn send(&mut self, stream: &mut impl Write, piece: &[u8]) -> io::Result<()> {
        stream.write_all(&self.sent_chain.chunk(&[MARK, piece].concat()))
    }

    /// The next piece, once it is whole and checked.
    fn receive<const BYTES: usize>(&mut self, stream: &mut impl Read) -> io::Result<Option<[u8; BYTES]>> {
        let missing = SEAL_BYTES + MARK.len() + BYTES - self.received.len();
        match stream.take(missing as u64).read_to_end(&mut self.received) {
            Ok(count) if count < missing => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            outcome => outcome?,
        };
        let received = std::mem::take(&mut self.received);
        let (seal, body) = received.split_first_chunk().expect("a seal's worth has come");
        match self.received_chain.open(seal) {
            Err(_) if !body.starts_with(MARK) => Err(io::ErrorKind::PermissionDenied.into()),
            opened => opened?.check([body]).map(|()| body.last_chunk().copied()),
        }
    }

    fn verify(&self, endpoint: &Endpoint, signed_greeting: &[u8], other_nonce: Nonce) -> io::Result<Greeting> {
        let (greeting, proof) = signed_greeting.split_last_chunk().expect("a signed greeting's worth has come");
        let side = [u8::from(self.dialled.is_none())];
        let proved_for = |reader: u16| {
            let signed = [&side[..], &reader.to_le_bytes(), &self.own_nonce, &other_nonce, greeting];
            endpoint.secret.verify(&signed, proof).then(|| postcard::from_bytes::<Greeting>(greeting).ok())?
        };
        let is_client = |greeting: &Greeting| greeting.purpose.is_of_client();
        let greeting = proved_for(endpoint.me.machine).or_else(|| proved_for(ANY_MACHINE).filter(is_client));
        let is_expected = |greeting: &Greeting| {
            self.dialled.is_none_or(|machine| [greeting.from.machine, ANY_MACHINE].contains(&machine))
        };
        Ok(greeting.filter(is_expected).ok_or(io::ErrorKind::PermissionDenied)?)
    }

    /// The proof covers which side makes it and for whom, so it cannot be reflected or passed on.
    fn sign(&self, endpoint: &Endpoint, reader: u16, other_nonce: Nonce) -> Vec<u8> {
        let (mut greeting, &Endpoint { me: from, address, terms, .. }) = ([0; GREETING_BYTES], endpoint);
        let address = SocketAddr::new(self.own_ip.unwrap_or(address.ip()), address.port());
        postcard::to_slice(
            &Greeting {
                from,
                address,
                terms,
                purpose: self.purpose,
                is_padded: self.is_padded,
                list: endpoint.list.load(Relaxed),
            },
            &mut greeting,
        )
        .expect("any greeting fits");
        let signed =
            [&[u8::from(self.dialled.is_some())], &reader.to_le_bytes()[..], &other_nonce, &self.own_nonce, &greeting];
        [&greeting[..], &endpoint.secret.prove(&signed)].concat()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use hashferry_control::Secret;

    use super::*;
    use crate::net::damage::DamageLog;
    use crate::net::waits::Waits;
    use crate::net::{Directory, Fabric};

    fn endpoint(machine: u16, secret: &[u8]) -> Endpoint {
        let me = Ident { machine, life: u64::MAX };
        let (address, directory) = (([u16::MAX; 8], u16::MAX).into(), Directory::new(&[], None));
        Endpoint {
            me,
            fabric: Fabric::default(),
            terms: [0xff; 32],
            list: u64::MAX.into(),
            secret: Secret::from_text(secret),
            address,
            ips: Vec::new(),
            directory,
            waits: Waits::default(),
            damage: DamageLog::default(),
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

    /// What a dialler makes of a call in which each piece passes through `change`.
    fn call_through(
        dialler: &Endpoint,
        listener: &Endpoint,
        mut change: impl FnMut(&mut [u8]),
    ) -> io::Result<Greeting> {
        let [(mut near, mut near_tap), (mut far, mut far_tap)] = [UnixStream::pair()?, UnixStream::pair()?];
        [&near, &near_tap, &far, &far_tap].iter().try_for_each(|stream| stream.set_nonblocking(true))?;
        let mut carry = |from: &mut UnixStream, to: &mut UnixStream| {
            let mut piece = [0; 1000];
            let count = from.read(&mut piece)?;
            change(&mut piece[..count]);
            to.write_all(&piece[..count])
        };
        let (mut dialling, mut answering) = (Handshake::dial(1, Purpose::Gossip), Handshake::answer(&mut far)?);
        carry(&mut far_tap, &mut near_tap)?;
        assert_eq!(dialling.advance(&mut near, dialler)?, None);
        carry(&mut near_tap, &mut far_tap)?;
        match answering.advance(&mut far, listener) {
            Err(error) if Damaged::caused(&error) => {}
            greeting => assert_eq!(greeting?.map(|greeting| greeting.terms), Some(dialler.terms)),
        }
        carry(&mut far_tap, &mut near_tap)?;
        Ok(dialling.advance(&mut near, dialler)?.expect("all has come"))
    }

    #[test]
    fn every_flipped_bit_is_reported_as_damage() {
        let (dialler, listener, mut bytes) = (endpoint(0, b"right"), endpoint(1, b"right"), 0);
        call_through(&dialler, &listener, |piece| bytes += piece.len()).unwrap();
        for bit in 0..8 * bytes {
            let (dialler, mut places) = (endpoint(0, b"right"), 0..);
            let flip = |piece: &mut [u8]| {
                piece.iter_mut().filter(|_| places.next() == Some(bit / 8)).for_each(|byte| *byte ^= 1 << (bit % 8))
            };
            let error = call_through(&dialler, &listener, flip).unwrap_err();
            assert!(Damaged::caused(&error) && dialler.damage.take_untold() == [(1, 1)], "bit {bit}: {error}");
        }
    }

    #[test]
    fn neither_a_wrong_secret_nor_another_program_is_taken_for_damage() {
        let dialler = endpoint(0, b"right");
        let wrong_secret = call_through(&dialler, &endpoint(1, b"wrong"), |_| {});
        let other_program = call_through(&dialler, &endpoint(1, b"right"), |piece| piece.fill(b'?'));
        assert_eq!(
            [wrong_secret, other_program].map(|call| call.unwrap_err().kind()),
            [io::ErrorKind::PermissionDenied; 2]
        );
        assert_eq!(dialler.damage.take_untold(), []);
    }

    /// Whether each side takes a padded call for open, if the long pieces of the dialler or of the listener are lost.
    fn opens(are_lost: [bool; 2]) -> [bool; 2] {
        let endpoints = [endpoint(0, b"right"), endpoint(1, b"right")];
        let mut sockets = [(); 2].map(|()| <[UnixStream; 2]>::from(UnixStream::pair().unwrap()));
        sockets.as_flattened().iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        let mut sides = [Handshake::dial(1, Purpose::Doors).padded(), Handshake::answer(&mut sockets[1][0]).unwrap()];
        let (mut are_open, mut left) = ([false; 2], are_lost.map(|is_lost| if is_lost { 1000 } else { u64::MAX }));
        for side in [1, 0].repeat(4) {
            are_open[side] |= sides[side].advance(&mut sockets[side][0], &endpoints[side]).unwrap().is_some();
            let mut bytes = Vec::new();
            let _ = (&sockets[side][1]).take(left[side]).read_to_end(&mut bytes);
            left[side] -= bytes.len() as u64;
            sockets[1 - side][1].write_all(&bytes).unwrap();
        }
        are_open
    }

    #[test]
    fn a_padded_call_opens_only_if_large_packets_pass_both_ways() {
        assert_eq!([[false, false], [true, false], [false, true]].map(opens), [[true; 2], [false; 2], [false; 2]]);
    }

    #[test]
    fn only_the_right_secret_and_machine_are_let_in() {
        let dialler = endpoint(u16::MAX, b"right");
        assert_eq!(meet(&dialler, 1, &endpoint(1, b"right")).unwrap().unwrap().from, dialler.me);
        assert!(meet(&dialler, 1, &endpoint(1, b"wrong")).is_err());
        assert!(meet(&dialler, 2, &endpoint(1, b"right")).is_err());
        assert!(meet(&dialler, ANY_MACHINE, &endpoint(1, b"right")).is_err(), "only a client may call any machine");
    }
}

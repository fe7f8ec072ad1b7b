//! One connection of the mesh.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hashferry_control::seal::{Chain, ChunkReader};
use hashferry_control::wire;
use hashferry_protocol::{Gossip, Ident, LastPhase, Phases};
use mio::net::TcpStream;
use socket2::SockRef;

use super::handshake::Handshake;
use super::waits::locked;
use crate::bounds::{LONG_MESSAGE_BYTES, MAX_PADDING_BYTES};
use crate::frames::MessageReader;
use crate::system;

/// A message replaces one on the same topic that still waits, which bounds the queue of a link that is stuck.
#[derive(Clone, Copy, PartialEq)]
pub enum Topic {
    Beat,
    Padding,
    Coming,
    Directive,
    Report(u16),
    Gone(u16, u16),
    Parting(u16),
    Garbled,
    Refusal,
    Ping,
    Echo,
    Hosts,
}

impl Topic {
    pub fn of(gossip: &Gossip) -> Self {
        match gossip {
            Gossip::Beat => Self::Beat,
            Gossip::Coming => Self::Coming,
            Gossip::Directive(_) | Gossip::Abridged(_) => Self::Directive,
            Gossip::Report(report) => Self::Report(report.from.machine),
            Gossip::Gone(agent, witness) => Self::Gone(agent.machine, *witness),
            Gossip::Parting(agent, _) => Self::Parting(agent.machine),
            Gossip::Garbled => Self::Garbled,
            Gossip::Refusal(_) => Self::Refusal,
            Gossip::Ping(_) => Self::Ping,
            Gossip::Echo(_) => Self::Echo,
            Gossip::Hosts(..) => Self::Hosts,
        }
    }
}

pub enum Standing {
    Proving(Box<Handshake>),
    Proved(Ident),
    /// It brings only this machine's refusal, or takes one there.
    Refusing(u16),
    /// The two sides have different lists of hosts, and show them. This is the machine that is listed at the far end.
    Comparing(Option<u16>),
}

pub struct Link {
    pub stream: TcpStream,
    pub standing: Standing,
    /// The machine that this side dialled.
    pub dialled: Option<u16>,
    /// Where it did.
    pub address: Option<SocketAddr>,
    /// Whether the other side's padding has come. Until then only padding is sent, so that a link works both
    /// ways or not at all: a leader that is heard and cannot hear would keep its followers from choosing another.
    pub has_spoken: bool,
    /// When it was opened, or last brought a sound chunk from a proved agent.
    pub heard: Duration,
    /// When the other side last said that one is on its way to it.
    awaits_long_message: Option<Duration>,
    chunks: ChunkReader,
    frames: MessageReader,
    chain: Chain,
    sent_phase: LastPhase,
    heard_phase: LastPhase,
    waiting: VecDeque<(Topic, Arc<[u8]>)>,
    sending: VecDeque<u8>,
    /// A frame that goes into that a chunk at a time, since many links may share a large one, and how far it has gone.
    current: Option<(Arc<[u8]>, usize)>,
}

/// All links are padded at once, and mostly to one size, so they share the frame.
fn padded_beat(bytes: usize) -> Arc<[u8]> {
    static LAST: Mutex<Option<Arc<[u8]>>> = Mutex::new(None);
    let mut last = locked(&LAST);
    last.take_if(|frame| frame.len() != bytes);
    let make = || {
        let mut frame = wire::encode(&Gossip::Beat);
        frame.resize(frame.len().max(bytes), 0);
        let body_bytes = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&body_bytes.to_le_bytes());
        frame.into()
    };
    last.get_or_insert_with(make).clone()
}

impl Link {
    pub fn new(stream: TcpStream, handshake: Handshake, dialled: Option<u16>, now: Duration) -> Self {
        let standing = Standing::Proving(Box::new(handshake));
        Self {
            stream,
            standing,
            dialled,
            address: None,
            has_spoken: false,
            heard: now,
            awaits_long_message: None,
            chunks: ChunkReader::default(),
            frames: MessageReader::default(),
            chain: Chain::default(),
            sent_phase: LastPhase::default(),
            heard_phase: LastPhase::default(),
            waiting: VecDeque::new(),
            sending: VecDeque::new(),
            current: None,
        }
    }

    pub fn peer(&self) -> Option<Ident> {
        match self.standing {
            Standing::Proving(_) | Standing::Refusing(_) | Standing::Comparing(_) => None,
            Standing::Proved(peer) => Some(peer),
        }
    }

    /// Whether the other side has said within the timeout that a long message is on its way to it.
    pub fn is_awaited(&self, now: Duration, timeout: Duration) -> bool {
        self.awaits_long_message.is_some_and(|then| now - then <= timeout)
    }

    /// A shorter message that says the same on this link, if there is one.
    pub fn abridge(&mut self, gossip: &Gossip, phases: &mut Phases) -> Option<Gossip> {
        // One that still waits is about to be replaced, and may be the one with the phase.
        self.sent_phase
            .abridge(gossip, phases)
            .filter(|_| self.waiting.iter().all(|(topic, _)| *topic != Topic::Directive))
    }

    pub fn queue(&mut self, topic: Topic, frame: Arc<[u8]>) {
        self.waiting.retain(|(other, _)| *other != topic && *other != Topic::Beat);
        self.waiting.push_back((topic, frame));
    }

    /// Queues a beat that fills a packet. Where the network drops large packets, it holds up all that follows, so
    /// the link falls silent like any that is cut.
    pub fn queue_padding(&mut self) {
        // To replace one that waits would let the messages behind it go first.
        if self.waiting.iter().any(|(topic, _)| *topic == Topic::Padding) {
            return;
        }
        let packet_bytes = SockRef::from(&self.stream).tcp_mss().map_or(0, |bytes| bytes as usize);
        self.queue(Topic::Padding, padded_beat(packet_bytes.min(MAX_PADDING_BYTES)));
    }

    fn next_frame(&mut self) -> Option<Arc<[u8]>> {
        self.waiting.front().filter(|(topic, _)| self.has_spoken || *topic == Topic::Padding)?;
        self.waiting.pop_front().map(|(_, frame)| frame)
    }

    /// Sends what the socket will take, and returns whether that was all.
    pub fn flush(&mut self) -> io::Result<bool> {
        loop {
            while self.sending.len() < LONG_MESSAGE_BYTES
                && let Some((frame, start)) = self.current.take().or_else(|| Some((self.next_frame()?, 0)))
            {
                // Only a whole chunk shows life, so none may take longer to come than a heartbeat.
                let end = frame.len().min(start + MAX_PADDING_BYTES);
                self.sending.extend(self.chain.seal([&frame[start..end]]));
                self.sending.extend(&frame[start..end]);
                self.current = (end < frame.len()).then_some((frame, end));
            }
            if self.sending.is_empty() {
                // A leader has a link to nearly every machine, and most are idle.
                self.sending.shrink_to_fit();
                self.waiting.shrink_to_fit();
                return Ok(true);
            }
            match self.stream.write(self.sending.make_contiguous()) {
                Ok(count) => drop(self.sending.drain(..count)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads once, and hands over the messages that this completes. Returns whether more may have come.
    ///
    /// One that is still coming counts as a beat, or says so if it is long. The kernel tells only when the end of a read
    /// arrived, so only a message that ends one has that time.
    pub fn receive(
        &mut self,
        now: Duration,
        phases: &mut Phases,
        mut deliver: impl FnMut(Gossip, Option<Duration>),
    ) -> io::Result<bool> {
        let mut buffer = [0; 16 << 10];
        let (count, arrived) = match system::read_stamped(&self.stream, &mut buffer) {
            Ok((0, _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            read => read?,
        };
        let mut bytes = &buffer[..count];
        while let Some(body) = self.chunks.take(&mut bytes)? {
            self.take_chunk(&body, now, phases, |gossip| deliver(gossip, arrived.filter(|_| bytes.is_empty())))?;
        }
        Ok(true)
    }

    /// Hands over all that has come.
    pub fn drain(&mut self, now: Duration, phases: &mut Phases, mut deliver: impl FnMut(Gossip)) -> io::Result<()> {
        while self.receive(now, phases, |gossip, _| deliver(gossip))? {}
        Ok(())
    }

    /// Sends a message whether or not the link has been seen to work. Nothing is to follow it.
    pub fn say_last(&mut self, gossip: &Gossip) {
        self.has_spoken = true;
        self.queue(Topic::of(gossip), wire::encode(gossip).into());
        let _ = self.flush();
    }

    fn take_chunk(
        &mut self,
        mut bytes: &[u8],
        now: Duration,
        phases: &mut Phases,
        mut deliver: impl FnMut(Gossip),
    ) -> io::Result<()> {
        (self.heard, self.has_spoken) = (now, true);
        while !bytes.is_empty() {
            let whole = self.frames.take(&mut bytes, wire::MAX_MESSAGE_BYTES)?;
            if whole == Some(Gossip::Coming) {
                self.awaits_long_message = Some(now);
            }
            let is_long = self.frames.partial_bytes() > LONG_MESSAGE_BYTES;
            let whole = whole.map(|gossip| self.heard_phase.restore(gossip, phases));
            deliver(whole.unwrap_or(if is_long { Gossip::Coming } else { Gossip::Beat }));
        }
        Ok(())
    }
}

//! Sealed messages both ways on a socket, which need not block. An empty chunk is a beat.

use std::collections::VecDeque;
use std::io::{self, Read, Write};

use hashferry_control::seal::{Chain, ChunkReader, SEAL_BYTES};
use hashferry_control::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bounds::{CLIENT_CHUNK_BYTES, CLIENT_READS_AT_ONCE};
use crate::frames::MessageReader;

pub struct Connection<Stream = mio::net::TcpStream> {
    pub stream: Stream,
    chunks: ChunkReader,
    /// What has come since the last whole chunk.
    open_bytes: usize,
    frames: MessageReader,
    chain: Chain,
    unsent: VecDeque<Vec<u8>>,
    /// How much of the first of those has been sealed.
    sealed_bytes: usize,
    /// What the socket has not taken of that.
    sending: VecDeque<u8>,
}

/// What a call of [`Connection::receive`] has found.
pub struct Received<T> {
    pub messages: Vec<T>,
    /// Some bytes have come, if only a beat. On a slow way, a whole chunk may take longer than any silence may last.
    pub has_life: bool,
    /// They have left a chunk or a message unfinished.
    pub has_part: bool,
    /// It has stopped so as not to hold up others. No new event will say that more is waiting.
    pub has_more: bool,
    /// Why nothing can follow these messages.
    pub end: Option<io::Error>,
}

impl<Stream: Read + Write> Connection<Stream> {
    pub fn new(stream: Stream) -> Self {
        let (chunks, frames, chain, unsent, sending) = Default::default();
        Self { stream, chunks, open_bytes: 0, frames, chain, unsent, sealed_bytes: 0, sending }
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        self.unsent.push_back(wire::encode(message));
    }

    pub fn has_sent_all(&self) -> bool {
        self.unsent.is_empty() && self.sending.is_empty()
    }

    /// Bytes that wait to be sent show life as well.
    pub fn queue_beat(&mut self) {
        if self.has_sent_all() {
            self.sending.extend(self.chain.seal([]));
        }
    }

    /// Sends what the socket will take, and returns whether that was all.
    pub fn flush(&mut self) -> io::Result<bool> {
        loop {
            while self.sending.len() < CLIENT_CHUNK_BYTES
                && let Some(frame) = self.unsent.front()
            {
                let rest = &frame[self.sealed_bytes..];
                let body = &rest[..rest.len().min(CLIENT_CHUNK_BYTES)];
                self.sending.extend(self.chain.seal([body]));
                self.sending.extend(body);
                self.sealed_bytes += body.len();
                if self.sealed_bytes == frame.len() {
                    (_, self.sealed_bytes) = (self.unsent.pop_front(), 0);
                }
            }
            if self.sending.is_empty() {
                self.sending.shrink_to(256);
                return Ok(true);
            }
            match self.stream.write(self.sending.make_contiguous()) {
                Ok(count) => drop(self.sending.drain(..count)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    /// No message may be longer than `most_bytes`.
    pub fn receive<T: DeserializeOwned>(&mut self, most_bytes: usize) -> Received<T> {
        let mut received =
            Received { messages: Vec::new(), has_life: false, has_part: false, has_more: true, end: None };
        let mut buffer = [0; CLIENT_CHUNK_BYTES];
        for _ in 0..CLIENT_READS_AT_ONCE {
            let taken = match self.stream.read(&mut buffer) {
                Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
                read => read.and_then(|count| self.take(&buffer[..count], most_bytes, &mut received)),
            };
            if let Err(error) = taken {
                let end = Some(error).filter(|error| error.kind() != io::ErrorKind::WouldBlock);
                return Received { has_more: false, end, ..received };
            }
        }
        received
    }

    /// For a socket that blocks, and brings only one.
    pub fn await_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut received =
            Received { messages: Vec::new(), has_life: false, has_part: false, has_more: true, end: None };
        let mut buffer = [0; CLIENT_CHUNK_BYTES];
        while received.messages.is_empty() {
            match self.stream.read(&mut buffer)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => self.take(&buffer[..count], wire::MAX_MESSAGE_BYTES, &mut received)?,
            }
        }
        Ok(received.messages.swap_remove(0))
    }

    fn take<T: DeserializeOwned>(&mut self, mut bytes: &[u8], most: usize, all: &mut Received<T>) -> io::Result<()> {
        self.open_bytes += bytes.len();
        while let Some(body) = self.chunks.take(&mut bytes)? {
            self.open_bytes = bytes.len();
            let mut body = &body[..];
            while !body.is_empty() {
                all.messages.extend(self.frames.take(&mut body, most)?);
                all.has_part |= self.frames.partial_bytes() > 0;
            }
        }
        (all.has_life, all.has_part) = (true, all.has_part || self.open_bytes > SEAL_BYTES);
        if self.open_bytes > SEAL_BYTES + CLIENT_CHUNK_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is too long"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use hashferry_protocol::{Allowance, Approval, Ask, Desk, Link, Refusals, SeatCount, ToClient, Wish};

    use super::*;

    fn pair() -> [Connection<UnixStream>; 2] {
        let ends = <[UnixStream; 2]>::from(UnixStream::pair().unwrap());
        ends.map(|end| end.set_nonblocking(true).map(|()| Connection::new(end)).unwrap())
    }

    /// What a new connection makes of these bytes.
    fn read<T: DeserializeOwned>(bytes: &[u8]) -> Received<T> {
        Connection::new(io::Cursor::new(bytes.to_vec())).receive(100)
    }

    #[test]
    fn messages_of_any_length_arrive_in_order_between_beats() {
        let (mut rng, [mut near, mut far]) = (fastrand::Rng::with_seed(1), pair());
        let sent: Vec<Vec<u8>> = (0..60).map(|power| vec![rng.u8(..); rng.usize(..2 << (power % 20))]).collect();
        let (mut unsent, mut got) = (sent.iter(), Vec::<Vec<u8>>::new());
        while got.len() < sent.len() {
            unsent.by_ref().take(rng.usize(..3)).for_each(|message| near.queue(message));
            near.queue_beat();
            near.flush().unwrap();
            let received = far.receive(4 << 20);
            assert!(received.end.is_none());
            got.extend(received.messages);
        }
        assert!(got == sent);
    }

    #[test]
    fn every_flipped_bit_ends_the_connection_before_its_message() {
        let ask = Ask {
            attempt: 3,
            oldest: 7,
            link: 1,
            holder: None,
            is_read: false,
            wish: Wish::Request(7, vec![1; 20].into()),
        };
        let whole = Chain::default().chunk(&wire::encode(&ask));
        assert_eq!(read::<Ask>(&whole).messages, [ask]);
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let received = read::<Ask>(&bytes);
            assert!(received.messages.is_empty() && received.end.unwrap().kind() == io::ErrorKind::InvalidData);
        }
    }

    #[test]
    fn bytes_are_life_before_their_chunk_is_whole() {
        let chunk = Chain::default().chunk(&[0; 1000]);
        let (part, beat) = (read::<Ask>(&chunk[..500]), read::<Ask>(&Chain::default().chunk(&[])));
        assert!(part.has_life && part.has_part && beat.has_life && !beat.has_part);
    }

    #[test]
    fn a_message_or_a_chunk_that_is_too_long_is_refused_at_once() {
        let long_message = Chain::default().chunk(&101_u32.to_le_bytes());
        let long_chunk = Chain::default().chunk(&vec![0; 1 << 20]);
        for bytes in [&long_message[..], &long_chunk[..3 * CLIENT_CHUNK_BYTES]] {
            assert!(read::<Ask>(bytes).end.unwrap().to_string().contains("too long"));
        }
    }

    #[test]
    fn any_sealed_bytes_are_refused_or_read_back_the_same_and_upset_no_desk() {
        let mut rng = fastrand::Rng::with_seed(2);
        let (mut desk, refusals) = (Desk::new(1, 60, false, None), Refusals::default());
        let (allowance, mut requests) = (Allowance { shared_bytes: 50, standing_bytes: 20 }, 0);
        let approval = Approval { seats: SeatCount { attempt: 1, seats: u64::MAX }, ..Approval::default() };
        for _ in 0..200_000 {
            let body: Vec<u8> =
                (0..rng.usize(..120)).map(|_| [0, 0, 1, 1, 2, 255, rng.u8(..)][rng.usize(..7)]).collect();
            let bytes = Chain::default().chunk(&[&(body.len() as u32).to_le_bytes()[..], &body].concat());
            for word in read::<ToClient>(&bytes).messages {
                assert_eq!(postcard::from_bytes(&wire::encode(&word)[4..]), Ok(word));
            }
            for ask in read::<Ask>(&bytes).messages {
                assert_eq!(postcard::from_bytes(&wire::encode(&ask)[4..]).as_ref(), Ok(&ask));
                let client = rng.usize(..3);
                let _ = desk.hear((client as u64, Link::Connection(client)), allowance, ask);
                desk.tend(&refusals, approval, || 70, std::time::Duration::ZERO);
                if let Some(hashferry_protocol::Shown::Requests(id, shown)) = desk.show(&refusals, 30) {
                    assert!(shown.iter().all(|request| request.len() <= 70));
                    requests += 1;
                    desk.answer(id, Vec::new());
                }
                while desk.next_word(Link::Connection(client)).is_some() {}
            }
        }
        assert!(requests > 0);
    }
}

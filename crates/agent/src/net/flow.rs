//! A one-way stream of bytes whose reader can tell a dead connection from a writer that has nothing to say.
//!
//! The bytes go in sealed chunks, and none is handed over unchecked. The writer's agent adds an empty chunk at each
//! beat, even while the writer itself waits for its disk. A reader that waits for its own disk is not reading, so
//! neither disk is ever taken for the network.

use std::io::{self, BufRead, BufReader, Cursor, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, Weak};

use hashferry_control::seal::{Chain, Seal};
use hashferry_store::BLOCK_BYTES;
use socket2::SockRef;

use super::waits::{Wait, locked};

struct Sending {
    stream: TcpStream,
    chain: Chain,
    /// What a full socket has not taken of the last beat.
    unsent: Vec<u8>,
}

/// The writing end. Each write is a chunk.
pub struct Outflow(Arc<Mutex<Sending>>);

/// Sends an outflow's beats.
pub struct Heartbeat(Weak<Mutex<Sending>>);

impl Outflow {
    pub fn new(stream: TcpStream) -> (Self, Heartbeat) {
        let sending = Arc::new(Mutex::new(Sending { stream, chain: Chain::default(), unsent: Vec::new() }));
        let heartbeat = Heartbeat(Arc::downgrade(&sending));
        (Self(sending), heartbeat)
    }
}

impl Heartbeat {
    /// Never waits: a chunk under way or a full socket shows life as well. Returns whether the outflow still exists.
    pub fn beat(&self) -> bool {
        let Some(sending) = self.0.upgrade() else { return false };
        if let Ok(Sending { stream, chain, unsent }) = sending.try_lock().as_deref_mut() {
            if unsent.is_empty() {
                *unsent = chain.chunk(&[]);
            }
            // The reader reports a broken connection.
            let sent = SockRef::from(&*stream).send_with_flags(unsent, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
            unsent.drain(..sent.unwrap_or(0));
        }
        true
    }
}

impl Write for Outflow {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Sending { stream, chain, unsent } = &mut *locked(&self.0);
        let body = &bytes[..bytes.len().min(BLOCK_BYTES)];
        let (beat, seal) = (std::mem::take(unsent), chain.seal([body]));
        let mut pieces = &mut [&beat[..], &seal, body].map(IoSlice::new)[..];
        while !pieces.is_empty() {
            match SockRef::from(&*stream).send_vectored_with_flags(pieces, libc::MSG_NOSIGNAL) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => IoSlice::advance_slices(&mut pieces, count?),
            }
        }
        Ok(body.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A reader whose every wait is timed.
pub struct Timed<R>(pub R, pub Arc<Wait>);

impl<R: Read> Read for Timed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.begin();
        let count = self.0.read(buffer);
        if matches!(count, Ok(1..)) {
            self.1.end();
        }
        count
    }
}

/// The reading end.
pub struct Inflow<R> {
    stream: BufReader<R>,
    chain: Chain,
    /// A checked body that was too long for the caller's buffer.
    held: Cursor<Vec<u8>>,
}

impl<R: Read> Inflow<R> {
    pub fn new(stream: R) -> Self {
        Self { stream: BufReader::new(stream), chain: Chain::default(), held: Cursor::default() }
    }
}

impl<R: Read> Read for Inflow<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.held.fill_buf()?.is_empty() && !self.stream.fill_buf()?.is_empty() {
            let mut seal = Seal::default();
            self.stream.read_exact(&mut seal)?;
            let body = self.chain.open(&seal)?;
            let mut fill = |place: &mut [u8]| self.stream.read_exact(place).and_then(|()| body.check([&*place]));
            match buffer.get_mut(..body.bytes()) {
                Some([]) => {}
                Some(place) => return fill(place).map(|()| body.bytes()),
                None => {
                    let mut place = vec![0; body.bytes()];
                    fill(&mut place)?;
                    self.held = Cursor::new(place);
                }
            }
        }
        self.held.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use hashferry_control::seal::Damaged;

    use super::*;

    #[test]
    fn beats_at_any_moment_change_no_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut outflow, heartbeat) = Outflow::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let mut rng = fastrand::Rng::with_seed(1);
        let sent: Vec<u8> = (0..8 << 20).map(|_| rng.u8(..3)).collect();
        let (mut got, mut rest) = (Vec::new(), &sent[..]);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while heartbeat.beat() {
                    std::thread::yield_now();
                }
            });
            scope.spawn(move || {
                while !rest.is_empty() {
                    let most = 1 << rng.u32(..20);
                    rest = &rest[outflow.write(&rest[..rng.usize(..=most).min(rest.len())]).unwrap()..];
                }
            });
            Inflow::new(listener.accept().unwrap().0).read_to_end(&mut got).unwrap();
        });
        assert!(got == sent);
    }

    #[test]
    fn every_flipped_bit_is_found_before_its_chunk_is_handed_over() {
        let (mut rng, mut chain) = (fastrand::Rng::with_seed(2), Chain::default());
        let bodies = [0, 5, 0, 0, 200, 1, 40, 0].map(|bytes| (0..bytes).map(|_| rng.u8(..)).collect::<Vec<_>>());
        let good: Vec<u8> = bodies.iter().flat_map(|body| chain.chunk(body)).collect();
        for (bit, buffer_bytes) in (0..8 * good.len()).flat_map(|bit| [(bit, 3), (bit, 500)]) {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            let (mut inflow, mut buffer, mut got) = (Inflow::new(&bad[..]), vec![0; buffer_bytes], Vec::new());
            let error = loop {
                match inflow.read(&mut buffer) {
                    Ok(0) => panic!("bit {bit} has passed"),
                    Ok(count) => got.extend_from_slice(&buffer[..count]),
                    Err(error) => break error,
                }
            };
            assert!(Damaged::caused(&error) && bodies.concat().starts_with(&got), "bit {bit}: {error}");
        }
    }
}

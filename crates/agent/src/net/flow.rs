//! A one-way stream of bytes whose reader can tell a dead connection from a writer that has nothing to say.
//!
//! The bytes go in chunks, each a tag, a length and a body. Between chunks the writer's agent puts a lone tag at each
//! beat, even while the writer itself waits for its disk. A reader that waits for its own disk is not reading, so
//! neither disk is ever taken for the network.

use std::io::{self, BufReader, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, Weak};

use socket2::SockRef;

use super::waits::{Wait, locked};

const BEAT: u8 = 0;
const CHUNK: u8 = 1;

/// The writing end. Each write is a chunk.
pub struct Outflow(Arc<Mutex<TcpStream>>);

/// Sends an outflow's beats.
pub struct Heartbeat(Weak<Mutex<TcpStream>>);

impl Outflow {
    pub fn new(stream: TcpStream) -> (Self, Heartbeat) {
        let stream = Arc::new(Mutex::new(stream));
        let heartbeat = Heartbeat(Arc::downgrade(&stream));
        (Self(stream), heartbeat)
    }
}

impl Heartbeat {
    /// Never waits: a chunk under way or a full socket shows life as well. Returns whether the outflow still exists.
    pub fn beat(&self) -> bool {
        let Some(stream) = self.0.upgrade() else { return false };
        if let Ok(stream) = stream.try_lock() {
            // The reader reports a broken connection.
            let _ = SockRef::from(&*stream).send_with_flags(&[BEAT], libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
        }
        true
    }
}

impl Write for Outflow {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        let length_bytes = length.to_le_bytes();
        let mut pieces = [&[CHUNK], &length_bytes[..], &bytes[..length as usize]].map(IoSlice::new);
        let (mut pieces, stream) = (&mut pieces[..], locked(&self.0));
        while !pieces.is_empty() {
            match SockRef::from(&*stream).send_vectored_with_flags(pieces, libc::MSG_NOSIGNAL) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => IoSlice::advance_slices(&mut pieces, count?),
            }
        }
        Ok(length as usize)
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
        self.1.end();
        count
    }
}

/// The reading end.
pub struct Inflow<R> {
    /// Limited to the rest of the chunk.
    chunk: io::Take<BufReader<R>>,
}

impl<R: Read> Inflow<R> {
    pub fn new(stream: R) -> Self {
        Self { chunk: BufReader::new(stream).take(0) }
    }
}

impl<R: Read> Read for Inflow<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.limit() == 0 {
            let (stream, mut length) = (self.chunk.get_mut(), [0; 4]);
            match stream.bytes().next().transpose()? {
                None => return Ok(0),
                Some(BEAT) => {}
                Some(CHUNK) => stream.read_exact(&mut length)?,
                Some(_) => {
                    return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "a copy was damaged on its way"));
                }
            }
            self.chunk.set_limit(u32::from_le_bytes(length).into());
        }
        self.chunk.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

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
    fn any_bytes_are_refused_or_give_no_more_than_came() {
        let mut rng = fastrand::Rng::with_seed(2);
        for _ in 0..20_000 {
            let bytes: Vec<u8> = (0..rng.usize(..40)).map(|_| [0, 0, 0, 1, 1, rng.u8(..)][rng.usize(..6)]).collect();
            let mut got = Vec::new();
            let _ = Inflow::new(&bytes[..]).read_to_end(&mut got);
            assert!(got.len() <= bytes.len().saturating_sub(5));
        }
    }
}

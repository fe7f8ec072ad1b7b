//! Carries the bytes of a client that cannot reach the host of rank 0. It knows nothing of what they say.

use std::io::{self, Read, Write};
use std::time::Duration;

use mio::net::TcpStream;

use crate::bounds::{CLIENT_CHUNK_BYTES, CLIENT_READS_AT_ONCE};

pub struct Tunnel {
    pub client: u64,
    pub ends: [TcpStream; 2],
    /// What has been read from each end, and not yet taken by the other.
    held: [Vec<u8>; 2],
    /// When each end last brought bytes. Both send beats.
    heard: [Duration; 2],
}

impl Tunnel {
    pub fn new(client: u64, ends: [TcpStream; 2], now: Duration) -> Self {
        Self { client, ends, held: Default::default(), heard: [now; 2] }
    }

    pub fn silence(&self, now: Duration) -> Duration {
        now - self.heard[0].min(self.heard[1])
    }

    /// Returns whether it has stopped so as not to hold up others.
    pub fn carry(&mut self, now: Duration) -> io::Result<bool> {
        Ok(self.carry_from(0, now)? | self.carry_from(1, now)?)
    }

    fn carry_from(&mut self, end: usize, now: Duration) -> io::Result<bool> {
        let (mut from, mut to, held) = (&self.ends[end], &self.ends[1 - end], &mut self.held[end]);
        let mut buffer = [0; CLIENT_CHUNK_BYTES];
        let carried = (0..CLIENT_READS_AT_ONCE).try_for_each(|_| {
            if held.is_empty() {
                match from.read(&mut buffer)? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    count => held.extend(&buffer[..count]),
                }
                self.heard[end] = now;
            }
            to.write(held).map(|count| drop(held.drain(..count)))
        });
        match carried {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            carried => carried.map(|()| true),
        }
    }
}

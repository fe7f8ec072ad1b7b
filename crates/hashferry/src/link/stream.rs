//! An open link: a socket, or a ring with a socket beside it to wake a sleeper and to show a death.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};

use rustix::io::{Errno, readv};
use rustix::net::{SendAncillaryBuffer, SendFlags, send, sendmsg};
use socket2::Socket;

use super::ring::Ring;

pub(super) struct Link {
    pub socket: Socket,
    pub ring: Option<Ring>,
    /// The ring's partner has gone. What it wrote before can still be read.
    closed: bool,
    /// The ring has been written or read since its partner was last offered a wake-up call.
    stirred: bool,
}

impl Link {
    pub fn new(socket: Socket, ring: Option<Ring>) -> Self {
        Self { socket, ring, closed: false, stirred: false }
    }

    /// Writes without blocking. Returns 0 if there is no room.
    pub fn write(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        match &mut self.ring {
            Some(ring) => {
                let bytes = ring.write(pieces);
                self.after_ring(bytes)
            }
            None => or_nothing(sendmsg(&self.socket, pieces, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)),
        }
    }

    /// Reads without blocking. Returns 0 if nothing is there.
    pub fn read(&mut self, pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        match &mut self.ring {
            Some(ring) => {
                let bytes = ring.read(pieces);
                self.after_ring(bytes)
            }
            None => match readv(&self.socket, pieces) {
                Ok(0) => Err(closed()),
                other => or_nothing(other),
            },
        }
    }

    /// Takes the wake-up calls off a ring's socket.
    pub fn clear_wakes(&mut self) {
        self.closed |= matches!(rustix::io::read(&self.socket, &mut [0; 64]), Ok(0) | Err(Errno::CONNRESET));
    }

    /// Wakes the ring's partner if it sleeps. See [`Ring::claim_wake`].
    pub fn wake(&mut self) {
        if std::mem::take(&mut self.stirred) && self.ring.as_ref().is_some_and(Ring::claim_wake) {
            // A full socket already holds a call, and a closed one shows when this side next waits.
            let _ = send(&self.socket, &[0], SendFlags::NOSIGNAL);
        }
    }

    fn after_ring(&mut self, bytes: usize) -> io::Result<usize> {
        self.stirred |= bytes > 0;
        if bytes == 0 && self.closed { Err(closed()) } else { Ok(bytes) }
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other end closed it")
}

fn or_nothing(result: rustix::io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        other => Ok(other?),
    }
}

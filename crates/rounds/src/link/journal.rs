//! The frames that arrived since the last cut, and those that a recovery has yet to feed to the solver.

use super::Supervisor;
use crate::hops::Routing;
use crate::limits::JOURNAL_CHUNK_BYTES;
use crate::memory::{Budget, Buffer};
use crate::{Error, Result};

pub struct Journal {
    /// Frames that wait for the next cut. While replaying, the chunk that is being read.
    bytes: Buffer<u8>,
    /// `None` when a frame has been missed, so that the next cut must be an image.
    limit_bytes: Option<usize>,
    /// While recording, where the next write goes. While replaying, where the next read starts.
    position: usize,
    /// The part of the stored journal that has not been fetched.
    unfetched: std::ops::Range<u64>,
    is_replaying: bool,
    routing: Routing,
}

impl Journal {
    pub fn new(budget: &Budget) -> Self {
        Self {
            bytes: Buffer::named(budget, "the journal"),
            limit_bytes: None,
            position: 0,
            unfetched: 0..0,
            is_replaying: false,
            routing: Routing::Current,
        }
    }

    /// Starts afresh after a cut. Past the limit, an image is the cheaper way, and recording stops.
    pub fn record_up_to(&mut self, limit_bytes: usize) {
        self.bytes.clear();
        (self.limit_bytes, self.position) = (Some(limit_bytes), 0);
    }

    /// Makes the next cut an image.
    pub fn abandon(&mut self) {
        if self.limit_bytes.take().is_some() {
            self.bytes.release();
        }
    }

    /// Everything that arrived since the last cut, unless some of it was missed.
    pub fn recorded(&self) -> Option<&[u8]> {
        self.limit_bytes.map(|_| &self.bytes[..])
    }

    /// Makes room for an exchange, if it is to be recorded. A journal never takes memory that the budget lacks.
    pub fn admit(&mut self, bytes: usize) -> bool {
        let fits = self.limit_bytes.is_some_and(|limit| self.bytes.len() + bytes <= limit);
        if !fits || self.bytes.extend_by(bytes).is_err() {
            self.abandon();
        }
        self.limit_bytes.is_some()
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.bytes[self.position..][..bytes.len()].copy_from_slice(bytes);
        self.position += bytes.len();
    }

    pub fn replay(&mut self, stored_bytes: u64, routing: Routing) {
        (self.unfetched, self.is_replaying, self.routing) = (0..stored_bytes, stored_bytes > 0, routing);
    }

    /// Drops what a recovery has yet to feed, for a solver that starts again from its image in another way.
    pub fn discard(&mut self) {
        (self.unfetched, self.is_replaying, self.limit_bytes) = (0..0, false, None);
        self.bytes.release();
    }

    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// The rules of a round that starts now. Ask before its first exchange, which may be the journal's last.
    pub fn routing(&self) -> Routing {
        if self.is_replaying { self.routing } else { Routing::Current }
    }

    /// Those of the stored journal, even once it has been fed.
    pub fn stored_routing(&self) -> Routing {
        self.routing
    }

    pub fn read(&mut self, supervisor: &dyn Supervisor, mut into: &mut [u8]) -> Result<()> {
        while !into.is_empty() {
            if self.position == self.bytes.len() {
                let chunk = (self.unfetched.end - self.unfetched.start).min(JOURNAL_CHUNK_BYTES as u64);
                if chunk == 0 {
                    return Err(Error::Malformed("the journal ends in the middle of a round".to_owned()));
                }
                self.bytes.set_len(chunk as usize)?;
                supervisor.read_journal(self.unfetched.start, &mut self.bytes)?;
                (self.unfetched.start, self.position) = (self.unfetched.start + chunk, 0);
            }
            let count = into.len().min(self.bytes.len() - self.position);
            into.split_off_mut(..count).expect("it fits").copy_from_slice(&self.bytes[self.position..][..count]);
            self.position += count;
        }
        self.is_replaying = self.position < self.bytes.len() || !self.unfetched.is_empty();
        Ok(())
    }
}

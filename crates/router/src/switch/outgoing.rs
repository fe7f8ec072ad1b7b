//! What waits to be written to one socket. Records go in sealed chunks.
//!
//! Small records share a chunk. A *lone* one ends that chunk with its head, and its body is the next chunk. The reader
//! then knows for sure where the body belongs before it has come.

use std::io;

use hashferry_control::seal::{Chain, SEAL_BYTES};

use super::{Queue, Record};
use crate::limits::{BATCH_BYTES, SEALED_AHEAD_BYTES};
use crate::wire::{HEAD_BYTES, Kind};

#[derive(Default)]
pub(crate) struct Outgoing {
    pub unsealed: Queue,
    sealed: Queue,
    chain: Chain,
    /// Room for a seal, and the small records that will share it.
    batch: Vec<u8>,
    /// Since nothing was last sealed, more than parts of hop messages have been.
    is_urgent: bool,
}

impl Outgoing {
    /// Adds an empty chunk, which shows that the link works.
    pub fn push_beat(&mut self) {
        self.sealed.push(self.chain.chunk(&[]));
        self.is_urgent = true;
    }

    /// What is yet to be written.
    pub fn bytes(&self) -> usize {
        self.unsealed.bytes() + self.sealed.bytes()
    }

    /// The start of that, as it goes on a socket. Sealing brings it into the cache, where the kernel then finds it.
    ///
    /// Also returns whether its last packet may wait to be filled. Nobody waits for parts but with their hop message's end.
    pub fn ready(&mut self) -> io::Result<(&mut Queue, bool)> {
        self.is_urgent &= self.sealed.bytes() > 0;
        while self.sealed.bytes() < SEALED_AHEAD_BYTES
            && let Some(mut record) = self.unsealed.pop()
        {
            record.load()?;
            self.is_urgent |= record.head().kind() != Some(Kind::PartOfHopMessage);
            if record.head().is_lone() {
                self.seal_alone(record);
            } else {
                record.front.chunks(BATCH_BYTES).for_each(|part| self.add_to_batch(part));
            }
        }
        self.close_batch();
        Ok((&mut self.sealed, !self.is_urgent))
    }

    /// The body's seal takes the place of the head's second half, and the batch's last bytes that of the first.
    fn seal_alone(&mut self, mut record: Record) {
        self.add_to_batch(&record.front[..HEAD_BYTES]);
        self.seal_batch();
        self.batch.extend(self.chain.seal([record.body()]));
        let kept = self.batch.len() - HEAD_BYTES;
        record.front[..HEAD_BYTES].copy_from_slice(&self.batch[kept..]);
        self.batch.truncate(kept);
        self.sealed.push(std::mem::take(&mut self.batch));
        self.sealed.push(record);
    }

    fn add_to_batch(&mut self, bytes: &[u8]) {
        if self.batch.len() + bytes.len() > SEAL_BYTES + BATCH_BYTES {
            self.close_batch();
        }
        if self.batch.is_empty() {
            self.batch.reserve(2 * SEAL_BYTES + (bytes.len() + self.unsealed.bytes()).min(BATCH_BYTES / 16));
            self.batch.resize(SEAL_BYTES, 0);
        }
        self.batch.extend_from_slice(bytes);
    }

    fn seal_batch(&mut self) {
        let (seal, body) = self.batch.split_first_chunk_mut().expect("a batch starts with room for its seal");
        *seal = self.chain.seal([&*body]);
    }

    fn close_batch(&mut self) {
        if !self.batch.is_empty() {
            self.seal_batch();
            self.sealed.push(std::mem::take(&mut self.batch));
        }
    }
}

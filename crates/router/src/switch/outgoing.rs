//! What waits to be written to one link. Toward another machine, records go in sealed chunks.

use hashferry_control::seal::{Chain, SEAL_BYTES};

use super::Queue;
use crate::limits::{BATCH_BYTES, BATCHED_RECORD_BYTES, LONE_RECORD_BYTES};

#[derive(Default)]
pub(crate) struct Outgoing {
    ready: Queue,
    /// `None` within a machine.
    chain: Option<Chain>,
    /// Room for a seal, and the small records that will share it.
    batch: Vec<u8>,
}

impl Outgoing {
    pub fn sealed() -> Self {
        Self { chain: Some(Chain::default()), ..Self::default() }
    }

    pub fn push(&mut self, record: Vec<u8>) {
        if self.chain.is_none() {
            self.ready.push(record);
        } else if (BATCHED_RECORD_BYTES..=LONE_RECORD_BYTES).contains(&record.len()) {
            // It has just been written, so it is in the cache now.
            self.push_seal(&record);
            self.ready.push(record);
        } else {
            record.chunks(BATCH_BYTES).for_each(|part| self.add_to_batch(part));
        }
    }

    /// Adds an empty chunk, which shows that the link works.
    pub fn push_beat(&mut self) {
        self.push_seal(&[]);
    }

    /// What is yet to be written.
    pub fn bytes(&self) -> usize {
        self.ready.bytes() + self.batch.len()
    }

    /// All of that, as it goes on the link.
    pub fn ready(&mut self) -> &mut Queue {
        self.close_batch();
        &mut self.ready
    }

    fn push_seal(&mut self, body: &[u8]) {
        self.close_batch();
        self.chain.iter_mut().for_each(|chain| self.ready.push(chain.seal([body]).into()));
    }

    fn add_to_batch(&mut self, bytes: &[u8]) {
        if self.batch.len() + bytes.len() > SEAL_BYTES + BATCH_BYTES {
            self.close_batch();
        }
        if self.batch.is_empty() {
            self.batch.reserve(SEAL_BYTES + BATCHED_RECORD_BYTES);
            self.batch.resize(SEAL_BYTES, 0);
        }
        self.batch.extend_from_slice(bytes);
    }

    fn close_batch(&mut self) {
        if let Some((chain, (seal, body))) = self.chain.as_mut().zip(self.batch.split_first_chunk_mut()) {
            *seal = chain.seal([&*body]);
            self.ready.push(std::mem::take(&mut self.batch));
        }
    }
}

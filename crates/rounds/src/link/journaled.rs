//! Writing an exchange's incoming frames to the journal, and taking them from there in a recovery.

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use super::Links;
use crate::memory::Buffer;
use crate::{Error, Result};

impl Links {
    pub(crate) fn is_journaled(&self) -> bool {
        self.journal.is_replaying() || self.journal.recorded().is_some()
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.journal.is_replaying() && !self.label.is_collective()
    }

    /// Tells one exchange from another, so that a journal is never applied to the wrong one.
    fn signature(&self, outgoing: &[u8]) -> u64 {
        let pieces = self.sends.iter().flat_map(|transfer| transfer.pieces.clone());
        pieces
            .fold(xxh3_64_with_seed(self.label.as_bytes(), 0), |seed, piece| xxh3_64_with_seed(&outgoing[piece], seed))
    }

    pub(super) fn record(&mut self, outgoing: &[u8], incoming: &[u8]) {
        if self.label.is_collective() {
            return;
        }
        let bytes = 8 + self.receives.iter().map(|transfer| 8 + transfer.payload_bytes()).sum::<usize>();
        if self.journal.admit(bytes) {
            self.journal.write(self.signature(outgoing).as_bytes());
            for transfer in &self.receives {
                self.journal.write((transfer.payload_bytes() as u64).as_bytes());
                transfer.pieces.iter().for_each(|piece| self.journal.write(&incoming[piece.clone()]));
            }
        }
    }

    /// Takes the incoming frames from the journal. The partners have theirs, so nothing is sent.
    pub(super) fn replay(&mut self, outgoing: &[u8], incoming: &mut Buffer<u8>) -> Result<()> {
        let signature = self.signature(outgoing);
        let supervisor = self.supervisor.as_deref().expect("only a supervisor hands out a journal");
        let mut word = 0u64;
        self.journal.read(supervisor, word.as_mut_bytes())?;
        if word != signature {
            return Err(Error::Usage(format!(
                "rank {} is {}, and sends something else than before it was resumed; \
                 after a safe point, a solver must run the same rounds with the same data every time, also in the \
                 padding of a struct. To give up the journal's rounds and run them afresh, launch once with \
                 --accept-changes and --accept-loss",
                self.rank, self.label
            )));
        }
        for transfer in &mut self.receives {
            self.journal.read(supervisor, word.as_mut_bytes())?;
            if !transfer.sized {
                transfer.place(incoming.len(), word, incoming)?;
            }
            for piece in transfer.pieces.clone() {
                self.journal.read(supervisor, &mut incoming[piece])?;
            }
        }
        Ok(())
    }
}

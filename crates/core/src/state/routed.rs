//! Whether the keys of a lone rank's tables are there because it owns them.
//!
//! On one rank every key lies at its owner, also those of a table that each of many ranks would fill alike. So a
//! resize may deal out only keys that are known to have come by their hash.

use std::sync::Weak;

use super::State;

/// Where a lone rank has got some keys from.
#[doc(hidden)]
pub enum Origin {
    /// They have arrived in a round whose records had these hashes.
    Round(Vec<u32>),
    /// They are a copy of keys that had come by their hash.
    Table {
        /// See [`Part::placement`](crate::Part::placement).
        placement: u64,
        /// That of the copy.
        digest: u64,
    },
}

/// Whether these are the hashes of some of the records, in the order in which those arrive on one rank.
pub(super) fn are_among_sent(mut hashes: impl Iterator<Item = u32>, sent: &[u32]) -> bool {
    let mut sent = sent.iter();
    hashes.all(|hash| sent.any(|other| *other == hash))
}

impl State {
    /// Runs a round, and judges the keys that its receiver inserts.
    pub(crate) fn watch_insertions<T>(&self, size: u32, sent: &[u32], round: impl FnOnce() -> T) -> T {
        if size > 1 || !self.is_used {
            return round();
        }
        self.gate.is_receiving.raise();
        let outcome = round();
        self.gate.is_receiving.set(false);
        for table in self.gate.tables().iter().filter_map(Weak::upgrade) {
            if !are_among_sent(std::mem::take(&mut *table.access.received_hashes()).into_iter(), sent) {
                table.access.has_unrouted_keys.raise();
            }
        }
        outcome
    }
}

//! Whether the keys of a lone rank's tables are there because it owns them.
//!
//! On one rank every key lies at its owner, also those of a table that each of many ranks would fill alike. So a
//! resize may deal out only keys that are known to have come by their hash.

use std::sync::Weak;

use super::State;
use crate::{Arrivals, Result};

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

/// The keys that a lone rank's `receive` has inserted into one table, in the round under way.
#[derive(Default)]
pub(super) struct Received {
    /// The address and the hash of those of its present call.
    latest: Vec<(usize, u32)>,
    /// The hashes of those of its earlier calls, without repeats.
    hashes: Vec<u32>,
}

impl Received {
    pub fn note(&mut self, keys: &[u64], words: usize, hashes: impl Iterator<Item = u32>) {
        self.latest.extend(keys.chunks(words).map(|key| key.as_ptr().addr()).zip(hashes));
    }

    /// Counts each key once, in the order of the records. A key's address tells which record it is from. Nothing tells
    /// that of a copy, so copies count once only if those of all records were inserted equally often.
    fn end_call(&mut self, arrived: &[u8], records: usize) {
        let Self { latest, hashes } = self;
        let arrived = arrived.as_ptr_range();
        let (times, mut stride) = (latest.len() / records.max(1), 1);
        if latest.iter().all(|(address, _)| (arrived.start.addr()..arrived.end.addr()).contains(address)) {
            latest.sort_unstable();
            latest.dedup();
        } else if times > 1 && times * records == latest.len() {
            if latest.iter().zip(&latest[records..]).all(|(one, next)| one.1 == next.1) {
                latest.truncate(records);
            } else if latest.chunks(times).all(|copies| copies.iter().all(|copy| copy.1 == copies[0].1)) {
                stride = times;
            }
        }
        hashes.extend(latest.drain(..).step_by(stride).map(|(_, hash)| hash));
    }
}

impl State {
    /// Runs a round, and judges the keys that its receiver inserts.
    pub(crate) fn watch_insertions<T>(
        &self,
        size: u32,
        sent: &[u32],
        mut receive: impl FnMut(Arrivals<'_>) -> Result<()>,
        round: impl FnOnce(&mut dyn FnMut(Arrivals<'_>) -> Result<()>) -> T,
    ) -> T {
        if size > 1 || !self.is_used {
            return round(&mut receive);
        }
        self.gate.is_receiving.raise();
        let outcome = round(&mut |arrived| {
            let (bytes, records) = (arrived.elements(), arrived.len());
            let outcome = receive(arrived);
            for table in self.gate.tables().iter().filter_map(Weak::upgrade) {
                table.access.received().end_call(bytes, records);
            }
            outcome
        });
        self.gate.is_receiving.set(false);
        for table in self.gate.tables().iter().filter_map(Weak::upgrade) {
            if !are_among_sent(std::mem::take(&mut *table.access.received()).hashes.into_iter(), sent) {
                table.access.has_unrouted_keys.raise();
            }
        }
        outcome
    }
}

#[test]
fn copies_count_once_only_if_all_records_were_inserted_equally_often() {
    for (inserted, counted) in [
        (&[1, 2, 3, 1, 2, 3][..], &[1, 2, 3][..]),
        (&[1, 1, 2, 2, 3, 3], &[1, 2, 3]),
        (&[1, 1, 1, 1, 1, 1], &[1, 1, 1]),
        (&[1, 2, 2, 3, 3, 1], &[1, 2, 2, 3, 3, 1]),
        (&[1, 1], &[1, 1]),
    ] {
        let mut received = Received::default();
        received.note(inserted, 1, inserted.iter().map(|&key| key as u32));
        received.end_call(&[0; 24], 3);
        assert_eq!(received.hashes, counted);
    }
}

//! The steps that a job has grown by, each with its answer, and the notes in which commits hold them.
//!
//! The notes are a run of records. Each is a [`Record`] in postcard, and then its terms and pairs as little-endian
//! `u64`s, which the ranks read from the last. The first record has no gates, and the answer of the job's own circuit.

use serde::{Deserialize, Serialize};

use super::orders::Found;
use crate::job::Step;

pub const COUNTS_BYTES: usize = 16;

/// The terms and the pairs, from the end of the notes.
pub fn last_counts(bytes: [u8; COUNTS_BYTES]) -> [u64; 2] {
    let counts = u128::from_le_bytes(bytes);
    [counts as u64, (counts >> 64) as u64]
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub step: Step,
    /// The points that its input asked for before its first step.
    pub leading_points: u64,
    /// At the job's `parameters`.
    pub found: Found,
}

impl Record {
    pub fn append_to(&self, notes: &mut Vec<u8>) {
        postcard::to_io(self, &mut *notes).expect("plain data serialises");
        notes.extend([self.found.terms, self.found.pairs].into_iter().flat_map(u64::to_le_bytes));
    }

    /// `None` unless the notes are whole records.
    pub fn all_in(mut notes: &[u8]) -> Option<Vec<Self>> {
        let mut records = Vec::new();
        while !notes.is_empty() {
            let (record, rest) = postcard::take_from_bytes(notes).ok()?;
            records.push(record);
            notes = rest.get(COUNTS_BYTES..)?;
        }
        Some(records)
    }
}

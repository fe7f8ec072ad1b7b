//! A limit on the terms of a propagation afresh, and the need that follows from it.

use std::num::NonZero;

use hashferry_core::Prediction;
use serde::{Deserialize, Serialize};

use super::limits::{self, BLOCK_TERMS};
use super::{Algebra, Propagator, Size};

/// A row's value and its tag.
const HEAD_BYTES: u64 = 11;

/// What a row that has arrived takes besides, in the undo log and in the lists of its pile.
const ARRIVAL_BYTES: u64 = 16;

/// What a term takes in a block besides its key.
const BLOCK_TERM_BYTES: u64 = 128;

/// A rank's tables, windows and unused ends of pages: for any key, and for each of its words.
const FIXED_BYTES: [u64; 2] = [512 << 10, 32 << 10];

/// What a commit holds of each rank besides its rows.
const CUT_BYTES: u64 = 64 << 10;

/// What [`max_terms`](Propagator::set_max_terms) has made of a propagation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Capping {
    /// It never held more terms than this. One that has come to 0 counts until terms are next removed.
    pub most_terms: u64,
    /// The cut-off at the end. Unless it has risen, that is the propagator's own, or 0.
    pub min_coefficient: f64,
}

impl<A: Algebra> Propagator<A> {
    /// Holds every [propagation](Self::propagate) to so many terms, of which the observable must not have more. Before a
    /// gate that would make too many, the cut-off rises, and the terms under it are removed. Builds ignore it.
    pub fn set_max_terms(&mut self, max_terms: Option<NonZero<u64>>) {
        self.max_terms = max_terms;
    }
}

impl Size {
    /// That of a propagation with [`max_terms`](Propagator::set_max_terms), whose keys use only their first bits.
    pub fn with_max_terms(max_terms: u64, key_bits: u64, processes: u32) -> Self {
        let words = key_bits.div_ceil(64).max(1);
        let (share, narrow) = (max_terms.div_ceil(processes.into()), words as usize);
        // A key has a bit for each of its bytes and words. A sheet's end may be too short for one row in eight.
        let row_bytes = (HEAD_BYTES + key_bits.div_ceil(8) + words + words.div_ceil(8)) * 9 / 8;
        let block = limits::class_room(2 * max_terms, processes, narrow)
            + 3 * limits::block_terms(BLOCK_TERMS, 2 * share, narrow) as u64;
        // A rank that is as full as a stage may leave it can still be sent its share of the next.
        let rows = limits::capped_rows(max_terms, processes, narrow) + share.min(max_terms - share) + block;
        let bytes = Prediction::grown(rows * row_bytes)
            + Prediction::grown(share * ARRIVAL_BYTES)
            + 2 * Prediction::grown(block * (BLOCK_TERM_BYTES + 8 * words) / 2)
            + 4 * limits::pass_bytes(2 * max_terms, processes) as u64
            + FIXED_BYTES[0]
            + FIXED_BYTES[1] * words;
        Self::of_formula(processes, bytes, 2 * max_terms * row_bytes + CUT_BYTES * u64::from(processes))
    }
}

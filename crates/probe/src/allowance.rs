//! The memory and the work that a probe may take. Both follow from the job and P, so that errors repeat to the bit.

use hashferry_circuit::limits::WHOLE_PARAMETERS;
use hashferry_core::{Prediction, World};
use hashferry_packed::dealt::most_bytes;
use serde::{Deserialize, Serialize};

use super::directions::Directions;
use super::table::Table;

/// Each of up to four ranks may hold this much, which is under a tenth of the least that it takes.
const FREE_BYTES: u64 = 192 << 10;
const FREE_RANKS: u64 = 4;

/// What a rank may do in each direction however quick an evaluation is. See [`Sweep::work`](super::sweep::Sweep::work).
const FREE_WORK: u64 = 3_000_000;

/// A rank that would hold less takes no part.
const LEAST_BYTES: u64 = 64 << 10;

/// All strings of four qubits fit, however wide their keys are.
const LEAST_ROWS: u64 = 512;

/// The index has 32 bits for a row and part of its hash.
const MOST_ROWS: u64 = 1 << 30;

/// The sample, the basis of a stretch, a band's slopes, and reductions.
const SCRATCH_BYTES: u64 = 48 << 10;

/// Takes a rank to its place among a probe's ranks, and back. They count from the last, since the first ranks hold the
/// small stages of a replay and the results.
pub fn seat(world: &World, rank: u32) -> u32 {
    world.size() - 1 - rank
}

/// How large a probe may be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// The ranks with the first so many seats hold terms.
    pub ranks: u32,
    /// The most that each holds between two batches.
    pub rows: usize,
    /// What each may do in each direction.
    pub work: u64,
}

impl Allowance {
    /// The default, beside a build of so many terms and pairs.
    pub fn beside(terms: u64, pairs: u64, plan_bytes: u64, words: usize, processes: u32) -> Self {
        // No build holds much less at its end, and it has freed all of that. But its pairs may have lain on a disk.
        let build_bytes = 16 * terms + pairs;
        let spare_bytes =
            build_bytes.min(32 * terms).saturating_sub(2 * plan_bytes) / 2 + build_bytes.max(plan_bytes) / 16;
        let bytes = spare_bytes.max(FREE_BYTES * FREE_RANKS.min(processes.into()));
        let ranks = (bytes / LEAST_BYTES).min(processes.into());
        let rows = (bytes / ranks / Table::row_bytes(words)).clamp(LEAST_ROWS, MOST_ROWS) as usize;
        Self { ranks: ranks as u32, rows, work: FREE_WORK.max(plan_bytes / 8 / u64::from(processes)) }
    }

    /// So many terms, for as long as they take.
    pub fn of_terms(terms: u64, words: usize, processes: u32) -> Self {
        let ranks = (terms.saturating_mul(Table::row_bytes(words)) / LEAST_BYTES).clamp(1, processes.into());
        Self { ranks: ranks as u32, rows: terms.div_ceil(ranks).clamp(1, MOST_ROWS) as usize, work: u64::MAX }
    }

    /// The terms that ask for their partners together. Each batch takes two calls of the algebra.
    pub fn batch(self) -> usize {
        (self.rows / 16).clamp(128, 1024)
    }

    /// The rows that a rank sends in one post.
    pub fn post_rows(self, words: usize) -> usize {
        let [least, most] = [24 << 10, 1 << 20].map(|bytes: usize| bytes.div_ceil(Table::sent_bytes(words)));
        (self.rows / 16).clamp(least, most)
    }

    /// The most that a rank takes.
    pub fn bytes(self, words: usize, parameters: usize, processes: u32) -> u64 {
        let slopes_bytes =
            most_bytes::<f64>(parameters as u64, if parameters > WHOLE_PARAMETERS { processes } else { 1 });
        let table_bytes = (self.rows + self.batch() + 64) as u64 * Table::row_bytes(words);
        table_bytes
            + slopes_bytes
            + self.scratch_bytes(words)
            + self.lasting_bytes(words, parameters, processes)
            + Prediction::page_ends_bytes(12)
    }

    /// The part of that which may stay charged after the probe: its directions, and the frames of its posts.
    pub fn lasting_bytes(self, words: usize, parameters: usize, processes: u32) -> u64 {
        // Early and late lanes each have a frame that leaves and one that arrives. No stretch deals a rank four shares.
        let posts = if self.ranks > 1 { 2 * self.ranks.min(5) as usize } else { 0 };
        let posts_bytes = posts * self.post_rows(words) * Table::sent_bytes(words) + 16 * processes as usize;
        Directions::bytes(parameters) + posts_bytes as u64
    }

    /// The part of that which is in no buffer.
    pub fn scratch_bytes(self, words: usize) -> u64 {
        SCRATCH_BYTES + (self.batch() * (8 * words + 24) + 8 * self.post_rows(words) + 1024 * words) as u64
    }

    /// The most that a cut holds of a rank's terms.
    pub fn saved_bytes(self, world: &World, words: usize) -> u64 {
        u64::from(seat(world, world.rank()) < self.ranks)
            * ((self.rows + self.batch()) * (Table::sent_bytes(words) + 1)) as u64
    }
}

//! The bounds of the filing. None depends on the budget or the machines, since they shape the order of sums.

/// A stage's length is chosen by one slot in so many.
pub const SAMPLE_STRIDE: usize = 64;

/// The visits that a class may have, as in the propagator's build. A replay of so many stays in the second cache.
const LEAST_CLASS_LIMIT: u64 = 5120;

/// The parts in which classes are counted, each of which is on one rank.
pub fn buckets(processes: u32) -> u32 {
    256u32.next_multiple_of(processes)
}

/// The visits that the fullest of those may have.
pub fn bucket_limit(mean_visits: u64) -> u64 {
    mean_visits + LEAST_CLASS_LIMIT.max(mean_visits / 2)
}

/// The rounds in which a stage's visits travel, given a rank's mean. It holds those of one round about four times over.
pub fn passes(own_visits: u64, words: usize) -> u32 {
    (own_visits * (8 * words as u64 + 16)).div_ceil(PASS_BYTES).clamp(1, MOST_PASSES) as u32
}

const PASS_BYTES: u64 = 256 << 10;
const MOST_PASSES: u64 = 64;

/// The visits of a recorded block, in the mean.
pub const PILE_VISITS: usize = 1024;

/// The terms that go through a stage of a solver's kernel together. With their keys, pairs and saved values, they take about 200 KiB.
pub const BLOCK_TERMS: u32 = 2048;

/// A value that differs from the solver's own by more than this share of the sizes of its summands is not due to rounding.
pub const VALUE_TOLERANCE: f64 = 1e-7;

/// Nor may it differ by more than this share of the largest coefficient times the largest worth.
pub const LEAST_VALUE_TOLERANCE: f64 = 1e-12;

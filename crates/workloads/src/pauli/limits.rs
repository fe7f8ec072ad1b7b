//! The workload's bounds and tuning constants.

/// Gates in a window: a mask is one word, less two bits for the build's flags.
pub const WINDOW_GATES: usize = 62;

/// Observable entries in one record of the payload, which is as many as a rank holds of other ranks' entries.
pub const OBSERVABLE_BLOCK: usize = 256;

/// Terms handled together. Eight vectors hide the latency of a multiplication, and a block takes about as long to
/// work through as the next one takes to arrive from memory.
pub const LANES: usize = 64;

/// How far ahead a sweep fetches keys. A block takes less time than memory does to answer.
pub const BLOCKS_AHEAD: usize = 4;

/// The terms of a cohort at least. The half of a block that each cohort leaves vacant is then 0.4% of it.
pub const SMALLEST_COHORT_TERMS: usize = 1 << 13;

/// Pruning fills a block for each cohort at once, and those stay in the first-level cache.
pub const MOST_COHORTS: usize = 256;

/// Terms that a sweep filters before it visits those that are left. Their numbers fit on the stack.
pub const SWEEP_TERMS: usize = 2048;

/// Words of arrived records that are looked up and then rotated together. They stay in the first-level cache.
pub const ANSWER_WORDS: usize = 4096;

/// The list of possible askers is compacted every so many gates. In between, spent entries only lengthen a scan.
pub const COMPACT_EVERY_GATES: usize = 8;

/// The build rounds a coefficient to 0 below this share of `min_coefficient`, which is four units in its last place.
/// The cosine of a Clifford angle takes a typical coefficient below it, and sweeps then skip the term.
pub const NEGLIGIBLE_IN_BUILD: f64 = 4.0 * f64::EPSILON;

/// A replay rounds values and adjoints to 0 below this. It scales the observable to a largest entry of about 1, and no
/// double has a tangent above 1e19, so what a derivative loses is below 1e-41.
pub const NEGLIGIBLE_IN_REPLAY: f64 = 1e-60;

/// What a rank holds outside its large arrays, whatever the job: mostly the blocks on its stack.
pub const FIXED_TABLE_BYTES: u64 = 64 << 10;

/// A rank's arrays, each of which may leave the end of its last page unused.
pub const ARRAYS: u64 = 32;

/// The lookup tables for one word of a key, in the owner hash and in two windows, and what it takes to make them.
pub const TABLE_BYTES_PER_WORD: u64 = 10 << 10;

/// The tables of 256 entries for a window's cosines, and as many for its slopes, which have two more for bytes that
/// parameters share. Many processes spend their time on messages and are short of memory, so they get none.
pub fn most_wide_tables(processes: u32) -> usize {
    if processes <= 64 { 10 } else { 0 }
}

/// A point as it is read and as it is held, the gradient, and a partner's part of it.
pub const BYTES_PER_PARAMETER: u64 = 40;

/// Copies of the results that exist while rank 0 publishes them: the answer, its encoding, and the message, the last
/// two of which grow by doubling.
pub const ANSWER_COPIES: u64 = 5;

/// A count lists every cell of so many leading bits of the owner hash, which takes 4 KiB.
pub const COARSE_CELL_BITS: u32 = 8;

/// Of finer cells it keeps the fullest, down to these. A rank then has 16 even at P = 4,096.
pub const FINEST_CELL_BITS: u32 = 16;

/// It stops before the mean cell has fewer terms than this, so the cells take a byte a term at most.
pub const TERMS_IN_A_CELL: u64 = 16;

/// The layers whose sizes the ranks add up at a time.
pub const LAYERS_IN_A_REDUCTION: usize = 256;

/// What a layer of the build and of the pruning weigh in the progress bar, against one replayed one way. These are
/// the ratios of their times on the named Ising jobs.
pub const BUILD_WORK: u64 = 10;
pub const PRUNE_WORK: u64 = 2;

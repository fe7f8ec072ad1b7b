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

/// The unused end of the last page of each array, the library's included.
pub const PAGE_ENDS_BYTES: u64 = 32 * 4096;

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

/// A census counts by this many leading bits of the owner hash, so a rank has 16 buckets even at P = 4,096.
pub const CENSUS_BUCKET_BITS: u32 = 16;

/// A census that needs more memory than this starts again in several threads. It takes about 0.1 s to fill.
pub const LONE_CENSUS_BYTES: u64 = 16 << 20;

/// The most threads of a census. More would spend their time waiting for each other.
pub const CENSUS_THREADS: usize = 16;

/// The growth of smaller pilots says little about the job's.
pub const SMALLEST_PILOT_TERMS: f64 = 2e3;

/// From this size on, one step is enough to measure growth over, and a second would be costly.
pub const STEADY_PILOT_TERMS: f64 = 5e4;

/// Pilots stop at this share of the job's terms, since finer ones would cost a good part of an exact count.
pub const LARGEST_PILOT_SHARE: f64 = 0.01;

/// For a job that looks too large to count, they stop at this size, which takes a few seconds on one core.
pub const LARGEST_PILOT_TERMS: f64 = 2e6;

/// The most growth in a step that is taken to last. The sum of the squared coefficients never grows, so halving the
/// threshold makes room for four times as many terms above it. Steeper growth is the onset of some kind of gate.
pub const LASTING_GROWTH: f64 = 4.0;

/// An extrapolation is believed only if this many times as much would fit too.
pub const MARGIN: f64 = 1.5;

/// The margin grows by this factor for each step that is extrapolated over.
pub const MARGIN_PER_STEP: f64 = 1.1;

/// Generations of terms that are fewer steps apart than this blur into steady growth.
pub const SHORTEST_GENERATION_STEPS: f64 = 2.0;

/// What a layer of the build and of the pruning weigh in the progress bar, against one replayed one way. These are
/// the ratios of their times on the named Ising jobs.
pub const BUILD_WORK: u64 = 10;
pub const PRUNE_WORK: u64 = 2;

/// The parts of the layers that a pilot measures the work of.
pub const EFFORT_PARTS: usize = 16;

/// How far that measure is believed. A pilot's work comes earlier than the job's.
pub const EFFORT_TRUST: f64 = 0.75;

/// What the build takes for a term that it sweeps, and for a layer's messages on one machine, against a pair.
pub const PAIRS_PER_SWEPT_TERM: f64 = 0.04;
pub const PAIRS_PER_LAYER: f64 = 100.0;

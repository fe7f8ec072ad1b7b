//! The bounds of a tape of pairs. None depends on the budget or the machines, since most shape the order of sums.

/// With their keys, pairs and saved values, these take about 200 KiB.
pub const BLOCK_TERMS: u32 = 2048;

/// A stored pair has 16 bits for its tag, and 16 for its layer within the stage.
pub const TAGS: u32 = 1 << 16;
pub const STAGE_LAYERS: u32 = 1 << 16;

/// The layers that are pruned between two safe points. Freeing layers walks all that are left.
pub const PRUNED_TOGETHER: u64 = 32;

/// A rank works through this many pairs in about the time of an exchange between machines, so a stage is never cut to
/// save it fewer.
pub const FEW_PAIRS: u64 = 4096;

/// A stage holds at most one in so many of all pairs, which bounds what it takes to compile it and to follow it back.
pub const STAGE_SHARE: u64 = 16;

/// The search for a stage's length ends within one part in so many of the best.
pub const LENGTH_PRECISION: usize = 8;

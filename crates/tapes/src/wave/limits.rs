//! When a wave defers its contributions, and how large their logs are.

/// A rank with fewer slots than this defers no contribution: they stay in the cache, and memory is scarce at large P.
pub const DEFER_FROM_SLOTS: usize = 1 << 20;

/// A rank's logs at most. The cache lines at their tops then fit the first-level cache, or nearly.
pub const LOG_BUCKETS: usize = 1024;

/// The logs hold one contribution for so many slots. The fullest then has several for each cache line of its slots.
pub const LOGGED_ONE_IN: usize = 4;

/// A wave defers its contributions only if it reads no more than one bucket in so many.
pub const DEFER_READING_ONE_IN: usize = 3;

/// The places in one chunk of a log, of which its link takes the first.
pub const LOG_CHUNK: usize = 128;

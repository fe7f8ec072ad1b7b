//! The terms on which a rank hands bytes to its agent between two cuts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The unit of the store's checksums and of its copying. Each costs 32 bytes of index, and each busy thread holds one in memory.
pub const BLOCK_BYTES: usize = 128 << 10;

/// How stored bytes use the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Caching {
    /// They may be freed before any cut needs them, so they are synced only if one does.
    WriteBack,
    /// A cut is expected to need them, so the disk starts on them at once.
    WriteThrough,
    /// The rank has no room for them, so they leave once they are synced or read.
    Avoided,
}

/// The [time](crate::BoardEntry::deposit_time) that deposits may take in an attempt of this age. Past it, ranks deposit only what
/// they have no room for. It is half of what saving may cost, with a little in advance.
pub fn deposit_allowance(age: Duration) -> Duration {
    Duration::from_millis(500) + age / 20
}

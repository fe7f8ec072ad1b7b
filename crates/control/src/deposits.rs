//! The terms on which a rank hands bytes to its agent between two cuts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Whether stored bytes may stay in the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Caching {
    /// For as long as the kernel likes.
    Allowed,
    /// The rank has no room for them, so they leave once they are synced or read.
    Avoided,
}

/// The [time](crate::Post::deposit_time) that deposits may take in an attempt of this age. Past it, ranks deposit only what
/// they have no room for. It is half of what saving may cost, with a little in advance.
pub fn deposit_allowance(age: Duration) -> Duration {
    Duration::from_millis(500) + age / 20
}

//! Tells a cut that an array is the one that it has stored before.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Stands for the contents of one array that will not change again, but for a range that its owner names. No two are equal.
#[derive(Clone, Copy, PartialEq)]
pub struct Seal(u64);

impl Seal {
    /// A seal that differs from all earlier ones.
    #[expect(clippy::new_without_default, reason = "no two are alike")]
    pub fn new() -> Self {
        static GIVEN: AtomicU64 = AtomicU64::new(0);
        Self(GIVEN.fetch_add(1, Relaxed))
    }
}

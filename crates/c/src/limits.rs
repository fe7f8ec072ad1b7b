//! The bounds of the C interface, with their reasons.

/// The bytes of one record or one value. Times the 2^32 entries of a round, that still fits a `size_t`.
pub(crate) const MAX_WIDTH_BYTES: usize = 1 << 30;

/// The 64-bit words of a key under a linear hash, which stores 256 bytes for each.
pub(crate) const MAX_KEY_WORDS: usize = 1 << 16;

/// An open round copies its records only if the budget has so many times their size to spare. The rest is for its route,
/// and for what `receive` makes of the arrivals.
pub(crate) const SPARE_PER_COPIED: u64 = 8;

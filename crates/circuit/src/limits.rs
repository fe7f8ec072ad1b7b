//! The bounds of circuits, and of the pieces in which engines take them.

/// A stage's number takes 24 bits, and one stage may have just one gate.
pub const MOST_GATES: usize = (1 << 24) - 2;

/// A mask is one word.
pub const STAGE_GATES: usize = 64;

/// A rank decodes a record of a circuit from its start.
pub const TERMS_PER_RECORD: usize = 256;
/// The same for gates.
pub const GATES_PER_RECORD: usize = 8;

/// It reads so much of the records at a time, which is all of a stage's unless its strings are long.
pub const CIRCUIT_READ_BYTES: usize = 32 << 10;

/// The terms that the build takes through a stage together. With their keys, they take about 100 KiB.
pub const BLOCK_TERMS: usize = 512;

/// An algebra that asks for more gets so many. Longer calls of its rules would gain nothing.
const MOST_BLOCK_TERMS: usize = 1 << 20;

/// Counts of terms and visits are for keys of up to so many words. Of wider keys, as many bytes are taken.
const NARROW_WORDS: usize = 8;

/// The keys of so many words that stand in for `count` narrow ones, which may be any number that an algebra asks for.
pub fn fewer_if_wide(count: usize, words: usize) -> usize {
    (count.min(MOST_BLOCK_TERMS) * NARROW_WORDS / words.max(NARROW_WORDS)).max(1)
}

/// Up to this many parameters, every rank sums all slopes, which takes one reduction. A longer gradient is dealt out.
pub const WHOLE_PARAMETERS: usize = 8192;

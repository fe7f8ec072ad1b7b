//! Walking a list of slots a block at a time. Almost every access misses the cache, so each block fetches the next.

use hashferry::{Plain, prefetch};
use zerocopy::IntoBytes;

use super::limits::LANES;

/// Some of a list of slots.
pub struct Block<'a> {
    /// Where in the list it starts.
    pub first: usize,
    pub slots: &'a [u32],
    /// The next block's.
    pub ahead: &'a [u32],
}

/// Splits a list of slots into blocks that fill the lanes.
#[inline(always)]
pub fn blocks(list: &[u32]) -> impl Iterator<Item = Block<'_>> {
    list.chunks(LANES).enumerate().map(|(number, slots)| {
        let first = number * LANES;
        Block { first, slots, ahead: &list[first + slots.len()..list.len().min(first + 2 * LANES)] }
    })
}

/// Starts to fetch a short run. Among random accesses, the processor does not notice one.
#[inline(always)]
pub fn fetch<T: Plain>(items: &[T]) {
    (0..size_of_val(items)).step_by(64).for_each(|byte| prefetch(items.as_bytes(), byte));
}

/// Starts to fetch some rows of an array that has `width` items for each slot.
#[inline(always)]
pub fn fetch_all<T: Plain>(items: &[T], slots: &[u32], width: usize) {
    slots.iter().for_each(|&slot| fetch_row(items, slot, width));
}

#[inline(always)]
fn fetch_row<T: Plain>(items: &[T], slot: u32, width: usize) {
    prefetch(items, slot as usize * width);
    // Unless rows divide a cache line evenly, a row may end in the next line.
    if !64usize.is_multiple_of(width * size_of::<T>()) {
        prefetch(items.as_bytes(), (slot as usize + 1) * width * size_of::<T>() - 1);
    }
}

impl Block<'_> {
    /// The first block starts to fetch its own rows, since no block before it did.
    #[inline(always)]
    pub fn fetch_if_first<T: Plain>(&self, items: &[T], width: usize) {
        if self.first == 0 {
            fetch_all(items, self.slots, width);
        }
    }

    /// Starts to fetch one row of the next block. One amid each lane's work keeps memory busier than a burst does.
    #[inline(always)]
    pub fn fetch_ahead<T: Plain>(&self, lane: usize, items: &[T], width: usize) {
        fetch_row(items, self.ahead.get(lane).copied().unwrap_or(0), width);
    }

    /// Visits each lane's item, and fetches ahead.
    #[inline(always)]
    pub fn visit<T: Plain>(&self, items: &mut [T], mut visit: impl FnMut(usize, &mut T)) {
        self.fetch_if_first(items, 1);
        for (lane, &slot) in self.slots.iter().enumerate() {
            self.fetch_ahead(lane, items, 1);
            visit(lane % LANES, &mut items[slot as usize]);
        }
    }

    /// This block's items of an array that has one for each slot.
    #[inline(always)]
    pub fn of<'a, T: Copy>(&'a self, items: &'a [T]) -> impl ExactSizeIterator<Item = T> {
        self.slots.iter().map(|&slot| items[slot as usize])
    }
}

/// The number of each set bit, ascending.
#[inline(always)]
pub fn set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (bits != 0).then_some(bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(bit)
    })
}

/// Appends `first` plus the number of each set bit to `list[..count]`, and returns the new count.
#[inline(always)]
pub fn push_set_bits(list: &mut [u32], count: usize, first: usize, bits: u64) -> usize {
    if bits == u64::MAX {
        list[count..][..64].iter_mut().zip(first as u32..).for_each(|(item, number)| *item = number);
        return count + 64;
    }
    set_bits(bits).fold(count, |count, bit| {
        list[count] = (first + bit) as u32;
        count + 1
    })
}

/// One bit for each of up to 64 items, in a form that compiles to vector comparisons.
#[inline(always)]
pub fn bits_where<T: Copy>(items: &[T], test: impl Fn(T) -> bool) -> u64 {
    items.iter().enumerate().fold(0, |bits, (at, &item)| bits | u64::from(test(item)) << at)
}

/// Reads a set with one bit for each slot.
#[inline(always)]
pub fn has_bit(bits: &[u64], slot: u32) -> bool {
    bits[slot as usize / 64] >> (slot % 64) & 1 != 0
}

/// Adds a slot to such a set.
#[inline(always)]
pub fn set_bit(bits: &mut [u64], slot: u32) {
    bits[slot as usize / 64] |= 1 << (slot % 64);
}

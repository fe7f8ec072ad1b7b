//! What a solver sees of a layer during a replay.

use std::ops::Range;

use crate::limits::{BLOCK, CACHED_BYTES};
use crate::round::Value;
use crate::vector::{prefetch, prefetch_stretch};

/// A run of a layer's entries, at one of their ends.
#[derive(Clone, Copy, Debug)]
pub struct Entries<'a> {
    /// Their slots.
    pub slots: &'a [u32],
    /// Their tags, which are zero if none were retained.
    pub tags: &'a [u32],
    /// The first one's position. With [`Direction::Both`](crate::Direction::Both), the targets are counted after the sources.
    pub first: usize,
    /// Slots that a later run will need, as a start and a count.
    pub(crate) upcoming: (usize, usize),
    /// Earlier runs had this one's slots as their `upcoming`.
    pub(crate) is_fetched: bool,
}

impl<'a> Entries<'a> {
    pub(crate) fn new(slots: &'a [u32], tags: &'a [u32], first: usize) -> Self {
        Self { slots, tags, first, upcoming: (0, 0), is_fetched: false }
    }

    /// No run is longer.
    pub const MAX_LEN: usize = BLOCK;

    /// Copies each entry's `width` values out of an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range.
    #[inline]
    pub fn read<V: Value>(&self, width: usize, values: &[V], sent: &mut [V]) {
        self.prefetch(width, values);
        if width == 1 {
            sent.iter_mut().zip(self.slots).for_each(|(sent, &slot)| *sent = values[slot as usize]);
        } else {
            for (sent, &slot) in sent.chunks_exact_mut(width).zip(self.slots) {
                sent.copy_from_slice(&values[slot as usize * width..][..width]);
            }
        }
    }

    /// Adds each entry's `width` values to an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range.
    #[inline]
    pub fn add<V: Value>(&self, width: usize, arrived: &[V], values: &mut [V]) {
        self.prefetch(width, values);
        if width == 1 {
            self.slots.iter().zip(arrived).for_each(|(&slot, &value)| values[slot as usize].combine(value));
        } else {
            for (&slot, arrived) in self.slots.iter().zip(arrived.chunks_exact(width)) {
                values[slot as usize * width..][..width]
                    .iter_mut()
                    .zip(arrived)
                    .for_each(|(sum, &part)| sum.combine(part));
            }
        }
    }

    /// Asking for a whole run at once keeps more cache misses in flight than a loop that uses the values would.
    #[inline]
    fn prefetch<V>(&self, width: usize, values: &[V]) {
        let (start, count) = self.upcoming;
        prefetch_stretch(values, start * width..(start + count) * width);
        if !self.is_fetched && size_of_val(values) > CACHED_BYTES {
            self.slots.iter().for_each(|&slot| prefetch(values, slot as usize * width));
        }
    }

    /// The slots as a range, if they are consecutive. A loop over slices then vectorises.
    #[inline]
    pub fn consecutive(&self) -> Option<Range<usize>> {
        consecutive(self.slots)
    }
}

/// See [`Entries::consecutive`].
#[inline]
pub(crate) fn consecutive(slots: &[u32]) -> Option<Range<usize>> {
    let first = *slots.first()?;
    let end = first as usize + slots.len();
    let offset = |(slot, position): (&u32, u32)| slot.wrapping_sub(position) ^ first;
    let ends_match = slots[slots.len() - 1] as usize + 1 == end;
    (ends_match && slots.iter().zip(0..).map(offset).fold(0, |all, offset| all | offset) == 0)
        .then_some(first as usize..end)
}

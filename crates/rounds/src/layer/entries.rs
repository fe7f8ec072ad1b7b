//! What a solver sees of a layer during a replay.

use std::ops::{Deref, Range};

use super::cursor::NO_TAGS;
use crate::limits::{BLOCK, CACHED_BYTES};
use crate::round::Value;
use crate::vector::prefetch;

/// A run of a layer's entries, at one of their ends.
#[derive(Clone, Copy, Debug)]
pub struct Entries<'a> {
    /// Their slots.
    pub slots: &'a [u32],
    /// Their tags, which are zero if none were retained.
    pub tags: &'a [u32],
    /// The first one's position. With [`Direction::Both`](crate::Direction::Both), the targets are counted after the sources.
    pub first: usize,
    /// The slots of a later run, which has no more entries than this one.
    pub(crate) next: &'a [u32],
    /// Earlier runs had this one's slots as their `next`.
    pub(crate) was_announced: bool,
}

impl<'a> Entries<'a> {
    #[inline]
    pub(crate) fn new(slots: &'a [u32], tags: &'a [u32], first: usize) -> Self {
        Self { slots, tags, first, next: &[], was_announced: false }
    }

    /// A run of at most [`MAX_LEN`](Self::MAX_LEN) slots, without tags.
    #[inline]
    pub fn untagged(slots: &'a [u32]) -> Self {
        Self::new(slots, &NO_TAGS[..slots.len()], 0)
    }

    /// The same entries with other tags, one for each.
    #[inline]
    pub fn with_tags(self, tags: &'a [u32]) -> Self {
        Self { tags, ..self }
    }

    /// No run is longer.
    pub const MAX_LEN: usize = BLOCK;

    /// Copies each entry's `width` values out of an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range, or the replay has another width.
    #[inline]
    pub fn read<V: Value>(&self, width: usize, values: &[V], sent: &mut [V]) {
        self.check_width(width, sent.len());
        if let Some(slots) = self.streak(width) {
            sent.copy_from_slice(&values[slots]);
        } else if width == 1 {
            self.each_fetching(values, sent.iter_mut(), |values, slot, sent| *sent = values[slot]);
        } else {
            self.prefetch(width, values);
            for (sent, &slot) in sent.chunks_exact_mut(width).zip(self.slots) {
                sent.copy_from_slice(&values[slot as usize * width..][..width]);
            }
        }
    }

    /// Copies each entry's value into an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range, or the replay has another width.
    #[inline]
    pub fn write<V: Value>(&self, arrived: &[V], values: &mut [V]) {
        self.check_width(1, arrived.len());
        self.each_fetching(values, arrived.iter(), |values, slot, &value| values[slot] = value);
    }

    /// Adds each entry's `width` values to an array that is indexed by slot.
    ///
    /// # Panics
    /// If a slot is out of range, or the replay has another width.
    #[inline]
    pub fn add<V: Value>(&self, width: usize, arrived: &[V], values: &mut [V]) {
        self.check_width(width, arrived.len());
        if let Some(slots) = self.streak(width) {
            values[slots].iter_mut().zip(arrived).for_each(|(sum, &part)| sum.combine(part));
        } else if width == 1 {
            self.each_fetching(values, arrived.iter(), |values, slot, &value| values[slot].combine(value));
        } else {
            self.prefetch(width, values);
            for (&slot, arrived) in self.slots.iter().zip(arrived.chunks_exact(width)) {
                values[slot as usize * width..][..width]
                    .iter_mut()
                    .zip(arrived)
                    .for_each(|(sum, &part)| sum.combine(part));
            }
        }
    }

    /// Starts to fetch what this run and later ones need of an array that has `width` values for each slot.
    ///
    /// Call it on every run, for each large array that is indexed by hand. [`read`](Self::read) and
    /// [`add`](Self::add) fetch for themselves.
    #[inline]
    pub fn prefetch<T>(&self, width: usize, values: &[T]) {
        if size_of_val(values) > CACHED_BYTES {
            self.catch_up(width, values);
            prefetch_slots(self.next, width, values);
        }
    }

    /// The elements of this run, if its slots are consecutive and the next run's carry on. The hardware then fetches ahead.
    #[inline]
    fn streak(&self, width: usize) -> Option<Range<usize>> {
        let carries_on = self.next.last()?.wrapping_sub(*self.slots.first()?) < 2 * BLOCK as u32;
        carries_on.then(|| self.consecutive())?.map(|slots| slots.start * width..slots.end * width)
    }

    #[inline]
    fn check_width(&self, width: usize, values: usize) {
        let entries = self.slots.len();
        assert!(entries * width == values, "{entries} entries of width {width} do not have {values} values");
    }

    #[inline]
    fn catch_up<T>(&self, width: usize, values: &[T]) {
        if !self.was_announced {
            prefetch_slots(self.slots, width, values);
        }
    }

    /// Asks for one later value with each that it uses, so that the memory is never idle.
    #[inline(always)]
    fn each_fetching<T, A: Deref<Target = [T]>, I>(
        &self,
        mut values: A,
        mut items: impl Iterator<Item = I>,
        mut visit: impl FnMut(&mut A, usize, I),
    ) {
        let mut slots = self.slots;
        if size_of_val(&*values) > CACHED_BYTES {
            self.catch_up(1, &values);
            for ((&next, &slot), item) in self.next.iter().zip(slots).zip(&mut items) {
                prefetch(&values, next as usize);
                visit(&mut values, slot as usize, item);
            }
            slots = &slots[self.next.len()..];
        }
        slots.iter().zip(items).for_each(|(&slot, item)| visit(&mut values, slot as usize, item));
    }

    /// The slots as a range, if they are consecutive. A loop over slices then vectorises.
    #[inline]
    pub fn consecutive(&self) -> Option<Range<usize>> {
        consecutive(self.slots)
    }
}

/// A group whose ends are close most likely ascends, and is asked for by the cache line.
#[inline]
fn prefetch_slots<T>(slots: &[u32], width: usize, values: &[T]) {
    const GROUP: usize = 32;
    let per_line = 64usize.div_ceil(size_of::<T>().max(1));
    for group in slots.chunks(GROUP) {
        let [first, last] = [group[0], group[group.len() - 1]].map(|slot| slot as usize * width);
        if last.wrapping_sub(first) < GROUP / 2 * per_line {
            (first..last + per_line).step_by(per_line).for_each(|at| prefetch(values, at));
        } else {
            group.iter().for_each(|&slot| prefetch(values, slot as usize * width));
        }
    }
}

/// See [`Entries::consecutive`].
#[inline]
pub fn consecutive(slots: &[u32]) -> Option<Range<usize>> {
    let first = *slots.first()?;
    let end = first as usize + slots.len();
    let offset = |(slot, position): (&u32, u32)| slot.wrapping_sub(position) ^ first;
    let ends_match = slots[slots.len() - 1] as usize + 1 == end;
    (ends_match && slots.iter().zip(0..).map(offset).fold(0, |all, offset| all | offset) == 0)
        .then_some(first as usize..end)
}

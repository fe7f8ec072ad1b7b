//! A growable array whose resident pages are what it charges.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::{fmt, io};

use hashferry_control::address_space_bytes;
use hashferry_router::SharedBox;
use hashferry_router::wire::Span;
use rustix::param::page_size;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::pages::Pages;
use super::{Budget, Reservation, peak};
use crate::limits::{HUGE_FROM_START_BYTES, HUGE_WHEN_GROWN_BYTES, UNTRIMMED_BYTES};
use crate::{Error, Result};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A type that is nothing but its bytes. Derive `zerocopy`'s `FromBytes`, `IntoBytes` and `Immutable` for your own.
pub trait Plain: FromBytes + IntoBytes + Immutable + Copy + 'static {}

impl<T: FromBytes + IntoBytes + Immutable + Copy + 'static> Plain for T {}

/// Like a `Vec`, but charged to a [`Budget`], grown without a copy, and returned to the system when dropped.
///
/// It takes a page at least, so keep a few large ones and reuse them.
pub struct Buffer<T> {
    room: Room,
    len: usize,
    element: PhantomData<T>,
}

/// A buffer's memory. It is told the size of an element, so that its code serves all types.
struct Room {
    /// Dropped first, so that the budget can still see the pages.
    charge: Reservation,
    pages: Pages,
    /// The elements that the charge covers. Address space beyond them is untouched, and costs nothing.
    paid_len: usize,
    huge: bool,
    /// Whether its budget may list some of its pages as [idle](super::idle).
    has_idle: bool,
    /// If it grows, it gets huge pages from so many bytes on.
    huge_from_bytes: u32,
}

impl<T: Plain> Buffer<T> {
    /// An empty buffer, which holds no memory yet.
    pub fn new(budget: &Budget) -> Self {
        Self::named(budget, "the solver's arrays")
    }

    /// `len` zeroed elements.
    pub fn zeroed(budget: &Budget, len: usize) -> Result<Self> {
        let mut buffer = Self::new(budget);
        buffer.set_len(len)?;
        Ok(buffer)
    }

    /// The items of an iterator.
    pub fn collect(budget: &Budget, items: impl ExactSizeIterator<Item = T>) -> Result<Self> {
        let mut buffer = Self::zeroed(budget, items.len())?;
        buffer.iter_mut().zip(items).for_each(|(element, item)| *element = item);
        Ok(buffer)
    }

    /// An empty array, which a refusal names by `purpose`.
    pub fn named(budget: &Budget, purpose: &'static str) -> Self {
        let (charge, huge_from_bytes) = (budget.empty(purpose), HUGE_WHEN_GROWN_BYTES as u32);
        let room = Room { charge, pages: Pages::none(), paid_len: 0, huge: false, has_idle: false, huge_from_bytes };
        Self { room, len: 0, element: PhantomData }
    }

    /// For a buffer that is mostly read in order. It gets huge pages only once the last of them is a small part of it.
    #[doc(hidden)]
    pub fn read_in_order(mut self) -> Self {
        self.room.huge_from_bytes = 64 * HUGE_PAGE_BYTES as u32;
        self
    }

    /// Moves a buffer that has no memory yet into a box.
    pub(crate) fn in_box(mut self, shared: SharedBox) -> Self {
        self.room.pages = Pages::in_box(shared);
        self
    }

    /// How routers know the box that it lies in, if it does.
    pub(crate) fn box_span(&self) -> Option<Span> {
        self.room.pages.box_span()
    }

    /// Sets the length without writing. New elements hold zero, or whatever the buffer held there before.
    #[inline]
    pub fn set_len(&mut self, len: usize) -> Result<()> {
        if len > self.room.paid_len {
            self.room.grow(len, size_of::<T>())?;
        }
        self.len = len;
        Ok(())
    }

    /// Sets the length, filling any new elements with `value`.
    pub fn resize(&mut self, len: usize, value: T) -> Result<()> {
        let old = self.len.min(len);
        self.set_len(len)?;
        self[old..].fill(value);
        Ok(())
    }

    /// Adds `more` elements as [`set_len`](Self::set_len) does, and returns them.
    #[inline]
    pub fn extend_by(&mut self, more: usize) -> Result<&mut [T]> {
        let old = self.len;
        self.set_len(old.saturating_add(more))?;
        Ok(&mut self[old..])
    }

    /// Appends one element.
    #[inline]
    pub fn push(&mut self, value: T) -> Result<()> {
        self.extend_by(1)?[0] = value;
        Ok(())
    }

    /// Appends a slice.
    #[inline]
    pub fn extend_from_slice(&mut self, values: &[T]) -> Result<()> {
        self.extend_by(values.len())?.copy_from_slice(values);
        Ok(())
    }

    /// Shortens the buffer, and keeps its memory.
    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Empties the buffer, and keeps its memory.
    #[inline]
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Returns the pages beyond the length to the system.
    pub fn shrink_to_fit(&mut self) {
        self.room.shrink_to(self.len, size_of::<T>());
    }

    /// Like [`shrink_to_fit`](Self::shrink_to_fit), for a buffer that will grow again. It keeps a few pages, and the
    /// addresses of the others, since mapping those anew would take longer than their faults.
    pub fn trim(&mut self) {
        self.room.trim_to(self.len, size_of::<T>());
    }

    /// Empties the buffer, and [trims](Self::trim) it.
    pub fn discard(&mut self) {
        self.clear();
        self.trim();
    }

    /// Empties the buffer and returns its pages, but keeps their charge, so that there is room to take them again.
    pub fn rest(&mut self) {
        self.clear();
        if self.room.paid_len > 0 {
            // Pages that stay do no harm.
            let _ = self.room.pages.discard_from(0);
        }
    }

    /// Returns the pages that it has not reached since the last call. Scratch that is aged now and then keeps what it
    /// uses again and again, which spares the faults of taking that anew.
    pub fn age(&mut self) {
        let len = std::mem::replace(&mut self.len, self.room.paid_len);
        self.trim();
        (self.len, self.room.paid_len) = (len, len);
    }

    /// Maps all of its pages in one call, which is quicker than a fault for each.
    #[doc(hidden)]
    pub fn populate(&mut self) {
        // Without that, they come as they are touched.
        let _ = self.room.pages.populate();
    }

    /// Empties two buffers, and gives each the other's memory.
    pub fn trade<U: Plain>(&mut self, other: &mut Buffer<U>) {
        let paid_bytes = [self.room.paid_len * size_of::<T>(), other.room.paid_len * size_of::<U>()];
        std::mem::swap(&mut self.room.charge, &mut other.room.charge);
        std::mem::swap(&mut self.room.pages, &mut other.room.pages);
        std::mem::swap(&mut self.room.huge, &mut other.room.huge);
        std::mem::swap(&mut self.room.has_idle, &mut other.room.has_idle);
        (self.len, self.room.paid_len) = (0, paid_bytes[1] / size_of::<T>());
        (other.len, other.room.paid_len) = (0, paid_bytes[0] / size_of::<U>());
    }

    /// Moves the contents to a buffer on an unlimited account, with no copy.
    #[doc(hidden)]
    pub fn move_to(&mut self, unlimited: &Budget) -> Self {
        let empty = Self::named(self.room.charge.budget(), self.room.charge.purpose());
        let mut moved = std::mem::replace(self, empty);
        moved.shrink_to_fit();
        moved.room.take_back_idle();
        moved.room.charge = unlimited.reserve(moved.charged_bytes()).expect("it refuses nothing");
        moved
    }

    /// Empties the buffer, and returns all of its memory.
    pub fn release(&mut self) {
        self.clear();
        self.shrink_to_fit();
    }

    /// What the buffer charges, which is at least what it has resident.
    pub fn charged_bytes(&self) -> u64 {
        self.room.charge.bytes()
    }
}

impl Room {
    /// Whether the pages that it gives up are left idle.
    fn keeps_pages(&self) -> bool {
        self.charge.budget().idle().is_wanted() && !self.huge
    }

    /// Takes its idle pages off the budget's list, and returns where they end.
    fn take_back_idle(&mut self) -> usize {
        if std::mem::take(&mut self.has_idle) { self.charge.budget().idle().take_back(&self.pages) } else { 0 }
    }

    /// Lists the pages that it does not pay for, up to an offset.
    fn leave_idle(&mut self, end: usize) {
        let bytes = self.charge.bytes() as usize..end.min(self.pages.bytes());
        self.has_idle = !bytes.is_empty();
        if self.has_idle {
            self.charge.budget().idle().add(&self.pages, bytes);
        }
    }

    /// Stops paying for all but so many bytes, and leaves the other pages idle.
    fn idle_from(&mut self, bytes: usize, width: usize) {
        if (bytes as u64) < self.charge.bytes() {
            let end = self.take_back_idle().max(self.charge.bytes() as usize);
            self.charge.lower_to(bytes as u64);
            self.paid_len = self.paid_len.min(bytes / width);
            self.leave_idle(end);
        }
    }

    #[inline(never)]
    fn shrink_to(&mut self, len: usize, width: usize) {
        let bytes = (len * width).next_multiple_of(page_size());
        if self.keeps_pages() {
            self.idle_from(bytes, width);
        } else if bytes < self.pages.bytes() {
            self.take_back_idle();
            self.charge.lower_to(bytes as u64);
            // Pages that the kernel would not take back stay mapped, and are charged again when they are used.
            let _ = self.pages.resize(bytes);
            self.paid_len = self.paid_len.min(bytes / width);
        }
    }

    #[inline(never)]
    fn trim_to(&mut self, len: usize, width: usize) {
        let bytes = (len * width).next_multiple_of(page_size());
        if self.huge || !self.keeps_pages() && address_space_bytes().is_some() {
            self.shrink_to(len, width);
        } else if self.charge.bytes() > (bytes + UNTRIMMED_BYTES) as u64 {
            if self.keeps_pages() {
                return self.idle_from(bytes, width);
            }
            self.take_back_idle();
            self.charge.lower_to(bytes as u64);
            // As above, pages that stay are charged again when they are used.
            let _ = self.pages.discard_from(bytes);
            self.paid_len = self.paid_len.min(bytes / width);
        }
    }

    #[cold]
    fn grow(&mut self, len: usize, width: usize) -> Result<()> {
        let exact = len.checked_mul(width).filter(|&bytes| bytes < isize::MAX as usize / 2);
        let Some(exact) = exact else { return Err(self.charge.budget().refuse("an array", u64::MAX)) };
        let need = exact.next_multiple_of(page_size());
        let old = self.pages.bytes();
        // Address space is free unless it has a limit.
        let roomy = || old + if address_space_bytes().is_some() { old / 16 / page_size() * page_size() } else { old };
        let mapped = if need > old { need.max(roomy()) } else { old };
        let huge = if old == 0 { need >= HUGE_FROM_START_BYTES } else { need >= self.huge_from_bytes as usize };
        // Beside larger pages a huge one is up to 512 MiB, which no budget allows for.
        let huge = huge && page_size() * (page_size() / 8) == HUGE_PAGE_BYTES;
        // The huge page that holds the last element may reach well past it. That is charged whatever room the mapping
        // has, so that a buffer that was restored never comes to charge more than one that grew from nothing.
        let charge = (need + if huge && old > 0 { HUGE_PAGE_BYTES } else { 0 }) as u64;
        if charge < self.charge.bytes() && need <= old {
            // It has aged, and still has the pages.
            self.paid_len = need / width;
            return Ok(());
        }
        let idle_end = self.take_back_idle();
        let grown = self.charge.resize(charge).and_then(|()| match mapped > old {
            true => self.pages.resize(mapped).map_err(|error| unmappable(mapped, error)),
            false => Ok(()),
        });
        self.leave_idle(idle_end);
        grown?;
        // Some systems hand out huge pages unasked, so a mapping with room for one always states its wish.
        if mapped >= HUGE_PAGE_BYTES && (mapped > old || huge != self.huge) {
            self.pages.advise_huge(huge);
        }
        peak::note_growth();
        self.huge = huge;
        self.paid_len = need / width;
        Ok(())
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.take_back_idle();
    }
}

#[cold]
fn unmappable(bytes: usize, error: io::Error) -> Error {
    if error.kind() != io::ErrorKind::OutOfMemory {
        return error.into();
    }
    let size = bytesize::ByteSize(bytes as u64);
    Error::Budget(format!("out of memory: the system refuses to map {size}; see ulimit -v and vm.overcommit_memory"))
}

impl Buffer<u8> {
    /// Says that so many of the first bytes will not be read again, so that their pages can go, unless as many more
    /// would raise no peak. The charge stays.
    pub(crate) fn give_up_first(&mut self, bytes: usize) {
        let has_room = self.room.keeps_pages() && self.room.charge.budget().headroom_bytes() > bytes as u64;
        if bytes > UNTRIMMED_BYTES && !self.room.huge && !has_room {
            // Pages that stay do no harm.
            let _ = self.room.pages.discard_to(bytes / page_size() * page_size());
        }
    }

    /// Maps the pages from an offset on, which must start one.
    pub(crate) fn map_from(&mut self, offset: usize) {
        if offset < self.len {
            // Without that, they come as they are touched.
            let _ = self.room.pages.map(offset..self.len);
        }
    }

    /// The bytes as values, which they are aligned for. A partial value at the end is left out.
    #[inline]
    pub(crate) fn view<V: Plain>(&self) -> &[V] {
        self.room.pages.slice(self.len / size_of::<V>())
    }

    /// As [`view`](Self::view), for writing.
    #[inline]
    pub(crate) fn view_mut<V: Plain>(&mut self) -> &mut [V] {
        self.room.pages.slice_mut(self.len / size_of::<V>())
    }
}

impl<T: Plain> Deref for Buffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        self.room.pages.slice(self.len)
    }
}

impl<T: Plain> DerefMut for Buffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        self.room.pages.slice_mut(self.len)
    }
}

impl<T: Plain + fmt::Debug> fmt::Debug for Buffer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_pays_for_its_pages_and_stops_at_the_limit() {
        let budget = Budget::new(1 << 20);
        let mut buffer = Buffer::new(&budget);
        let refused = (0u64..).find(|&value| matches!(buffer.push(value), Err(Error::Budget(_))));
        assert_eq!(refused, Some(1 << 17));
        assert!(buffer.iter().copied().eq(0..1 << 17));
        buffer.truncate(10);
        buffer.shrink_to_fit();
        assert_eq!((budget.used_bytes(), buffer[9]), (page_size() as u64, 9));
        assert!(matches!(buffer.set_len(usize::MAX), Err(Error::Budget(_))));
        drop(buffer);
        assert_eq!((budget.used_bytes(), budget.peak_bytes()), (0, 1 << 20));
    }

    #[test]
    fn only_whole_pages_of_the_first_bytes_are_given_up() {
        let (mut bytes, page) = (Buffer::<u8>::new(&Budget::unlimited()), page_size());
        bytes.resize(5 * page, 7).unwrap();
        bytes.give_up_first(4 * page - 1);
        assert_eq!((bytes[3 * page - 1], &bytes[3 * page..]), (0, &vec![7; 2 * page][..]));
    }

    #[test]
    fn a_trimmed_or_traded_buffer_pays_for_what_it_holds() {
        let (budget, page) = (Budget::unlimited(), page_size());
        let (mut words, mut bytes) = (Buffer::<u64>::new(&budget), Buffer::<u8>::new(&budget));
        words.resize(page, 7).unwrap();
        words.truncate(3);
        words.trim();
        assert_eq!((budget.used_bytes(), &words[..]), (page as u64, &[7; 3][..]));
        words.set_len(page).unwrap();
        assert_eq!((budget.used_bytes(), words[page - 1]), (8 * page as u64, 0));
        words.trade(&mut bytes);
        bytes.set_len(8 * page).unwrap();
        assert_eq!((budget.used_bytes(), words.charged_bytes(), bytes[0]), (8 * page as u64, 0, 7));
    }
}

//! The one pool of memory in which all of a rank's rows lie, whether they stay, leave or have just arrived.
//!
//! It is cut into *sheets* of one size. A sheet that has been read is free at once for whatever is written next, so a row
//! that moves is never held twice, and no page is given back only to be taken again.

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Result, Save, World, prefetch};
use hashferry_packed::bits::SLACK;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::row::Form;

pub const SHEETS: &str = "sheets of terms";
pub const LABELS: &str = "labels of sheets";

/// A sheet has this size, or that of eight of the longest rows. Each pile leaves half of one unused.
pub const SHEET_BYTES: usize = 2048;

/// An offset in the pool has so many bits.
pub const PLACE_BITS: u32 = 40;

const NONE: u32 = u32::MAX;

/// What is known of a sheet without reading it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Label {
    /// The sheet before it in its pile, or the next free one.
    below: u32,
    pub rows: u16,
    pub form: Form,
}
hashferry_core::engine::versioned_elements!(Label);

/// The end of a chain of sheets that rows are being added to.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Pile {
    next: usize,
    /// Of its top sheet: the bytes that are left, and the rows.
    room: u32,
    rows: u32,
}

impl Pile {
    pub const EMPTY: Self = Self { next: 0, room: 0, rows: 0 };

    #[inline(always)]
    pub fn has_room(self, bytes: usize) -> bool {
        bytes <= self.room as usize
    }

    /// Where the next row starts. It may be written with [`SLACK`] bytes too many.
    #[inline(always)]
    pub fn next(self) -> usize {
        self.next
    }

    #[inline(always)]
    pub fn room(self) -> usize {
        self.room as usize
    }

    /// Adds a row, and returns where it starts.
    #[inline(always)]
    pub fn add(&mut self, bytes: usize) -> usize {
        self.add_all(1, bytes);
        self.next - bytes
    }

    #[inline(always)]
    pub fn add_all(&mut self, rows: usize, bytes: usize) {
        *self = Self { next: self.next + bytes, room: self.room - bytes as u32, rows: self.rows + rows as u32 };
    }
}

pub struct Sheets {
    pub bytes: Buffer<u8>,
    pub labels: Buffer<Label>,
    pub sheet_bytes: usize,
    first_free: u32,
    rows: usize,
}

impl Sheets {
    pub fn new(budget: &Budget, longest_row_bytes: usize) -> Self {
        let sheet_bytes = SHEET_BYTES.max((8 * longest_row_bytes + SLACK).next_multiple_of(64));
        Self {
            bytes: Buffer::new(budget).read_in_order(),
            labels: Buffer::new(budget),
            sheet_bytes,
            first_free: NONE,
            rows: 0,
        }
    }

    pub fn restore(&mut self, world: &mut World) -> Result<()> {
        (self.bytes, self.labels) = (world.restore(SHEETS)?.read_in_order(), world.restore(LABELS)?);
        self.rows = self.labels.iter().map(|label| usize::from(label.rows)).sum();
        Ok(())
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite(SHEETS, &self.bytes).rewrite(LABELS, &self.labels);
    }

    /// Those that the labels know of.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Has the start of a sheet brought into the cache.
    #[inline(always)]
    pub fn fetch(&self, sheet: usize, bytes: usize) {
        let (pool, start) = (&self.bytes[..], sheet * self.sheet_bytes);
        (0..bytes.min(SHEET_BYTES).div_ceil(64)).for_each(|line| prefetch(pool, start + 64 * line));
    }

    pub fn top(&self, pile: Pile) -> Option<usize> {
        (pile.rows > 0).then(|| pile.next / self.sheet_bytes)
    }

    pub fn below(&self, sheet: usize) -> Option<usize> {
        Some(self.labels[sheet].below).filter(|&below| below != NONE).map(|below| below as usize)
    }

    /// A pile's sheets, from the top down.
    pub fn of_pile(&self, pile: Pile) -> impl Iterator<Item = usize> + Clone {
        std::iter::successors(self.top(pile), |&sheet| self.below(sheet))
    }

    /// Brings the label of a pile's top sheet up to date. It must come before the pile is read.
    pub fn label_top(&mut self, pile: Pile) {
        if let Some(top) = self.top(pile) {
            let known = std::mem::replace(&mut self.labels[top].rows, pile.rows as u16);
            self.rows += pile.rows as usize - usize::from(known);
        }
    }

    /// Puts an empty sheet on a pile, to which a row must then be added.
    #[cold]
    pub fn add_sheet(&mut self, pile: Pile, form: Form) -> Result<Pile> {
        self.label_top(pile);
        let label = Label { below: self.top(pile).map_or(NONE, |top| top as u32), rows: 0, form };
        let sheet = if self.first_free == NONE {
            let fits = (self.bytes.len() + self.sheet_bytes) as u64 >> PLACE_BITS == 0;
            require!(fits, "a process holds under 2^{PLACE_BITS} bytes of terms; use more processes");
            self.bytes.set_len((self.labels.len() + 1) * self.sheet_bytes)?;
            self.labels.push(label)?;
            self.labels.len() - 1
        } else {
            let sheet = self.first_free as usize;
            self.first_free = std::mem::replace(&mut self.labels[sheet], label).below;
            sheet
        };
        Ok(Pile { next: sheet * self.sheet_bytes, room: (self.sheet_bytes - SLACK) as u32, rows: 0 })
    }

    /// Adds a sheet of another pool, outside of any pile.
    pub fn push(&mut self, label: Label, bytes: &[u8]) -> Result<()> {
        let start = self.add_sheet(Pile::EMPTY, label.form)?.next;
        self.bytes[start..][..bytes.len()].copy_from_slice(bytes);
        self.label_top(Pile { next: start, room: 0, rows: label.rows.into() });
        Ok(())
    }

    /// Drops a sheet's rows. It is the next to be used, while it is still in the cache.
    pub fn free(&mut self, sheet: usize) {
        let label = &mut self.labels[sheet];
        self.rows -= usize::from(std::mem::take(&mut label.rows));
        label.below = std::mem::replace(&mut self.first_free, sheet as u32);
    }

    pub fn free_pile(&mut self, pile: Pile) {
        let mut next = self.top(pile);
        while let Some(sheet) = next {
            next = self.below(sheet);
            self.free(sheet);
        }
    }

    /// Moves the last sheets into the free ones, so that the pool can shrink. No pile or place is valid afterwards.
    pub fn close_gaps(&mut self) {
        let mut gap = 0;
        while let Some(&last) = self.labels.last() {
            let end = self.labels.len() - 1;
            if last.rows > 0 {
                let Some(distance) = self.labels[gap.min(end)..].iter().position(|label| label.rows == 0) else {
                    break;
                };
                gap += distance;
                self.bytes.copy_within(end * self.sheet_bytes..(end + 1) * self.sheet_bytes, gap * self.sheet_bytes);
                self.labels[gap] = last;
            }
            self.labels.truncate(end);
        }
        self.bytes.truncate(self.labels.len() * self.sheet_bytes);
        self.first_free = NONE;
    }
}

//! Reading an open shelf one string at a time, in an order that it learns only as it goes.

use std::ops::Range;

use super::file::window_bytes;
use super::{Shelf, ShelfReader, bytes_before, span};
use crate::Result;
use crate::bounds::WINDOWED_SWEEP_BYTES;

/// Holds one string at hand. The disk reads ahead in the direction from the last one to this.
///
/// The shelf takes no strings while a sweep has read from its volumes, and a sweep is of no use once the shelf is truncated.
#[derive(Default)]
pub(crate) struct Sweep {
    /// It is made for the first string that lies in a volume.
    reader: Option<ShelfReader>,
    number: Option<usize>,
    read_bytes: u64,
}

impl Sweep {
    /// That of the string at hand.
    pub fn number(&self) -> usize {
        self.number.unwrap_or(usize::MAX)
    }

    /// Fetches and checks a string. The number after the last is the open one's.
    pub fn go_to(&mut self, shelf: &Shelf, number: usize) -> Result<()> {
        let (is_backward, start) = (number < self.number(), shelf.start_of(number));
        self.number = Some(number);
        // Closing the shelf would cost a caller that reads between its appends a volume for each string.
        if start >= shelf.tail_start {
            let is_sound = number == shelf.len || crc32fast::hash(self.string(shelf)) == shelf.index[number].checksum;
            return if is_sound { Ok(()) } else { Err(shelf.stock.lock().damage_at(start)) };
        }
        let reader = match &mut self.reader {
            Some(reader) => reader,
            // With no disk, it reads every volume where that lies.
            none => none.insert(ShelfReader::new(shelf.index.clone(), shelf.stock.clone(), shelf.has_disk())?),
        };
        self.read_bytes += shelf.start_of(number + 1) - start;
        reader.shuns_window = self.read_bytes < WINDOWED_SWEEP_BYTES;
        let next = if is_backward { just_before(shelf, number) } else { number + 1..shelf.len };
        reader.get(number..number + 1, next).map(drop)
    }

    /// The string at hand.
    #[inline]
    pub fn string<'a>(&'a self, shelf: &'a Shelf) -> &'a [u8] {
        if self.number() == shelf.len {
            return &shelf.tail[shelf.sealed_tail_bytes()..];
        }
        let Range { start, end } = span(&shelf.index, &(self.number()..self.number() + 1));
        match (start.checked_sub(shelf.tail_start), &self.reader) {
            (None, Some(reader)) => reader.last_bytes((end - start) as usize),
            (offset, _) => &shelf.tail[offset.unwrap_or(0) as usize..][..(end - start) as usize],
        }
    }
}

/// A reader orders a run from its first volume on, so a run that is read backward must fit its window.
fn just_before(shelf: &Shelf, number: usize) -> Range<usize> {
    let start = bytes_before(&shelf.index, number);
    let ahead_bytes = (window_bytes(shelf.stock.lock().budget()) / 2).max(Shelf::volume_bytes(start));
    shelf.index[..number].partition_point(|sealed| sealed.end + ahead_bytes <= start)..number
}

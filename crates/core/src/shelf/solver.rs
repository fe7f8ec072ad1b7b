//! A shelf for a solver's own bulk, which takes calls in any order and refuses those that make no sense.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use super::file::window_bytes;
use super::{Disk, Shelf, ShelfReader, Shelving, Stream, bytes_before, span};
use crate::error::require;
use crate::{Budget, Result};

/// A list of arrays that never change, numbered from 0. They leave memory for the disk when the budget is short.
///
/// It is what C, C++ and Python call a shelf. [Declare](crate::Declared::new) it, or else [save](Self::save) it at each
/// of the solver's own safe points.
pub struct SolverShelf {
    pub(crate) arrays: Shelf,
    /// The name of its elements' type. It comes back only as that.
    pub(crate) element: String,
    budget: Budget,
    disk: Option<Disk>,
    /// It is made at the first read, and lasts until the next array is added.
    reading: Mutex<Option<Reading>>,
}

struct Reading {
    reader: ShelfReader,
    last_number: usize,
}

impl SolverShelf {
    pub(crate) fn empty(budget: &Budget, disk: Option<Disk>, stream: Option<Stream>, element: &str) -> Self {
        let arrays = Shelf::empty(budget, disk.clone(), stream, "the solver's shelf", Shelving::Lasting);
        Self { arrays, element: element.to_owned(), budget: budget.clone(), disk, reading: Mutex::default() }
    }

    /// An empty one of the same kind, over another stream.
    pub(crate) fn like(&self, stream: Option<Stream>) -> Self {
        Self::empty(&self.budget, self.disk.clone(), stream, &self.element)
    }

    /// How many arrays it has.
    pub fn len(&self) -> usize {
        self.arrays.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.arrays.is_empty()
    }

    /// Adds a copy of an array, which may be empty. A failure leaves the shelf as it was.
    pub fn append(&mut self, array: &[u8]) -> Result<()> {
        self.reading = Mutex::default();
        let len = self.len();
        let outcome = self.arrays.open().extend_from_slice(array).and_then(|()| self.arrays.seal());
        outcome.inspect_err(|_| self.arrays.truncate(len))
    }

    /// Keeps the first so many arrays, and frees the memory and the disk of the rest.
    pub fn truncate(&mut self, len: usize) -> Result<()> {
        require!(len <= self.len(), "the shelf cannot keep {len} arrays, since it has only {}", self.len());
        self.arrays.truncate(len);
        Ok(())
    }

    /// The size of an array.
    pub fn bytes_of(&self, number: usize) -> Result<usize> {
        self.span_of(number).map(|bytes| (bytes.end - bytes.start) as usize)
    }

    fn span_of(&self, number: usize) -> Result<Range<u64>> {
        require!(number < self.len(), "the shelf has no array {number}, since it has only {}", self.len());
        Ok(span(self.arrays.index(), &(number..number + 1)))
    }

    /// Copies an array. The disk reads ahead in the direction from the last array that was read to this one.
    pub fn read(&self, number: usize, into: &mut [u8]) -> Result<()> {
        let (shelf, bytes) = (&self.arrays, self.span_of(number)?);
        let len = (bytes.end - bytes.start) as usize;
        require!(into.len() == len, "array {number} of the shelf has {len} bytes, not {}", into.len());
        // Closing the shelf would cost a solver that reads between its appends a volume for each array.
        if let Some(start) = bytes.start.checked_sub(shelf.tail_start) {
            into.copy_from_slice(&shelf.tail[start as usize..][..len]);
            let is_sound = crc32fast::hash(into) == shelf.index[number].checksum;
            return if is_sound { Ok(()) } else { Err(shelf.stock.lock().damage_at(bytes.start)) };
        }
        let mut reading = self.reading.lock().unwrap_or_else(PoisonError::into_inner);
        let Reading { reader, last_number } = match &mut *reading {
            Some(reading) => reading,
            none => {
                let reader = ShelfReader::new(shelf.index.clone(), shelf.stock.clone())?;
                none.insert(Reading { reader, last_number: self.len() })
            }
        };
        let is_backward = number < std::mem::replace(last_number, number);
        let next = if is_backward { self.just_before(number) } else { number + 1..self.len() };
        into.copy_from_slice(reader.get(number..number + 1, next)?);
        Ok(())
    }

    /// A reader orders a run from its first volume on, so a run that is read backward must fit its window.
    fn just_before(&self, number: usize) -> Range<usize> {
        let index = self.arrays.index();
        let start = bytes_before(index, number);
        let ahead_bytes = (window_bytes(&self.budget) / 2).max(Shelf::volume_bytes(start));
        index[..number].partition_point(|sealed| sealed.end + ahead_bytes <= start)..number
    }
}

//! A shelf for a solver's own bulk, which takes calls in any order and refuses those that make no sense.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use super::{Disk, Shelf, Shelving, Stream, Sweep, span};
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
    /// It lasts until the shelf changes.
    reading: Mutex<Sweep>,
}

impl SolverShelf {
    pub(crate) fn empty(budget: &Budget, disk: Option<Disk>, stream: Option<Stream>, element: &str) -> Self {
        let arrays = Shelf::empty(budget, disk, stream, "the solver's shelf", Shelving::Lasting);
        Self { arrays, element: element.to_owned(), budget: budget.clone(), reading: Mutex::default() }
    }

    /// An empty one of the same kind, over another stream.
    pub(crate) fn like(&self, stream: Option<Stream>) -> Self {
        Self::empty(&self.budget, self.arrays.disk.clone(), stream, &self.element)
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
        self.reading = Mutex::default();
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
        let mut sweep = self.reading.lock().unwrap_or_else(PoisonError::into_inner);
        sweep.go_to(shelf, number).map(|()| into.copy_from_slice(sweep.string(shelf)))
    }
}

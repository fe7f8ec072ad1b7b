//! What the shelf of the retained layers needs beyond any other. It is never closed, cuts hold its open string too, and it
//! can forget its first strings.

use std::sync::Arc;

use super::{Disk, Sealed, Shelf, Shelving, Stream, bytes_before};
use crate::{Budget, Result};

impl Shelf {
    pub(crate) fn for_layers(budget: &Budget, disk: Option<Disk>, stream: Option<Stream>) -> Self {
        Self::empty(budget, disk, stream, "the retained layers", Shelving::Revisited)
    }

    /// An empty one of the same kind, with a stream of its own.
    pub(crate) fn successor(&self) -> Self {
        let stock = self.stock.lock();
        Self::for_layers(stock.budget(), self.disk.clone(), stock.stream.as_ref().map(Stream::successor))
    }

    /// The bytes before a string, which may be the open one.
    pub(crate) fn start_of(&self, string: usize) -> u64 {
        bytes_before(&self.index, string)
    }

    /// What its strings and its index would take in memory.
    pub(crate) fn held_bytes(&self) -> u64 {
        self.stock.lock().paged_bytes() + self.tail.charged_bytes() + size_of_val(self.index()) as u64
    }

    /// Gives an empty shelf a first string of so many bytes, which is forgotten.
    pub(crate) fn start_after(&mut self, bytes: u64) -> Result<()> {
        Arc::get_mut(&mut self.index).expect("it has no reader").push(Sealed { end: bytes, checksum: 0 })?;
        (self.len, self.tail_start) = (1, bytes);
        self.stock.lock().start_after(bytes);
        Ok(())
    }

    /// Frees the volumes that have only strings before this one. Those keep their numbers, and must not be read.
    pub(crate) fn forget_before(&mut self, string: usize) {
        self.stock.lock().forget_before(self.start_of(string));
    }

    /// Empties its stream, if it is wholly in memory. Returns that stream's name if so.
    pub(crate) fn leave_disk(&self) -> Option<String> {
        self.stock.lock().leave_disk();
        self.unsaved().filter(|edit| edit.keep.is_empty()).map(|edit| edit.stream)
    }
}

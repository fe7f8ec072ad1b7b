//! Shelves in a cut. Each has a stream of its own, and a cut adds only what the shelf has not deposited there.

use super::{Commits, Save, Saved};
use crate::error::require;
use crate::shelf::{Sealed, Shelf, SolverShelf, Stream};
use crate::{Error, Result};

/// With a shelf's name, the region that names its stream. That name depends on where the job has been resumed.
pub(super) const STREAM_OF: &str = "stream of ";

impl Shelf {
    /// Adds the sealed strings to a cut, which writes only those that the disk lacks.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.save_as(self.name, save);
    }

    fn save_as<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(&format!("index of {name}"), self.index());
        save.value(&format!("volumes of {name}"), &self.volume_ends());
        save.value(&format!("{STREAM_OF}{name}"), &self.unsaved().map(|edit| edit.stream).unwrap_or_default());
        save.shelves.push(self);
    }
}

impl SolverShelf {
    /// Adds it to a cut, under one name only. The cut writes only the arrays that the disk lacks.
    pub fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, self.element.as_bytes());
        self.arrays.save_as(name, save);
    }

    /// Replaces it with the shelf that was saved under this name, which may be asked for once. In a new job that is empty.
    pub fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        let element = saved.array::<u8>(name)?;
        if !saved.has(name)? {
            return self.truncate(0);
        }
        require!(saved.has(&format!("{STREAM_OF}{name}"))?, "{name:?} was saved, but not as a shelf");
        let (was, is) = (String::from_utf8_lossy(&element), &self.element);
        require!(was == *is, "the shelf {name:?} was saved with elements of {was}, and cannot come back with {is}");
        let arrays = saved.commits.restore_shelf(name, |stream| self.like(stream).arrays)?;
        *self = self.like(None);
        self.arrays = arrays;
        Ok(())
    }

    /// How many arrays the shelf of this name has in a commit.
    pub(crate) fn saved_len(name: &str, saved: &mut Saved<'_>) -> Result<u64> {
        saved.len::<Sealed>(&format!("index of {name}"))
    }
}

impl Save<'_> {
    pub(super) fn shelved_bytes(&self) -> u64 {
        self.shelves.iter().map(|shelf| shelf.saved_bytes()).sum()
    }

    pub(super) fn unsaved_shelved_bytes(&self) -> u64 {
        self.shelves.iter().filter_map(|shelf| shelf.unsaved()).map(|edit| edit.append_bytes).sum()
    }
}

impl Commits {
    pub(crate) fn new_shelf_stream(&self) -> Option<Stream> {
        self.depot.as_ref().map(|depot| depot.new_stream())
    }

    /// `empty` makes the shelf, given its stream.
    pub(crate) fn restore_shelf(&mut self, name: &str, empty: impl FnOnce(Option<Stream>) -> Shelf) -> Result<Shelf> {
        let (depot, mut saved) = (self.depot.clone(), self.saved());
        let index = saved.array(&format!("index of {name}"))?;
        let volume_ends: Vec<u64> = saved.value(&format!("volumes of {name}"))?.unwrap_or_default();
        let Some(stream) = saved.value::<String>(&format!("{STREAM_OF}{name}"))? else {
            return Ok(empty(self.new_shelf_stream()));
        };
        let (bytes, twice) = (saved.stream_len(&stream), || Error::Usage(format!("{name:?} is restored twice")));
        let mut shelf = empty(depot.map(|depot| depot.restored_stream(stream, bytes).ok_or_else(twice)).transpose()?);
        shelf.refill(index, &volume_ends).map(|()| shelf)
    }
}

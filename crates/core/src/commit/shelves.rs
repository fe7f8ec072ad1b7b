//! Shelves in a cut. Each has a stream of its own, and a cut adds only what the shelf has not deposited there.

use super::{Commits, Save};
use crate::Result;
use crate::shelf::{Shelf, Stream};

impl Shelf {
    /// Adds the sealed strings to a cut, which writes only those that the disk lacks.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite(&format!("index of {}", self.name), self.index());
        save.value(&format!("volumes of {}", self.name), &self.volume_ends());
        save.value(&format!("stream of {}", self.name), &self.unsaved().map(|edit| edit.stream).unwrap_or_default());
        save.shelves.push(self);
    }
}

impl Save<'_> {
    pub(super) fn shelved_bytes(&self) -> u64 {
        self.shelves.iter().map(|shelf| shelf.bytes()).sum()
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
        let Some(stream) = saved.value::<String>(&format!("stream of {name}"))? else {
            return Ok(empty(self.new_shelf_stream()));
        };
        let mut shelf = empty(depot.map(|depot| depot.stream(stream.clone(), saved.stream_len(&stream))));
        shelf.refill(index, &volume_ends).map(|()| shelf)
    }
}

//! Shelves in a cut. Each is a region whose new bytes are copied to the agent, from memory or from the shelf's file.

use hashferry_control::Edit;

use super::contents::Contents;
use super::image::Stored;
use super::{Commits, Save, region_stream};
use crate::Result;
use crate::shelf::Shelf;

/// A shelf, by its stream.
pub(super) type NamedShelf<'a> = (String, &'a Shelf);

impl Shelf {
    /// Adds the sealed strings to a cut, which writes only those that the last cut lacks.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite(&format!("index of {}", self.name), self.index());
        save.value(&format!("volumes of {}", self.name), &self.volume_ends());
        save.shelves.push((region_stream(self.name), self));
    }
}

impl Save<'_> {
    pub(super) fn shelved_bytes(&self) -> u64 {
        self.shelves.iter().map(|(_, shelf)| shelf.bytes()).sum()
    }
}

impl Commits {
    pub(crate) fn restore_shelf(&mut self, shelf: &mut Shelf) -> Result<()> {
        let (mut saved, name) = (self.saved(), shelf.name);
        let index = saved.array(&format!("index of {name}"))?;
        let volume_ends: Vec<u64> = saved.value(&format!("volumes of {name}"))?.unwrap_or_default();
        shelf.refill(index, &volume_ends, |first, into| saved.read_into(name, first, into))?;
        self.seal_restored(name, shelf.seal);
        shelf.mark_saved();
        Ok(())
    }

    /// What the next cut keeps of the shelf's stream, and what it adds.
    pub(super) fn shelf_edit(&self, (stream, shelf): &NamedShelf<'_>) -> Edit {
        let is_same = self.regions.get(stream).is_some_and(|stored| stored.holds(Some(shelf.seal)));
        let kept_bytes = if is_same { shelf.saved_bytes() } else { 0 };
        Edit { stream: stream.clone(), keep: 0..kept_bytes, append_bytes: shelf.bytes() - kept_bytes }
    }
}

impl Stored {
    pub(super) fn of_shelf(shelf: &Shelf) -> Self {
        let (contents, seal) = (Contents::array_of::<u8>(), Some(shelf.seal));
        Self { contents, checksums: Vec::new(), is_settled: false, was_read: false, seal }
    }
}

//! Shelves in a cut. Each has a stream of its own, and a cut adds only what the shelf has not deposited there.

use super::{Commits, Save, Saved, region_name, region_stream};
use crate::error::require;
use crate::round::Rounds;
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

/// The name of a solver's shelf with arrays, among the streams of a commit that are not empty. Only a solver's shelf has
/// a region of its bare name, which names its element.
fn filled_shelf(streams: &[(String, u64)]) -> Option<&str> {
    let has = |region: &str| streams.iter().any(|(stream, _)| *stream == region_stream(region));
    let mut shelves = streams.iter().filter_map(|(stream, _)| region_name(stream).strip_prefix(STREAM_OF));
    shelves.find(|name| has(name) && has(&format!("index of {name}")))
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

    /// No call reads an old rank's shelf, so a solver that goes on after a resize would lose it. Declared shelves
    /// refuse for themselves. All ranks must call it.
    pub(crate) fn check_no_shelf_is_lost(&mut self, rounds: &mut Rounds) -> Result<()> {
        let Some((old_size, shares)) = self.inherited.as_ref().filter(|_| !self.has_steps) else { return Ok(()) };
        let filled = shares.iter().find_map(|(_, share)| filled_shelf(&share.streams)).map(str::to_owned);
        let accepts_loss = self.agent.as_ref().is_some_and(|agent| agent.accepts_loss);
        let mut first = [filled.as_ref().map_or(u32::MAX, |_| self.rank), u32::from(!accepts_loss)];
        rounds.all_reduce(&mut first, u32::min)?;
        let ([rank, must_keep], mut name) = (first, filled.unwrap_or_default().into_bytes());
        if rank == u32::MAX {
            return Ok(());
        }
        let mut length = [if rank == self.rank { name.len() as u32 } else { 0 }];
        rounds.all_reduce(&mut length, u32::max)?;
        name.resize(length[0] as usize, 0);
        rounds.broadcast(rank, &mut name)?;
        let name = String::from_utf8_lossy(&name);
        if must_keep == 0 {
            return self.notify(&format!("loss is accepted, so the resize drops the arrays of the shelf {name:?}"));
        }
        Err(Error::Input(format!(
            "the shelf {name:?} holds arrays, which belong to one rank, so a resize would lose all of it. The folder is \
             unchanged. Go on with -n {old_size}, or give --accept-loss to drop the arrays"
        )))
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

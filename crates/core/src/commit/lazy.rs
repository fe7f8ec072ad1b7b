//! An array that is read back as it is needed, so that a resumed rank gets to its next commit without most of it.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::blocks::BLOCK_BYTES;
use super::{Commits, Save, region_stream};
use crate::Result;
use crate::error::require;
use crate::memory::{Budget, Buffer, Element, Seal};

/// A saved array that hands out only elements which it has read back. Cuts leave the others as the store has them.
///
/// A restored array is *lost* once a cut fails to [name](Self::save) it. Later cuts leave it out until it is renewed.
pub struct LazyArray<T> {
    name: &'static str,
    /// The one that it was restored from.
    stream: String,
    values: Buffer<T>,
    /// If it was restored: the seal of its region, and the bytes that are read. Those are whole blocks, since a cut takes
    /// the checksums of such.
    restored: Option<(Seal, Range<usize>)>,
}

impl<T: Element> LazyArray<T> {
    /// Commits know it by its `name`.
    pub fn zeroed(budget: &Budget, name: &'static str, len: usize) -> Result<Self> {
        const { assert!(BLOCK_BYTES.is_multiple_of(size_of::<T>()), "no element may straddle two blocks") };
        Ok(Self { name, stream: String::new(), values: Buffer::zeroed(budget, len)?, restored: None })
    }

    /// Makes it the array of the last commit, and reads none of that. Call it before the first safe point.
    pub fn restore(&mut self, commits: &mut Commits) -> Result<()> {
        self.values.set_len(commits.saved().len::<T>(self.name)? as usize)?;
        self.stream = commits.scoped_stream(self.name);
        commits.seal_restored(self.name, self.restored.insert((Seal::new(), 0..0)).0);
        Ok(())
    }

    /// Starts afresh with so many elements, which may hold anything.
    pub fn renew(&mut self, len: usize) -> Result<&mut [T]> {
        self.values.set_len(len)?;
        self.restored = None;
        Ok(&mut self.values)
    }

    /// Empties it, and returns how much it has charged.
    pub fn release(&mut self) -> u64 {
        let bytes = self.values.charged_bytes();
        self.values.release();
        self.restored = None;
        bytes
    }

    /// Whether the part that is unread has gone.
    pub fn is_lost(&self, commits: &Commits) -> bool {
        self.restored.as_ref().is_some_and(|(seal, _)| !commits.holds(&self.stream, *seal))
    }

    /// Some of its elements. What it has read always has no gaps, so stay near that.
    #[inline]
    pub fn get_mut(&mut self, commits: &mut Commits, wanted: Range<usize>) -> Result<&mut [T]> {
        if self.restored.is_some() && !wanted.is_empty() {
            self.read(commits, wanted.clone())?;
        }
        Ok(&mut self.values[wanted])
    }

    #[cold]
    fn read(&mut self, commits: &mut Commits, wanted: Range<usize>) -> Result<()> {
        require!(!self.is_lost(commits), "a cut has dropped the region {:?} before it was read", self.name);
        let Some((_, read)) = &mut self.restored else { return Ok(()) };
        let (bytes, [start, end]) =
            (self.values.as_mut_bytes(), [wanted.start, wanted.end].map(|at| at * size_of::<T>()));
        let (start, end) = (start / BLOCK_BYTES * BLOCK_BYTES, end.next_multiple_of(BLOCK_BYTES).min(bytes.len()));
        let old = if read.start == read.end { end..end } else { read.clone() };
        let new = start.min(old.start)..end.max(old.end);
        for gap in [new.start..old.start, old.end..new.end] {
            commits.saved().read_stream(&self.stream, gap.start as u64, &mut bytes[gap])?;
        }
        *read = new;
        Ok(())
    }

    /// Adds it to a cut.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        let Some((seal, read)) = &self.restored else {
            save.rewrite(self.name, &self.values);
            return;
        };
        save.lazy.push((region_stream(self.name), *seal));
        save.sealed(self.name, &self.values, Some(*seal), read.start / size_of::<T>()..read.end / size_of::<T>());
    }
}

impl Commits {
    fn holds(&self, stream: &str, seal: Seal) -> bool {
        self.regions.get(stream).is_some_and(|stored| stored.holds(Some(seal)))
    }

    /// What was never read of such an array must not pass for its contents.
    pub(super) fn leave_out_lost_regions(&self, save: &mut Save<'_>) {
        for (lost, _) in save.lazy.iter().filter(|(stream, seal)| !self.holds(stream, *seal)) {
            save.regions.retain(|(stream, _)| stream != lost);
        }
    }
}

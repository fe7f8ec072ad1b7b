//! An array that is read back as it is needed, so that a resumed rank gets to its next commit without most of it.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::blocks::BLOCK_BYTES;
use super::{Commits, Save, region_stream};
use crate::Result;
use crate::error::require;
use crate::memory::{Plain, Seal};

/// Knows which part of a saved array has been read back. Cuts leave the rest as the store has it.
///
/// The region is *lost* once a cut fails to [name](Save::lazy) it. Later cuts then leave it out.
pub struct LazyRegion {
    name: &'static str,
    seal: Seal,
    /// In bytes. It has whole blocks, since a cut takes the checksums of those.
    read: Range<usize>,
    /// The elements that may have changed.
    touched: Range<usize>,
}

/// The least range that covers both.
fn hull(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    match (one.is_empty(), other.is_empty()) {
        (_, true) => one.clone(),
        (true, false) => other.clone(),
        (false, false) => one.start.min(other.start)..one.end.max(other.end),
    }
}

impl LazyRegion {
    /// For an array of the last commit, of which nothing is read yet. Call it before the first safe point.
    pub fn new(commits: &mut Commits, name: &'static str) -> Self {
        let seal = Seal::new();
        commits.seal_restored(name, seal);
        Self { name, seal, read: 0..0, touched: 0..0 }
    }

    /// Whether the part that is unread has gone.
    pub fn is_lost(&self, commits: &Commits) -> bool {
        !commits.holds(&region_stream(self.name), self.seal)
    }

    /// Readies some elements for reading. `values` is as long as the saved array.
    pub fn read<T: Plain>(&mut self, commits: &mut Commits, values: &mut [T], wanted: Range<usize>) -> Result<()> {
        require!(!self.is_lost(commits), "a cut has dropped the region {:?} before it was read", self.name);
        if wanted.is_empty() {
            return Ok(());
        }
        let (bytes, [start, end]) = (values.as_mut_bytes(), [wanted.start, wanted.end].map(|at| at * size_of::<T>()));
        let blocks = start / BLOCK_BYTES * BLOCK_BYTES..end.next_multiple_of(BLOCK_BYTES).min(bytes.len());
        let new = hull(&self.read, &blocks);
        let old = if self.read.is_empty() { new.end..new.end } else { self.read.clone() };
        for gap in [new.start..old.start, old.end..new.end] {
            commits.saved().read_stream(&region_stream(self.name), gap.start as u64, &mut bytes[gap])?;
        }
        self.read = new;
        Ok(())
    }

    /// Readies some elements for writing too.
    pub fn touch<T: Plain>(&mut self, commits: &mut Commits, values: &mut [T], wanted: Range<usize>) -> Result<()> {
        self.read(commits, values, wanted.clone()).map(|()| self.touched = hull(&self.touched, &wanted))
    }
}

impl<'a> Save<'a> {
    /// Like [`rewrite`](Self::rewrite), for an array that may be only partly read.
    pub fn lazy<T: Plain>(&mut self, region: &LazyRegion, values: &'a [T]) -> &mut Self {
        self.lazy.push((region_stream(region.name), region.seal));
        self.sealed(region.name, values, Some(region.seal), region.touched.clone())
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

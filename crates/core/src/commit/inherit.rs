//! Carrying on at another P, from the last image of the old ranks.

use std::ops::Range;

use hashferry_control::Resume;

use super::by_stream::ByStream;
use super::image::WorldImage;
use super::saved::{Saved, Source};
use super::shelves::STREAM_OF;
use super::{Commits, region_stream};
use crate::layer::Handles;
use crate::layers::Whereabouts;
use crate::round::Rounds;
use crate::shelf::{OldArray, OldShelf};
use crate::{Buffer, Element, Error, Result};

impl Commits {
    pub(crate) fn inherited_size(&self) -> Option<u32> {
        self.inherited.as_ref().map(|(size, _)| *size)
    }

    /// For a solver that has resumed a provisional cut.
    pub(crate) fn take_up_old_ranks(&mut self) -> Result<()> {
        let gone = || Error::Malformed("the cut of an unfinished resize has no old commit beside it".to_owned());
        self.inherited = Some(self.old_ranks_beside.take().ok_or_else(gone)?);
        Ok(())
    }

    pub(crate) fn inherited_ranks(&self) -> Vec<u32> {
        self.shares().map(|(rank, _)| *rank).collect()
    }

    pub(crate) fn inherited(&mut self, old_rank: u32) -> Result<Saved<'_>> {
        let Some((_, share)) = self.shares().find(|(rank, _)| *rank == old_rank) else {
            return Err(Error::Usage(format!("rank {} has not inherited from old rank {old_rank}", self.rank)));
        };
        let streams = ByStream(share.streams.clone());
        let source = |regions| Source::OldRank { rank: old_rank, streams: streams.clone(), regions };
        let image = Saved { commits: self, source: source(ByStream(Vec::new())) }.world_image()?;
        Ok(Saved { commits: self, source: source(image.regions) })
    }

    /// After a resize to more ranks, the old one with this rank's number. A rank that was added finds no region.
    pub fn own_old_rank(&mut self) -> Result<Saved<'_>> {
        if self.shares().any(|(rank, _)| *rank == self.rank) {
            return self.inherited(self.rank);
        }
        Ok(Saved { commits: self, source: Source::Nothing })
    }

    /// The handles of an old rank, and the stream and the bytes that have its records. None if there was no such rank.
    pub(crate) fn inherited_layers(&mut self, rank: u32) -> Result<(Handles, String, Range<u64>)> {
        if !self.inherited_ranks().contains(&rank) {
            return Ok(Default::default());
        }
        let mut old = self.inherited(rank)?;
        let WorldImage { counters, layers: Whereabouts { stream, start }, .. } = old.world_image()?;
        let end = old.stream_len(&stream).max(start);
        Ok((counters.handles, stream, start..end))
    }

    /// The layers that the old ranks had, and their radix. All ranks must call it.
    pub(crate) fn inherited_handles_and_radix(&mut self, rounds: &mut Rounds) -> Result<(Handles, u32)> {
        let image = (self.rank == 0).then(|| self.inherited(0)?.world_image()).transpose()?;
        rounds.broadcast_value(&image.map(|image| (image.counters.handles, image.counters.radix)).unwrap_or_default())
    }

    fn shares(&self) -> impl Iterator<Item = &(u32, Resume)> {
        self.inherited.iter().flat_map(|(_, shares)| shares)
    }
}

impl Saved<'_> {
    /// An old rank's array, to be read in pieces before the first safe point. It is empty if there is none.
    #[doc(hidden)]
    pub fn old_array<T: Element>(&mut self, name: &str) -> Result<OldArray> {
        if self.has(name)? {
            self.len::<T>(name)?;
        }
        Ok(self.old_stream(region_stream(name)))
    }

    /// The same for a shelf.
    #[doc(hidden)]
    pub fn old_shelf(&mut self, name: &str) -> Result<OldShelf> {
        let stream = self.optional_value(&format!("{STREAM_OF}{name}"))?.unwrap_or_default();
        let index = self.array_or_empty(&format!("index of {name}"))?;
        Ok(OldShelf::new(self.old_stream(stream), index, Buffer::new(&self.commits.budget)))
    }

    fn old_stream(&self, stream: String) -> OldArray {
        let Source::OldRank { rank, .. } = self.source else { return OldArray { source: None, bytes: 0 } };
        OldArray {
            bytes: self.stream_len(&stream),
            source: self.commits.agent.clone().map(|agent| (agent, rank, stream)),
        }
    }
}

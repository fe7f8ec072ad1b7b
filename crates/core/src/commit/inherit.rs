//! Carrying on at another P, from the last image of the old ranks.

use hashferry_control::Resume;
use serde::de::DeserializeOwned;

use super::LAYERS_STREAM;
use super::by_stream::ByStream;
use super::saved::{Saved, Source};
use crate::layer::Handles;
use crate::memory::{Buffer, Plain};
use crate::{Error, Result, World};

impl World {
    /// The old P, if the job was launched with `--resize` and has not committed at the new one yet.
    ///
    /// The world is then not [resumed](Self::is_resumed), so a solver that ignores this starts afresh. One that wants
    /// its state reads the old ranks' regions before its first safe point, sends them to their new owners in
    /// rounds, and calls [`split_inherited_layers`](Self::split_inherited_layers) or builds its layers again.
    pub fn inherited_size(&self) -> Option<u32> {
        self.commits.inherited.as_ref().map(|(size, _)| *size)
    }

    /// The old ranks whose state this rank can read. Each is read by one rank, and old rank 0 by rank 0.
    pub fn inherited_ranks(&self) -> Vec<u32> {
        self.shares().map(|(rank, _)| *rank).collect()
    }

    /// The regions of one of the [`inherited_ranks`](Self::inherited_ranks), before the first safe point.
    pub fn inherited(&mut self, old_rank: u32) -> Result<Saved<'_>> {
        let Some((_, share)) = self.shares().find(|(rank, _)| *rank == old_rank) else {
            return Err(Error::Usage(format!("rank {} has not inherited from old rank {old_rank}", self.rank())));
        };
        let streams = ByStream(share.streams.clone());
        let source = |regions| Source::OldRank { rank: old_rank, streams: streams.clone(), regions };
        let image = Saved { world: self, source: source(ByStream(Vec::new())) }.world_image()?;
        Ok(Saved { world: self, source: source(image.regions) })
    }

    /// Short for [`Saved::array`] of an [old rank](Self::inherited).
    pub fn restore_inherited<T: Plain>(&mut self, old_rank: u32, name: &str) -> Result<Buffer<T>> {
        self.inherited(old_rank)?.array(name)
    }

    /// Short for [`Saved::value`] of an [old rank](Self::inherited).
    pub fn restore_inherited_value<T: DeserializeOwned>(&mut self, old_rank: u32, name: &str) -> Result<Option<T>> {
        self.inherited(old_rank)?.value(name)
    }

    /// The handles of the old rank with this rank's number, and the bytes of its arena. None if there was no such rank.
    pub(crate) fn inherited_layers(&mut self) -> Result<(Handles, u64)> {
        let rank = self.rank();
        if !self.inherited_ranks().contains(&rank) {
            return Ok(Default::default());
        }
        let mut old = self.inherited(rank)?;
        Ok((old.world_image()?.counters.handles, old.stream_len(LAYERS_STREAM)))
    }

    /// The layers that the old ranks had, and their radix. All ranks must call it.
    pub(crate) fn inherited_handles_and_radix(&mut self) -> Result<(Handles, u32)> {
        let image = (self.rank() == 0).then(|| self.inherited(0)?.world_image()).transpose()?;
        self.broadcast_value(&image.map(|image| (image.counters.handles, image.counters.radix)).unwrap_or_default())
    }

    /// Part of an old rank's arena, from [`inherited_layers`](Self::inherited_layers).
    pub(crate) fn read_inherited_layers(&mut self, from: u64, into: &mut [u8]) -> Result<()> {
        self.inherited(self.rank())?.read_stream(LAYERS_STREAM, from, into)
    }

    fn shares(&self) -> impl Iterator<Item = &(u32, Resume)> {
        self.commits.inherited.iter().flat_map(|(_, shares)| shares)
    }
}

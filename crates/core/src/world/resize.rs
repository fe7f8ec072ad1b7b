//! The calls that bring the old ranks' regions and layers to another P.

use crate::error::require;
use crate::layer::{StoredLayers, split_all};
use crate::{Buffer, Element, Home, Layer, Result, RoundKind, Saved, World};

impl World {
    /// Retains the old ranks' layers anew, under the same handles, after `--resize` to more processes. All ranks
    /// must call it, before they retain anything.
    ///
    /// `homes` is indexed by the slots of the old rank with this rank's number, and is empty on the added ranks.
    /// Sources come out in order of slot. An old rank's layers are read one at a time. Waves cannot be split, and must
    /// be built again.
    pub fn split_inherited_layers(&mut self, homes: &[Home], kind_of: impl Fn(Layer) -> RoundKind) -> Result<()> {
        let old_size = self.inherited_size().unwrap_or(u32::MAX);
        require!(old_size <= self.size(), "layers can be split only after a resize to more processes");
        self.all_or_fail("the splitting of layers", |Self { rounds, layers, commits, state, .. }| {
            let rank = rounds.rank();
            let (handles, stream, bytes) = commits.inherited_layers(rank)?;
            let mut read = |from, into: &mut [u8]| commits.inherited(rank)?.read_stream(&stream, from, into);
            let old = StoredLayers::new(&rounds.budget, handles, bytes, &mut read);
            let next = split_all(rounds, (old_size, old), homes, kind_of, &mut |layer, write| {
                layers.arena.skip_to(layer);
                layers.arena.append(write)
            })?;
            layers.arena.skip_to(next);
            (commits.has_moved_layers, state.lacks_layers) = (true, false);
            Ok(())
        })
    }

    /// The old P, if the job was launched with `--resize` and has not committed at the new one yet.
    ///
    /// The world is then not [resumed](Self::is_resumed), and a solver that ignores this is refused. One that wants
    /// its state reads the old ranks' regions before its first safe point, sends them to their new owners in
    /// rounds, and calls [`split_inherited_layers`](Self::split_inherited_layers) or builds its layers again.
    pub fn inherited_size(&self) -> Option<u32> {
        self.commits.inherited_size()
    }

    /// The old ranks whose state this rank can read. Each is read by one rank, and old rank 0 by rank 0.
    pub fn inherited_ranks(&self) -> Vec<u32> {
        self.commits.inherited_ranks()
    }

    /// The regions of one of the [`inherited_ranks`](Self::inherited_ranks), before the first safe point.
    pub fn inherited(&mut self, old_rank: u32) -> Result<Saved<'_>> {
        self.commits.inherited(old_rank)
    }

    /// Short for [`Saved::array`] of an [old rank](Self::inherited).
    pub fn restore_inherited<T: Element>(&mut self, old_rank: u32, name: &str) -> Result<Buffer<T>> {
        self.inherited(old_rank)?.array(name)
    }

    /// After a resize, puts a line into the log that goes on from "kept", such as "3 results; the build starts again".
    /// Only rank 0's first counts. Without one, the log names the regions that rank 0 has read.
    pub fn report_kept(&mut self, what: &str) -> Result<()> {
        self.commits.report_kept(what)
    }
}

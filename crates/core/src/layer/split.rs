//! Splitting the layers of a smaller job among the ranks of a larger one.
//!
//! Old rank `r` is read by new rank `r`, so an old layer can still be replayed as it is. That tells each source
//! where its target lives now. The entry then goes to the source's new owner, who sends it in a new round.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::old_layers::OldLayers;
use super::{Ends, Layer, OpenLayer, record};
use crate::error::require;
use crate::memory::Buffer;
use crate::{Arrivals, Combine, Records, Result, RoundKind, Route, World};

/// Where a key lives at the new P.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Home {
    /// Its owner hash.
    pub hash: u32,
    /// Its slot there.
    pub slot: u32,
}

/// The new home's hash and slot, and the tag.
type End = [u32; 3];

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
        self.all_or_fail("the splitting of layers", |world| world.split_all(old_size, homes, kind_of))
    }

    fn split_all(&mut self, old_size: u32, homes: &[Home], kind_of: impl Fn(Layer) -> RoundKind) -> Result<()> {
        let mut old = OldLayers::open(self)?;
        let handles = self.broadcast_value(&old.handles)?;
        let (mut open, mut notes) = (OpenLayer::new(self), Vec::new());
        for layer in handles.clone().into_live() {
            open.unpack(old.record(self, layer)?, old_size, &mut notes)?;
            super::check_is_no_wave(layer, &notes)?;
            // The added ranks hold nothing of the layer, but a spread needs them all.
            let spreads = self.broadcast_value(&open.route.spreads())?;
            if self.rank() >= old_size {
                open.route.attend(&spreads)?;
            }
            self.arena.skip_to(layer);
            self.split(&open, homes, kind_of(layer))?;
        }
        self.arena.skip_to(handles.next());
        (self.commits.has_moved_layers, self.state.lacks_layers) = (true, false);
        Ok(())
    }

    /// The entries that all ranks send in the layers from `first` on, which is the same at any P.
    pub(crate) fn count_sources(&mut self, first: Layer) -> Result<u64> {
        let (mut route, mut sources) = (Route::new(self.rank(), &self.budget), [0]);
        for (_, bytes) in self.arena.records().filter(|(layer, _)| *layer >= first) {
            record::read(bytes, self.size(), &mut route, &mut Vec::new())?;
            sources[0] += route.sent() as u64;
        }
        self.all_reduce(&mut sources, u64::wrapping_add).map(|()| sources[0])
    }

    fn split(&mut self, open: &OpenLayer, homes: &[Home], kind: RoundKind) -> Result<Layer> {
        let budget = self.budget.clone();
        let ends = |slots: &[u32], tags: &[u32]| {
            require!(slots.iter().all(|&slot| (slot as usize) < homes.len()), "a layer has a slot without a new home");
            let end = |(&slot, &tag): (&u32, &u32)| [homes[slot as usize].hash, homes[slot as usize].slot, tag];
            Buffer::<End>::collect(&budget, slots.iter().zip(tags).map(end))
        };
        let mut targets = Buffer::new(&budget);
        self.backward(&open.route, 1, &ends(&open.target_slots, &open.target_tags)?, &mut targets)?;
        let sources = ends(&open.source_slots, &open.source_tags)?;
        let leaving =
            Buffer::collect(&budget, sources.iter().zip(targets.iter()).map(|(source, target)| [*source, *target]))?;
        let hashes = Buffer::collect(&budget, sources.iter().map(|source| source[0]))?;
        let mut entries = Buffer::<[End; 2]>::new(&budget);
        self.open_round(Records::fixed(&hashes, &leaving, 1), Combine::No, |new| {
            entries.extend_from_slice(new.elements())
        })?;
        entries.sort_unstable_by_key(|&[source, target]| (source[1], source[2], target));

        let column = |end: usize, field: usize| Buffer::collect(&budget, entries.iter().map(|entry| entry[end][field]));
        let (hashes, slots, tags) = (column(1, 0)?, column(1, 1)?, column(1, 2)?);
        let (mut target_slots, mut target_tags) = (Buffer::new(&budget), Buffer::new(&budget));
        let receive = |arrivals: Arrivals<'_>| {
            target_tags.extend_from_slice(arrivals.tags())?;
            target_slots.extend_from_slice(arrivals.elements())
        };
        // Equal slots of different ranks differ in their hashes, which combining compares too.
        let route = self.round(kind, Records::tagged(&hashes, &slots, 1, &tags), receive)?;
        let (slots, tags) = (column(0, 1)?, column(0, 2)?);
        self.retain(&route, Ends { slots: &slots, tags: &tags }, Ends { slots: &target_slots, tags: &target_tags })
    }
}

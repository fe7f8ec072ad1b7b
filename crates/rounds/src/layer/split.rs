//! Splitting the layers of a smaller job among the ranks of a larger one.
//!
//! Old rank `r` is read by new rank `r`, so an old layer can still be replayed as it is. That tells each source
//! where its target lives now. The entry then goes to the source's new owner, who sends it in a new round.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::old_layers::OldLayers;
use super::{Ends, Layer, Layers, Notes, OpenLayer};
use crate::error::require;
use crate::memory::Buffer;
use crate::round::Rounds;
use crate::{Arrivals, Combine, Records, Result, RoundKind};

/// Where a key lives at the new P.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Home {
    /// Its owner hash.
    pub hash: u32,
    /// Its slot there.
    pub slot: u32,
}
crate::element!(Home { hash, slot });

/// The new home's hash and slot, and the tag.
type End = [u32; 3];

impl Layers {
    /// Retains the old ranks' layers anew, under the same handles. All ranks must call it.
    pub fn split_all(
        &mut self,
        rounds: &mut Rounds,
        mut old: OldLayers<'_>,
        homes: &[Home],
        kind_of: impl Fn(Layer) -> RoundKind,
    ) -> Result<()> {
        let old_size = old.size;
        let handles = rounds.broadcast_value(&old.handles)?;
        let (mut open, mut notes) = (OpenLayer::new(rounds), Vec::new());
        for layer in handles.clone().into_live() {
            open.unpack(old.record(layer)?, old_size, &mut notes)?;
            super::check_is_no_wave(layer, &notes)?;
            // The added ranks hold nothing of the layer, but a spread needs them all.
            let spreads = rounds.broadcast_value(&open.route.spreads())?;
            if rounds.rank() >= old_size {
                open.route.attend(&spreads)?;
            }
            self.arena.skip_to(layer);
            self.split(rounds, &open, homes, kind_of(layer))?;
        }
        self.arena.skip_to(handles.next());
        Ok(())
    }

    fn split(&mut self, rounds: &mut Rounds, open: &OpenLayer, homes: &[Home], kind: RoundKind) -> Result<Layer> {
        let budget = rounds.budget.clone();
        let ends = |slots: &[u32], tags: &[u32]| {
            require!(slots.iter().all(|&slot| (slot as usize) < homes.len()), "a layer has a slot without a new home");
            let end = |(&slot, &tag): (&u32, &u32)| [homes[slot as usize].hash, homes[slot as usize].slot, tag];
            Buffer::<End>::collect(&budget, slots.iter().zip(tags).map(end))
        };
        let mut targets = Buffer::new(&budget);
        rounds.backward(&open.route, 1, &ends(&open.target_slots, &open.target_tags)?, &mut targets)?;
        let sources = ends(&open.source_slots, &open.source_tags)?;
        let leaving =
            Buffer::collect(&budget, sources.iter().zip(targets.iter()).map(|(source, target)| [*source, *target]))?;
        let hashes = Buffer::collect(&budget, sources.iter().map(|source| source[0]))?;
        let mut entries = Buffer::<[End; 2]>::new(&budget);
        rounds.open_round(Records::fixed(&hashes, &leaving, 1), Combine::No, |new| {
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
        let route = rounds.round(kind, Records::tagged(&hashes, &slots, 1, &tags), receive)?;
        let (slots, tags) = (column(0, 1)?, column(0, 2)?);
        self.retain(
            rounds,
            &route,
            Ends { slots: &slots, tags: &tags },
            Ends { slots: &target_slots, tags: &target_tags },
            Notes::default(),
        )
    }
}

//! Splitting the layers of a smaller job among the ranks of a larger one.
//!
//! Old rank `r` is read by new rank `r`, so an old layer can still be replayed as it is. That tells each source
//! where its target lives now. The entry then goes to the source's new owner, who sends it in a new round.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Ends, Layer, Notes, OpenLayer, StoredLayers, WriteRecord, retain};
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

/// Has `keep` keep the layers of `old_size` ranks anew, each under its old handle. Returns the handle that comes next.
/// All ranks must call it, with the layers of the old rank that had their number, if any.
pub fn split_all(
    rounds: &mut Rounds,
    (old_size, mut old): (u32, StoredLayers<'_>),
    homes: &[Home],
    kind_of: impl Fn(Layer) -> RoundKind,
    keep: &mut dyn FnMut(Layer, WriteRecord<'_>) -> Result<Layer>,
) -> Result<Layer> {
    let (handles, mut open) = (rounds.broadcast_value(&old.handles)?, OpenLayer::new(rounds));
    for layer in handles.clone().into_live() {
        open.unpack(layer, old.record(layer)?, old_size)?;
        // The added ranks hold nothing of the layer, but a spread needs them all.
        let spreads = rounds.broadcast_value(&open.route.spreads())?;
        if rounds.rank() >= old_size {
            open.route.attend(&spreads)?;
        }
        split(rounds, &open, homes, kind_of(layer), &mut |write| keep(layer, write))?;
    }
    Ok(handles.next())
}

fn split(
    rounds: &mut Rounds,
    open: &OpenLayer,
    homes: &[Home],
    kind: RoundKind,
    keep: &mut dyn FnMut(WriteRecord<'_>) -> Result<Layer>,
) -> Result<Layer> {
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
    let ends = [Ends { slots: &slots, tags: &tags }, Ends { slots: &target_slots, tags: &target_tags }];
    retain(rounds, &route, ends, Notes::default(), keep)
}

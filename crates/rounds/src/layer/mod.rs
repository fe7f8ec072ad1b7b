//! Layers: rounds that were retained, packed into one arena, and replayed with values only.

mod arena;
#[cfg(target_arch = "x86_64")]
mod avx2;
mod bits;
mod block;
mod cursor;
mod entries;
mod incomplete;
mod list;
mod noted;
mod old_layers;
mod opposed;
mod record;
mod replay;
mod sizes;
mod split;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::round::{Rounds, Route};

pub use self::arena::{Arena, Handles};
pub use self::cursor::{Blocks, Cursor};
pub use self::entries::Entries;
pub use self::entries::consecutive;
pub use self::incomplete::{Incomplete, IncompleteLayers, SharedIncomplete};
pub use self::noted::{NotedReplay, Notes};
pub use self::old_layers::OldLayers;
pub use self::opposed::OpposedLayers;
use self::replay::ReplayScratch;
pub use self::replay::{Replay, Suspended};
pub use self::sizes::LayerSizes;
pub use self::split::Home;
use crate::Result;
use crate::error::require;
use crate::memory::Buffer;

/// A retained round's handle, which is the same on all ranks, after a restart too.
///
/// Handles count up from 1 in the order of retaining, and none is used twice.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(transparent)]
pub struct Layer(pub u64);

/// The slots at one end of a route's entries, in the route's order, each with a tag if you like.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ends<'a> {
    /// Any numbers, which replays hand back. They pack best when they are close together, or consecutive.
    pub slots: &'a [u32],
    /// A few more bits for each entry, or empty for all zero.
    pub tags: &'a [u32],
}

impl<'a> Ends<'a> {
    /// Slots without tags.
    pub fn new(slots: &'a [u32]) -> Self {
        Self { slots, tags: &[] }
    }

    fn check(&self, entries: usize, side: &str) -> Result<()> {
        require!(self.slots.len() == entries, "the route has {entries} {side}, not {}", self.slots.len());
        require!(self.tags.is_empty() || self.tags.len() == entries, "{entries} {side} need as many tags, or none");
        Ok(())
    }
}

/// A layer unpacked, to be narrowed, renumbered or joined with another, and retained again.
#[derive(Debug)]
pub struct OpenLayer {
    /// Its route.
    pub route: Route,
    /// The slots of the entries that this rank sends.
    pub source_slots: Buffer<u32>,
    /// Their tags.
    pub source_tags: Buffer<u32>,
    /// The slots of the entries that arrive here.
    pub target_slots: Buffer<u32>,
    /// Their tags.
    pub target_tags: Buffer<u32>,
}

impl OpenLayer {
    #[doc(hidden)]
    pub fn new(rounds: &Rounds) -> Self {
        let list = || Buffer::named(&rounds.budget, "an opened layer");
        let route = Route::new(rounds.rank(), &rounds.budget);
        Self { route, source_slots: list(), source_tags: list(), target_slots: list(), target_tags: list() }
    }

    fn unpack(&mut self, bytes: &[u8], size: u32, notes: &mut Vec<Vec<u32>>) -> Result<()> {
        let [sources, targets, _] = record::read(bytes, size, &mut self.route, notes)?;
        sources.unpack_all(bytes, &mut self.source_slots, &mut self.source_tags)?;
        targets.unpack_all(bytes, &mut self.target_slots, &mut self.target_tags)
    }
}

/// The entries of a wave with notes give a wrong result without them.
fn check_is_no_wave(layer: Layer, notes: &[Vec<u32>]) -> Result<()> {
    require!(notes.iter().all(Vec::is_empty), "layer {} is a wave, which only its tape can replay", layer.0);
    Ok(())
}

/// A rank's retained layers, and the one that is being replayed.
pub struct Layers {
    size: u32,
    /// Their packed records.
    pub arena: Arena,
    /// Those that still lack sends.
    pub incomplete: IncompleteLayers,
    replay: ReplayScratch,
    /// Those of the layers that engines keep themselves.
    pub packed_sizes: LayerSizes,
}

impl Layers {
    /// None yet.
    pub fn new(rounds: &Rounds) -> Self {
        let (arena, replay) = (Arena::new(&rounds.budget), ReplayScratch::new(rounds.rank(), &rounds.budget));
        Self {
            size: rounds.size(),
            arena,
            incomplete: IncompleteLayers::default(),
            replay,
            packed_sizes: LayerSizes::default(),
        }
    }

    /// The handle that the next one will get.
    pub fn next(&self) -> Layer {
        self.arena.handles().next()
    }

    /// Those that are retained, oldest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = Layer> + use<> {
        self.arena.handles().clone().into_live()
    }

    /// The entries that all ranks send in the layers from `first` on, which is the same at any P.
    pub fn count_sources(&self, rounds: &mut Rounds, first: Layer) -> Result<u64> {
        let (mut route, mut sources) = (Route::new(rounds.rank(), &rounds.budget), [0]);
        for (_, bytes) in self.arena.records().filter(|(layer, _)| *layer >= first) {
            record::read(bytes, rounds.size(), &mut route, &mut Vec::new())?;
            sources[0] += route.sent() as u64;
        }
        rounds.all_reduce(&mut sources, u64::wrapping_add).map(|()| sources[0])
    }

    /// Keeps a route with the slots at its two ends, and with lists for whoever replays it.
    pub fn retain(
        &mut self,
        rounds: &mut Rounds,
        route: &Route,
        sources: Ends<'_>,
        targets: Ends<'_>,
        notes: Notes<'_>,
    ) -> Result<Layer> {
        prepare_to_retain(rounds, route, sources, targets)?;
        let is_empty = route.passes.is_empty() && notes.lists.iter().all(|note| note.is_empty());
        let size = self.size;
        let write =
            |bytes: &mut _| if is_empty { Ok(()) } else { record::write(bytes, size, route, notes, sources, targets) };
        rounds.all_or_fail("a `retain`", |_| self.arena.append(write))
    }

    /// Unpacks this rank's part of a layer.
    pub fn open(&self, layer: Layer, open: &mut OpenLayer) -> Result<()> {
        // Rounds count up from 0, so layers count down.
        open.route.origin = !layer.0;
        let mut notes = Vec::new();
        open.unpack(self.arena.record(layer)?, self.size, &mut notes)?;
        check_is_no_wave(layer, &notes)
    }

    /// Adds up what the retained layers hold: the bytes that cross in a replay, those for routing, and those of local lists.
    pub fn measure(&self, rounds: &Rounds) -> Result<(u64, u64, u64)> {
        let (mut route, mut sizes) = (Route::new(rounds.rank(), &rounds.budget), self.packed_sizes);
        let all_bytes = self.arena.allocated_bytes() + sizes.bytes;
        for (_, bytes) in self.arena.records() {
            sizes += LayerSizes::of(bytes, self.size, &mut route)?;
        }
        // The index, the framing and the unused end of the allocation are shared out in proportion.
        let local_bytes = (all_bytes as f64 * (sizes.local_bytes / sizes.bytes.max(1) as f64).min(1.0)) as u64;
        let traffic_bytes = sizes.crossing_entries * self.replay.least_value_bytes.unwrap_or(0).max(8) as u64;
        Ok((traffic_bytes, all_bytes - local_bytes, local_bytes))
    }
}

fn prepare_to_retain(rounds: &mut Rounds, route: &Route, sources: Ends<'_>, targets: Ends<'_>) -> Result<()> {
    route.check_is_whole(rounds)?;
    sources.check(route.sent(), "sources")?;
    targets.check(route.arrived(), "targets")?;
    rounds.links.note_choice(route.origin);
    Ok(())
}

/// Appends a layer to bytes of the caller's.
pub fn pack(
    rounds: &mut Rounds,
    route: &Route,
    sources: Ends<'_>,
    targets: Ends<'_>,
    bytes: &mut Buffer<u8>,
) -> Result<()> {
    prepare_to_retain(rounds, route, sources, targets)?;
    if route.passes.is_empty() {
        return Ok(());
    }
    record::write(bytes, rounds.size(), route, Notes::default(), sources, targets)
}

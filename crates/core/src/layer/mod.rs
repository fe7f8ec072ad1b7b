//! Layers: rounds that were retained, packed into one arena, and replayed with values only.

mod arena;
#[cfg(target_arch = "x86_64")]
mod avx2;
mod bits;
mod block;
mod cursor;
mod entries;
mod list;
mod old_layers;
mod record;
mod replay;
mod split;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub(crate) use self::arena::{Arena, Handles};
pub(crate) use self::cursor::{Blocks, NO_TAGS};
pub use self::entries::Entries;
pub(crate) use self::entries::consecutive;
pub(crate) use self::replay::ReplayScratch;
pub use self::replay::{Replay, Suspended};
pub use self::split::Home;
use crate::error::require;
use crate::memory::Buffer;
use crate::round::Route;
use crate::{Result, World};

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

/// What a layer keeps for whoever replays it, beside its entries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Notes<'a> {
    /// Short lists, which are unpacked before each replay.
    pub lists: &'a [&'a [u32]],
    /// A long one, which is unpacked as it is used. It is kept only if one of the short ones has an entry.
    pub extra_slots: &'a [u32],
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
    fn new(world: &World) -> Self {
        let list = || Buffer::named(&world.budget, "an opened layer");
        let route = Route::new(world.rank(), &world.budget);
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

impl World {
    /// Keeps a route, with the slots at its two ends. All ranks must call it, but it sends nothing.
    ///
    /// A rank with no part in the route stores nothing.
    pub fn retain(&mut self, route: &Route, sources: Ends<'_>, targets: Ends<'_>) -> Result<Layer> {
        self.retain_with_notes(route, sources, targets, Notes::default())
    }

    /// Keeps a layer without entries, for a step that is known to send nothing. All ranks must call it.
    pub fn retain_nothing(&mut self) -> Result<Layer> {
        self.all_or_fail("a `retain`", |world| world.arena.append(|_| Ok(())))
    }

    /// Like `retain`, with lists for whoever replays the layer.
    pub(crate) fn retain_with_notes(
        &mut self,
        route: &Route,
        sources: Ends<'_>,
        targets: Ends<'_>,
        notes: Notes<'_>,
    ) -> Result<Layer> {
        route.check_is_whole(self)?;
        sources.check(route.sent(), "sources")?;
        targets.check(route.arrived(), "targets")?;
        let is_empty = route.passes.is_empty() && notes.lists.iter().all(|note| note.is_empty());
        let size = self.size();
        self.links.note_choice(route.origin);
        let write =
            |bytes: &mut _| if is_empty { Ok(()) } else { record::write(bytes, size, route, notes, sources, targets) };
        self.all_or_fail("a `retain`", |world| world.arena.append(write))
    }

    /// The layers that are retained, oldest first. A solver with steps may ask only where it may run a round.
    pub fn layers(&self) -> impl DoubleEndedIterator<Item = Layer> + use<> {
        self.state.note_listing(self.arena.handles().next());
        self.arena.handles().clone().into_live()
    }

    /// Frees the layers before `layer`, in memory now and on disk at the next commit. All ranks must call it.
    pub fn drop_layers_before(&mut self, layer: Layer) {
        self.drop_layers(std::iter::once(0..layer.0));
    }

    /// Frees `layer` and all after it. All ranks must call it.
    pub fn drop_layers_from(&mut self, layer: Layer) {
        self.drop_layers(std::iter::once(layer.0..u64::MAX));
    }

    /// Frees the layers in some ascending ranges of handles.
    pub(crate) fn drop_layers(&mut self, handles: impl IntoIterator<Item = Range<u64>>) {
        // The commit holds the outcome of this drop, and the layers of later steps with it.
        if !self.is_repeating_code_between_steps() {
            self.arena.drop_ranges(handles);
        }
    }

    /// Unpacks this rank's part of a layer.
    pub fn open_layer(&self, layer: Layer) -> Result<OpenLayer> {
        let mut open = OpenLayer::new(self);
        self.open_layer_into(layer, &mut open)?;
        Ok(open)
    }

    /// Like [`open_layer`](Self::open_layer), reusing the memory of one that was opened before.
    pub fn open_layer_into(&self, layer: Layer, open: &mut OpenLayer) -> Result<()> {
        self.state.note_look();
        // Rounds count up from 0, so layers count down.
        open.route.origin = !layer.0;
        let mut notes = Vec::new();
        open.unpack(self.arena.record(layer)?, self.size(), &mut notes)?;
        check_is_no_wave(layer, &notes)
    }

    /// Adds up what the retained layers hold: entries that cross, and the bytes for routing and for local lists.
    pub(crate) fn measure_layers(&self) -> Result<(u64, u64, u64)> {
        let mut route = Route::new(self.rank(), &self.budget);
        let (mut crossing, mut record_bytes, mut local_bytes) = (0, 0, 0.0);
        for (_, bytes) in self.arena.records() {
            let lists = record::read(bytes, self.size(), &mut route, &mut Vec::new())?;
            let (crossing_here, local) = route.crossing_and_local();
            crossing += crossing_here as u64;
            record_bytes += bytes.len();
            local_bytes += match crossing_here {
                // Earlier releases kept spreads in which a rank had no part.
                0 if route.spreads().is_empty() => bytes.len() as f64,
                _ => record::local_bits(bytes, &route, lists, local) / 8.0,
            };
        }
        // The index, the framing and the unused end of the allocation are shared out in proportion.
        let local_share = (local_bytes / record_bytes.max(1) as f64).min(1.0);
        let local_bytes = (self.arena.allocated_bytes() as f64 * local_share) as u64;
        Ok((crossing, self.arena.allocated_bytes() - local_bytes, local_bytes))
    }
}

//! Layers: rounds that were retained, packed into records, and replayed with values only.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod bits;
mod block;
mod cursor;
mod entries;
mod handles;
mod incomplete;
mod list;
mod noted;
mod opposed;
mod record;
mod replay;
mod sizes;
mod split;
mod stored;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::round::{Rounds, Route};

pub use self::cursor::{Blocks, Cursor};
pub use self::entries::Entries;
pub use self::entries::consecutive;
pub use self::handles::{Handles, frame, unframe};
pub use self::incomplete::{Incomplete, IncompleteLayers, SharedIncomplete};
pub use self::noted::{NotedReplay, Notes};
pub use self::opposed::OpposedLayers;
pub use self::replay::{Replay, Replays, Suspended};
pub use self::sizes::LayerSizes;
pub use self::split::{Home, split_all};
pub use self::stored::StoredLayers;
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

    /// From one rank's record of a layer, in a job of `size` ranks.
    #[doc(hidden)]
    pub fn unpack(&mut self, layer: Layer, bytes: &[u8], size: u32) -> Result<()> {
        let mut notes = Vec::new();
        // Rounds count up from 0, so layers count down.
        self.route.origin = !layer.0;
        let [sources, targets, _] = record::read(bytes, size, &mut self.route, &mut notes)?;
        sources.unpack_all(bytes, &mut self.source_slots, &mut self.source_tags)?;
        targets.unpack_all(bytes, &mut self.target_slots, &mut self.target_tags)?;
        check_is_no_wave(layer, &notes)
    }
}

/// The entries of a wave with notes give a wrong result without them.
fn check_is_no_wave(layer: Layer, notes: &[Vec<u32>]) -> Result<()> {
    require!(notes.iter().all(Vec::is_empty), "layer {} is a wave, which only its tape can replay", layer.0);
    Ok(())
}

/// Appends one layer's record to a buffer. It may be empty.
pub type WriteRecord<'a> = &'a mut dyn FnMut(&mut Buffer<u8>) -> Result<()>;

/// Has `keep` keep a route with the slots at its two ends, and with lists for whoever replays it.
pub fn retain(
    rounds: &mut Rounds,
    route: &Route,
    [sources, targets]: [Ends<'_>; 2],
    notes: Notes<'_>,
    keep: &mut dyn FnMut(WriteRecord<'_>) -> Result<Layer>,
) -> Result<Layer> {
    prepare_to_retain(rounds, route, sources, targets)?;
    let (size, is_empty) = (rounds.size(), route.passes.is_empty() && notes.lists.iter().all(|note| note.is_empty()));
    let mut write =
        |bytes: &mut _| if is_empty { Ok(()) } else { record::write(bytes, size, route, notes, sources, targets) };
    rounds.all_or_fail("a `retain`", |_| keep(&mut write))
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

//! Layers in which an engine keeps lists of its own beside the entries. Only that engine can replay them.

use super::{Blocks, Cursor, Entries, Replay};
use crate::error::require;
use crate::{Result, Value};

/// What a layer keeps for whoever replays it, beside its entries.
#[derive(Clone, Copy, Default)]
pub struct Notes<'a> {
    /// Short lists, which are unpacked before each replay.
    pub lists: &'a [&'a [u32]],
    /// A long one, which is unpacked as it is used. It is kept only if one of the short ones has an entry.
    pub extra_slots: &'a [u32],
}

/// Sees a run of entries, their values, and the layer's short lists.
pub(super) type Visitor<'a, V> = &'a mut dyn FnMut(Entries<'_>, &mut [V], &[Vec<u32>]);

/// A replay that shows the layer's [`Notes`]. Gather once, and then scatter once.
#[must_use = "partners wait until the values are scattered"]
pub struct NotedReplay<'w, V> {
    replay: Replay<'w, V>,
    stage: Stage,
}

#[derive(PartialEq)]
enum Stage {
    Prepared,
    Gathered,
    Scattered,
}

impl<'w, V: Value> NotedReplay<'w, V> {
    #[doc(hidden)]
    pub fn new(replay: Replay<'w, V>) -> Self {
        Self { replay, stage: Stage::Prepared }
    }

    /// The short lists. Empty ones at the end may be missing.
    pub fn notes(&self) -> &[Vec<u32>] {
        self.replay.notes()
    }

    /// The entries that arrive here going forward.
    pub fn targets(&self) -> usize {
        self.replay.targets()
    }

    /// The long list, from its entry `first` on.
    pub fn extra_slots<'a>(&'a self, first: usize, blocks: &'a mut Blocks) -> Result<Cursor<'a>> {
        self.replay.extra_slots(first, blocks)
    }

    /// Has `gather` fill in the values at the sending end, and sets them on their way.
    pub fn gather(self, gather: Visitor<'_, V>) -> Result<Self> {
        self.gather_in_order(false, gather)
    }

    /// Like [`gather`](Self::gather), with the targets from the last run to the first if `is_reversed`.
    pub fn gather_in_order(self, is_reversed: bool, gather: Visitor<'_, V>) -> Result<Self> {
        require!(self.stage == Stage::Prepared, "a replay gathers only once");
        Ok(Self { replay: self.replay.gather_in_order(is_reversed, gather)?, stage: Stage::Gathered })
    }

    /// Waits for the values, and hands them to `scatter` with the entries at the receiving end.
    pub fn scatter(&mut self, scatter: Visitor<'_, V>) -> Result<()> {
        require!(self.stage == Stage::Gathered, "a replay scatters once, after it has gathered");
        self.stage = Stage::Scattered;
        self.replay.scatter(scatter)
    }
}

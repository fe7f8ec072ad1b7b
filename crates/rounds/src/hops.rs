//! The way that an open round takes, which rounds follow and the prediction of memory counts on.

use hashferry_router::{Grid, GridStage};

use crate::limits::{COMBINING_RADIX, GROUP_RANKS, MAX_GRID_PROCESSES, MAX_RADIX, quota_units, units};

/// The rules by which rounds choose their routes. A journal has the frames of the rules that it was recorded under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Routing {
    /// Commit format 3 and earlier had two hops from 17 processes on, and no quota in a round that combines.
    Format3,
    /// Format 4 chose spreads more often, and let every rank send a record beyond its quota at once.
    Format4,
    /// Format 5 sent a shift round in one pass, however large.
    Format5,
    /// Those of today's format.
    Current,
}

/// The hops between ranks that an open round takes.
pub(crate) struct Hops(pub Vec<GridStage>);

impl Hops {
    /// Those that the library chooses, or `None` for a spread.
    ///
    /// Equal records can meet only at ranks, if the order of additions is not to depend on placement. Their first hop
    /// stays within a group of consecutive ranks, which usually share a machine.
    pub fn automatic(rank: u32, size: u32, combines: bool, record_bytes: usize) -> Option<Self> {
        let few = |radix| Self(Grid::new(rank, size, radix).stages().collect());
        match (size <= MAX_GRID_PROCESSES, combines) {
            (true, true) => Some(few(GROUP_RANKS)),
            (true, false) => (size == 1 || units(record_bytes) <= quota_units(size)).then(|| few(MAX_RADIX)),
            (false, true) => Some(Self(Grid::new(rank, size, COMBINING_RADIX).stages_after(GROUP_RANKS).collect())),
            (false, false) => None,
        }
    }
}

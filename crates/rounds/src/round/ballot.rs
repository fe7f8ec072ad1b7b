//! How the ranks agree on the way in which values will follow a wide hop.
//!
//! A spread saves frames, but every rank must take part in it and remember it. So it is chosen only if some rank has
//! many lanes, and every rank has traffic that pays for it. Each rank's vote rides on a frame, and the largest decides.

use super::route::{Lane, Way};
use crate::hops::Routing;
use crate::limits::{ENTRIES_PER_SPREAD, MAX_GRID_PROCESSES, MAX_RADIX};
use crate::link::Links;

/// The vote of a rank that has too little traffic for another spread.
const VETO: u32 = u32::MAX;

/// In commit format 4, a lane to a rank this far away counted as several.
const FAR_RANKS: u32 = 64;
const FAR_LANE_LOAD: usize = 8;

/// One rank's part in the votes on the passes of one route.
pub(super) struct Ballot {
    routing: Routing,
    rank: u32,
    size: u32,
    /// The entries that have left or come here, less those that have paid for a spread.
    credit: usize,
}

impl Ballot {
    pub fn new(links: &Links) -> Self {
        Self { routing: links.journal.routing(), rank: links.rank, size: links.size, credit: 0 }
    }

    /// Notes lanes of the route, in either direction.
    pub fn count(&mut self, lanes: &[Lane]) {
        self.credit += lanes.iter().filter(|lane| lane.rank != self.rank).map(|lane| lane.count).sum::<usize>();
    }

    /// The vote on a pass with these outbound lanes, which are [counted](Self::count). At most `entries` are not empty.
    pub fn vote(&mut self, lanes: &[Lane], entries: usize) -> u32 {
        self.count(lanes);
        if self.routing <= Routing::Format4 {
            return self.old_vote(lanes, entries);
        }
        let partners = lanes.iter().filter(|lane| lane.rank != self.rank && lane.count > 0).count();
        if self.credit < ENTRIES_PER_SPREAD { VETO } else { partners as u32 }
    }

    /// A journal knows its frames by their bytes, and those include the vote.
    fn old_vote(&self, lanes: &[Lane], entries: usize) -> u32 {
        let far = lanes.iter().filter(|lane| lane.rank.abs_diff(self.rank) >= FAR_RANKS).count();
        let extra = if self.routing == Routing::Format4 { FAR_LANE_LOAD - 1 } else { 0 };
        (lanes.len().min(entries) + extra * far.min(entries)) as u32
    }

    /// The way of a pass, given the largest vote and the windows that its lanes came in.
    pub fn outcome(&mut self, most: u32, windows: u32) -> Way {
        let is_spread = match self.routing {
            Routing::Format5 | Routing::Current => self.size > MAX_GRID_PROCESSES && most > MAX_RADIX && most != VETO,
            Routing::Format3 | Routing::Format4 => most > MAX_RADIX || windows > 1,
        };
        if !is_spread {
            return Way::Pairwise;
        }
        self.credit = self.credit.saturating_sub(ENTRIES_PER_SPREAD);
        Way::Spread(windows.max(1))
    }
}

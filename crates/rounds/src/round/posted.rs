//! A route for entries that travel in posts, beside other bytes. Values then follow it in one hop.

use super::Route;
use super::ballot::Ballot;
use super::route::Lane;
use crate::limits::{MAX_RADIX, PASS_UNITS};
use crate::{Rank, Result};

/// A route that gains a pass with each post.
pub struct PostedRoute {
    route: Route,
    size: u32,
    ballot: Ballot,
    /// Those of the pass under way.
    outbound: Vec<Lane>,
    inbound: Vec<Lane>,
}

impl PostedRoute {
    /// The most entries that a rank sends in a pass.
    pub const PASS_ENTRIES: usize = PASS_UNITS;

    /// An empty route, whose first pass is the next post.
    pub fn new(world: &impl Rank) -> Self {
        let rounds = world.as_rounds();
        let mut route = Route::new(rounds.rank(), &rounds.budget);
        route.origin = rounds.round + 1;
        let ballot = Ballot::new(&rounds.links);
        Self { route, size: rounds.size(), ballot, outbound: Vec::new(), inbound: Vec::new() }
    }

    /// Starts a pass, given the rank that each entry goes to.
    pub fn start_pass(&mut self, owners: &[u32]) {
        let (route, size) = (&mut self.route, self.size);
        let rank = route.rank;
        if size <= MAX_RADIX {
            route.digits.reserve_exact(owners.len());
            route.digits.extend(owners.iter().map(|&owner| (owner + size * u32::from(owner < rank) - rank) as u8));
            let lanes = (0..size).zip(route.count_digits(size as usize));
            self.outbound = lanes.map(|(digit, count)| Lane::new((rank + digit) % size, count)).collect();
        } else {
            route.places.reserve_exact(owners.len());
            route.places.extend(owners);
            let ways = route.sort_by_owner(size);
            self.outbound = route.lanes.split_off(route.lanes.len() - ways);
        }
    }

    /// Each rank that the pass has entries for, with their number.
    pub fn lanes(&self) -> impl Iterator<Item = (usize, usize)> {
        self.outbound.iter().filter(|lane| lane.count > 0).map(|lane| (lane.rank as usize, lane.count))
    }

    /// This rank's vote on the way of the pass. Call it once for each.
    pub fn vote(&mut self) -> u32 {
        self.ballot.vote(&self.outbound, usize::MAX)
    }

    /// The entries that stay here. They come before all that arrive.
    #[inline]
    pub fn staying(&self) -> usize {
        self.outbound.first().filter(|lane| lane.rank == self.route.rank).map_or(0, |lane| lane.count)
    }

    /// Notes the entries from another rank. Sources must ascend.
    #[inline]
    pub fn arrive(&mut self, source: u32, count: usize) {
        self.inbound.extend((count > 0).then_some(Lane::new(source, count)));
    }

    /// Ends a pass. `most` is the largest [`vote`](Self::vote) of any rank.
    pub fn end_pass(&mut self, world: &mut impl Rank, most: u32) -> Result<()> {
        let (rounds, _) = world.as_parts();
        let (outbound, inbound) = (std::mem::take(&mut self.outbound), std::mem::take(&mut self.inbound));
        if self.size <= MAX_RADIX {
            self.route.push_hop(&outbound, &inbound);
        } else {
            self.route.lanes.reserve_exact(outbound.len() + inbound.len());
            self.route.lanes.extend(outbound.iter().chain(&inbound));
            self.ballot.count(&inbound);
            let way = self.ballot.outcome(most, 1);
            self.route.claim_wide_hop(outbound.len(), way);
            // A job is counted before its first replay.
            rounds.links.charge_for_frames(if way.spreads() == 0 { outbound.len() + inbound.len() } else { 0 })?;
        }
        self.route.end_pass(outbound.iter().map(|lane| lane.count).sum(), self.size <= MAX_RADIX)
    }

    /// The route of all passes, to be retained.
    pub fn finish(self) -> Route {
        self.route
    }
}

//! The way that a round's records took through this rank.
//!
//! A round is a series of *passes*, each of a bounded share of the records, and a pass is a series of *hops*. In a
//! hop, every entry that the rank holds has a digit, which names its lane. A lane goes to one rank, or stays here.
//! The entries of the next hop are the lane that stayed, followed by the lanes that came in. Entries that were
//! combined with an earlier one take an extra, last lane, which goes nowhere.
//!
//! A *wide* hop has a lane for each owner, so it is a pass's only one. Its entries have places in the lanes, not digits.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Rounds, sort};
use crate::memory::{Budget, Reservation};
use crate::{Error, Result};

/// The entries that go to one rank in a hop, or come from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lane {
    pub rank: u32,
    /// The spread that carries it, if its hop takes several.
    pub window: u32,
    pub count: usize,
}

impl Lane {
    pub fn new(rank: u32, count: usize) -> Self {
        Self { rank, window: 0, count }
    }
}

/// What kind a hop is, and how its lanes travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// By digits, with a frame for each lane.
    Narrow,
    /// Wide, with a frame for each lane.
    Pairwise,
    /// Wide, in so many spreads, in which all ranks take part.
    Spread(u32),
}

impl Way {
    pub fn spreads(self) -> u32 {
        if let Self::Spread(windows) = self { windows } else { 0 }
    }
}

/// A hop. Only lanes with entries are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hop<'a> {
    /// The lane that stays here comes first, if there is one.
    pub outbound: &'a [Lane],
    pub inbound: &'a [Lane],
    /// Each entry's lane. Empty when there is only one.
    pub digits: &'a [u8],
    /// For each combined entry, the place of its twin among the outbound lanes' entries.
    pub merges: &'a [u32],
    /// In a wide hop, each entry's place among the outbound lanes' entries.
    pub places: &'a [u32],
    pub way: Way,
}

impl Hop<'_> {
    /// Whether the entries are in the order of their lanes already.
    pub fn is_in_order(&self) -> bool {
        self.digits.is_empty() && self.places.is_empty()
    }

    pub fn entries_before(&self) -> usize {
        self.outbound.iter().map(|lane| lane.count).sum::<usize>() + self.merges.len()
    }

    pub fn entries_after(&self, rank: u32) -> usize {
        self.staying(rank) + self.inbound.iter().map(|lane| lane.count).sum::<usize>()
    }

    pub fn staying(&self, rank: u32) -> usize {
        self.outbound.first().filter(|lane| lane.rank == rank).map_or(0, |lane| lane.count)
    }

    /// The lane of an entry.
    pub fn digit(&self, entry: usize) -> usize {
        self.digits.get(entry).map_or(0, |&digit| digit.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pass {
    pub sent: usize,
    pub arrived: usize,
    /// No rank has more than one hop in this pass, so both ends of every entry are partners.
    pub direct: bool,
    pub hops: Range<usize>,
}

/// Where a hop's parts lie in the route's arrays.
#[derive(Clone, Debug)]
struct HopPlace {
    outbound: Range<usize>,
    inbound: Range<usize>,
    digits: Range<usize>,
    merges: Range<usize>,
    places: Range<usize>,
    way: Way,
}

/// How a round's records travelled. Values can follow it, forward or backward, with no keys.
///
/// Positions count the records as they were sent, and as they arrived.
#[derive(Debug)]
pub struct Route {
    pub(crate) rank: u32,
    /// Stands for the rounds or the layer that it came from, and is the same on all ranks.
    pub(crate) origin: u64,
    pub(crate) passes: Vec<Pass>,
    hops: Vec<HopPlace>,
    /// A hop's lanes, digits, merges and places are appended here, and then claimed. All but the lanes
    /// grow by just a hop at a time, since the budget pays for their capacity.
    pub(crate) lanes: Vec<Lane>,
    pub(crate) digits: Vec<u8>,
    pub(crate) merges: Vec<u32>,
    pub(crate) places: Vec<u32>,
    charge: Reservation,
    /// An `append` has failed halfway.
    is_torn: bool,
}

impl Route {
    /// Whether its round had read all of this rank's records before it handed over any.
    #[doc(hidden)]
    pub fn was_sent_at_once(&self) -> bool {
        self.passes.iter().skip(1).all(|pass| pass.sent == 0)
    }

    pub(crate) fn new(rank: u32, budget: &Budget) -> Self {
        let (passes, hops, lanes, digits, merges, places) = Default::default();
        let charge = budget.empty("a round's route");
        Self { rank, origin: 0, passes, hops, lanes, digits, merges, places, charge, is_torn: false }
    }

    /// The records that this rank sent.
    pub fn sent(&self) -> usize {
        self.passes.iter().map(|pass| pass.sent).sum()
    }

    /// The records that arrived here.
    pub fn arrived(&self) -> usize {
        self.passes.iter().map(|pass| pass.arrived).sum()
    }

    /// Adds another round's entries after this one's, so that one layer can hold both. All ranks must do the same.
    ///
    /// If it fails for memory, the route no longer matches those of the other ranks, and the world refuses it.
    pub fn append(&mut self, other: &Self) -> Result<()> {
        let was_torn = std::mem::replace(&mut self.is_torn, true);
        self.origin = xxh3_64_with_seed(&other.origin.to_le_bytes(), self.origin);
        for pass in &other.passes {
            for hop in other.hops_of(pass) {
                if hop.way != Way::Narrow {
                    self.places.reserve_exact(hop.places.len());
                    self.places.extend(hop.places);
                    self.lanes.extend(hop.outbound.iter().chain(hop.inbound));
                    self.claim_wide_hop(hop.outbound.len(), hop.way);
                    continue;
                }
                self.digits.reserve_exact(hop.digits.len());
                self.merges.reserve_exact(hop.merges.len());
                self.digits.extend(hop.digits);
                self.merges.extend(hop.merges);
                self.push_hop(hop.outbound, hop.inbound);
            }
            self.end_pass(pass.sent, pass.direct)?;
        }
        self.is_torn = was_torn || other.is_torn;
        Ok(())
    }

    /// A route that differs from those of the other ranks ends the job, as the failure that tore it would have.
    #[doc(hidden)]
    pub fn has_passes(&self) -> bool {
        !self.passes.is_empty()
    }

    pub(crate) fn check_is_whole(&self, rounds: &mut Rounds) -> Result<()> {
        let torn = || Error::Budget("the memory budget did not allow a route to be appended".to_owned());
        if self.is_torn { rounds.all_or_fail("an `append`", |_| Err(torn())) } else { Ok(()) }
    }

    /// The spreads of each pass that takes any. They are the same on all ranks.
    pub(crate) fn spreads(&self) -> Vec<u32> {
        self.hops.iter().map(|hop| hop.way.spreads()).filter(|&spreads| spreads > 0).collect()
    }

    /// Adds passes in which this rank has no entries, but must take part.
    pub(crate) fn attend(&mut self, spreads: &[u32]) -> Result<()> {
        spreads.iter().try_for_each(|&windows| {
            self.claim_hop(0, Way::Spread(windows));
            self.end_pass(0, false)
        })
    }

    pub(crate) fn clear(&mut self) {
        self.passes.clear();
        self.hops.clear();
        self.lanes.clear();
        self.digits.clear();
        self.merges.clear();
        self.places.clear();
    }

    #[inline]
    pub(crate) fn hop(&self, index: usize) -> Hop<'_> {
        let HopPlace { outbound, inbound, digits, merges, places, way } = self.hops[index].clone();
        Hop {
            outbound: &self.lanes[outbound],
            inbound: &self.lanes[inbound],
            digits: &self.digits[digits],
            merges: &self.merges[merges],
            places: &self.places[places],
            way,
        }
    }

    pub(crate) fn hops_of(&self, pass: &Pass) -> impl DoubleEndedIterator<Item = Hop<'_>> + ExactSizeIterator + Clone {
        pass.hops.clone().map(|index| self.hop(index))
    }

    /// The order in which a pass's values leave their sources, unless that is the order of the entries.
    #[inline]
    pub(crate) fn source_lanes(&self, pass: &Pass, bytes: usize) -> Option<sort::Lanes<'_>> {
        self.hops_of(pass).next().filter(|hop| !hop.is_in_order()).map(|hop| sort::Lanes::new(hop, bytes))
    }

    /// The digits and merges that no hop has claimed start here.
    fn unclaimed(&self) -> (usize, usize) {
        self.hops.last().map_or((0, 0), |hop| (hop.digits.end, hop.merges.end))
    }

    /// Counts the unclaimed digits of each lane.
    pub(crate) fn count_digits(&self, lanes: usize) -> sort::Cursors {
        sort::count(&self.digits[self.unclaimed().0..], lanes)
    }

    /// Adds a hop. Its digits index `outbound`, and the digit after those is for merged entries.
    ///
    /// Empty lanes are left out, and so is a hop in which nothing moves.
    pub(crate) fn push_hop(&mut self, outbound: &[Lane], inbound: &[Lane]) {
        let (digits_from, merges_from) = self.unclaimed();
        let lanes_from = self.lanes.len();
        let mut renumbered = [0u8; 256];
        for (digit, lane) in outbound.iter().enumerate() {
            self.lanes.extend(Some(*lane).filter(|lane| lane.count > 0));
            renumbered[digit + 1] = (self.lanes.len() - lanes_from) as u8;
        }
        let outbound_end = self.lanes.len();
        self.lanes.extend(inbound.iter().filter(|lane| lane.count > 0));

        let has_merges = self.merges.len() > merges_from;
        if outbound_end - lanes_from <= 1 && !has_merges {
            self.digits.truncate(digits_from);
        } else if outbound_end - lanes_from < outbound.len() {
            self.digits[digits_from..].iter_mut().for_each(|digit| *digit = renumbered[usize::from(*digit)]);
        }
        if !has_merges && self.lanes[lanes_from..].iter().all(|lane| lane.rank == self.rank) {
            self.lanes.truncate(lanes_from);
            return;
        }
        self.claim_hop(outbound_end - lanes_from, Way::Narrow);
    }

    /// Takes the unclaimed places for their entries' owners, and turns them into places. Appends the outbound lanes, the
    /// one that stays and then by rank, and returns their number.
    pub(crate) fn sort_by_owner(&mut self, size: u32) -> usize {
        let (lanes_from, places_from) = (self.lanes.len(), self.hops.last().map_or(0, |hop| hop.places.end));
        let (owners, mut cursors) = (&mut self.places[places_from..], vec![0u32; size as usize]);
        owners.iter().for_each(|&owner| cursors[owner as usize] += 1);
        let staying = std::mem::take(&mut cursors[self.rank as usize]);
        self.lanes.reserve_exact(1 + cursors.iter().filter(|&&count| count > 0).count());
        self.lanes.extend((staying > 0).then_some(Lane::new(self.rank, staying as usize)));
        let mut end = staying;
        for (cursor, rank) in cursors.iter_mut().zip(0..).filter(|(count, _)| **count > 0) {
            self.lanes.push(Lane::new(rank, *cursor as usize));
            end += std::mem::replace(cursor, end);
        }
        for entry in owners {
            let cursor = &mut cursors[*entry as usize];
            (*entry, *cursor) = (*cursor, *cursor + 1);
        }
        self.lanes.len() - lanes_from
    }

    /// Like [`claim_hop`](Self::claim_hop). A hop in which nothing moves is left out, unless all ranks must take part.
    pub(crate) fn claim_wide_hop(&mut self, ways: usize, way: Way) {
        let (lanes_from, places_from) = self.hops.last().map_or((0, 0), |hop| (hop.inbound.end, hop.places.end));
        if way == Way::Pairwise && self.lanes[lanes_from..].iter().all(|lane| lane.rank == self.rank) {
            self.lanes.truncate(lanes_from);
            self.places.truncate(places_from);
        } else {
            self.claim_hop(ways, way);
        }
    }

    /// Makes a hop of all that was appended since the last, with the first `ways` lanes as its outbound ones.
    pub(crate) fn claim_hop(&mut self, ways: usize, way: Way) -> Hop<'_> {
        let (digits_from, merges_from) = self.unclaimed();
        let lanes_from = self.hops.last().map_or(0, |hop| hop.inbound.end);
        self.hops.push(HopPlace {
            outbound: lanes_from..lanes_from + ways,
            inbound: lanes_from + ways..self.lanes.len(),
            digits: digits_from..self.digits.len(),
            merges: merges_from..self.merges.len(),
            places: self.hops.last().map_or(0, |hop| hop.places.end)..self.places.len(),
            way,
        });
        self.hop(self.hops.len() - 1)
    }

    /// Closes a pass over the hops added since the last one. A pass in which this rank has no part is left out.
    pub(crate) fn end_pass(&mut self, sent: usize, direct: bool) -> Result<()> {
        let hops = self.passes.last().map_or(0, |pass| pass.hops.end)..self.hops.len();
        let arrived = hops.clone().last().map_or(sent, |last| self.hop(last).entries_after(self.rank));
        if sent > 0 || !hops.is_empty() {
            self.passes.push(Pass { sent, arrived, direct, hops });
        }
        fn bytes<T>(array: &Vec<T>) -> usize {
            array.capacity() * size_of::<T>()
        }
        let held = bytes(&self.passes) + bytes(&self.hops) + bytes(&self.lanes) + bytes(&self.digits);
        let held = held + bytes(&self.merges) + bytes(&self.places);
        if held as u64 == self.charge.bytes() { Ok(()) } else { self.charge.resize(held as u64) }
    }

    /// The entries that this rank sends to, receives from or relays for another, and those that never leave it.
    pub(crate) fn crossing_and_local(&self) -> (usize, usize) {
        let local: usize = self.passes.iter().map(|pass| self.local_entries(pass)).sum();
        let inbound: usize =
            self.hops.iter().flat_map(|hop| &self.lanes[hop.inbound.clone()]).map(|lane| lane.count).sum();
        (self.sent() - local + inbound, local)
    }

    /// The rank's own entries lead every hop's, for as long as they stay.
    fn local_entries(&self, pass: &Pass) -> usize {
        let mut own = vec![pass.sent];
        for hop in self.hops_of(pass) {
            let before = own[own.len() - 1];
            own.push(match (hop.staying(self.rank), hop.digits.is_empty()) {
                (0, _) => 0,
                (staying, true) => before.min(staying),
                (_, false) => bytecount::count(&hop.digits[..before], 0),
            });
        }
        let unmerged = own.pop().expect("it began with one");
        if self.hops_of(pass).all(|hop| hop.merges.is_empty()) {
            return unmerged;
        }
        let mut stays = self.hops_of(pass).zip(own).skip(1).rfold(vec![true; unmerged], |after, (hop, before)| {
            let (mut staying, mut merges) = (after.iter().copied(), hop.merges.iter());
            let stays = |entry: usize| match hop.digit(entry) {
                0 => staying.next().unwrap_or(false),
                lane if lane < hop.outbound.len() => false,
                _ => merges.next().and_then(|&place| after.get(place as usize)).is_some_and(|&stays| stays),
            };
            (0..before).map(stays).collect()
        });
        // The first hop has the most of the rank's own entries, and needs only a count.
        let (kept, merges) = (stays.len(), self.hop(pass.hops.start).merges);
        stays.push(false);
        let merged = merges.iter().map(|&place| stays[kept.min(place as usize)]);
        stays.iter().copied().chain(merged).map(usize::from).sum()
    }
}

//! Narrowing a route to chosen entries.

use super::ballot::Ballot;
use super::route::{Hop, Lane, Way};
use super::{Direction, Rounds, Route, ValueKind};
use crate::Result;
use crate::error::require;
use crate::limits::MAX_LANES;

impl Rounds {
    /// The route of the entries whose flags are not zero.
    pub fn keep(&mut self, route: &Route, sent_flags: &[u8], arrived_flags: &[u8]) -> Result<Route> {
        route.check_is_whole(self)?;
        let (sent, arrived) = (route.sent(), route.arrived());
        require!(
            (sent_flags.len(), arrived_flags.len()) == (sent, arrived),
            "the route needs {sent} and {arrived} flags, not {} and {}",
            sent_flags.len(),
            arrived_flags.len()
        );
        let round = self.next_round()?;
        let mut kept = Route::new(self.rank(), &self.budget);
        kept.origin = round;
        self.links.note_choice(route.origin);
        self.mover.prepare(&kept, Direction::Backward, ValueKind::of::<u8>(1), round, 0)?;
        let (mut sent_flags, mut arrived_flags, mut ballot) = (sent_flags, arrived_flags, Ballot::new(&self.links));
        for pass in &route.passes {
            let first = sent_flags.split_off(..pass.sent).expect("counted above");
            let last = arrived_flags.split_off(..pass.arrived).expect("counted above");
            // The flags after each hop, last hop first.
            let mut after = Vec::new();
            self.mover.is_check = pass.direct;
            self.mover.behind.clear();
            self.mover.behind.extend_from_slice(last)?;
            // A wide hop is its pass's only one, so this rank's own flags are all that it needs.
            let wide = route.hops_of(pass).find(|hop| hop.way != Way::Narrow).map(|hop| {
                let [outbound, inbound] = narrow_wide(hop, first, last, &mut kept);
                ballot.count(&inbound);
                self.mover.news.load = ballot.vote(&outbound, chosen(first));
                (hop.way, outbound, inbound)
            });
            for hop in route.hops_of(pass).rev() {
                if !pass.direct {
                    after.push(self.mover.behind.to_vec());
                }
                self.mover.depart(&mut self.links, hop, Direction::Backward, false)?;
                self.mover.arrive(&mut self.links, hop, Direction::Backward, false)?;
            }
            let pairs = self.mover.behind.iter().zip(first);
            let agree = pairs.fold(true, |all, (&theirs, &mine)| all & ((theirs == 0) == (mine == 0)));
            require!(agree, "rank {} keeps other entries than their owners do", self.rank());

            if let Some((way, mut lanes, inbound)) = wide {
                let way =
                    if let Way::Spread(windows) = way { ballot.outcome(self.mover.news.load, windows) } else { way };
                lanes.retain(|lane| lane.count > 0);
                kept.lanes.extend(lanes.iter().chain(inbound.iter().filter(|lane| lane.count > 0)));
                kept.claim_wide_hop(lanes.len(), way);
            } else {
                let mut before = first;
                for (index, hop) in route.hops_of(pass).enumerate() {
                    let after = if pass.direct { last } else { &after[after.len() - 1 - index] };
                    narrow(hop, before, after, &mut kept)?;
                    before = after;
                }
            }
            kept.end_pass(chosen(first), pass.direct)?;
        }
        self.links.leave_round();
        Ok(kept)
    }
}

fn chosen(flags: &[u8]) -> usize {
    flags.len() - bytecount::count(flags, 0)
}

fn narrow(hop: Hop<'_>, before: &[u8], mut after: &[u8], kept: &mut Route) -> Result<()> {
    let mut outbound = hop.outbound.to_vec();
    if hop.digits.is_empty() {
        outbound.iter_mut().for_each(|lane| lane.count = chosen(before));
    } else {
        kept.digits.extend(hop.digits.iter().zip(before).filter(|(_, flag)| **flag != 0).map(|(digit, _)| *digit));
        let counts = kept.count_digits(outbound.len());
        outbound.iter_mut().zip(counts).for_each(|(lane, count)| lane.count = count);
    }
    if !hop.merges.is_empty() {
        narrow_merges(hop, before, &outbound, kept)?;
    }
    let staying = after.split_off(..hop.staying(kept.rank)).expect("a flag for each entry");
    let expected = outbound.first().filter(|lane| lane.rank == kept.rank).map_or(0, |lane| lane.count);
    require!(chosen(staying) == expected, "rank {} keeps one end of an entry without the other", kept.rank);
    let narrowed = |lane: &Lane| Lane { count: after.split_off(..lane.count).map_or(0, chosen), ..*lane };
    kept.push_hop(&outbound, &hop.inbound.iter().map(narrowed).collect::<Vec<_>>());
    Ok(())
}

/// Appends the places of the chosen entries. Returns the outbound and the inbound lanes, some of which may now be empty.
fn narrow_wide(hop: Hop<'_>, before: &[u8], after: &[u8], kept: &mut Route) -> [Vec<Lane>; 2] {
    let mut in_lanes = vec![0; before.len()];
    hop.places.iter().zip(before).for_each(|(&place, &flag)| in_lanes[place as usize] = flag);
    let count_before = |count: &mut u32, &flag: &u8| Some(std::mem::replace(count, *count + u32::from(flag != 0)));
    let new_places: Vec<u32> = in_lanes.iter().scan(0, count_before).collect();
    kept.places.reserve_exact(chosen(before));
    kept.places.extend(
        hop.places.iter().zip(before).filter(|(_, flag)| **flag != 0).map(|(&place, _)| new_places[place as usize]),
    );
    [(hop.outbound, &in_lanes[..]), (hop.inbound, &after[hop.staying(kept.rank)..])].map(|(lanes, mut flags)| {
        lanes.iter().map(|lane| Lane { count: flags.split_off(..lane.count).map_or(0, chosen), ..*lane }).collect()
    })
}

fn narrow_merges(hop: Hop<'_>, flags: &[u8], outbound: &[Lane], kept: &mut Route) -> Result<()> {
    let starts = |lanes: &[Lane]| {
        let mut starts = [0; MAX_LANES];
        lanes.iter().enumerate().for_each(|(digit, lane)| starts[digit + 1] = starts[digit] + lane.count);
        starts
    };
    let (mut old, mut new) = (starts(hop.outbound), starts(outbound));
    let mut new_places = vec![None; flags.len()];
    let mut twins = hop.merges.iter();
    for (digit, &flag) in hop.digits.iter().map(|&digit| usize::from(digit)).zip(flags) {
        if digit < outbound.len() {
            new_places[old[digit]] = (flag != 0).then_some(new[digit] as u32);
            old[digit] += 1;
            new[digit] += usize::from(flag != 0);
        } else {
            let place = twins.next().and_then(|&twin| new_places[twin as usize]);
            require!(place.is_some() == (flag != 0), "entries that were combined must be kept or dropped together");
            kept.merges.extend(place);
        }
    }
    Ok(())
}

//! Replaying one layer forward and another backward, in a single round.
//!
//! Their lanes are joined into those of one route: what a rank sends to a partner is the first layer's values, and then the
//! second's. That costs two more copies of each value, so it suits small layers, whose time is their latency.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::cursor::Cursor;
use super::{Entries, Replays, record};
use crate::error::require;
use crate::limits::{BLOCK, PASS_UNITS};
use crate::memory::{Budget, Buffer};
use crate::round::route::{Hop, Lane, Way};
use crate::round::{Direction, Rounds, Route, Value, ValueKind};
use crate::{Rank, Result};

/// The scratch of such replays.
pub struct OpposedLayers {
    routes: [Route; 2],
    joined: Route,
    /// The first layer's in the order of its lanes, the second's likewise, and then room for a run.
    values: Buffer<u8>,
}

impl OpposedLayers {
    /// It has no memory until it is used.
    pub fn new(rank: u32, budget: &Budget) -> Self {
        let route = || Route::new(rank, budget);
        Self { routes: [route(), route()], joined: route(), values: Buffer::named(budget, "a round's frames") }
    }

    /// Shows the targets of a packed layer, in their usual order. It involves no other rank.
    pub fn each_target(
        &mut self,
        world: &mut impl Rank,
        packed: &[u8],
        visit: &mut dyn FnMut(Entries<'_>),
    ) -> Result<()> {
        let ((rounds, replays), route) = (world.as_parts(), &mut self.routes[0]);
        let [_, targets, _] = record::read(packed, rounds.size(), route, &mut Vec::new())?;
        Cursor::new(packed, targets, 0, &mut replays.blocks[0]).take(route.arrived(), |entries, _| visit(entries));
        Ok(())
    }

    /// Takes the first of two packed layers forward, and the second backward.
    pub fn replay<V: Value>(
        &mut self,
        (replays, rounds): (&mut Replays, &mut Rounds),
        ([first, second], label): ([&[u8]; 2], u64),
        gather: &mut dyn FnMut(Direction, Entries<'_>, &mut [V]),
        scatter: &mut dyn FnMut(Direction, Entries<'_>, &[V]),
    ) -> Result<()> {
        let Self { routes: [ahead, behind], joined, values } = self;
        let (round, kind) = (rounds.next_round()?, ValueKind::of::<V>(1));
        replays.note_kind(kind);
        let [blocks, _] = &mut replays.blocks;
        let [first_sources, first_targets, _] = record::read(first, rounds.size(), ahead, &mut Vec::new())?;
        let [second_sources, second_targets, _] = record::read(second, rounds.size(), behind, &mut Vec::new())?;
        let hops @ [there, back] = [only_hop(ahead)?, only_hop(behind)?];
        join(hops, joined)?;
        rounds.mover.prepare(joined, Direction::Forward, kind, round, label)?;
        rounds.expect_same_type::<V>();
        let Rounds { mover, links, .. } = rounds;
        if joined.passes.is_empty() {
            links.leave_round();
            return Ok(());
        }
        let most = joined.sent().max(joined.arrived());
        values.set_len((most + BLOCK.min(most)) * kind.bytes)?;
        let (values, room) = values.view_mut::<V>().split_at_mut(most);

        let mut lanes = ahead.passes.first().and_then(|pass| ahead.source_lanes(pass, kind.bytes));
        Cursor::new(first, first_sources, 0, blocks).take(ahead.sent(), |entries, run| match &mut lanes {
            None => gather(Direction::Forward, entries, &mut values[run]),
            Some(lanes) => {
                gather(Direction::Forward, entries, &mut room[..run.len()]);
                lanes.deal(room[..run.len()].as_bytes(), values.as_mut_bytes());
            }
        });
        let rest = &mut values[ahead.sent()..];
        Cursor::new(second, second_targets, 0, blocks)
            .take(behind.arrived(), |entries, run| gather(Direction::Backward, entries, &mut rest[run]));
        each_piece([there.outbound, back.inbound], |_, apart, together| {
            mover.ahead.view_mut::<V>()[together].copy_from_slice(&values[apart]);
        });

        mover.start(links, joined)?;
        mover.finish(links, joined, &mut |mover, _| {
            each_piece([there.inbound, back.outbound], |_, apart, together| {
                values[apart].copy_from_slice(&mover.ahead.view::<V>()[together]);
            });
            Ok(())
        })?;

        let (values, rest) = values.split_at(ahead.arrived());
        Cursor::new(first, first_targets, 0, blocks)
            .take(values.len(), |entries, run| scatter(Direction::Forward, entries, &values[run]));
        let mut lanes = behind.passes.first().and_then(|pass| behind.source_lanes(pass, kind.bytes));
        Cursor::new(second, second_sources, 0, blocks).take(behind.sent(), |entries, run| match &mut lanes {
            None => scatter(Direction::Backward, entries, &rest[run]),
            Some(lanes) => {
                lanes.collect(room[..run.len()].as_mut_bytes(), rest.as_bytes());
                scatter(Direction::Backward, entries, &room[..run.len()]);
            }
        });
        Ok(())
    }
}

/// That of a route in which this rank has no part has no lanes.
fn only_hop(route: &Route) -> Result<Hop<'_>> {
    let none = Hop { outbound: &[], inbound: &[], digits: &[], merges: &[], places: &[], way: Way::Pairwise };
    let mut hops = route.passes.iter().flat_map(|pass| route.hops_of(pass));
    let hop = hops.next().unwrap_or(none);
    let is_plain = hop.merges.is_empty() && hop.staying(route.rank) == 0 && hop.way.spreads() <= 1;
    require!(
        is_plain && hops.next().is_none() && hop.entries_before() == route.sent(),
        "layers share a round only if all of their entries go straight to other ranks, in one pass"
    );
    Ok(hop)
}

fn join([there, back]: [Hop<'_>; 2], route: &mut Route) -> Result<()> {
    route.clear();
    let [ways, _] = [[there.outbound, back.inbound], [there.inbound, back.outbound]].map(|side| {
        let first = route.lanes.len();
        route.lanes.reserve_exact(side[0].len() + side[1].len());
        each_piece(side, |rank, apart, _| match route.lanes[first..].last_mut() {
            Some(last) if last.rank == rank => last.count += apart.len(),
            _ => route.lanes.push(Lane::new(rank, apart.len())),
        });
        route.lanes.len()
    });
    // All ranks know of a spread, whether they have a part in it or not.
    route.claim_wide_hop(
        ways,
        if there.way.spreads() + back.way.spreads() > 0 { Way::Spread(1) } else { Way::Pairwise },
    );
    let sent = there.entries_before() + back.entries_after(route.rank);
    require!(sent <= PASS_UNITS, "layers that share a round may have {PASS_UNITS} entries, not {sent}");
    route.end_pass(sent, false)
}

/// Goes through two layers' lanes in order of ranks. `visit` gets each one's rank, and its places when the layers' values lie
/// one after the other, and when they lie in that order.
fn each_piece(lanes: [&[Lane]; 2], mut visit: impl FnMut(u32, Range<usize>, Range<usize>)) {
    let mut end = 0;
    let mut pieces = Vec::from_iter(lanes[0].iter().chain(lanes[1]).map(|lane| {
        end += lane.count as u32;
        (lane.rank, end - lane.count as u32..end)
    }));
    pieces.sort_by_key(|piece| piece.0);
    pieces.into_iter().fold(0, |start, (rank, apart)| {
        visit(rank, apart.start as usize..apart.end as usize, start..start + apart.len());
        start + apart.len()
    });
}

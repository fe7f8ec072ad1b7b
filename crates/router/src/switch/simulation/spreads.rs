//! Spreads that are far larger than what a router may hold, among late ranks, relays and cuts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use fastrand::Rng;
use zerocopy::IntoBytes;

use super::rank::{Exchange, Habit};
use super::{ALLOWANCE, Bug, World};
use crate::Placement;
use crate::limits::{BUNDLE_BYTES, BURST_BYTES, MARKS};
use crate::switch::Record;
use crate::wire::{FRAME_HEADER_BYTES, Head, Kind, LentPost, Span};

/// Whether a lane from one rank to another is large, in a job of so many.
type Shape = fn(u32, u32, u32) -> bool;

const SHAPES: [Shape; 6] = [
    |_, _, _| false,
    |_, _, _| true,
    |from, _, ranks| from == ranks / 2,
    |_, to, ranks| to == ranks / 2,
    |from, to, ranks| to == (from + 5) % ranks,
    // All of a row sends to one column.
    |from, to, ranks| to == from % ranks.isqrt() * ranks.isqrt() + from / ranks.isqrt(),
];

fn spread(rng: &mut Rng, ranks: u32, shape: Shape, large_bytes: usize) -> Exchange {
    let pairs = (0..ranks).flat_map(|from| (0..ranks).map(move |to| (from, to))).filter(|(from, to)| from != to);
    let mut lane = |(from, to)| {
        let bytes = if shape(from, to, ranks) { rng.usize(large_bytes / 2..large_bytes) } else { rng.usize(..9) / 6 };
        (bytes > 0).then(|| (from, to, Vec::from_iter((rng.u8(..)..=255).chain(0..255).cycle().take(bytes))))
    };
    Exchange { is_spread: true, messages: pairs.filter_map(&mut lane).collect() }
}

/// Ranks with boxes, on a grid of up to four hops.
fn lending_world(seed: u64, large_bytes: usize) -> World {
    println!("seed {seed}");
    let mut rng = Rng::with_seed(seed);
    let (machines, each, rails) = (rng.u16(2..14), rng.u16(1..3), rng.u16(1..3));
    let mut seats = Vec::from_iter((0..machines * each).map(|rank| (rank / each, rank % each % rails)));
    if rng.u8(..4) == 0 {
        rng.shuffle(&mut seats);
    }
    let placement = Placement::new(seats.into_iter()).with_radices([[2, 3, 4, 64][rng.usize(..4)], rng.u32(2..5)]);
    let draw = |_| {
        let (shape, bytes) = (SHAPES[rng.usize(..SHAPES.len())], [BUNDLE_BYTES, large_bytes][rng.usize(..2)]);
        spread(&mut rng, placement.ranks(), shape, bytes)
    };
    let exchanges = (0..4).map(draw).collect();
    let mut world = World::with(rng, Arc::new(placement), exchanges);
    world.ranks.iter_mut().for_each(|rank| rank.habit = Habit::Lends);
    world
}

/// Runs it to its end. Some rank is late for each exchange, and some link is cut for a while once that has come. Returns the
/// most that a router has held.
fn run_through_faults(mut world: World) -> usize {
    for exchange in 0..world.exchanges.len() {
        let (late, router) = (world.rng.usize(..world.ranks.len()), world.rng.usize(..world.switches.len()));
        world.ranks.iter_mut().for_each(|rank| rank.late_for = None);
        (world.ranks[late].late_for, world.cut) = (Some(exchange), None);
        world.run().unwrap();
        world.ranks.iter_mut().for_each(|rank| rank.late_for = Some(exchange + 1));
        world.cut = Some((router, world.rng.usize(..world.sockets[router].len())));
        world.run().unwrap();
    }
    world.cut = None;
    world.run().unwrap();
    assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank)), "a deadlock");
    world.most_held_bytes
}

/// It has the allowance, a backlog for each hop, and the write and the read that may pass each of those.
fn check_bound(seed: u64, bug: Option<Bug>) {
    let world = lending_world(seed, 3000).with_bug(bug);
    let hops = world.placement.grids(0).iter().map(Vec::len).max().unwrap();
    let unsent_bytes = ALLOWANCE.early_bytes + ALLOWANCE.open_bytes + ALLOWANCE.inbox_bytes;
    let (bound, held) = (unsent_bytes + hops * (ALLOWANCE.backlog_bytes + 2 * BURST_BYTES), run_through_faults(world));
    assert!(held <= bound + ALLOWANCE.early_bytes, "a router has held {held} bytes");
}

#[test]
fn a_router_holds_no_more_than_its_allowance_whoever_is_late_or_cut_off() {
    (0..300).for_each(|seed| check_bound(seed, None));
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [Bug::HastyRelay, Bug::SilentSender, Bug::GreedyRelay] {
        let fails = |seed| catch_unwind(AssertUnwindSafe(|| check_bound(seed, Some(bug)))).is_err();
        assert!((0..300).any(fails), "{bug:?} went unnoticed");
    }
}

#[test]
fn the_waits_of_a_large_spread_lead_to_the_rank_that_has_not_posted() {
    for seed in 0..200 {
        let mut world = lending_world(seed, 1000);
        let culprit = world.rng.u32(..world.placement.ranks());
        world.ranks[culprit as usize].is_paused = true;
        world.run().unwrap();
        let awaited = |rank: &u32| Some(world.switches[world.placement.router_of[*rank as usize] as usize].awaited());
        for rank in 0..world.placement.ranks() {
            assert!(std::iter::successors(Some(rank), awaited).take(12).any(|rank| rank == culprit));
        }
    }
}

#[test]
fn long_segments_arrive_in_their_own_spread_among_frames_with_or_without_boxes() {
    for seed in 0..150 {
        let mut world = World::new(seed, 1 + seed as u32 % 2);
        for exchange in world.exchanges.iter_mut().filter(|exchange| exchange.is_spread) {
            let one_in = [3, 20, u32::MAX][world.rng.usize(..3)];
            for (.., bytes) in &mut exchange.messages {
                let added_bytes = if world.rng.u32(..one_in) == 0 { world.rng.usize(..8000) } else { 0 };
                bytes.extend((0..added_bytes).map(|_| world.rng.u8(..)));
            }
        }
        let paused = world.rng.usize(..world.ranks.len());
        for is_paused in [true, false] {
            world.ranks[paused].is_paused = is_paused;
            world.run().unwrap();
        }
        assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank)));
    }
}

/// One spread among machines of one rank.
fn one_spread(machines: u16, radix: u32, shape: Shape, large_bytes: usize) -> World {
    let (mut rng, placement) = (Rng::with_seed(1), Placement::new((0..machines).map(|machine| (machine, 0))));
    let exchanges = vec![spread(&mut rng, machines.into(), shape, large_bytes)];
    let mut world = World::with(rng, Arc::new(placement.with_radices([radix; 2])), exchanges);
    world.ranks.iter_mut().for_each(|rank| rank.habit = Habit::Lends);
    world
}

#[test]
fn a_relay_holds_little_when_its_row_sends_to_one_column() {
    for radix in [16, 8, 4] {
        let held_bytes = run_through_faults(one_spread(256, radix, SHAPES[5], 16_000));
        assert!(held_bytes < 12_000, "{held_bytes} bytes at radix {radix}");
    }
}

#[test]
fn sums_count_each_rank_once_on_any_grid() {
    for (machines, radix) in (2..70).flat_map(|machines| [2, 3, 5, 9].map(|radix| (machines, radix))) {
        run_through_faults(one_spread(machines, radix, SHAPES[0], 0));
    }
}

#[test]
fn only_a_large_spread_costs_a_word_of_readiness_and_then_one_a_link() {
    for (radix, links) in [(16, 16 * 15), (4, 16 * 6)] {
        for (shape, most_words) in [(SHAPES[0], 0), (SHAPES[1], links)] {
            let mut world = one_spread(16, radix, shape, 1000);
            world.run().unwrap();
            let [_, ends, words] = world.sent;
            assert!(ends == links && (most_words / 2..=most_words).contains(&words), "{ends} ends, {words} words");
        }
    }
}

/// A router whose ranks have posted, or not, gets records that are sound but for a few bytes.
#[test]
fn damaged_parts_ends_and_posts_are_refused_without_a_panic() {
    let mut refused = 0;
    for seed in 0..1500 {
        let mut world = lending_world(seed, 300);
        for step in 0..world.rng.usize(..12 * world.ranks.len()) {
            world.step_rank(step % world.ranks.len()).unwrap();
            world.switches.iter_mut().for_each(|switch| _ = switch.advance_spread(&mut Vec::new()).unwrap());
        }
        let (rng, mut records) = (&mut world.rng, Vec::new());
        for switch in &mut world.switches[1..] {
            let link = switch.outlets.neighbours.binary_search(&0).ok();
            let sent = link
                .into_iter()
                .flat_map(|link| Vec::from_iter(std::iter::from_fn(|| switch.outlets.to_links[link].pop())));
            records.extend(Vec::from_iter(sent).into_iter().map(|record| (switch.outlets.router, record.front)));
        }
        let switch = &mut world.switches[0];
        let mut outcome = Ok(());
        if rng.u8(..4) == 0 {
            let mut marks = [crate::wire::Mark::default(); MARKS];
            marks
                .iter_mut()
                .skip(1)
                .zip(1..)
                .for_each(|(mark, at)| (mark.offset, mark.next_rank) = (9 * at, rng.u32(..40)));
            let post =
                LentPost { header: [0; FRAME_HEADER_BYTES], payload: Span { start: 0, bytes: rng.u64(..300) }, marks };
            let head = Head::new(Kind::LendPost, 0, 0, rng.u32(..3), size_of::<LentPost>());
            outcome = switch.read_rank(0, &[head.as_bytes(), post.as_bytes()].concat()).map(drop);
        }
        for (router, mut bytes) in records {
            let place = rng.usize(4..bytes.len());
            bytes[place] ^= if (16..24).contains(&place) || rng.bool() { 0 } else { rng.u8(..) };
            outcome = outcome.and_then(|()| switch.take_record(switch.outlets.link_to(router), Record::from(bytes)));
        }
        refused += u32::from(
            outcome.and_then(|()| (0..50).try_for_each(|_| switch.advance_spread(&mut Vec::new()).map(drop))).is_err(),
        );
    }
    assert!(refused > 300, "{refused}");
}

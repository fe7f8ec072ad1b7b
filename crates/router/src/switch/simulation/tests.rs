use std::sync::Arc;

use fastrand::Rng;
use hashferry_control::seal::{Chain, Damaged};
use zerocopy::IntoBytes;

use super::rank::{Exchange, Habit};
use super::{World, lenders};
use crate::Placement;
use crate::limits::{BOX_BYTES, BOXES};
use crate::wire::{FRAME_HEADER_BYTES, Head, Kind, Span};

#[test]
fn every_frame_and_segment_arrives_once_and_in_order_wherever_ranks_run() {
    for seed in 0..800 {
        let mut world = World::new(seed, 3);
        let paused = world.rng.usize(..world.ranks.len());
        for is_paused in [true, false] {
            world.ranks[paused].is_paused = is_paused;
            world.run().unwrap();
        }
        assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank)));
    }
}

#[test]
fn only_an_urgent_frame_that_leaves_its_router_ends_the_wait_for_other_frames() {
    for (to, is_urgent) in [(1, false), (1, true), (2, false), (2, true)] {
        let placement = Arc::new(Placement::new([(0, 0), (0, 0), (1, 0)].into_iter()));
        let switch = &mut World::with(Rng::with_seed(1), placement, Vec::new()).switches[0];
        let head = Head::new(Kind::Frame, 0, to, is_urgent.into(), FRAME_HEADER_BYTES);
        switch.read_rank(0, &[head.as_bytes(), &[0; FRAME_HEADER_BYTES]].concat()).unwrap();
        assert_eq!(switch.outlets.is_urgent, is_urgent && to == 2);
    }
}

#[test]
fn a_paused_rank_holds_up_only_those_who_need_it_and_little_waits_for_it() {
    for seed in 0..200 {
        let mut world = World::new(seed, u32::MAX);
        // Rank 1 sends to rank 0 without end, and nobody else needs either.
        for exchange in &mut world.exchanges {
            exchange.messages.retain(|&(from, to, _)| from > 1 && to > 1);
            exchange.messages.push((1, 0, vec![9; 1000]));
        }
        world.ranks[0].is_paused = true;
        world.ranks[1].habit = if seed % 2 == 0 { Habit::Copies } else { Habit::Lends };
        world.run().unwrap();
        assert!((2..world.ranks.len()).all(|rank| world.has_finished(rank)));
        let sender = &world.ranks[1];
        let held_back =
            if sender.habit == Habit::Copies { FRAME_HEADER_BYTES + 1000 - world.credit_bytes as usize } else { 0 };
        assert_eq!((sender.begun, sender.unwritten.len() + sender.ring.len()), (1, held_back));
        assert_eq!(sender.boxes.tally().returned(), 0);
    }
}

/// A world in which ranks are sure of no credit, or of a little.
fn scarce_world(seed: u64, spread_one_in: u32) -> World {
    World::new(seed, spread_one_in).with_scarce_credit([0, 50, 150][seed as usize % 3], seed as usize % 4)
}

#[test]
fn every_frame_arrives_once_and_in_order_where_ranks_must_ask_for_credit() {
    for seed in 0..800 {
        let mut world = scarce_world(seed, 5);
        let paused = world.rng.usize(..world.ranks.len());
        for is_paused in [true, false] {
            world.ranks[paused].is_paused = is_paused;
            world.run().unwrap();
        }
        assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank)));
    }
}

#[test]
fn nobody_waits_for_ever_for_the_credit_of_a_rank_that_has_left() {
    (0..300).for_each(|seed| lose_a_rank(scarce_world(seed, 5), seed));
}

#[test]
fn early_frames_stay_with_their_senders_where_credit_is_scarce() {
    for seed in 0..20 {
        let placement = Arc::new(Placement::new((0..100).map(|rank| (rank / 4, rank % 2))));
        let gather =
            |bytes| Exchange { is_spread: false, messages: (1..100).map(|from| (from, 0, vec![9; bytes])).collect() };
        let exchanges = [5, 5, 1000, 30].map(gather).into();
        let mut world = World::with(Rng::with_seed(seed), placement, exchanges).with_scarce_credit(50, 3);
        world.ranks[0].is_paused = true;
        world.run().unwrap();
        let bytes = world.switches[0].frames.waiting_bytes();
        assert!(bytes <= 96 * 50 + 3 * world.credit_bytes as usize, "{bytes} bytes wait");
        world.ranks[0].is_paused = false;
        world.run().unwrap();
        assert!((0..100).all(|rank| world.has_finished(rank)));
    }
}

#[test]
fn the_waits_of_a_spread_lead_to_the_rank_that_has_not_posted() {
    for seed in 0..200 {
        let mut world = World::new(seed, 1);
        let culprit = world.rng.u32(..world.placement.ranks());
        world.ranks[culprit as usize].is_paused = true;
        world.run().unwrap();
        let awaited = |rank: &u32| Some(world.switches[world.placement.router_of[*rank as usize] as usize].awaited());
        for rank in 0..world.placement.ranks() {
            assert!(std::iter::successors(Some(rank), awaited).take(8).any(|rank| rank == culprit));
        }
    }
}

#[test]
fn nobody_waits_for_ever_for_a_rank_that_has_left() {
    (0..200).for_each(|seed| lose_a_rank(World::new(seed, 4), seed));
}

fn lose_a_rank(mut world: World, seed: u64) {
    let first = world.rng.usize(..world.ranks.len());
    // Half of them leave in the middle of an exchange.
    for step in 0..(seed % 2 * seed) as usize {
        world.step_rank(step % world.ranks.len()).unwrap();
    }
    world.ranks[first].has_left = true;
    for _ in 0..world.ranks.len() {
        world.run().unwrap();
        world.ranks.iter_mut().for_each(|rank| rank.has_left |= rank.mourns.is_some());
    }
    assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank) || world.ranks[rank].has_left));
}

/// The ranks compare each byte that they get with what was sent.
#[test]
fn a_bit_that_flips_between_machines_is_found_and_reaches_no_rank() {
    for seed in 0..150 {
        let mut sound = World::new(seed, 2);
        sound.run().unwrap();
        for _ in 0..sound.crossed_bits.min(8) {
            let mut world = World::new(seed, 2);
            world.flipped_bit = Some(sound.rng.usize(..sound.crossed_bits));
            assert!(world.run().is_err_and(|error| Damaged::caused(&error)), "bit {:?}", world.flipped_bit);
        }
    }
}

#[test]
fn damaged_streams_are_refused_without_a_panic() {
    let is_refused = |&seed: &u64| {
        let mut world = World::new(seed, 2);
        world.damage_one_in = Some(20);
        world.run().is_err()
    };
    assert!((0..3000).filter(is_refused).count() > 1000);
    for seed in 0..1000 {
        let mut world = scarce_world(seed, 5);
        world.damage_one_in = Some(20);
        let _ = world.run();
    }
}

/// Sound seals let the nonsense through to the decoders, amid wishes and frames that are under way.
#[test]
fn nonsense_from_a_router_or_a_rank_is_refused_without_a_panic() {
    let mut refused = 0;
    for seed in 0..3000 {
        let mut world = World::new(seed, 3);
        (0..4 * world.ranks.len()).for_each(|step| _ = world.step_rank(step % world.ranks.len()).unwrap());
        let (rng, switch, mut chain) = (&mut world.rng, &mut world.switches[0], Chain::default());
        let is_from_rank = switch.outlets.neighbours.is_empty() || rng.bool();
        let outcome = (0..20).try_for_each(|_| {
            let bytes = [0, 16, 32, 72, rng.usize(..600)][rng.usize(..5)];
            let names = [rng.u32(..23), rng.u32(..6).wrapping_sub(1), rng.u32(..6).wrapping_sub(1), rng.u32(..3)];
            let head = [names.as_bytes(), (bytes as u64).as_bytes()].concat();
            let body: Vec<u8> =
                std::iter::repeat_with(|| edgy_number(rng).to_ne_bytes()).flatten().take(bytes).collect();
            match is_from_rank {
                true => switch.read_rank(0, &[head, body].concat()).map(drop),
                false => switch.read_link(0, &[chain.chunk(&head), chain.chunk(&body)].concat()).map(drop),
            }?;
            switch.advance_spread(&mut Vec::new())?;
            switch.resume(0).and_then(|_| switch.write_rank(0, <[u8]>::len)).map(drop)
        });
        refused += u32::from(outcome.is_err());
    }
    assert!(refused > 2000, "{refused}");
}

/// A number near 0, or near the edge of a box.
fn edgy_number(rng: &mut Rng) -> u64 {
    let edge = [0, 0, 0, 1, rng.u64(..=BOXES as u64 + 1)][rng.usize(..5)] * BOX_BYTES;
    edge.wrapping_add(rng.u64(..100)).wrapping_sub(if rng.u8(..4) == 0 { 50 } else { 0 })
}

#[test]
fn a_span_is_taken_only_if_it_lies_in_one_box_of_its_own_rank() {
    let (mut rng, lender) = (Rng::with_seed(5), lenders(3)(1));
    for _ in 0..100_000 {
        let span @ Span { start, bytes } = Span { start: edgy_number(&mut rng), bytes: edgy_number(&mut rng) };
        let is_inside = start / BOX_BYTES < BOXES as u64 && bytes <= BOX_BYTES - start % BOX_BYTES;
        assert_eq!(
            lender.stretch(span).ok().map(|stretch| stretch.len() as u64),
            is_inside.then_some(bytes),
            "{span:?}"
        );
    }
}

#[test]
fn frames_far_beyond_the_credit_cross_while_ranks_that_have_given_theirs_are_at_work() {
    for (seed, habit) in (0..40).zip([Habit::Gives, Habit::Lends].into_iter().cycle()) {
        let mut rng = Rng::with_seed(seed);
        let mut message = |from: u32| (from, from ^ 3, (0..4000).map(|_| rng.u8(..)).collect());
        let exchanges = [(); 2].map(|()| Exchange { is_spread: false, messages: (0..4).map(&mut message).collect() });
        let placement = Placement::new([(0, 0), (0, 1), (1, 0), (1, 1)].into_iter());
        let mut world = World::with(rng, Arc::new(placement), exchanges.into());
        // The other two wait in their exchange, and then run ahead into the next.
        for (rank, is_first) in world.ranks.iter_mut().zip([true, true, false, false]) {
            (rank.habit, rank.is_at_work) = (if is_first { Habit::Gives } else { habit }, is_first);
        }
        world.run().unwrap();
        let progress = |rank: &super::Rank| (rank.begun, rank.boxes.tally().returned());
        assert_eq!(world.ranks.iter().map(progress).collect::<Vec<_>>(), [(1, 1), (1, 1), (2, 1), (2, 1)]);
        world.ranks.iter_mut().for_each(|rank| rank.is_at_work = false);
        world.run().unwrap();
        assert!((0..4).all(|rank| world.has_finished(rank)));
    }
}

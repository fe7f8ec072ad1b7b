//! Large frames that stay in their rank's boxes, and small ones that travel in sheaves.

use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry::local::{self, Transport};
use hashferry::{Combine, Direction, Ends, Entries, Error, Layer, Records, Result, World, first_hash};

use crate::model::*;

/// A layer whose entries have the same number as their slot at both ends, and a number that no other has.
fn numbered_layer(world: &mut World, owners: impl Iterator<Item = u32>) -> Result<Layer> {
    let (rank, size, mut arrived) = (world.rank(), world.size(), Vec::<u32>::new());
    let hashes: Vec<u32> = owners.map(|owner| first_hash(owner, size) as u32).collect();
    let sent: Vec<u32> = (0..hashes.len() as u32).map(|index| 1 + index * size + rank).collect();
    let route = world.open_round(Records::fixed(&hashes, &sent, 1), Combine::No, |new| {
        arrived.extend(new.elements::<u32>());
        Ok(())
    })?;
    world.retain(&route, Ends::new(&sent), Ends::new(&arrived))
}

/// Checks every value that arrives.
fn replay(world: &mut World, layer: Layer, direction: Direction, salt: u64, work: impl FnOnce()) -> Result<()> {
    let value = |slot: &u32| u64::from(*slot) << 8 | salt;
    let replay = world.begin(layer, direction, |from, sent| {
        sent.iter_mut().zip(from.slots).for_each(|(sent, slot)| *sent = value(slot))
    })?;
    work();
    replay.finish(|to, arrived| assert!(to.slots.iter().map(value).eq(arrived.iter().copied())))
}

#[test]
fn many_uneven_passes_arrive_whole_whether_or_not_ranks_work_between_the_halves() {
    for transport in [Transport::Rings, Transport::Sockets, Transport::Tcp] {
        local::run_with(4, over(transport), |world| {
            // Far more than a rank's credit, and half of it for rank 0.
            let (rank, owner) = (u64::from(world.rank()), |drawn: u64| (drawn % 6).saturating_sub(2) as u32);
            let layer = numbered_layer(world, (0..rank * 400_000).map(|index| owner(draw([rank, index / 300, 0]))))?;
            for salt in 0..12 {
                let works = !draw([rank, salt / 3, 1]).is_multiple_of(3);
                let direction = [Direction::Forward, Direction::Backward][salt as usize % 2];
                replay(world, layer, direction, salt, || {
                    std::thread::sleep(Duration::from_millis(20 * u64::from(works)))
                })?;
            }
            Ok(())
        })
        .unwrap();
    }
}

/// In the third replay of each kind, partners differ in their ways.
#[test]
fn a_replay_in_one_call_has_the_bits_of_one_in_halves_and_takes_turns() {
    const KEYS: usize = 200_000;
    for (transport, combine) in
        [(Transport::Rings, Combine::Equal), (Transport::Sockets, Combine::No), (Transport::Tcp, Combine::Equal)]
    {
        local::run_with(4, over(transport), |world| {
            let (rank, mut arrived) = (u64::from(world.rank()), Vec::<u32>::new());
            let keys: Vec<u32> =
                (0..rank * 150_000).map(|index| (draw([rank, index, 3]) % KEYS as u64) as u32).collect();
            let hashes: Vec<u32> =
                keys.iter().map(|key| first_hash((key % 6).saturating_sub(2), 4) as u32 + key).collect();
            let route = world.open_round(Records::fixed(&hashes, &keys, 1), combine, |new| {
                arrived.extend(new.elements::<u32>());
                Ok(())
            })?;
            let layer = world.retain(&route, Ends::new(&keys), Ends::new(&arrived))?;
            let values: Vec<f64> = (0..3 * KEYS as u64).map(|slot| 1.0 / draw([rank, slot, 4]) as f64).collect();
            for (direction, width) in
                [(Direction::Forward, 1), (Direction::Backward, 3), (Direction::Both, 1), (Direction::Forward, 3)]
            {
                let mut all_sums = [(); 3].map(|()| vec![0.0; values.len()]);
                for (sums, is_one_call) in all_sums.iter_mut().zip([false, true, rank % 2 == width as u64 / 2]) {
                    let (has_scattered, took_turns) = (AtomicBool::new(false), AtomicBool::new(false));
                    let gather = |from: Entries<'_>, sent: &mut [f64]| {
                        took_turns.store(has_scattered.load(Relaxed), Relaxed);
                        from.read(width, &values, sent);
                    };
                    let scatter = |to: Entries<'_>, arrived: &[f64]| {
                        has_scattered.store(true, Relaxed);
                        to.add(width, arrived, sums);
                    };
                    match is_one_call {
                        true => world.replay(layer, direction, width, gather, scatter)?,
                        false => world.begin_wide(layer, direction, width, gather)?.finish(scatter)?,
                    }
                    assert!(rank < 3 || took_turns.into_inner() == (is_one_call && direction != Direction::Both));
                }
                assert!(all_sums.iter().all(|sums| *sums == all_sums[0]), "{direction:?}");
                assert!(rank == 0 || all_sums[0].iter().any(|&sum| sum > 0.0));
            }
            Ok(())
        })
        .unwrap();
    }
}

#[test]
fn a_rank_that_gives_up_a_replay_sends_nothing_else_in_its_place() {
    for posts in [false, true] {
        let has_given_up = Barrier::new(2);
        let outcome = local::run_with(2, over(Transport::Tcp), |world| {
            let layer = numbered_layer(world, std::iter::repeat_n(1, if world.rank() == 0 { 1000 } else { 0 }))?;
            // Most of the frame still waits for credit when its sender turns to other things.
            let begin = |world| World::begin_wide(world, layer, Direction::Forward, 1000, |_, sent| sent.fill(7u64));
            if world.rank() == 1 {
                has_given_up.wait();
                return begin(world)?.finish(|_, arrived| assert!(arrived.iter().all(|&value| value == 7)));
            }
            drop(world.begin_wide(layer, Direction::Forward, 1000, |_, sent| sent.fill(7u64))?);
            if posts {
                world.post(&mut [8 << 20, 0], false).iter_mut().for_each(|post| post.frame().fill(9));
            }
            world.release_scratch();
            has_given_up.wait();
            Ok(())
        });
        assert!(matches!(outcome, Err(Error::Usage(text)) if text.contains("rank 0 did not finish round")));
    }
}

const WIDE: u32 = 70;

/// Lanes of one value up to several kilobytes between all ranks but the last, which keeps the layer from being a spread.
fn wide_layer(world: &mut World) -> Result<Layer> {
    let rank = world.rank();
    let count = |owner: u32| [1, 1, 4, 0, 30, 400, 600][(draw([rank.into(), owner.into(), 2]) % 7) as usize];
    let owners = (0..WIDE - 1).filter(|_| rank < WIDE - 1);
    numbered_layer(world, owners.flat_map(|owner| std::iter::repeat_n(owner, count(owner))))
}

#[test]
fn small_and_large_lanes_of_a_dense_layer_with_an_idle_rank_arrive_whole() {
    for transport in [Transport::Rings, Transport::Tcp] {
        local::run_with(WIDE, over(transport), |world| {
            let layer = wide_layer(world)?;
            for salt in 0..6 {
                replay(world, layer, [Direction::Forward, Direction::Backward][salt as usize % 2], salt, || {})?;
            }
            Ok(())
        })
        .unwrap();
    }
}

#[test]
fn a_rank_that_replays_a_wide_layer_the_other_way_is_refused() {
    let outcome = local::run(WIDE, |world| {
        // All lanes are as long, so only their terms differ.
        let rank = world.rank();
        let layer = numbered_layer(world, (0..WIDE - 1).filter(|_| rank < WIDE - 1))?;
        replay(world, layer, if rank == 41 { Direction::Backward } else { Direction::Forward }, 0, || {})
    });
    assert!(
        matches!(&outcome, Err(Error::Usage(text)) if text.contains("out of step") && text.contains("rank 41")),
        "{outcome:?}"
    );
}

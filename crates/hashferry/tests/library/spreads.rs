//! Open rounds beyond 64 processes, which routers carry in one hop.

use hashferry::local::{self, Options, Transport};
use hashferry::{Combine, Direction, Ends, Error, Records, Result, World, first_hash};

use crate::model::*;

const SIZE: u32 = 70;

/// Whom a rank's records go to.
type Pattern = fn(rank: u32) -> Vec<u32>;

fn scattered(rank: u32, count: u64) -> impl Iterator<Item = u32> {
    (0..count).map(move |index| (draw([1, rank.into(), index]) % u64::from(SIZE)) as u32)
}

const PATTERNS: [Pattern; 6] = [
    |_| vec![],
    |rank| scattered(rank, u64::from(rank % 3)).collect(),
    |rank| scattered(rank, 300 * u64::from(rank % 5)).collect(),
    // Several windows, in which late lanes lie between others.
    |rank| scattered(rank, 100).chain(vec![7; 5000 * (rank as usize % 2)]).collect(),
    // Several passes.
    |rank| if rank == 3 { vec![9; 140_000] } else { vec![rank, 3] },
    |rank| if rank == 69 { scattered(rank, 70_000).collect() } else { vec![] },
];

/// Sends numbers that name their senders and owners, and follows the route every way. Returns them as they arrived.
fn check_every_way(world: &mut World, pattern: Pattern) -> Result<Vec<u32>> {
    let (rank, owners) = (world.rank(), pattern(world.rank()));
    let hashes: Vec<u32> = owners.iter().map(|&owner| first_hash(owner, world.size()) as u32).collect();
    let sent: Vec<u32> = owners.iter().zip(0..).map(|(owner, index)| owner << 25 | rank << 18 | index).collect();
    let mut arrived = Vec::<u32>::new();
    let route = world.open_round(Records::tagged(&hashes, &sent, 1, &sent), Combine::No, |new| {
        assert_eq!(new.tags(), new.elements::<u32>());
        arrived.extend(new.tags());
        Ok(())
    })?;
    assert!(arrived.iter().all(|number| number >> 25 == rank));

    let is_chosen = |number: &u32, one_in: u64| draw([2, (*number).into(), 0]).is_multiple_of(one_in);
    for one_in in [1, 2, 200] {
        let flags =
            |numbers: &[u32]| numbers.iter().map(|number| is_chosen(number, one_in).into()).collect::<Vec<u8>>();
        let chosen =
            |numbers: &[u32]| numbers.iter().copied().filter(|number| is_chosen(number, one_in)).collect::<Vec<_>>();
        let mut kept = world.keep(&route, &flags(&sent), &flags(&arrived))?;
        kept.append(&route)?;
        let [sources, targets] = [&sent, &arrived].map(|numbers| [chosen(numbers), numbers.clone()].concat());
        let mut values = buffer::<u32>(world);
        world.forward(&kept, 1, &sources, &mut values)?;
        assert_eq!(&values[..], targets);
        world.backward(&kept, 1, &targets, &mut values)?;
        assert_eq!(&values[..], sources);

        let (layer, mut count) = (world.retain(&kept, Ends::new(&sources), Ends::new(&targets))?, 0);
        let triple = |slots: &[u32]| slots.iter().flat_map(|&slot| [slot, !slot, 5]).collect::<Vec<_>>();
        for direction in [Direction::Forward, Direction::Backward, Direction::Both] {
            let replay = world.begin_wide(layer, direction, 3, |ends, out| out.copy_from_slice(&triple(ends.slots)))?;
            replay.finish(|ends, values: &[u32]| {
                assert_eq!(values, triple(ends.slots));
                count += ends.slots.len();
            })?;
        }
        assert_eq!(count, 2 * (sources.len() + targets.len()));
    }
    Ok(arrived)
}

#[test]
fn even_and_skewed_traffic_arrives_in_one_order_and_replays_every_way() {
    let [first, second] = [Transport::Rings, Transport::Tcp].map(|transport| {
        let all = |world: &mut World| PATTERNS.into_iter().map(|pattern| check_every_way(world, pattern)).collect();
        local::run_with::<Vec<_>>(SIZE, over(transport), all).unwrap()
    });
    assert!(first == second);
    for (index, pattern) in PATTERNS.into_iter().enumerate() {
        let mut arrived: Vec<u32> = first.iter().flat_map(|rank| &rank[index]).copied().collect();
        arrived.sort_unstable();
        arrived.dedup();
        assert_eq!(arrived.len(), (0..SIZE).map(|rank| pattern(rank).len()).sum::<usize>());
    }
}

#[test]
fn frames_that_leave_ahead_of_their_pass_arrive_in_order() {
    // Ranks have different numbers of passes, and rank 0 more than its credit covers.
    let pattern: Pattern = |rank| {
        let count = if rank == 0 { 260_000 } else { 70_000 * u64::from(rank % 3) };
        scattered(rank, count).map(|owner| owner % if rank < 10 { 20 } else { 5 }).collect()
    };
    let [first, second] = [Transport::Rings, Transport::Tcp]
        .map(|transport| local::run_with(20, over(transport), |world| check_every_way(world, pattern)).unwrap());
    assert!(first == second);
}

#[test]
fn ragged_records_arrive_whole() {
    let length = |hash: u32| if hash.is_multiple_of(50) { 70_000 } else { hash % 9 * 4 };
    let counts = local::run(SIZE, |world| {
        let hashes: Vec<u32> = (0..60).map(|index| draw([3, world.rank().into(), index]) as u32).collect();
        let words = hashes.iter().flat_map(|&hash| std::iter::repeat_n(hash, length(hash) as usize / 4));
        let bytes: Vec<u8> = words.flat_map(u32::to_le_bytes).collect();
        let (lengths, rank): (Vec<u32>, _) = (hashes.iter().copied().map(length).collect(), world.rank());
        let route = world.open_round(Records::ragged(&hashes, &bytes, &lengths), Combine::No, |new| {
            for (record, hash) in
                new.iter().filter_map(|record| Some((record, u32::from_le_bytes(*record.first_chunk()?))))
            {
                assert_eq!(hashferry::owner(hash, SIZE), rank);
                assert_eq!(record, hash.to_le_bytes().repeat(length(hash) as usize / 4));
            }
            Ok(())
        })?;
        Ok(route.arrived())
    });
    assert_eq!(counts.unwrap().iter().sum::<usize>(), 60 * SIZE as usize);
}

#[test]
fn the_owner_of_a_hot_key_holds_a_few_megabytes_however_many_send_it_wide_records() {
    for (size, record_bytes) in [(40, 1 << 20), (150, 256 << 10), (300, 128 << 10)] {
        // The rank has 8 MiB. It is also charged for its router's two copies of a window, of 2.5 MiB in whole records.
        let window_bytes = (5 << 19) / record_bytes * record_bytes;
        let options = Options { memory_bytes: Some((8 << 20) + 2 * window_bytes as u64), ..Options::default() };
        let arrived = local::run_with(size, options, |world| {
            let record = vec![1u8; record_bytes];
            Ok(world.open_round(Records::fixed(&[0], &record, record_bytes), Combine::No, |_| Ok(()))?.arrived())
        });
        assert_eq!(arrived.unwrap()[0], size as usize);
    }
}

#[test]
fn a_round_takes_one_message_and_a_sparse_layer_none_from_those_without_a_part() {
    local::run(SIZE, |world| {
        let key = (0..).find(|&key| world.owner(hash(key)) == 1).unwrap();
        let layer = keyed_layer(world, &[key][..usize::from(world.rank() == 0)], Combine::No)?;
        world.begin(layer, Direction::Forward, |_, out| out.fill(1u8))?.finish(|_, _| {})?;
        let stats = world.stats()?;
        assert_eq!((stats.messages, stats.routing_bytes > 0), (1 + u64::from(world.rank() == 0), world.rank() < 2));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_rank_that_is_out_of_step_or_gone_is_named() {
    let send =
        |world: &mut World, width| world.open_round(Records::fixed::<u8>(&[], &[], width), Combine::No, |_| Ok(()));
    let outcome = local::run(SIZE, |world| send(world, 1 + usize::from(world.rank() == 41)).map(drop));
    assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains("but rank 41 is")), "{outcome:?}");

    let mut worlds = local::worlds(SIZE, Options::default()).unwrap();
    worlds.remove(41);
    std::thread::scope(|scope| {
        for world in &mut worlds {
            scope.spawn(|| assert!(matches!(send(world, 1), Err(Error::PartnerLost { partner: 41, .. }))));
        }
    });
}

#[test]
fn reductions_follow_the_binomial_tree_at_any_size() {
    fn expected(first: u32, span: u32, size: u32, place: u64) -> u64 {
        match span / 2 {
            0 => u64::from(first) + place,
            half if first + half >= size => expected(first, half, size, place),
            half => draw([expected(first, half, size, place), expected(first + half, half, size, place), 0]),
        }
    }
    for size in [1, 3, 16, 17, 70, 176, 290] {
        let right: Vec<u64> = (0..40_001).map(|place| expected(0, 512, size, place)).collect();
        local::run(size, |world| {
            let own: Vec<u64> = (u64::from(world.rank())..).take(right.len()).collect();
            for length in [2, 300, 513, 2501, 5000, 40_001] {
                let [mut all, mut first] = [0; 2].map(|_| own[..length].to_vec());
                world.all_reduce(&mut all, |left, right| draw([left, right, 0]))?;
                world.reduce(&mut first, |left, right| draw([left, right, 0]))?;
                world.broadcast(0, &mut first)?;
                assert!(all == first && all == right[..length]);
            }
            // Wide elements cannot be sliced.
            let mut wide = own.as_chunks::<3000>().0[..3].to_vec();
            world.all_reduce(&mut wide, |left, right| std::array::from_fn(|at| draw([left[at], right[at], 0])))?;
            assert!(wide.concat() == right[..9000]);
            Ok(())
        })
        .unwrap();
    }
}

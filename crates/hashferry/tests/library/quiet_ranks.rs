//! What a layer costs a rank that has little or no part in it, and who waits for a rank that is late.

use std::sync::{Condvar, Mutex};
use std::time::Duration;

use hashferry::local::{self, Transport};
use hashferry::{Combine, Direction, Ends, Layer, Records, Result, Route, World, first_hash};

use crate::model::*;

const SIZE: u32 = 70;
const LAST: u32 = SIZE - 1;

/// Sends a record of `bytes` to each of these ranks.
fn route_to(world: &mut World, owners: &[u32], bytes: usize) -> Result<Route> {
    let hashes: Vec<u32> = owners.iter().map(|&owner| first_hash(owner, world.size()) as u32).collect();
    world.open_round(Records::fixed(&hashes, &vec![0u8; owners.len() * bytes], bytes), Combine::No, |_| Ok(()))
}

fn retain_plainly(world: &mut World, route: &Route) -> Result<Layer> {
    world.retain(route, Ends::new(&vec![0; route.sent()]), Ends::new(&vec![0; route.arrived()]))
}

fn replay(world: &mut World, layer: Layer, direction: Direction) -> Result<()> {
    world.begin(layer, direction, |_, values| values.fill(1u32))?.finish(|_, _| {})
}

/// So many records for each of 40 ranks, none of which is the last.
fn many_lanes(rank: u32, each: u32) -> Vec<u32> {
    (0..40 * each).map(|index| (rank + 1 + index % 40) % LAST).collect()
}

#[test]
fn a_layer_costs_a_rank_with_no_part_no_byte_and_no_message() {
    local::run(SIZE, |world| {
        let rank = world.rank();
        // One round has several passes, and the others are appended.
        let mut route = route_to(world, &many_lanes(rank, if rank == 0 { 10 } else { 0 }), 16 << 10)?;
        route.append(&route_to(world, &many_lanes(rank, u32::from(rank != LAST)), 8)?)?;
        route.append(&route_to(world, &vec![0; if rank < 3 { 50_000 } else { 0 }], 8)?)?;
        let (layer, before) = (retain_plainly(world, &route)?, world.stats()?.messages);
        replay(world, layer, Direction::Both)?;
        let stats = world.stats()?;
        assert_eq!([stats.routing_bytes, stats.local_bytes, stats.messages - before] == [0; 3], rank == LAST);
        Ok(())
    })
    .unwrap();
}

/// Busy ranks have many lanes in each of the parts. The last rank sends or gets `few` entries, all in the first.
fn route_with_a_quiet_rank(world: &mut World, few: usize, parts: usize, is_sender: bool) -> Result<Route> {
    let (rank, (sender, owner)) = (world.rank(), if is_sender { (LAST, 0) } else { (1, LAST) });
    let busy = many_lanes(rank, u32::from(rank != LAST));
    let mut route = route_to(world, &[busy.clone(), vec![owner; if rank == sender { few } else { 0 }]].concat(), 8)?;
    for _ in 1..parts {
        route.append(&route_to(world, &busy, 8)?)?;
    }
    Ok(route)
}

#[test]
fn a_rank_with_a_few_entries_among_busy_ones_keeps_the_bound_on_routing_bytes() {
    let mut worlds = local::worlds(SIZE, Default::default()).unwrap();
    let all_routes = |world: &mut World| -> Vec<Route> {
        let route = |case: usize| route_with_a_quiet_rank(world, 1 + case % 3, [1, 6][case / 3 % 2], case < 6);
        (0..12).map(route).collect::<Result<_>>().unwrap()
    };
    let routes = std::thread::scope(|scope| {
        let threads: Vec<_> = worlds.iter_mut().map(|world| scope.spawn(|| all_routes(world))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
    });
    // Retaining sends nothing, so one rank can go on alone, to far more layers than the term in P would cover.
    for (rank, layers) in [(0, 100), (LAST as usize, 17_000)] {
        for ((route, case), (tag_bits, multiple)) in
            routes[rank].iter().zip(0..).flat_map(|one| [(one, (8, 2)), (one, (32, 3))])
        {
            let numbers = |count: usize, bits: u32| -> Vec<u32> {
                (0..count as u64).map(|at| (draw([case, at, bits.into()]) as u32 | 1 << 31) >> (32 - bits)).collect()
            };
            let ends = [route.sent(), route.arrived()].map(|count| [32, tag_bits].map(|bits| numbers(count, bits)));
            let (world, [sources, targets]) =
                (&mut worlds[rank], ends.each_ref().map(|[slots, tags]| Ends { slots, tags }));
            (0..layers).try_for_each(|_| world.retain(route, sources, targets).map(drop)).unwrap();
            let stats = world.stats().unwrap();
            let bound = multiple * stats.traffic_bytes + 64 * u64::from(SIZE) + 4096;
            assert!(stats.routing_bytes <= bound && stats.local_bytes == 0, "rank {rank}, case {case}: {stats:?}");
            world.drop_layers_from(Layer(0));
        }
    }
}

#[test]
fn the_route_of_every_pass_counts_as_routing_bytes() {
    let figures = |passes: usize| {
        let all = local::run(2, |world| {
            let owners: Vec<u32> = (0..60_000).map(|index| draw([7, index, 0]) as u32 % 2).collect();
            let (mut route, part) = (route_to(world, &owners, 4)?, route_to(world, &owners, 4)?);
            (1..passes).try_for_each(|_| route.append(&part))?;
            retain_plainly(world, &route)?;
            world.stats()
        });
        all.unwrap()[0]
    };
    // Half of the entries cross, and the layer holds little but a bit for the lane of each.
    for stats in [1, 8].map(figures) {
        assert!(stats.routing_bytes >= stats.local_bytes * 9 / 10, "{stats:?}");
    }
}

/// Counts the ranks that have got somewhere, for those that stand still until then.
#[derive(Default)]
struct Gate(Mutex<u32>, Condvar);

impl Gate {
    fn pass(&self) {
        *self.0.lock().unwrap() += 1;
        self.1.notify_all();
    }

    fn opens_after(&self, ranks: u32) -> bool {
        let patience = Duration::from_secs(60);
        !self.1.wait_timeout_while(self.0.lock().unwrap(), patience, |passed| *passed < ranks).unwrap().1.timed_out()
    }
}

#[test]
fn a_replay_does_not_wait_for_a_paused_rank_that_nobody_needs() {
    type Pattern = fn(rank: u32) -> Vec<u32>;
    let cases: [(u32, usize, Pattern); 6] = [
        // More than a window for one owner.
        (SIZE, 8, |rank| vec![0; if rank == 1 || rank == 2 { 50_000 } else { 0 }]),
        (8, 2 << 20, |rank| vec![0; usize::from(rank == 1 || rank == 2)]),
        // Every rank sends, and one has lanes to far ranks.
        (SIZE, 8, |rank| if rank == 0 { (64..LAST).collect() } else { vec![if rank == LAST { 1 } else { 0 }; 2] }),
        // Every rank sends to itself and 32 others.
        (SIZE, 8, |rank| {
            (0..33).map(|step| (rank + step) % SIZE).map(|to| if to == LAST { rank } else { to }).collect()
        }),
        // Many lanes among up to 64 ranks, with records too wide for a grid.
        (40, 128 << 10, |rank| if rank == 0 { (1..39).collect() } else { vec![rank % 38 + 1; 2] }),
        (SIZE, 8, |rank| many_lanes(rank, u32::from(rank != LAST))),
    ];
    for (number, (size, bytes, pattern)) in cases.into_iter().enumerate() {
        let (gate, paused) = (Gate::default(), size - 1);
        let needed = pattern(paused).into_iter().chain([paused]).collect::<std::collections::BTreeSet<_>>();
        let was_free = local::run(size, |world| {
            let route = route_to(world, &pattern(world.rank()), bytes)?;
            let layer = retain_plainly(world, &route)?;
            let was_free = world.rank() != paused || gate.opens_after(size - needed.len() as u32);
            replay(world, layer, Direction::Forward)?;
            gate.pass();
            Ok(was_free)
        });
        assert!(was_free.unwrap()[paused as usize], "case {number}");
    }
}

#[test]
fn a_layer_is_a_spread_if_all_ranks_have_traffic_and_one_has_many_lanes() {
    let messages = local::run(SIZE, |world| {
        let rank = world.rank();
        let owners = if rank == 0 { many_lanes(0, 1) } else { vec![0; 2] };
        let route = route_to(world, &owners, 8)?;
        let flags = |count: usize, most: usize| (0..count).map(|index| u8::from(index < most)).collect::<Vec<_>>();
        let narrowed = world.keep(
            &route,
            &flags(route.sent(), if rank == 0 { 5 } else { 2 }),
            &flags(route.arrived(), if rank <= 5 { usize::MAX } else { 0 }),
        )?;
        let mut messages = Vec::new();
        for route in [route, narrowed] {
            let (layer, before) = (retain_plainly(world, &route)?, world.stats()?.messages);
            replay(world, layer, Direction::Forward)?;
            messages.push(world.stats()?.messages - before);
        }
        Ok(messages)
    });
    assert_eq!(messages.unwrap()[0], [1, 5]);
}

#[test]
fn the_first_half_of_a_replay_of_several_passes_does_not_wait_for_a_late_rank() {
    let (gate, size) = (Gate::default(), 16);
    let was_free = local::run_with(size, over(Transport::Sockets), |world| {
        let rank = world.rank();
        let owners = (0..if rank == 0 { 280_000 } else { 0 }).map(|index| 1 + index % (size - 1));
        let routes =
            [route_to(world, &owners.collect::<Vec<_>>(), 4)?, route_to(world, &[1][..usize::from(rank == 0)], 4)?];
        let [large, small] = [retain_plainly(world, &routes[0])?, retain_plainly(world, &routes[1])?];
        let mut was_free = rank == 0 || gate.opens_after(1);
        // This leaves rank 0 next to no credit with the router of rank 1, and the ring to its own router empty.
        let width = hashferry_router::credit_bytes(size) as usize - 1024;
        world.begin_wide(small, Direction::Forward, width, |_, values| values.fill(1u8))?.finish(|_, _| {})?;
        let replay = world.begin(large, Direction::Forward, |_, values| values.fill(1u32))?;
        gate.pass();
        replay.finish(|_, values| was_free &= values.iter().all(|&value| value == 1))?;
        Ok(was_free)
    });
    assert!(was_free.unwrap().into_iter().all(|was_free| was_free));
}

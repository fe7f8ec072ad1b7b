use hashferry::local;
use hashferry::{Combine, Direction, Ends, Error, Layer, Records, Result, World};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::*;

/// Replays a layer of `keyed_layer` backward, checks it, and returns how many entries this rank sent.
fn check(world: &mut World, layer: Layer) -> Result<usize> {
    let mut count = 0;
    world.begin(layer, Direction::Backward, |targets, out: &mut [u32]| out.copy_from_slice(targets.slots))?.finish(
        |sources, values| {
            assert_eq!((sources.slots, sources.first), (values, count));
            count += values.len();
        },
    )?;
    Ok(count)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, rng_seed: RngSeed::Fixed(7), ..Default::default() })]

    #[test]
    fn each_end_gets_the_other_ends_value(
        size in 1u32..12, radix in 2u32..17, seed: u64, most in prop_oneof![3 => Just(5u64), 3 => Just(900), 1 => Just(80_000)],
    ) {
        local::run(size, |world| {
            world.set_radix(radix)?;
            let sent = keys_sent(seed, world.rank(), most, 1 << 20);
            let (route, arrived) = send(world, &sent, Combine::No)?;
            let (sources, targets) = (narrow(&sent), narrow(&arrived));
            let signs = |slots: &[u32], end: u32| slots.iter().map(|slot| slot % 2 * 2 + end).collect::<Vec<_>>();
            let layer = world.retain(
                &route,
                Ends { slots: &sources, tags: &signs(&sources, 0) },
                Ends { slots: &targets, tags: &signs(&targets, 1) },
            )?;
            let mut seen = vec![0; sent.len() + arrived.len()];
            let replay = world.begin(layer, Direction::Both, |entries, out: &mut [[u32; 3]]| {
                out.iter_mut().enumerate().for_each(|(at, out)| *out = [entries.slots[at], entries.tags[at], 7]);
            })?;
            replay.finish(|entries, values| {
                for (at, value) in values.iter().enumerate() {
                    assert_eq!(*value, [entries.slots[at], entries.tags[at] ^ 1, 7]);
                    assert_eq!(entries.tags[at] % 2 == 1, entries.first + at >= sent.len());
                    seen[entries.first + at] += 1;
                }
            })?;
            assert!(seen.iter().all(|&times| times == 1));
            assert_eq!(check(world, layer)?, sent.len());
            Ok(())
        })?;
    }

    #[test]
    fn routing_metadata_stays_within_its_bound(
        size in 1u32..40, radix in 2u32..17, seed: u64, combined: bool, keys in prop_oneof![Just(1u64), Just(1 << 31)],
        (layers, most) in prop_oneof![Just((600u64, 1u64)), Just((40, 30)), Just((3, 5000))],
    ) {
        let stats = local::run(size, |world| {
            world.set_radix(radix)?;
            for layer in 0..layers {
                let sends = most > 1 || draw([seed, layer, 9]) % u64::from(size) == u64::from(world.rank());
                let sent = keys_sent(seed ^ layer, world.rank(), most * u64::from(sends), keys);
                keyed_layer(world, &sent, if combined { Combine::Equal } else { Combine::No })?;
            }
            world.stats()
        })?;
        for one in stats {
            prop_assert!(one.routing_bytes <= 2 * one.traffic_bytes + 64 * u64::from(size) + 4096, "{one:?}");
        }
    }
}

#[test]
fn traffic_counts_each_crossing_entry_once_on_each_rank_that_it_touches() {
    let stats = local::run(4, |world| {
        world.set_radix(2)?;
        let key_of = |rank| (0..).find(|&key| world.owner(hash(key)) == rank).unwrap();
        let sent = if world.rank() == 0 { vec![key_of(3), key_of(3), key_of(0), key_of(0)] } else { vec![] };
        keyed_layer(world, &sent, Combine::Equal)?;
        Ok(world.stats()?.traffic_bytes)
    });
    assert_eq!(stats.unwrap(), [16, 8, 0, 8]);
}

#[test]
fn entries_that_never_leave_the_process_count_as_local() {
    let stats = local::run(1, |world| {
        (0..20_000)
            .try_for_each(|layer| keyed_layer(world, &keys_sent(layer, 0, 200, 1 << 30), Combine::No).map(drop))?;
        world.stats()
    });
    let stats = stats.unwrap()[0];
    assert!((stats.routing_bytes, stats.traffic_bytes) == (0, 0) && stats.local_bytes > 1 << 20, "{stats:?}");
}

#[test]
fn a_layer_without_traffic_costs_no_bytes_and_no_messages() {
    local::run(5, |world| {
        let layers = (0..300).map(|_| keyed_layer(world, &[], Combine::No)).collect::<Result<Vec<_>>>()?;
        let before = world.stats()?;
        layers.into_iter().try_for_each(|layer| check(world, layer).map(drop))?;
        assert_eq!((before.routing_bytes, before.local_bytes, world.stats()?.messages), (0, 0, before.messages));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_layer_joins_chosen_entries_of_several_rounds() {
    local::run(19, |world| {
        let (mut joined, mut sources, mut targets) = (None::<hashferry::Route>, vec![], vec![]);
        for round in 0..3 {
            let sent = keys_sent(round, world.rank(), 200, 1000);
            let (route, arrived) = send(world, &sent, Combine::No)?;
            let flags = |keys: &[u64]| keys.iter().map(|key| u8::from(key % 3 == round)).collect::<Vec<_>>();
            let kept = world.keep(&route, &flags(&sent), &flags(&arrived))?;
            sources.extend(sent.iter().filter(|&key| key % 3 == round));
            targets.extend(arrived.iter().filter(|&key| key % 3 == round));
            match &mut joined {
                Some(joined) => joined.append(&kept)?,
                None => joined = Some(kept),
            }
        }
        let layer = world.retain(&joined.unwrap(), Ends::new(&narrow(&sources)), Ends::new(&narrow(&targets)))?;
        assert_eq!(check(world, layer)?, sources.len());

        let open = world.open_layer(layer)?;
        assert_eq!((&open.source_slots[..], &open.target_slots[..]), (&narrow(&sources)[..], &narrow(&targets)[..]));
        let again = world.retain(&open.route, Ends::new(&open.source_slots), Ends::new(&open.target_slots))?;
        assert_eq!(check(world, again)?, sources.len());
        Ok(())
    })
    .unwrap();
}

#[test]
fn layers_come_and_go_for_a_thousand_cycles_without_growth() {
    local::run(3, |world| {
        let (mut live, mut early_peak) = (std::collections::VecDeque::new(), 0);
        for cycle in 0..1000 {
            for extra in 0..3 {
                let sent = keys_sent(cycle % 50 * 3 + extra, world.rank(), 200, 1 << 16);
                live.push_back((keyed_layer(world, &sent, Combine::No)?, sent.len()));
            }
            let (last, _) = live.pop_back().unwrap();
            world.drop_layers_from(last);
            while live.len() > 40 {
                live.pop_front();
                world.drop_layers_before(live[0].0);
            }
            let (layer, sent) = live[draw([cycle, 0, 0]) as usize % live.len()];
            assert_eq!(check(world, layer)?, sent);
            if cycle == 100 {
                early_peak = world.budget().peak_bytes();
            }
        }
        assert!(world.layers().eq(live.iter().map(|(layer, _)| *layer)));
        assert!(world.budget().peak_bytes() <= early_peak + 8192);
        assert!(matches!(check(world, Layer(3)), Err(Error::Usage(message)) if message.contains("dropped")));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_replay_that_is_dropped_half_sent_never_reaches_a_partner_as_values() {
    let outcome = local::run(2, |world| {
        // Far more than a socket holds, and all from rank 0 to rank 1.
        let count = if world.rank() == 0 { 1 << 20 } else { 0 };
        let hashes = vec![u32::MAX; count];
        let route = world.shift_round(1 << 31, Records::fixed::<u8>(&hashes, &[], 0), |_| Ok(()))?;
        let layer = world.retain(&route, Ends::new(&vec![0; route.sent()]), Ends::new(&vec![0; route.arrived()]))?;
        if world.rank() == 0 {
            drop(world.begin(layer, Direction::Forward, |_, sent| sent.fill(1u64))?);
        }
        let replay = world.begin(layer, Direction::Forward, |_, sent| sent.fill(2u64))?;
        replay.finish(|_, arrived| assert!(arrived.iter().all(|&value| value == 1), "a mix of two frames arrived"))
    });
    assert!(matches!(outcome, Err(Error::Usage(message)) if message.contains("did not finish round 2")));
}

#[test]
fn a_round_that_failed_halfway_cannot_be_followed_by_a_safe_point() {
    let outcome = local::run(1, |world| {
        let records = Records::fixed(&[0], &[0u8], 1);
        let refuse = |_: hashferry::Arrivals<'_>| Err(Error::Budget("no room for the keys".into()));
        assert!(world.open_round(records, Combine::No, refuse).is_err());
        world.safe_point(|_| {})
    });
    assert!(matches!(outcome, Err(Error::Usage(message)) if message.contains("did not finish round 1")));
}

#[test]
fn values_are_not_read_or_added_at_another_width_than_the_replays() {
    type Use = fn(hashferry::Entries<'_>, &mut [f64]);
    let uses: [Use; 3] = [
        |entries, run| entries.read(1, &[1.0; 4], run),
        |entries, run| entries.write(run, &mut [0.0; 4]),
        |entries, run| entries.add(1, run, &mut [0.0; 4]),
    ];
    let world = &mut local::worlds(1, local::Options::default()).unwrap().remove(0);
    let (route, _) = send(world, &[5, 6], Combine::No).unwrap();
    let layer = world.retain(&route, Ends::new(&[0, 1]), Ends::new(&[0, 1])).unwrap();
    let mut refused = Vec::new();
    let gather = |entries: hashferry::Entries<'_>, run: &mut [f64]| {
        let tried = |using: Use| std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| using(entries, run)));
        refused.extend(uses.map(tried).map(|outcome| outcome.is_err()));
    };
    world.begin_wide(layer, Direction::Forward, 2, gather).unwrap().finish(|_, _| {}).unwrap();
    assert_eq!(refused, [true; 3]);
}

use std::collections::BTreeMap;

use hashferry::local::{self, Transport};
use hashferry::{Combine, Error, Records, Sizes, Traffic, first_hash, owner};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::*;

fn transports() -> impl Strategy<Value = Transport> {
    prop_oneof![Just(Transport::Sockets), Just(Transport::Tcp), Just(Transport::Rings)]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(6), ..Default::default() })]

    #[test]
    fn values_reach_owners_and_replies_reach_senders(
        size in 1u32..20, radix in 2u32..6, seed: u64, combined: bool, transport in transports(),
        most in prop_oneof![Just(3u64), Just(700), Just(90_000)], keys in prop_oneof![Just(2u64), Just(500), Just(1 << 30)],
    ) {
        let size = if most > 1000 { size % 5 + 1 } else { size };
        let combine = if combined { Combine::Equal } else { Combine::No };
        let sums = local::run_with(size, over(transport), |world| {
            world.set_radix(radix)?;
            let sent = keys_sent(seed, world.rank(), most, keys);
            let (route, arrived) = send(world, &sent, combine)?;
            assert!(arrived.iter().all(|&key| world.owner(hash(key)) == world.rank()));

            let (mut values, mut answers) = (buffer::<u64>(world), buffer::<u64>(world));
            let pairs: Vec<u64> = sent.iter().flat_map(|&key| [1, key]).collect();
            world.forward(&route, 2, &pairs, &mut values)?;
            world.backward(&route, 1, &arrived, &mut answers)?;
            assert_eq!(&answers[..], sent);

            let mut sums = BTreeMap::new();
            for (&key, pair) in arrived.iter().zip(values.chunks(2)) {
                assert_eq!(pair[1], pair[0] * key);
                *sums.entry(key).or_insert(0) += pair[0];
            }
            Ok(sums)
        })?;
        let mut expected = BTreeMap::new();
        (0..size).flat_map(|rank| keys_sent(seed, rank, most, keys)).for_each(|key| *expected.entry(key).or_insert(0) += 1);
        prop_assert_eq!(sums.into_iter().flatten().collect::<BTreeMap<_, _>>(), expected);
    }

    #[test]
    fn a_narrowed_route_carries_the_chosen_entries(size in 1u32..14, radix in 2u32..17, seed: u64, combined: bool) {
        local::run(size, |world| {
            world.set_radix(radix)?;
            let sent = keys_sent(seed, world.rank(), 400, 90);
            let (route, arrived) = send(world, &sent, if combined { Combine::Equal } else { Combine::No })?;
            let chosen = |key: &u64| draw([seed, *key, 1]).is_multiple_of(3);
            let flags = |keys: &[u64]| keys.iter().map(|key| u8::from(chosen(key))).collect::<Vec<_>>();
            let kept = world.keep(&route, &flags(&sent), &flags(&arrived))?;
            let mut answers = buffer::<u64>(world);
            world.backward(&kept, 1, &arrived.into_iter().filter(chosen).collect::<Vec<_>>(), &mut answers)?;
            assert_eq!(&answers[..], sent.into_iter().filter(chosen).collect::<Vec<_>>());
            Ok(())
        })?;
    }
}

#[test]
fn arrival_order_does_not_depend_on_the_transport_or_on_timing() {
    let orders = [Transport::Sockets, Transport::Tcp, Transport::Rings].map(|transport| {
        local::run_with(21, over(transport), |world| {
            let delay = draw([transport as u64, world.rank().into(), 2]) % 5000;
            std::thread::sleep(std::time::Duration::from_micros(delay));
            Ok(send(world, &keys_sent(1, world.rank(), 500, 1000), Combine::Equal)?.1)
        })
        .unwrap()
    });
    assert!(orders.iter().all(|order| *order == orders[0]));
}

#[test]
fn records_of_any_length_arrive_whole_without_a_table() {
    let word = |rank: u32, index: u64| "ferry".repeat((draw([7, rank.into(), index]) % 40) as usize).into_bytes();
    let mut arrived = local::run(18, |world| {
        let words: Vec<Vec<u8>> = (0..100).map(|index| word(world.rank(), index)).collect();
        let hashes: Vec<u32> = words.iter().map(|word| hashferry::mixing_hash(word)).collect();
        let lengths: Vec<u32> = words.iter().map(|word| word.len() as u32).collect();
        let mut arrived = Vec::new();
        let route =
            world.open_round(Records::ragged(&hashes, &words.concat(), &lengths), Combine::Equal, |records| {
                arrived.extend(records.iter().map(<[u8]>::to_vec));
                Ok(())
            })?;
        let mut counts = buffer::<u32>(world);
        world.forward(&route, 1, &[1; 100], &mut counts)?;
        Ok(arrived
            .into_iter()
            .zip(counts.iter())
            .flat_map(|(word, &count)| vec![word; count as usize])
            .collect::<Vec<_>>())
    })
    .unwrap()
    .concat();
    let mut sent: Vec<Vec<u8>> = (0..18).flat_map(|rank| (0..100).map(move |index| word(rank, index))).collect();
    sent.sort();
    arrived.sort();
    assert_eq!(arrived, sent);
}

/// Runs `rounds` shift rounds, checks what arrives, and returns the most messages and links of any rank.
fn shift_rounds(size: u32, rounds: u64) -> (u64, u64) {
    let stats = local::run(size, |world| {
        let own = first_hash(world.rank(), size)..first_hash(world.rank() + 1, size);
        let mut total = [0];
        for round in 0..rounds {
            let shift = draw([3, round, 0]) as u32;
            let hashes: Vec<u32> = (0..4)
                .map(|index| (own.start + draw([4, round, index]) % (own.end - own.start)) as u32 ^ shift)
                .collect();
            let (rank, mut arrived) = (world.rank(), Vec::<u32>::new());
            let route = world.shift_round(shift, Records::fixed(&hashes, &hashes, 1), |records| {
                arrived.extend(records.elements::<u32>());
                Ok(())
            })?;
            assert!(arrived.iter().all(|&hash| owner(hash, size) == rank));
            total[0] += arrived.len() as u64;
            if round + 3 >= rounds && rounds > 100 {
                let mut answers = buffer::<u32>(world);
                world.backward(&route, 1, &arrived, &mut answers)?;
                assert_eq!(&answers[..], hashes);
            }
        }
        let stats = world.stats()?;
        world.all_reduce(&mut total, |a, b| a + b)?;
        assert_eq!(total[0], 4 * rounds * u64::from(size));
        Ok((stats.messages, stats.links))
    });
    stats.unwrap().into_iter().fold((0, 0), |most, one| (most.0.max(one.0), most.1.max(one.1)))
}

#[test]
fn a_shift_round_takes_a_constant_number_of_messages() {
    for size in [2, 8, 32, 128] {
        assert!(shift_rounds(size, 6).0 <= 6, "P = {size}");
    }
    for size in [3, 12, 97] {
        assert!(shift_rounds(size, 6).0 <= 6 * 4, "P = {size}");
    }
}

#[test]
fn an_open_round_takes_messages_in_proportion_to_log_p() {
    let messages = |size, radix| {
        let counts = local::run(size, |world| {
            world.set_radix(radix)?;
            send(world, &keys_sent(5, world.rank(), 300, 1 << 20), Combine::No)?;
            Ok(world.stats()?.messages)
        });
        counts.unwrap().into_iter().max().unwrap()
    };
    assert_eq!([2, 4, 8, 16, 32, 64, 97].map(|size| messages(size, 2)), [1, 2, 3, 4, 5, 6, 7]);
    assert_eq!([4, 16, 64].map(|size| messages(size, 4)), [3, 6, 9]);
    assert_eq!([16, 64, 97].map(|size| messages(size, 16)), [15, 14, 18]);
}

#[test]
fn combining_spares_the_owner_of_a_hot_key() {
    let arrivals = local::run(64, |world| Ok(send(world, &[42; 1000], Combine::Equal)?.1.len())).unwrap();
    assert_eq!(arrivals.into_iter().sum::<usize>(), 8);
}

#[test]
fn a_record_that_the_shift_cannot_reach_is_refused() {
    let outcome = local::run(4, |world| world.shift_round(0, Records::fixed(&[0], &[0u8], 1), |_| Ok(())).map(drop));
    assert!(matches!(outcome, Err(Error::Usage(message)) if message.contains("XOR the shift")));
}

#[test]
fn reductions_have_a_fixed_order_and_broadcasts_any_root() {
    let results = local::run(11, |world| {
        let mut order = [u64::from(world.rank())];
        world.all_reduce(&mut order, |left, right| draw([left, right, 0]))?;
        let mut told = [world.rank(); 3];
        world.broadcast(6, &mut told)?;
        Ok((order[0], told))
    });
    let pair = |left, right| draw([left, right, 0]);
    let four = |first: u64| pair(pair(first, first + 1), pair(first + 2, first + 3));
    assert_eq!(results.unwrap(), vec![(pair(pair(four(0), four(4)), pair(pair(8, 9), 10)), [6; 3]); 11]);
}

#[test]
fn a_world_moves_between_threads() {
    let worlds = local::worlds(2, local::Options::default()).unwrap().into_iter();
    let step = |mut world: hashferry::World| std::thread::spawn(move || world.barrier().map(|()| world).unwrap());
    let first: Vec<_> = worlds.map(step).collect();
    let second: Vec<_> = first.into_iter().map(|thread| step(thread.join().unwrap())).collect();
    assert_eq!(second.into_iter().map(|thread| thread.join().unwrap().rank()).collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn outside_memory_and_declared_sizes_meet_the_same_budget() {
    let options = local::Options { memory_bytes: Some(16 << 20), ..Default::default() };
    local::run_with(2, options, |world| {
        let held = world.budget().reserve(15 << 20)?;
        assert!(matches!(hashferry::Buffer::<u8>::zeroed(world.budget(), 2 << 20), Err(Error::Budget(_))));
        drop(held);
        hashferry::Buffer::<u8>::zeroed(world.budget(), 2 << 20)?;

        let sizes = |keys| Sizes { keys, bytes_per_key: 100, traffic: Traffic::Open, ..Sizes::default() };
        world.declare(&sizes(1000))?;
        let refusal = world.declare(&sizes(1_000_000)).unwrap_err().to_string();
        // The floor depends on the kernel. The advice keeps 768 KiB spare, since processes differ in size.
        let enough = (1..).find(|&size| sizes(1_000_000).predict(size).peak_bytes() + (768 << 10) <= 16 << 20);
        // Where the floor is the least, this makes it 8 or 9.
        assert!(sizes(1_000_000).predict(8).peak_bytes() - hashferry::Prediction::floor_bytes(8) < 25 << 19);
        let advice = format!("or {} processes", enough.unwrap());
        assert!(refusal.contains("keys and values") && refusal.contains(&advice), "{refusal}");
        Ok(())
    })
    .unwrap();
}

/// Ranks send very different numbers of wide records, so that partners finish with each other at different times.
fn check_large_shift(world: &mut hashferry::World, seed: u64) -> hashferry::Result<()> {
    const WORDS: usize = 1 << 12;
    let (rank, size, shift) = (world.rank(), world.size(), draw([seed, 0, 5]) as u32);
    let own = first_hash(rank, size)..first_hash(rank + 1, size);
    let count = [0, 3, 128, 129, 900][draw([seed, rank.into(), 6]) as usize % 5] * u64::from(rank % 200 < 8);
    let hash = |index| (own.start + draw([seed, rank.into(), index]) % (own.end - own.start)) as u32 ^ shift;
    let hashes: Vec<u32> = (0..count).map(hash).collect();
    let words: Vec<_> = hashes.iter().flat_map(|hash| [hash.to_ne_bytes(); WORDS]).collect();
    let (bytes, lengths) = (words.as_flattened(), vec![4 * WORDS as u32; hashes.len()]);
    let records = if seed % 2 == 1 {
        Records::ragged(&hashes, bytes, &lengths)
    } else {
        Records::fixed(&hashes, bytes, 4 * WORDS)
    };
    let mut arrived = Vec::new();
    let route = world.shift_round(shift, records, |new| {
        assert!(new.len() <= 128 * if size.is_power_of_two() { 1 } else { 6 }, "{} records at once", new.len());
        arrived.extend(new.iter().map(|record| u32::from_ne_bytes(*record.last_chunk().unwrap())));
        Ok(())
    })?;
    assert!(arrived.iter().all(|&hash| owner(hash, size) == rank));
    let (mut values, mut answers) = (buffer::<u32>(world), buffer::<u32>(world));
    world.forward(&route, 1, &hashes, &mut values)?;
    world.backward(&route, 1, &arrived, &mut answers)?;
    assert_eq!([&values[..], &answers[..]], [&arrived[..], &hashes[..]]);
    Ok(())
}

#[test]
fn a_large_shift_round_arrives_a_pass_at_a_time() {
    for size in [1, 2, 3, 4, 5, 7] {
        local::run(size, |world| (0..6).try_for_each(|seed| check_large_shift(world, seed))).unwrap();
    }
}

#[test]
fn so_it_does_through_relays() {
    local::run(512, |world| {
        world.set_radix(16)?;
        // Only the first few hundred shifts go straight.
        let nothing = Records::fixed::<u8>(&[], &[], 1);
        (0..400).try_for_each(|shift| world.shift_round(shift << 23, nothing, |_| Ok(())).map(drop))?;
        let relayed = (0..).filter(|&seed| draw([seed, 0, 5]) as u32 >> 23 >= 400);
        relayed.take(2).try_for_each(|seed| check_large_shift(world, seed))
    })
    .unwrap();
}

//! Rounds that combine or have wide records, with more for some rank than it should hold at once.

use hashferry::local::{self, Options};
use hashferry::{Combine, Records, Result, World, first_hash};

use crate::model::*;

/// Sends a record of `words` for each owner and key. Checks that each is answered by its own owner, and returns how many
/// records arrived here and how many of the senders' they stood for.
fn exchange(world: &mut World, sent: &[(u32, u64)], words: usize) -> Result<(usize, u64)> {
    let hash = |&(owner, key): &(u32, u64)| first_hash(owner, world.size()) as u32 + hash(key) % 1_000_000;
    let hashes: Vec<u32> = sent.iter().map(hash).collect();
    let records: Vec<u64> = sent.iter().flat_map(|&(_, key)| std::iter::repeat_n(key, words)).collect();
    let (rank, mut arrived) = (world.rank(), Vec::new());
    let route = world.open_round(Records::fixed(&hashes, &records, words), Combine::Equal, |records| {
        arrived.extend(records.elements::<u64>().iter().step_by(words).map(|key| key + u64::from(rank)));
        Ok(())
    })?;
    let (mut answers, mut counts) = (buffer::<u64>(world), buffer::<u64>(world));
    world.backward(&route, 1, &arrived, &mut answers)?;
    assert!(answers.iter().copied().eq(sent.iter().map(|&(owner, key)| key + u64::from(owner))));
    world.forward(&route, 1, &vec![1; sent.len()], &mut counts)?;
    Ok((arrived.len(), counts.iter().sum()))
}

/// Keys that no other rank has, all for one owner.
fn own_keys(world: &World, owner: u32, count: u64) -> Vec<(u32, u64)> {
    (0..count).map(|index| (owner, u64::from(world.rank()) << 32 | index)).collect()
}

fn within(mebibytes: u64) -> Options<'static> {
    Options { memory_bytes: Some(mebibytes << 20), ..Options::default() }
}

#[test]
fn an_owner_holds_a_few_megabytes_however_many_send_it_different_records() {
    for (size, count, words) in [(40, 2000, 128), (64, 8, 16 << 10), (150, 1, 32 << 10), (300, 500, 64)] {
        let arrived =
            local::run_with(size, within(24), |world| exchange(world, &own_keys(world, size / 3, count), words));
        let all = u64::from(size) * count;
        assert_eq!(arrived.unwrap()[size as usize / 3], (all as usize, all));
    }
}

#[test]
fn a_relay_holds_as_little_where_no_owner_has_much() {
    // The first hop takes each record of 16 consecutive ranks to one of them.
    let arrived = local::run_with(256, within(24), |world| {
        let owner = world.rank() % 16 * 16 + world.rank() / 16;
        exchange(world, &own_keys(world, owner, 1000), 256)
    });
    assert_eq!(arrived.unwrap(), [(1000, 1000); 256]);
}

/// The most messages that a rank sends in an exchange.
fn messages(size: u32, sent: fn(&World) -> Vec<(u32, u64)>) -> u64 {
    let counts = local::run(size, |world| exchange(world, &sent(world), 1).and_then(|_| Ok(world.stats()?.messages)));
    counts.unwrap().into_iter().max().unwrap()
}

#[test]
fn repeats_cost_no_message_and_much_for_a_neighbour_only_a_few() {
    let least =
        messages(70, |world| (0..70).map(|owner| (owner, u64::from(world.rank()) << 8 | u64::from(owner))).collect());
    assert!(messages(70, |_| (0..60_000).map(|index| (3, index % 100)).collect()) <= least);
    // A pass for each quota would take 32.
    assert!(messages(70, |world| own_keys(world, (world.rank() + 1) % 70, 60_000)) <= 2 * least);
}

#[test]
fn crowded_records_of_any_length_merge_and_arrive_in_one_order() {
    let run = |transport| {
        local::run_with(37, over(transport), |world| {
            let keys = keys_sent(3, world.rank(), 300, 2000);
            let lengths: Vec<u32> = keys.iter().map(|&key| 8 + 8 * (key * key % 1500) as u32).collect();
            let record = |(key, &length): (&u64, &u32)| key.to_le_bytes().repeat(length as usize / 8);
            let bytes: Vec<u8> = keys.iter().zip(&lengths).flat_map(record).collect();
            let (hashes, mut arrived): (Vec<u32>, _) = (keys.iter().map(|&key| hash(key) >> 4).collect(), Vec::new());
            let route = world.open_round(Records::ragged(&hashes, &bytes, &lengths), Combine::Equal, |records| {
                arrived.extend(records.iter().map(|record| u64::from_le_bytes(*record.last_chunk().unwrap())));
                Ok(())
            })?;
            let mut answers = buffer::<u64>(world);
            world.backward(&route, 1, &arrived, &mut answers)?;
            assert_eq!(&answers[..], keys);
            Ok(arrived)
        })
        .unwrap()
    };
    let arrived = run(local::Transport::Rings);
    let sent: usize = (0..37).map(|rank| keys_sent(3, rank, 300, 2000).len()).sum();
    assert!(arrived.concat().len() < sent && arrived == run(local::Transport::Tcp));
}

#[test]
fn wide_records_on_a_grid_come_to_their_owner_a_few_at_a_time() {
    const RECORD_BYTES: usize = 2 << 20;
    for (size, radix, combine) in [(12, None, Combine::No), (12, Some(4), Combine::No), (64, None, Combine::Equal)] {
        // The senders are those that are likeliest to draw the first turn together.
        let mut senders: Vec<u32> = (0..size).collect();
        senders.sort_by_key(|rank| xxhash_rust::xxh3::xxh3_64_with_seed(&rank.to_le_bytes(), 1) as u32);
        senders.truncate(8);
        let arrived = local::run(size, |world| {
            radix.into_iter().try_for_each(|radix| world.set_radix(radix))?;
            let count = usize::from(senders.contains(&world.rank()));
            let (record, lengths) = (vec![world.rank() as u8; count * RECORD_BYTES], [RECORD_BYTES as u32]);
            let records = match radix {
                Some(_) => Records::fixed(&[0][..count], &record, RECORD_BYTES),
                None => Records::ragged(&[0][..count], &record, &lengths[..count]),
            };
            let mut shares = Vec::new();
            world.open_round(records, combine, |records| {
                shares.push(records.iter().map(|record| u32::from(record[RECORD_BYTES - 1])).collect::<Vec<_>>());
                Ok(())
            })?;
            Ok(shares)
        });
        // Twice a room of 4 MiB, and one sender's.
        let shares = arrived.unwrap().swap_remove(0);
        assert!(shares.iter().all(|share| share.len() <= 5), "{shares:?} at P = {size}");
        assert!(shares.concat().len() == 8 && senders.iter().all(|sender| shares.concat().contains(sender)));
    }
}

#[test]
fn small_and_huge_records_that_share_a_relay_all_get_their_turn() {
    for (seed, combine) in (0..6).zip([Combine::No, Combine::Equal].into_iter().cycle()) {
        // The first one, two or three ranks each send a small record and then huge ones, one of which shares its first relay.
        let senders = 1 + seed as u32 / 2;
        let arrived = local::run(8, |world| {
            world.set_radix(2)?;
            let first = draw([seed, world.rank().into(), 0]) as u32 % 8;
            let hashes = [first, (first + 4) % 8, (first + 1) % 8].map(|owner| first_hash(owner, 8) as u32);
            let lengths = &[8, 9 << 20, 9 << 20][..if world.rank() < senders { 3 } else { 0 }];
            let bytes = vec![world.rank() as u8; lengths.iter().sum::<u32>() as usize];
            let route =
                world.open_round(Records::ragged(&hashes[..lengths.len()], &bytes, lengths), combine, |_| Ok(()))?;
            Ok(route.arrived())
        });
        assert_eq!(arrived.unwrap().iter().sum::<usize>(), 3 * senders as usize);
    }
}

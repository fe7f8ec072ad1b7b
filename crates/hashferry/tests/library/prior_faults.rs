//! Faults that users of other message-passing systems have met.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use hashferry::local::{self, Options, Transport};
use hashferry::{Combine, Direction, Error, Records, Sizes, Traffic, first_hash};

use crate::model::*;

fn rounds_keep_apart(first_round: u64, rounds: u64, transport: Transport) {
    local::run_with(4, over(transport), |world| {
        world.skip_to_round(first_round);
        for round in 0..rounds {
            if world.rank() == 2 && round % 100 == 0 {
                sleep(Duration::from_millis(3));
            }
            let shift = (draw([round, 0, 0]) as u32) & 3 << 30;
            let (hash, mut arrived) = ([first_hash(world.rank(), 4) as u32 ^ shift], vec![]);
            let receive = |records: hashferry::Arrivals<'_>| {
                arrived.extend(records.elements::<u64>().to_vec());
                Ok(())
            };
            match round % 8 {
                0 => world.open_round(Records::fixed(&hash, &[round], 1), Combine::No, receive)?,
                _ => world.shift_round(shift, Records::fixed(&hash, &[round], 1), receive)?,
            };
            assert_eq!(arrived, [round]);
        }
        assert_eq!(world.rounds(), first_round + rounds);
        Ok(())
    })
    .unwrap();
}

#[test]
fn ten_thousand_rounds_with_a_slow_rank_stay_apart() {
    rounds_keep_apart(0, 10_000, Transport::Sockets);
    rounds_keep_apart(0, 10_000, Transport::Rings);
}

#[test]
fn round_counters_pass_2_to_the_24_and_32() {
    rounds_keep_apart((1 << 24) - 20, 40, Transport::Tcp);
    rounds_keep_apart((1 << 32) - 20, 40, Transport::Tcp);
}

#[test]
fn more_than_4_gib_reach_one_partner_in_one_round() {
    const WORDS: usize = 1 << 17;
    const RECORDS: usize = 4100;
    let arrived = local::run(2, |world| {
        let count = if world.rank() == 0 { RECORDS } else { 0 };
        let mut words = hashferry::Buffer::<u64>::zeroed(world.budget(), count * WORDS)?;
        words.chunks_mut(WORDS).zip(0..).for_each(|(record, number)| record[WORDS - 1] = number);
        let mut numbers = vec![];
        world.shift_round(1 << 31, Records::fixed(&vec![1 << 31; count], &words, WORDS), |records| {
            numbers.extend(records.elements::<u64>().chunks(WORDS).map(|record| record[WORDS - 1]));
            Ok(())
        })?;
        Ok(numbers)
    });
    assert_eq!(arrived.unwrap(), [vec![], (0..RECORDS as u64).collect()]);
}

/// No pass can split a record.
#[test]
fn so_they_do_in_one_frame() {
    const MARK_EVERY: usize = 1 << 17;
    const MARKS: usize = 4100;
    let arrived = local::run(2, |world| {
        let count = usize::from(world.rank() == 0);
        let mut words = hashferry::Buffer::<u64>::zeroed(world.budget(), count * MARKS * MARK_EVERY)?;
        words.chunks_mut(MARK_EVERY).zip(0..).for_each(|(part, number)| part[MARK_EVERY - 1] = number);
        let mut numbers = vec![];
        world.shift_round(1 << 31, Records::fixed(&vec![1 << 31; count], &words, MARKS * MARK_EVERY), |records| {
            numbers.extend(records.elements::<u64>().chunks(MARK_EVERY).map(|part| part[MARK_EVERY - 1]));
            Ok(())
        })?;
        Ok(numbers)
    });
    assert_eq!(arrived.unwrap(), [vec![], (0..MARKS as u64).collect()]);
}

#[test]
fn idle_ranks_self_sends_and_empty_layers_replay() {
    let sums = local::run(4, |world| {
        let key_of = |rank| (1..).find(|&key| world.owner(hash(key)) == rank).unwrap();
        let (own, first) = (key_of(world.rank()), key_of(0));
        let with_an_idle_rank = if world.rank() == 3 { vec![] } else { vec![first] };
        let mut counts = vec![];
        for sent in [with_an_idle_rank, vec![own, own], vec![]] {
            let layer = keyed_layer(world, &sent, Combine::No)?;
            let mut count = 0;
            let replay = world.begin(layer, Direction::Forward, |_, out: &mut [u8]| out.fill(1))?;
            replay.finish(|_, values| count += values.iter().sum::<u8>())?;
            counts.push(count);
        }
        Ok(counts)
    });
    assert_eq!(sums.unwrap(), [[3, 2, 0], [0, 2, 0], [0, 2, 0], [0, 2, 0]]);
}

#[test]
fn the_wrong_layer_or_value_size_names_both_ranks() {
    for (wrong_layer, expected) in [(true, "layer 2"), (false, "16-byte")] {
        let outcome = local::run(2, |world| {
            let keys: Vec<u64> = (0..50).collect();
            let layers = [keyed_layer(world, &keys, Combine::No)?, keyed_layer(world, &keys, Combine::No)?];
            let errs = world.rank() == 1;
            let (layer, width) = (layers[usize::from(errs && wrong_layer)], 1 + usize::from(errs && !wrong_layer));
            world.begin_wide(layer, Direction::Forward, width, |_, out: &mut [u64]| out.fill(1))?.finish(|_, _| {})
        });
        let Err(Error::Usage(message)) = outcome else { panic!("{outcome:?}") };
        assert!(["rank 0", "rank 1", "layer 1", expected].iter().all(|part| message.contains(part)), "{message}");
    }
}

#[test]
fn everyone_sends_to_one_slow_rank_which_stays_within_its_budget() {
    const SIZE: u32 = 24;
    const EACH: usize = 60_000;
    // All that arrives would take 46 MB.
    let sizes = Sizes { largest_round: 200_000, record_bytes: 32, traffic: Traffic::Skewed, ..Sizes::default() };
    let rounds_bytes = sizes.predict(SIZE).parts.into_iter().find(|(name, _)| name == "rounds").unwrap().1;
    let options = Options { memory_bytes: Some(rounds_bytes.min(16 << 20)), ..Options::default() };
    let arrived = local::run_with(SIZE, options, |world| {
        let mut arrived = 0;
        world.open_round(Records::fixed(&vec![0; EACH], &vec![1u64; 4 * EACH], 4), Combine::No, |records| {
            sleep(Duration::from_millis(10));
            arrived += records.len();
            Ok(())
        })?;
        Ok(arrived)
    });
    assert_eq!(arrived.unwrap()[0], SIZE as usize * EACH);
}

#[test]
fn a_paused_rank_holds_up_only_its_partners_in_shift_rounds() {
    let others_are_done = AtomicBool::new(false);
    local::run(4, |world| {
        while world.rank() == 3 && !others_are_done.load(Ordering::SeqCst) {
            sleep(Duration::from_millis(1));
        }
        (0..200)
            .try_for_each(|_| world.shift_round(1 << 30, Records::fixed::<u8>(&[], &[], 1), |_| Ok(())).map(drop))?;
        others_are_done.fetch_or(world.rank() == 0, Ordering::SeqCst);
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_partner_that_dies_is_named() {
    for transport in [Transport::Sockets, Transport::Tcp, Transport::Rings] {
        let mut worlds = local::worlds(2, over(transport)).unwrap();
        let mut doomed = worlds.pop().unwrap();
        let thread = std::thread::spawn(move || doomed.barrier());
        worlds[0].barrier().unwrap();
        thread.join().unwrap().unwrap();
        assert!(matches!(worlds[0].barrier(), Err(Error::PartnerLost { partner: 1, .. })));
    }
}

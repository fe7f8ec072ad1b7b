use hashferry::{
    AddOptions, AddTape, Column, Deferral, Direction, Error, Keys, Result, Sends, Targets, WaveSchedule, World, local,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::*;
use crate::waves::{sends, step_by_step, weight};

const LAYERS: u32 = 80;

/// Keys below `keys`, with the value `key + 1`.
fn declare(world: &mut World, keys: u64, options: AddOptions) -> Result<(Keys, Column<u64>, AddTape<u64>)> {
    let table = Keys::declare_with_hash(world, "keys", 1, |key| hash(key[0]))?;
    let values = table.column(world, "values", 0)?;
    world.once(|world| table.insert_own(world, 0..keys))?;
    Ok((table, values, AddTape::declare(world, "tape", options)?))
}

fn restart(table: &Keys, values: &Column<u64>) -> Result<()> {
    values.try_write()?.iter_mut().zip(table.table().keys()).for_each(|(value, key)| *value = key + 1);
    Ok(())
}

/// Layers are recorded in two parts, and a foreign layer follows every seventh.
fn record(world: &mut World, table: &Keys, tape: &AddTape<u64>, seed: u64, keys: u64, has_tags: bool) -> Result<()> {
    for part in [0..LAYERS / 3, LAYERS / 3..LAYERS] {
        world.steps(part.len() as u64, |world, step| {
            let (layer, own) = (part.start + step as u32, table.table().keys().to_vec());
            let slot = |(source, target)| Some((own.binary_search(&source).ok()? as u32, target));
            let (slots, keys): (Vec<_>, Vec<_>) = sends(seed, layer, keys).filter_map(slot).unzip();
            let hashes: Vec<_> = keys.iter().map(|&key| hash(key)).collect();
            let tags = vec![LAYERS - layer; if has_tags { slots.len() } else { 0 }];
            let sends = Sends { slots: &slots, keys: &keys, hashes: &hashes, tags: &tags, shift: 0 };
            tape.record(world, sends, |keys, slots| table.find(keys, slots))?;
            if layer.is_multiple_of(7) { world.retain_nothing().map(drop) } else { Ok(()) }
        })?;
        tape.finish(world, |keys, slots| table.find(keys, slots))?;
    }
    Ok(())
}

fn options() -> impl Strategy<Value = AddOptions> {
    let schedule = (prop_oneof![Just(1), 1u64..30], 0u32..3, prop_oneof![Just(0), 1u32..400], 0u32..100).prop_map(
        |(layers_per_wave, bucket_bits, buckets, most_logged)| WaveSchedule {
            layers_per_wave,
            deferral: Deferral { bucket_bits, buckets, most_logged },
        },
    );
    let targets = prop_oneof![Just(Targets::Spread), Just(Targets::Hot)];
    (targets, any::<[bool; 2]>(), prop::option::of(schedule)).prop_map(
        |(targets, [has_tags, has_fixed_index], schedule)| AddOptions {
            words: 1,
            targets,
            has_tags,
            has_fixed_index,
            schedule,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, rng_seed: RngSeed::Fixed(14), ..Default::default() })]

    #[test]
    fn a_tape_gives_what_its_layers_would(size in 1u32..6, seed: u64, keys in 1u64..600, options in options()) {
        let expected = [step_by_step(seed, 0..LAYERS, keys, true), step_by_step(seed, (0..LAYERS).rev(), keys, false)];
        local::run(size, |world| {
            let (table, values, tape) = declare(world, keys, options)?;
            record(world, &table, &tape, seed, keys, options.has_tags)?;
            for (direction, expected) in [Direction::Forward, Direction::Backward].into_iter().zip(&expected) {
                world.once(|_| restart(&table, &values))?;
                tape.replay(world, direction, &values, |senders, from, to| {
                    for ((to, from), &tag) in to.iter_mut().zip(from).zip(senders.tags) {
                        *to = from.wrapping_mul(weight(if options.has_tags { LAYERS - tag } else { tag }));
                    }
                })?;
                world.once(|_| { let own: Vec<_> = table.table().keys().iter().map(|&key| expected[key as usize]).collect();
                assert_eq!(values.read()[..], own); Ok(()) })?;
            }
            Ok(())
        })?;
    }
}

#[test]
fn sparse_layers_share_exchanges_and_dense_ones_do_not() {
    let exchanges = |keys| {
        let all = local::run(2, |world| {
            let (table, _, tape) = declare(world, keys, AddOptions::default())?;
            record(world, &table, &tape, 1, keys, false)?;
            world.once(|_| Ok(tape.read().progress().1))
        });
        all.unwrap()[0]
    };
    assert_eq!(exchanges(20), u64::from(LAYERS));
    assert!(exchanges(5000) < u64::from(LAYERS) / 5, "{}", exchanges(5000));
}

#[test]
fn a_cleared_tape_frees_its_layers() {
    local::run(2, |world| {
        let (_, _, tape) = declare(world, 10, AddOptions::default())?;
        world.steps(3, |world, _| tape.record(world, Sends::default(), |_, _| Ok(())))?;
        world.once(|world| tape.write().clear(world))?;
        assert_eq!(world.once(|world| Ok((world.layers().count(), tape.read().layers())))?, (0, 0));
        Ok(())
    })
    .unwrap();
}

#[test]
fn each_misuse_is_an_error() {
    type Misuse = fn(&mut World, &Keys, &Column<u64>, &AddTape<u64>) -> Result<()>;
    const ONE: Sends<'_> = Sends { slots: &[0], keys: &[1], hashes: &[0], tags: &[], shift: 0 };
    fn replay(world: &mut World, tape: &AddTape<u64>, values: &Column<u64>) -> Result<()> {
        tape.replay(world, Direction::Forward, values, |_, from, to| to.copy_from_slice(from))
    }
    let misuses: [(&str, Misuse); 6] = [
        ("must be finished", |world, keys, values, tape| {
            world.once(|world| tape.record(world, ONE, |new, slots| keys.find(new, slots)))?;
            replay(world, tape, values)
        }),
        ("must be declared state", |world, keys, _, tape| replay(world, tape, &keys.scratch(&[0])?)),
        ("without tags", |world, _, _, tape| {
            world.once(|world| tape.record(world, Sends { tags: &[1], ..ONE }, |_, _| Ok(())))
        }),
        ("needs one slot", |world, _, _, tape| world.once(|world| tape.record(world, ONE, |_, _| Ok(())))),
        ("has no slot", |world, keys, _, tape| {
            world.once(|world| tape.record(world, Sends { keys: &[99], ..ONE }, |new, slots| keys.find(new, slots)))
        }),
        ("has 51 slots", |world, keys, values, tape| {
            world
                .once(|world| tape.record(world, Sends { slots: &[50], ..ONE }, |new, slots| keys.find(new, slots)))?;
            tape.finish(world, |new, slots| keys.find(new, slots))?;
            replay(world, tape, values)
        }),
    ];
    for (words, misuse) in misuses {
        let outcome = local::run(1, |world| {
            let schedule = Some(WaveSchedule { layers_per_wave: 4, ..WaveSchedule::default() });
            let (keys, values, tape) = declare(world, 10, AddOptions { schedule, ..AddOptions::default() })?;
            misuse(world, &keys, &values, &tape)
        });
        assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{words}: {outcome:?}");
    }
}

#[test]
fn layers_that_each_wait_for_the_last_take_room_in_proportion_to_their_number() {
    let routing_bytes = |layers: u64| {
        let mut right = Vec::from_iter(1..=4000u64);
        for key in (0..layers).flat_map(|layer| (layer as usize % 100..4000).step_by(100)) {
            right[(key + 1) % 4000] = right[(key + 1) % 4000].wrapping_add(right[key]);
        }
        let solve = |world: &mut World| {
            let (table, values, tape) = declare(world, 4000, AddOptions::default())?;
            world.steps(layers, |world, layer| {
                let own = table.table().keys().to_vec();
                let senders = (0..).zip(own).filter(|(_, key)| key % 100 == layer % 100);
                let (slots, keys): (Vec<u32>, Vec<u64>) = senders.map(|(slot, key)| (slot, (key + 1) % 4000)).unzip();
                let sends = Sends { slots: &slots, keys: &keys, hashes: &table.hashes(&keys)?, ..Sends::default() };
                tape.record(world, sends, |keys, slots| table.find(keys, slots))
            })?;
            tape.finish(world, |keys, slots| table.find(keys, slots))?;
            world.once(|_| restart(&table, &values))?;
            tape.replay(world, Direction::Forward, &values, |_, from, to| to.copy_from_slice(from))?;
            world.once(|world| {
                assert!(table.table().keys().iter().map(|&key| &right[key as usize]).eq(values.read().iter()));
                let mut bytes = [world.stats()?.routing_bytes];
                world.all_reduce(&mut bytes, u64::max).map(|()| bytes[0])
            })
        };
        local::run(2, solve).unwrap()[0]
    };
    let [short, long] = [200, 400].map(routing_bytes);
    assert!(long <= 2 * short, "{short} bytes grow to {long}");
}

#[test]
fn a_tape_that_is_freed_takes_its_layers_with_it() {
    let layers_after = |clears: bool| {
        let solve = |world: &mut World| {
            world.once(|world| {
                let (table, _, tape) = declare(world, 500, AddOptions::default())?;
                record(world, &table, &tape, 1, 500, false)?;
                world.once(|world| if clears { tape.write().clear(world) } else { Ok(()) })
            })?;
            Ok(Vec::from_iter(world.layers()))
        };
        local::run(2, solve).unwrap()
    };
    assert_eq!(layers_after(false), layers_after(true));
}

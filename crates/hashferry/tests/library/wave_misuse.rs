//! Each way to misuse waves is an error, where it could be a wrong number.

use hashferry::{
    Carry, Combine, Deferral, Direction, Error, Layer, Result, RoundKind, Table, WaveBuilder, World, local,
};

use crate::model::*;

const KEYS: u64 = 5;

/// Step `s` adds key `s` to key `s + 1`, so the sends of steps 1 to 3 are blocked. Step 4 adds to key 3, which its
/// owner must hold. Returns the builder and the table after one wave.
fn first_wave(world: &mut World) -> Result<(WaveBuilder, Table)> {
    let own: Vec<u64> = (0..KEYS).filter(|&key| world.owner(hash(key)) == world.rank()).collect();
    let (mut table, mut waves) = (Table::new(world.budget(), 1), WaveBuilder::restore(world, 1, Deferral::default())?);
    table.insert(&own, &mut buffer(world))?;
    for (step, (source, target)) in [(0, 1), (1, 2), (2, 3), (3, 4), (0, 3)].into_iter().enumerate() {
        if let Ok(slot) = own.binary_search(&source) {
            waves.add(step as u32, &[slot as u32], &[hash(target)], &[target])?;
        }
    }
    waves.retain(world, RoundKind::Open(Combine::No), |keys, slots| table.find(keys, slots))?;
    Ok((waves, table))
}

fn all_waves(world: &mut World) -> Result<()> {
    let (mut waves, table) = first_wave(world)?;
    while !waves.is_drained(world)? {
        waves.retain(world, RoundKind::Open(Combine::No), |keys, slots| table.find(keys, slots))?;
    }
    Ok(())
}

fn replay(world: &mut World, layers: impl IntoIterator<Item = Layer>) -> Result<Vec<u64>> {
    let (mut values, mut carry) = (vec![1u64; KEYS as usize], Carry::restore(world)?);
    for layer in layers {
        carry.replay(
            world,
            layer,
            Direction::Forward,
            &mut values[..],
            |values, from, sent| from.read(1, values, sent),
            |values, to, arrived| to.add(1, arrived, values),
        )?;
    }
    Ok(values)
}

/// Key 1's send is blocked, so its owner holds all later writes to it, and the next wave releases them.
#[test]
fn a_replay_charges_the_budget_for_its_lists_of_held_writes() {
    const WRITES: usize = 200_000;
    local::run(1, |world| {
        let (mut table, mut waves) =
            (Table::new(world.budget(), 1), WaveBuilder::restore(world, 1, Deferral::default())?);
        table.insert(&[0, 1, 2], &mut buffer(world))?;
        waves.add(0, &[0], &[hash(1)], &[1])?;
        waves.add(1, &[1], &[hash(2)], &[2])?;
        waves.add(2, &vec![0; WRITES], &vec![hash(1); WRITES], &vec![1; WRITES])?;
        let mut layers = Vec::new();
        while !waves.is_drained(world)? {
            layers.push(waves.retain(world, RoundKind::Open(Combine::No), |keys, slots| table.find(keys, slots))?);
        }
        let before_bytes = world.budget().used_bytes();
        replay(world, layers)?;
        let more_bytes = world.budget().used_bytes() - before_bytes;
        assert!(more_bytes >= 12 * WRITES as u64, "only {more_bytes} bytes are charged");
        Ok(())
    })
    .unwrap();
}

/// The second wave releases all those writes. It is left room for the layer that notes them, but not for their lists.
#[test]
fn a_wave_charges_the_budget_for_its_lists_of_released_writes() {
    const WRITES: usize = 200_000;
    let options = local::Options { memory_bytes: Some(1 << 30), ..local::Options::default() };
    let outcome = local::run_with(1, options, |world| {
        let (mut table, mut waves) =
            (Table::new(world.budget(), 1), WaveBuilder::restore(world, 1, Deferral::default())?);
        table.insert(&[0, 1, 2], &mut buffer(world))?;
        waves.add(0, &[0], &[hash(1)], &[1])?;
        waves.add(1, &[1], &[hash(2)], &[2])?;
        waves.add(2, &vec![0; WRITES], &vec![hash(1); WRITES], &vec![1; WRITES])?;
        waves.retain(world, RoundKind::Open(Combine::No), |keys, slots| table.find(keys, slots))?;
        let budget = world.budget().clone();
        let _rest = budget.reserve(budget.limit_bytes() - budget.used_bytes() - 7 * WRITES as u64)?;
        waves.retain(world, RoundKind::Open(Combine::No), |keys, slots| table.find(keys, slots))
    });
    let is_refused = matches!(&outcome, Err(Error::Budget(cause)) if cause.contains("a wave's held writes"));
    assert!(is_refused, "{outcome:?}");
}

#[track_caller]
fn assert_refused(words: &str, solver: impl Fn(&mut World) -> Result<()> + Sync) {
    for size in [1, 2, 3] {
        let outcome = local::run(size, &solver);
        assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{outcome:?}");
    }
}

#[test]
fn waves_that_are_used_rightly_give_the_answer() {
    let values = local::run(1, |world| all_waves(world).and_then(|()| replay(world, world.layers()))).unwrap();
    assert_eq!(values[0], [1, 2, 3, 5, 5]);
}

#[test]
fn a_wave_cannot_be_replayed_or_opened_as_a_plain_layer() {
    assert_refused("is a wave", |world| {
        all_waves(world)?;
        world.begin::<u64>(Layer(1), Direction::Forward, |_, _| {})?.finish(|_, _| {})
    });
    assert_refused("is a wave", |world| all_waves(world).and_then(|()| world.open_layer(Layer(1)).map(drop)));
}

#[test]
fn waves_cannot_be_replayed_until_their_builder_is_drained() {
    for is_dropped in [false, true] {
        assert_refused("still holds sends", |world| {
            let _builder = Some(first_wave(world)?).filter(|_| !is_dropped);
            replay(world, world.layers()).map(drop)
        });
    }
}

#[test]
fn a_pass_cannot_start_again_with_values_in_its_carry() {
    assert_refused("out of order", |world| all_waves(world).and_then(|()| replay(world, [Layer(1); 2]).map(drop)));
}

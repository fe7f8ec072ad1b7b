//! A solver with declared state and nested steps, and no logic for resuming: `stepper STEPS [crowded]`.
//!
//! Its table grows in every step, and its integers are the same at every P. `checks/promises/models.py` defines the
//! same arithmetic.

mod mix;

use std::time::Duration;

use hashferry::{Buffer, Column, Combine, Keys, Records, Result, Variable, World};
use mix::mix;

const FIRST_KEYS: u64 = 300;
const KEYS: u64 = 20_000;
const INNER_STEPS: u64 = 7;
/// With records of 1 KiB, a rank's different ones exceed its quota for one owner.
const CROWD_WORDS: usize = 128;

/// One key in four sends to another, which may be new.
fn scatter(world: &mut World, keys: &Keys, values: &Column<u64>, step: u64) -> Result<()> {
    let (mut to, mut sent, mut arrived) = (Vec::new(), Vec::new(), Buffer::new(world.budget()));
    for (&key, &value) in keys.table().keys().iter().zip(values.read().iter()) {
        let draw = mix(mix(step) ^ key);
        if draw.is_multiple_of(4) {
            to.push(draw / 4 % KEYS);
            sent.push(mix(value));
        }
    }
    let (route, targets) = keys.send(world, &to, Combine::No)?;
    world.forward(&route, 1, &sent, &mut arrived)?;
    let mut values = values.write();
    for (&slot, &amount) in targets.iter().zip(arrived.iter()) {
        values[slot as usize] = values[slot as usize].wrapping_add(amount);
    }
    // The faults need time to land.
    std::thread::sleep(Duration::from_millis(10));
    Ok(())
}

/// Every key sends a wide record to one of a few owners, in a round that combines. Values follow it both ways.
fn crowd(world: &mut World, keys: &Keys, values: &Column<u64>, step: u64) -> Result<u64> {
    let names: Vec<u64> = keys.table().keys().iter().map(|key| mix(mix(step) ^ key) % KEYS).collect();
    let hashes: Vec<u32> = names.iter().map(|&name| mix(step) as u32 ^ (mix(name) as u32 >> 5)).collect();
    let records: Vec<u64> = names.iter().flat_map(|&name| [mix(name); CROWD_WORDS]).collect();
    let mut arrived = Vec::new();
    let route = world.open_round(Records::fixed(&hashes, &records, CROWD_WORDS), Combine::Equal, |records| {
        arrived.extend(records.elements::<u64>().iter().skip(CROWD_WORDS - 1).step_by(CROWD_WORDS));
        Ok(())
    })?;
    let (values, mut sums, mut answers) = (values.read(), Buffer::new(world.budget()), Buffer::new(world.budget()));
    world.forward(&route, 1, &values, &mut sums)?;
    world.backward(&route, 1, &arrived, &mut answers)?;
    let products = sums.iter().zip(&arrived).chain(values.iter().zip(answers.iter()));
    let mut sum = [products.fold(0u64, |sum, (&value, &weight)| sum.wrapping_add(value.wrapping_mul(weight)))];
    world.all_reduce(&mut sum, u64::wrapping_add)?;
    Ok(sum[0])
}

fn digest(world: &mut World, keys: &Keys, values: &Column<u64>) -> Result<u64> {
    let mut sum = [0u64];
    for (&key, &value) in keys.table().keys().iter().zip(values.read().iter()) {
        sum[0] = sum[0].wrapping_add(mix(mix(key) ^ value));
    }
    world.all_reduce(&mut sum, u64::wrapping_add)?;
    Ok(sum[0])
}

fn main() -> std::process::ExitCode {
    let steps = std::env::args().nth(1).and_then(|steps| steps.parse().ok()).expect("usage: stepper STEPS");
    let is_crowded = std::env::args().nth(2).is_some();
    hashferry::run("stepper", |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let (values, trail) = (keys.column(world, "values", 1u64)?, Variable::shared(world, "trail", 0u64)?);
        world.once(|world| keys.insert_own(world, 0..FIRST_KEYS))?;
        // These steps are marked, so that the folders of releases in which they stood between steps open too.
        let change_trail = |world: &mut World, change: &dyn Fn(u64) -> u64| {
            world.new_once(|_| trail.try_write().map(|mut trail| *trail = change(*trail)))
        };
        world.steps(steps, |world, outer| {
            // What a `once` found must outlast the steps that change the state, and each change counts once.
            let before = world.once(|world| digest(world, &keys, &values))?;
            change_trail(world, &|trail| mix(trail ^ outer))?;
            world.steps(INNER_STEPS, |world, inner| scatter(world, &keys, &values, outer * INNER_STEPS + inner))?;
            change_trail(world, &|trail| mix(trail ^ before))?;
            if is_crowded {
                let sum = world.once(|world| crowd(world, &keys, &values, outer))?;
                change_trail(world, &|trail| trail.wrapping_add(sum))?;
            }
            Ok(())
        })?;
        world.checkpoint()?;
        let result = world.once(|world| Ok(format!("{} {}", trail.get(), digest(world, &keys, &values)?)))?;
        if world.rank() == 0 { world.publish(result.as_bytes()) } else { Ok(()) }
    })
}

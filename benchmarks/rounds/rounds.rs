//! `hashferry run -n P --no-commit -- time-rounds REPEATS VALUES...` prints the milliseconds of an open round and of its
//! replay, for each number of 8-byte values over the whole job, scattered evenly, and then those of three reductions.

use std::time::Instant;

use hashferry::{Combine, Direction, Ends, Records, Result, World, mixing_hash};

/// The mean milliseconds of `step`, after one to warm up.
fn time(world: &mut World, repeats: u32, mut step: impl FnMut(&mut World) -> Result<()>) -> Result<f64> {
    step(world)?;
    world.barrier()?;
    let start = Instant::now();
    (0..repeats).try_for_each(|_| step(world))?;
    world.barrier()?;
    Ok(start.elapsed().as_secs_f64() * 1e3 / f64::from(repeats))
}

fn measure(world: &mut World, repeats: u32, values: u64) -> Result<()> {
    let keys: Vec<u64> = (u64::from(world.rank())..values).step_by(world.size() as usize).collect();
    let hashes: Vec<u32> = keys.iter().map(|key| mixing_hash(&key.to_le_bytes())).collect();
    let send = |world: &mut World| world.open_round(Records::fixed(&hashes, &keys, 1), Combine::No, |_| Ok(()));
    let route = send(world)?;
    let [sources, targets] = [route.sent(), route.arrived()].map(|count| (0..count as u32).collect::<Vec<_>>());
    let layer = world.retain(&route, Ends::new(&sources), Ends::new(&targets))?;
    let mut sums = vec![0u64; targets.len()];

    let build = time(world, repeats, |world| send(world).map(drop))?;
    let replay = time(world, repeats, |world| {
        let replay = world.begin(layer, Direction::Forward, |from, sent| from.read(1, &keys, sent))?;
        replay.finish(|to, arrived| to.add(1, arrived, &mut sums))
    })?;
    if world.rank() == 0 {
        println!("{values} values: open round {build:.3} ms, replay {replay:.3} ms");
    }
    Ok(())
}

fn measure_reduction(world: &mut World, repeats: u32, words: usize) -> Result<()> {
    let mut sums = vec![1u64; words];
    let reduction = time(world, repeats, |world| world.all_reduce(&mut sums, u64::wrapping_add))?;
    if world.rank() == 0 {
        println!("a reduction of {words} words: {reduction:.3} ms");
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|word| word.parse().expect("a number")).collect();
    let (&repeats, sizes) = numbers.split_first().expect("usage: time-rounds REPEATS VALUES...");
    hashferry::run("time-rounds", |world| {
        sizes.iter().try_for_each(|&values| measure(world, repeats as u32, values))?;
        [4, 400, 40_000].into_iter().try_for_each(|words| measure_reduction(world, repeats as u32, words))
    })
}

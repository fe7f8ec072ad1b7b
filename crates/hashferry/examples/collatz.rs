//! Puts a walker on each number up to 100,000, moves all by the Collatz rule, and counts those that reach 1.

use hashferry::{Buffer, Combine, Keys};

fn main() -> std::process::ExitCode {
    hashferry::run("collatz 100000", |world| {
        let numbers = Keys::declare(world, "numbers", 1)?;
        let walkers = numbers.column(world, "walkers", 0u64)?;
        world.once(|world| numbers.insert_own(world, 1..=100_000).map(|()| walkers.write().fill(1)))?;

        world.steps(100, |world, _| {
            let rule = |&n: &u64| if n % 2 == 0 { n / 2 } else { 3 * n + 1 };
            let next: Vec<u64> = numbers.table().keys().iter().map(|n| if *n == 1 { 1 } else { rule(n) }).collect();
            let (leaving, mut arrived) = (walkers.read().to_vec(), Buffer::new(world.budget()));
            numbers.clear()?;
            let (route, slots) = numbers.send(world, &next, Combine::Equal)?;
            world.forward(&route, 1, &leaving, &mut arrived)?;
            let mut walkers = walkers.write();
            slots.iter().zip(arrived.iter()).for_each(|(&slot, count)| walkers[slot as usize] += count);
            Ok(())
        })?;

        let home = world.once(|world| {
            let slot = numbers.table().keys().iter().position(|&key| key == 1);
            let mut home = [slot.map_or(0, |slot| walkers.read()[slot])];
            world.all_reduce(&mut home, |a, b| a + b).map(|()| home[0])
        })?;
        if world.rank() == 0 {
            println!("{home} walkers reach 1 within 100 steps");
        }
        Ok(())
    })
}

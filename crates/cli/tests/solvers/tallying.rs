//! A solver that goes on until the file `enough` exists, so that no speed of machine lets it escape a fault.
//!
//! In step S, counted from 1, rank R sends S × (R + 1) to every rank. The result is the number of steps and the sum of
//! all that has arrived, which shows any record that was lost or counted twice. An argument sets the radix.

use std::time::Duration;

use hashferry::{Combine, Records, Variable, first_hash};

/// A test waits for seconds, and the job should leave the cores to others meanwhile.
const REST: Duration = Duration::from_millis(10);

fn main() -> std::process::ExitCode {
    let radix = std::env::args().nth(1).map(|radix| radix.parse().unwrap());
    hashferry::run("tallying", |world| {
        if let Some(radix) = radix {
            world.set_radix(radix)?;
        }
        let everybody: Vec<_> = (0..world.size()).map(|rank| first_hash(rank, world.size()) as u32).collect();
        let steps = Variable::shared(world, "steps", 0_u64)?;
        let arrived = Variable::sum(world, "arrived", 0_u64)?;
        world.steps_while(|world, done| {
            std::thread::sleep(REST);
            let amounts = vec![(done + 1) * u64::from(world.rank() + 1); everybody.len()];
            world.open_round(Records::fixed(&everybody, &amounts, 1), Combine::No, |new| {
                arrived.update(|sum| *sum += new.elements::<u64>().iter().sum::<u64>());
                Ok(())
            })?;
            steps.update(|steps| *steps += 1);
            world.broadcast_value(&!std::fs::exists("enough")?)
        })?;
        let (steps, total) = world.once(|world| {
            let mut total = [arrived.get()];
            world.all_reduce(&mut total, u64::wrapping_add).map(|()| (steps.get(), total[0]))
        })?;
        if world.rank() == 0 { world.publish(format!("{steps} {total}").as_bytes()) } else { Ok(()) }
    })
}

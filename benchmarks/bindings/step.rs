//! Prints the nanoseconds of a step that opens a column.

use std::time::Instant;

use hashferry::Keys;

const TIMES: u64 = 3_000_000;

fn main() -> std::process::ExitCode {
    hashferry::run("step", |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let column = keys.column(world, "column", 0u64)?;
        world.once(|world| keys.insert_own(world, 0..1))?;
        let start = Instant::now();
        world.steps(TIMES, |_, number| {
            column.write().iter_mut().for_each(|sum| *sum += number);
            Ok(())
        })?;
        if world.rank() == 0 {
            println!("opening {:.1}", start.elapsed().as_nanos() as f64 / TIMES as f64);
        }
        Ok(())
    })
}

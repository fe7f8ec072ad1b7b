//! Times steps that do next to nothing: `time-steps COUNT`.

use std::time::Instant;

use hashferry::{Keys, Variable};

fn main() -> std::process::ExitCode {
    let count: u64 = std::env::args().nth(1).and_then(|count| count.parse().ok()).expect("usage: time-steps COUNT");
    hashferry::run("time-steps", |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let column = keys.column(world, "column", 0u64)?;
        let (shared, sum) = (Variable::shared(world, "shared", 0u64)?, Variable::sum(world, "sum", 0u64)?);
        let works: [(&str, &dyn Fn(u64)); 4] = [
            ("nothing", &|_| {}),
            ("a column", &|step| column.write().fill(step)),
            ("a sum", &|step| sum.set(step)),
            ("a shared variable", &|step| shared.set(step)),
        ];
        for (name, work) in works {
            let began = Instant::now();
            world.steps(count, |_, step| {
                work(step);
                Ok(())
            })?;
            if world.rank() == 0 {
                println!("a step that writes {name}: {:.0} ns", began.elapsed().as_nanos() as f64 / count as f64);
            }
        }
        Ok(())
    })
}

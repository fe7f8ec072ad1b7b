//! Runs a `synthetic` job with a chosen number of layers in a wave, and a chosen radix.
//!
//! `hashferry run -n 16 --no-commit -- hashferry-experiment-schedules JOB.json LAYERS_PER_WAVE RADIX`
//!
//! One layer in a wave is replay layer by layer, and 0 stands for what the product chooses.

use std::process::ExitCode;

use hashferry::Error;
use hashferry_workloads::{Job, synthetic};

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    hashferry::run(arguments.join(" "), |world| {
        let usage = || Error::Input("give a synthetic job's file, the layers in a wave, and the radix".to_owned());
        let [path, wave, radix] = &arguments[..] else { return Err(usage()) };
        let (Ok(Job::Synthetic(job)), Ok(wave), Ok(radix)) =
            (Job::parse(&std::fs::read(path)?), wave.parse(), radix.parse())
        else {
            return Err(usage());
        };
        world.set_radix(radix)?;
        let mut schedule = synthetic::schedule(&job, world.size());
        let wave = if wave == 0 { schedule.layers_per_wave } else { wave };
        schedule.layers_per_wave = wave;
        if let Some(answer) = synthetic::solve(world, &job, schedule)? {
            println!("{wave} layers a wave, radix {radix}: {answer:.3?}\n{:?}", world.stats()?);
        }
        Ok(())
    })
}

//! A solver that reads its input anew in every step, and then writes files: `scribe INPUT STEPS [FOLDER]`.
//!
//! An INPUT of `-` is standard input, which is read once. `checks/promises/models.py` defines the same arithmetic.

mod mix;

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use hashferry::{Result, Variable, World};
use mix::mix;

const LINES: usize = 4;

/// Slowly, so that most faults find a draft half written.
fn write_lines(draft: &Path, step: u64, trail: u64) -> Result<()> {
    let mut file = File::create(draft)?;
    for _ in 0..LINES {
        writeln!(file, "{step} {trail}")?;
        std::thread::sleep(Duration::from_millis(4));
    }
    Ok(())
}

/// One file that all ranks name, and one for each.
fn write_files(world: &mut World, folder: &Path, step: u64, trail: &Variable<u64>) -> Result<()> {
    let rank = world.rank();
    world.write(
        folder.join("total"),
        |_, draft| if rank == 0 { write_lines(draft, step, trail.get()) } else { Ok(()) },
    )?;
    world.write(folder.join(format!("part-{rank}")), |_, draft| write_lines(draft, step, trail.get()))
}

fn main() -> std::process::ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    let steps = arguments.get(2).and_then(|steps| steps.parse().ok()).expect("usage: scribe INPUT STEPS [FOLDER]");
    let input = arguments[1].trim_start_matches("deck=").trim_start_matches("-i");
    hashferry::run("scribe", |world| {
        let (trail, mut piped) = (Variable::shared(world, "trail", 0u64)?, Vec::new());
        if input == "-" {
            std::io::stdin().read_to_end(&mut piped)?;
        }
        world.steps(steps, |world, step| {
            world.once(|world| {
                // Between two renames the input is missing, which is one more content.
                let content = if input == "-" { piped.clone() } else { std::fs::read(input).unwrap_or_default() };
                let mut sum = [content.iter().fold(0, |digest, &byte| mix(digest ^ u64::from(byte)))];
                world.all_reduce(&mut sum, u64::wrapping_add)?;
                std::thread::sleep(Duration::from_millis(10));
                // The file `hold` keeps the job from ending before the faults do.
                while step + 1 == steps && Path::new("hold").exists() {
                    std::thread::sleep(Duration::from_millis(10));
                }
                trail.try_write().map(|mut trail| *trail = mix(*trail ^ sum[0]))
            })?;
            arguments.get(3).map_or(Ok(()), |folder| write_files(world, Path::new(folder), step, &trail))
        })?;
        let result = world.once(|_| Ok(trail.get().to_string()))?;
        if world.rank() == 0 { world.publish(result.as_bytes()) } else { Ok(()) }
    })
}

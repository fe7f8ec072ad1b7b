//! Adds up the steps' numbers, and writes the sum after each. In the path, `RANK` stands for a file for each rank.
//!
//! At each of three places in step 3, rank 0 waits if it finds a file with that place's name.

use std::path::Path;
use std::{env, fs, thread, time};

use hashferry::{Variable, World};

fn wait_while_there_is(file: &str) {
    while Path::new(file).exists() {
        thread::sleep(time::Duration::from_millis(5));
    }
}

/// Only the first attempt to come here finds the file.
fn wait(world: &World, step: u64, place: &str) {
    if (world.rank(), step) == (0, 3) && fs::rename(place, "waiting").is_ok() {
        wait_while_there_is("waiting");
        fs::write("woken", "").expect("the folder can be written");
    }
}

fn main() -> std::process::ExitCode {
    let pattern = env::args().nth(1).expect("a path");
    hashferry::run("writing", |world| {
        let (sum, path) = (Variable::shared(world, "sum", 0u64)?, pattern.replace("RANK", &world.rank().to_string()));
        world.steps(6, |world, step| {
            wait(world, step, "before-the-write");
            world.write(&path, |world, draft| {
                sum.update(|sum| *sum += step);
                if world.rank() == 0 || path != pattern {
                    wait(world, step, "before-the-draft");
                    // Many libraries make the folder of a file that they are to write.
                    fs::create_dir_all(draft.parent().expect("it lies in a folder"))?;
                    fs::write(draft, sum.get().to_string())?;
                    fs::write(draft.with_extension("step"), step.to_string())?;
                    wait(world, step, "after-the-draft");
                }
                Ok(())
            })
        })?;
        world.checkpoint()?;
        wait_while_there_is("linger");
        Ok(())
    })
}

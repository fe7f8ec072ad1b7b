//! A solver whose last rank prints a line in each step, of as many as the argument says, and then commits.
//!
//! With a file `late`, it prints them only after that commit, and only once. It makes the file `printed` before the commit,
//! and `committed` after both. If there is a file `crash` it deletes it and dies, and if there is one
//! named `stay` the job goes on in silence until it is stopped. Each rank makes `finished` once it has left the job.
//! With a file `fork`, the rank that dies leaves a child behind. A file `result` is published.
#![allow(unsafe_code)]

use std::fs;
use std::time::Duration;

fn main() -> std::process::ExitCode {
    let steps = std::env::args().nth(1).unwrap().parse().unwrap();
    let status = hashferry::run("talking", |world| {
        let is_last = world.rank() + 1 == world.size();
        let is_late = is_last && fs::remove_file("late").is_ok();
        let print = |step| println!("step {step:035}");
        world.steps(steps, |_, step| {
            if is_last && !is_late {
                print(step);
            }
            Ok(())
        })?;
        if is_last {
            fs::write("printed", "")?;
        }
        world.checkpoint()?;
        if is_last {
            (0..steps).filter(|_| is_late).for_each(print);
            fs::write("committed", "")?;
            if fs::remove_file("crash").is_ok() {
                // SAFETY: this process has one thread.
                if fs::exists("fork")? && unsafe { libc::fork() } == 0 {
                    std::thread::sleep(Duration::MAX);
                }
                std::process::exit(9);
            }
        }
        world.steps_while(|world, _| {
            std::thread::sleep(Duration::from_millis(10));
            world.barrier()?;
            Ok(fs::exists("stay")?)
        })?;
        match fs::read("result") {
            Ok(result) if world.rank() == 0 => world.publish(&result),
            _ => Ok(()),
        }
    });
    fs::write("finished", "").unwrap();
    status
}

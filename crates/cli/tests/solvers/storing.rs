//! A short solver that is sure to leave a commit. One without a checkpoint can finish before a slow disk has stored any.
//!
//! If the file `store-again` exists, it makes a second checkpoint at its end, as a resize needs to take hold. If `LOAD` is
//! set, it loads that library once it has joined, as a step might, and if `CLOSE` is too, it closes it again. If `READ`
//! is set, it reads that file.
#![allow(unsafe_code)]

use hashferry::{Combine, Records, Variable, World};

fn main() -> std::process::ExitCode {
    hashferry::run("storing", |world| {
        if let Ok(library) = std::env::var("LOAD") {
            // SAFETY: the path ends with a zero byte, and the tests' libraries are copies of the system's.
            let handle = unsafe { libc::dlopen(format!("{library}\0").as_ptr().cast(), libc::RTLD_NOW) };
            if std::env::var_os("CLOSE").is_some() && !handle.is_null() {
                // SAFETY: nothing of the library is in use.
                unsafe { libc::dlclose(handle) };
            }
        }
        std::env::var_os("READ").map(std::fs::read).transpose()?;
        let rounds = Variable::shared(world, "rounds", 0_u64)?;
        let step = |world: &mut World, number: u64| {
            rounds.update(|rounds| *rounds += 1);
            world.open_round(Records::fixed(&[0], &[number], 1), Combine::No, |_| Ok(())).map(drop)
        };
        world.steps(10, step)?;
        world.checkpoint()?;
        world.steps(190, step)?;
        if std::fs::exists("store-again")? {
            world.checkpoint()?;
        }
        let rounds = world.once(|_| Ok(rounds.get()))?;
        if world.rank() == 0 {
            println!("{rounds} rounds");
        }
        Ok(())
    })
}

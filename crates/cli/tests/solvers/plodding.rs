//! A solver that takes at least 10 ms a round, so that its rounds bound its running time from below.
//!
//! Rank 0 keeps the file `round` up to date. With the argument `lopsided`, it alone has safe points. A number
//! stands for fewer rounds. With `swelling` after that, its last round is long and leaves a large state.
//! With `stuck`, it never reaches a safe point. With `laggard`, rank 3 takes ten times as long.

use std::time::Duration;

use hashferry::{Combine, Records, first_hash};

const ROUNDS: u64 = 1100;

fn main() -> std::process::ExitCode {
    let is_lopsided = std::env::args().nth(1).is_some_and(|argument| argument == "lopsided");
    let rounds = std::env::args().nth(1).and_then(|argument| argument.parse().ok()).unwrap_or(ROUNDS);
    let swelling = vec![1u8; if std::env::args().any(|argument| argument == "swelling") { 64 << 20 } else { 0 }];
    hashferry::run("plodding", |world| {
        let (done, mut sum) = world.restore_value("state")?.unwrap_or((0, 0u64));
        while std::env::args().any(|argument| argument == "stuck") {
            std::thread::sleep(Duration::from_millis(10));
            world.barrier()?;
        }
        let is_laggard = world.rank() == 3 && std::env::args().any(|argument| argument == "laggard");
        for round in done + 1..=rounds {
            std::thread::sleep(Duration::from_millis(if is_laggard { 100 } else { 10 }));
            world.open_round(
                Records::fixed(&[first_hash(0, world.size()) as u32], &[round], 1),
                Combine::No,
                |new| {
                    sum += new.elements::<u64>().iter().sum::<u64>();
                    Ok(())
                },
            )?;
            if world.rank() == 0 {
                std::fs::write("round", round.to_string())?;
            }
            if world.rank() == 0 || !is_lopsided {
                world.safe_point(|save| _ = save.value("state", &(round, sum)))?;
            }
        }
        if !swelling.is_empty() {
            std::thread::sleep(Duration::from_secs(3));
            world.safe_point(|save| _ = save.value("state", &(rounds, sum)).rewrite("swelling", &swelling))?;
        }
        if world.rank() == 0 {
            println!("the sum is {sum}");
        }
        Ok(())
    })
}

//! A solver on a pairing ends with the bits of a straight run, through drawn kills, stops, lost disks and tight budgets.
//!
//! `HASHFERRY_PROGRAMS` sets how many solvers are drawn.

use std::fs;

use hashferry_control::{REHEARSAL_STOP, env};

use crate::own_solvers::example;
use crate::support::{Running, Scratch};

fn play(seed: u64) {
    let (scratch, dice) = (Scratch::new(), &mut fastrand::Rng::with_seed(seed));
    let (machines, solver) = ([1, 3][dice.usize(..2)], format!("{} {seed}", example("pairing")));
    let (processes, traces) = (dice.u32(machines..7), scratch.path("traces"));
    let straight = scratch.json(&format!("run -n {processes} --no-commit --json -- {solver}"));
    let tight_bytes = straight["peak_rss_bytes"]["max"].as_u64().unwrap() + (4 << 20);
    fs::create_dir(&traces).unwrap();
    for launch in 0.. {
        let mut options = format!("-n {processes} --machines {machines} --dir state --max-restarts 0");
        if dice.bool() {
            options += &format!(" --memory {tight_bytes}");
        }
        // The build has 200 safe points, the pruning a few, and each evaluation about ten.
        let (is_killed, safe_points) = (dice.bool(), if launch == 0 { dice.u32(100..205) } else { dice.u32(2..30) });
        if is_killed {
            options += &format!(" --commit-every {}", dice.u32(1..4));
        }
        let mut command = scratch.command(&format!("run {options} -- {solver}"));
        match is_killed {
            true => command.env("KILL_AFTER", safe_points.to_string()),
            false => command.env(env::REHEARSAL, format!("{safe_points} {}", traces.display())),
        };
        let (ended, has_stopped) =
            (Running::start(&mut command).finish(), fs::remove_file(traces.join(REHEARSAL_STOP)).is_ok());
        if has_stopped && machines > 1 && dice.u32(..3) == 0 {
            fs::remove_dir_all(scratch.path(&format!("state/machine-{}", dice.u32(..machines)))).unwrap();
        }
        if !(has_stopped || is_killed && ended.stderr.contains("killed")) {
            assert!(launch > 3 && ended.status == Some(0), "seed {seed}, launch {launch}, {options}: {}", ended.stderr);
            return assert_eq!(ended.stdout.trim(), straight["result"].as_str().unwrap().trim(), "seed {seed}");
        }
    }
}

#[test]
fn no_drawn_fault_changes_a_bit() {
    (1..=std::env::var("HASHFERRY_PROGRAMS").map_or(3, |count| count.parse().unwrap())).for_each(play);
}

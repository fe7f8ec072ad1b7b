//! What is restored is what the solver held, or an error, wherever the cuts fell.

use crate::own_solvers::example;
use crate::support::{Finished, Scratch};

const PACES: [&str; 3] = ["-n 2", "-n 2 --commit-every 1", "-n 3 --machines 3 --commit-every 2"];

fn run(scratch: &Scratch, options: &str, mode: &str) -> Finished {
    scratch.run(&format!("run {options} -- {} {mode}", example("saving")))
}

#[test]
fn every_change_is_saved_and_unchanged_blocks_are_not_written_again() {
    for (options, copies) in [("-n 1", 1), ("-n 3 --machines 3", 6)] {
        let result = run(&Scratch::new(), &format!("{options} --json"), "few-changes").json();
        assert_eq!(result["restarts"], 4);
        // Writing it whole at each of the 40 commits, or only after each restart, would take 320 MB or 32 MB.
        let written = result["disk_bytes_written"].as_u64().unwrap();
        assert!((8_000_000 * copies..20_000_000 * copies).contains(&written), "{written}");
    }
}

#[test]
fn a_region_that_a_commit_wrote_can_be_kept_and_read_later() {
    for options in PACES {
        let stdout = run(&Scratch::new(), options, "keep").expect(0, &["restart 1"]).stdout;
        assert!(stdout.contains("[rank 1] x is [1, 2, 3]"), "{stdout}");
    }
}

#[test]
fn keeping_what_only_a_safe_point_named_is_refused_wherever_cuts_fall() {
    for options in PACES {
        for mode in ["keep-uncommitted", "keep-rewritten"] {
            run(&Scratch::new(), options, mode).expect(1, &["\"x\" can be kept only if"]);
        }
    }
}

#[test]
fn a_wrong_name_or_type_is_refused() {
    let misspelt = "the value \"stpe\" was never saved, and the saved value \"step\" was not restored";
    let stdout = run(&Scratch::new(), "-n 1", "restore").expect(1, &[misspelt]).stdout;
    for message in [
        "\"nope\" was never saved: the commit has [\"y\", \"empty\", \"step\"]",
        "\"y\" is an array of f64, not an array of f32",
        "\"y\" is an array of f64, not an array of u64",
        "\"step\" is a value of (i32), not a value of (u32)",
    ] {
        assert!(stdout.contains(message), "{stdout}");
    }
}

#[test]
fn each_pass_may_make_its_own_carry() {
    run(&Scratch::new(), "-n 2 --commit-every 1", "carry").expect(0, &[]);
}

#[test]
fn a_panic_is_not_blamed_on_an_earlier_refusal() {
    let finished = run(&Scratch::new(), "-n 2 --max-restarts 0", "panic");
    assert!(finished.status != Some(3) && !finished.stderr.contains("out of budget"), "{}", finished.stderr);
    let error = finished.stderr.split_once("hashferry: error: ").unwrap().1;
    assert!(error.contains("a bug of the solver's own"), "{}", finished.stderr);
}

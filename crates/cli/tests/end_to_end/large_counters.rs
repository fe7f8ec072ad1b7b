//! Small builds whose visits are numbered as those of huge ones are.

use std::fs;

use hashferry_control::{REHEARSAL_STOP, env};
use rustix::process::Signal;

use crate::own_solvers::example;
use crate::support::{Running, Scratch};

/// The visits of all ranks that come before the limit. Each term has at least one.
const SHORT_OF_THE_LIMIT: u64 = 1000;

fn command(processes: u64, options: &str, least_visit: u64) -> String {
    format!("run -n {processes} {options} -- {} {least_visit}", example("numbering"))
}

/// Each launch loses a rank, and then stops at a commit after so many safe points.
fn pass_limit(bits: u32, processes: u64, safe_points: usize) {
    let (scratch, least_visit) = (Scratch::new(), ((1 << bits) - SHORT_OF_THE_LIMIT) / processes);
    let [from_zero, expected] =
        [0, least_visit].map(|least| scratch.run(&command(processes, "--no-commit", least)).expect(0, &[]).stdout);
    // The stage that lengthens the visits is run twice, which reorders its rows. So the last bits may differ.
    let [right, found]: [[f64; 6]; 2] = [&from_zero, &expected].map(|text| serde_json::from_str(text).unwrap());
    assert!(right[0] > 10.0 * SHORT_OF_THE_LIMIT as f64 && right.iter().all(|number| number.abs() > 1e-3), "{right:?}");
    assert!(right.iter().zip(found).all(|(right, found)| (right - found).abs() < 1e-13), "{found:?} for {right:?}");

    let traces = scratch.path("traces");
    fs::create_dir(&traces).unwrap();
    for launches in 1.. {
        let mut command = scratch.command(&command(processes, "--dir state", least_visit));
        let mut run =
            Running::start_on_leash(command.env(env::REHEARSAL, format!("{safe_points} {}", traces.display())));
        run.rank(1).signal(Signal::KILL);
        let ended = run.finish();
        assert!(ended.stderr.contains("restart 1: rank 1"), "{}", ended.stderr);
        if fs::remove_file(traces.join(REHEARSAL_STOP)).is_err() {
            assert_eq!(ended.expect(0, &["resumed"]).stdout, expected);
            return assert!(launches > 2);
        }
    }
}

#[test]
fn visits_that_pass_2_to_the_32_keep_the_bits_through_kills() {
    pass_limit(32, 3, 2);
}

/// Builds used to end there.
#[test]
fn visits_that_pass_2_to_the_38_keep_the_bits_through_kills() {
    pass_limit(38, 66, 5);
}

/// Rows then get their sixth byte. Fewer ranks cannot get there, with 2^32 visits each.
#[test]
fn visits_that_pass_2_to_the_40_keep_the_bits_through_kills() {
    pass_limit(40, 257, 9);
}

#[test]
fn a_rank_with_too_many_visits_is_refused() {
    Scratch::new().run(&command(2, "", (1 << 32) - SHORT_OF_THE_LIMIT)).expect(1, &["2^32 visits", "more processes"]);
}

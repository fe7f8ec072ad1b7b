//! A resumed solver needs some values that its commit has left behind.

use super::stop;
use crate::own_solvers::example;
use crate::support::{Running, Scratch};

fn check_resumes_and_resizes(mode: &str, right: &str) {
    let (scratch, solver) = (Scratch::new(), format!("{} {mode}", example("stepping")));
    scratch.run(&format!("test-resume -n 2 -- {solver}")).expect(0, &[]);
    stop(&scratch, "-n 2 --dir state", &solver);
    assert_eq!(scratch.run(&format!("run -n 3 --dir state --resize -- {solver}")).expect(0, &[]).stdout.trim(), right);
}

#[test]
fn a_build_runs_again_if_what_it_reads_is_unchanged() {
    check_resumes_and_resizes("lasting", "90");
}

#[test]
fn results_outlast_the_variables_and_the_loops_that_they_came_from() {
    check_resumes_and_resizes("stopped", "992732");
}

#[test]
fn later_commits_remember_why_a_build_cannot_run_again() {
    for (mode, size, right, reason) in
        [("listing", 2, "1", "retained outside a `build`"), ("read-on-many", 3, "0", "a `build` reads \"input\"")]
    {
        let (scratch, solver) = (Scratch::new(), format!("{} {mode}", example("stepping")));
        let go_on = |size| scratch.run(&format!("run -n {size} --dir state --resize -- {solver}"));
        stop(&scratch, "-n 2 --dir state", &solver);
        assert_eq!(go_on(size).expect(0, &[]).stdout.trim(), right);
        go_on(4).expect(2, &[reason]);
    }
}

#[test]
fn an_accepted_change_runs_the_rounds_of_a_journal_afresh() {
    let (scratch, solver) = (Scratch::new(), format!("{} amount", example("stepping")));
    let launch = |options: &str, (name, value)| {
        Running::start(scratch.command(&format!("run -n 2 {options} -- {solver}")).env(name, value))
    };
    // A job that is held up for seconds makes an image, and then there is no journal to pass.
    let leaves_journal = |dir: &String| {
        let mut first = launch(&format!("{dir} --commit-every 1"), ("STOP", "1"));
        first.wait_for("a third round", |job| (job.committed_round() >= 3).then_some(()));
        first.kill_all();
        launch(dir, ("AMOUNT", "2")).finish().stderr.contains("sends something else")
    };
    let dir = (0..5).map(|attempt| format!("--dir state-{attempt}")).find(leaves_journal).expect("a journal");
    // That undoes reported commits, which an accepted change alone may not.
    launch(&format!("{dir} --accept-changes"), ("AMOUNT", "2")).finish().expect(1, &["and --accept-loss"]);
    let accepted = launch(&format!("{dir} --accept-changes --accept-loss"), ("AMOUNT", "2"));
    let accepted = accepted.finish().expect(0, &["run again"]);
    let first: u64 = accepted.stderr.split("so rounds ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    assert_eq!(accepted.stdout.trim(), (2 * (first - 1) + 4 * (1001 - first)).to_string());
}

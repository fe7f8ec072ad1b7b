//! A resumed solver needs some values that its commit has left behind.

use super::stop;
use crate::own_solvers::example;
use crate::support::{Running, Scratch};

#[test]
fn a_build_that_runs_again_finds_what_it_found_or_is_refused() {
    for (column, right) in [("set", Some("1147")), ("unread", Some("1102")), ("scaled", None)] {
        let (scratch, solver) = (Scratch::new(), format!("{} {column}", example("stepping")));
        stop(&scratch, "-n 2 --dir state", &solver);
        let resized = scratch.run(&format!("run -n 3 --dir state --resize -- {solver}"));
        if let Some(right) = right {
            assert_eq!(resized.expect(0, &[]).stdout.trim(), right);
        } else {
            resized.expect(2, &["may have read \"weights\""]);
            assert_eq!(scratch.run(&format!("run -n 2 --dir state -- {solver}")).expect(0, &[]).stdout.trim(), "1147");
        }
    }
}

#[test]
fn a_variable_that_was_freed_shows_what_its_steps_left() {
    let (scratch, solver) = (Scratch::new(), format!("{} freed", example("stepping")));
    scratch.run(&format!("test-resume -n 2 -- {solver}")).expect(0, &[]);
    stop(&scratch, "-n 2 --dir state", &solver);
    assert_eq!(scratch.run(&format!("run -n 3 --dir state --resize -- {solver}")).expect(0, &[]).stdout.trim(), "41");
    stop(&scratch, "-n 2 --dir own", &format!("{solver}-own"));
    scratch.run(&format!("run -n 3 --dir own --resize -- {solver}-own")).expect(2, &["read after its last step"]);
}

#[test]
fn a_freed_partial_sum_may_be_set_between_steps() {
    let (scratch, solver) = (Scratch::new(), format!("{} zeroed-sum", example("stepping")));
    stop(&scratch, "-n 2 --dir state", &solver);
    assert_eq!(scratch.run(&format!("run -n 3 --dir state --resize -- {solver}")).expect(0, &[]).stdout.trim(), "2");
}

#[test]
fn variables_of_one_name_each_show_their_own_last_value() {
    let (scratch, solver) = (Scratch::new(), format!("{} namesakes", example("stepping")));
    scratch.run(&format!("test-resume -n 2 -- {solver}")).expect(0, &[]);
    stop(&scratch, "-n 2 --dir state", &solver);
    assert_eq!(scratch.run(&format!("run -n 3 --dir state --resize -- {solver}")).expect(0, &[]).stdout.trim(), "103");
}

#[test]
#[should_panic = "the look differs"]
fn known_issue_a_look_after_a_change_between_steps_sees_it_twice() {
    let finished = Scratch::new().run(&format!("test-resume -n 2 -- {} changing-and-looking", example("stepping")));
    assert!(finished.status == Some(0), "the look differs: {}", finished.stderr);
}

#[test]
#[should_panic = "the sum is 18"]
fn known_issue_equal_partial_sums_pass_for_a_shared_value() {
    let (scratch, solver) = (Scratch::new(), format!("{} equal-sums", example("stepping")));
    stop(&scratch, "-n 2 --dir state", &solver);
    let resized = scratch.run(&format!("run -n 3 --dir state --resize -- {solver}"));
    assert!(resized.status == Some(2) || resized.stdout.trim() == "12", "the sum is {}", resized.stdout);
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

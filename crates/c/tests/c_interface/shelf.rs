//! A solver's own shelf, from C and C++. Each program checks every array that it reads.

use crate::kill::{kill_once, with_pid_files};
use crate::support::*;

#[test]
fn three_times_the_budget_keeps_its_bits_through_kills_at_the_solvers_own_safe_points() {
    let (program, folder) = (compile("cc", "shelving"), tempfile::tempdir().unwrap());
    let job = |words: &str| with_pid_files(&format!("run -n 2 {words}"), folder.path(), &program, "");
    let roomy = succeed(&mut job("--no-commit"));
    assert!(roomy.starts_with("200 arrays"), "{roomy}");
    assert_eq!(succeed(&mut job("--no-commit --memory 16MiB")), roomy);
    for (pace, cue) in [("", "half of pass 0"), ("", "half of pass 1"), (" --commit-every 7", "half of pass 2")] {
        assert_eq!(kill_once(&mut job(&format!("--memory 16MiB{pace}")), folder.path(), cue), roomy);
    }
}

#[test]
fn a_declared_shelf_keeps_its_bits_and_refuses_a_resize_and_a_use_between_steps() {
    let (program, folder) = (compile_file("c++", "tests/programs/shelved_steps.cpp"), tempfile::tempdir().unwrap());
    let job = |words, arguments| with_pid_files(words, folder.path(), &program, arguments);
    let roomy = succeed(&mut job("run -n 2 --no-commit", "100 30000"));
    for cue in ["filled", "emptied by half"] {
        assert_eq!(kill_once(&mut job("run -n 2 --memory 16MiB", "100 30000"), folder.path(), cue), roomy);
    }
    assert!(succeed(&mut job("test-resume -n 2", "6 3000")).starts_with("the result is the same"));

    succeed(&mut job("run -n 2 --dir state", "6 3000"));
    let (status, log) = fail(&mut job("run -n 3 --dir state --resize", "6 3000"));
    assert!(status == 2 && log.contains("it is a shelf"), "{log}");
    let (status, log) = fail(&mut job("run -n 1 --no-commit", "6 3000 between"));
    assert!(status == 1 && log.contains("\"history\"") && log.contains("step"), "{log}");
}

//! Declared state and steps, from C.

use std::path::PathBuf;
use std::sync::LazyLock;

use crate::support::*;

pub static EARLIER_VALUES: LazyLock<PathBuf> =
    LazyLock::new(|| compile_file("c++", "tests/programs/earlier_values.cpp"));

#[test]
fn every_kind_of_state_resumes_from_every_safe_point_and_moves() {
    let (program, folder) = (compile("cc", "declared"), tempfile::tempdir().unwrap());
    let launch = |words: &str| launch(words, folder.path(), &program);
    assert_eq!(succeed(&mut launch("test-resume -n 3")), "the result is the same after 24 restarts\n");
    let right = succeed(&mut launch("run -n 1 --no-commit"));
    for (old, new) in [(2, 7), (5, 2)] {
        assert!(fail(launch(&format!("run -n {old} --dir {old}")).env("STOP", "1")).1.contains("stopped as asked"));
        assert_eq!(succeed(&mut launch(&format!("run -n {new} --dir {old} --resize"))), right);
    }
}

/// Stops a case, and goes on with the options. After a refusal it must go on at the old size.
fn check_goes_on(case: &str, options: &str, refusal: Option<&str>) {
    let folder = tempfile::tempdir().unwrap();
    let job = |words: &str| {
        let mut job = launch(&format!("run {words}"), folder.path(), &EARLIER_VALUES);
        job.arg(case);
        job
    };
    let right = succeed(&mut job("-n 2 --no-commit"));
    assert!(fail(job("-n 2 --dir state").env("STOP", "1")).1.contains("stopped as asked"));
    if let Some(refusal) = refusal {
        let (status, log) = fail(&mut job(&format!("{options} --dir state")));
        assert!(status == 2 && log.contains(refusal), "{case}: {log}");
    }
    let options = refusal.map_or(options, |_| "-n 2");
    assert_eq!(succeed(&mut job(&format!("{options} --dir state"))), right, "{case}");
}

#[test]
fn what_a_commit_has_left_behind_comes_back_or_may_not_be_read() {
    check_goes_on("sum-within-a-step", "-n 2", None);
    for (case, refusal) in [
        ("held", None),
        ("handler", None),
        ("grown-table", None),
        ("unread-sum", None),
        ("zeroed-sum", None),
        ("file", Some("may have read \"weights\"")),
        ("many-builds", Some("may have read \"setting\"")),
        ("other-keys", Some("may have read \"keys\"")),
    ] {
        check_goes_on(case, "-n 3 --resize", refusal);
    }
}

#[test]
#[should_panic = "ended with exit status: 0"]
fn known_issue_a_build_reads_through_an_earlier_pointer_unseen() {
    check_goes_on("read", "-n 3 --resize", Some("may have read"));
}

#[test]
#[should_panic = "ended with exit status: 0"]
fn known_issue_a_build_reads_replaced_keys_through_an_earlier_pointer_unseen() {
    check_goes_on("other-keys-held", "-n 3 --resize", Some("may have read"));
}

#[test]
#[should_panic = "ended with exit status: 0"]
fn known_issue_a_freed_partial_sum_is_read_through_a_pointer_unseen() {
    check_goes_on("sum", "-n 3 --resize", Some("read after its last step"));
}

#[test]
#[should_panic = "ended with exit status: 0"]
fn known_issue_a_build_goes_through_a_table_that_has_grown() {
    check_goes_on("more-keys", "-n 3 --resize", Some("may have read"));
}

#[test]
#[should_panic = "may have read"]
fn known_issue_an_unread_variable_refuses_a_resize_after_many_builds() {
    check_goes_on("many-builds-unread", "-n 3 --resize", None);
}

#[test]
fn the_heat_example_matches_a_plain_computation_and_resumes() {
    const NODES: usize = 20_000;
    let mut heat = vec![1.0; NODES];
    for _ in 0..200 {
        let before = std::mem::replace(&mut heat, vec![0.0; NODES]);
        for (node, old) in before.into_iter().enumerate() {
            for (to, share) in [(node, 0.98), (node / 2, 0.01), ((3 * node + 1) % NODES, 0.01)] {
                heat[to] += share * old;
            }
        }
    }
    let right = format!("the hottest node has {:.9}\n", heat.into_iter().fold(0.0, f64::max));
    let (program, folder) = (compile_file("cc", "../../examples/c/heat.c"), tempfile::tempdir().unwrap());
    for words in ["run -n 3 --dir state", "run -n 5 --dir state --resize"] {
        assert_eq!(succeed(&mut launch(words, folder.path(), &program)), right);
    }
    succeed(&mut launch("test-resume -n 2 --every 50", folder.path(), &program));
}

#[test]
fn a_journal_leaves_a_declared_job_the_memory_that_it_was_promised() {
    let (program, folder) = (compile_file("c++", "tests/programs/widening.cpp"), tempfile::tempdir().unwrap());
    let launch =
        |memory: &str| launch(&format!("run -n 4 --commit-every 100 --memory {memory}"), folder.path(), &program);
    let (_, refusal) = fail(&mut launch("12MiB"));
    succeed(&mut launch(refusal.split_once("use --memory ").unwrap().1.split(',').next().unwrap()));
}

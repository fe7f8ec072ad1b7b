//! Declared state and steps, from C.

use std::path::PathBuf;
use std::sync::LazyLock;

use crate::support::*;

pub static EARLIER_VALUES: LazyLock<PathBuf> =
    LazyLock::new(|| compile_file("c++", "tests/programs/earlier_values.cpp"));

pub static HEAT: LazyLock<PathBuf> = LazyLock::new(|| compile_file("cc", "../../examples/c/heat.c"));

#[test]
fn every_kind_of_state_resumes_from_every_safe_point_and_moves() {
    let (program, folder) = (compile("cc", "declared"), tempfile::tempdir().unwrap());
    let launch = |words: &str| launch(words, folder.path(), &program);
    assert_eq!(succeed(&mut launch("test-resume -n 3")), "the result is the same after 28 restarts\n");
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
fn a_resize_is_refused_only_if_what_a_build_opened_has_changed() {
    for (case, refusal) in [
        ("unread", None),
        ("read-unchanged", None),
        ("many-builds-unread", None),
        ("read", Some("\"weights\"")),
        ("many-builds", Some("\"setting\"")),
        ("other-keys", Some("\"keys\"")),
        ("more-keys", Some("\"keys\"")),
    ] {
        check_goes_on(case, "-n 3 --resize", refusal);
    }
}

#[test]
fn sums_and_the_results_of_steps_survive_a_resume_and_a_resize() {
    for case in ["sum", "sum-within-a-step", "equal-parts", "stop"] {
        ["-n 2", "-n 3 --resize"].into_iter().for_each(|options| check_goes_on(case, options, None));
    }
}

#[test]
fn a_ranks_own_variable_refuses_a_resize_though_all_are_equal() {
    check_goes_on("own", "-n 3 --resize", Some("\"part\""));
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
    let (program, folder) = (HEAT.clone(), tempfile::tempdir().unwrap());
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

#[test]
fn a_table_takes_arguments_from_its_own_columns_and_searches_from_threads() {
    let (program, folder) = (compile_file("c++", "tests/programs/own_columns.cpp"), tempfile::tempdir().unwrap());
    for way in ["retain", "send", "insert-own", "find", "tape", "round", "slots", "sent"] {
        assert_eq!(succeed(launch("run -n 2 --no-commit", folder.path(), &program).arg(way)), "0\n", "{way}");
    }
}

#[test]
fn values_keep_their_types_and_come_back_as_no_other() {
    let (program, folder) = (compile_file("c++", "tests/programs/types.cpp"), tempfile::tempdir().unwrap());
    let launch = || launch("run -n 2 --dir state", folder.path(), &program);
    succeed(&mut launch());
    for (edit, refusal) in [
        ("member", "saved as struct { u64; u32; u32; } of 16 bytes, not as struct { f64;"),
        ("later", "\"mixed\" was saved as"),
        ("swapped", "\"search\" was saved with other fields"),
        ("swapped result", "is skipped was saved with other fields"),
        ("bare", "struct { f64; f64; } of 16 bytes change places; declare them within HF_MEMBERS"),
        ("derived", "declare them within HF_MEMBERS"),
        ("sign", "saved as u8, not as i8"),
        ("width", "saved as f64, not as 2 of f64"),
        ("seed", "another owner hash"),
        ("result", "a result of another type"),
    ] {
        let (status, log) = fail(launch().env("EDIT", edit));
        assert!(status == 1 && log.contains(refusal), "{edit}: {log}");
    }
    succeed(launch().env("EDIT", "rename"));
}

#[test]
fn a_table_that_is_filled_by_insert_moves_only_if_it_is_owned() {
    let (program, folder) = (compile_file("c++", "tests/programs/owned.cpp"), tempfile::tempdir().unwrap());
    let launch = |words: &str| launch(words, folder.path(), &program);
    assert_eq!(succeed(&mut launch("run -n 1 --dir state")), "30\n");
    let (status, log) = fail(&mut launch("run -n 3 --dir state --resize"));
    assert!(status == 2 && log.contains("`owned`"), "{log}");
    assert_eq!(succeed(launch("run -n 3 --dir state --resize --accept-changes").env("OWNED", "1")), "30\n");
    assert_eq!(succeed(launch("run -n 3").env("OWNED", "1")), "30\n");
    let (status, log) = fail(launch("run -n 3").arg("all").env("OWNED", "1"));
    assert!(status == 1 && log.contains("declared as owned"), "{log}");
}

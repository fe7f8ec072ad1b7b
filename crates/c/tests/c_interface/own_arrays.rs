//! The example that keeps its own table, arrays and safe points, on layers and on a pairing.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use crate::in_cpp::BUILT;
use crate::kill::{kill_once, with_pid_files};
use crate::support::*;
use crate::tape::{kicked_lattice, last_of_reference};

static PROGRAMS: LazyLock<[PathBuf; 3]> = LazyLock::new(|| {
    [BUILT.join("own_arrays"), BUILT.join("own_pairs"), compile_file("cc", "../../examples/c/own_pairs.c")]
});

#[test]
fn it_matches_the_reference() {
    let folder = tempfile::tempdir().unwrap();
    let right = last_of_reference(folder.path(), kicked_lattice(8, 6, 1e-3));
    let (value, gradient) = (&right["evaluations"]["value"], right["evaluations"]["gradient"].as_array().unwrap());
    for (program, words) in PROGRAMS.iter().flat_map(|it| [(it, "run -n 1"), (it, "run -n 5 --machines 2")]) {
        let mut job = with_pid_files(words, folder.path(), program, "8 6 0.3 0.6 1e-3 2");
        let got = json(&succeed(&mut job));
        let results = got["results"].as_array().unwrap();
        assert_eq!((&got["terms"], results.len()), (&right["terms"], 26));
        for (got, right) in results[13..].iter().zip([value].into_iter().chain(gradient)) {
            assert!((got.as_f64().unwrap() - right.as_f64().unwrap()).abs() < 1e-11, "{got} should be {right}");
        }
    }
}

#[test]
fn it_keeps_its_bits_through_a_kill_and_through_restarts() {
    PROGRAMS.iter().for_each(|program| kill_and_restart(program));
}

fn kill_and_restart(program: &Path) {
    let folder = tempfile::tempdir().unwrap();
    let job = |words, arguments| with_pid_files(words, folder.path(), program, arguments);
    let problem = "6 6 0.3 0.6 2e-3 3";
    let killed = kill_once(&mut job("run -n 3 --commit-every 1", problem), folder.path(), "committed round");
    assert_eq!(killed, succeed(&mut job("run -n 3 --no-commit", problem)));
    let rehearsed = succeed(&mut job("test-resume -n 2 --every 3", "2 2 0.3 0.6 1e-4 6"));
    assert!(rehearsed.starts_with("the result is the same"), "{rehearsed}");
}

#[test]
fn each_call_of_a_pairing_works_or_is_refused_and_resumes() {
    let (program, folder) = (compile_file("c++", "tests/programs/pairing.cpp"), tempfile::tempdir().unwrap());
    for way in ["own", "declared"] {
        assert_eq!(succeed(launch("run -n 3", folder.path(), &program).arg(way)), "right\n");
        let rehearsed = succeed(launch("test-resume -n 2 --every 5", folder.path(), &program).arg(way));
        assert!(rehearsed.starts_with("the result is the same"), "{rehearsed}");
        succeed(launch(&format!("run -n 2 --dir {way}"), folder.path(), &program).arg(way));
        let (status, log) = fail(launch(&format!("run -n 3 --dir {way} --resize"), folder.path(), &program).arg(way));
        assert!(status == 2 && log.contains("and so is a pairing"), "{log}");
    }
    let (_, log) = fail(launch("test-resume -n 2 --every 5", folder.path(), &program).arg("forgetful"));
    assert!(log.contains("the pairing \"called\" was never saved"), "{log}");
}

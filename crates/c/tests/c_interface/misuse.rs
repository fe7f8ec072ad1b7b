//! Mistakes with steps are refused by the compiler, or in the first run.

use std::path::PathBuf;
use std::sync::LazyLock;

use crate::support::*;

static MISUSED: LazyLock<PathBuf> = LazyLock::new(|| compile_file("c++", "tests/programs/misused.cpp"));

#[test]
fn a_mistake_that_only_a_resume_would_show_is_refused_in_the_first_run() {
    let (program, folder) = (MISUSED.clone(), tempfile::tempdir().unwrap());
    succeed(launch("run -n 2", folder.path(), &program).arg("none"));
    for (mistakes, message) in [
        ("look count change pointer-in-c count-in-c before-inner after-inner", "`once`"),
        ("unshared", "differ in the shared variable \"total\""),
        ("freed", "a step has freed \"heat\""),
        ("result list stop", "differ in a shared variable or in the result of a step"),
        ("build", "\"heat\""),
        ("swapped ring-of-columns ring-of-variables", "swapped or assigned the handles"),
        ("tape-function", "\"total\" was changed by a function"),
        ("tape-width", "the width 2, and the tape 1"),
        ("ignored", "layer 9"),
        ("handed-on", "no rank 99"),
        ("failed", "gave up"),
        ("minus-one", "status -1 left a step half done"),
        ("half-a-replay", "must finish the replay"),
    ] {
        for mistake in mistakes.split(' ') {
            let (status, log) = fail(launch("run -n 2", folder.path(), &program).arg(mistake));
            assert!(status == 1 && log.contains(message), "{mistake}: {log}");
        }
    }
}

#[test]
#[should_panic = "the turn has passed"]
fn known_issue_so_is_the_turn_of_a_ring_of_structs() {
    let folder = tempfile::tempdir().unwrap();
    let ended = launch("run -n 2", folder.path(), &MISUSED).arg("ring-of-structs").output().unwrap();
    assert!(!ended.status.success(), "the turn has passed");
}

/// What the compiler says of a source that it must refuse, with no warnings switched on.
fn complaint(name: &str, source: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(name), source).unwrap();
    let mut compile = command("cc");
    compile.args(["-std=c++20", "-fsyntax-only", "-I"]).arg(PREFIX.join("include")).arg(name).current_dir(&folder);
    fail(&mut compile).1.lines().filter(|line| line.contains("error")).collect()
}

#[test]
fn a_result_or_a_sum_of_the_wrong_kind_does_not_compile() {
    let log = complaint(
        "wrong.cpp",
        r#"#include <hashferry.hpp>
        void solve(hf::World& world, hf::Array<double>& values) {
            world.once([&] { return values.span(); });
            world.once([&] { return values.data(); });
            hf::Variable<bool> flag(world, "flag", hf::sum);
        }"#,
    );
    let counts = ["no pointer or span", "a sum is a number"].map(|words| log.matches(words).count());
    assert_eq!(counts, [2, 1], "{log}");
}

#[test]
fn a_step_that_returns_a_status_does_not_compile() {
    let source =
        "#include <hashferry.hpp>\nvoid solve(hf::World& world) { world.steps(2, [](auto) { return HF_OK; }); }";
    assert!(complaint("status.cpp", source).contains("and no status"));
}

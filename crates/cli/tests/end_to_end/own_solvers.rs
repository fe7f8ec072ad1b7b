//! The library's example solvers, compiled and run with `hashferry run`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use rustix::process::Signal;

use crate::support::{BINARY, Finished, Running, Scratch};

/// The folder of the workspace's examples.
static BUILT: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = Path::new(BINARY).parent().unwrap();
    // Cargo builds no examples if it is asked for some tests only. Whoever runs this program directly has built them.
    if let Some(cargo) = std::env::var_os("CARGO") {
        let profile = if folder.ends_with("debug") { "dev".as_ref() } else { folder.file_name().unwrap() };
        let mut cargo = Command::new(cargo);
        let built = cargo.args(["build", "--workspace", "--examples", "--profile"]).arg(profile).output().unwrap();
        assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    }
    folder.join("examples")
});

/// The program of an example.
pub fn example(name: &str) -> String {
    BUILT.join(name).display().to_string()
}

fn printed(run: Finished) -> String {
    let stdout = run.expect(0, &[]).stdout;
    stdout.lines().last().unwrap().split_once("] ").map_or(stdout.as_str(), |(_, line)| line).trim().to_owned()
}

fn wait_for_round(run: &mut Running, round: u64) {
    run.wait_for("a commit", |run| (run.committed_round() >= round).then_some(()));
}

#[test]
fn the_first_solver_has_at_most_forty_lines_and_is_right() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../hashferry/examples/collatz.rs");
    assert!(std::fs::read_to_string(source).unwrap().lines().count() <= 40);
    let walk = |start: u64| (0..100).fold(start, |n, _| [n / 2, if n == 1 { 1 } else { 3 * n + 1 }][n as usize % 2]);
    let expected = format!("{} walkers reach 1", (1..=100_000).filter(|&start| walk(start) == 1).count());
    for options in ["-n 1", "-n 5 --commit-every 7", "-n 20 --machines 3"] {
        let line = printed(Scratch::new().run(&format!("run {options} -- {}", example("collatz"))));
        assert!(line.contains(&expected), "{line} is not {expected}");
    }
}

#[test]
fn every_example_passes_test_resume() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../hashferry/examples");
    for source in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = source.file_stem().unwrap().to_str().unwrap();
        let (every, arguments) = match name {
            "collatz" => (40, ""),
            "heat" => (401, ""),
            "kicked_ring" => (101, ""),
            "own_pairs" => (7, "3 2 0.3 0.6 1e-3 2"),
            "pagerank" => (7, "500 10"),
            "window" => (3, "12"),
            _ => panic!("the example {name} needs arguments here"),
        };
        let words = format!("test-resume -n 2 --every {every} -- {} {arguments}", example(name));
        let said = Scratch::new().run(words.trim_end()).expect(0, &[]).stdout;
        assert!(said.starts_with("the result is the same") && !said.contains(" 0 restarts"), "{name}: {said}");
    }
}

#[test]
fn the_tutorials_solver_keeps_its_bits_through_a_kill() {
    let (scratch, heat) = (Scratch::new(), example("heat"));
    let expected = printed(scratch.run(&format!("run -n 3 -- {heat}")));
    let mut run = scratch.start_on_leash(&format!("run -n 3 --commit-every 2 -- {heat}"));
    wait_for_round(&mut run, 100);
    run.rank(0).signal(Signal::KILL);
    assert_eq!(printed(run.finish().expect(0, &["restart 1: rank 0"])), expected);
}

#[test]
fn dropped_layers_free_their_disk_and_a_kill_changes_nothing() {
    let (scratch, window) = (Scratch::new(), example("window"));
    let expected = printed(scratch.run(&format!("run -n 1 --no-commit -- {window} 10000")));
    // Ranks run up to 256 cuts ahead of the commit, so the job must outlast that, or a slow disk lets it end unharmed.
    for pace in [1, 200] {
        let mut run =
            scratch.start_on_leash(&format!("run -n 4 --dir state-{pace} --commit-every {pace} -- {window} 10000"));
        for (round, restart) in [(2000, "restart 1: "), (9000, "restart 2: ")] {
            wait_for_round(&mut run, round);
            run.rank(2).signal(Signal::KILL);
            // One commit may cover both rounds, and the second kill must not go to the rank that is dying.
            run.wait_for_log(restart);
        }
        assert_eq!(printed(run.finish().expect(0, &["restart 1: rank 2 ", "restart 2: rank 2 "])), expected);
        // One commit is about 1 MB, and all of them together at least 40 MB.
        let files = scratch.tree(&format!("state-{pace}"));
        let bytes: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(bytes < 20 << 20, "{bytes} bytes are left at pace {pace}");
    }
}

#[test]
fn layers_are_split_when_a_job_grows() {
    let (scratch, window) = (Scratch::new(), example("window"));
    let expected = printed(scratch.run(&format!("run -n 1 --no-commit -- {window} 3000")));
    for processes in [16, 13] {
        let command = |options: &str| format!("run {options} --dir to-{processes} --commit-every 50 -- {window} 3000");
        let mut run = scratch.start_on_leash(&command("-n 8"));
        wait_for_round(&mut run, 1000);
        run.launcher().signal(Signal::TERM);
        run.finish().expect(75, &[]);
        assert_eq!(printed(scratch.run(&command(&format!("-n {processes} --resize")))), expected);
    }
}

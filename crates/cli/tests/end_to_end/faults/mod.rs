//! Real processes under load, while ranks, machines, disks and links fail. Every job must end with the bits of an
//! undisturbed run, and no attempt may start behind a commit that was reported.

mod batch;
mod catching_up;
mod cleaners;
mod clients;
mod cuts;
mod damaged_bytes;
mod deadlocks;
mod default_pace;
mod disks;
mod dropped_frames;
mod healing;
mod interfaces;
mod joins;
mod keyed_lines;
mod large_results;
mod late_checks;
mod lists;
mod loans;
mod local_saves;
mod log;
mod lone_tables;
mod machines;
mod names;
pub mod namespace;
mod networks;
mod pairings;
mod parity;
mod pauses;
mod placement;
mod proxy;
mod rebuilds;
mod relaunches;
mod resized_builds;
mod resumed_builds;
mod schedules;
mod served_stops;
mod shelves;
mod short_lives;
mod sick_hosts;
mod sick_reader;
mod small_disks;
mod solvers;
mod spreads;
mod stalls;
mod status;
mod stuck_stops;
mod transfers;
mod votes;

use std::fs;
use std::sync::LazyLock;

use rustix::process::Signal;
use serde_json::{Value, json};

use self::log::Log;
use crate::support::{Finished, Process, Running, Scratch, result_bits};

/// Some 2,000 cuts. Ranks run at most 256 ahead of the commit, so no speed of disk lets the job escape a fault.
const LOAD: &str = "solve load.json -n 8 --json --commit-every 6";

/// Long enough that a busy test machine is not taken for a fault.
const TIMEOUT: &str = "--timeout 3s";

/// A scratch folder with the job of [`LOAD`]. Its shifts make chains of waits, so a fault has many bystanders.
fn scratch() -> Scratch {
    let scratch = Scratch::new();
    scratch.vary("shifts.json", "load.json", json!({"terms": 3000, "layers": 100, "one_in": 10, "evaluations": 60}));
    scratch
}

/// Starts [`LOAD`] on a leash, and returns after its first commit.
fn start_load(scratch: &Scratch, options: &str) -> Running {
    let mut run = scratch.start_on_leash(&format!("{LOAD} {options}"));
    wait_for_commit(&mut run);
    run
}

/// Waits for a commit of the newest attempt.
#[track_caller]
fn wait_for_commit(run: &mut Running) {
    run.wait_for("a commit", |run| Log(&run.stderr()).is_committing().then_some(()));
}

/// Waits for a text in what a new job, which has started, has logged since.
#[track_caller]
fn wait_for_news(run: &mut Running, text: &str) {
    run.wait_for(text, |run| Log(&run.stderr()).once_started().0.contains(text).then_some(()));
}

/// Waits until so many attempts have started, and the last has committed.
#[track_caller]
fn wait_for_attempt(run: &mut Running, attempts: usize) {
    run.wait_for("another attempt", |run| (Log(&run.stderr()).starts().count() >= attempts).then_some(()));
    wait_for_commit(run);
}

/// Insists that [`LOAD`] has ended as if nothing had happened, and returns its result.
#[track_caller]
fn assert_unharmed(finished: Finished) -> Value {
    static BITS: LazyLock<String> = LazyLock::new(|| result_bits(&scratch().json("solve load.json -n 8 --no-commit")));
    Log(&finished.stderr).assert_no_commit_is_lost();
    let result = finished.json();
    assert_eq!(result_bits(&result), *BITS);
    assert!(result["rounds"].as_u64() >= Some(12_000), "the job has become too short to be sure of being hit");
    result
}

/// The same for a launch that carries on from where an earlier one reported this commit.
#[track_caller]
fn assert_resumed(finished: Finished, committed_round: u64) {
    let result = assert_unharmed(finished);
    let unfinished = committed_round.max(1)..result["rounds"].as_u64().unwrap();
    assert!(unfinished.contains(&result["resumed_from_round"].as_u64().unwrap()), "not in {unfinished:?}: {result}");
}

/// Kills every process of a run, and returns its log.
fn kill_everything(run: Running) -> String {
    // The others die with the launcher.
    run.launcher().signal(Signal::KILL);
    run.finish().stderr
}

/// A machine's agent and ranks.
fn processes_on(run: &Running, machine: u16) -> Vec<Process> {
    run.family().into_iter().filter(|process| process.machine() == Some(machine)).collect()
}

fn signal_all(processes: &[Process], signal: Signal) {
    processes.iter().for_each(|process| process.signal(signal));
}

/// Replaces `to` by a copy of `from`.
fn copy_folder(scratch: &Scratch, from: &str, to: &str) {
    let _ = fs::remove_dir_all(scratch.path(to));
    assert!(scratch.program("cp").args(["-a", from, to]).status().unwrap().success());
}

/// Changes each file below `folder` whose name starts with `prefix`. There must be one.
fn damage(scratch: &Scratch, folder: &str, prefix: &str, change: impl Fn(&mut Vec<u8>)) {
    let mut files = scratch.tree(folder);
    files.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix));
    assert!(!files.is_empty(), "{folder} has no {prefix}");
    for path in files {
        let mut bytes = fs::read(&path).unwrap();
        change(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
}

/// Often enough to hit what is in use, wherever that lies in the file.
fn flip_bits(bytes: &mut [u8]) {
    bytes.iter_mut().skip(20).step_by(1024).for_each(|byte| *byte ^= 4);
}

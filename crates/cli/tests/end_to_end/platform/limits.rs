//! What a job inherits from a batch system, and what its ranks pass on to their children.

use rustix::process::Signal;
use serde_json::json;

use super::JOB;
use crate::own_solvers::example;
use crate::support::{BINARY, Running, Scratch, result_bits};

fn start_after(scratch: &Scratch, shell: &str, arguments: &str) -> Running {
    Running::start(&mut scratch.command_after(shell, arguments))
}

#[test]
fn an_inherited_ignored_sigchld_does_not_hide_the_ranks_ends() {
    let scratch = Scratch::new();
    for options in ["", "--machines 2"] {
        let mut command = scratch.program("bash");
        command.args(["-c", "trap '' CHLD; exec \"$@\"", "bash", BINARY]).args(JOB.split(' '));
        assert_eq!(Running::start(command.args(options.split_whitespace())).finish().json()["restarts"], 0);
    }
}

#[test]
fn a_hangup_under_nohup_or_sigterm_to_a_rank_changes_nothing() {
    let scratch = Scratch::new();
    let mut run = start_after(&scratch, "trap '' HUP", "solve three-qubits.json -n 2 --points - --max-restarts 0");
    run.next_json();
    run.rank(1).signal(Signal::TERM);
    run.processes().into_iter().for_each(|process| process.signal(Signal::HUP));
    run.send_line("[0.1, 0.2]");
    assert!(run.next_json()["value"].is_number());
    run.finish().expect(0, &[]);
}

#[test]
fn a_rank_that_runs_out_of_cpu_time_commits_and_stops() {
    let scratch = Scratch::new();
    scratch.vary("scatter.json", "long.json", json!({"evaluations": 100_000}));
    for options in ["", "--machines 2"] {
        let run = start_after(&scratch, "ulimit -t 2", &format!("solve long.json -n 2 {options}"));
        let log = run.finish().expect(75, &["ulimit -t", "stopped on a signal, with round", "--dir"]).stderr;
        assert!(!log.contains("restart"), "{log}");
    }
}

#[test]
fn a_limit_on_file_size_stops_a_job_as_a_full_disk_does() {
    let (scratch, job) = (Scratch::new(), "solve scatter.json -n 1 --json --dir state --commit-every 50");
    start_after(&scratch, "ulimit -f 1024", job).finish().expect(75, &["File too large", "(ulimit -f)", "--dir state"]);
    assert_eq!(result_bits(&scratch.run(job).json()), result_bits(&scratch.json("solve scatter.json -n 1")));
}

#[test]
fn a_ranks_child_ends_on_sigterm() {
    let scratch = Scratch::new();
    // The file shows that the child runs.
    let child = "(: > $HASHFERRY_RANK; exec sleep 1000) & until [ -e $HASHFERRY_RANK ]; do :; done";
    scratch.write("rank.sh", format!("{child}; kill $!; wait; exec {}", example("collatz")));
    scratch.run("run -n 2 --timeout 5s --max-restarts 0 -- sh rank.sh").expect(0, &[]);
}

#[test]
fn a_solver_commits_though_sigterm_ends_its_wrapper() {
    let scratch = Scratch::new();
    scratch.write("wrapper.sh", format!("{}; exit", example("plodding")));
    let mut run = scratch.start("run -n 3 --dir state -- sh wrapper.sh");
    run.wait_for("a round", |_| scratch.path("round").exists().then_some(()));
    run.processes().into_iter().for_each(|process| process.signal(Signal::TERM));
    let log = run.finish().expect(75, &["stopped on a signal, with round"]).stderr;
    assert!(!log.contains("restart"), "{log}");
}

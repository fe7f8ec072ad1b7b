//! Wrappers and limits that keep ranks from joining. The job runs, or its error names the cause.

use serde_json::json;

use crate::faults::namespace::Namespace;
use crate::own_solvers::example;
use crate::support::{Finished, Running, Scratch, result_bits};

const ADVICE: &str = "HASHFERRY_* variables";

/// Runs a line of shell as each rank, with a solver as `$1`.
fn run_wrapped(options: &str, wrapper: &str) -> Finished {
    let scratch = Scratch::new();
    scratch.write("wrapper.sh", wrapper);
    scratch.run(&format!("run -n 3 --max-restarts 0 {options} -- sh wrapper.sh {}", example("collatz")))
}

fn run_after(scratch: &Scratch, shell: &str, arguments: &str) -> Finished {
    Running::start(&mut scratch.command_after(shell, arguments)).finish()
}

#[track_caller]
fn assert_blames_only(finished: Finished, limit: &str) {
    let log = finished.expect(3, &[limit]).stderr;
    assert!(!["does not fit", "budget", "--memory"].iter().any(|words| log.contains(words)), "{log}");
}

#[test]
fn ranks_that_each_run_as_a_job_of_their_own_are_an_error() {
    for options in ["", "--no-commit", "--machines 3"] {
        let finished = run_wrapped(&format!("--json {options}"), "exec env -i $1");
        assert_eq!(finished.expect(2, &["no rank had joined", ADVICE]).stdout, "");
    }
}

#[test]
fn one_rank_that_runs_as_a_job_of_its_own_is_named() {
    for options in ["", "--machines 3"] {
        let finished = run_wrapped(options, "[ $HASHFERRY_RANK != 2 ] || exec env -i $1; exec $1");
        finished.expect(1, &["rank 2 on", "exited without joining", ADVICE]);
    }
}

#[test]
fn ranks_that_are_slow_to_join_are_pointed_out_and_waited_for() {
    let scratch = Scratch::new();
    scratch.write("wrapper.sh", "until [ -e go ]; do sleep 0.01; done; exec $1");
    let mut run = scratch.start(&format!("run -n 2 --timeout 2s -- sh wrapper.sh {}", example("collatz")));
    run.wait_for_log("has joined after 2s");
    scratch.write("go", "");
    assert!(!run.finish().expect(0, &[ADVICE]).stderr.contains("restart 1"));
}

#[test]
fn a_second_solver_in_one_rank_is_named() {
    run_wrapped("", "$1 && $1").expect(1, &["a second process has tried to join as rank"]);
}

#[test]
fn a_rank_in_a_network_namespace_of_its_own_names_the_cause() {
    let scratch = Scratch::new();
    let Some(outer) = Namespace::new(&scratch) else { return };
    let run = outer.start(&format!("run -n 2 --max-restarts 0 -- unshare --net {}", example("collatz")));
    let log = run.finish().expect(1, &[]).stderr;
    let verdict = log.lines().find(|line| line.starts_with("hashferry: error: "));
    assert!(verdict.is_some_and(|verdict| verdict.contains("its launcher's network namespace")), "{log}");
}

#[test]
fn rings_shrink_to_a_limit_on_file_size_and_no_bit_changes() {
    let scratch = Scratch::new();
    for job in ["ising-ring.json", "hot-keys.json", "ising-ring.json --machines 2", "scatter.json --tcp"] {
        let solve = format!("solve {job} -n 16 --no-commit --json");
        let bits = result_bits(&scratch.run(&solve).json());
        // The unit is 512 bytes. The first leaves rings between ranks, and the second hardly more than the least.
        for limit in ["ulimit -f 4096", "ulimit -f 1100"] {
            assert_eq!(result_bits(&run_after(&scratch, limit, &solve).json()), bits, "{job} after {limit}");
        }
    }
}

#[test]
fn a_limit_on_file_size_that_nothing_fits_is_not_blamed_on_memory() {
    let scratch = Scratch::new();
    let gates = vec![json!({"pauli": "X1", "parameter": 0}); 20_000];
    scratch.vary("three-qubits.json", "long.json", json!({"gates": gates}));
    for command in ["solve three-qubits.json -n 16", "plan three-qubits.json -n 16", "solve long.json -n 1"] {
        let finished = run_after(&scratch, "ulimit -f 100", &format!("{command} --no-commit"));
        assert_blames_only(finished, "51200");
    }
}

#[test]
fn a_limit_on_processes_is_not_blamed_on_memory() {
    let scratch = Scratch::new();
    let trace = "strace -f -o /dev/null -e trace=clone -e inject=clone:error=EAGAIN";
    if !scratch.program("sh").args(["-c", &format!("exec {trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a limit on processes, which needs strace");
    }
    // The real limit does not hold for root, and would count the user's other processes.
    for command in ["solve", "plan"] {
        let arguments = format!("{command} three-qubits.json -n 2 --no-commit");
        assert_blames_only(run_after(&scratch, &format!("set -- {trace} \"$@\""), &arguments), "ulimit -u");
    }
}

#[test]
fn a_folder_that_a_sick_disk_cannot_look_at_is_no_mistake() {
    let scratch = Scratch::new();
    let dir = scratch.path("state").display().to_string();
    let trace = format!("strace -f -o /dev/null -P {dir} -e trace=statx -e inject=statx:error=ESTALE");
    if !scratch.program("sh").args(["-c", &format!("exec {trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a sick disk, which needs strace");
    }
    let arguments = format!("solve three-qubits.json -n 2 --dir {dir}");
    scratch.run(&arguments).expect(0, &[]);
    run_after(&scratch, &format!("set -- {trace} \"$@\""), &arguments).expect(75, &["Stale file handle"]);
}

//! The record of the files that ranks open, and what its tracer does to a job.

use std::fs;

use rustix::process::Signal;

use crate::moved_inputs::{Cluster, EVERYONE, RESUMED};
use crate::operator_files::can_trace;
use crate::own_solvers::example;
use crate::support::{Finished, Running, Scratch, eventually};

fn launch(scratch: &Scratch, shell: &str, options: &str, program: &str) -> Finished {
    Running::start(&mut scratch.command_after(shell, &format!("run -n 2 --dir state {options} -- {program}"))).finish()
}

fn tracer_of(pid: i32) -> i32 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("TracerPid:")).unwrap().trim().parse().unwrap()
}

#[test]
fn a_file_whose_name_only_the_solver_knows_is_checked_though_its_step_is_skipped() {
    // The tracer hashes a small file, and the agent a large one.
    for (bytes, machines) in [(1, ""), (5 << 20, "--machines 2")] {
        let (scratch, solver) = (Scratch::new(), example("storing"));
        for (byte, shell, options, status, text) in [
            (1, "export READ=params", "", 0, "started"),
            (2, "export READ=params", "", 2, "params has changed"),
            (2, ":", "", 2, "params has changed"),
            (1, ":", "", 0, RESUMED),
            (2, ":", "--accept-changes", 0, RESUMED),
            (1, ":", "", 2, "params has changed"),
        ] {
            scratch.write("params", vec![byte; bytes]);
            launch(&scratch, shell, &format!("{machines} {options}"), &solver).expect(status, &[text]);
        }
    }
}

#[test]
fn hosts_must_agree_on_such_a_file_unless_it_is_each_hosts_own() {
    let cluster = Cluster::new("READ=params exec SOLVER", "storing");
    cluster.write("params", "1");
    cluster.scratch.write("host-2/params", "2");
    cluster.expect(EVERYONE, "", 2, "params differs between");
    ["started", RESUMED].iter().for_each(|text| cluster.expect(EVERYONE, "--host-input params", 0, text));
}

#[test]
fn an_edit_to_it_stops_a_running_job() {
    let scratch = Scratch::new();
    scratch.write("job", format!("read rate < params; exec {}", example("plodding")));
    scratch.write("params", "1\n");
    let mut run = scratch.start("run -n 2 --commit-every 5 --dir state -- sh job");
    run.wait_for_log("committed round");
    scratch.write("params", "2\n");
    run.finish().expect(2, &["params has changed while the job ran"]);
}

#[test]
fn a_job_that_cannot_be_traced_commits_only_if_its_inputs_are_named() {
    let (scratch, solver) = (Scratch::new(), example("storing"));
    if !can_trace(&scratch) {
        return;
    }
    let run = |options| launch(&scratch, "set -- strace -f -o /dev/null -e trace=none \"$@\"", options, &solver);
    let refused = run("").expect(2, &["cannot be watched: Operation not permitted", "say so with --inputs-named"]);
    assert!(!refused.stderr.contains("started"));
    run("--no-commit").expect(0, &[]);
    for (deck, status) in [("1", 0), ("1", 0), ("2", 2)] {
        scratch.write("deck", deck);
        run("--inputs-named --input deck").expect(status, &[]);
    }
    scratch.write("deck", "1");
    launch(&scratch, ":", "--input deck", &solver).expect(0, &[RESUMED]);
}

#[test]
fn a_job_under_a_debugger_is_still_held_to_what_it_has_read_before() {
    let (scratch, solver) = (Scratch::new(), example("storing"));
    for (rate, shell, status) in [("1", "export READ=params", 0), ("1", "", 0), ("2", "", 2)] {
        scratch.write("params", rate);
        let shell = if shell.is_empty() { "export HASHFERRY_INPUTS_NAMED=1" } else { shell };
        launch(&scratch, shell, "", &solver).expect(status, &[]);
    }
}

#[test]
fn only_a_users_solver_is_traced_and_its_tracer_ends_with_it() {
    let (scratch, solver) = (Scratch::new(), example("plodding"));
    let mut bundled = scratch.start("solve three-qubits.json -n 2 --points -");
    bundled.next_json();
    assert_eq!(tracer_of(bundled.rank(1).pid), 0);
    bundled.finish().expect(0, &[]);
    for (options, is_traced) in [("--inputs-named", false), ("", true)] {
        let mut run = scratch.start(&format!("run -n 2 --no-commit {options} -- {solver}"));
        run.wait_for_log("started");
        let tracer = tracer_of(run.rank(1).pid);
        assert_eq!(tracer != 0, is_traced);
        run.launcher().signal(Signal::KILL);
        eventually("the tracer's end", || fs::read_link(format!("/proc/{tracer}/exe")).is_err().then_some(()));
    }
}

#[test]
fn a_rank_whose_tracer_is_killed_is_restarted() {
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("run -n 2 --commit-every 5 --dir state -- {} 100", example("plodding")));
    let rank = run.hold_after_commit(5);
    rustix::process::kill_process(rustix::process::Pid::from_raw(tracer_of(rank.pid)).unwrap(), Signal::KILL).unwrap();
    assert!(run.finish().expect(0, &["restart 1: rank 1"]).stdout.contains("the sum is 10100"));
}

#[test]
fn a_program_that_cannot_be_run_is_named_and_not_tried_again() {
    let scratch = Scratch::new();
    let script = "printf '#!/nowhere/python\\n' > solver; chmod +x solver";
    let log = launch(&scratch, script, "", "./solver").expect(2, &["cannot start ./solver: No such file"]).stderr;
    assert!(!log.contains("restart"), "{log}");
}

#[test]
fn an_inputs_disk_may_be_mounted_again_under_another_number() {
    let scratch = Scratch::new();
    let mount = |place| format!("mount -t overlay overlay -o lowerdir=files:empty {place}");
    let start = format!("mkdir -p files empty disk other; {}", mount("disk"));
    if !scratch.program("unshare").args(["-rm", "sh", "-ec", &start]).status().is_ok_and(|status| status.success()) {
        return hashferry_testing::skip("a second mount, which needs an overlay in a user namespace");
    }
    ["files/named", "files/opened"].iter().for_each(|name| scratch.write(name, "1\n"));
    scratch.write("job", format!("read rate < disk/opened; exec {} 100", example("plodding")));
    // Both are mounted at once, so their numbers differ.
    let again = format!("{}; mount --bind other disk; stat -c %d disk/named >> numbers", mount("other"));
    let wait = "until grep -q committed log; do sleep 0.01; done";
    scratch.write(
        "remount",
        format!("{start}; stat -c %d disk/named > numbers; \"$@\" 2> log & {wait}; {again}; wait $!"),
    );
    launch(&scratch, "set -- unshare -rm sh -e remount \"$@\"", "--commit-every 5 --input disk/named", "sh job")
        .expect(0, &[]);
    let numbers = fs::read_to_string(scratch.path("numbers")).unwrap();
    assert!(matches!(Vec::from_iter(numbers.lines())[..], [old, new] if old != new), "{numbers}");
}

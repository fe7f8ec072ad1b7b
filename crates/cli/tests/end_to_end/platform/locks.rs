//! File systems whose `flock` fails, or succeeds without keeping anyone out.

use rustix::process::Signal;

use super::seccomp::{Calls, fail_calls};
use crate::support::{Running, Scratch};

/// NFS has an error of its own. With none, the call claims to work, as one does that reaches no other host.
const ERRORS: [i32; 4] = [libc::ENOSYS, libc::ENOLCK, 524, 0];

const SERVER: &str = "solve three-qubits.json -n 2 --dir state --points -";

fn start(scratch: &Scratch, errno: i32, arguments: &str) -> Running {
    Running::start(fail_calls(&mut scratch.command(arguments), Calls::Only(libc::SYS_flock), errno))
}

#[test]
fn a_job_runs_and_keeps_a_second_launch_out_until_it_is_killed() {
    for (errno, options) in ERRORS.into_iter().zip(["", "--machines 2"].iter().cycle()) {
        let (scratch, server) = (Scratch::new(), format!("{SERVER} {options}"));
        let state = || start(&scratch, errno, "status --dir state --json").finish().json()["state"].clone();
        let mut first = start(&scratch, errno, &server);
        first.next_json();
        assert_eq!(state(), "running");
        start(&scratch, errno, &server).finish().expect(2, &["in use by another launch"]);
        first.send_line("[0.1, 0.2]");
        assert!(first.next_json()["value"].is_number());
        first.kill_all();
        assert_eq!(state(), "stopped");
        start(&scratch, errno, &server).finish().expect(0, &["resumed from round"]);
        assert!(claims(&scratch).is_empty());
    }
}

fn claims(scratch: &Scratch) -> Vec<std::path::PathBuf> {
    scratch.tree("state").into_iter().filter(|path| path.to_string_lossy().contains("held-by")).collect()
}

#[test]
fn a_launch_that_lost_its_lease_while_it_was_held_up_stops() {
    // A successor that still runs, and one that has ended.
    for trace in ["touch held-by+far+boot+1+1+1+1", "cp ledger new && mv new ledger"] {
        let scratch = Scratch::new();
        let mut run = start(&scratch, libc::ENOSYS, SERVER);
        run.next_json();
        run.launcher().signal(Signal::STOP);
        assert!(
            scratch.program("sh").args(["-c", &format!("cd state/machine-0 && {trace}")]).status().unwrap().success()
        );
        // As a launch on another host does, once they have been silent for a whole lease.
        let own = claims(&scratch).into_iter().filter(|claim| !claim.ends_with("held-by+far+boot+1+1+1+1"));
        own.for_each(|claim| std::fs::remove_file(claim).unwrap());
        run.launcher().signal(Signal::CONT);
        run.wait_for_log("another launch took");
        run.finish().expect(75, &[]);
    }
}

#[test]
fn a_launch_whose_folder_was_deleted_leaves_the_next_one_alone() {
    let scratch = Scratch::new();
    scratch.vary("shifts.json", "long.json", serde_json::json!({"evaluations": 1_000_000}));
    let mut old = scratch.start("solve long.json -n 2 --dir state --commit-every 50");
    old.wait_for_log("committed round");
    old.launcher().signal(Signal::STOP);
    old.wait_for("every thread to stop", |run| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", run.launcher().pid)).unwrap().flatten();
        let mut states = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        states.all(|state| state.contains(") T ")).then_some(())
    });
    std::fs::remove_dir_all(scratch.path("state")).unwrap();
    scratch.run("solve three-qubits.json -n 2 --dir state").expect(0, &[]);
    let read = || ["ledger", "index"].map(|name| std::fs::read(scratch.path("state/machine-0").join(name)).unwrap());
    let files = read();
    old.launcher().signal(Signal::CONT);
    old.wait_for("its end", |run| (run.stderr().contains("error: ") || read() != files).then_some(()));
    assert!(read() == files);
    old.finish().expect(2, &["holds a different job"]);
}

#[test]
fn a_second_launch_is_kept_out_though_the_lock_files_are_purged() {
    let scratch = Scratch::new();
    let mut first = scratch.start(SERVER);
    first.next_json();
    ["state/lock", "state/machine-0/lock"].iter().for_each(|lock| std::fs::remove_file(scratch.path(lock)).unwrap());
    scratch.run(SERVER).expect(2, &["in use by another launch"]);
    first.send_line("[0.1, 0.2]");
    assert!(first.next_json()["value"].is_number());
}

#[test]
fn a_lease_beats_where_times_cannot_be_set() {
    let scratch = Scratch::new();
    let mut command = scratch.command(SERVER);
    fail_calls(&mut command, Calls::Only(libc::SYS_utimensat), libc::EPERM);
    let mut run = Running::start(fail_calls(&mut command, Calls::Only(libc::SYS_flock), libc::ENOSYS));
    run.next_json();
    let touched = || claims(&scratch)[0].metadata().unwrap().modified().unwrap();
    let first = touched();
    run.wait_for("a beat", |_| (touched() != first).then_some(()));
}

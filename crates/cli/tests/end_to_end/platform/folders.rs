//! State folders that hang, are full, are open to others, or hold files of the user's, and what `status` says of them.

use std::fs::{self, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;

use super::seccomp::{Calls, fail_calls};
use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

const JOB: &str = "solve three-qubits.json -n 2 --dir state";

#[test]
fn a_disk_that_hangs_at_the_launch_is_named() {
    let scratch = Scratch::new();
    // Opening a pipe that nobody writes hangs, as any call does on a dead file server.
    let made = scratch.program("sh").args(["-c", "mkdir -p state/machine-0 && mkfifo state/machine-0/ledger"]).status();
    assert!(made.unwrap().success());
    scratch.start(&format!("{JOB} --timeout 200ms")).wait_for_log("the disk of state has not answered");
}

/// Whoever opens the file waits until this is dropped, as on a file server that has stopped.
#[allow(unsafe_code)]
fn hold_up(scratch: &Scratch, name: &str) -> Option<fs::File> {
    let file = fs::File::open(scratch.path(name)).unwrap();
    // SAFETY: plain calls on an open file. With no owner, it gets no signal when another opens it.
    let control = |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    (control(libc::F_SETLEASE, libc::F_WRLCK) && control(libc::F_SETOWN, 0)).then_some(file)
}

#[test]
fn so_is_one_that_hangs_under_a_file_that_the_launch_reads() {
    let cases = [
        ("job.json", "solve job.json -n 2 --dir state".to_owned(), "job.json"),
        ("hosts", format!("{JOB} --hostfile hosts"), "hosts"),
        ("empty", format!("{JOB} --points empty"), "empty"),
        ("empty", format!("{JOB} --trace empty"), "empty"),
        (
            "empty",
            format!("run -n 1 --dir state -- env INPUT=empty {}", example("collatz")),
            "the solver's program or inputs",
        ),
    ];
    for (file, command, name) in cases {
        let scratch = Scratch::new();
        // A lease needs a file that nobody has open, and other tests' children inherit what this process opens.
        let made = scratch
            .program("sh")
            .args(["-c", "touch empty && echo localhost > hosts && cp three-qubits.json job.json"])
            .status();
        assert!(made.unwrap().success());
        let Some(lease) = hold_up(&scratch, file) else { return hashferry_testing::skip("leases on files") };
        let mut run = scratch.start(&command.replace("--dir", "--timeout 1s --dir"));
        run.wait_for_log(&format!("the disk of {name} has not answered"));
        drop(lease);
        run.finish().expect(0, &[]);
    }
}

#[test]
fn so_is_one_that_hangs_as_the_points_are_read_or_its_kind_is_asked() {
    let scratch = Scratch::new();
    if !scratch.program("sh").args(["-c", "strace -o /dev/null true"]).output().unwrap().status.success() {
        return hashferry_testing::skip("a disk that hangs, which needs strace");
    }
    scratch.write("points", "");
    fs::create_dir(scratch.path("state")).unwrap();
    let run = format!("run -n 1 --dir state --timeout 1s --inputs-named -- {}", example("collatz"));
    let solve = "solve three-qubits.json -n 2 --timeout 1s --points points".to_owned();
    for (call, name, command) in [("read", "points", solve), ("statfs", "state", run)] {
        let delay = format!("-P $PWD/{name} -e trace={call} -e inject={call}:delay_enter=4s:when=1");
        let mut command = scratch.command_after(&format!("set -- strace -f -o /dev/null {delay} \"$@\""), &command);
        let mut run = Running::start(&mut command);
        run.wait_for_log(&format!("the disk of {name} has not answered"));
        // No agent has begun to watch the folder yet.
        assert!(call == "read" || !run.stderr().contains("started"), "{}", run.stderr());
        run.finish().expect(0, &[]);
    }
}

#[test]
fn a_job_that_is_slow_to_come_through_a_pipe_is_no_hung_disk() {
    let scratch = Scratch::new();
    let slowly = "mkfifo pipe; (sleep 3; cat three-qubits.json > pipe) & true";
    let run =
        Running::start(&mut scratch.command_after(slowly, "solve pipe -n 2 --timeout 1s")).finish().expect(0, &[]);
    assert!(!run.stderr.contains("the disk of pipe"), "{run:?}");
}

#[test]
fn a_disk_that_is_full_at_the_launch_leaves_the_job_resumable() {
    let scratch = Scratch::new();
    scratch.run(JOB).expect(0, &[]);
    #[cfg(target_arch = "x86_64")]
    let call = Calls::Only(libc::SYS_mkdir);
    #[cfg(not(target_arch = "x86_64"))]
    let call = Calls::Only(libc::SYS_mkdirat);
    let mut command = scratch.command(&format!("{JOB}/new"));
    Running::start(fail_calls(&mut command, call, libc::EDQUOT)).finish().expect(75, &["state/new", "uota"]);
}

#[test]
fn a_folder_that_others_can_write_is_refused() {
    let scratch = Scratch::new();
    let set_mode = |name: &str, mode| fs::set_permissions(scratch.path(name), Permissions::from_mode(mode)).unwrap();
    // An empty one is made private.
    fs::create_dir_all(scratch.path("state/machine-0")).unwrap();
    set_mode("state/machine-0", 0o777);
    scratch.run(JOB).expect(0, &[]);
    for (name, open, closed) in [("state/machine-0", 0o777, 0o755), ("state/machine-0/index", 0o666, 0o644)] {
        scratch.run(JOB).expect(0, &["resumed"]);
        set_mode(name, open);
        scratch.run(JOB).expect(2, &[&format!("{name} can be written by other users")]);
        set_mode(name, closed);
    }
    let other_user = rustix::process::geteuid().as_raw() ^ 1;
    if std::os::unix::fs::chown(scratch.path("state/machine-0"), Some(other_user), None).is_ok() {
        scratch.run(JOB).expect(2, &["state/machine-0 belongs to another user"]);
    }
}

#[test]
fn a_volume_that_each_mount_opens_to_a_group_can_be_trusted() {
    let scratch = Scratch::new();
    let (job, mount) =
        (format!("{JOB} --machines 2"), |mode| scratch.program("chmod").args(["-R", mode, "state"]).status());
    scratch.run(&job).expect(0, &[]);
    // A user's own group is trusted anyway.
    let others = rustix::process::getgroups().unwrap().into_iter().map(|group| group.as_raw()).chain([2000]);
    let mut others = others.filter(|group| *group != rustix::process::geteuid().as_raw());
    let give =
        |group: u32| scratch.tree("state").iter().all(|path| std::os::unix::fs::chown(path, None, Some(group)).is_ok());
    mount("g+rwX").unwrap();
    if others.any(give) {
        scratch.run(&job).expect(2, &["can be written by other users", "--trust-group"]);
    }
    scratch.run(&format!("{job} --trust-group")).expect(0, &["resumed"]);
    mount("o+rwX").unwrap();
    scratch.run(&format!("{job} --trust-group")).expect(2, &["can be written by other users"]);
}

#[test]
fn the_folder_of_test_resume_is_private() {
    let scratch = Scratch::new();
    scratch.write(
        "solver.sh",
        format!("stat -c %a ${{HASHFERRY_REHEARSAL#* }}/../.. >> modes; exec {}", example("collatz")),
    );
    let mut run = Running::start(&mut scratch.command_after("umask 0", "test-resume -n 1 -- sh solver.sh"));
    let mode = run.wait_for("a rank", |_| fs::read_to_string(scratch.path("modes")).ok().filter(|text| text.len() > 3));
    assert!(mode.starts_with("700"), "{mode}");
}

#[test]
fn files_of_the_users_in_a_machines_folder_stay() {
    let scratch = Scratch::new();
    let names =
        ["machine-0/data-2024-1", "machine-1/data-2024-01", "machine-1/notes", "machine-1/old/x", "machine-01/x"];
    for name in names.map(|name| scratch.path("state").join(name)) {
        fs::create_dir_all(name.parent().unwrap()).unwrap();
        fs::write(name, "the user's").unwrap();
    }
    scratch.write("state/machine-0/origin", "the user's");
    scratch.run(JOB).expect(2, &["state/machine-0/origin is in the way"]);
    fs::remove_file(scratch.path("state/machine-0/origin")).unwrap();

    let job = "solve shifts.json -n 2 --dir state --commit-every 20";
    let mut run = scratch.start_on_leash(&format!("{job} --machines 2"));
    run.hold_after_commit(1);
    run.kill_all();
    scratch.run(job).expect(0, &["resumed"]);
    assert!(!scratch.path("state/machine-1/index").exists());
    names.iter().for_each(|name| assert_eq!(fs::read(scratch.path("state").join(name)).unwrap(), b"the user's"));
}

fn status(scratch: &Scratch, fields: &[&str]) -> Vec<serde_json::Value> {
    let status = scratch.json("status --dir state");
    fields.iter().map(|field| status[field].clone()).collect()
}

#[test]
fn the_ledger_stands_in_for_a_status_file_that_is_empty_or_tells_of_a_failed_resize() {
    let (scratch, fields) = (Scratch::new(), ["processes", "committed_round"]);
    scratch.run(JOB).expect(0, &[]);
    let before = status(&scratch, &fields);
    scratch.write("state/machine-0/status.json", "");
    assert!(status(&scratch, &fields) == before && status(&scratch, &["disk_bytes"])[0].as_u64() > Some(8192));
    let resize = "solve three-qubits.json -n 40 --dir state --resize";
    Running::start(&mut scratch.command_after("ulimit -f 300", resize)).finish().expect(3, &[]);
    assert_eq!(status(&scratch, &fields), before);
}

#[test]
fn status_keeps_the_commit_while_a_launch_waits_and_after_it_is_refused() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let start = |machine: u16, processes: u32| {
        let place = format!("--hosts 127.0.0.[51-52] --port {port} --machine {machine} --timeout 20s");
        let command = format!(
            "solve three-qubits.json -n {processes} {place} --dir {}",
            ["state", "other"][usize::from(machine)]
        );
        Running::start(&mut scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
    };
    [start(0, 2), start(1, 2)].into_iter().for_each(|host| drop(host.finish().expect(0, &[])));
    let fields = ["processes", "committed_round", "state"];
    let before = status(&scratch, &fields);
    let mut first = start(0, 3);
    first.wait_for("the wait", |_| (status(&scratch, &["state"])[0] == "waiting").then_some(()));
    assert_eq!(status(&scratch, &fields[..2]), before[..2]);
    [start(1, 3), first].into_iter().for_each(|host| drop(host.finish().expect(2, &["--resize"])));
    assert_eq!(status(&scratch, &fields), before);
}

#[test]
fn status_tells_of_a_lost_majority_on_shared_storage() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.vary("shifts.json", "long.json", serde_json::json!({"evaluations": 1_000_000}));
    let [mut first, second, third] = [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[53-55] --port {port} --machine {machine} --shared-storage --dir state");
        let command = format!("solve long.json -n 3 --commit-every 50 --timeout 5s {place}");
        Running::start(&mut scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
    });
    first.wait_for_log("committed round");
    drop((second, third));
    first.wait_for("the wait", |_| (status(&scratch, &["state"])[0] == "waiting").then_some(()));
}

#[test]
fn status_tells_of_a_frozen_leader_and_its_last_commit_on_shared_storage() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.vary("shifts.json", "long.json", serde_json::json!({"evaluations": 1_000_000}));
    let [leader, mut second, _third] = [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[53-55] --port {port} --machine {machine} --shared-storage --dir state");
        // With no restart to spend, nobody takes over.
        let command = format!("solve long.json -n 3 --commit-every 50 --timeout 12s --max-restarts 0 {place}");
        Running::start(&mut scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
    });
    second.wait_for("commits", |run| (run.committed_round() >= 500).then_some(()));
    leader.family().into_iter().for_each(|process| process.signal(rustix::process::Signal::STOP));
    second.wait_for("the wait", |_| (status(&scratch, &["state"])[0] == "waiting").then_some(()));
    let shown = status(&scratch, &["culprit", "committed_round"]);
    assert!(shown[0]["machine"] == 0 && shown[1].as_u64() >= Some(second.committed_round()), "{shown:?}");
}

#[test]
fn status_tells_a_saved_count_from_a_commit() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    scratch.run("solve job.json -n 2 --dir state --commit-every 5 --memory 12MiB").expect(3, &["count saved"]);
    assert_eq!(status(&scratch, &["is_count"]), [true]);
}

#[test]
fn a_reordered_host_takes_its_folder_along_or_says_why_not() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let launch = |order: [u8; 2], status, text: &str| {
        let list = order.map(|host| format!("127.0.0.{host}")).join(",");
        let hosts = [0, 1].map(|machine| {
            let command =
                format!("{JOB}-{} --hosts {list} --port {port} --machine {machine} --accept-loss", order[machine]);
            Running::start(&mut scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
        });
        hosts.into_iter().for_each(|host| drop(host.finish().expect(status, &[text])));
    };
    launch([56, 57], 0, "started");
    let set_modes = |mode| {
        for folder in ["state-56/machine-0", "state-57/machine-1"] {
            fs::set_permissions(scratch.path(folder), Permissions::from_mode(mode)).unwrap();
        }
    };
    set_modes(0o777);
    launch([57, 56], 2, "can be written by other users");
    set_modes(0o700);
    // As launches leave them that were interrupted in other orders.
    for folder in ["state-56/machine-1", "state-56/machine-2", "state-57/machine-0", "state-57/machine-2"] {
        fs::create_dir_all(scratch.path(folder)).unwrap();
        scratch.write(&format!("{folder}/lock"), "");
    }
    launch([57, 56], 0, "resumed from round");
}

#[test]
fn a_take_over_reads_no_folder_that_others_can_write() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let launch = |hosts: u16, status, text: &str| {
        let start = |machine| {
            let place =
                format!("--hosts 127.0.0.[58-60] --port {port} --machine {machine} --shared-storage --take-over");
            let command = format!(
                "solve three-qubits.json -n 3 --dir state --timeout {}s {place}",
                if hosts < 3 { 2 } else { 60 }
            );
            Running::start(&mut scratch.command_after("export HASHFERRY_SECRET='a secret of the tests'", &command))
        };
        (0..hosts)
            .map(start)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|host| drop(host.finish().expect(status, &[text])));
    };
    launch(3, 0, "started");
    fs::set_permissions(scratch.path("state/machine-2"), Permissions::from_mode(0o777)).unwrap();
    launch(2, 2, "state/machine-2 can be written by other users");
}

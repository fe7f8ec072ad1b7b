//! The launcher and its agents under limits, and with files and names that are out of the ordinary.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use rustix::process::Signal;

use crate::faults::namespace::Namespace;
use crate::support::{BINARY, Cgroup, Running, Scratch, is_linux_from};

const SERVE: &str = "solve three-qubits.json -n 2 --points -";

#[test]
fn a_roomy_limit_on_addresses_is_not_used_up_by_the_agents_threads() {
    let scratch = Scratch::new();
    for mebibytes in [300, 450, 600] {
        let mut command = scratch.command_after(&format!("ulimit -v {}", mebibytes << 10), "solve shifts.json -n 128");
        Running::start(&mut command).finish().expect(0, &[]);
    }
}

#[test]
fn a_limit_on_threads_is_named_whichever_thread_meets_it() {
    let (scratch, Some(cgroup)) = (Scratch::new(), Cgroup::new("pids", [("pids.max", "max"); 2])) else { return };
    scratch.write("points", "[0.1, 0.2]\n");
    for (options, most) in [("--points points", 10), ("--machines 2", 24)] {
        for limit in 1..=most {
            cgroup.set([("pids.max", &limit.to_string()); 2]);
            let run = cgroup.run(&scratch, &format!("solve three-qubits.json -n 2 {options}"));
            let is_named = run.status == Some(3) && run.stderr.contains("pids.max");
            assert!(run.status == Some(0) || is_named, "{options}, {limit}: {run:?}");
        }
    }
}

#[test]
fn files_that_are_on_their_way_to_the_users_other_processes_are_waited_for() {
    let scratch = Scratch::new();
    // Root is exempt, but not within a namespace.
    let is_root = rustix::process::geteuid().is_root();
    if is_root && !scratch.program("unshare").args(["--user", "true"]).status().is_ok_and(|status| status.success()) {
        return hashferry_testing::skip("a limit that root does not have, which needs user namespaces");
    }
    let (unread, null) = (UnixStream::pair().unwrap(), File::open("/dev/null").unwrap());
    (0..70).for_each(|_| hashferry_control::wire::send_files(&unread.0, &[null.as_fd(); 5]).unwrap());
    let shell = format!("ulimit -n 300{}", if is_root { "; set -- unshare --map-root-user \"$@\"" } else { "" });
    let mut run = Running::start_on_leash(&mut scratch.command_after(&shell, "solve three-qubits.json -n 2"));
    run.rank(1);
    std::thread::sleep(std::time::Duration::from_millis(300));
    drop(unread);
    run.finish().expect(0, &[]);
}

#[test]
fn a_launcher_keeps_no_descriptor_for_an_agent_that_has_died() {
    if !is_linux_from([5, 6]) {
        return hashferry_testing::skip("what needs Linux 5.6");
    }
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("{SERVE} --machines 2"));
    run.next_json();
    let pipes = |run: &Running| {
        let files = fs::read_dir(format!("/proc/{}/fd", run.launcher().pid)).unwrap().flatten();
        files.filter(|file| fs::read_link(file.path()).is_ok_and(|to| to.to_string_lossy().starts_with("pipe"))).count()
    };
    let before = pipes(&run);
    for restart in 1..=3 {
        let agent = run.family().into_iter().find(|process| process.rank.is_none() && process.machine() == Some(1));
        agent.unwrap().signal(Signal::KILL);
        run.wait_for("the restart", |run| (run.stderr().matches("resumed from").count() >= restart).then_some(()));
    }
    assert_eq!(pipes(&run), before);
}

#[test]
fn paths_need_not_be_utf_8() {
    let (scratch, [dir, trace]) = (Scratch::new(), [b"caf\xe9", b"tr\xe4c"].map(|name| OsStr::from_bytes(name)));
    let mut command = scratch.command("solve three-qubits.json -n 2 --machines 2 --dir");
    Running::start(command.arg(dir).arg("--trace").arg(trace)).finish().expect(0, &[]);
    assert!(scratch.path("").join(dir).is_dir() && scratch.path("").join(trace).metadata().unwrap().len() > 0);
}

#[test]
fn a_trace_replaces_nothing_but_another() {
    let scratch = Scratch::new();
    let job = scratch.read_json("three-qubits.json");
    scratch.run("solve three-qubits.json -n 2 --trace three-qubits.json").expect(2, &["it holds something else"]);
    assert_eq!(scratch.read_json("three-qubits.json"), job);
    (0..2).for_each(|_| _ = scratch.run("solve three-qubits.json -n 2 --trace trace").expect(0, &[]));
}

#[test]
fn a_job_restarts_with_its_own_release_after_another_has_been_installed() {
    let scratch = Scratch::new();
    // A copy that this process wrote could still be open in another test's child, and so too busy to run.
    assert!(scratch.program("cp").args([BINARY, "installed"]).status().unwrap().success());
    let mut run = Running::start(scratch.program("./installed").args(SERVE.split(' ')).args(["--machines", "2"]));
    run.next_json();
    fs::remove_file(scratch.path("installed")).unwrap();
    std::os::unix::fs::symlink("/bin/false", scratch.path("installed")).unwrap();
    let agent = run.family().into_iter().find(|process| process.rank.is_none() && process.machine() == Some(1));
    agent.unwrap().signal(Signal::KILL);
    run.wait_for_log("resumed from");
    run.finish().expect(0, &[]);
}

#[test]
fn a_warning_that_comes_while_the_job_is_read_gives_75() {
    let scratch = Scratch::new();
    assert!(scratch.program("mkfifo").arg("job").status().unwrap().success());
    let run = scratch.start("solve job -n 2");
    let _being_read = File::create(scratch.path("job")).unwrap();
    run.launcher().signal(Signal::USR1);
    run.finish().expect(75, &[]);
}

#[test]
fn a_disk_that_resets_its_connection_is_not_taken_for_a_rank_that_has_hung_up() {
    let scratch = Scratch::new();
    let trace = "strace -f -o /dev/null -P $PWD/state/machine-0/data-1-1 -e inject=pwrite64:error=ECONNRESET";
    if !scratch.program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a disk that fails, which needs strace");
    }
    let shell = format!("set -- {trace} \"$@\"");
    let run = Running::start(&mut scratch.command_after(&shell, "solve shifts.json -n 1 --dir state")).finish();
    assert!(!run.expect(75, &["data-1-1"]).stderr.contains("is dead"));
}

#[test]
fn a_default_folder_that_can_only_be_in_memory_is_announced() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir ram over && mount -t tmpfs none ram && mkdir ram/lower ram/upper ram/work");
    // Before Linux 5.11, only root may mount an overlay.
    mounts.run(
        "mount -t overlay -o lowerdir=ram/lower,upperdir=ram/upper,workdir=ram/work none over || mount --bind ram over",
    );
    let shell = "export TMPDIR=$PWD/over; exec < three-qubits.json; cd -P ram; mount -t tmpfs none /var/tmp";
    if BINARY.starts_with("/var/tmp") || scratch.path("").starts_with("/var/tmp") {
        return hashferry_testing::skip("what needs to cover /var/tmp");
    }
    mounts
        .start_after(shell, "solve - -n 1")
        .finish()
        .expect(0, &["commits are held in memory, in ", "/over/hashferry-"]);
}

/// As in a container, which does not see the file system that its overlay writes to.
#[test]
fn a_default_folder_passes_over_an_overlay_on_a_hidden_tmpfs() {
    let scratch = Scratch::new();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir ram over && mount -t tmpfs -o size=77m none ram && mkdir ram/lower ram/upper ram/work");
    mounts.run("mount -t overlay -o lowerdir=ram/lower,upperdir=ram/upper,workdir=ram/work none over || touch none");
    if scratch.path("none").exists() || !std::path::Path::new("/proc/thread-self/io").exists() {
        return hashferry_testing::skip("what needs an overlay, and counts of written bytes");
    }
    mounts.run("umount -l ram");
    // Its result cannot be printed, so it names its folder.
    let run = mounts.start_after("export TMPDIR=$PWD/over; exec > /dev/full", "solve three-qubits.json -n 1");
    let log = run.finish().expect(1, &["/hashferry-"]).stderr;
    let folder = log.split_whitespace().rfind(|word| word.contains("/hashferry-")).unwrap();
    mounts.run(&format!("rm -r {folder}"));
    assert!(!folder.contains("/over/") || log.contains("commits are held in memory"), "{log}");
}

const SLURM_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/slurm/hashferry.sbatch");
const SLURM_VARIABLES: [(&str, &str); 3] = [("SLURM_JOB_ID", "7"), ("SLURM_SUBMIT_DIR", "."), ("HASHFERRY", BINARY)];

#[test]
fn the_slurm_script_requeues_only_a_job_that_another_allocation_can_help() {
    let scratch = Scratch::new();
    let requeues = |status| {
        let scontrol = "if [ $1 = show ]; then echo '   StdErr=log'; else echo \"$@\"; fi";
        let stand_ins = format!("srun() {{ return {status}; }}; scontrol() {{ {scontrol}; }}; . \"$0\" solve");
        let mut command = scratch.program("bash");
        command.args(["-c", &stand_ins, SLURM_SCRIPT]).envs(SLURM_VARIABLES);
        Running::start(&mut command).finish().expect(status, &[]).stdout == "requeue 7\n"
    };
    assert_eq!([0, 1, 3, 75, 137, 253].map(requeues), [false, false, false, true, true, false]);

    scratch.write("points", "[0.1, 0.2]\n".repeat(1_000_000));
    // The user's own file has the name under which answers would be kept.
    std::fs::create_dir(scratch.path("state")).unwrap();
    scratch.write("state/answers", "mine");
    let mut run = scratch.start("solve three-qubits.json -n 2 --points points --dir state");
    (0..2).for_each(|_| drop(run.next_json()));
    run.launcher().signal(Signal::TERM);
    let log = run.finish().expect(75, &["the points up to line "]).stderr;
    for (allocations, is_requeued) in [(1, true), (2, false)] {
        scratch.write("log", log.repeat(allocations));
        assert_eq!(requeues(75), is_requeued);
    }
}

#[test]
fn the_slurm_script_requeues_one_task_of_an_array_and_outlives_a_node() {
    let stand_ins = "srun() { echo \"$@\"; return 75; }; scontrol() { [ $1 = show ] || echo \"$@\"; }; . \"$0\" solve";
    let scratch = Scratch::new();
    let mut command = scratch.program("bash");
    command.args(["-c", stand_ins, SLURM_SCRIPT]).envs(SLURM_VARIABLES);
    command.envs([("SLURM_ARRAY_JOB_ID", "7"), ("SLURM_ARRAY_TASK_ID", "2")]);
    let calls = Running::start(&mut command).finish().expect(75, &[]).stdout;
    assert!([" --no-kill ", " --export=ALL ", "\nrequeue 7_2\n"].iter().all(|words| calls.contains(words)), "{calls}");
    assert!(fs::read_to_string(SLURM_SCRIPT).unwrap().contains("\n#SBATCH --no-kill\n"));
}

#[test]
fn the_slurm_script_takes_only_a_new_commit_or_answer_for_progress() {
    let scratch = Scratch::new();
    scratch.write("points", "[0.1, 0.2]\n".repeat(100_000));
    // The job is stopped once it has printed a line with this text, so many times.
    let requeues = |job: &str, text: &str, count: u32| {
        let stop = format!("until (($(grep -c {text} out) >= {count})); do sleep 0.01; done; kill $!; wait; return 75");
        let srun = format!(": > out; \"$HASHFERRY\" {} &> out & {stop}", job.replace("-n 2", "-n 2 --dir hashferry-7"));
        let stand_ins = format!("srun() {{ {srun}; }}; scontrol() {{ cat facts; echo \"$@\"; }}; . \"$0\" {job}");
        let mut command = scratch.program("bash");
        command.args(["-c", &stand_ins, SLURM_SCRIPT]).envs(SLURM_VARIABLES).env("SLURM_RESTART_COUNT", "1");
        Running::start(&mut command).finish().expect(75, &[]).stdout.ends_with("requeue 7\n")
    };
    let solve = "solve three-qubits.json -n 2 --points points";
    scratch.write("facts", "StartTime=2001-01-01T00:00:00 EndTime=2001-01-01T04:00:00 Deadline=N/A\n");
    assert!(requeues(solve, "value", 1));
    let answers = fs::read_to_string(scratch.path("out")).unwrap().matches("\"value\"").count();
    assert!(requeues(solve, "value", answers as u32 + 100));
    scratch.write("points", "[0.1, 0.2]\n");
    assert!(!requeues(&format!("{solve} --json"), "processes", 1), "the file has been answered");
    fs::remove_dir_all(scratch.path("hashferry-7")).unwrap();
    let hung = format!("run -n 2 --timeout 1s -- {} busy", crate::own_solvers::example("lingering"));
    assert!(!requeues(&hung, "started", 1));
    scratch.write("facts", "StartTime=2001-01-01T00:00:00 EndTime=2999-01-01T04:00:00 Deadline=N/A\n");
    assert!(requeues(&hung, "started", 1), "it was signalled long before its time was up");
}

/// `srun` gives 137 if one launcher was killed, even if the others went on to the end.
#[test]
fn the_slurm_script_does_not_have_a_finished_file_of_points_answered_again() {
    let scratch = Scratch::new();
    scratch.write("points", "[0.1, 0.2]\n");
    let requeues = |srun: &str, options: &str| {
        let stand_ins = format!("srun() {{ {srun}; return 137; }}; scontrol() {{ echo \"$@\"; }}; . \"$0\" {options}");
        let mut command = scratch.program("bash");
        command.args(["-c", &stand_ins, SLURM_SCRIPT]).envs(SLURM_VARIABLES);
        Running::start(&mut command).finish().expect(137, &[]).stdout.ends_with("requeue 7\n")
    };
    let finishing = "\"$HASHFERRY\" solve three-qubits.json -n 2 --points points --dir hashferry-7";
    assert!(!requeues(finishing, "solve --points points"));
    assert!(requeues(":", "solve --points points"), "it was an earlier allocation that finished");
    assert!(requeues(finishing, "solve"), "a result may be yet to print");
    assert!(requeues(finishing, "run -- solver --points 100"), "that option is the solver's");
}

#[test]
fn the_slurm_script_prints_each_reply_once_whatever_allocations_and_hosts_have_printed_it() {
    let scratch = Scratch::new();
    scratch.write("points", "[0.1, 0.2]\n[0.3, 0.4]\n[0.5, 0.6]\n");
    let all = scratch.run("solve three-qubits.json -n 2 --points points").expect(0, &[]).stdout;
    scratch.write("all", &all);
    let allocation = |srun: &str, status| {
        let stand_ins =
            format!("srun() {{ {srun}; return {status}; }}; scontrol() {{ :; }}; . \"$0\" solve --points points");
        let mut command = scratch.program("bash");
        command.args(["-c", &stand_ins, SLURM_SCRIPT]).envs(SLURM_VARIABLES);
        Running::start(&mut command).finish().expect(status, &[]).stdout
    };
    // In the second, the first host is lost within a line.
    assert_eq!(allocation("head -n 2 all", 75) + &allocation("head -c 100 all; cat all", 0), all);
    assert!(!scratch.path("hashferry-7.replies").exists());
    assert_eq!(allocation("echo no reply", 2), "no reply\n");
}

/// As after `sudo -u`.
#[test]
fn a_working_folder_below_one_that_may_not_be_searched_takes_commits() {
    let scratch = Scratch::new();
    let as_user = "set -- setpriv --bounding-set=-dac_override,-dac_read_search \"$@\"";
    let shell = "exec < three-qubits.json; mkdir -p home/work; cd home/work; chmod 0 ..";
    let shell = format!("{shell}; [ $(id -u) != 0 ] || {as_user}");
    let finished = Running::start(&mut scratch.command_after(&shell, "solve - -n 2 --dir state")).finish();
    std::fs::set_permissions(scratch.path("home"), PermissionsExt::from_mode(0o700)).unwrap();
    finished.expect(0, &["committed round"]);
}

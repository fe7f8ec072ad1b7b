//! Status 0 means that all output was delivered, whatever its reader and its disk do.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Signal;
use serde_json::Value;

use crate::own_solvers::example;
use crate::support::{Finished, Port, Running, Scratch, eventually};

/// Their lines overflow the launcher's pipe, and fit in that and a rank's together.
const STEPS: usize = 2500;

/// Starts a run whose standard output is a pipe.
fn start_piped(scratch: &Scratch, arguments: &str) -> (Running, BufReader<File>) {
    assert!(scratch.program("mkfifo").arg("pipe").status().unwrap().success());
    let run = Running::start(&mut scratch.command_after("exec > pipe", arguments));
    (run, BufReader::new(File::open(scratch.path("pipe")).unwrap()))
}

fn run_after(scratch: &Scratch, shell: &str, arguments: &str) -> Finished {
    Running::start(&mut scratch.command_after(shell, arguments)).finish()
}

fn wait_for_file(run: &mut Running, scratch: &Scratch, name: &str) {
    run.wait_for(name, |_| scratch.path(name).exists().then_some(()));
}

fn steps_in(text: &str) -> Vec<usize> {
    text.lines().map(|line| line.split_once("] step ").unwrap().1.parse().unwrap()).collect()
}

/// The default folder that the log names. It must exist.
fn named_folder(scratch: &Scratch, run: &Finished) -> String {
    let name = run.stderr.split_whitespace().rfind(|word| word.contains("/hashferry-"));
    let name = name.unwrap_or_else(|| panic!("no folder is named:\n{}", run.stderr));
    assert!(scratch.path(name).is_dir(), "{name} is gone");
    name.into()
}

#[test]
fn ranks_may_work_for_longer_than_the_timeout_after_they_have_left_the_job() {
    let scratch = Scratch::new();
    scratch.write("solver.sh", format!("{} 1 && sleep 5 && echo written", example("talking")));
    let run = scratch.run("run -n 2 --machines 2 --timeout 2s --max-restarts 1 -- sh solver.sh").expect(0, &[]);
    assert!(!run.stderr.contains("second copies"), "{}", run.stderr);
    assert_eq!(run.stdout.matches("written").count(), 2);
}

#[test]
fn a_reader_that_pauses_gets_each_line_once_and_nobody_is_blamed() {
    // Lines that are not late hold up the commit.
    for (is_late, last_file) in [(true, "finished"), (false, "printed")] {
        let (scratch, solver) = (Scratch::new(), example("talking"));
        is_late.then(|| scratch.write("late", ""));
        let (mut run, pipe) = start_piped(&scratch, &format!("run -n 2 --machines 2 --timeout 2s -- {solver} {STEPS}"));
        wait_for_file(&mut run, &scratch, last_file);
        sleep(Duration::from_secs(5));
        assert!(steps_in(&io::read_to_string(pipe).unwrap()).into_iter().eq(0..STEPS));
        assert!(!run.finish().expect(0, &[]).stderr.contains("second copies"));
    }
}

#[test]
fn a_host_that_is_killed_behind_a_slow_reader_loses_no_line() {
    for machines in ["", "--machines 2"] {
        let (scratch, solver) = (Scratch::new(), example("talking"));
        let command = format!("run -n 2 {machines} --dir state --commit-every 1 -- {solver} {STEPS}");
        let (mut run, pipe) = start_piped(&scratch, &command);
        wait_for_file(&mut run, &scratch, "printed");
        // Time for the commit, were it not to wait.
        sleep(Duration::from_millis(500));
        run.kill_all();
        let text = io::read_to_string(pipe).unwrap() + &scratch.run(&command).expect(0, &[]).stdout;
        assert_eq!(BTreeSet::from_iter(steps_in(&text)).len(), STEPS, "{machines}");
    }
}

#[test]
fn the_tasks_of_a_starter_keep_their_log_and_print_the_result_after_their_first_is_replaced() {
    let (scratch, solver, port) = (Scratch::new(), example("talking"), Port::claim());
    ["stay", "result"].into_iter().for_each(|name| scratch.write(name, name));
    let start = |variables: &str, place: &str| {
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests' {variables}");
        let options = format!("--hosts 127.0.0.[21-23] --port {port} {place} --output stay --output result");
        Running::start(&mut scratch.command_after(&shell, &format!("run -n 3 {options} -- {solver} 0")))
    };
    let task = |it| start(&format!("OMPI_COMM_WORLD_SIZE=3 OMPI_COMM_WORLD_RANK={it}"), &format!("--dir disk-{it}"));
    let [mut first, mut second, third] = [0, 1, 2].map(task);
    first.wait_for_log("committed round");
    scratch.run("drain --dir disk-0").expect(0, &[]);
    first.finish().expect(0, &[]);
    let mut joiner = start("", "--join=127.0.0.24 --dir disk-3");
    joiner.rank(0);
    second.wait_for_log("127.0.0.24 takes the place of 127.0.0.21");
    fs::remove_file(scratch.path("stay")).unwrap();
    let printed = [second, third, joiner].map(|host| host.finish().expect(0, &[]).stdout.contains("result"));
    assert_eq!(printed, [true, false, true]);
}

#[test]
fn lines_of_a_failed_attempt_outlast_the_attempts_after_it() {
    for machines in ["", "--machines 2"] {
        let (scratch, solver) = (Scratch::new(), example("talking"));
        ["crash", "late"].into_iter().for_each(|name| scratch.write(name, ""));
        let (mut run, pipe) = start_piped(&scratch, &format!("run -n 2 {machines} --timeout 2s -- {solver} {STEPS}"));
        wait_for_file(&mut run, &scratch, "finished");
        // Time for the job to end, were it not to wait.
        sleep(Duration::from_millis(500));
        let steps = BTreeSet::from_iter(steps_in(&io::read_to_string(pipe).unwrap()));
        run.finish().expect(0, &["restart 1"]);
        assert_eq!(steps.len(), STEPS, "{machines}");
    }
}

#[test]
fn a_stop_waits_for_a_slow_reader_to_take_the_lines_of_committed_steps() {
    for machines in ["", "--machines 2"] {
        let (scratch, solver) = (Scratch::new(), example("talking"));
        scratch.write("stay", "");
        let (mut run, pipe) = start_piped(&scratch, &format!("run -n 2 {machines} --timeout 2s -- {solver} {STEPS}"));
        wait_for_file(&mut run, &scratch, "printed");
        run.launcher().signal(Signal::TERM);
        let mut lines = pipe.lines();
        // The signal is taken once the first lines have made room.
        let early = lines.by_ref().take(500).count();
        sleep(Duration::from_secs(4));
        assert_eq!(early + lines.count(), STEPS, "{machines}");
        run.finish().expect(75, &["stopped on a signal"]);
    }
}

#[test]
fn a_stop_waits_for_as_long_as_its_reader_reads() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    scratch.write("stay", "");
    scratch.write("solver.sh", format!("yes $(printf %01000d 0) | head -n 150; {solver} 0"));
    let (mut run, pipe) = start_piped(&scratch, "run -n 1 --timeout 2s -- sh solver.sh");
    wait_for_file(&mut run, &scratch, "printed");
    run.launcher().signal(Signal::TERM);
    // For longer than the grace, and for fewer lines than wait ahead of the signal.
    let mut lines = pipe.lines();
    let early = lines.by_ref().take(55).inspect(|_| sleep(Duration::from_millis(200))).count();
    assert_eq!(early + lines.count(), 150);
    run.finish().expect(75, &["got SIGTERM"]);
}

#[test]
fn a_folder_outlasts_the_pipeline_that_read_its_log_and_is_named_there() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    scratch.write("stay", "");
    assert!(scratch.program("mkfifo").arg("pipe").status().unwrap().success());
    let run = Running::start(&mut scratch.command_after("exec > pipe 2>&1", &format!("run -n 1 -- {solver} 0")));
    let log = BufReader::new(File::open(scratch.path("pipe")).unwrap()).lines().map(Result::unwrap);
    let before = log.take_while(|line| !line.contains("committed round")).last().unwrap();
    run.launcher().signal(Signal::TERM);
    named_folder(&scratch, &Finished { stderr: before, ..run.finish().expect(75, &[]) });
}

#[test]
fn a_result_that_only_one_host_was_to_print_comes_again_if_that_fails() {
    let (scratch, solver, port) = (Scratch::new(), example("publishing"), Port::claim());
    let launch = |redirection: &str| {
        let tasks = [0, 1].map(|task| {
            let shell = format!(
                "export HASHFERRY_SECRET='a secret of the tests' OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK={task}; \
                 {redirection}"
            );
            let arguments = format!("run -n 2 --hosts 127.0.0.[21-22] --port {port} --dir state -- {solver}");
            Running::start(&mut scratch.command_after(&shell, &arguments))
        });
        let [first, second] = tasks.map(Running::finish);
        second.expect(0, &[]);
        first
    };
    launch("exec > /dev/full").expect(1, &["cannot write to standard output"]);
    assert_eq!(launch(":").expect(0, &["resumed"]).stdout, "the answer of 2 ranks\n");
}

#[test]
fn a_line_that_cannot_be_written_stops_the_job_and_keeps_its_folder() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    scratch.write("stay", "");
    let arguments = format!("run -n 2 -- {solver} 3");
    for shell in ["exec > /dev/full", "exec 1< stay"] {
        let run = run_after(&scratch, shell, &arguments).expect(1, &["cannot write to standard output"]);
        named_folder(&scratch, &run);
    }
    run_after(&scratch, "exec 2> /dev/full", &format!("run -n 2 --json -- {solver} 3")).expect(1, &[]);
}

#[test]
fn a_solver_whose_reader_has_gone_is_finished_all_the_same() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    let (run, pipe) = start_piped(&scratch, &format!("run -n 2 -- {solver} {STEPS}"));
    drop(pipe);
    run.finish().expect(0, &["finished"]);
}

#[test]
fn a_result_that_cannot_be_printed_can_be_had_from_its_folder() {
    let (scratch, solver) = (Scratch::new(), example("publishing"));
    scratch.write("points", "[0.1, 0.2]\n");
    for (command, rest, text) in [
        ("solve", "ising-ring.json -n 2", "evaluation 0"),
        ("solve", "ising-ring.json -n 2 --points points", "gradient"),
        ("run", &format!("-n 2 -- {solver}"), "the answer of 2 ranks"),
    ] {
        let run = run_after(&scratch, "exec > /dev/full", &format!("{command} {rest}"));
        let folder = named_folder(&scratch, &run.expect(1, &["cannot write to standard output"]));
        assert!(scratch.json(&format!("status --dir {folder}"))["disk_bytes"].as_u64() > Some(0));
        let again = scratch.run(&format!("{command} --dir {folder} {rest}")).expect(0, &[]);
        assert!(again.stdout.contains(text), "{}", again.stdout);
    }
}

#[test]
fn a_stop_that_is_stuck_on_its_reader_names_the_default_folder() {
    let (scratch, solver) = (Scratch::new(), example("talking"));
    let (mut run, _unread) = start_piped(&scratch, &format!("run -n 2 --timeout 2s -- {solver} {STEPS}"));
    wait_for_file(&mut run, &scratch, "printed");
    run.launcher().signal(Signal::TERM);
    named_folder(&scratch, &run.finish().expect(75, &["still to be printed are lost"]));
}

#[test]
fn a_pipe_that_does_not_block_loses_no_reply() {
    let scratch = Scratch::new();
    let points = ["[0.1, 0.2]\n", "[0.3, 0.4]\n", "[0.5, 0.6]\n"];
    scratch.write("points", points.concat().repeat(500));
    let (reader, writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    let mut command = scratch.command("solve three-qubits.json -n 2 --points points");
    let mut launcher = command.stdout(writer.try_clone().unwrap()).stderr(Stdio::null()).spawn().unwrap();
    eventually("a full pipe", || {
        (poll(&mut [PollFd::new(&writer, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)).then_some(())
    });
    drop((command, writer));
    sleep(Duration::from_millis(500));
    let text = io::read_to_string(reader).unwrap();
    let replies: Vec<Value> = text.lines().skip(1).map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(launcher.wait().unwrap().success());
    assert!(replies.len() == 1500 && replies.chunks(3).all(|three| three == &replies[..3]));
}

#[test]
fn no_reply_follows_one_that_was_lost() {
    let scratch = Scratch::new();
    let trace = "strace -f -o /dev/null -P $PWD/replies -e trace=write -e inject=write:error=ENOSPC:when=5";
    if !scratch.program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a disk that is full for a moment, which needs strace");
    }
    scratch.write("points", (0..100).map(|number| format!("[{number}, 1]\n")).collect::<String>());
    let arguments = "solve three-qubits.json -n 2 --points points";
    let all = scratch.run(arguments).expect(0, &[]).stdout;
    run_after(&scratch, &format!("exec > replies; set -- {trace} \"$@\""), arguments).expect(1, &["No space left"]);
    let printed = fs::read_to_string(scratch.path("replies")).unwrap();
    assert!(printed.lines().count() >= 4 && all.starts_with(&printed), "{printed}");
}

#[test]
fn a_long_line_stays_whole_and_an_endless_one_is_cut() {
    let scratch = Scratch::new();
    for (bytes, is_whole) in [(3 << 20, true), (20 << 20, false)] {
        scratch.write("solver.sh", format!("head -c {bytes} /dev/zero | tr '\\0' x; echo; {} 0", example("talking")));
        let stdout = scratch.run("run -n 1 -- sh solver.sh").expect(0, &[]).stdout;
        assert_eq!((stdout.matches('x').count(), stdout.lines().count() == 1), (bytes, is_whole));
    }
}

#[test]
fn points_that_mpirun_gives_to_another_host_are_not_taken_for_none() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let shell = "export HASHFERRY_SECRET='a secret of the tests' OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=1; \
                 exec < /dev/null";
    let place = format!("--hosts 127.0.0.[21-22] --port {port} --machine 0 --timeout 1s --max-restarts 0");
    run_after(&scratch, shell, &format!("solve ising-ring.json -n 2 --points - {place}"))
        .expect(2, &["list the host that runs mpirun first"]);
}

//! Rank 0 reads the launcher's standard input, and gets the same in every attempt.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;

use crate::own_solvers::example;
use crate::support::{BINARY, Finished, Port, Running, Scratch};

const JOB: &str = "run -n 2 --commit-every 5 --dir state";
const READS_ALL: &str = "cat >> read-$HASHFERRY_RANK";

fn scratch_with(first_line: &str) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("solver.sh", format!("{first_line}\nexec {} 40", example("plodding")));
    scratch
}

/// A line of shell in which `JOB` stands for the launch.
fn shell(scratch: &Scratch, options: &str, line: &str) -> Command {
    let line = line.replace("JOB", &format!("{BINARY} {JOB} {options} -- sh solver.sh"));
    let mut shell = scratch.program("sh");
    shell.args(["-c", &line]);
    shell
}

fn start(scratch: &Scratch, options: &str, line: &str) -> Running {
    Running::start(&mut shell(scratch, options, line))
}

fn run(scratch: &Scratch, line: &str) -> Finished {
    start(scratch, "", line).finish()
}

fn read(scratch: &Scratch, name: &str) -> String {
    fs::read_to_string(scratch.path(name)).unwrap()
}

#[test]
fn a_file_or_a_slow_pipe_reaches_rank_0_alone_and_whole_in_every_attempt() {
    let deck: String = (0..30_000).map(|number| format!("{number}\n")).collect();
    for options in ["", "--machines 2"] {
        for line in ["JOB < deck", "(sleep 0.2; head -n 1 deck; sleep 0.1; tail -n +2 deck) | JOB"] {
            let scratch = scratch_with(READS_ALL);
            scratch.write("deck", &deck);
            let mut run = Running::start_on_leash(&mut shell(&scratch, options, line));
            run.hold_after_commit(5).signal(Signal::KILL);
            run.finish().expect(0, &["restart 1", "resumed from"]);
            assert!(read(&scratch, "read-0") == deck.repeat(2), "{options} {line}");
            assert_eq!(read(&scratch, "read-1"), "");
        }
    }
}

#[test]
fn so_does_a_socket() {
    let (scratch, (mut near, far)) = (scratch_with(READS_ALL), UnixStream::pair().unwrap());
    near.write_all(b"3\n4\n").unwrap();
    drop(near);
    let ended = scratch.command(&format!("{JOB} -- sh solver.sh")).stdin(OwnedFd::from(far)).output().unwrap();
    assert!(ended.status.success());
    assert_eq!(read(&scratch, "read-0"), "3\n4\n");
}

#[test]
fn a_later_launch_must_give_the_same() {
    let scratch = scratch_with(READS_ALL);
    run(&scratch, "seq 3 | JOB").expect(0, &[]);
    for line in ["seq 2 4 | JOB", "seq 2 | JOB", "(seq 3; sleep 0.2; echo 4) | JOB", "JOB < /dev/null"] {
        assert!(!run(&scratch, line).expect(2, &["standard input has changed"]).stderr.contains("resumed"));
    }
    run(&scratch, "seq 3 > deck; JOB < deck").expect(0, &["resumed from"]);
    start(&scratch, "--accept-changes", "JOB < /dev/null").finish().expect(0, &["resumed from"]);
    run(&scratch, "JOB < deck").expect(2, &["standard input has changed"]);
}

#[test]
fn so_it_must_if_the_resumed_rank_skips_the_reading() {
    let scratch = scratch_with(&format!("[ -e round ] || {READS_ALL}"));
    run(&scratch, "seq 3 | JOB").expect(0, &[]);
    run(&scratch, "(seq 3; sleep 0.3; echo 4) | JOB").expect(2, &["standard input has changed"]);
    run(&scratch, "(sleep 0.3; seq 3) | JOB").expect(0, &["resumed from"]);
}

#[test]
fn so_it_must_if_that_found_nothing_however_late_the_pipe_ends() {
    for first in ["JOB < /dev/null", "sleep 1 | JOB"] {
        let scratch = scratch_with(&format!("[ -e round ] || {READS_ALL}"));
        run(&scratch, first).expect(0, &[]);
        run(&scratch, "(sleep 1; echo 4) | JOB").expect(2, &["standard input has changed"]);
        run(&scratch, "sleep 0.3 | JOB").expect(0, &["resumed from"]);
        let mut idle = start(&scratch, "--timeout 2s", "JOB");
        idle.wait_for_log("paused for longer than --timeout");
        idle.finish().expect(2, &[]);
    }
}

#[test]
fn an_empty_input_that_was_not_read_binds_no_later_launch() {
    for first in ["JOB < /dev/null", "sleep 0.2 | JOB"] {
        let scratch = scratch_with("");
        assert!(!run(&scratch, first).expect(0, &[]).stderr.contains("restart 1"));
        run(&scratch, "seq 3 | JOB").expect(0, &["resumed from"]);
    }
}

#[test]
fn more_may_follow_a_pipe_whose_end_was_not_reached() {
    let (scratch, solver) = (Scratch::new(), example("plodding"));
    let resumed = format!("{solver} 40; {READS_ALL}");
    scratch.write("solver.sh", format!("if [ -e round ]; then {resumed}; else read first; {solver} 40; fi"));
    let mut first = start(&scratch, "", "JOB");
    first.send_line("1");
    first.wait_for_log("finished");
    first.finish().expect(0, &[]);
    run(&scratch, "seq 3 | JOB").expect(0, &["resumed from"]);
    assert_eq!(read(&scratch, "read-0"), "1\n2\n3\n");
}

#[test]
fn a_file_that_is_edited_while_it_is_read_is_refused() {
    let scratch = scratch_with("read first && echo 4 >> deck");
    let log = run(&scratch, "seq 3 > deck; JOB < deck").expect(2, &["standard input has changed"]).stderr;
    assert!(!log.contains("committed round"));
}

#[test]
fn a_job_that_reads_none_takes_none_and_waits_for_none() {
    let scratch = scratch_with("");
    assert!(run(&scratch, "seq 2 | while read turn; do JOB >&2; echo $turn $?; done").stdout == "1 0\n2 0\n");
    fs::remove_dir_all(scratch.path("state")).unwrap();
    // With no redirection, it inherits an idle pipe.
    for line in ["JOB < /dev/null", "JOB", "JOB <&-", "JOB 0> /dev/null", "JOB < ."] {
        let mut run = start(&scratch, "", line);
        run.wait_for_log("finished");
        run.finish().expect(0, &[]);
    }
}

#[test]
fn a_terminal_is_refused_only_if_it_is_read() {
    for (first_line, status) in [("", 0), (READS_ALL, 2)] {
        let Ok(terminal) = fs::File::open("/dev/ptmx") else {
            return hashferry_testing::skip("input from a terminal, which needs /dev/ptmx");
        };
        let scratch = scratch_with(first_line);
        let ended = scratch.command(&format!("{JOB} -- sh solver.sh")).stdin(terminal).output().unwrap();
        assert_eq!(ended.status.code(), Some(status));
        assert_eq!(String::from_utf8_lossy(&ended.stderr).contains("which is a terminal"), status == 2);
    }
}

#[test]
fn no_option_accepts_a_pipe_that_goes_on_where_it_had_ended() {
    let scratch = scratch_with(READS_ALL);
    run(&scratch, "seq 2 | JOB").expect(0, &[]);
    start(&scratch, "--accept-changes", "seq 3 | JOB").finish().expect(2, &["goes on after the 4 bytes"]);
}

/// Two hosts, each with its starter's variables and the rest of its line of shell.
fn start_tasks(scratch: &Scratch, port: &Port, lines: [&str; 2]) -> [Running; 2] {
    [0, 1].map(|machine| {
        let options = format!("--hosts 127.0.4.1,127.0.4.2 --port {port} --machine {machine}");
        start(scratch, &options, &format!("export HASHFERRY_SECRET='a secret of the tests'; {}", lines[machine]))
    })
}

#[test]
fn a_deck_that_mpirun_gives_to_another_host_is_missed_only_if_it_is_read() {
    let task = |number| format!("export OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK={number}");
    let lines = [&*format!("{}; JOB < /dev/null", task(1)), &format!("{}; seq 3 | JOB", task(0))];
    for (first_line, status, text) in [("", 0, ""), (READS_ALL, 2, "to which mpirun gives no input")] {
        let (scratch, port) = (scratch_with(first_line), Port::claim());
        start_tasks(&scratch, &port, lines).into_iter().for_each(|task| _ = task.finish().expect(status, &[text]));
    }
}

#[test]
fn the_copies_that_srun_gives_to_other_hosts_hold_nothing_up() {
    let (scratch, port) = (scratch_with(READS_ALL), Port::claim());
    run(&scratch, "mkfifo copy; seq 100000 > deck").expect(0, &[]);
    let task = |number| format!("export SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={number}");
    let lines = [&*format!("{}; tee copy < deck | JOB", task(0)), &format!("{}; JOB < copy", task(1))];
    start_tasks(&scratch, &port, lines).into_iter().for_each(|task| _ = task.finish().expect(0, &[]));
    assert!(read(&scratch, "read-0") == read(&scratch, "deck"));
}

#[test]
fn a_task_with_a_deck_of_its_own_fails_only_if_decks_are_read() {
    let cases = [(READS_ALL, "seq 4", 2), (READS_ALL, "seq 3", 0), (READS_ALL, "true", 0), ("", "seq 4", 0)];
    for (starter, (first_line, deck, status)) in ["SLURM_STEP_NUM_TASKS=2 SLURM_PROCID", "NUMBER"]
        .into_iter()
        .flat_map(|starter| cases.map(|case| (starter, case)))
    {
        for way in ["| JOB", "> deck; JOB < deck"] {
            let (scratch, port) = (scratch_with(first_line), Port::claim());
            let lines = [&*format!("export {starter}=0; seq 3 | JOB"), &format!("export {starter}=1; {deck} {way}")];
            let [first, second] = start_tasks(&scratch, &port, lines).map(Running::finish);
            first.expect(0, &[]);
            second.expect(status, if status == 0 { &[] } else { &["standard input differs here"] });
        }
    }
}

#[test]
fn an_end_that_comes_with_a_stop_bars_no_commit_unless_it_is_read() {
    let scratch = Scratch::new();
    scratch.write("solver.sh", format!("read first; exec {}", example("plodding")));
    let mut run = scratch.start("run -n 2 --commit-interval 1h --dir state -- sh solver.sh");
    run.send_line("1");
    run.wait_for_log("started");
    run.launcher().signal(Signal::TERM);
    assert!(!run.finish().expect(75, &["committed round"]).stderr.contains("standard input"));
}

#[test]
#[should_panic = "it has restarted"]
fn known_issue_a_pipe_that_ends_empty_after_the_start_brings_no_restart() {
    let scratch = scratch_with(&format!("[ $HASHFERRY_RANK = 0 ] && touch began; {READS_ALL}"));
    let log = run(&scratch, "until [ -e began ]; do sleep 0.01; done | JOB").expect(0, &[]).stderr;
    assert!(!log.contains("restart 1"), "it has restarted");
}

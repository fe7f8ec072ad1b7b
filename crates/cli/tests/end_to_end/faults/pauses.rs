//! Ranks and agents that are suspended or killed.

use rustix::process::Signal;

use super::{
    LOAD, Log, TIMEOUT, assert_resumed, assert_unharmed, kill_everything, processes_on, scratch, signal_all,
    start_load, wait_for_attempt, wait_for_commit, wait_for_news,
};
use crate::support::{Running, result_bits};

/// Signals rank 5 after the first commit.
fn strike(run: &mut Running, signal: Signal) {
    let rank = run.rank(5);
    wait_for_commit(run);
    rank.signal(signal);
}

#[test]
fn a_short_pause_of_a_rank_is_waited_out() {
    let scratch = scratch();
    let mut run = scratch.start(&format!("{LOAD} --machines 4 --dir state"));
    strike(&mut run, Signal::STOP);
    run.wait_for_log("waiting: rank 5 on machine-2 is stopped in round ");
    run.wait_for("the status", |_| (scratch.json("status --dir state")["culprit"]["rank"] == 5).then_some(()));
    run.rank(5).signal(Signal::CONT);
    let finished = run.finish();
    assert_eq!(Log(&finished.stderr).once_started().waits().len(), 1, "{}", finished.stderr);
    assert_eq!(assert_unharmed(finished)["restarts"], 0);
}

#[test]
fn a_short_pause_of_the_leading_machine_is_waited_out() {
    let scratch = scratch();
    let mut run = start_load(&scratch, "--machines 4");
    let machine = processes_on(&run, 0);
    signal_all(&machine, Signal::STOP);
    wait_for_news(&mut run, "waiting: rank 0 on machine-0 is ");
    signal_all(&machine, Signal::CONT);
    assert_eq!(assert_unharmed(run.finish())["restarts"], 0);
}

#[test]
fn a_long_pause_or_a_death_is_blamed_on_that_rank_and_the_job_resumes() {
    for (signal, timeout, fault) in [(Signal::STOP, TIMEOUT, "stopped"), (Signal::KILL, "", "dead")] {
        let scratch = scratch();
        let mut run = scratch.start(&format!("{LOAD} --machines 4 {timeout}"));
        strike(&mut run, signal);
        let finished = run.finish();
        Log(&finished.stderr).assert_blames_only(&format!("rank 5 on machine-2 is {fault}"));
        assert_resumed(finished, 1);
    }
}

#[test]
fn nobody_else_is_blamed_for_a_pause_that_all_ranks_wait_for() {
    let (scratch, solve) = (scratch(), "solve dense.json -n 27 --json");
    scratch.vary("scatter.json", "dense.json", serde_json::json!({"terms": 5000, "evaluations": 12}));
    let bits = result_bits(&scratch.run(&format!("{solve} --no-commit")).json());
    let command = format!("{solve} --machines 3 --commit-every 1 --dir state --max-restarts 0 {TIMEOUT}");
    let mut run = scratch.start_on_leash(&command);
    strike(&mut run, Signal::STOP);
    let log = run.finish().expect(75, &["error: rank 5 on machine-0 is stopped in round "]).stderr;
    let Log(news) = Log(&log).once_started();
    assert_eq!(news.matches("rank ").count(), news.matches("rank 5 ").count(), "{log}");
    assert_eq!(result_bits(&scratch.run(&command).json()), bits);
}

fn wakes_in_a_later_epoch(sleeper: u16) {
    let scratch = scratch();
    let mut run = start_load(&scratch, &format!("--machines 3 {TIMEOUT}"));
    let machine = processes_on(&run, sleeper);
    signal_all(&machine, Signal::STOP);
    wait_for_attempt(&mut run, 2);
    signal_all(&machine, Signal::CONT);
    let finished = run.finish().expect(0, &[&format!("take over the ranks of machine-{sleeper}")]);
    Log(&finished.stderr).assert_blames_only(&format!("rank {} on machine-{sleeper} is cut off", 3 * sleeper));
    assert_unharmed(finished);
}

#[test]
fn a_leader_that_wakes_in_a_later_epoch_does_no_harm() {
    wakes_in_a_later_epoch(0);
}

#[test]
fn a_follower_that_wakes_in_a_later_epoch_does_no_harm() {
    wakes_in_a_later_epoch(1);
}

#[test]
fn a_second_launch_on_the_folder_of_a_paused_job_does_no_harm() {
    let scratch = scratch();
    let run = start_load(&scratch, "--machines 2 --dir state");
    let everything = run.family();
    signal_all(&everything, Signal::STOP);
    scratch.run(&format!("{LOAD} --machines 2 --dir state")).expect(2, &["in use by another launch"]);
    signal_all(&everything, Signal::CONT);
    assert_eq!(assert_unharmed(run.finish())["restarts"], 0);
}

#[test]
fn a_job_that_commits_every_round_resumes_from_its_journal_again_and_again() {
    let scratch = scratch();
    let (command, mut log) = ("solve load.json -n 8 --json --commit-every 1 --machines 2 --dir state", String::new());
    for launch in 1..=4 {
        let mut run = scratch.start(command);
        wait_for_commit(&mut run);
        run.rank(launch).signal(Signal::KILL);
        wait_for_attempt(&mut run, 2);
        log += &kill_everything(run);
    }
    Log(&log).assert_no_commit_is_lost();
    assert_resumed(scratch.start(command).finish(), Log(&log).committed_round());
}

//! At the default pace, ranks wait for a commit that is late, so that a crash never loses much.

use std::fs;
use std::time::{Duration, Instant};

use hashferry_control::MAX_EXPOSURE;
use rustix::process::Signal;

use crate::own_solvers::example;
use crate::support::{Running, Scratch, eventually};

#[test]
fn ranks_stop_by_themselves_when_their_agent_gets_no_time() {
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("run -n 3 -- {}", example("plodding")));
    let round = || fs::read_to_string(scratch.path("round")).ok()?.parse::<u64>().ok();
    run.wait_for("the first round", |_| round());
    run.launcher().signal(Signal::STOP);
    let (stopped, mut newest) = (Instant::now(), (0, Instant::now()));
    let reached = eventually("the ranks to stand still", || {
        newest = Some(newest).filter(|(seen, _)| Some(*seen) == round()).unwrap_or((round()?, Instant::now()));
        (stopped.elapsed() > MAX_EXPOSURE && newest.1.elapsed() > Duration::from_secs(2)).then_some(newest.0)
    });
    // The rounds of 9.5 s, and those to the next safe point, to a cut that is ordered, and one beyond.
    assert!(reached - run.committed_round() <= 950 + 4, "round {reached}:\n{}", run.stderr());
    run.launcher().signal(Signal::CONT);
    let finished = run.finish().expect(0, &["committed round"]);
    assert!(finished.stdout.contains(&format!("the sum is {}", 3 * (1..=1100).sum::<u64>())), "{finished:?}");
    assert!(!finished.stderr.contains("restart"), "{finished:?}");
}

#[test]
fn a_commit_that_never_comes_is_waited_for_only_while_that_is_cheap() {
    let scratch = Scratch::new();
    let run = scratch.run(&format!("run -n 2 --timeout 10m -- {} lopsided", example("plodding")));
    let finished = run.expect(0, &["commits are slow", "a crash may lose"]);
    assert!(finished.stdout.contains(&format!("the sum is {}", 2 * (1..=1100).sum::<u64>())), "{finished:?}");
}

#[test]
fn a_step_that_outlasts_the_bound_brings_a_warning_while_it_runs() {
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("run -n 2 -- {} stuck", example("plodding")));
    let warning = "a safe point and its commit, so a crash may lose 20 s of work or more";
    run.wait_for("the warning", |run| run.stderr().contains(warning).then_some(()));
    // Python shows only the lines that are marked so.
    assert!(run.stderr().contains("s] warning: the ranks have run"), "{}", run.stderr());
}

#[test]
fn a_wait_for_a_commit_that_can_never_come_is_named() {
    // The timeout ends before the wait has become dear.
    let scratch = Scratch::new();
    let run = scratch.run(&format!("run -n 2 --timeout 2s --max-restarts 0 -- {} lopsided", example("plodding")));
    run.expect(1, &["is deadlocked", "rank 0 has made a cut that rank 1 has not reached"]);
}

/// The job is small, so an answer that did not wait for a sync of its own would come at once.
#[test]
fn no_answer_of_a_replay_comes_before_a_sync_that_began_after_its_point() {
    let (scratch, sync_time) = (Scratch::new(), Duration::from_millis(200));
    let trace = "strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=200ms";
    if !scratch.program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("slow syncs, which need strace");
    }
    let shell = format!("set -- {trace} \"$@\"");
    let mut run =
        Running::start(&mut scratch.command_after(&shell, "solve ising-ring.json -n 2 --points - --dir state"));
    run.next_json();
    for point in 1..=4 {
        let sent = Instant::now();
        run.send_line(&format!("[0.{point}, 0.2]"));
        assert!(run.next_json()["value"].is_number() && sent.elapsed() >= sync_time, "{point}");
    }
    run.finish().expect(0, &[]);
}

/// The cut is ordered during the long round, when the state is still a few bytes. It would take 10 s to write.
#[test]
fn ranks_decline_a_cut_that_has_become_dear_since_it_was_ordered() {
    let scratch = Scratch::new();
    let trace = "strace -D -f --seccomp-bpf -o /dev/null -e trace=pwrite64 -e inject=pwrite64:delay_enter=10ms";
    if !scratch.program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("slow writes, which need strace");
    }
    let words = format!("run -n 2 --json --inputs-named -- {} 50 swelling", example("plodding"));
    let finished = Running::start(&mut scratch.command_after(&format!("set -- {trace} \"$@\""), &words)).finish();
    assert!(finished.json()["disk_bytes_written"].as_u64().unwrap() < 1 << 20);
}

/// The job takes 11 s, which is past the bound of the default pace.
#[test]
fn a_chosen_interval_replaces_the_bound() {
    let scratches = [Scratch::new(), Scratch::new()];
    let start = |scratch: &Scratch, time| {
        scratch.start(&format!("run -n 2 --commit-interval {time} -- {}", example("plodding")))
    };
    let (seldom, often) = (start(&scratches[0], "1h"), start(&scratches[1], "3s"));
    let logs = [seldom, often].map(|run| run.finish().expect(0, &[]).stderr);
    let counts = logs.each_ref().map(|log| log.matches("committed round").count());
    assert!(counts[0] == 0 && counts[1] >= 2 && !logs.concat().contains("may lose"), "{logs:?}");
    scratches[0].run("run --commit-interval 1h --commit-every 5 -- true").expect(2, &["cannot be used with"]);
}

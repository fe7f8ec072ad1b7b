//! A served job that is stopped again and again repeats none of its committed work.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Running, Scratch, eventually};

fn assert_gets_on(more: Value) {
    assert_gets_on_through(more, Signal::TERM);
}

/// As soon as an attempt has committed a round more than the last, its launcher is stopped or a rank is killed.
fn assert_gets_on_through(more: Value, signal: Signal) {
    let letter = |number: usize| ["X", "Y", "Z"][number % 3];
    let string = |at: usize| format!("{}{} {}{}", letter(at), at * 7 % 20, letter(at / 4), (at * 7 + 1 + at / 20) % 20);
    let gates = Vec::from_iter((0..160).map(|at| json!({"pauli": string(at), "parameter": 0})));
    let scratch = Scratch::new();
    let job = json!({
        "kind": "pauli", "qubits": 20, "observable": [{"pauli": "Z3 Z7", "coefficient": 1}], "preparation": [],
        "gates": gates, "parameters": [0.13], "min_coefficient": 1e-5,
    });
    scratch.write("job.json", job.to_string());
    scratch.vary("job.json", "job.json", more);
    scratch.write("points", "[0.131]\n[0.132]\n[0.133]\n");
    let solve = "solve job.json -n 2 --points points --json --commit-every 1 --dir";
    let replies = |stdout: &str| Vec::from_iter(stdout.lines().skip(1).take(3).map(str::to_owned));
    let clean = scratch.run(&format!("{solve} clean")).expect(0, &[]).stdout;
    let rounds_in = |stdout: &str| {
        serde_json::from_str::<Value>(stdout.lines().last().unwrap()).unwrap()["rounds"].as_u64().unwrap()
    };
    let rounds = rounds_in(&clean);
    // A resumed trial is shorter, so the stops come after it.
    scratch.write("none", "");
    let mut reached =
        rounds_in(&scratch.run(&format!("{} state", solve.replace("points points", "points none"))).stdout);
    let last = loop {
        let mut run = scratch.start_on_leash(&format!("{solve} state"));
        while reached < rounds {
            reached = run.wait_for("a further commit", |run| Some(run.committed_round()).filter(|new| *new > reached));
            if signal == Signal::TERM {
                run.launcher().signal(signal);
                break;
            }
            // The job may have ended by now.
            let Some(rank) = run.family().into_iter().find(|process| process.rank == Some(1)) else { break };
            let resumes = |run: &Running| run.stderr().matches("resumed from").count();
            let before = resumes(&run);
            rank.signal(signal);
            eventually("the next attempt", || (run.has_ended() || resumes(&run) > before).then_some(()));
        }
        let finished = run.finish();
        reached = finished.stderr.lines().filter_map(crate::support::committed_round).fold(reached, u64::max);
        assert!(reached <= rounds, "round {reached} of {rounds}: {}", finished.stderr);
        if finished.status == Some(0) {
            break finished;
        }
        finished.expect(75, &[]);
    };
    assert_eq!(replies(&last.stdout), replies(&clean));
    assert!(signal == Signal::TERM || last.stderr.matches("resumed from").count() > 3, "{}", last.stderr);
}

#[test]
fn a_checked_point_is_propagated_once() {
    assert_gets_on(json!({"check": true}));
}

#[test]
fn so_it_is_though_its_ranks_are_killed() {
    assert_gets_on_through(json!({"check": true}), Signal::KILL);
}

#[test]
fn the_commit_that_ends_a_pass_holds_its_results() {
    assert_gets_on(json!({"term_values": true, "error_terms": 100_000}));
    assert_gets_on(json!({"errors": false}));
}

#[test]
fn no_earlier_operator_is_written_again() {
    assert_gets_on(json!({"gradient": false, "operator": {"folder": "out", "above": 0.01}}));
}

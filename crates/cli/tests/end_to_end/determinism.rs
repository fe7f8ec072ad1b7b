//! At one P, `f64` results have the same bits whatever the placement, the pace, the timing and the faults.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Scratch, eventually, result_bits};

const JOBS: [&str; 4] = ["ising-ring.json", "shifts.json", "scatter.json", "rounded-hot-keys.json"];
/// A `pauli` job whose backward pass has enough rounds to be stopped in.
const MANY_STAGES: &str = "lattice.json";
const PROCESSES: u32 = 6;

fn scratch() -> Scratch {
    let scratch = Scratch::new();
    scratch.vary("hot-keys.json", JOBS[3], json!({"values": "f64"}));
    scratch
}

fn solve(job: &str) -> String {
    format!("solve {job} -n {PROCESSES} --json")
}

#[test]
fn no_option_changes_the_bits() {
    let scratch = scratch();
    for job in JOBS {
        let bits = result_bits(&scratch.run(&solve(job)).json());
        let options =
            ["", "--machines 2", "--machines 5", "--tcp", "--no-commit", "--commit-every 7", "--memory 48MiB"];
        for option in options.into_iter().chain((job == JOBS[3]).then_some("--commit-every 1")) {
            assert_eq!(result_bits(&scratch.run(&format!("{} {option}", solve(job))).json()), bits, "{job} {option}");
        }
    }
}

#[test]
fn random_pauses_do_not_change_the_bits() {
    let (scratch, mut random) = (scratch(), TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    for job in JOBS {
        let bits = result_bits(&scratch.run(&solve(job)).json());
        let mut run = scratch.start_on_leash(&format!("{} --commit-every 20", solve(job)));
        let ranks = run.ranks(0..PROCESSES);
        let mut paused = ranks[0];
        paused.signal(Signal::STOP);
        run.let_go();
        // Each pause begins before the last one ends, so the job cannot slip through between them.
        while !run.has_ended() {
            let next = ranks[(random.next_u32() % PROCESSES) as usize];
            next.signal(Signal::STOP);
            std::mem::replace(&mut paused, next).signal(Signal::CONT);
            sleep(Duration::from_micros(random.next_u64() % 4000));
        }
        let result = run.finish().json();
        assert_eq!((result_bits(&result), &result["restarts"]), (bits, &json!(0)), "{job}");
    }
}

fn rounds(result: &Value) -> u64 {
    result["rounds"].as_u64().unwrap()
}

/// The job with three evaluations, its bits, and the rounds of its build and of its first backward pass.
fn phases(scratch: &Scratch, job: &str) -> (String, Range<u64>, Range<u64>) {
    let with = |evaluations: usize| {
        let changes = match scratch.read_json(job)["kind"] == "pauli" {
            // Eight points share a pass.
            true => json!({"evaluate_at": vec![[0.5, 1.0]; 8 * evaluations - 1]}),
            false => json!({"evaluations": evaluations, "layers": 240}),
        };
        scratch.vary(job, "phases.json", changes);
        scratch.run(&solve("phases.json")).json()
    };
    let (one, three) = (with(1), with(3));
    let evaluation = (rounds(&three) - rounds(&one)) / 2;
    (result_bits(&three), 1..rounds(&one) - evaluation, rounds(&one) - evaluation / 2 + 1..rounds(&one))
}

#[track_caller]
fn assert_resumed_within(result: &Value, phase: &Range<u64>, bits: &str) {
    assert!(phase.contains(&result["resumed_from_round"].as_u64().unwrap()), "not in {phase:?}: {result}");
    assert_eq!(result_bits(result), bits);
}

fn survives_kills(job: &str) {
    let scratch = scratch();
    scratch.write(MANY_STAGES, scratch.run("example ising-200k").stdout);
    let (bits, build, backward) = phases(&scratch, job);
    for (phase, dir) in [(&build, "build"), (&backward, "backward")] {
        let command = format!("{} --commit-every 4", solve("phases.json"));
        let mut run = scratch.start_on_leash(&command);
        run.hold_within(phase).signal(Signal::KILL);
        assert_resumed_within(&run.finish().expect(0, &["restart 1: rank 1 on "]).json(), phase, &bits);

        let mut run = scratch.start_on_leash(&format!("{command} --dir {dir}"));
        run.hold_within(phase);
        run.kill_all();
        assert_resumed_within(&scratch.run(&format!("{} --dir {dir}", solve("phases.json"))).json(), phase, &bits);
    }
}

#[test]
fn pauli_survives_kills_in_the_build_and_in_a_backward_pass() {
    survives_kills(MANY_STAGES);
}

/// Its classes change their size after 64 stages, and more of its rows count as quiet among the weak gates.
#[test]
fn a_deep_and_narrow_build_survives_crashes() {
    let (scratch, strings) =
        (Scratch::new(), ["X0 X1", "X2 X3", "X4 X5", "Z1 Z2", "Z3 Z4", "Y0", "Y2", "X3", "Y5", "Z0", "X4"]);
    let gate = |number: usize| {
        let scale = if number % 3000 < 200 { 1.0 } else { 0.02 };
        json!({"pauli": strings[number % strings.len()], "parameter": 0, "scale": scale})
    };
    let (gates, observable) = (Vec::from_iter((0..9200).map(gate)), json!([{"pauli": "Z2", "coefficient": 1}]));
    let job = json!({
        "kind": "pauli", "qubits": 6, "observable": observable, "gates": gates, "parameters": [0.6], "min_coefficient": 1e-3,
        "errors": false,
    });
    scratch.write("job.json", job.to_string());
    for processes in [1, 3] {
        let whole = scratch.json(&format!("solve job.json -n {processes}"));
        let command = format!("solve job.json -n {processes} --json --dir state-{processes}");
        for twelfths in 1..5 {
            let mut run = scratch.start(&format!("{command} --commit-every 5"));
            eventually("a commit", || {
                (run.has_ended() || 12 * run.committed_round() >= twelfths * rounds(&whole)).then_some(())
            });
            run.crash();
        }
        assert_eq!(result_bits(&scratch.run(&command).json()), result_bits(&whole));
    }
}

#[test]
fn shift_rounds_survive_kills_in_the_build_and_in_a_backward_pass() {
    survives_kills("shifts.json");
}

#[test]
fn open_rounds_survive_kills_in_the_build_and_in_a_backward_pass() {
    survives_kills("rounded-hot-keys.json");
}

/// Ranks this large keep contributions in logs, which a cut must save as they are.
#[test]
fn deferred_contributions_survive_kills_in_every_phase() {
    let scratch = scratch();
    let job = json!({"terms": 2_100_000, "layers": 320, "one_in": 200, "spread": 0, "evaluations": 1, "values": "f64"});
    scratch.vary("scatter.json", "large.json", job);
    let whole = scratch.run("solve large.json -n 2 --json --no-commit").json();
    let (bits, end, waves) = (result_bits(&whole), rounds(&whole), 40);
    // The last few waves of a pass only mend the others, so each kill comes well inside one.
    for passes_left in 1..=3 {
        let first = end - passes_left * waves + 1;
        let phase = first..first + waves - 8;
        let mut run = scratch.start_on_leash("solve large.json -n 2 --json --commit-every 12");
        run.hold_within(&phase).signal(Signal::KILL);
        let result = run.finish().expect(0, &["restart 1: rank 1 on "]).json();
        assert_resumed_within(&result, &phase, &bits);
    }
}

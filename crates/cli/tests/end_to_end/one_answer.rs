//! An answer depends only on its own circuit and cut-offs.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::support::Scratch;

/// The replies after the first line, and the log.
pub fn serve(scratch: &Scratch, lines: &[Value], options: &str) -> (Vec<Value>, String) {
    scratch.write("points", String::from_iter(lines.iter().map(|line| format!("{line}\n"))));
    let finished = scratch.run(&format!("solve job.json -n 2 --points points {options}")).expect(0, &[]);
    (finished.stdout.lines().skip(1).map(|line| serde_json::from_str(line).unwrap()).collect(), finished.stderr)
}

pub fn with_job(fields: Value) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("job.json", r#"{"kind": "pauli"}"#);
    scratch.vary("job.json", "job.json", fields);
    scratch
}

pub fn first(scratch: &Scratch, command: &str) -> Value {
    scratch.json(command)["evaluations"][0].take()
}

pub fn term(string: &str) -> Value {
    json!([{"pauli": string, "coefficient": 1}])
}

#[track_caller]
fn assert_near(found: &Value, right: &Value, what: &str) {
    assert!((found.as_f64().unwrap() - right.as_f64().unwrap()).abs() < 1e-12, "{found} is not {right}: {what}");
}

/// A single excitation, or a double one as a block.
fn excitation(rng: &mut Rng) -> Vec<Value> {
    let (mut modes, angle) = (rng.choose_multiple(0..6, 4), 0.2 + 0.3 * rng.f64());
    rng.shuffle(&mut modes);
    modes.truncate(if rng.bool() { 2 } else { 4 });
    modes.sort_unstable();
    let rotation = |(bits, sign): (usize, f64)| {
        let string = Vec::from_iter(modes.iter().enumerate().map(|(place, mode)| 2 * mode + (bits >> place & 1)));
        json!({"majorana": string, "angle": sign * angle})
    };
    if modes.len() == 2 {
        return [(0, 1.0), (3, 1.0)].map(rotation).into();
    }
    let signs = [0.25, 0.25, -0.25, 0.25, -0.25, 0.25, -0.25, -0.25];
    vec![json!({"block": Vec::from_iter([8, 4, 2, 14, 1, 13, 11, 7].into_iter().zip(signs).map(rotation))})]
}

#[test]
fn a_circuit_has_one_answer_as_a_job_as_a_line_and_as_steps() {
    for seed in 0..10 {
        let mut rng = Rng::with_seed(seed);
        let steps = Vec::from_iter((0..14).map(|_| excitation(&mut rng)));
        let observable = Vec::from_iter(
            (0..6)
                .flat_map(|b| (0..b).map(move |a| [2 * a, 2 * a + 1, 2 * b, 2 * b + 1]))
                .map(|string| json!({"majorana": string, "coefficient": 0.1}))
                .filter(|_| rng.u8(..3) == 0),
        );
        let (own, mut gates) = (rng.usize(..2), Vec::new());
        steps[..own].iter().for_each(|step| gates.extend_from_slice(step));
        let scratch = with_job(json!({
            "qubits": 6, "initial_state": [0, 1, 2], "observable": observable, "gates": gates, "max_length": 4,
            "min_coefficient": (seed % 4 == 3).then_some(1e-3), "gradient": false, "preparation": [],
        }));
        let (mut lines, mut right) = (Vec::new(), Vec::new());
        for step in &steps[own..] {
            let (at, place) = if rng.u8(..4) == 0 { ("end", gates.len()) } else { ("start", 0) };
            gates.splice(place..place, step.clone());
            lines.push(json!({"grow": step, "at": at}));
            scratch.vary("job.json", "whole.json", json!({"gates": gates}));
            right.push(first(&scratch, "reference whole.json"));
        }
        lines.push(json!({"observable": observable, "gates": gates}));
        right.push(first(&scratch, "solve whole.json -n 2"));
        let (replies, _) = serve(&scratch, &lines, "");
        assert_eq!(replies.len(), right.len());
        for (number, (reply, right)) in replies.iter().zip(&right).enumerate() {
            assert_near(&reply["value"], &right["value"], &format!("seed {seed}, line {number}"));
        }
    }
}

#[test]
fn noise_that_is_undone_leaves_the_noiseless_answer() {
    let channels = |more: Value, count| {
        let mut channel = more;
        channel["noise"] = json!("X0");
        vec![channel; count]
    };
    let [turn, noise, undoing] = [
        vec![json!({"pauli": "X0", "parameter": 0})],
        channels(json!({"rate": 0.1}), 300),
        channels(json!({"rate": -0.1}), 300),
    ];
    let at_once = [channels(json!({"rate": 1}), 1), channels(json!({"parameter": 1}), 1)].concat();
    let many_angles = Vec::from_iter((1..10).map(|angle| json!({"pauli": "Y0", "angle": angle})));
    let (right, slope) = (json!(-(0.3f64.sin())), json!(-(0.3f64.cos())));
    let scratch =
        with_job(json!({"qubits": 1, "observable": term("Y0"), "parameters": [0.3, -1], "min_coefficient": 1e-3}));
    for (name, rest) in [
        ("in turn", [&undoing[..], &noise].concat()),
        ("counts", vec![at_once.clone(); 120].concat()),
        ("keys", [vec![at_once; 120].concat(), many_angles].concat()),
    ] {
        scratch.vary("job.json", "job.json", json!({"gates": ([&turn[..], &rest].concat()), "gradient": true}));
        let found = first(&scratch, "solve job.json -n 2");
        assert_near(&found["value"], &right, name);
        assert_near(&found["gradient"][0], &slope, name);
        scratch.vary("job.json", "job.json", json!({"gradient": false}));
        let afresh = first(&scratch, "solve job.json -n 2");
        assert_near(&afresh["value"], &right, name);
        assert!(found["accuracy"] == "unknown" && afresh["accuracy"] == "unknown", "{found} {afresh}");
    }
    scratch.vary("job.json", "job.json", json!({"gates": noise, "preparation": []}));
    let (replies, _) = serve(&scratch, &[undoing, turn].map(|step| json!({"grow": step, "at": "start"})), "");
    assert_near(&replies[1]["value"], &right, "steps");
}

#[test]
fn a_replay_keeps_a_term_that_noise_takes_under_1e_minus_60_and_back() {
    let [turn, undoing, noise] = [
        json!({"pauli": "X0", "parameter": 0}),
        json!({"noise": "Y0", "rate": -80}),
        json!({"noise": "Z0", "rate": 80}),
    ];
    let scratch =
        with_job(json!({"qubits": 1, "observable": term("Y0"), "parameters": [0.3], "gates": [undoing, turn, noise]}));
    assert_near(&first(&scratch, "solve job.json -n 1")["value"], &first(&scratch, "reference job.json")["value"], "");
}

#[test]
fn a_small_gate_of_a_large_scale_lacks_no_more_than_is_stated() {
    for scale in [100.0, -1e4, 1e7] {
        let gates = json!([{"pauli": "X0", "parameter": 0, "scale": scale}, {"pauli": "Y1", "angle": 9e-5}]);
        let scratch = with_job(json!({
            "qubits": 2, "observable": term("Y0 X1"), "gates": gates, "parameters": [0], "min_coefficient": 1e-4, "slope_floor": 0.02,
        }));
        for command in ["solve job.json -n 2", "reference job.json"] {
            let slope = first(&scratch, command)["gradient"][0].as_f64().unwrap();
            assert!((slope + scale * 9e-5f64.sin()).abs() < 1e-4 / 0.02, "{slope} at the scale {scale}");
        }
    }
}

//! Clifford gates that make the state.

use std::f64::consts::{FRAC_PI_2, PI};

use serde_json::{Value, json};

use crate::support::Scratch;

fn named(name: &str, qubits: &[u32]) -> Value {
    json!({"gate": name, "qubits": qubits})
}

fn turn(pauli: &str, angle: f64) -> Value {
    json!({"pauli": pauli, "angle": angle})
}

fn single(pauli: &str) -> Value {
    json!([{"pauli": pauli, "coefficient": 1}])
}

/// Writes `job.json`, on two qubits and with no gradient unless `fields` say otherwise.
fn job(observable: &str, fields: Value) -> Scratch {
    let scratch = Scratch::new();
    let job = json!({"kind": "pauli", "qubits": 2, "gradient": false, "observable": single(observable), "gates": []});
    scratch.write("job.json", job.to_string());
    scratch.vary("job.json", "job.json", fields);
    scratch
}

/// The reply to each step, after that to the job's own point.
fn grow(scratch: &Scratch, steps: &[Value]) -> Vec<Value> {
    serve(scratch, &Vec::from_iter(steps.iter().map(|step| json!({"grow": step}))), "--no-commit")
}

fn serve(scratch: &Scratch, lines: &[Value], options: &str) -> Vec<Value> {
    scratch.write("lines", lines.iter().fold("[]\n".to_owned(), |all, line| format!("{all}{line}\n")));
    let finished = scratch.run(&format!("solve job.json -n 2 {options} --points lines"));
    let status = if finished.stdout.lines().last().is_some_and(|last| last.starts_with("{\"error\"")) { 2 } else { 0 };
    finished.expect(status, &[]).stdout.lines().skip(2).map(|line| line.parse().unwrap()).collect()
}

#[track_caller]
fn assert_near(found: &Value, expected: f64) {
    assert!(found.as_f64().is_some_and(|found| (found - expected).abs() < 1e-12), "{found} is not {expected}");
}

#[test]
fn steps_values_and_a_pool_come_after_the_preparation() {
    let (bell, step) = (json!([turn("Y0", FRAC_PI_2), named("cx", &[0, 1])]), turn("Z1", 0.4));
    let replies = grow(&job("X0 X1", json!({"preparation": bell})), &[json!([step]), json!([step])]);
    assert_near(&replies[0]["value"], 0.4f64.cos());
    assert_near(&replies[1]["value"], 0.8f64.cos());

    let fields = json!({"preparation": bell, "gates": [step, step], "values_of_last": [0, 1], "pool": [single("Z0")]});
    let scratch = job("X0 X1", fields);
    for command in ["solve job.json -n 2", "reference job.json"] {
        let found = &scratch.json(command)["evaluations"][0];
        assert_near(&found["values"][0], 1.0);
        assert_near(&found["values"][1], 0.4f64.cos());
        assert_near(&found["slopes"][0], -0.8f64.sin());
    }
}

#[test]
fn a_preparation_among_the_gates_is_not_put_out_of_its_place() {
    let (step, h) = (turn("Y0", 0.3), named("h", &[0]));
    for start in [
        vec![named("x", &[0])],
        vec![turn("X0", PI)],
        vec![turn("X0 X1", "3.1416".parse().unwrap())],
        vec![turn("X0", FRAC_PI_2)],
        vec![json!({"majorana": [0], "angle": PI})],
        vec![turn("Z0", FRAC_PI_2), named("sx", &[0]), named("s", &[0])],
        vec![turn("X1", 0.2), named("x", &[0])],
        vec![h.clone(), h.clone(), turn("Z0", 0.2), h.clone()],
        vec![h.clone(), turn("Z0", PI), h.clone()],
        vec![h.clone(), turn("Z0", 0.2), step.clone(), h.clone()],
        vec![h.clone(), turn("Z0", 0.2), h.clone(), named("x", &[1])],
        vec![turn("Z0", 0.0), turn("Y0", FRAC_PI_2), turn("Z0", 0.0)],
        vec![turn("X0", 1.0)],
    ] {
        let gates = [start, vec![step.clone()]].concat();
        let causes = ["does not say whether some of those make the state", "\"preparation\": []"];
        for field in [json!({"pool": [single("Y0")]}), json!({"values_of_last": [1]})] {
            let scratch = job("Z0", json!({"gates": gates}));
            scratch.vary("job.json", "job.json", field);
            scratch.run("solve job.json -n 1").expect(2, &causes);
        }
        let replies = grow(&job("Z0", json!({"gates": gates})), &[json!([]), json!([step])]);
        assert!(causes.iter().all(|cause| replies[1]["error"].as_str().unwrap().contains(cause)), "{replies:?}");
    }
}

#[test]
fn a_job_need_not_name_its_preparation_where_the_order_is_of_no_account() {
    let scratch = job("Z0", json!({"gates": [turn("X0", 0.3)], "pool": [single("X0")], "values_of_last": [1]}));
    let replies = grow(&scratch, &[json!([turn("X0", 0.4), turn("Y1", 1.0)]), json!([turn("Z0", 0.4)])]);
    assert_near(&replies[0]["value"], 0.7f64.cos());
    assert_near(&replies[0]["slopes"][0], -0.7f64.sin());
    assert!(replies[1]["error"].is_string(), "{replies:?}");
    assert!(
        grow(&job("Z0", json!({"gates": [turn("X0", 0.3)]})), &[json!([named("h", &[0])])])[0]["error"].is_string()
    );
}

#[test]
fn a_job_that_says_it_has_no_preparation_grows_before_all_gates() {
    let scratch = job("X0", json!({"gates": [named("h", &[0])], "preparation": []}));
    assert_near(&grow(&scratch, &[json!([turn("X0", 1.0)])])[0]["value"], 1f64.cos());
}

#[track_caller]
fn assert_asks_for_a_side(reply: &Value) {
    let names = |side| reply["error"].as_str().is_some_and(|error| error.contains(&format!(r#""at": "{side}""#)));
    assert!(names("start") && names("end"), "{reply}");
}

#[test]
fn a_state_that_is_the_first_step_is_not_put_after_later_ones() {
    let (state, phase) = ([turn("Y0", 1.0)], [turn("Z0", 0.4)]);
    for (side, value) in [("end", 1f64.sin() * 0.4f64.sin()), ("start", 0.0)] {
        let scratch = job("Y0", json!({}));
        let placed = json!({"grow": phase, "at": side});
        let lines = [json!({"grow": state}), json!({"grow": phase}), json!({"steps": 1}), placed, json!([])];
        let replies = serve(&scratch, &lines, "--dir state");
        assert_asks_for_a_side(&replies[1]);
        assert_near(&replies[3]["value"], value);
        // The same file, another input that repeats it, and a point that follows the stored steps.
        assert_eq!(serve(&scratch, &lines, "--dir state"), replies);
        let repeated = serve(&scratch, &[&[json!({"steps": 0})], &lines[..]].concat(), "--dir state");
        assert_asks_for_a_side(&repeated[2]);
        assert_eq!(repeated[3..], replies[2..]);
        let idle = [json!({"steps": 2}), json!({"grow": [turn("X1", 0.1)], "at": "end"})];
        assert_near(&serve(&scratch, &idle, "--dir state")[1]["value"], value);
    }
}

#[test]
fn a_step_need_not_say_its_side_only_where_both_make_one_circuit() {
    let step = [turn("Z0", 0.4), turn("X0", 0.3)];
    let lines = [json!({"grow": step, "at": "end"}), json!({"grow": step})];
    assert_eq!(serve(&job("Y0", json!({})), &lines, "")[1]["steps"], 2);
    let replies = serve(&job("Y0", json!({"gates": [turn("Y0", 1.0)], "preparation": []})), &lines, "");
    assert_near(&replies[0]["value"], 1f64.sin() * 0.4f64.sin() * 0.3f64.cos() - 1f64.cos() * 0.3f64.sin());
    assert_asks_for_a_side(&replies[1]);

    let replies = serve(&job("Y0", json!({"values_of_last": [0]})), &lines[..1], "");
    assert!(replies[0]["error"].as_str().unwrap().contains("values_of_last"), "{replies:?}");
}

#[test]
fn steps_may_start_with_clifford_gates() {
    let (h, cx) = (named("h", &[0]), named("cx", &[0, 1]));
    let steps = [
        vec![cx.clone(), turn("Z1", 0.3), cx.clone(), turn("X0", 0.5)],
        vec![h.clone(), cx.clone(), turn("Z1", 0.3), cx.clone(), h.clone(), turn("Y0", 0.5)],
        vec![turn("Z0 Z1", -FRAC_PI_2), named("swap", &[0, 1]), turn("X0", 0.5)],
        vec![turn("X0", FRAC_PI_2), turn("Z0 Z1", 0.3), turn("Y0", 0.5)],
        vec![h.clone(), cx.clone(), turn("Y0", 0.5)],
    ];
    for (step, ones) in steps.into_iter().zip([&[0][..], &[1], &[0, 1], &[], &[]]) {
        let with = |gates: Vec<Value>| job("Z0", json!({"gates": gates, "initial_state": ones, "preparation": []}));
        let whole = with([&step[..], &step, &step].concat()).json("reference job.json");
        let scratch = with(step.clone());
        let replies = grow(&scratch, &[json!(step), json!(step)]);
        assert_near(&replies[1]["value"], whole["evaluations"][0]["value"].as_f64().unwrap());
        scratch.vary("job.json", "job.json", json!({"pool": [single("Y0")]}));
        scratch.run("reference job.json").expect(0, &[]);
    }

    let pulses = [turn("X0", PI), turn("Z0 Z1", 0.3), turn("X0", PI), turn("Z0 Z1", 0.4)];
    let scratch = job("Z0", json!({"gates": pulses, "values_of_last": [0, 2], "preparation": []}));
    assert_near(&scratch.json("solve job.json -n 1")["evaluations"][0]["values"][1], -1.0);
}

#[test]
fn quarter_turns_are_absorbed_only_where_that_is_asked_for_and_costs_nothing() {
    let gates = [turn("X0", 0.3), turn("Z0 Z1", -FRAC_PI_2), turn("X0", 0.5)];
    let pairs = |fields: Value| {
        let scratch = job("Z0", json!({"gates": gates, "gradient": true, "min_coefficient": 1e-3}));
        scratch.vary("job.json", "job.json", fields);
        scratch.json("solve job.json -n 1")["pairs"].as_u64().unwrap()
    };
    assert_eq!(pairs(json!({"absorb": true})) + 1, pairs(json!({})));
    for fields in [json!({"max_weight": 2}), json!({"max_length": 4}), json!({"gradient": false})] {
        let mut asked = fields.clone();
        asked["absorb"] = json!(true);
        assert_eq!(pairs(asked), pairs(fields));
    }
}

/// If that took the square of a string's length, this would pass for a hung test.
#[test]
fn strings_on_the_most_qubits_go_back_through_a_gate_on_each() {
    const QUBITS: u32 = 1 << 16;
    for (command, count) in [("solve job.json -n 1 --no-commit", 30), ("reference job.json", 5)] {
        let hops = vec![json!({"majorana": [0, 2 * QUBITS - 1], "angle": 1.0 / count as f64}); count];
        let gates: Vec<_> = (0..QUBITS).map(|qubit| named("x", &[qubit])).chain(hops).collect();
        let scratch = job("Z0", json!({"qubits": QUBITS, "gates": gates, "gradient": true}));
        assert_near(&scratch.json(command)["evaluations"][0]["value"], -1f64.cos());
    }
}

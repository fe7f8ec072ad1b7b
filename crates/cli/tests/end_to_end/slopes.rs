//! Slopes at small angles, and coefficients far below the cut-off.

use serde_json::{Value, json};

use crate::support::{Scratch, assert_close, result_bits};

fn one_qubit(scratch: &Scratch, observable: Value, gates: Value, more: Value) {
    let job = json!({"kind": "pauli", "qubits": 2, "observable": observable, "gates": gates, "min_coefficient": 1e-4});
    scratch.write("plain.json", job.to_string());
    scratch.vary("plain.json", "job.json", more);
}

#[test]
fn an_angle_under_the_cut_off_has_its_slope() {
    let scratch = Scratch::new();
    for angle in [0.0, 5e-7, 1e-5, 5e-5, 1e-3f64] {
        let (observable, gates) =
            (json!([{"pauli": "X0", "coefficient": 1}]), json!([{"pauli": "Y0", "parameter": 0}]));
        one_qubit(&scratch, observable, gates, json!({"parameters": [angle]}));
        for command in ["solve job.json -n 2", "reference job.json"] {
            let slope = scratch.json(command)["evaluations"][0]["gradient"][0].as_f64().unwrap();
            assert!((slope - angle.cos()).abs() < 1e-15, "{command} gives {slope} at {angle}");
        }
    }
}

#[test]
fn a_build_with_small_angles_keeps_its_bits_through_a_crash() {
    let scratch = Scratch::new();
    // Every seventh gate gets a third parameter, which is 0.
    let mut gates = scratch.read_json("ising-ring.json")["gates"].clone();
    gates.as_array_mut().unwrap().iter_mut().step_by(7).for_each(|gate| gate["parameter"] = json!(2));
    let gates = [gates.as_array().unwrap().as_slice(); 8].concat();
    let changes = json!({"gates": gates, "parameters": [0.3, 0.2, 0.0], "evaluate_at": [], "min_coefficient": 1e-3});
    scratch.vary("ising-ring.json", "job.json", changes);
    let whole = scratch.json("solve job.json -n 3 --no-commit");
    assert_close(&scratch.read_json("job.json"), &scratch.json("reference job.json"), &whole);

    let (command, rounds) = ("solve job.json -n 3 --commit-every 1 --dir state", whole["rounds"].as_u64().unwrap());
    let mut run = scratch.start_on_leash(command);
    run.hold_after_commit(rounds / 8);
    run.kill_all();
    let resumed = scratch.json(command);
    assert!(resumed["resumed_from_round"].as_u64().unwrap() >= rounds / 8);
    assert_eq!(result_bits(&resumed), result_bits(&whole));
}

/// Both the solver's and the reference's.
fn afresh(scratch: &Scratch, observable: Value, gates: Value, field: &str) -> [f64; 2] {
    one_qubit(scratch, observable, gates, json!({"gradient": false}));
    ["solve job.json -n 3", "reference job.json"]
        .map(|command| scratch.json(command)["evaluations"][0][field].as_f64().unwrap())
}

#[test]
fn afresh_a_coefficient_counts_however_small_it_is_or_becomes() {
    let scratch = Scratch::new();
    for (coefficient, gates) in [(1e-20, 1), (1e-200, 3), (1e-5, 100)] {
        let observable = json!([{"pauli": "Z0", "coefficient": coefficient}, {"pauli": "X1", "coefficient": 1}]);
        let values = afresh(&scratch, observable, json!(vec![json!({"pauli": "X0", "angle": 1}); gates]), "value");
        let right = coefficient * 1f64.cos().powi(gates as i32);
        assert!(values.iter().all(|value| (value / right - 1.0).abs() < 1e-13), "{values:?} should be {right}");
    }
}

#[test]
fn a_constant_does_not_hide_what_was_dropped() {
    let observable = json!([{"pauli": "Z0", "coefficient": 1e-4}, {"pauli": "I", "coefficient": 1e6}]);
    let dropped = afresh(&Scratch::new(), observable, json!([{"pauli": "X0", "angle": 1}]), "dropped");
    assert!(dropped.iter().all(|dropped| (dropped / 1f64.sin() - 1e-4).abs() < 1e-16), "{dropped:?}");
}

#[test]
fn a_parameter_whose_cosine_is_0_is_named_once() {
    let (scratch, quarter) = (Scratch::new(), std::f64::consts::FRAC_PI_2);
    let gates = json!([{"pauli": "Y0", "parameter": 0}, {"pauli": "Z0", "parameter": 1, "scale": 0.5}]);
    scratch.write("points", format!("{{\"build\": [0.8, {}]}}\n", -2.0 * quarter));
    let notices = |more: Value, options: &str| {
        one_qubit(&scratch, json!([{"pauli": "X0", "coefficient": 1}]), gates.clone(), more);
        let stderr = scratch.run(&format!("solve job.json -n 2 {options}")).expect(0, &[]).stderr;
        ["a cosine of 0", "parameter 1 gives"].map(|text| stderr.matches(text).count())
    };
    assert_eq!(notices(json!({"parameters": [0.7, 2.0 * quarter]}), "--points points"), [1, 1]);
    assert_eq!(notices(json!({"parameters": [0.7, 2.0 * quarter], "min_coefficient": 0}), ""), [0, 0]);
    assert_eq!(notices(json!({"parameters": [0.7, 2.0 * quarter], "gradient": false}), ""), [0, 0]);

    // The remedy.
    assert_eq!(
        notices(json!({"parameters": [0.7, 2.0 * quarter + 0.1], "evaluate_at": [[0.7, 2.0 * quarter]]}), ""),
        [0, 0]
    );
    let slope = scratch.json("solve job.json -n 2")["evaluations"][1]["gradient"][1].as_f64().unwrap();
    assert!((slope + 0.5 * 0.7f64.sin()).abs() < 1e-12, "{slope}");
}

//! An answer's `accuracy` and its warnings are true.

use serde_json::{Value, json};

use crate::one_answer::{first, serve, term, with_job};

#[track_caller]
fn assert_is_unknown(job: Value) {
    let finished = with_job(job).run("solve job.json -n 2 --json").expect(0, &["accuracy is unknown"]);
    assert_eq!(finished.json()["evaluations"][0]["accuracy"], "unknown");
}

#[test]
fn truncated_values_of_terms_that_add_up_to_nothing_are_unknown() {
    let gates = json!([{"pauli": "X0", "parameter": 0}, {"pauli": "X0", "angle": -1.5}]);
    assert_is_unknown(json!({
        "qubits": 1, "observable": [{"pauli": "Z0", "coefficient": 0}], "gates": gates, "parameters": [1.5],
        "term_values": true, "min_coefficient": 1e-9,
    }));
}

#[test]
fn an_answer_that_keeps_little_is_unknown_with_or_without_a_gradient() {
    for gradient in [true, false] {
        let small = (2..40).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 0.02}));
        assert_is_unknown(json!({
            "qubits": 40, "observable": Vec::from_iter(small.chain([term("Z0")[0].take()])), "gradient": gradient,
            "gates": [{"pauli": "X0 X1", "angle": 0.8}], "min_coefficient": 1e-3, "max_weight": 1,
        }));
    }
}

#[test]
fn each_build_names_its_own_cosines_of_0() {
    let (gates, quarter) =
        (json!([{"pauli": "X0", "parameter": 0}, {"pauli": "X1", "parameter": 1}]), 90f64.to_radians());
    let scratch = with_job(json!({
        "qubits": 2, "observable": term("Z0 Z1"), "gates": gates, "parameters": [quarter, 0.3], "min_coefficient": 1e-6,
    }));
    let (_, log) = serve(&scratch, &[json!({"build": [0.3, quarter]}), json!({"build": [0.4, quarter]})], "");
    assert_eq!([0, 1].map(|number| log.matches(&format!("parameter {number} gives")).count()), [1, 1], "{log}");
}

#[test]
fn an_answer_that_was_stored_without_errors_gets_the_limits_of_its_own_point() {
    for (gradient, is_served) in [(true, false), (false, false), (false, true)] {
        let gates = json!([{"pauli": "X0", "parameter": 0}, {"noise": "X0", "parameter": 1}]);
        let scratch = with_job(json!({
            "qubits": 1, "observable": term("Z0"), "gates": gates, "parameters": [0.3, -0.5], "gradient": gradient, "errors": false,
        }));
        let ask = || match is_served {
            true => serve(&scratch, &[json!([0.3, -0.5])], "--dir state").0.remove(0),
            false => first(&scratch, "solve job.json -n 2 --dir state"),
        };
        let value = ask()["value"].as_f64().unwrap();
        scratch.vary("job.json", "job.json", json!({"errors": true}));
        let error = ask()["value_error"].as_f64().unwrap();
        assert!((error - value - 1f64.exp()).abs() < 1e-9, "{error} for {value}");
    }
}

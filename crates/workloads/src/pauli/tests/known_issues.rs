//! Tests that are expected to fail. See `journal/bugs/W16-what-a-build-does-not-see.md` and `W12-the-floor-ignored-the-scale.md`.

use serde_json::json;

use super::numbers::{job, terms};
use super::*;

fn assert_has_slope(observable: &str, parameters: &[f64], right: f64) {
    let turns = (0..parameters.len()).map(|index| json!({"pauli": "Z0", "parameter": index}));
    let job = job(json!({
        "qubits": 1, "observable": terms(&[(observable, 1.0)]), "parameters": parameters, "min_coefficient": 1e-12,
        "gates": Vec::from_iter([json!({"pauli": "Y0", "angle": 0.7})].into_iter().chain(turns)),
    }));
    let slope = results(&solve(&job, 1)).2[0].gradient[0];
    assert!((slope - right).abs() < 1e-6, "the slope is missing: {slope} is not {right}");
}

#[test]
#[should_panic(expected = "the slope is missing")]
fn a_parameter_whose_cosine_is_0_has_its_slope() {
    assert_has_slope("X0", &[FRAC_PI_2], -(0.7f64.sin()));
}

#[test]
#[should_panic(expected = "the slope is missing")]
fn angles_that_undo_each_other_have_their_slopes() {
    assert_has_slope("Y0", &[0.9, -0.9], 0.7f64.sin());
}

#[test]
#[should_panic(expected = "the value is far off")]
fn a_point_far_from_the_builds_has_its_value() {
    let job = job(json!({
        "qubits": 1, "observable": terms(&[("Z0", 1.0)]), "gates": vec![json!({"pauli": "X0", "parameter": 0}); 2],
        "parameters": [0], "evaluate_at": [[0.8]], "min_coefficient": 1e-4, "slope_floor": 0,
    }));
    let value = results(&solve(&job, 1)).2[1].value;
    assert!((value - 1.6f64.cos()).abs() < 0.01, "the value is far off: {value}");
}

/// The path would add 0.9 to the slope, where one of scale 1 lacks none of over `min_coefficient / slope_floor`.
#[test]
#[should_panic(expected = "the slope is missing")]
fn known_issue_a_small_gate_of_a_huge_scale_has_the_paths_of_any_other() {
    let job = job(json!({
        "qubits": 2, "observable": terms(&[("Y0 X1", 1.0)]), "parameters": [0], "min_coefficient": 1e-4, "slope_floor": 0.02,
        "gates": [{"pauli": "X0", "parameter": 0, "scale": 1e4}, {"pauli": "Y1", "angle": 9e-5f64.asin()}],
    }));
    let slope = results(&solve(&job, 1)).2[0].gradient[0];
    assert!((slope.abs() - 0.9).abs() < 1e-4 / 0.02, "the slope is missing: {slope} is not 0.9 in size");
}

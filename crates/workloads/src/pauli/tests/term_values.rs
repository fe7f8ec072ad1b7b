//! Each entry's value, held against the reference solver and against the truth.

use serde_json::{Value, json};

use super::drawn::with;
use super::errors::{Claim, survey};
use super::numbers::{job, terms};
use super::state_vector::{list, truth};
use super::*;
use crate::answer::Accuracy;

/// Those of each point, once they have matched the reference.
fn claims(file: Value, processes: u32) -> Vec<Vec<Claim>> {
    let job = job(with(file.clone(), json!({"term_values": true})));
    let (found, expected) =
        (solve(&job, processes), reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer);
    let of_point = |(point, (found, expected)): (&[f64], (&Expectation, &Expectation))| {
        let (entries, errors) = (list(&file["observable"]), &found.errors.as_ref().unwrap().values);
        assert_eq!([found.term_values.len(), expected.term_values.len(), errors.len()], [entries.len(); 3]);
        let claim = |(place, entry): (usize, &Value)| {
            let (value, error) = (found.term_values[place], errors[place]);
            assert!((value - expected.term_values[place]).abs() < 1e-12, "{found:?} is not {expected:?}");
            let alone = with(entry.clone(), json!({"coefficient": 1}));
            let right = truth(&with(file.clone(), json!({"observable": [alone]})), point);
            let accuracy = if error < 1.0 { Accuracy::Estimated } else { Accuracy::Unknown };
            Claim { distance: (value - right.value).abs() - right.rounding[0], error, accuracy }
        };
        entries.iter().enumerate().map(claim).collect()
    };
    job.points().zip(results(&found).2.iter().zip(results(&expected).2)).map(of_point).collect()
}

#[test]
fn drawn_term_values_are_within_their_errors() {
    survey(|draw, processes| {
        let mut file = if draw.one_in(3) { draw.with_noise().job() } else { draw.job() };
        let entries = file["observable"].as_array_mut().unwrap();
        entries.truncate(4);
        entries.last_mut().unwrap()["coefficient"] = json!(if draw.one_in(2) { 0.0 } else { 1e-4 });
        entries.push(entries[0].clone());
        if draw.one_in(3) {
            file["error_terms"] = json!(draw.whole(20..400));
        }
        claims(file, processes)
    });
}

/// The gate that makes the pair leaves `Y0` with nothing, so it never asks, and the sum is right all the same.
#[test]
fn entries_that_cancel_in_the_sum_have_errors_of_their_own() {
    for sign in [1.0, -1.0] {
        let file = json!({
            "qubits": 1, "observable": terms(&[("Z0", 1.0), ("Y0", -sign)]), "min_coefficient": 1e-9,
            "gates": [{"pauli": "Y0", "angle": 1}, {"pauli": "Z0", "angle": 1}, {"pauli": "X0", "angle": sign * FRAC_PI_4}],
        });
        assert!(results(&solve(&job(file.clone()), 1)).2[0].errors.as_ref().unwrap().value < 1e-12);
        for Claim { distance, error, .. } in claims(file, 2).remove(0) {
            assert!(distance > 0.4 && (distance..distance + 1e-12).contains(&error), "{distance}, {error}");
        }
    }
}

#[test]
fn an_observable_that_is_0_does_not_make_its_entries_exact() {
    let gates = json!([{"pauli": "X0", "angle": 1}]);
    let file = json!({"qubits": 1, "observable": terms(&[("Y0", 0.0)]), "gates": gates, "min_coefficient": 1e-9});
    let Claim { distance, error, .. } = claims(file, 1)[0][0];
    assert!(error >= distance && distance > 0.8);
}

/// So many are dealt out over the ranks, and take several reductions. Nine points take passes of two widths.
#[test]
fn ten_thousand_entries_keep_their_order() {
    let entries =
        Vec::from_iter((0..10_000).map(|entry| json!({"pauli": format!("Z{}", entry % 37), "coefficient": 1})));
    let gates =
        Vec::from_iter((0..37).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0, "scale": qubit})));
    let job = job(json!({
        "qubits": 37, "observable": entries, "gates": gates, "parameters": [0.1], "term_values": true,
        "evaluate_at": Vec::from_iter((2..10).map(|point| [0.1 * f64::from(point)])), "min_coefficient": 1e-9,
    }));
    for (point, found) in job.points().zip(results(&solve(&job, 3)).2) {
        let errors = &found.errors.as_ref().unwrap().values;
        let distance = |entry: usize| (found.term_values[entry] - (point[0] * (entry % 37) as f64).cos()).abs();
        assert!((0..10_000).all(|entry| distance(entry) <= errors[entry] && errors[entry] < 1e-10));
    }
}

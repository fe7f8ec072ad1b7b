//! Jobs that are held to a number of terms, on real processes.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Scratch, assert_close, rehearse, result_bits};

const QUBITS: usize = 12;
const STEPS: usize = 8;
const MAX_TERMS: u64 = 6000;

fn angles(qubit: usize) -> [f64; 2] {
    [0.1 + 0.005 * qubit as f64, 0.05 + 0.002 * qubit as f64]
}

fn neighbours(qubit: usize) -> [usize; 2] {
    [1, 3].map(|distance| (qubit + distance) % QUBITS)
}

/// An Ising quench as `job.json`.
fn quench() -> Scratch {
    let gates = (0..STEPS * QUBITS).map(|turn| turn % QUBITS).flat_map(|qubit| {
        let bond = |other| json!({"pauli": format!("Z{qubit} Z{other}"), "angle": angles(qubit)[1]});
        [json!({"pauli": format!("X{qubit}"), "angle": angles(qubit)[0]})]
            .into_iter()
            .chain(neighbours(qubit).map(bond))
    });
    let job = json!({
        "kind": "pauli", "qubits": QUBITS, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": Vec::from_iter(gates),
        "gradient": false, "max_terms": MAX_TERMS, "preparation": [], "values_of_last": [3 * QUBITS * (STEPS - 1)],
        "weights": true,
    });
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    scratch
}

/// Its value after so many steps, by a state vector.
fn true_value(steps: usize) -> f64 {
    let mut state = vec![[0.0; 2]; 1 << QUBITS];
    state[0][0] = 1.0;
    let mut turn = |flips: usize, signs: usize, angle: f64| {
        let turned = |index: usize| {
            let (sin, cos) = (angle * (0.5 - f64::from((index & signs).count_ones() % 2))).sin_cos();
            let (own, other) = (state[index], state[index ^ flips]);
            [cos * own[0] + sin * other[1], cos * own[1] - sin * other[0]]
        };
        state = (0..1 << QUBITS).map(turned).collect();
    };
    for qubit in (0..steps * QUBITS).map(|turn| turn % QUBITS) {
        turn(1 << qubit, 0, angles(qubit)[0]);
        neighbours(qubit).into_iter().for_each(|other| turn(0, 1 << qubit | 1 << other, angles(qubit)[1]));
    }
    state.iter().zip([1.0, -1.0].iter().cycle()).map(|([re, im], sign)| sign * (re * re + im * im)).sum()
}

#[test]
fn it_fits_its_formula_holds_its_error_and_keeps_its_bits_through_kills() {
    let scratch = quench();
    let (plan, right) = (scratch.json("plan job.json -n 3"), scratch.json("reference job.json"));
    let (need, number) = (plan["peak_rss_bytes"].as_u64().unwrap(), |own: &Value| own.as_f64().unwrap());
    let whole = scratch.json(&format!("solve job.json -n 3 --memory {need}"));
    assert!(plan["basis"] == "formula" && whole["peak_rss_bytes"]["max"].as_u64().unwrap() <= need, "{whole}");
    scratch.run(&format!("solve job.json -n 3 --memory {}", need - 1)).expect(3, &["does not fit"]);

    for found in [&whole, &scratch.json("solve job.json -n 1")] {
        assert_close(&scratch.read_json("job.json"), &right, found);
        assert!(["most_terms", "min_coefficient"].iter().all(|name| found[name] == right[name]), "{found}");
    }
    assert!((MAX_TERMS * 3 / 4..=MAX_TERMS).contains(&whole["most_terms"].as_u64().unwrap()), "{whole}");
    assert!(number(&whole["min_coefficient"]) > 1e-9, "{whole}");
    let own = &whole["evaluations"][0];
    for (steps, value, error) in
        [(STEPS, &own["value"], &own["value_error"]), (STEPS - 1, &own["values"][0], &own["values_error"][0])]
    {
        assert!((number(value) - true_value(steps)).abs() <= number(error).min(1e-3), "{own}");
    }
    assert_eq!(own["accuracy"], "estimated");

    for fifths in 2..5 {
        let mut run = scratch.start_on_leash("solve job.json -n 3 --commit-every 3 --json");
        run.hold_after_commit(whole["rounds"].as_u64().unwrap() * fifths / 5).signal(Signal::KILL);
        let resumed = run.finish().json();
        assert_eq!((result_bits(&resumed), &resumed["restarts"]), (result_bits(&whole), &json!(1)));
    }
    let every = (whole["rounds"].as_u64().unwrap() as usize / 20).max(2);
    let resumed = (0..).find_map(|_| rehearse(&scratch, "-n 3", "state", every)).unwrap();
    assert_eq!(result_bits(&resumed), result_bits(&whole));
    assert_eq!(result_bits(&scratch.json("solve job.json -n 2 --dir state --resize")), result_bits(&whole));
    scratch.vary("job.json", "job.json", json!({"max_terms": MAX_TERMS + 1}));
    scratch.run("solve job.json -n 2 --dir state").expect(2, &["job"]);
}

#[test]
fn a_bad_limit_is_refused_with_its_place() {
    let scratch = quench();
    let two = json!([{"pauli": "Z0", "coefficient": 1}, {"pauli": "Z1", "coefficient": 1}]);
    for (fields, cause) in [
        (json!({"max_terms": 0}), "1"),
        (json!({"max_terms": 2.5}), "whole"),
        (json!({"gradient": true, "values_of_last": null, "weights": null}), "\"gradient\": false"),
        (json!({"max_terms": 1, "observable": two}), "the observable has 2 terms"),
    ] {
        scratch.vary("job.json", "bad.json", fields);
        scratch.run("solve bad.json -n 2").expect(2, &["bad.json: line ", "at max_terms: ", cause]);
    }
    scratch.run("solve job.json -n 2 --fit").expect(2, &["--fit and the \"max_terms\""]);
    scratch.vary("job.json", "large.json", json!({"max_terms": 1u64 << 40}));
    scratch.run("plan large.json -n 2 --memory 1GiB").expect(3, &["does not fit"]);
}

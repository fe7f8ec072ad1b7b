//! Estimated errors, held against state vectors.

use serde_json::{Value, json};

use super::drawn::{Draw, with};
use super::numbers::job;
use super::state_vector::truth;
use super::*;
use crate::answer::{Estimate, Verdict};

/// Six spins turn in the fields of eight that stay up or down. So the state is a product, and the operator is not.
fn spins_in_fields(draw: &mut Draw, gates: usize) -> Value {
    let gate = |draw: &mut Draw| {
        let own = format!("{}{}", ["X", "Y", "Z"][draw.whole(0..3)], draw.whole(0..6));
        let pauli = if draw.one_in(3) { own } else { format!("{own} Z{}", draw.whole(6..14)) };
        json!({"pauli": pauli, "angle": draw.real(-0.5..0.5)})
    };
    json!({
        "kind": "pauli", "qubits": 14, "initial_state": [1, 7, 8, 12], "gradient": false, "estimate": true,
        "observable": [{"pauli": "Z0 Z1 X2 Z3 Y4", "coefficient": 3}, {"pauli": "Z5 Z0", "coefficient": -1}],
        "gates": Vec::from_iter((0..gates).map(|_| gate(draw))),
    })
}

/// The true error, the leak, and the noise.
fn leak(file: &Value, processes: u32) -> [f64; 3] {
    let payload = crate::payload(&Job::Pauli(job(file.clone())), Mode::default());
    let found = local::run_with(processes, Options { payload: &payload, ..Options::default() }, |world| {
        let mut propagator = Payload::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?.propagator(world)?;
        let value = propagator.propagate(world, &[], &[], |_, _| Ok(Vec::new()))?.value;
        let mut sums = propagator.own_leak().expect("it has drawn");
        world.all_reduce(&mut sums, |a, b| a + b).map(|()| (value, sums))
    });
    let (value, [leak, squares]) = found.unwrap()[0];
    [truth(file, &[]).value - value, leak, squares.sqrt()]
}

/// With no cut-off, every contribution is drawn. The longest circuit has two segments of product states.
#[test]
fn in_a_product_state_the_leak_is_the_true_error() {
    for (seed, gates, max_weight, processes) in [(0, 70, 6, 1), (1, 200, 9, 3), (2, 1300, 5, 2), (3, 150, 10, 2)] {
        let file = with(spins_in_fields(&mut Draw::new(seed), gates), json!({"max_weight": max_weight}));
        let [error, leak, _] = leak(&file, processes);
        assert!(error.abs() > 1e-3 && (error - leak).abs() < 1e-4 * error.abs(), "{leak} for {error}, by seed {seed}");
    }
}

/// The weak fields on one spin all have one sign, so what is dropped adds up to far more than the noise.
#[test]
fn under_a_cut_off_it_is_within_its_noise_of_that() {
    for (seed, min_coefficient) in [(0, 1e-4), (1, 3e-5), (2, 1e-5)] {
        let mut draw = Draw::new(seed);
        let mut field = |qubit| json!({"pauli": format!("X0 Z{qubit}"), "angle": draw.real(0.02..0.06)});
        let mut step = || Vec::from_iter((1..14).map(&mut field).chain([json!({"pauli": "Z0", "angle": 0.3})]));
        let file = json!({
            "kind": "pauli", "qubits": 14, "observable": [{"pauli": "Z0", "coefficient": 1}], "gradient": false,
            "gates": Vec::from_iter((0..8).flat_map(|_| step())), "estimate": true, "min_coefficient": min_coefficient,
        });
        let [error, leak, noise] = leak(&file, 1 + seed as u32);
        assert!((error - leak).abs() < 3.0 * noise && error.abs() > 9.0 * noise, "{leak} ± {noise} for {error}");
    }
}

/// Each point's estimate, its bound, and its distance from the truth.
fn estimates(file: &Value, processes: u32) -> Vec<(Estimate, f64, f64)> {
    let job = job(file.clone());
    let found: Vec<_> = match solve(&job, processes).results {
        Results::Pauli { evaluations, .. } => {
            evaluations.into_iter().map(|own| (own.value, own.estimate.map(|both| both.0), own.errors)).collect()
        }
        Results::Fresh { evaluations, .. } => {
            evaluations.into_iter().map(|own| (own.value, own.estimate, own.errors)).collect()
        }
        other => panic!("{other:?} is not the answer of such a job"),
    };
    let judged = job.points().zip(found).map(|(point, (value, estimate, errors))| {
        let right = truth(file, point);
        (estimate.unwrap(), errors.unwrap().value, (value - right.value).abs() - right.rounding[0])
    });
    judged.collect()
}

#[test]
fn drawn_jobs_are_nearly_all_within_their_estimates_and_no_estimate_exceeds_the_bound() {
    let (mut wrong, mut missed) = (0, Vec::new());
    for seed in 0..280 {
        let mut draw = Draw::new(seed);
        let draw = if seed % 5 == 0 { draw.with_noise() } else { &mut draw };
        let file = with(if seed % 2 == 0 { draw.job() } else { draw.job_afresh() }, json!({"estimate": true}));
        for (Estimate { verdict, error }, bound, distance) in estimates(&file, 1 + (seed % 3) as u32) {
            assert_eq!(error.is_some(), matches!(verdict, Verdict::Exact | Verdict::Estimated));
            let Some(error) = error else { continue };
            assert!(error <= bound && (verdict == Verdict::Estimated || distance <= error), "by seed {seed}");
            wrong += usize::from(distance > 1e-6);
            missed.extend((distance > error).then_some((seed, distance / error)));
        }
    }
    println!("{wrong} values with an estimate are off by over 1e-6, and these lie outside it: {missed:?}");
    assert!(wrong > 40 && 20 * missed.len() <= wrong, "{missed:?} of {wrong}");
}

/// The estimate and the true error at each cut-off. No product state resembles the twisted one.
fn twisting_echo(qubits: usize, [twist, turn]: [f64; 2], cut_offs: [f64; 2]) -> [(Option<f64>, f64); 2] {
    let bonds = |angle: f64| {
        let strings = (0..qubits).flat_map(|a| (a + 1..qubits).map(move |b| format!("X{a} X{b}")));
        strings.map(move |pauli| json!({"pauli": pauli, "angle": angle}))
    };
    let turns = (0..qubits).map(|qubit| json!({"pauli": format!("Y{qubit}"), "angle": turn}));
    let file = json!({
        "kind": "pauli", "qubits": qubits, "observable": [{"pauli": "Z0", "coefficient": 1}], "gradient": false,
        "gates": Vec::from_iter(bonds(twist).chain(turns).chain(bonds(-twist))), "estimate": true,
    });
    cut_offs.map(|cut_off| {
        let (estimate, _, distance) = estimates(&with(file.clone(), json!({"min_coefficient": cut_off})), 2)[0];
        (estimate.error, distance)
    })
}

#[test]
fn a_twisting_echo_is_within_its_estimate() {
    for (error, distance) in twisting_echo(14, [0.25, 0.1], [2e-4, 5e-5]) {
        assert!(distance > 0.005 && error > Some(distance), "{error:?} for {distance}");
    }
}

/// See `journal/an-error-that-can-be-printed.md`.
#[test]
#[should_panic = "the estimate is too small"]
fn known_issue_every_twisting_echo_is() {
    for (error, distance) in twisting_echo(16, [0.10714, 0.06391], [4f64.powi(-10), 4f64.powi(-11)]) {
        assert!(error.is_none_or(|error| error > distance), "the estimate is too small: {error:?} for {distance}");
    }
}

//! Jobs with noise, held against the reference solver. The drawn jobs of `errors` hold them against a density matrix.

use serde_json::json;

use super::drawn::{Draw, with};
use super::numbers::{job, terms};
use super::*;
use crate::answer::Accuracy;
use crate::job::Method;
use crate::pauli::afresh_tests;

/// Two thirds of their gates are channels, whose rates are as large as angles often are, and of either sign.
fn noisy_jobs(active: u32, most_gates: usize) -> impl Strategy<Value = PauliJob> {
    let (plain, rates) =
        (prop_oneof![jobs(active, most_gates), jobs_of_few_angles(active, most_gates)], -0.15..0.15f64);
    let rates = prop_oneof![vec(rates.clone(), 1..3), vec(rates, 40)];
    (plain, rates, 0..=PARAMETERS, prop::sample::select(&[1, 1, 40][..])).prop_map(|(mut job, rates, varied, run)| {
        for (number, gate) in job.gates.iter_mut().enumerate().filter(|(number, _)| number / run % 3 != 0) {
            let (scale, index) = (rates[number % rates.len()] / if rates.len() < 3 { 10.0 } else { 1.0 }, number % 7);
            gate.angle = if index < varied {
                Angle::RateParameter { index: index as u32, scale: scale / 3.0 }
            } else {
                Angle::Rate(scale)
            };
        }
        job
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(47), ..Default::default() })]

    #[test]
    fn noisy_jobs_match_the_reference(mut job in noisy_jobs(5, 300), processes in 1..5u32) {
        assert_matches_reference(&job, processes);
        job.additions.method = Method::Afresh;
        afresh_tests::assert_matches_reference(&job, processes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    /// Their outputs wait through several legs.
    #[test]
    fn jobs_with_dense_noise_match_the_reference(mut job in jobs(12, 300), channels in 3..16usize, processes in 1..4u32) {
        let plain = std::mem::take(&mut job.gates);
        for (number, gate) in plain.iter().enumerate() {
            let channel = |step: usize| Gate { angle: Angle::Rate(1e-4 * step as f64), ..plain[step * number % plain.len()].clone() };
            job.gates.extend([gate.clone()].into_iter().chain((1..=channels).map(channel)));
        }
        job.max_weight = Some(3);
        assert_matches_reference(&job, processes);
    }
}

#[test]
fn noise_among_clifford_gates_and_majorana_strings_matches_the_reference() {
    for seed in (0..70).filter(|seed| seed % 7 < 3) {
        afresh_tests::assert_matches_reference(&job(Draw::new(seed).with_noise().job_afresh()), 2);
    }
}

#[test]
fn a_rate_is_never_taken_for_a_quarter_turn() {
    for rate in [0.0, 2.0, 4.0, 6.0, 8.0].map(|eighths| eighths * FRAC_PI_4) {
        for channel in [json!({"noise": "X0", "rate": rate}), json!({"noise": "X0", "parameter": 0})] {
            let observable = terms(&[("Z0", 1.0)]);
            let file = json!({"qubits": 1, "observable": observable, "gates": [channel], "parameters": [rate]});
            assert_matches_reference(&job(with(file.clone(), json!({"absorb": true, "min_coefficient": 1e-9}))), 1);
            afresh_tests::assert_matches_reference(&job(with(file, json!({"gradient": false}))), 1);
        }
    }
}

/// The block makes a long string and empties it again. Only that string can pair the last two gates.
#[test]
fn an_emptied_string_of_a_block_still_asks_after_stages_of_idle_noise() {
    let turns = |angle: f64| vec![json!({"pauli": "X0 X1", "angle": angle}); 2];
    for idle in [0, 200] {
        let noise = vec![json!({"noise": "X0", "rate": 0}); idle];
        let gates = [turns(0.5), noise, vec![json!({"block": turns(2.0 * FRAC_PI_4)})]].concat();
        let file = json!({"qubits": 2, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "max_weight": 1});
        afresh_tests::assert_matches_reference(&job(with(file, json!({"check": true}))), 2);
    }
}

/// Of 4,096 terms, only those with Y on the first three qubits grow enough to ask at the last gate. They do so within a stage,
/// or by the cosines that are due from the stage before.
#[test]
fn a_negative_rate_lets_a_term_ask_that_was_too_small() {
    let spread = (0..12).map(|qubit| json!({"pauli": format!("X{qubit}"), "angle": FRAC_PI_4}));
    let idle = |count| vec![json!({"noise": "X12", "rate": 0}); count];
    for (before, after) in [(130, 0), (130, 64)] {
        let mut gates = Vec::from_iter(spread.clone().chain(idle(before)));
        gates.extend((0..3).map(|qubit| json!({"noise": format!("Z{qubit}"), "rate": -0.2})).chain(idle(after)));
        gates.push(json!({"pauli": "X12", "angle": 0.5}));
        gates.insert(12, json!({"noise": "X12", "rate": 1.5}));
        gates.reverse();
        let string = String::from_iter((0..13).map(|qubit| format!("Z{qubit} ")));
        let job =
            job(json!({"qubits": 13, "observable": terms(&[(&string, 1.0)]), "gates": gates, "min_coefficient": 1e-3}));
        assert_eq!(solve(&job, 2).terms, 4096 + 512, "{after}");
    }
}

/// Each of the spins loses the same small term, so the value is off by more than the cut-off leads one to expect.
#[test]
fn more_noise_than_the_build_had_is_no_stray_point() {
    let spins = Vec::from_iter((0..30).map(|qubit| json!({"pauli": format!("Y{qubit}"), "coefficient": 1})));
    let mut gates = Vec::from_iter((0..900).map(|gate| json!({"pauli": format!("X{}", gate % 30), "angle": 9e-5})));
    gates.push(json!({"noise": "Z0", "parameter": 0}));
    let file = json!({
        "qubits": 30, "observable": spins, "gates": gates, "parameters": [0.1], "evaluate_at": [[0.3], [0]],
        "min_coefficient": 1e-4,
    });
    let answer = solve(&job(file), 1);
    let found = Vec::from_iter(results(&answer).2.iter().map(|own| own.errors.as_ref().unwrap().accuracy));
    assert_eq!(found, [Accuracy::Estimated, Accuracy::Estimated, Accuracy::Strayed]);
}

#[test]
fn what_noise_takes_is_not_dropped() {
    let gates = json!([{"pauli": "X0", "angle": 1e-3}, {"noise": "X0", "rate": 1}, {"pauli": "X0", "angle": 2e-3}]);
    let file = json!({"qubits": 1, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "min_coefficient": 0.01});
    let lost = 2e-3f64.sin().powi(2) + (2e-3f64.cos() * (-2f64).exp() * 1e-3f64.sin()).powi(2);
    let errors = results(&solve(&job(file.clone()), 1)).2[0].errors.clone().unwrap();
    assert!(
        (errors.kept.unwrap() - (1.0 - lost)).abs() < 1e-15 && errors.accuracy == Accuracy::Estimated,
        "{errors:?}"
    );
    let Results::Fresh { evaluations, .. } = solve(&job(with(file, json!({"gradient": false}))), 1).results else {
        panic!("nothing was propagated afresh")
    };
    assert!((evaluations[0].dropped - lost.sqrt()).abs() < 1e-17, "{evaluations:?}");
}

/// It leaks so much that the build soon stops counting that.
#[test]
fn a_coarse_build_keeps_what_a_propagation_afresh_does() {
    let site = |qubit: usize| {
        let (own, bond) = (format!("X{qubit}"), format!("Z{qubit} Z{}", (qubit + 1) % 8));
        let turns = [(&own, 0.7), (&bond, 0.9), (&format!("Z{qubit}"), 0.4)];
        let turns = turns.map(|(string, angle)| json!({"pauli": string, "angle": angle}));
        turns.into_iter().chain([json!({"noise": own, "rate": 1e-3})])
    };
    let gates = Vec::from_iter((0..80).flat_map(|number| site(number % 8)));
    let file = json!({"qubits": 8, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "min_coefficient": 0.01});
    let kept = results(&solve(&job(file.clone()), 2)).2[0].errors.as_ref().unwrap().kept.unwrap();
    let Results::Fresh { evaluations, .. } = solve(&job(with(file, json!({"gradient": false}))), 2).results else {
        panic!("nothing was propagated afresh")
    };
    assert!((kept + evaluations[0].dropped.powi(2) - 1.0).abs() < 1e-12, "{kept} for {evaluations:?}");
}

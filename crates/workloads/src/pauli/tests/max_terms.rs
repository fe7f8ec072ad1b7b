//! Jobs with `max_terms`, held against the reference solver and the true values.

use std::num::NonZero;

use serde_json::{Value, json};

use super::drawn::{Draw, with};
use super::errors::{grown, solved, survey};
use super::numbers::{job, terms};
use super::state_vector::list;
use super::*;
use crate::answer::{Capping, Fresh};
use crate::job::{Cut, Method};
use crate::pauli::afresh_tests;
use crate::pauli::session::tests::converse;

fn fresh(answer: Answer) -> (u64, u64, Vec<Fresh>) {
    let Results::Fresh { pairs, evaluations } = answer.results else { panic!("nothing was propagated afresh") };
    (answer.terms, pairs, evaluations)
}

fn assert_follows_the_rule(job: &PauliJob, processes: u32) -> Capping {
    afresh_tests::assert_matches_reference(job, processes);
    let [found, expected] =
        [solve(job, processes), reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer]
            .map(fresh)
            .map(|(terms, pairs, all)| (terms, pairs, Vec::from_iter(all.iter().map(|own| own.capping.unwrap()))));
    assert_eq!(found, expected);
    assert!((found.0..=job.additions.max_terms.unwrap().get()).contains(&found.2[0].most_terms));
    found.2[0]
}

/// It has room for somewhat fewer terms than it would make.
fn tight_job(draw: &mut Draw) -> Value {
    let file = if draw.one_in(3) { draw.with_noise().job_afresh() } else { draw.job_afresh() };
    let ample = fresh(solve(&job(with(file.clone(), json!({"max_terms": 1 << 30, "evaluate_at": []}))), 1));
    let most = ample.2[0].capping.unwrap().most_terms as f64 * draw.real(0.3..1.0);
    with(file.clone(), json!({"max_terms": (most as usize).max(list(&file["observable"]).len())}))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(49), ..Default::default() })]

    #[test]
    fn the_rule_is_the_same_at_any_p_and_with_any_stops(
        mut job in prop_oneof![jobs(7, 200), jobs_of_few_angles(7, 200)],
        max_terms in prop_oneof![6..40u64, 40..4000u64],
        processes in 1..5u32,
    ) {
        (job.additions.method, job.additions.max_terms) = (Method::Afresh, NonZero::new(max_terms));
        job.additions.cuts = vec![Cut { rotations: job.gates.len() / 3, cliffords: 0 }];
        assert_follows_the_rule(&job, processes);
    }
}

#[test]
fn drawn_jobs_follow_the_rule_and_are_within_their_errors() {
    survey(|draw, processes| {
        let file = tight_job(draw);
        assert_follows_the_rule(&job(file.clone()), processes);
        solved(&file, processes)
    });
}

#[test]
fn a_circuit_that_grows_is_thinned_as_the_whole_one_is() {
    for seed in 0..24 {
        let file = with(tight_job(&mut Draw::new(seed)), json!({"evaluate_at": []}));
        let (gates, whole) = (list(&file["gates"]), fresh(solve(&job(file.clone()), 1)).2.remove(0));
        let (early, late) = (gates.len() / 3, gates.len() * 2 / 3);
        let lines = [json!({"grow": gates[late..], "at": "end"}), json!({"grow": gates[..early], "at": "start"})];
        let middle = with(file.clone(), json!({"gates": gates[early..late]}));
        let Some(Reply::Found(_, last)) = converse(&job(middle.clone()), &lines, 2, &[]).0.pop() else { panic!() };
        assert_eq!(last.capping, whole.capping, "{seed}");
        assert!(grown(middle, &lines, 2).concat().iter().all(|claim| claim.distance <= claim.error), "{seed}");
    }
}

/// One stage would make 2^20 terms, so ranks must give it up.
#[test]
fn a_job_that_doubles_at_each_gate_stays_within_its_formula() {
    let mut job = doubling_job(20);
    let sum = |bits: u32| {
        string((0..20).filter(|qubit| *qubit < 10 || bits >> (qubit - 10) & 1 == 1).map(|qubit| (qubit, Axis::Z)))
    };
    job.observable = (0..1024).map(|bits| Term { pauli: sum(bits), coefficient: 1.0 + f64::from(bits) }).collect();
    job.gates.truncate(10);
    (job.additions.method, job.additions.max_terms) = (Method::Afresh, NonZero::new(20_000));
    assert_follows_the_rule(&job, 2);
    let payload = crate::payload(&Job::Pauli(job.clone()), Mode::default());
    let charged = |world: &mut World| {
        let before = world.budget().used_bytes();
        answer(world).map(|_| world.budget().peak_bytes() - before)
    };
    let peaks = local::run_with(2, Options { payload: &payload, ..Options::default() }, charged).unwrap();
    let need = Sizer::formula(&job).unwrap()(2).part_bytes("terms and stages");
    assert!(peaks.iter().all(|&peak| peak <= need), "{peaks:?} against {need}");
}

#[test]
fn terms_of_one_size_stay_together_and_the_constant_stays_too() {
    let spins = Vec::from_iter((0..8).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 1})));
    let gates = Vec::from_iter((0..8).map(|qubit| json!({"pauli": format!("X{qubit}"), "angle": 0.1})));
    let observable = [spins, vec![json!({"pauli": "", "coefficient": 1e-3})]].concat();
    let job = job(json!({"qubits": 8, "observable": observable, "gates": gates, "gradient": false, "max_terms": 9}));
    assert_eq!(assert_follows_the_rule(&job, 3), Capping { most_terms: 9, min_coefficient: 31.0 / 32.0 });
    assert!((fresh(solve(&job, 3)).2[0].value - (8.0 * 0.1f64.cos() + 1e-3)).abs() < 1e-14);
}

/// Only the thinning drops anything here, and it drops all that these numbers are off by.
#[test]
fn a_removed_term_counts_in_every_error() {
    let file = json!({
        "qubits": 3, "observable": terms(&[("Z0", 1.0), ("Z1", 1.0), ("Z2", 1e-3)]), "gates": [{"pauli": "X0", "angle": 0.5}],
        "gradient": false, "max_terms": 3, "overlaps": [terms(&[("Z2", 1.0)])], "otocs": ["X2"], "weights": true,
        "states": [[[0, 0, 1], [0, 0, 1], [0, 0, -1]]],
    });
    let [own, whole] =
        [3, 4].map(|most| fresh(solve(&job(with(file.clone(), json!({"max_terms": most}))), 2)).2.remove(0));
    assert!((own.dropped - 1e-3).abs() < 1e-15 && whole.dropped == 0.0, "{own:?}");
    assert!((1e-3..1.001e-3).contains(&own.errors.unwrap().value));
    let (reading, right) = (&own.readings[0], whole.readings[0].numbers.concat());
    for ((number, error), right) in reading.numbers.concat().into_iter().zip(reading.errors.concat()).zip(right) {
        assert!((number - right).abs() <= error, "{number} ± {error} is not {right}");
    }
}

#[test]
fn a_block_may_be_thinned_between_its_gates() {
    let block = |first: usize| {
        let turn = |axis| json!({"pauli": format!("{axis}{} {axis}{}", first % 7, (first + 1) % 7), "angle": 0.4});
        json!({"block": (["X", "Y", "Z"].map(turn))})
    };
    let gates = Vec::from_iter((0..30).map(|step| block(2 * step)).chain([json!({"pauli": "X3", "angle": 0.3})]));
    let file = json!({"qubits": 7, "observable": terms(&[("Z3", 1.0)]), "gates": gates, "max_weight": 3});
    let capping = assert_follows_the_rule(&job(with(file, json!({"gradient": false, "max_terms": 300}))), 3);
    assert!(capping.min_coefficient > 0.0);
}

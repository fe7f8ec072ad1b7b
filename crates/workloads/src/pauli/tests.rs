//! Whole jobs in threads, held against the reference solver.

mod deep_and_narrow;
mod density_matrix;
mod drawn;
mod errors;
mod estimates;
mod long_waits;
mod max_terms;
mod noise;
mod numbers;
mod sizes;
mod special_points;
mod state_vector;
mod term_values;
mod tolerances;
mod wide_circuits;

use std::f64::consts::{FRAC_PI_2, FRAC_PI_4, PI};

use hashferry::local::{self, Options};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::answer::{Expectation, Results};
use crate::job::{Angle, Axis, Factor, Gate, PauliJob, PauliString, Term, named};
use crate::{Job, Mode, reference};

pub(super) fn solve(job: &PauliJob, processes: u32) -> Answer {
    let payload = crate::payload(&Job::Pauli(job.clone()), Mode::default());
    let mut answers = local::run_with(processes, Options { payload: &payload, ..Options::default() }, answer).unwrap();
    answers.swap_remove(0).expect("it is not only counted")
}

pub(super) fn results(answer: &Answer) -> (u64, u64, &[Expectation]) {
    let Results::Pauli { pairs, evaluations } = &answer.results else { panic!("not a pauli answer") };
    (answer.terms, *pairs, evaluations)
}

pub(super) fn assert_matches_reference(job: &PauliJob, processes: u32) {
    let expected = reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer;
    let found = solve(job, processes);
    let (found, expected) = (results(&found), results(&expected));
    assert_eq!((found.0, found.1, found.2.len()), (expected.0, expected.1, expected.2.len()));
    let norm: f64 = job.observable.iter().map(|term| term.coefficient.abs()).sum();
    for (found, expected) in found.2.iter().zip(expected.2) {
        assert!((found.value - expected.value).abs() <= 1e-13 * norm, "{found:?} is not {expected:?}");
        assert_eq!(found.gradient.len(), expected.gradient.len());
        for (slope, wanted) in found.gradient.iter().zip(&expected.gradient) {
            assert!((slope - wanted).abs() <= 1e-12 * norm, "{found:?} is not {expected:?}");
        }
    }
}

pub(super) fn named_job(name: &str) -> PauliJob {
    let Job::Pauli(job) = Job::parse(named::text(name).unwrap().as_bytes()).unwrap() else { panic!("not a pauli job") };
    job
}

pub(super) fn string(factors: impl IntoIterator<Item = (u32, Axis)>) -> PauliString {
    factors.into_iter().map(|(qubit, axis)| Factor { qubit, axis }).collect()
}

/// `exp(-i θ X)` on each qubit in turn, with no cut-off, so that the terms double with each gate.
pub(super) fn doubling_job(qubits: u32) -> PauliJob {
    let gate = |qubit| Gate { pauli: string([(qubit, Axis::X)]), angle: Angle::Parameter { index: 0, scale: 1.0 } };
    PauliJob {
        qubits,
        observable: vec![Term { pauli: string((0..qubits).map(|qubit| (qubit, Axis::Z))), coefficient: 1.0 }],
        gates: (0..qubits).map(gate).collect(),
        parameters: vec![0.3],
        max_weight: None,
        min_coefficient: None,
        evaluate_at: Vec::new(),
        additions: Default::default(),
    }
}

const PARAMETERS: usize = 5;

fn angles() -> impl Strategy<Value = f64> {
    let clifford = prop::sample::select(&[0.0, FRAC_PI_2, -FRAC_PI_2, PI, FRAC_PI_4][..]);
    let offset = prop::sample::select(&[0.0, 0.0, 1e-15, -1e-12, 1e-8, 1e-4][..]);
    prop_oneof![-3.0..3.0, (clifford, offset).prop_map(|(angle, offset)| angle + offset)]
}

/// Jobs that act on a few qubits, with more gates than one window holds. The observable's further factors widen the
/// keys, and spread those few qubits over their words.
pub(super) fn jobs(active: u32, most_gates: usize) -> impl Strategy<Value = PauliJob> {
    let axes = || prop::sample::select(&[Axis::X, Axis::Y, Axis::Z][..]);
    let strings = move || btree_map(0..active, axes(), 0..4);
    let angle = prop_oneof![
        1 => angles().prop_map(Angle::Fixed),
        4 => (0..PARAMETERS as u32, prop::sample::select(&[1.0, 1.0, 0.5, -2.0][..]))
            .prop_map(|(index, scale)| Angle::Parameter { index, scale }),
    ];
    let observable = vec((strings(), -1.0..1.0f64), 1..6);
    let cut_offs = (prop::option::of(0..active), prop::option::of(1e-4..3e-2));
    let (spacing, unit) =
        (prop::sample::select(&[1, 9, 14, 20, 45][..]), prop::sample::select(&[1.0, 1e-200, 1e200][..]));
    (observable, vec((strings(), angle), 0..most_gates), vec(vec(angles(), PARAMETERS), 3), cut_offs, spacing, unit)
        .prop_map(move |(entries, gates, mut points, (max_weight, least), spacing, unit)| {
            let qubits: u32 = active * spacing;
            let spread = |factors: std::collections::BTreeMap<u32, Axis>| {
                string(factors.into_iter().map(|(qubit, axis)| (qubit * spacing, axis)))
            };
            let idle = string((0..qubits).filter(|qubit| qubit % spacing != 0).map(|qubit| (qubit, Axis::Z)));
            let mut observable = vec![Term { pauli: idle, coefficient: 0.25 * unit }];
            for (factors, coefficient) in entries {
                let pauli = spread(factors);
                if observable.iter().all(|term| term.pauli != pauli) {
                    observable.push(Term { pauli, coefficient: coefficient * unit });
                }
            }
            PauliJob {
                qubits,
                observable,
                gates: gates.into_iter().map(|(factors, angle)| Gate { pauli: spread(factors), angle }).collect(),
                parameters: points.remove(0),
                max_weight,
                min_coefficient: least.map(|least| least * unit),
                evaluate_at: points,
                additions: Default::default(),
            }
        })
}

/// Jobs with at most six distinct angles, of either sign, so that their plans have counts.
fn jobs_of_few_angles(active: u32, most_gates: usize) -> impl Strategy<Value = PauliJob> {
    (jobs(active, most_gates), 1..7usize, any::<u64>()).prop_map(|(mut job, distinct, signs)| {
        for number in distinct..job.gates.len() {
            let sign = if signs >> (number % 64) & 1 == 0 { 1.0 } else { -1.0 };
            job.gates[number].angle = crate::job::scaled(job.gates[number / 3 % distinct].angle, sign);
        }
        job
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 160, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn random_jobs_match_the_reference_at_and_near_clifford_angles(job in jobs(5, 200), processes in 1..7u32) {
        assert_matches_reference(&job, processes);
    }

    #[test]
    fn jobs_of_few_angles_match_the_reference(job in jobs_of_few_angles(5, 200), processes in 1..7u32) {
        assert_matches_reference(&job, processes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(2), ..Default::default() })]

    /// These are too large for one rank to take their stages, and their classes cut many stages short.
    #[test]
    fn larger_jobs_match_the_reference(job in jobs(9, 150), processes in 2..9u32) {
        assert_matches_reference(&PauliJob { max_weight: None, min_coefficient: job.min_coefficient.map(|least| least / 100.0), ..job }, processes);
    }

    #[test]
    fn points_have_the_bits_that_they_have_alone(job in jobs(8, 150), points in vec(vec(angles(), PARAMETERS), 14)) {
        assert_points_have_their_own_bits(&job, points);
    }

    #[test]
    fn larger_jobs_of_few_angles_match_the_reference(job in jobs_of_few_angles(9, 250), processes in 1..9u32) {
        assert_matches_reference(&PauliJob { max_weight: None, ..job }, processes);
    }

    #[test]
    fn points_of_few_angles_have_the_bits_that_they_have_alone(
        job in jobs_of_few_angles(8, 150),
        points in vec(vec(angles(), PARAMETERS), 14),
    ) {
        assert_points_have_their_own_bits(&job, points);
    }
}

fn assert_points_have_their_own_bits(job: &PauliJob, points: Vec<Vec<f64>>) {
    let together = solve(&PauliJob { evaluate_at: points.clone(), ..job.clone() }, 3);
    for (point, together) in points.into_iter().zip(&results(&together).2[1..]) {
        // The last of three points has a pass to itself.
        let alone = solve(&PauliJob { evaluate_at: vec![job.parameters.clone(), point], ..job.clone() }, 3);
        assert_eq!(format!("{:?}", results(&alone).2[2]), format!("{together:?}"));
    }
}

#[test]
fn a_lattice_gives_the_answer_of_monoprop_and_repeats_its_bits() {
    let job = named_job("ising-200k");
    let answer = solve(&job, 3);
    let (terms, pairs, evaluations) = results(&answer);
    assert_eq!((terms, pairs), (223_372, 1_957_922));
    let expected =
        [[0.2612893789176823, -2.1019005714622683, 0.0], [0.3598578637963061, -1.983018275758895, 0.8594547089117563]];
    for (found, expected) in evaluations.iter().zip(expected) {
        let numbers = [found.value, found.gradient[0], found.gradient[1]];
        assert!(numbers.iter().zip(expected).all(|(a, b)| (a - b).abs() < 1e-13), "{found:?}");
    }
    assert_eq!(answer.results, solve(&job, 3).results);
}

#[test]
fn the_gradient_keeps_its_precision_where_the_cosine_is_tiny() {
    for angle in [FRAC_PI_2, FRAC_PI_2 + 1e-13, FRAC_PI_2 - 1e-7] {
        // The threshold leaves the one term unpaired, so its derivative is all a tangent times a flow.
        let job = PauliJob { min_coefficient: Some(2.0), parameters: vec![angle], ..doubling_job(2) };
        let answer = solve(&job, 1);
        let slope = results(&answer).2[0].gradient[0];
        assert!((slope / (-2.0 * angle.sin() * angle.cos()) - 1.0).abs() < 1e-15, "{slope} at {angle}");
    }
}

#[test]
fn a_job_with_no_terms_or_no_gates_has_an_answer() {
    assert_matches_reference(&PauliJob { observable: Vec::new(), ..doubling_job(3) }, 2);
    assert_matches_reference(&PauliJob { gates: Vec::new(), ..doubling_job(3) }, 2);
}

#[test]
fn parameters_that_start_at_zero_have_their_true_slopes() {
    // The two gates undo each other wherever their parameters are equal.
    let turn = |index, scale| Gate { pauli: string([(0, Axis::Y)]), angle: Angle::Parameter { index, scale } };
    let job = PauliJob {
        observable: vec![Term { pauli: string([(0, Axis::X)]), coefficient: 1.0 }],
        gates: vec![turn(0, 1.0), turn(1, -1.0)],
        parameters: vec![0.0, 0.0],
        min_coefficient: Some(1e-12),
        ..doubling_job(1)
    };
    let Expectation { value, gradient, .. } = results(&solve(&job, 2)).2[0].clone();
    assert_eq!((value, gradient), (0.0, vec![1.0, -1.0]));
}

#[test]
fn one_huge_class_is_cut_into_shorter_stages() {
    // Turning back makes every string matter.
    let mut job = doubling_job(15);
    job.gates.extend(job.gates.clone().into_iter().map(|gate| Gate { angle: Angle::Fixed(-0.2), ..gate }));
    assert_matches_reference(&job, 5);
}

#[test]
fn fixed_quarter_turns_make_no_empty_terms() {
    for (angle, terms, value) in [(PI, 1, 1.0), (-2.0 * PI, 1, 1.0), (FRAC_PI_2, 25, 0.0)] {
        let mut job = doubling_job(24);
        job.gates.iter_mut().for_each(|gate| gate.angle = Angle::Fixed(angle));
        let answer = solve(&job, 2);
        assert_eq!((answer.terms, results(&answer).2[0].value), (terms, value));
        assert_matches_reference(&job, 1);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 512, rng_seed: RngSeed::Fixed(3), ..Default::default() })]

    #[test]
    fn a_damaged_payload_is_refused_or_read(job in jobs(3, 80), flips in vec(any::<prop::sample::Index>(), 1..4)) {
        let mut bytes = payload(&job, Mode::default());
        for bit in flips.iter().map(|flip| flip.index(8 * bytes.len())).collect::<Vec<_>>() {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        let world = local::worlds(1, Options { payload: &bytes, ..Options::default() }).unwrap().remove(0);
        if let Ok(circuit) = Payload::open(world.payload().try_clone().unwrap(), 0).and_then(|read| read.circuit()) {
            for count in [1, circuit.gate_count()] {
                prop_assert!(circuit.gates(0..count).map_or(true, |gates| gates.len() == count));
            }
        }
    }
}

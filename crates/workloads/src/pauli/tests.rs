//! Whole jobs in threads, held against the reference solver.

use std::f64::consts::{FRAC_PI_2, FRAC_PI_4, PI};

use hashferry::Prediction;
use hashferry::local::{self, Options};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::answer::{Expectation, Results};
use crate::job::{Angle, Axis, Factor, Gate, PauliJob, PauliString, Term, named};
use crate::{Answer, Job, reference};

/// What a job gave, and what each rank held.
struct Run {
    answer: Answer,
    own_terms: Vec<u64>,
    most_charged_bytes: u64,
}

fn try_solve(job: &PauliJob, processes: u32) -> Result<Run> {
    let payload = crate::payload(&Job::Pauli(job.clone()), Mode::default());
    let ranks = local::run_with(processes, Options { payload: &payload, ..Options::default() }, |world| {
        let circuit = Circuit::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?;
        let session = run_circuit(world, &circuit)?.expect("it is not only counted");
        Ok((session.finished(), world.budget().peak_bytes()))
    })?;
    Ok(Run {
        own_terms: ranks.iter().map(|((_, terms), _)| *terms).collect(),
        most_charged_bytes: ranks.iter().fold(0, |most, (_, bytes)| most.max(*bytes)),
        answer: ranks[0].0.0.clone(),
    })
}

fn solve(job: &PauliJob, processes: u32) -> Run {
    try_solve(job, processes).unwrap()
}

fn results(answer: &Answer) -> (u64, u64, &[Expectation]) {
    let Results::Pauli { pairs, evaluations } = &answer.results else { panic!("not a pauli answer") };
    (answer.terms, *pairs, evaluations)
}

fn assert_matches_reference(job: &PauliJob, processes: u32) {
    let expected = reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer;
    let found = solve(job, processes).answer;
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

fn named_job(name: &str) -> PauliJob {
    let Job::Pauli(job) = Job::parse(named::text(name).unwrap().as_bytes()).unwrap() else { panic!("not a pauli job") };
    job
}

fn string(factors: impl IntoIterator<Item = (u32, Axis)>) -> PauliString {
    factors.into_iter().map(|(qubit, axis)| Factor { qubit, axis }).collect()
}

/// `exp(-i θ X)` on each qubit in turn, with no cut-off, so that the terms double with each gate.
fn doubling_job(qubits: u32) -> PauliJob {
    let gate = |qubit| Gate { pauli: string([(qubit, Axis::X)]), angle: Angle::Parameter { index: 0, scale: 1.0 } };
    PauliJob {
        qubits,
        observable: vec![Term { pauli: string((0..qubits).map(|qubit| (qubit, Axis::Z))), coefficient: 1.0 }],
        gates: (0..qubits).map(gate).collect(),
        parameters: vec![0.3],
        max_weight: None,
        min_coefficient: None,
        evaluate_at: Vec::new(),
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
fn jobs(active: u32, most_gates: usize) -> impl Strategy<Value = PauliJob> {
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
            }
        })
}

/// What a trial counts, and for each of its ranks the terms that it built and the ends of pairs that it kept.
fn count_on(job: &PauliJob, processes: u32) -> (Count, Vec<[u64; 2]>) {
    let payload = payload(job, Mode::default());
    let ranks = local::run_with(processes, Options { payload: &payload, ..Options::default() }, |world| {
        let (circuit, mut count) = (Circuit::open(world.payload().try_clone()?, 0)?, Count::default());
        world.begin_trial()?;
        let pace = Pace::restore(world, &circuit.header)?;
        let summary = network(world, &circuit, &pace, None, &mut count)?.summary;
        Ok((count, [summary.own_terms, summary.ends]))
    });
    let (mut counts, loads): (Vec<_>, _) = ranks.unwrap().into_iter().unzip();
    (counts.swap_remove(0), loads)
}

/// The account leaves out the process itself in a threaded job, so the prediction's floor is taken off.
fn assert_prediction_holds(job: &PauliJob, processes: u32) {
    let prediction = Sizer::new(job).need(Basis::Count(&count_on(job, 2).0), processes);
    let real_bytes = solve(job, processes).most_charged_bytes + Prediction::floor_bytes(processes);
    let ratio = prediction.peak_bytes() as f64 / real_bytes as f64;
    assert!((1.0..=1.5).contains(&ratio), "{prediction} for {real_bytes} bytes at P = {processes}");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 160, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn random_jobs_match_the_reference_at_and_near_clifford_angles(job in jobs(5, 200), processes in 1..7u32) {
        assert_matches_reference(&job, processes);
    }

    #[test]
    fn no_job_outgrows_its_bound(job in jobs(6, 100)) {
        let (bound, real) = (Sizer::new(&job).bound, Share::of_count(&count_on(&job, 1).0, 1));
        prop_assert!(real.terms <= bound.terms && real.ends <= bound.ends, "{real:?} is above {bound:?}");
        prop_assert!(real.asks <= bound.asks, "{real:?} is above {bound:?}");
    }

    #[test]
    fn a_damaged_payload_is_refused_or_read(job in jobs(3, 80), flips in vec(any::<prop::sample::Index>(), 1..4)) {
        let mut bytes = payload(&job, Mode::default());
        let windows = circuit::pack(&job, Mode::default()).0.windows();
        for bit in flips.iter().map(|flip| flip.index(8 * bytes.len())).collect::<Vec<_>>() {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        let world = local::worlds(1, Options { payload: &bytes, ..Options::default() }).unwrap().remove(0);
        if let Ok(circuit) = Circuit::open(world.payload().try_clone().unwrap(), 0) {
            for window in (0..windows).filter_map(|window| circuit.window(window).ok()) {
                prop_assert!(window.gates.angles.len() <= limits::WINDOW_GATES);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(2), ..Default::default() })]

    #[test]
    fn the_prediction_is_above_the_peak_and_near_it(job in jobs(8, 150), processes in 1..9u32) {
        assert_prediction_holds(&job, processes);
    }
}

#[test]
fn a_lattice_gives_the_answer_of_monoprop_and_repeats_its_bits() {
    let job = named_job("ising-200k");
    let answer = solve(&job, 3).answer;
    let (terms, pairs, evaluations) = results(&answer);
    assert_eq!((terms, pairs), (223_372, 1_957_922));
    let expected =
        [[0.2612893789176823, -2.1019005714622683, 0.0], [0.3598578637963061, -1.983018275758895, 0.8594547089117563]];
    for (found, expected) in evaluations.iter().zip(expected) {
        let numbers = [found.value, found.gradient[0], found.gradient[1]];
        assert!(numbers.iter().zip(expected).all(|(a, b)| (a - b).abs() < 1e-13), "{found:?}");
    }
    assert_eq!(answer.results, solve(&job, 3).answer.results);
}

#[test]
fn the_gradient_keeps_its_precision_where_the_cosine_is_tiny() {
    for angle in [FRAC_PI_2, FRAC_PI_2 + 1e-13, FRAC_PI_2 - 1e-7] {
        // The threshold leaves the one term unpaired, so its derivative is all a tangent times a flow.
        let job = PauliJob { min_coefficient: Some(2.0), parameters: vec![angle], ..doubling_job(2) };
        let answer = solve(&job, 1).answer;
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
fn pairs_that_only_create_a_dead_end_are_pruned() {
    let job = doubling_job(8);
    let count = count_on(&job, 1).0;
    assert_eq!((count.built.total()[1], count.kept.total()[1]), (2 * 255, 0));
    assert_matches_reference(&job, 3);
}

#[test]
fn a_count_is_the_same_at_every_process_count_and_covers_the_fullest_rank() {
    let (lattice, wide) = (named_job("ising-200k"), doubling_job(16));
    assert_eq!(count_on(&lattice, 1).0.built.total(), [223_372, 2 * 1_957_922]);
    for (job, processes) in [(&lattice, 3), (&lattice, 4), (&wide, 7), (&wide, 32), (&wide, 300)] {
        let count = count_on(job, 1).0;
        let (again, loads) = count_on(job, processes);
        assert_eq!(again, count, "at P = {processes}");
        let share = Share::of_count(&count, processes);
        for (field, bound) in [share.terms, share.kept_ends].into_iter().enumerate() {
            let fullest = loads.iter().map(|load| load[field]).max().unwrap() as f64;
            let most = if processes.is_power_of_two() { fullest } else { 2.0 * fullest };
            assert!((fullest..=most).contains(&bound), "{bound} for {fullest} at P = {processes}");
        }
    }
}

#[test]
fn keys_in_a_subspace_that_is_just_large_enough_fill_every_rank() {
    assert_eq!(solve(&doubling_job(5), 32).own_terms, [1; 32]);
}

#[test]
fn the_prediction_holds_for_a_lattice_and_for_a_few_huge_layers() {
    for (job, processes) in [(named_job("ising-200k"), 1), (named_job("ising-200k"), 6), (doubling_job(19), 2)] {
        assert_prediction_holds(&job, processes);
    }
}

#[test]
fn the_prediction_holds_for_a_large_observable_with_small_angles() {
    let all_but = |left_out| string((0..200).filter(|&qubit| qubit != left_out).map(|qubit| (qubit, Axis::Z)));
    let observable = (0..100).map(|qubit| Term { pauli: all_but(qubit), coefficient: 1.0 }).collect();
    let job = PauliJob { observable, parameters: vec![0.01], min_coefficient: Some(4e-4), ..doubling_job(200) };
    assert_prediction_holds(&job, 2);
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
    assert_eq!(results(&solve(&job, 2).answer).2, [Expectation { value: 0.0, gradient: vec![1.0, -1.0] }]);
}

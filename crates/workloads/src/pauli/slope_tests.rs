//! Gates with small angles, held against the reference solver and against a state vector.

use std::f64::consts::{FRAC_PI_2, FRAC_PI_4, PI};

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use super::circuit_tests::circuits;
use super::layout::Layout;
use super::tests::{assert_matches_reference, doubling_job, jobs, results, solve, string};
use crate::job::{Angle, Axis, Factor, Gate, PauliJob, Term};

const SIZES: [f64; 7] = [0.0, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2, 0.1];

/// Each amplitude's real and imaginary part.
type State = Vec<[f64; 2]>;

fn times(pauli: &[Factor], state: &State) -> State {
    pauli.iter().fold(state.clone(), |state, &Factor { qubit, axis }| {
        let amplitude = |place: usize| {
            let sign = if place >> qubit & 1 == 0 { 1.0 } else { -1.0 };
            let ([re, im], other) = (state[place], state[place ^ 1 << qubit]);
            match axis {
                Axis::X => other,
                Axis::Y => [sign * other[1], -sign * other[0]],
                Axis::Z => [sign * re, sign * im],
            }
        };
        (0..state.len()).map(amplitude).collect()
    })
}

/// With one gate turned further.
fn exact_value(job: &PauliJob, turned: usize, further: f64) -> f64 {
    let mut state = vec![[0.0; 2]; 1 << job.qubits];
    state[0][0] = 1.0;
    for (number, gate) in job.gates.iter().enumerate() {
        let (sin, cos) = ((gate.angle.at(&job.parameters) + further * f64::from(number == turned)) / 2.0).sin_cos();
        let mix = |(own, [re, im]): (&[f64; 2], [f64; 2])| [cos * own[0] + sin * im, cos * own[1] - sin * re];
        state = state.iter().zip(times(&gate.pauli, &state)).map(mix).collect();
    }
    let overlap = |other: State| state.iter().zip(other).map(|(a, b)| a[0] * b[0] + a[1] * b[1]).sum::<f64>();
    job.observable.iter().map(|term| term.coefficient * overlap(times(&term.pauli, &state))).sum()
}

/// The largest error of a slope. The true ones come from quarter turns to either side, which is exact.
fn slope_error(job: &PauliJob, processes: u32) -> f64 {
    let mut errors = results(&solve(job, processes)).2[0].gradient.clone();
    for (number, gate) in job.gates.iter().enumerate() {
        if let Angle::Parameter { index, scale } = gate.angle {
            let rise = exact_value(job, number, FRAC_PI_2) - exact_value(job, number, -FRAC_PI_2);
            errors[index as usize] -= scale * rise / 2.0;
        }
    }
    errors.iter().fold(0.0, |most, error| error.abs().max(most))
}

fn job_of(qubits: u32, observable: Vec<Term>, gates: Vec<Gate>, parameters: Vec<f64>, least: f64) -> PauliJob {
    PauliJob { qubits, observable, gates, parameters, min_coefficient: Some(least), ..doubling_job(1) }
}

fn with_floor(mut job: PauliJob, floor: f64) -> PauliJob {
    job.additions.slope_floor = Some(floor);
    job
}

fn turn(factors: &[(u32, Axis)], index: u32, scale: f64) -> Gate {
    Gate { pauli: string(factors.iter().copied()), angle: Angle::Parameter { index, scale } }
}

fn fixed(factors: &[(u32, Axis)], angle: f64) -> Gate {
    Gate { pauli: string(factors.iter().copied()), angle: Angle::Fixed(angle) }
}

fn term(factors: &[(u32, Axis)], coefficient: f64) -> Term {
    Term { pauli: string(factors.iter().copied()), coefficient }
}

/// On four qubits, with a largest coefficient of 1. Each gate has a parameter of its own or a fixed angle.
fn mixed_jobs() -> impl Strategy<Value = PauliJob> {
    let strings = || btree_map(0..4u32, select(&[Axis::X, Axis::Y, Axis::Z][..]), 1..3).prop_map(string);
    let small = (select(&SIZES[..]), -1.0..1.0f64, select(&[0.0, 0.0, 0.0, PI][..]));
    let angle = prop_oneof![
        3 => small.prop_map(|(size, share, centre)| (true, centre + size * share)),
        1 => (0.2..1.3).prop_map(|angle| (true, angle)),
        1 => select(&[FRAC_PI_2, FRAC_PI_4, 0.03][..]).prop_map(|angle| (false, angle)),
        1 => (-3.0..3.0).prop_map(|angle| (false, angle)),
    ];
    (vec((strings(), angle, any::<bool>()), 1..30), vec((strings(), -1.0..1.0), 1..4), select(&[1e-4, 1e-5, 1e-7][..]))
        .prop_map(|(entries, terms, least)| {
            let parameters = entries.iter().map(|entry| entry.1.1).collect();
            let gate = |(index, (pauli, (is_free, angle), is_reversed))| {
                let scale = if is_reversed { -1.0 } else { 1.0 };
                Gate { pauli, angle: if is_free { Angle::Parameter { index, scale } } else { Angle::Fixed(angle) } }
            };
            let mut observable = vec![term(&[(0, Axis::Z), (1, Axis::X), (2, Axis::Z)], 1.0)];
            for (pauli, coefficient) in terms {
                observable.retain(|term| term.pauli != pauli);
                observable.push(Term { pauli, coefficient });
            }
            job_of(4, observable, (0..).zip(entries).map(gate).collect(), parameters, least)
        })
}

/// Most of its parameters become small.
fn shrunk(jobs: impl Strategy<Value = PauliJob>) -> impl Strategy<Value = PauliJob> {
    let sizes = vec(prop_oneof![2 => select(&SIZES[..]), 1 => Just(1.0)], 5);
    let floors = select(&[None, None, Some(0.0), Some(1e-3), Some(0.3), Some(7.0)][..]);
    (jobs, sizes, floors).prop_map(|(mut job, sizes, floor)| {
        job.parameters.iter_mut().zip(sizes).for_each(|(parameter, size)| *parameter *= size);
        job.additions.slope_floor = floor;
        job
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 160, rng_seed: RngSeed::Fixed(7), ..Default::default() })]

    #[test]
    fn slopes_at_mixed_angles_are_those_of_a_state_vector(job in mixed_jobs(), processes in 1..6u32) {
        let least = job.min_coefficient.unwrap();
        // At a coarse cut-off, this is less than the default floor promises.
        let (error, path) = (slope_error(&job, processes), least / (2.0 * least.sqrt()).clamp(1e-3, 0.1));
        prop_assert!(error <= 5.0 * path, "{error}, where a path adds {path}");
        assert_matches_reference(&job, processes);
    }

    #[test]
    fn any_floor_matches_the_reference(job in shrunk(circuits()), processes in 1..8u32) {
        assert_matches_reference(&job, processes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(8), ..Default::default() })]

    /// Their rounds go in slices, their classes are filtered, and their stages are cut short.
    #[test]
    fn larger_jobs_match_the_reference(mut job in shrunk(jobs(9, 150)), processes in select(&[2, 3, 5, 7][..])) {
        let largest = job.observable.iter().fold(0.0, |most, term| term.coefficient.abs().max(most));
        (job.max_weight, job.min_coefficient) = (None, Some(1e-5 * largest));
        assert_matches_reference(&job, processes);
    }
}

fn one_turn(angle: f64) -> PauliJob {
    job_of(1, vec![term(&[(0, Axis::X)], 1.0)], vec![turn(&[(0, Axis::Y)], 0, 1.0)], vec![angle], 1e-4)
}

#[test]
fn a_slope_has_no_gap_between_zero_and_ordinary_angles() {
    for angle in SIZES.into_iter().flat_map(|size| [size, -5.0 * size, PI + size]) {
        assert!(slope_error(&one_turn(angle), 1) < 1e-15, "at {angle}");
    }
}

#[test]
fn a_floor_of_zero_leaves_only_the_pairs_that_coefficients_ask_for() {
    for (angle, pairs) in [(0.0, 0), (1e-7, 0), (9e-5, 0), (2e-4, 1)] {
        assert_eq!(results(&solve(&with_floor(one_turn(angle), 0.0), 1)).1, pairs, "at {angle}");
    }
}

#[test]
fn another_floor_takes_a_new_build() {
    let job = one_turn(1e-5);
    let slopes = hashferry::local::run(2, |world| {
        let (circuit, algebra) = (Layout::new(&job).circuit().0.finish(), Layout::new(&job).algebra());
        let mut propagator = hashferry::Propagator::new(world, circuit, algebra, &job.parameters, job.min_coefficient)?;
        let mut slopes = vec![propagator.evaluate(world, &[0.0])?.gradient[0]];
        for floor in [0.0, 0.5] {
            propagator.set_slope_floor(floor)?;
            slopes.push(propagator.evaluate(world, &[0.0])?.gradient[0]);
        }
        assert!(propagator.set_slope_floor(f64::NAN).is_err());
        Ok(slopes)
    });
    assert_eq!(slopes.unwrap()[0], [1.0, 0.0, 1.0]);
}

#[test]
fn the_default_floor_depends_on_neither_the_units_nor_a_constant() {
    for (unit, constant) in [(1.0, 0.0), (1e-9, 0.0), (1e9, 0.0), (1.0, 1e6)] {
        // The floor is 0.02, so the second term is just large enough to ask, and the third is not.
        let mut observable = vec![term(&[], constant)];
        observable.extend((0..).zip([1.0, 5.1e-3, 4.9e-3]).map(|(qubit, size)| term(&[(qubit, Axis::X)], size * unit)));
        let gates = (0..3).map(|qubit| turn(&[(qubit, Axis::Y)], 0, 1.0)).collect();
        assert_eq!(results(&solve(&job_of(3, observable, gates, vec![0.0], 1e-4 * unit), 2)).1, 2, "in {unit}");
    }
}

#[test]
fn zeros_make_only_terms_of_the_first_order() {
    let job = PauliJob { parameters: vec![0.0], min_coefficient: Some(1e-12), ..doubling_job(12) };
    assert_eq!(solve(&job, 3).terms, 1 + 12);
}

/// The steps turn Y into X. Each path through them is too small to ask at the next gate, and only their sum is not.
#[test]
fn a_slope_is_followed_through_many_short_steps() {
    let mut gates = vec![fixed(&[(0, Axis::Y)], 0.002)];
    gates.extend(vec![fixed(&[(0, Axis::Z)], 0.005); 200].into_iter().chain([turn(&[(0, Axis::X)], 0, 1.0)]));
    let job = with_floor(job_of(1, vec![term(&[(0, Axis::Z)], 1.0)], gates, vec![0.0], 1e-5), 0.1);
    assert!(slope_error(&job, 2) < 1e-13);
    assert!(slope_error(&with_floor(job, 0.0), 2) > 1e-3);
}

/// The two parameters have nearly one weight, so their paths cancel in the sum.
#[test]
fn two_gates_that_undo_each_other_both_keep_their_slopes() {
    let gates = vec![fixed(&[(0, Axis::X)], 1.0), turn(&[(0, Axis::Z)], 0, 1.0), turn(&[(0, Axis::Z)], 1597, -1.0)];
    let job = job_of(1, vec![term(&[(0, Axis::X)], 1.0)], gates, vec![0.0; 1598], 1e-4);
    assert!(slope_error(&job, 2) < 1e-15);
    assert!(slope_error(&with_floor(job, 0.0), 2) > 0.8);
}

//! The errors of truncated evaluations, held against the same circuits with nothing truncated.

use std::f64::consts::FRAC_PI_2;

use hashferry::{
    Accuracy, Algebra, Angle, CircuitWriter, ErrorMode, Errors, Evaluation, Propagator, Result, World, local,
};

const X_BITS: u64 = 0x5555_5555_5555_5555;
pub const X: u64 = 1;
pub const Z: u64 = 2;
const Y: u64 = 3;

/// Pauli strings in the state of all zeros, with two bits for each qubit.
#[derive(Clone, Copy)]
pub struct Paulis {
    pub max_weight: u32,
    /// Of a diagonal string. With any but 1, it is a lab's own algebra that says nothing of itself.
    worth: f64,
}

impl Algebra for Paulis {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let ys = |key: u64| (key & key >> 1 & X_BITS).count_ones();
        for (is_negative, &key) in is_negative.iter_mut().zip(keys) {
            let swaps = (shift[0] >> 1 & key & X_BITS).count_ones();
            *is_negative = (1 + ys(shift[0]) + ys(key) + 3 * ys(key ^ shift[0]) + 2 * swaps) & 2 != 0;
        }
        Ok(())
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        let weight = |key: &u64| ((key | key >> 1) & X_BITS).count_ones();
        is_kept.iter_mut().zip(keys).for_each(|(is_kept, key)| *is_kept = weight(key) <= self.max_weight);
        Ok(())
    }

    fn keep_in_probe(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        if self.is_bounded() { Self { max_weight: 32, ..*self } } else { *self }.keep(keys, is_kept)
    }

    fn is_bounded(&self) -> bool {
        self.worth == 1.0
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = self.worth * f64::from(key & X_BITS == 0));
        Ok(())
    }
}

const PAULIS: Paulis = Paulis { max_weight: 32, worth: 1.0 };

#[derive(Clone)]
pub struct Job {
    pub observable: Vec<(u64, f64)>,
    pub gates: Vec<(u64, Angle)>,
    /// The first is the build's.
    pub points: Vec<Vec<f64>>,
    pub algebra: Paulis,
    pub min_coefficient: Option<f64>,
    pub error_terms: Option<u64>,
    pub slope_floor: Option<f64>,
}

pub fn parameter(index: usize) -> Angle {
    Angle::Parameter { index: index as u32, scale: 1.0 }
}

impl Job {
    pub fn of_z(gates: Vec<(u64, Angle)>, points: &[&[f64]], min_coefficient: Option<f64>) -> Self {
        let points = points.iter().map(|point| point.to_vec()).collect();
        Self {
            observable: vec![(Z, 1.0)],
            gates,
            points,
            algebra: PAULIS,
            min_coefficient,
            error_terms: None,
            slope_floor: None,
        }
    }

    /// Gates on neighbours. Some circuits undo themselves, so that all that was lost would have come back.
    fn drawn(seed: u64, qubits: u64) -> Self {
        let mut count = 0u64;
        let mut below = |end: u64| {
            count += 1;
            xxhash_rust::xxh3::xxh3_64_with_seed(&count.to_le_bytes(), seed) % end
        };
        let (parameters, size) = ([2, 4, 30][below(3) as usize], [0.1, 0.4, 1.0][below(3) as usize]);
        let mut gates = Vec::from_iter((0..qubits * (4 + below(12))).map(|_| {
            let (index, scale) = (below(parameters) as u32, [1.0, 1.0, -2.0][below(3) as usize]);
            ((1 + below(15)) << (2 * below(qubits - 1)), index, scale)
        }));
        if below(3) == 0 {
            gates.extend(gates.clone().into_iter().rev().map(|(string, index, scale)| (string, index, -scale)));
        }
        let mut near = |middle: f64, reach: f64| middle + reach * (below(2001) as f64 / 1000.0 - 1.0);
        let mut built = Vec::from_iter((0..parameters).map(|_| near(0.0, size)));
        built[0] = [built[0], 0.0, FRAC_PI_2][seed as usize % 3];
        Self {
            points: [0.0, 0.03, 0.5].map(|reach| built.iter().map(|&one| near(one, reach)).collect()).into(),
            observable: vec![(Z << (2 * below(qubits)), 3.0), (0, 7.0), (1 + below(63), -(below(2) as f64))],
            gates: gates
                .into_iter()
                .map(|(string, index, scale)| (string, Angle::Parameter { index, scale }))
                .collect(),
            algebra: Paulis { max_weight: [3, 32, 32][below(3) as usize], worth: [1.0, 1.0, 50.0][below(3) as usize] },
            min_coefficient: Some([3e-2, 3e-3, 1e-4][below(3) as usize]),
            error_terms: [None, Some(100), Some(8000)][below(3) as usize],
            slope_floor: None,
        }
    }

    pub fn propagator(&self, world: &mut World) -> Result<Propagator<Paulis>> {
        let mut circuit = CircuitWriter::new(1, self.points[0].len());
        self.observable.iter().try_for_each(|&(key, coefficient)| circuit.term_of_words(&[key], coefficient))?;
        for &(string, angle) in &self.gates {
            circuit.gate_of_words(&[string], &[(string & X_BITS) << 1 | string >> 1 & X_BITS], angle)?;
        }
        let mut made = Propagator::new(world, circuit.finish(), self.algebra, &self.points[0], self.min_coefficient)?;
        made.set_error_terms(self.error_terms);
        self.slope_floor.map_or(Ok(()), |floor| made.set_slope_floor(floor)).map(|()| made)
    }

    pub fn solve(&self, processes: u32) -> Vec<Evaluation> {
        let found = local::run(processes, |world| self.propagator(world)?.evaluate_all(world, &self.points));
        let mut found = Vec::from_iter(found.unwrap().into_iter().map(untimed));
        assert!(found.iter().all(|one| *one == found[0]), "the ranks differ");
        found.remove(0)
    }

    /// Returns the errors, after checking that they reach the true answers.
    #[track_caller]
    fn check(&self, processes: u32, name: &str) -> Vec<Errors> {
        let algebra = Paulis { max_weight: 32, ..self.algebra };
        let right = Self { min_coefficient: None, algebra, ..self.clone() }.solve(1);
        let check = |(found, right): (Evaluation, Evaluation)| {
            let errors = found.errors.unwrap();
            let slopes =
                (0..found.gradient.len()).map(|at| (found.gradient[at], right.gradient[at], errors.gradient[at]));
            for (found, right, error) in slopes.chain([(found.value, right.value, errors.value)]) {
                assert!(
                    error.is_finite() && (found - right).abs() <= error + 1e-12,
                    "{name}: {found} ± {error}, not {right}"
                );
            }
            errors
        };
        self.solve(processes).into_iter().zip(right).map(check).collect()
    }
}

fn untimed(mut evaluations: Vec<Evaluation>) -> Vec<Evaluation> {
    for one in &mut evaluations {
        one.seconds = 0.0;
        one.errors.iter_mut().for_each(|errors| errors.seconds = 0.0);
    }
    evaluations
}

#[test]
fn errors_of_drawn_circuits_reach_the_true_answers_and_most_say_something() {
    let check = |seed| Job::drawn(seed, 4 + seed % 4).check(1 + seed as u32 % 5 / 3, &format!("seed {seed}"));
    let errors = Vec::from_iter((0..60).flat_map(check));
    assert!(2 * errors.iter().filter(|errors| errors.accuracy != Accuracy::Unknown).count() > errors.len());
}

#[test]
fn errors_have_the_same_bits_alone_and_in_any_batch() {
    let mut job = Job { algebra: PAULIS, min_coefficient: Some(1e-5), error_terms: Some(9000), ..Job::drawn(4, 12) };
    job.points = Vec::from_iter(job.points.iter().cycle().take(7).cloned());
    let alone = local::run(3, |world| {
        let mut propagator = job.propagator(world)?;
        job.points.iter().rev().map(|point| propagator.evaluate(world, point)).collect::<Result<Vec<_>>>()
    });
    assert!(untimed(alone.unwrap().remove(0)).into_iter().rev().eq(job.solve(3)));
}

#[test]
fn a_probe_with_room_for_all_terms_measures_the_true_error_on_any_ranks() {
    let job = Job { algebra: PAULIS, min_coefficient: Some(1e-2), error_terms: Some(1 << 17), ..Job::drawn(6, 7) };
    let right = Job { min_coefficient: None, ..job.clone() }.solve(1).remove(2);
    for processes in [1, 2, 5] {
        let found = job.solve(processes).remove(2);
        let (errors, gap) = (found.errors.unwrap(), (found.value - right.value).abs());
        assert!(gap > 1e-3 && (errors.value - gap).abs() < 1e-5, "{} for {gap}", errors.value);
        for ((found, right), error) in found.gradient.iter().zip(&right.gradient).zip(errors.gradient) {
            assert!((error - (found - right).abs()).abs() < 1e-3, "{found} ± {error} for {right}");
        }
    }
}

#[test]
fn a_build_that_truncates_nothing_has_only_rounding() {
    let job = Job { algebra: PAULIS, min_coefficient: None, ..Job::drawn(1, 4) };
    for errors in job.check(2, "exact") {
        assert_eq!((errors.accuracy, errors.kept), (Accuracy::Exact, Some(1.0)));
        assert!(errors.value > 0.0 && errors.value < 1e-11);
    }
    let limited = Job { algebra: Paulis { max_weight: 1, ..PAULIS }, ..job };
    assert!(limited.check(2, "limited").iter().all(|errors| errors.accuracy != Accuracy::Exact));
}

#[test]
fn a_build_that_has_lost_much_gets_the_limits() {
    let mut job = Job::of_z(vec![(X, parameter(0)); 2], &[&[0.6]], Some(2.0));
    job.observable = vec![(Z, 0.5), (0, 1e9), (Z, 1.5)];
    let (errors, (sin, cos)) = (job.check(2, "lost").remove(0), 0.6f64.sin_cos());
    assert_eq!(errors.accuracy, Accuracy::Unknown);
    assert!((errors.kept.unwrap() - cos.powi(4)).abs() < 1e-15);
    assert!((errors.value - (2.0 * cos * cos + 2.0)).abs() < 1e-6);
    assert!((errors.gradient[0] - (4.0 * sin * cos + 4.0)).abs() < 1e-12);

    job.algebra.worth = 2.0;
    assert_eq!(job.check(1, "unbounded")[0].value, f64::MAX);
    job.error_terms = Some(10);
    assert_eq!(job.check(1, "asked for")[0].accuracy, Accuracy::Strayed);
}

/// Its plan loses nothing, so only their errors tell a near point from a far one.
#[test]
fn every_other_point_has_strayed_from_a_build_at_zeros() {
    let gates = [X, Z, X, Y].into_iter().enumerate().map(|(index, string)| (string, parameter(index))).collect();
    let errors = Job::of_z(gates, &[&[0.0; 4], &[1e-5; 4], &[0.6; 4]], Some(1e-6)).check(1, "zeros");
    let accuracies = Vec::from_iter(errors.iter().map(|errors| errors.accuracy));
    assert_eq!(accuracies, [Accuracy::Estimated, Accuracy::Strayed, Accuracy::Strayed]);
    assert!(errors[1].value < 1e-9 && errors[2].value > 0.01, "{errors:?}");
}

/// No step is large enough for the probe either. The second kind add up only in the state.
#[test]
fn steps_that_add_up_under_any_threshold_are_counted() {
    let step = Angle::Fixed(5e-4);
    Job::of_z(vec![(X, step); 3000], &[&[]], Some(0.1)).check(1, "one generator");
    let controls = |subset: u64| (0..9).fold(X, |string, qubit| string | (subset >> qubit & 1) << (2 * qubit + 3));
    let job = Job::of_z((0..512).map(|subset| (controls(subset), step)).collect(), &[&[]], Some(0.1));
    Job { observable: vec![(Y, 1.0)], ..job }.check(1, "a controlled rotation");
}

/// All gates act alike on the state, so the many small terms of each order count with one sign.
#[test]
fn lost_terms_that_add_up_in_phase_are_counted() {
    let gates = Vec::from_iter((1..32).map(|qubit| (X | Z << (2 * qubit), parameter(0))));
    for (turn, terms) in [(0.5f64, 40), (1.0, 40), (1.0, 700), (2.0, 700), (2.0, 7000), (3.0, 7000)] {
        let job = Job { error_terms: Some(terms), ..Job::of_z(gates.clone(), &[&[0.0], &[turn / 31.0]], Some(0.5)) };
        let Evaluation { value, gradient, errors: Some(errors), .. } = job.solve(1).remove(1) else { unreachable!() };
        assert!((value - turn.cos()).abs() <= errors.value, "{value} ± {} at {turn}", errors.value);
        assert!((gradient[0] + 31.0 * turn.sin()).abs() <= errors.gradient[0], "{:?} at {turn}", errors.gradient);
    }
}

/// The probe has no room, so the bound is the build's own. Only the first gate can pair the term.
#[test]
fn a_build_bounds_the_value_at_its_own_point() {
    let gates =
        [(X, parameter(0))].into_iter().chain((1..200).map(|step| (Z | X << (2 + step % 9 * 2), Angle::Fixed(1e-4))));
    let job = Job { error_terms: Some(1), ..Job::of_z(gates.collect(), &[&[0.7]], Some(1e-3)) };
    for processes in [1, 3] {
        let error = job.check(processes, "at the build")[0].value;
        assert!((error / (199e-4 * 0.7f64.sin()) - 1.0).abs() < 1e-5, "{error}");
    }
}

#[test]
fn a_gradient_that_is_dealt_out_has_its_errors() {
    let gates = (0..9000).map(|index| ([X, Z | Y << 2, Y, X << 2][index % 4], parameter(index))).collect();
    let errors = Job::of_z(gates, &[&[1e-4; 9000]], Some(1e-3)).check(3, "long").remove(0);
    assert!(errors.gradient.len() == 9000 && errors.gradient.iter().all(|&error| error > 0.0));
}

#[test]
fn errors_can_be_left_out_and_a_result_without_them_gets_the_limits() {
    let job = Job::of_z(vec![(X, parameter(0))], &[&[0.3]], Some(1e-6));
    local::run(2, |world| {
        let mut propagator = job.propagator(world)?;
        propagator.set_errors(ErrorMode::Paused);
        let without = propagator.evaluate(world, &[0.4])?;
        propagator.set_errors(ErrorMode::On);
        let with = propagator.evaluate(world, &[0.4])?;
        assert_eq!((without.value, &without.gradient, without.errors), (with.value, &with.gradient, None));
        assert_eq!(untimed(vec![propagator.recorded().get(world, 1)?]), untimed(vec![with.clone()]));
        let limits = propagator.recorded().get(world, 0)?.errors.unwrap();
        assert_eq!((limits.value, limits.gradient[0]), (with.value + 1.0, 1.0 - with.gradient[0]));
        assert!(with.errors.unwrap().value < 1e-12 && limits.accuracy == Accuracy::Unknown);
        Ok(())
    })
    .unwrap();
}

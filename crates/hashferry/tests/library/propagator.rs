//! The propagator with an algebra of its own, held against values that are known in closed form.

use hashferry::{Algebra, Angle, BLOCK_TERMS, CircuitWriter, Evaluation, Gate, Propagator, Result, local};

const THETA: Angle = Angle::Parameter { index: 0, scale: 1.0 };

/// Every gate turns about X on the qubit whose X is bit 0, and whose Z is bit 1. Keys without bit 0 have a worth.
#[derive(Clone, Copy)]
struct Qubit {
    worth: f64,
    block_terms: usize,
    keeps_partners: bool,
}

const QUBIT: Qubit = Qubit { worth: 1.0, block_terms: BLOCK_TERMS, keeps_partners: true };

impl Algebra for Qubit {
    fn signs(&mut self, _: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        is_negative.iter_mut().zip(keys).for_each(|(is_negative, key)| *is_negative = key & 1 == 1);
        Ok(())
    }

    fn keep(&mut self, _: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(self.keeps_partners);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = if key & 1 == 0 { self.worth } else { 0.0 });
        Ok(())
    }

    fn block_terms(&self) -> usize {
        self.block_terms
    }
}

/// The terms are Z, each with its own further bits, and their coefficients.
fn circuit(terms: &[(u64, f64)], angles: &[Angle]) -> Result<hashferry::Circuit> {
    let mut circuit = CircuitWriter::new(1, 1);
    terms.iter().try_for_each(|&(rest, coefficient)| circuit.term_of_words(&[rest << 2 | 2], coefficient))?;
    angles.iter().try_for_each(|&angle| circuit.gate(&Gate { shift: vec![0], test: vec![1], angle }))?;
    Ok(circuit.finish())
}

fn evaluate(processes: u32, qubit: Qubit, terms: &[(u64, f64)], angles: &[Angle], at: f64) -> Evaluation {
    let found = local::run(processes, |world| {
        Propagator::new(world, circuit(terms, angles)?, qubit, &[at], None)?.evaluate(world, &[at])
    });
    found.unwrap().remove(0)
}

#[track_caller]
fn assert_near(found: f64, right: f64, share: f64) {
    assert!((found - right).abs() <= share * right.abs(), "{found:e} is not {right:e}");
}

#[test]
fn a_sum_of_many_like_terms_is_right_to_the_last_digits() {
    let terms = Vec::from_iter((0..300_000).map(|rest| (rest, 0.1)));
    let found = evaluate(1, QUBIT, &terms, &[THETA], 0.4);
    assert_near(found.value, 30_000.0 * 0.4f64.cos(), 1e-15);
    assert_near(found.gradient[0], -30_000.0 * 0.4f64.sin(), 1e-13);
}

#[test]
fn a_high_power_of_a_cosine_is_right_to_the_last_digits() {
    let (gates, angle) = (200_000, 0.003f64);
    let found = evaluate(2, Qubit { keeps_partners: false, ..QUBIT }, &[(0, 1.0)], &vec![THETA; gates], angle);
    let power = angle.cos().powf(gates as f64);
    assert_near(found.value, power, 1e-14);
    assert_near(found.gradient[0], -(gates as f64) * angle.tan() * power, 1e-14);
}

/// Pauli strings under rotations about X and about ZZ. Each qubit has an X bit and then a Z bit, and a word has 32 qubits.
struct Ising {
    words: usize,
}

impl Algebra for Ising {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        for (is_negative, key) in is_negative.iter_mut().zip(keys.chunks(self.words)) {
            let ys =
                key.iter().zip(shift).map(|(key, shift)| (key & key >> 1 & (shift | shift >> 1) & X_BITS).count_ones());
            *is_negative = ys.sum::<u32>() == 1;
        }
        Ok(())
    }

    fn keep(&mut self, _: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(true);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        for (worth, key) in worths.iter_mut().zip(keys.chunks(self.words)) {
            *worth = key.iter().all(|word| word & X_BITS == 0).into();
        }
        Ok(())
    }
}

const X_BITS: u64 = 0x5555_5555_5555_5555;

/// Twelve steps on a grid of 16 by 16, whose gates use the first 1,000 parameters.
fn grid(parameters: usize) -> Result<hashferry::Circuit> {
    let mut circuit = CircuitWriter::new(8, parameters);
    for qubit in [37, 90, 133, 201] {
        circuit.term_of_words(
            &std::array::from_fn::<_, 8, _>(|word| u64::from(word == qubit / 32) << (2 * qubit % 64 + 1)),
            1.0,
        )?;
    }
    let bonds = (0..256).filter(|a| a % 16 < 15).map(|a| [a, a + 1]).chain((0..240).map(|a| [a, a + 16]));
    let couplings = bonds.map(|[a, b]| (vec![2 * a + 1, 2 * b + 1], vec![2 * a, 2 * b]));
    let step = couplings.chain((0..256).map(|qubit| (vec![2 * qubit], vec![2 * qubit + 1])));
    for ((shift, test), number) in step.cycle().zip(0..12 * 736) {
        circuit.gate(&Gate { shift, test, angle: Angle::Parameter { index: number % 1000, scale: 1.0 } })?;
    }
    Ok(circuit.finish())
}

#[test]
fn idle_parameters_change_no_slope_of_a_deep_lattice() {
    let [short, long] = [1000, 8193].map(|parameters| {
        let point = Vec::from_iter((0..parameters).map(|index| 0.1 + (index * index % 41) as f64 / 100.0));
        let found = local::run(2, |world| {
            let mut propagator = Propagator::new(world, grid(parameters)?, Ising { words: 8 }, &point, Some(1e-2))?;
            propagator.set_errors(hashferry::ErrorMode::Off);
            propagator.evaluate(world, &point)
        });
        found.unwrap().remove(0).gradient
    });
    assert!(short.iter().filter(|slope| slope.abs() > 1e-3).count() > 100);
    assert_eq!(short.iter().zip(&long).filter(|(short, long)| (*short - *long).abs() < 1e-12).count(), short.len());
}

#[test]
fn an_answer_that_is_not_finite_has_an_unknown_accuracy() {
    let found = local::run(1, |world| {
        let qubit = Qubit { worth: f64::NAN, ..QUBIT };
        let mut propagator = Propagator::new(world, circuit(&[(0, 1.0)], &[THETA])?, qubit, &[0.3], None)?;
        let replayed = propagator.evaluate(world, &[0.3])?.errors.unwrap();
        let afresh = propagator.propagate(world, &[0.3], &[], |_, _| Ok(Vec::new()))?.errors.unwrap();
        Ok((replayed.value, [replayed.accuracy, afresh.accuracy]))
    });
    assert_eq!(found.unwrap(), [(f64::MAX, [hashferry::Accuracy::Unknown; 2])]);
}

#[test]
fn worths_of_any_size_keep_the_gradient() {
    for (worth, coefficient) in [(1e-80, 1.0), (1e-300, 1e300), (1e308, 1e-300), (1e-310, 1e10)] {
        let found = evaluate(3, Qubit { worth, ..QUBIT }, &[(0, coefficient)], &[THETA; 8], 0.05);
        assert_near(found.value, worth * coefficient * 0.4f64.cos(), 1e-14);
        assert_near(found.gradient[0], worth * coefficient * -8.0 * 0.4f64.sin(), 1e-14);
    }
}

#[test]
fn any_block_size_gives_the_value() {
    for block_terms in [0, 1, 1 << 44, usize::MAX] {
        let found = evaluate(2, Qubit { block_terms, ..QUBIT }, &[(0, 1.0), (1, 2.0)], &[THETA; 2], 0.2);
        assert_near(found.value, 3.0 * 0.4f64.cos(), 1e-15);
    }
}

/// With a largest coefficient of 0.1 the floor is 0.02, and the gate is small. With 1 it would be 0.014.
#[test]
fn the_default_slope_floor_goes_by_terms_that_are_added_up() {
    let pairs = |terms: &[(u64, f64)]| {
        let build = |world: &mut _| {
            Propagator::new(world, circuit(terms, &[THETA])?, QUBIT, &[0.015], Some(5e-5))?.summary(world)
        };
        local::run(2, build).unwrap()[0].pairs
    };
    assert_eq!(pairs(&[(0, 0.1), (1, 0.003)]), 2);
    assert_eq!(pairs(&[(0, 1.0), (1, 0.003), (0, -0.9)]), 2);
    assert_eq!(pairs(&[(0, 1.0), (1, 0.003)]), 1);
}

#[test]
fn ranks_that_differ_in_a_point_or_a_circuit_are_refused() {
    for (differing, is_afresh) in [(0, false), (1, false), (2, false), (0, true), (2, true)] {
        let outcome = local::run(2, |world| {
            let mut numbers = [0.5; 3];
            numbers[differing] += f64::from(world.rank());
            let [coefficient, built_at, at] = numbers;
            let circuit = circuit(&[(0, coefficient)], &[THETA])?;
            let mut propagator = Propagator::new(world, circuit, QUBIT, &[built_at], None)?;
            match is_afresh {
                true => propagator.propagate(world, &[at], &[], |_, _| Ok(Vec::new())).map(drop),
                false => propagator.evaluate(world, &[at]).map(drop),
            }
        });
        assert!(outcome.is_err_and(|error| error.to_string().contains("differ")), "{differing} {is_afresh}");
    }
}

#[test]
fn a_grown_circuit_keeps_its_count_of_term_values() {
    let outcome = local::run(1, |world| {
        let mut wider = CircuitWriter::new(1, 1);
        wider.term(&[1], 1.0)?;
        wider.term_value(&[1], 1.0)?;
        Propagator::new(world, circuit(&[(0, 1.0)], &[THETA])?, QUBIT, &[0.5], None)?.grow(world, wider.finish())
    });
    assert!(outcome.unwrap_err().to_string().contains("the values of 0 terms"));
}

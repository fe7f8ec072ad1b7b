//! Whole builds that cross the limits at which rows change their form.

use hashferry_core::{Result, World, local};

use super::row::{Form, SHORT_VISIT_BITS};
use crate::{Algebra, Angle, CircuitWriter, Gate, Phase, Propagator};

const TURNED_BITS: u32 = 14;

/// Each gate turns one bit of every key by itself. Only the key with all of those has a worth.
struct Bits {
    words: usize,
}

impl Algebra for Bits {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        for (sign, key) in is_negative.iter_mut().zip(keys.chunks(self.words)) {
            *sign = key.iter().zip(shift).any(|(word, shift)| word & shift != 0);
        }
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        for (worth, key) in worths.iter_mut().zip(keys.chunks(self.words)) {
            *worth = f64::from(key.iter().map(|word| word.count_ones()).sum::<u32>() == 1 + TURNED_BITS);
        }
        Ok(())
    }
}

#[test]
fn a_build_whose_visits_outgrow_their_bytes_keeps_every_link() {
    const { assert!(TURNED_BITS > SHORT_VISIT_BITS) };
    for (words, processes, first_angle) in [(1, 1, 0.5), (13, 3, 0.5), (20, 2, 1e-5)] {
        let solve = |world: &mut World| {
            let mut circuit = CircuitWriter::new(words, 2);
            circuit.term(&[0], 1.0)?;
            for gate in 0..2 * TURNED_BITS {
                let shift = vec![1 + gate % TURNED_BITS * 4 * words as u32];
                let angle = Angle::Parameter { index: gate / TURNED_BITS, scale: 1.0 };
                circuit.gate(&Gate { shift, test: vec![0], angle })?;
            }
            let mut propagator =
                Propagator::new(world, circuit.finish(), Bits { words }, &[first_angle, 0.7], Some(1e-200))?;
            let mut are_short = Vec::new();
            while !propagator.is_built() {
                propagator.step(world)?;
                let Phase::Building(build) = &propagator.state.phase else { continue };
                are_short.push(build.terms.form().has(Form::SHORT_VISIT));
            }
            are_short.dedup();
            propagator.state.progress.build = propagator.digest();
            propagator.set_errors(crate::ErrorMode::Off);
            Ok((are_short, propagator.evaluate(world, &[0.6, 0.8])?.value))
        };
        let (are_short, value) = local::run(processes, solve).unwrap().remove(0);
        assert!((value - 1.4f64.sin().powi(TURNED_BITS as i32)).abs() < 1e-13, "{value} for {words} words");
        assert_eq!(are_short, [true, false]);
    }
}

#[test]
fn a_build_whose_visits_pass_five_bytes_keeps_the_links_of_rows_and_zeros() {
    const PROCESSES: u32 = 260;
    let solve = |processes, least_visit| {
        let run = |world: &mut World| {
            let mut circuit = CircuitWriter::new(1, 2);
            circuit.term(&[0], 1.0)?;
            for bit in (0..4 * TURNED_BITS).map(|gate| gate % TURNED_BITS) {
                let angle = Angle::Parameter { index: u32::from(bit >= 11), scale: 1.0 };
                // The gates that do not act end the stage.
                for test in std::iter::once(0).chain([63; 9]) {
                    circuit.gate(&Gate { shift: vec![1 + bit], test: vec![test], angle })?;
                }
            }
            let angles = [std::f64::consts::FRAC_PI_4, std::f64::consts::FRAC_PI_2];
            let mut propagator = Propagator::new(world, circuit.finish(), Bits { words: 1 }, &angles, Some(5e-3))?;
            propagator.number_visits_from(least_visit);
            let (mut visit_bytes, mut filed_visit) = (0, 0);
            while !propagator.is_built() {
                propagator.step(world)?;
                let Phase::Building(build) = &mut propagator.state.phase else { continue };
                visit_bytes = build.terms.form().visit_bytes();
                filed_visit = build.mail.zeros.filings().fold(filed_visit, |most, filing| filing.visit().max(most));
            }
            propagator.state.progress.build = propagator.digest();
            propagator.set_errors(crate::ErrorMode::Off);
            Ok((propagator.evaluate(world, &[0.4, 0.45])?.value, visit_bytes, filed_visit))
        };
        local::run(processes, run)
    };
    let (expected, ..) = solve(2, 0).unwrap()[0];
    let ranks = solve(PROCESSES, ((1 << 40) / u64::from(PROCESSES) - 2) as u32).unwrap();
    let (value, visit_bytes, _) = ranks[0];
    assert!((value / expected - 1.0).abs() < 1e-11, "{value} for {expected}");
    assert_eq!(visit_bytes, 6);
    assert!(ranks.iter().any(|&(.., filed_visit)| filed_visit >> 40 != 0));
}

/// Few terms ask, but every class has one that does.
#[test]
fn a_filter_that_holds_back_nothing_is_soon_left_out() {
    let solve = |world: &mut World| {
        let mut circuit = CircuitWriter::new(1, 0);
        circuit.term(&[0], 1.0)?;
        for gate in 0..400 {
            let angle = Angle::Fixed(if gate < 10 { 0.6 } else { 0.001 });
            circuit.gate(&Gate { shift: vec![1 + gate % 10], test: vec![0], angle })?;
        }
        let (mut propagator, mut has_waited) =
            (Propagator::new(world, circuit.finish(), Bits { words: 1 }, &[], Some(5e-5))?, false);
        while !propagator.is_built() {
            propagator.step(world)?;
            has_waited |= matches!(&propagator.state.phase, Phase::Building(build) if build.backoff.is_waiting());
        }
        Ok(has_waited)
    };
    assert_eq!(local::run(2, solve).unwrap(), [true; 2]);
}

/// All 16,384 terms are one class under any 14 gates in a row.
#[test]
fn a_deep_and_narrow_build_has_long_stages_on_one_rank_and_small_classes_on_several() {
    let solve = |world: &mut World| {
        let mut circuit = CircuitWriter::new(1, 0);
        circuit.term(&[0], 1.0)?;
        for gate in 0..1500 {
            circuit.gate(&Gate { shift: vec![1 + gate % TURNED_BITS], test: vec![0], angle: Angle::Fixed(0.5) })?;
        }
        let mut propagator = Propagator::new(world, circuit.finish(), Bits { words: 1 }, &[], Some(1e-9))?;
        loop {
            propagator.step(world)?;
            if let Phase::Building(build) = &propagator.state.phase
                && build.gates_done() > 1400
            {
                return Ok(build.record.last().gates().len());
            }
        }
    };
    assert_eq!([1, 8].map(|processes| local::run(processes, solve).unwrap()[0]), [64, 10]);
}

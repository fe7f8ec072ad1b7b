//! The errors of the terms' values. See `journal/term-values.md`.
//!
//! What the observable as a whole has lost says nothing of them, since its terms can cancel. So each has a probe of its own.

use hashferry_core::{Result, World};
use hashferry_probe::{Allowance, Course, TermProbe};

use super::verdict::{LARGE_GAP, TermDoubts};
use super::{Norms, finite};
use crate::{Algebra, Phase, Point, Propagator};

/// The terms that the ranks probe between two reductions.
const TOGETHER: usize = 512;

const ONE_TERM: Norms = Norms { one: 1.0, two: 1.0, largest: 1.0, constant: 0.0 };

impl<A: Algebra> Propagator<A> {
    /// Writes them for one of a pass's points, and returns what they show. All ranks must call it.
    pub(super) fn judge_terms(
        &mut self,
        world: &mut World,
        (number, point): (usize, &Point<'_>),
        allowance: Option<Allowance>,
    ) -> Result<TermDoubts> {
        let Phase::Ready(plan, pass) = &mut self.state.phase else { unreachable!("it was built") };
        let (circuit, bounds, results) = (&self.circuit, self.estimator.bounds(), &mut pass.results);
        let (gain, rounding) = (circuit.gain(point)?, ONE_TERM.rounding(circuit.turning(point)?, 0.0));
        let worth = if self.algebra.is_bounded() { 1.0 } else { (2.0 * plan.worth_unit).max(1.0) };
        // An observable that is 0 has an exact value under any cut-off, but its terms do not.
        let findings = self.state.findings;
        let is_exact = findings.is_exact && !findings.has_refused && !self.threshold.has_cut_off();
        let min_coefficient = if self.estimator.terms.is_some() { 0.0 } else { self.threshold.least() };
        let course = Course { circuit, point, norms: bounds.norms, directions: None, min_coefficient };
        let mut probe = allowance.map_or(Ok(None), |allowance| TermProbe::new(world, course, allowance))?;

        // For each term: its probe's value, and what that may be off by.
        let (mut seen, mut places, mut doubts) = (Vec::<[f64; 2]>::new(), results.terms(), TermDoubts::default());
        circuit.each_term_value(&mut |key, sign| {
            let is_own = (places.start + seen.len() as u64) % u64::from(world.size()) == u64::from(world.rank());
            seen.push(match &mut probe {
                Some(probe) if is_own => probe.run(course, key, &mut self.algebra)?.map_or([0.0, f64::MAX], |own| {
                    [sign * own.value, worth.max(own.largest_worth) * (own.left_out + 4.0 * rounding)]
                }),
                Some(_) => [0.0; 2],
                None => [0.0, f64::MAX],
            });
            let some = places.start..places.start + seen.len() as u64;
            if seen.len() < TOGETHER && some.end < places.end {
                return Ok(());
            }
            if probe.is_some() {
                world.all_reduce(seen.as_flattened_mut(), |a, b| a + b)?;
            }
            let mut errors = results.slopes(world, number, &some)?;
            for (value, [probed, doubt]) in errors.iter_mut().zip(seen.drain(..)) {
                let error = if is_exact { gain * worth * rounding } else { (*value - probed).abs() + gain * doubt };
                let error = if value.is_finite() { finite(error) } else { f64::MAX };
                doubts.is_any_void |= error >= bounds.limits(1.0).of_term(*value);
                doubts.is_any_off |= !is_exact && (*value - probed).abs() > worth * LARGE_GAP + gain * doubt;
                *value = error.min(bounds.limits(gain).of_term(*value));
            }
            results.errors.set_slopes(number, some.start, &errors);
            places.start = some.end;
            Ok(())
        })?;
        Ok(doubts)
    }
}

//! The slope floor: its default, and its part in a build's name.

use super::first_order::FirstOrder;
use crate::Result;
use crate::error::require;
use crate::propagator::limits::STAGE_GATES;
use crate::propagator::{Algebra, Circuit, Phase, Point, Propagator, build_digest};

/// Within these bounds of the default, slopes still sharpen with a fine cut-off, and a coarse one leaves ordinary angles alone.
const LEAST_DEFAULT_FLOOR: f64 = 1e-3;
const MOST_USUAL_FLOOR: f64 = 0.02;

/// A very coarse cut-off takes a floor of so many times itself, or a slope could lack a path of over a tenth of the
/// largest coefficient.
const FLOOR_PER_CUT_OFF: f64 = 10.0;
const MOST_DEFAULT_FLOOR: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SlopeFloor {
    given: Option<f64>,
    default: f64,
    /// Whether some gate is small by either.
    matters: bool,
}

impl SlopeFloor {
    pub fn value(self) -> f64 {
        self.given.unwrap_or(self.default)
    }

    /// The floor, if it is part of a build's name.
    pub fn name(self) -> Option<f64> {
        self.matters.then(|| self.value())
    }
}

impl<A: Algebra> Propagator<A> {
    /// Gives a gate with a parameter, if its sine is smaller in size than `floor`, the pairs that its slope needs.
    ///
    /// That slope then lacks only paths that would each add less than `min_coefficient / floor` to it. With 0, only
    /// coefficients ask for pairs. The default is `2 sqrt(min_coefficient / c)`, held between 0.001 and 0.02, where `c`
    /// is the size of the observable's largest coefficient but for its constant. A very coarse cut-off takes
    /// `10 min_coefficient / c` if that is more, up to 0.1.
    ///
    /// `None` goes back to the default. Another floor may take a new build. All ranks must do the same.
    pub fn set_slope_floor(&mut self, floor: impl Into<Option<f64>>) -> Result<()> {
        let floor = floor.into();
        require!(floor.is_none_or(|floor| floor >= 0.0), "slope_floor must not be negative");
        // No sine is larger than 1, and -0 must name a build as 0 does.
        self.threshold.slope_floor.given = floor.map(|floor| floor.abs().min(1.0));
        self.name_build()
    }

    /// Must follow each change of the point, the circuit or the floor.
    pub(in crate::propagator) fn name_build(&mut self) -> Result<()> {
        if self.threshold.only_marks() {
            return Ok(());
        }
        let default = default_floor(&self.circuit, self.threshold.least())?;
        let given = self.threshold.slope_floor.given;
        let matters = has_small_gate(&self.circuit, &self.point, given.unwrap_or(0.0).max(default))?;
        self.threshold.slope_floor = SlopeFloor { given, default, matters };

        // A released build that has all its pairs stays in use, so that its counts and its answers go together.
        let has_pairs = self.state.progress.summary.is_some() && !matches!(self.state.phase, Phase::Building(_));
        if has_pairs && self.state.progress.build == self.released_digest() {
            self.state.progress.build = self.digest();
        }
        Ok(())
    }

    /// What release 752b25e, which had no floor, called this build. Only the default floor takes over its work.
    pub(in crate::propagator) fn released_digest(&self) -> u64 {
        let mut threshold = self.threshold;
        threshold.slope_floor.matters &= threshold.slope_floor.given.is_some();
        build_digest(&self.circuit, threshold, &self.point)
    }
}

/// Whether a key is that of the observable's constant, on which no gate acts.
pub fn is_constant(key: &[u64]) -> bool {
    key.iter().all(|&word| word == 0)
}

/// A slope `s` is worth about `s² / 2c` to an optimiser, so one that the root leaves out is worth less than the cut-off.
fn default_floor(circuit: &Circuit, min_coefficient: f64) -> Result<f64> {
    let mut largest = f64::MIN_POSITIVE;
    circuit.each_term(|key, coefficient| {
        if !is_constant(key) {
            largest = largest.max(coefficient.abs());
        }
        Ok(())
    })?;
    let share = min_coefficient / largest;
    let usual = (2.0 * share.sqrt()).clamp(LEAST_DEFAULT_FLOOR, MOST_USUAL_FLOOR);
    Ok((FLOOR_PER_CUT_OFF * share).clamp(usual, MOST_DEFAULT_FLOOR))
}

fn has_small_gate(circuit: &Circuit, point: &Point<'_>, floor: f64) -> Result<bool> {
    for first in (0..circuit.gate_count()).step_by(STAGE_GATES) {
        let angles = circuit.angles(first..circuit.gate_count().min(first + STAGE_GATES))?;
        let (mut angles, radians) = (angles.into_iter(), point.radians());
        if angles.any(|angle| FirstOrder::of_gate(angle, libm::sin(radians(angle)), floor).size() != 0.0) {
            return Ok(true);
        }
    }
    Ok(false)
}

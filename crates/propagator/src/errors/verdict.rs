//! Turns what is known of an evaluation into its errors.

use hashferry_core::{Result, World};
use hashferry_probe::{Directions, Limits, Sighting};

use super::coincidences::has_coincidence;
use super::{Accuracy, Bounds, Errors, Findings, MOST_LEFT_OUT, finite};
use crate::dealt::pieces;
use crate::{Circuit, Evaluations, Point};

/// Where parameters share directions, many derivatives may cancel by chance. So all that was lost counts at least so often,
/// and the largest single loss, for which chance does not average out, so many times more.
const CANCELLING: [f64; 2] = [2.0, 8.0];

/// Derivatives have single precision. They round at each gate, and in sums of up to so many.
const LONGEST_SUM: usize = 4096;

/// A gap to the probe is taken to be real once it is this share of the probe's own error, which is seldom approached.
const CLEAR_GAP: f64 = 0.25;

/// A value whose error is this share of the observable's 1-norm says little.
const VAGUE: f64 = 0.1;

/// A real gap of this share is news, however coarse the build is.
pub const LARGE_GAP: f64 = 0.02;

/// A smaller one never is.
const LEAST_GAP: f64 = 1e-6;

const UNKNOWN: (f64, Accuracy) = (f64::MAX, Accuracy::Unknown);

#[derive(Clone, Copy)]
pub enum Evidence<'a> {
    Exact,
    Probe(&'a Sighting, &'a Directions),
    Nothing,
}

/// What the errors of the terms' values show.
#[derive(Clone, Copy, Default)]
pub struct TermDoubts {
    /// An error says nothing.
    pub is_any_void: bool,
    /// A value is surely far off, as where the terms of a conserved sum cancel.
    pub is_any_off: bool,
}

pub struct Verdict<'a> {
    pub circuit: &'a Circuit,
    pub point: &'a Point<'a>,
    pub built_at: &'a Point<'a>,
    pub bounds: &'a Bounds,
    pub findings: Findings,
    pub is_at_build: bool,
    /// Whether an angle has moved or a rate has fallen, so that terms may have grown.
    pub has_moved: bool,
    pub min_coefficient: f64,
    pub largest_worth: f64,
    pub of_terms: TermDoubts,
    pub evidence: Evidence<'a>,
}

impl Verdict<'_> {
    /// Writes the errors of the slopes of a pass's point, and returns the rest. All ranks must call it.
    pub fn give(&self, world: &mut World, pass: &mut Evaluations, number: usize) -> Result<Errors> {
        // Negative rates may enlarge whatever was lost or rounded.
        let gain = self.circuit.gain(self.point)?;
        Self { largest_worth: finite(self.largest_worth * gain), ..*self }.give_with(world, (pass, number), gain)
    }

    fn give_with(&self, world: &mut World, (pass, number): (&mut Evaluations, usize), gain: f64) -> Result<Errors> {
        let (value, limits) = (pass.value(world, number)?, self.bounds.limits(gain));
        let at_build = self.findings.left_out.filter(|_| self.is_at_build).map(|size| self.largest_worth * size);
        let is_unknown = matches!(self.evidence, Evidence::Nothing) && at_build.is_none();
        let turning = if is_unknown { 0.0 } else { self.circuit.turning(self.point)? };
        let rounding = self.largest_worth * self.bounds.norms.rounding(turning, value);
        let found = match self.evidence {
            Evidence::Exact => {
                self.set_slopes(world, (pass, number, limits), |_, _, scales| scales * rounding)?;
                (rounding, Accuracy::Exact)
            }
            // The probe rounds too, and takes an angle within twice that of a quarter turn for one.
            Evidence::Probe(seen, directions) => {
                self.compare(world, (pass, number, limits), [value, 4.0 * rounding], seen, directions)?
            }
            Evidence::Nothing => {
                self.set_slopes(world, (pass, number, limits), |_, _, _| f64::MAX).map(|()| UNKNOWN)?
            }
        };
        let (error, accuracy) = match (found, at_build) {
            // The build's own bound says nothing of slopes.
            ((_, Accuracy::Unknown), Some(bound)) if pass.parameters() == 0 => {
                (bound + 4.0 * rounding, Accuracy::Estimated)
            }
            ((error, accuracy), Some(bound)) => (error.min(bound + 4.0 * rounding), accuracy),
            (found, None) => found,
        };
        let is_swamped = gain > 1.0 && error >= self.bounds.limits(1.0).of_value(value);
        let is_void = !pass.is_finite(world, number)? || is_swamped || self.of_terms.is_any_void;
        let error = if value.is_finite() { error.min(limits.of_value(value)) } else { f64::MAX };
        Ok(Errors::of_value(error, self.findings.kept, accuracy.settled(self.findings.kept, is_void)))
    }

    /// Each error is the gap to the probe's answer, and what that may be off by.
    fn compare(
        &self,
        world: &mut World,
        place: (&mut Evaluations, usize, Limits),
        [value, rounding]: [f64; 2],
        seen: &Sighting,
        directions: &Directions,
    ) -> Result<(f64, Accuracy)> {
        let (norms, losses) = (self.bounds.norms, seen.losses);
        let [unit, most] = [norms.largest, norms.one].map(|norm| self.largest_worth * norm);
        let (value_doubt, [expected, expected_of_slope]) = (unit * seen.left_out + rounding, self.expected_gaps());
        let gap = (value - norms.constant * seen.constant_worth - norms.largest * seen.value).abs();
        let mut is_off = self.of_terms.is_any_off || gap > expected + CLEAR_GAP * value_doubt;
        let (mut has_unknown_slope, mut may_hide_gap) = (false, false);

        let all_directions = losses.tangents.iter().map(|size| size * size).sum::<f64>().sqrt();
        let cancelling = CANCELLING[0].max(directions.most_cancelling());
        let shared = cancelling * all_directions + CANCELLING[1] * losses.largest_tangent.sqrt();
        let margin = 1.0 + f64::from(f32::EPSILON) * (self.circuit.gate_count() + LONGEST_SUM) as f64;
        self.set_slopes(world, place, |parameter, gap, scales| {
            let tangents = if directions.are_shared() { shared } else { losses.tangents[parameter as usize] };
            let depth = directions.depth(parameter);
            // A lost term may spread until every gate of the parameter turns it, as in a GHZ state.
            let doubt = unit * (depth * margin * tangents + scales * losses.coefficients) + scales * rounding;
            has_unknown_slope |= doubt > MOST_LEFT_OUT * scales * most;
            may_hide_gap |= doubt > LARGE_GAP * depth * unit;
            is_off |= gap > depth * expected_of_slope + CLEAR_GAP * doubt;
            gap + doubt
        })?;
        // Where terms cancel, a slope is to be doubted unless the probe is fine enough to show it right.
        if may_hide_gap && !(is_off || has_unknown_slope) && self.min_coefficient > 0.0 {
            has_unknown_slope = has_coincidence(world, self.circuit, self.built_at)?;
        }
        let error = gap + value_doubt;
        Ok(match is_off || (self.has_moved && error > VAGUE * most) {
            true => (error, Accuracy::Strayed),
            false if has_unknown_slope => (error, Accuracy::Unknown),
            false => (error, Accuracy::Estimated),
        })
    }

    /// The gaps that the truncation leads one to expect: of the value, and of a slope for each unit of its depth.
    fn expected_gaps(&self) -> [f64; 2] {
        let norms = self.bounds.norms;
        let dropped = norms.two * (1.0 - self.findings.kept.unwrap_or(1.0)).sqrt();
        let usual = norms.one * (dropped.max(10.0 * self.min_coefficient) / norms.one).clamp(LEAST_GAP, LARGE_GAP);
        // At the build's own angles the value has the pairs that it needs, but a slope lacks those of terms that cancel.
        let of_value = if self.has_moved { usual } else { norms.one * LARGE_GAP };
        let of_slope = usual.max(norms.largest * (self.min_coefficient / norms.largest).sqrt());
        [of_value, of_slope].map(|gap| self.largest_worth * gap)
    }

    /// `error` is given a parameter, its slope's gap to the probe's, and the sum of its scales.
    fn set_slopes(
        &self,
        world: &mut World,
        (pass, number, limits): (&mut Evaluations, usize, Limits),
        mut error: impl FnMut(u64, f64, f64) -> f64,
    ) -> Result<()> {
        for some in pieces(0..pass.parameters() as u64) {
            let (mut numbers, scales) = (pass.slopes(world, number, &some)?, self.bounds.scales(world, some.clone())?);
            let probed = match self.evidence {
                Evidence::Probe(seen, _) => seen.gradient.read(world, some.clone())?,
                _ => vec![0.0; numbers.len()],
            };
            for (((slope, scales), probed), parameter) in numbers.iter_mut().zip(scales).zip(probed).zip(some.clone()) {
                let gap = (*slope - self.bounds.norms.largest * probed).abs();
                let error = error(parameter, gap, scales).min(limits.of_slope(*slope, scales));
                *slope = if slope.is_finite() { error } else { f64::MAX };
            }
            pass.errors.set_slopes(number, some.start, &numbers);
        }
        Ok(())
    }
}

//! Turns what is known of an evaluation into its errors.

use super::probe::{Directions, Sighting, Sums};
use super::{Accuracy, Bounds, Errors, LEAST_KEPT, MOST_DOUBT};
use crate::propagator::dealt::pieces;
use crate::propagator::{Circuit, Evaluations, Point};
use crate::{Result, World};

/// Where parameters share directions, their derivatives may cancel by chance. Over many terms that averages out, and
/// the largest single loss counts so many times more for when it does not.
const CANCELLING: f64 = 4.0;

/// The terms that are kept give a value of at most the observable's 1-norm. For their size, the lost ones are taken to
/// give so many times that.
const IN_PHASE: f64 = 1.0;

/// A gap to the probe is taken to be real once it is this share of the probe's own error, which is far too cautious.
const CLEAR_GAP: f64 = 0.25;

/// A value whose error is this share of the observable's 1-norm says little.
const VAGUE: f64 = 0.1;

/// A real gap of this share is news, however coarse the build is.
const LARGE_GAP: f64 = 0.02;

pub enum Evidence<'a> {
    Exact,
    Probe(&'a Sighting, &'a Directions),
    Nothing,
}

pub struct Verdict<'a> {
    pub circuit: &'a Circuit,
    pub point: &'a Point<'a>,
    pub bounds: &'a Bounds,
    pub kept: Option<f64>,
    pub is_at_build: bool,
    pub min_coefficient: f64,
    pub largest_worth: f64,
    pub evidence: Evidence<'a>,
}

/// The angles at a point.
struct Angles {
    turning: f64,
    /// The sum of the sizes of the sines from `2^-k` down to half of that, at the place `k`.
    sines: [f64; 64],
    squares: f64,
}

impl Angles {
    fn of(circuit: &Circuit, point: &Point<'_>) -> Result<Self> {
        let (mut angles, mut last) = (Self { turning: 0.0, sines: [0.0; 64], squares: 0.0 }, (0.0, 0.0));
        circuit.each_radians(point, |radians| {
            if radians != last.0 {
                last = (radians, libm::sin(radians).abs());
            }
            angles.turning += 1.0 + radians.abs();
            angles.sines[(-1 - libm::ilogb(last.1).clamp(-64, -1)) as usize] += last.1;
            angles.squares += last.1 * last.1;
        })?;
        Ok(angles)
    }

    /// How many typical gates it takes to turn by a radian.
    fn steps(&self) -> f64 {
        (self.sines.iter().sum::<f64>() / self.squares).max(1.0)
    }

    /// The most that the sum of `|sin| x²` over unpaired terms can be, if that of `sin² x²` is this share of the squared norm.
    fn most_unpaired(&self, lost: f64) -> f64 {
        let (mut least, mut smaller) = (f64::INFINITY, self.sines[63]);
        for place in (0..63).rev() {
            least = least.min(smaller + libm::scalbn(lost, place as i32 + 1));
            smaller += self.sines[place];
        }
        least
    }
}

impl Verdict<'_> {
    /// Writes the errors of the slopes of a pass's point, and returns the rest. All ranks must call it.
    pub fn give(&self, world: &mut World, pass: &mut Evaluations, number: usize) -> Result<Errors> {
        let (value, norms) = (pass.value(world, number)?, self.bounds.norms);
        let known = match self.evidence {
            Evidence::Exact => {
                let rounding = self.largest_worth * norms.rounding(self.circuit.turning(self.point)?, value);
                self.set_slopes(world, (pass, number), |_, _, scales| scales * rounding)?;
                Some((rounding, Accuracy::Exact))
            }
            Evidence::Probe(seen, directions) => self.compare(world, (pass, number), value, seen, directions)?,
            Evidence::Nothing => {
                self.set_slopes(world, (pass, number), |_, _, _| f64::MAX)?;
                let is_known = self.is_at_build && self.kept.is_some_and(|kept| kept >= LEAST_KEPT);
                let angles = is_known.then(|| Angles::of(self.circuit, self.point)).transpose()?;
                let error = angles.map(|angles| self.error_at_build(&angles, value));
                error.filter(|&error| self.says_something(error)).map(|error| (error, Accuracy::Estimated))
            }
        };
        let (error, accuracy) = known.unwrap_or((f64::MAX, Accuracy::Unknown));
        let value = error.min(self.bounds.value_limit(value));
        Ok(Errors { value, gradient: Vec::new(), kept: self.kept, accuracy, seconds: 0.0 })
    }

    fn says_something(&self, doubt: f64) -> bool {
        doubt < MOST_DOUBT * self.largest_worth * self.bounds.norms.one
    }

    /// A value's error at the build's own point, by what the build lost. It is often far smaller than a probe can show.
    fn error_at_build(&self, angles: &Angles, value: f64) -> f64 {
        let (norms, Some(kept)) = (self.bounds.norms, self.kept) else { return f64::MAX };
        let lost = 1.0 - kept + 4.0 * f64::EPSILON * (1.0 + angles.turning);
        let error = norms.gain() * norms.two * angles.most_unpaired(lost).sqrt();
        self.largest_worth * (error + norms.rounding(angles.turning, value))
    }

    /// Each error is the gap to the probe's answer, and what that may be off by.
    fn compare(
        &self,
        world: &mut World,
        place: (&mut Evaluations, usize),
        value: f64,
        seen: &Sighting,
        directions: &Directions,
    ) -> Result<Option<(f64, Accuracy)>> {
        let (norms, angles) = (self.bounds.norms, Angles::of(self.circuit, self.point)?);
        let unit = self.largest_worth * norms.largest;
        // The probe rounds too, and takes angles within rounding of a quarter turn for one.
        let rounding = 4.0 * self.largest_worth * norms.rounding(angles.turning, value);
        let [forward, backward] = [seen.forward, seen.backward].map(|losses| losses.squares(angles.steps()));
        // What was lost adds up as a random walk does, or else in phase, if little of what was kept can cancel.
        let in_phase = (IN_PHASE * norms.one / norms.largest / seen.sizes).min(1.0);
        let doubt = |squares: f64, sizes: f64| (norms.gain() * squares.sqrt()).max(in_phase * sizes);
        let value_doubt = unit * doubt(forward[0], seen.forward.sizes[0]).min(seen.forward.sizes[0]) + rounding;
        let doubts: Sums = std::array::from_fn(|place| {
            doubt(forward[place].max(backward[place]), seen.forward.sizes[place].max(seen.backward.sizes[place]))
        });
        let largest_tangent = seen.forward.largest_tangent.max(seen.backward.largest_tangent).sqrt();
        let all_directions = doubts[1..].iter().map(|doubt| doubt * doubt).sum::<f64>().sqrt();
        let shared = all_directions + CANCELLING * norms.gain() * largest_tangent;

        // What the build's truncation costs at its own point is no news.
        let dropped = norms.two * (1.0 - self.kept.unwrap_or(1.0)).sqrt();
        let least = if self.is_at_build { LARGE_GAP } else { 1e-6 };
        let share = (dropped.max(10.0 * self.min_coefficient) / norms.one).clamp(least, LARGE_GAP);
        let expected = self.largest_worth * norms.one * share;
        let expected_of_slope = expected.max(unit * (self.min_coefficient / norms.largest).sqrt());
        let gap = (value - norms.constant * seen.constant_worth - norms.largest * seen.value).abs();
        let mut is_off = gap > expected + CLEAR_GAP * value_doubt;
        self.set_slopes(world, place, |parameter, gap, scales| {
            let tangents = if directions.are_shared() { shared } else { doubts[1 + parameter as usize] };
            let depth = directions.depth(parameter);
            let doubt = unit * depth * (doubts[0] + tangents) + scales * rounding;
            is_off |= gap > depth * expected_of_slope + CLEAR_GAP * doubt;
            gap + doubt
        })?;
        let (error, at_build) = (gap + value_doubt, self.error_at_build(&angles, value));
        let is_vague = error > (VAGUE * self.largest_worth * norms.one).max(2.0 * at_build);
        // A probe that contradicts the build's own estimate is believed.
        let stands = self.is_at_build && at_build < error && gap <= at_build;
        Ok(if is_off {
            Some((error, Accuracy::Strayed))
        } else if stands {
            self.says_something(at_build).then_some((at_build, Accuracy::Estimated))
        } else {
            self.says_something(value_doubt)
                .then_some((error, if is_vague { Accuracy::Strayed } else { Accuracy::Estimated }))
        })
    }

    /// `error` is given a parameter, its slope's gap to the probe's, and the sum of its scales.
    fn set_slopes(
        &self,
        world: &mut World,
        (pass, number): (&mut Evaluations, usize),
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
                *slope = error(parameter, gap, scales).min(self.bounds.slope_limit(*slope, scales));
            }
            pass.errors.set_slopes(number, some.start, &numbers);
        }
        Ok(())
    }
}

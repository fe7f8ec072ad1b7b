//! The slope floor: its default, and its part in a build's name.

use hashferry_circuit::is_constant;
use hashferry_core::Result;
use hashferry_core::engine::require;

use crate::limits::STAGE_GATES;
use crate::{Algebra, Angle, Circuit, Point, Propagator};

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
    /// The least in size, of the gates that have a parameter and a scale other than 0.
    smallest_sine: f64,
    /// The largest in size, of the small gates.
    largest_scale: f64,
}

impl SlopeFloor {
    /// The same choice, for a circuit and a point.
    pub fn at(self, circuit: &Circuit, point: &Point<'_>, min_coefficient: f64) -> Result<Self> {
        let largest = circuit.largest_sum().map_or_else(|| largest_written(circuit), Ok)?;
        let floor = self.with_default_for(Some((min_coefficient, largest)));
        let (mut smallest_sine, mut largest_scale) = (f64::INFINITY, 0.0f64);
        each_varied_gate(circuit, point, |_, scale, radians| {
            let sine = libm::sin(radians).abs();
            smallest_sine = smallest_sine.min(sine);
            if sine < floor.value() {
                largest_scale = largest_scale.max(scale.abs());
            }
        })?;
        Ok(Self { smallest_sine, largest_scale, ..floor })
    }

    /// What a recorded build divides its cut-off by. A path that is cut off before it meets a small gate would add the
    /// gate's scale times its size to the slope, and no raised sine brings it back.
    pub fn divisor(self) -> f64 {
        (self.value() * self.largest_scale).max(1.0)
    }

    /// With the default for a cut-off and a largest coefficient, or else with 0.
    pub fn with_default_for(self, sizes: Option<(f64, f64)>) -> Self {
        let default = sizes.map_or(0.0, |(least, largest)| default_floor(least / largest.max(f64::MIN_POSITIVE)));
        Self { default, ..self }
    }

    pub fn is_given(self) -> bool {
        self.given.is_some()
    }

    pub fn value(self) -> f64 {
        self.given.unwrap_or(self.default)
    }

    /// The floor, if it is part of a build's name. It is if some gate is small by it, or by the default.
    pub fn name(self) -> Option<f64> {
        (self.smallest_sine < self.value().max(self.default)).then(|| self.value())
    }
}

impl<A: Algebra> Propagator<A> {
    /// Gives a gate with a parameter, if its sine is smaller in size than `floor`, the pairs that its slope needs.
    ///
    /// That slope then lacks only paths that would each add less than `min_coefficient / floor` to it. If such a gate
    /// has a scale over `1 / floor`, the build takes a cut-off that is so many times finer. With 0, only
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
}

pub fn largest_written(circuit: &Circuit) -> Result<f64> {
    let mut largest = 0.0f64;
    circuit.each_term(|key, coefficient| {
        if !is_constant(key) {
            largest = largest.max(coefficient.abs());
        }
        Ok(())
    })?;
    Ok(largest)
}

/// For a cut-off that is this share of the largest coefficient `c`. A slope `s` is worth about `s² / 2c` to an optimiser,
/// so one that the root leaves out is worth less than the cut-off.
fn default_floor(share: f64) -> f64 {
    let usual = (2.0 * share.sqrt()).clamp(LEAST_DEFAULT_FLOOR, MOST_USUAL_FLOOR);
    (FLOOR_PER_CUT_OFF * share).clamp(usual, MOST_DEFAULT_FLOOR)
}

/// Visits the parameter, the scale and the θ of each gate that has a parameter and a scale other than 0.
pub fn each_varied_gate(circuit: &Circuit, point: &Point<'_>, mut visit: impl FnMut(u32, f64, f64)) -> Result<()> {
    for first in (0..circuit.gate_count()).step_by(STAGE_GATES) {
        let radians = point.radians();
        for angle in circuit.angles(first..circuit.gate_count().min(first + STAGE_GATES))? {
            match angle {
                Angle::Parameter { index, scale } if scale != 0.0 => visit(index, scale, radians(angle)),
                _ => {}
            }
        }
    }
    Ok(())
}

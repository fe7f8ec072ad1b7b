//! The slopes of a probe through noise. See `journal/noise.md`.
//!
//! Undoing a channel divides by its factor, so whatever fails to cancel on the way back grows without bound. Parameters that
//! have a direction each need no way back, since their slopes can be read from the tangents. More parameters do, and all that is
//! left of their tangents at the start then counts as lost.

use hashferry_core::{Result, World};
use wide::f32x4;

use super::beam::Beam;
use super::directions::DIRECTIONS;
use super::{Course, Probe};

/// What the 64 gates of a window may round away of a tangent.
const ROUNDING: f32 = 32.0 * f32::EPSILON;

impl Course<'_> {
    pub(super) fn reads_slopes_from_tangents(self) -> bool {
        self.circuit.has_noise()
            && self.circuit.parameters() > 0
            && self.directions.is_some_and(|all| !all.are_shared())
    }

    pub(super) fn goes_back(self) -> bool {
        self.circuit.parameters() > 0 && !self.reads_slopes_from_tangents()
    }
}

/// Call after each window. A tangent that has cancelled within it was about as large as its coefficient.
pub fn count_rounding(Beam { table, gauge, .. }: &mut Beam) {
    let rows = table.numbers().map(|number| &table.rows[number]);
    let sizes = rows.fold(f32x4::ZERO, |sum, row| sum + f32x4::from(row.tangents).abs() + row.coefficient.abs() as f32);
    gauge.losses.add(0.0, sizes * ROUNDING, f32x4::ZERO);
}

impl Probe {
    /// `left_out` is what this rank lost on the way forward. All ranks must call it.
    pub(super) fn finish_noisy_slopes(&mut self, world: &mut World, course: Course<'_>, left_out: f64) -> Result<()> {
        let Beam { table, gauge, .. } = &mut self.beam;
        let rows = table.numbers().map(|number| &table.rows[number]);
        if course.goes_back() {
            for sizes in rows.map(|row| (f32x4::from(row.tangents) * row.adjoint as f32).abs()) {
                gauge.losses.add(0.0, sizes, sizes);
            }
            // The tangents now account for all of the way back.
            gauge.losses.coefficients = left_out;
        } else if let Some(directions) = course.directions {
            let mut slopes = [0.0; DIRECTIONS];
            rows.for_each(|row| {
                (0..DIRECTIONS).for_each(|way| slopes[way] += row.adjoint * f64::from(row.tangents[way]))
            });
            world.all_reduce(&mut slopes, |a, b| a + b)?;
            for ((own, slope), parameter) in self.gradient.own.iter_mut().zip(slopes).zip(0..) {
                *own = slope * directions.depth(parameter);
            }
        }
        // A tangent may have overflowed.
        gauge.losses.tangents = gauge.losses.tangents.map(hashferry_circuit::finite);
        Ok(())
    }
}

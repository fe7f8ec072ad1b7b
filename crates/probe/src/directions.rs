//! The four directions in which a probe differentiates its coefficients, so that it follows the terms that slopes need.
//!
//! Up to four parameters have a direction each. More share all four, with weights that keep any two well apart.

use std::f64::consts::{SQRT_2, TAU};

use hashferry_circuit::limits::WHOLE_PARAMETERS;
use hashferry_circuit::{Angle, Circuit, Gate};
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::dealt::pieces;
use wide::f32x4;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::bounds::{Bounds, speed};

pub const DIRECTIONS: usize = 4;

/// The sums by parameter and bit are hashed into so many cells. Two in one cell make errors larger, never smaller.
const CELLS: usize = 8192;

/// The share that each parameter has in each direction.
pub struct Directions {
    /// A parameter's depth is the largest sum of the sizes of its scales over gates that share a bit, or any more. Very
    /// many parameters share these.
    depths: Buffer<f64>,
    parameters: usize,
}

impl Directions {
    /// All ranks must call it.
    pub fn new(world: &mut World, circuit: &Circuit, bounds: &Bounds) -> Result<Self> {
        let parameters = circuit.parameters();
        let mut depths = Buffer::<f64>::zeroed(world.budget(), parameters.min(WHOLE_PARAMETERS))?;
        if parameters <= WHOLE_PARAMETERS {
            let mut sums = Buffer::<f64>::zeroed(world.budget(), CELLS)?;
            each_cell(circuit, |cell, _, scale| sums[cell] += scale)?;
            each_cell(circuit, |cell, parameter, _| depths[parameter] = depths[parameter].max(sums[cell]))?;
        }
        let join = if parameters <= WHOLE_PARAMETERS { f64::min } else { f64::max };
        for some in pieces(0..parameters as u64) {
            for (parameter, scales) in some.clone().zip(bounds.scales(world, some)?) {
                let depth = &mut depths[parameter as usize % WHOLE_PARAMETERS];
                *depth = join(*depth, scales);
            }
        }
        Ok(Self { depths, parameters })
    }

    /// What they take on each rank.
    pub fn bytes(parameters: usize) -> u64 {
        8 * parameters.min(WHOLE_PARAMETERS) as u64
    }

    /// The largest sum of the sizes of a parameter's scales over gates that share a bit, or any more.
    pub fn depth(&self, parameter: u64) -> f64 {
        self.depths[parameter as usize % WHOLE_PARAMETERS]
    }

    /// Whether there are more parameters than directions.
    pub fn are_shared(&self) -> bool {
        self.parameters > DIRECTIONS
    }

    /// The most by which one parameter's derivative can shrink another's, where they share directions.
    pub fn most_cancelling(&self) -> f64 {
        libm::cbrt(self.parameters as f64)
    }

    /// How fast an angle turns or a rate rises in each direction.
    pub(crate) fn rates(&self, angle: Angle) -> f32x4 {
        let Some((index, scale)) = angle.parameter() else { return f32x4::ZERO };
        let rate = if scale == 0.0 { 0.0 } else { (scale / self.depth(index.into())) as f32 };
        let weights = match self.are_shared() {
            true => on_spiral(index, self.parameters),
            false => std::array::from_fn(|direction| f32::from(direction == index as usize)),
        };
        f32x4::from(weights) * rate
    }
}

/// A unit vector on the super-Fibonacci spiral. Any two of `count`, with either sign, are over `1 / cbrt(count)` apart.
fn on_spiral(index: u32, count: usize) -> [f32; DIRECTIONS] {
    let place = f64::from(index) + 0.5;
    let [(a, b), (c, d)] = [SQRT_2, 1.533_751_168_755_204].map(|period| libm::sincos(TAU * (place / period).fract()));
    // With one sign, a run of neighbours would add up to about 0.
    let (share, sign) = (place / count as f64, if xxh3_64(index.as_bytes()) & 1 == 0 { 1.0 } else { -1.0 });
    let [near, far] = [share, 1.0 - share].map(|square| sign * square.sqrt());
    [near * a, near * b, far * c, far * d].map(|weight| weight as f32)
}

/// Visits a cell, a parameter and a [speed], for each bit of each gate that has a parameter.
fn each_cell(circuit: &Circuit, mut visit: impl FnMut(usize, usize, f64)) -> Result<()> {
    let mut bits = Vec::new();
    circuit.each_gate(0..circuit.gate_count(), |Gate { shift, test, angle }| {
        let Some((index, speed)) = speed(*angle) else { return };
        bits.clear();
        bits.extend(shift.iter().chain(test).copied());
        bits.sort_unstable();
        bits.dedup();
        bits.iter().for_each(|&bit| visit(xxh3_64([index, bit].as_bytes()) as usize % CELLS, index as usize, speed));
    })
}

#[cfg(test)]
mod tests {
    use super::super::table::squares;
    use super::*;

    #[test]
    fn no_two_parameters_cancel_by_more_than_the_margin() {
        for count in (5..150).chain([500, 1000, 3000]) {
            let all = Vec::from_iter((0..count).map(|index| f32x4::from(on_spiral(index, count as usize))));
            let least = (count as f32).cbrt().powi(-2);
            for (place, &one) in all.iter().enumerate() {
                let mut sums = all[..place].iter().flat_map(|&other| [one + other, one - other]);
                assert!(sums.all(|sum| squares(sum.to_array()) > least), "{place} of {count}");
            }
        }
    }
}

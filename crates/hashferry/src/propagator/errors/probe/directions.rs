//! The four directions in which a probe differentiates its coefficients, so that it follows the terms that slopes need.
//!
//! Up to four parameters have a direction each. More share all four, with pseudo-random weights.

use wide::f32x4;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::propagator::dealt::pieces;
use crate::propagator::errors::Bounds;
use crate::propagator::limits::WHOLE_PARAMETERS;
use crate::propagator::{Angle, Circuit, Gate};
use crate::{Buffer, Result, World};

pub const DIRECTIONS: usize = 4;

/// The sums by parameter and bit are hashed into so many cells. Two in one cell make errors larger, never smaller.
const CELLS: usize = 8192;

pub struct Directions {
    /// A parameter's depth is the largest sum of the sizes of its scales over gates that share a bit, or any more. Very
    /// many parameters share these.
    depths: Buffer<f64>,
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
        Ok(Self { depths })
    }

    pub fn bytes(parameters: usize) -> u64 {
        8 * parameters.min(WHOLE_PARAMETERS) as u64
    }

    pub fn depth(&self, parameter: u64) -> f64 {
        self.depths[parameter as usize % WHOLE_PARAMETERS]
    }

    pub fn are_shared(&self) -> bool {
        self.depths.len() > DIRECTIONS
    }

    /// How fast an angle turns in each direction.
    pub fn rates(&self, angle: Angle) -> f32x4 {
        let Angle::Parameter { index, scale } = angle else { return f32x4::ZERO };
        let rate = if scale == 0.0 { 0.0 } else { (scale / self.depth(index.into())) as f32 };
        let drawn = xxh3_64(index.as_bytes());
        let weights: [f32; DIRECTIONS] = std::array::from_fn(|direction| match self.are_shared() {
            true => f32::from((drawn >> (16 * direction)) as i16) + 0.5,
            false => f32::from(direction == index as usize),
        });
        f32x4::from(weights) * (rate / weights.iter().map(|weight| weight * weight).sum::<f32>().sqrt())
    }
}

/// Visits a cell, a parameter and the size of a scale, for each bit of each gate that has a parameter.
fn each_cell(circuit: &Circuit, mut visit: impl FnMut(usize, usize, f64)) -> Result<()> {
    let mut bits = Vec::new();
    circuit.each_gate(0..circuit.gate_count(), |Gate { shift, test, angle }| {
        let &Angle::Parameter { index, scale } = angle else { return };
        bits.clear();
        bits.extend(shift.iter().chain(test).copied());
        bits.sort_unstable();
        bits.dedup();
        bits.iter()
            .for_each(|&bit| visit(xxh3_64([index, bit].as_bytes()) as usize % CELLS, index as usize, scale.abs()));
    })
}

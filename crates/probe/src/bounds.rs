//! The errors that hold whatever was truncated.

use std::ops::Range;

use hashferry_circuit::limits::WHOLE_PARAMETERS;
use hashferry_circuit::{Algebra, Angle, Circuit, Norms};
use hashferry_core::{Result, World};
use hashferry_packed::dealt::Dealt;

/// The largest errors that a circuit's value and slopes can have.
pub struct Bounds {
    /// Of the circuit.
    pub digest: u64,
    /// Of its observable.
    pub norms: Norms,
    /// For each parameter, the sum of the sizes of its gates' scales.
    scales: Dealt<f64>,
    is_bounded: bool,
}

impl Bounds {
    /// It involves no other rank.
    pub fn new(world: &World, circuit: &Circuit, algebra: &dyn Algebra) -> Result<Self> {
        let mut scales = per_parameter(world, circuit.parameters());
        scales.resize(circuit.parameters() as u64)?;
        let gates = if scales.own.is_empty() { 0 } else { circuit.gate_count() };
        circuit.each_gate(0..gates, |gate| {
            if let Angle::Parameter { index, scale } = gate.angle {
                scales.get_mut(index.into()).into_iter().for_each(|sum| *sum += scale.abs());
            }
        })?;
        Ok(Self { digest: circuit.digest(), norms: circuit.norms()?, scales, is_bounded: algebra.is_bounded() })
    }

    /// Those of some parameters, on all ranks.
    pub fn scales(&self, world: &mut World, parameters: Range<u64>) -> Result<Vec<f64>> {
        self.scales.read(world, parameters)
    }

    /// How far this value can be from the true one.
    pub fn value_limit(&self, value: f64) -> f64 {
        if self.is_bounded { self.norms.value_limit(value) } else { f64::MAX }
    }

    /// The same for a slope, given its parameter's [`scales`](Self::scales).
    pub fn slope_limit(&self, slope: f64, scales: f64) -> f64 {
        if self.is_bounded { self.norms.slope_limit(slope, scales) } else { f64::MAX }
    }
}

/// An empty array for numbers that go with the parameters. Every rank has all of it unless those are many.
pub fn per_parameter(world: &World, parameters: usize) -> Dealt<f64> {
    if parameters > WHOLE_PARAMETERS { Dealt::new(world) } else { Dealt::whole(world) }
}

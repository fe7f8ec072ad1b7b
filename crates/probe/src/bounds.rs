//! The errors that hold whatever was truncated.

use std::ops::Range;

use hashferry_circuit::limits::WHOLE_PARAMETERS;
use hashferry_circuit::{Algebra, Angle, Circuit, Norms, finite};
use hashferry_core::{Result, World};
use hashferry_packed::dealt::Dealt;

/// The largest errors that a circuit's value and slopes can have.
pub struct Bounds {
    /// Of the circuit.
    pub digest: u64,
    /// Of its observable.
    pub norms: Norms,
    /// For each parameter, the sum of its gates' [speeds](speed).
    scales: Dealt<f64>,
    /// The largest [gain](Circuit::gain) at any point.
    most_gain: f64,
    is_bounded: bool,
}

impl Bounds {
    /// It involves no other rank.
    pub fn new(world: &World, circuit: &Circuit, algebra: &dyn Algebra) -> Result<Self> {
        let mut scales = per_parameter(world, circuit.parameters());
        scales.resize(circuit.parameters() as u64)?;
        let gates = if scales.own.is_empty() && !circuit.has_noise() { 0 } else { circuit.gate_count() };
        let mut least_rates = 0.0;
        circuit.each_gate(0..gates, |gate| {
            if let Some((index, speed)) = speed(gate.angle) {
                scales.get_mut(index.into()).into_iter().for_each(|sum| *sum += speed);
            }
            least_rates += gate.angle.least_rate();
        })?;
        let (norms, most_gain) = (circuit.norms()?, Angle::gain(least_rates));
        Ok(Self { digest: circuit.digest(), norms, scales, most_gain, is_bounded: algebra.is_bounded() })
    }

    /// Those of some parameters, on all ranks.
    pub fn scales(&self, world: &mut World, parameters: Range<u64>) -> Result<Vec<f64>> {
        self.scales.read(world, parameters)
    }

    /// Those at a point where the circuit has this [gain](Circuit::gain).
    pub fn limits(&self, gain: f64) -> Limits {
        Limits { norms: (self.is_bounded && gain < f64::MAX).then(|| self.norms.with_gain(gain)), gain }
    }

    /// Those of an answer whose point is not known.
    pub fn at_any_point(&self) -> Limits {
        self.limits(self.most_gain)
    }
}

/// How far an answer can be from the true one.
#[derive(Clone, Copy)]
pub struct Limits {
    /// There are none if nothing bounds the answers.
    norms: Option<Norms>,
    gain: f64,
}

impl Limits {
    /// That of a value.
    pub fn of_value(self, value: f64) -> f64 {
        self.norms.map_or(f64::MAX, |norms| norms.value_limit(value))
    }

    /// That of one term's value.
    pub fn of_term(self, value: f64) -> f64 {
        self.norms.map_or(f64::MAX, |_| finite(value.abs() + self.gain))
    }

    /// That of a slope, given its parameter's [`scales`](Bounds::scales).
    pub fn of_slope(self, slope: f64, scales: f64) -> f64 {
        self.norms.map_or(f64::MAX, |norms| norms.slope_limit(slope, scales))
    }
}

/// A gate's parameter, and the most by which a unit of that can change an operator of size 1 there.
pub fn speed(angle: Angle) -> Option<(u32, f64)> {
    angle.parameter().map(|(index, scale)| (index, if angle.is_rate() { 2.0 * scale.abs() } else { scale.abs() }))
}

/// An empty array for numbers that go with the parameters. Every rank has all of it unless those are many.
pub fn per_parameter(world: &World, parameters: usize) -> Dealt<f64> {
    if parameters > WHOLE_PARAMETERS { Dealt::new(world) } else { Dealt::whole(world) }
}

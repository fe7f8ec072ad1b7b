//! The `pauli` job.

use serde::{Deserialize, Serialize};

/// An observable, and the circuit through which it is propagated. Every number and every gate's angle is finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PauliJob {
    /// At least 1.
    pub qubits: u32,
    /// Each string once, in order of first appearance. An entry counts as a term even if its coefficient is 0.
    pub observable: Vec<Term>,
    /// In the order in which they act on the state, so the build takes the last first.
    pub gates: Vec<Gate>,
    /// The point at which the layers are built.
    pub parameters: Vec<f64>,
    /// A term asks only for a partner with at most so many factors, or with only Z factors.
    pub max_weight: Option<u32>,
    /// A term asks only if it would send more than this, which is not negative. With `None` even a zero asks.
    pub min_coefficient: Option<f64>,
    /// Further points, each as long as `parameters`.
    pub evaluate_at: Vec<Vec<f64>>,
}

impl PauliJob {
    /// The points to evaluate: `parameters`, then each of `evaluate_at`.
    pub fn points(&self) -> impl Iterator<Item = &[f64]> {
        std::iter::once(&self.parameters).chain(&self.evaluate_at).map(Vec::as_slice)
    }
}

/// One entry of the observable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    /// Its string.
    pub pauli: PauliString,
    /// The sum over the file's entries with that string.
    pub coefficient: f64,
}

/// `exp(-i θ G / 2)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gate {
    /// G, which may be the identity.
    pub pauli: PauliString,
    /// θ.
    pub angle: Angle,
}

/// Where a gate's angle comes from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Angle {
    /// The same at every point.
    Fixed(f64),
    /// `scale * point[index]`.
    Parameter {
        /// Within the job's parameters.
        index: u32,
        /// The factor.
        scale: f64,
    },
}

impl Angle {
    /// θ at a point.
    pub fn at(self, point: &[f64]) -> f64 {
        match self {
            Self::Fixed(angle) => angle,
            Self::Parameter { index, scale } => scale * point[index as usize],
        }
    }

    /// θ in a build at a point. A gate whose sine is 0 makes no pair, and would then have no slope, so one with a
    /// parameter is built a little further on. Each parameter takes another step, lest two gates undo each other.
    pub fn built_at(self, point: &[f64]) -> f64 {
        match self {
            Self::Parameter { index, scale } if libm::sin(self.at(point)).abs() < 1e-6 => {
                let step = 0.1 + 0.025 * f64::from(index.wrapping_mul(0x9E37_79B9)) / f64::from(u32::MAX);
                self.at(point) + (scale * step).clamp(-0.5, 0.5)
            }
            _ => self.at(point),
        }
    }
}

/// The factors that are not the identity, by rising qubit. The identity has none.
pub type PauliString = Vec<Factor>;

/// A Pauli matrix on one qubit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Factor {
    /// Below the job's `qubits`.
    pub qubit: u32,
    /// Which matrix.
    pub axis: Axis,
}

/// A Pauli matrix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Axis {
    /// Sets the X bit.
    X,
    /// Sets both bits.
    Y,
    /// Sets the Z bit.
    Z,
}

impl Axis {
    /// Its X bit and its Z bit.
    pub fn bits(self) -> (bool, bool) {
        (self != Self::Z, self != Self::X)
    }
}

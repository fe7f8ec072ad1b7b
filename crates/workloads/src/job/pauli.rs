//! The `pauli` job.

use std::num::NonZero;
use std::ops::Range;

pub use hashferry::Angle;
use serde::{Deserialize, Serialize};

use super::{Clifford, Conversion, Readouts, TurnedAxes, limits};

/// An observable, and the circuit through which it is propagated. Every number and every gate's angle is finite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PauliJob {
    /// At least 1.
    pub qubits: u32,
    /// Each string once, in order of first appearance. An entry counts as a term even if its coefficient is 0.
    pub observable: Vec<Term>,
    /// The rotations and channels, in the order in which they act on the state, so the build takes the last first.
    pub gates: Vec<Gate>,
    /// The point at which the layers are built.
    pub parameters: Vec<f64>,
    /// A term asks only for a partner with at most so many factors, or with only Z factors.
    pub max_weight: Option<u32>,
    /// A term asks only if it would send more than this, which is not negative. With `None` even a zero asks.
    pub min_coefficient: Option<f64>,
    /// Further points, each as long as `parameters`.
    pub evaluate_at: Vec<Vec<f64>>,
    /// Left out of the fingerprint if they are the default, so that folders of release 0.1.0 keep their names.
    #[serde(skip)]
    pub additions: Additions,
}

/// The fields that release 0.1.0 did not have. Those that are serialised are fixed, since they name state folders. A new
/// one is skipped, and joins the fingerprint under its own name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Additions {
    /// In the order in which they act on the state.
    pub cliffords: Vec<Clifford>,
    /// The qubits that start as 1, rising.
    pub initial_state: Vec<u32>,
    /// In place of `max_weight`: the most Majoranas in a partner, unless they are all in pairs.
    pub max_length: Option<u32>,
    /// How each point is evaluated. The fields below are for [`Method::Afresh`] alone.
    pub method: Method,
    /// Ever longer ends of the circuit, whose values are wanted too.
    pub cuts: Vec<Cut>,
    /// Generators, each of a gate that might act first after the preparation, whose slopes at θ = 0 are wanted.
    pub pool: Vec<Vec<Term>>,
    /// Where to write the propagated terms.
    pub operator: Option<Operator>,
    /// A gate with a parameter whose sine is smaller than this also gets the pairs that its slope needs.
    #[serde(skip)]
    pub slope_floor: Option<f64>,
    /// They make the state from `initial_state`, before all other gates.
    #[serde(skip)]
    pub preparation: Vec<Clifford>,
    /// Those of its `gates`, if the job does not say whether they make the state.
    #[serde(skip)]
    pub doubtful_start: TurnedAxes,
    /// The rotations of each block, rising. A job that does not limit its strings has none.
    #[serde(skip)]
    pub blocks: Vec<Range<usize>>,
    /// What the file calls each of the `cuts`: how many entries of its `gates` follow.
    #[serde(skip)]
    pub values_of_last: Vec<u64>,
    /// What is read from the propagated terms, by [`Method::Afresh`] alone.
    #[serde(skip)]
    pub readouts: Readouts,
    /// If their values are wanted, the file's entries of the observable. Each has the sign of its string for a coefficient.
    #[serde(skip)]
    pub term_values: Vec<Term>,
    /// They change no value, and so are no part of the fingerprint.
    #[serde(skip)]
    pub errors: ErrorFields,
    /// The budget chooses the cut-off, and `min_coefficient` is only the finest that it may. No file says this.
    #[serde(skip)]
    pub fit: Option<Fit>,
    /// For [`Method::Afresh`] alone: the most terms that are held, and no fewer than the observable has.
    #[serde(skip)]
    pub max_terms: Option<NonZero<u64>>,
    /// A `build` line may replace its gates. So its keys have room for all qubits, and the launcher keeps its observable.
    #[serde(skip)]
    pub takes_gates: bool,
    /// If a converter made the job. It is no part of the fingerprint.
    #[serde(skip)]
    pub conversion: Option<Box<Conversion>>,
}

/// The terms of a search for the finest cut-off that fits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fit {
    /// The time that all rungs may take together. It is no part of the fingerprint.
    pub seconds: Option<f64>,
    /// The estimated error that is enough. Nor is this.
    pub tolerance: Option<f64>,
}

/// What a job says about its errors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorFields {
    /// Whether answers have them.
    pub are_wanted: bool,
    /// The most terms of a probe, in place of the default.
    pub terms: Option<u64>,
    /// Whether they have estimates too.
    pub are_estimated: bool,
}

impl Default for ErrorFields {
    fn default() -> Self {
        Self { are_wanted: true, terms: None, are_estimated: false }
    }
}

/// A line that asks a job with a gradient for an evaluation.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    /// Where.
    pub point: Vec<f64>,
    /// False if the line leaves out the errors that the job would give.
    pub wants_errors: bool,
}

/// The gates of one `grow` line. State folders store it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The rotations.
    pub gates: Vec<Gate>,
    /// Each one's `after` counts within the step.
    pub cliffords: Vec<Clifford>,
    /// Where the line says that they go. It is stored apart, since earlier releases did not have it.
    #[serde(skip)]
    pub at: Option<Side>,
    /// Like [`Additions::blocks`]. They are stored apart too.
    #[serde(skip)]
    pub blocks: Vec<Range<usize>>,
}

impl Step {
    /// Where its gates go.
    pub fn side(&self) -> Side {
        self.at.unwrap_or(Side::Start)
    }

    pub(crate) fn has_gates_of(&self, other: &Self) -> bool {
        self.gates == other.gates && self.cliffords == other.cliffords && self.blocks == other.blocks
    }

    /// Whether it has the other's gates, and says where they go.
    pub(crate) fn is_placed_form_of(&self, other: &Self) -> bool {
        self.at.is_some() && self.has_gates_of(other)
    }

    /// Whether it makes the same circuit.
    pub(crate) fn repeats(&self, other: &Self) -> bool {
        self.side() == other.side() && self.has_gates_of(other)
    }
}

/// An end of the circuit, in the order in which gates act on the state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Side {
    /// After the preparation, and before all other gates.
    Start,
    /// After all gates.
    End,
}

/// A `build` line: where a job that serves is to find its pairs from now on.
#[derive(Clone, Debug, PartialEq)]
pub struct Rebuild {
    /// In place of the job's `parameters`.
    pub point: Vec<f64>,
    /// In place of the job's own, for this build.
    pub slope_floor: Option<f64>,
    /// The job with other gates, if the line has any.
    pub with_gates: Option<Box<PauliJob>>,
}

/// How a point is evaluated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Method {
    /// With the pairs of the build, and with its gradient.
    #[default]
    Replayed,
    /// With its own pairs, retaining nothing.
    Afresh,
    /// In both ways.
    Checked,
}

/// A place among the gates. The Clifford gates before it cancel.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The rotations before it.
    pub rotations: usize,
    /// The Clifford gates before it.
    pub cliffords: usize,
}

impl Cut {
    /// All gates before it.
    pub(crate) fn place(self) -> usize {
        self.rotations + self.cliffords
    }
}

/// The terms that are written out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    /// Each rank makes a file in it.
    pub folder: String,
    /// A coefficient must be larger in size than this.
    pub above: f64,
}

impl PauliJob {
    /// Whether it may gain gates while it serves.
    pub fn can_grow(&self) -> bool {
        self.additions.method == Method::Afresh && u64::from(self.qubits) <= limits::GROWING_QUBITS
    }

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

/// `exp(-i θ G / 2)` or, with a rate for its angle, the channel `exp(rate (GρG - ρ))`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gate {
    /// G, which may be the identity.
    pub pauli: PauliString,
    /// θ, or the rate.
    pub angle: Angle,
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

    /// `None` for the identity.
    pub fn of_bits(x: bool, z: bool) -> Option<Self> {
        [Self::X, Self::Y, Self::Z].into_iter().find(|axis| axis.bits() == (x, z))
    }

    /// `None` for all but `X`, `Y` and `Z`.
    pub fn of_letter(letter: char) -> Option<Self> {
        "XYZ".find(letter).map(|place| [Self::X, Self::Y, Self::Z][place])
    }
}

//! What a job with no gradient reads from its propagated operator `Σ c_P P`, besides the value.

use serde::Serialize;

use super::{PauliString, Term};

/// The strings are as the file has them. The operator is that of all gates, so no Clifford gate changes them.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Readouts {
    /// Each gives `Σ b_P c_P`.
    pub overlaps: Vec<Vec<Term>>,
    /// Each gives `4 Σ c_P²` over the P that anticommute with it.
    pub otocs: Vec<PauliString>,
    /// Each has a Bloch vector for every qubit, and gives the expectation in that product state.
    pub states: Vec<Vec<[f64; 3]>>,
    /// Whether `Σ c_P²` is wanted for each weight, from 0 to the job's qubits.
    pub weights: bool,
}

impl Readouts {
    /// Those of the job's fields and of the answer's lists, in the order in which they are read and stored.
    pub const NAMES: [&'static str; 4] = ["overlaps", "otocs", "states", "weights"];

    /// The length of each list, in a job of so many qubits.
    pub fn counts(&self, qubits: u32) -> [usize; 4] {
        [self.overlaps.len(), self.otocs.len(), self.states.len(), if self.weights { qubits as usize + 1 } else { 0 }]
    }
}

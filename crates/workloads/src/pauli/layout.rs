//! From a job's strings to the propagator's keys.

use hashferry::{CircuitWriter, Gate};

use super::majoranas;
use super::strings::{Basis, Strings, WORD_QUBITS, conjugate};
use crate::job::{self, Absorbed, Factor, PauliJob, scaled};

pub struct Layout<'a> {
    job: &'a PauliJob,
    observable: Vec<job::Term>,
    /// Those that touch a qubit that some term may have by then, in the order of the build.
    gates: Vec<job::Gate>,
    /// The qubits that keys have room for, rising. Pauli keys leave out those that no term can reach.
    qubits: Vec<u32>,
}

impl<'a> Layout<'a> {
    pub fn new(job: &'a PauliJob) -> Self {
        let Absorbed { observable, mut gates } = job.absorbed().expect("a job's size was checked");
        let mut reached = vec![job.additions.max_length.is_some(); job.qubits as usize];
        observable.iter().flat_map(|term| &term.pauli).for_each(|factor| reached[factor.qubit as usize] = true);
        gates.reverse();
        gates.retain(|gate| {
            let is_inside = gate.pauli.iter().any(|factor| reached[factor.qubit as usize]);
            gate.pauli.iter().for_each(|factor| reached[factor.qubit as usize] |= is_inside);
            is_inside
        });
        Self { job, observable, gates, qubits: (0..job.qubits).filter(|&qubit| reached[qubit as usize]).collect() }
    }

    fn words(&self) -> usize {
        self.qubits.len().div_ceil(WORD_QUBITS as usize).max(1)
    }

    fn basis(&self) -> Basis {
        match self.job.additions.max_length {
            Some(max_length) => Basis::Majoranas { max_length },
            None => Basis::Paulis { max_weight: self.job.max_weight },
        }
    }

    /// The bits of a string's key, and the sign between the string and what that key stands for.
    fn bits(&self, string: &[Factor]) -> (Vec<u32>, f64) {
        let of_factor = |factor: &Factor| {
            let place = self.qubits.binary_search(&factor.qubit).expect("keys have room for it") as u32;
            let ((x, z), bit) = (factor.axis.bits(), 2 * place);
            x.then_some(bit).into_iter().chain(z.then_some(conjugate(bit)))
        };
        match self.basis() {
            Basis::Paulis { .. } => (string.iter().flat_map(of_factor).collect(), 1.0),
            Basis::Majoranas { .. } => job::majoranas(string),
        }
    }

    pub fn algebra(&self) -> Strings {
        let (basis, mut negative) = (self.basis(), vec![0; self.words()]);
        for (place, qubit) in self.qubits.iter().enumerate() {
            // The string of a mode's two Majoranas is -Z.
            let is_one = self.job.additions.initial_state.binary_search(qubit).is_ok();
            negative[place / 32] |=
                u64::from(is_one ^ matches!(basis, Basis::Majoranas { .. })) << (place % 32 * 2 + 1);
        }
        Strings { basis, negative }
    }

    /// The observable and the gates, last first.
    pub fn circuit(&self) -> CircuitWriter {
        let mut writer = CircuitWriter::new(self.words(), self.job.parameters.len());
        for term in &self.observable {
            let (bits, sign) = self.bits(&term.pauli);
            writer.term(&bits, sign * term.coefficient).expect("a job's terms were checked");
        }
        for gate in &self.gates {
            let (shift, sign) = self.bits(&gate.pauli);
            let test = match self.basis() {
                Basis::Paulis { .. } => shift.iter().copied().map(conjugate).collect(),
                Basis::Majoranas { .. } => majoranas::test(&shift, 2 * self.job.qubits),
            };
            writer.gate(&Gate { shift, test, angle: scaled(gate.angle, sign) }).expect("a job's gates were checked");
        }
        writer
    }
}

//! From a job's strings to the propagator's keys.

use std::collections::BTreeSet;
use std::ops::Range;

use hashferry::{CircuitWriter, Gate};

use super::afresh::Readout;
use super::majoranas;
use super::operator::OperatorFiles;
use super::pool::push_row;
use super::readouts::Contents;
use super::strings::{Basis, Strings, WORD_QUBITS, conjugate};
use crate::job::{self, Absorbed, Factor, PauliJob, scaled};

pub struct Layout<'a> {
    job: &'a PauliJob,
    observable: Vec<job::Term>,
    term_values: Vec<job::Term>,
    pool: Vec<Vec<job::Term>>,
    /// In the order of the build: those that touch a qubit that some term may have by then, each with its number.
    gates: Vec<(usize, job::Gate)>,
    /// The numbers of each block's gates, and its qubits.
    blocks: Vec<(Range<usize>, BTreeSet<u32>)>,
    /// The qubits that keys have room for, rising.
    qubits: Vec<u32>,
}

impl<'a> Layout<'a> {
    pub fn new(job: &'a PauliJob) -> Self {
        let Absorbed { observable, term_values, gates, pool, blocks } =
            job.absorbed().expect("a job's size was checked");
        let needs_all = job.additions.max_length.is_some() || job.can_grow() || job.additions.takes_gates;
        let mut reached = vec![needs_all; job.qubits as usize];
        let terms = observable.iter().chain(pool.iter().flatten());
        terms.flat_map(|term| &term.pauli).for_each(|factor| reached[factor.qubit as usize] = true);
        let mut gates: Vec<_> = gates.into_iter().enumerate().rev().collect();
        gates.retain_mut(|(_, gate)| {
            // Noise takes no term to a new qubit.
            if gate.angle.is_rate() {
                gate.pauli.retain(|factor| reached[factor.qubit as usize]);
            }
            let is_inside = gate.pauli.iter().any(|factor| reached[factor.qubit as usize]);
            gate.pauli.iter().for_each(|factor| reached[factor.qubit as usize] |= is_inside);
            is_inside
        });
        Self {
            job,
            observable,
            term_values,
            pool,
            gates,
            blocks,
            qubits: (0..job.qubits).filter(|&qubit| reached[qubit as usize]).collect(),
        }
    }

    pub fn words(&self) -> usize {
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
        Strings { basis, negative, all_zeros_ask: self.job.has_loose_rotations_and_blocks(), coarseness: 0 }
    }

    /// The bits that decide whether a string anticommutes with the one that has these.
    fn test(&self, shift: &[u32]) -> Vec<u32> {
        match self.basis() {
            Basis::Paulis { .. } => shift.iter().copied().map(conjugate).collect(),
            Basis::Majoranas { .. } => majoranas::test(shift, 2 * self.job.qubits),
        }
    }

    /// A circuit with no gate yet.
    pub fn observable(&self) -> CircuitWriter {
        let mut writer = CircuitWriter::new(self.words(), self.job.parameters.len());
        for term in &self.observable {
            let (bits, sign) = self.bits(&term.pauli);
            writer.term(&bits, sign * term.coefficient).expect("a job's terms were checked");
        }
        for term in &self.term_values {
            let (bits, sign) = self.bits(&term.pauli);
            writer.term_value(&bits, sign * term.coefficient).expect("they are the observable's");
        }
        writer
    }

    /// Last first, each with its number among the job's rotations.
    pub fn rotations(&self) -> impl Iterator<Item = (usize, Gate)> {
        self.gates.iter().map(|(number, gate)| {
            let (shift, sign) = self.bits(&gate.pauli);
            (*number, Gate { test: self.test(&shift), shift, angle: scaled(gate.angle, sign) })
        })
    }

    /// The bits of the block that has the rotation of this number, if any has.
    pub fn block_of(&self, number: usize) -> Vec<u32> {
        let block = self.blocks.get(self.blocks.partition_point(|(gates, _)| gates.end <= number));
        let qubits = block.filter(|(gates, _)| gates.contains(&number)).into_iter().flat_map(|(_, qubits)| qubits);
        let places = qubits.filter_map(|qubit| self.qubits.binary_search(qubit).ok());
        places.flat_map(|place| [2 * place as u32, 2 * place as u32 + 1]).collect()
    }

    /// The observable and the gates, last first, and how many of those come before each of the job's cuts.
    pub fn circuit(&self) -> (CircuitWriter, Vec<usize>) {
        let (mut writer, cuts, mut stops) = (self.observable(), &self.job.additions.cuts, Vec::new());
        for (number, gate) in self.rotations() {
            stops.resize(cuts.partition_point(|cut| cut.rotations > number), writer.gate_count());
            writer.gate_of_block(&gate, &self.block_of(number)).expect("a job's gates were checked");
        }
        stops.resize(cuts.len(), writer.gate_count());
        (writer, stops)
    }

    /// With the rows of its sums.
    pub fn readout(&self, stops: Vec<usize>) -> (Readout, Vec<u64>) {
        let (sums, rows) = Contents::new(self.job, &self.qubits, self.basis());
        let files = |wanted| OperatorFiles { wanted, qubits: self.job.qubits, places: self.qubits.clone() };
        (
            Readout {
                stops,
                candidates: self.pool.len(),
                operator: self.job.additions.operator.clone().map(files),
                sums,
            },
            rows,
        )
    }

    pub fn pool_rows(&self) -> Vec<u64> {
        let key = |bits: &[u32]| {
            let mut key = vec![0; self.words()];
            bits.iter().for_each(|&bit| key[bit as usize / 64] |= 1 << (bit % 64));
            key
        };
        let mut rows = Vec::new();
        for (candidate, terms) in self.pool.iter().enumerate() {
            for term in terms {
                let (shift, sign) = self.bits(&term.pauli);
                push_row(&mut rows, candidate, sign * term.coefficient, &key(&shift), &key(&self.test(&shift)));
            }
        }
        rows
    }
}

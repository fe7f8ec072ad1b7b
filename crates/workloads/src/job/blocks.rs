//! Blocks of commuting rotations. Within one, all of its qubits together count as one factor, or as one Majorana.
//!
//! Its gates change nothing outside those qubits. So a string and all that they make of it pass the limit together, or
//! fail it together. See `journal/blocks.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Gate, PauliJob, majoranas};

impl PauliJob {
    /// Whether it has a `max_weight` or a `max_length`. Without one, a block is just its gates.
    pub(crate) fn limits_strings(&self) -> bool {
        self.max_weight.is_some() || self.additions.max_length.is_some()
    }

    /// Those of a block whose Clifford gates have been absorbed. Under `max_length` they are its modes.
    pub(crate) fn qubits_of_block(&self, gates: &[Gate]) -> BTreeSet<u32> {
        let mut qubits = BTreeSet::new();
        for gate in gates {
            match self.additions.max_length.map(|_| majoranas(&gate.pauli).0) {
                None => qubits.extend(gate.pauli.iter().map(|factor| factor.qubit)),
                Some(own) if own.len() % 2 == 0 => qubits.extend(own.iter().map(|index| index / 2)),
                // One of odd length acts through all the Majoranas that it lacks.
                Some(_) => return (0..self.qubits).collect(),
            }
        }
        qubits
    }

    /// Whether a block can leave strings over the limit to a rotation outside any block, where no partner can ask for them.
    pub(crate) fn has_loose_rotations_and_blocks(&self) -> bool {
        rotation_kinds(&self.gates, &self.additions.blocks) == [true; 2]
    }
}

/// Whether some rotations are within blocks, and whether some are not.
pub(crate) fn rotation_kinds(gates: &[Gate], blocks: &[Range<usize>]) -> [bool; 2] {
    let within: usize = blocks.iter().map(ExactSizeIterator::len).sum();
    [within > 0, gates.iter().filter(|gate| !gate.angle.is_rate()).count() > within]
}

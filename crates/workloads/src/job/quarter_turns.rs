//! Fixed rotations by multiples of π/2, written as Clifford gates so that they are absorbed.

use super::{Axis, Clifford, Gate, PauliJob, limits};

impl PauliJob {
    /// `None` if that makes more than [`limits::LAYERS`] gates.
    pub(crate) fn write_quarter_turns_as_cliffords(&mut self) -> Option<()> {
        let mut given = std::mem::take(&mut self.additions.cliffords).into_iter().peekable();
        let cliffords = &mut self.additions.cliffords;
        for (number, gate) in std::mem::take(&mut self.gates).into_iter().enumerate() {
            let after = self.gates.len();
            while let Some(gate) = given.next_if(|gate| gate.after <= number) {
                cliffords.push(Clifford { after, ..gate });
            }
            match gate.as_cliffords(after) {
                Some(own) => cliffords.extend(own),
                None => self.gates.push(gate),
            }
            if cliffords.len() as u64 > limits::LAYERS {
                return None;
            }
        }
        cliffords.extend(given.map(|gate| Clifford { after: self.gates.len(), ..gate }));
        Some(())
    }
}

impl Gate {
    /// Takes the string to Z on its last qubit, turns about that, and goes back. `None` for any other angle.
    pub(super) fn as_cliffords(&self, after: usize) -> Option<Vec<Clifford>> {
        let (sin, cos) = self.angle.quarter_turns()?;
        let turn = match (sin as i8, cos as i8) {
            (1, _) => "s",
            (-1, _) => "sdg",
            (_, -1) => "z",
            _ => "id",
        };
        let Some((last, others)) = self.pauli.split_last() else { return Some(Vec::new()) };
        let named = |name: &str, qubits: &[u32]| Clifford { after, name: name.into(), qubits: qubits.into() };
        let axes = |for_y: &'static str| {
            let turned = self.pauli.iter().filter(|factor| factor.axis != Axis::Z);
            turned.map(move |factor| named(if factor.axis == Axis::X { "h" } else { for_y }, &[factor.qubit]))
        };
        let parity = || others.iter().map(|factor| named("cx", &[factor.qubit, last.qubit]));
        Some(
            axes("sx")
                .chain(parity())
                .chain([named(turn, &[last.qubit])])
                .chain(parity())
                .chain(axes("sxdg"))
                .collect(),
        )
    }
}

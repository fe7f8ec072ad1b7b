//! Clifford gates, and how they are absorbed.
//!
//! With `C` for the product of the Clifford gates so far, a rotation about `G` becomes one about `C† G C`, and the
//! observable `O` at last becomes `C† O C`. What is left acts on the same initial state, and has only rotations.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::string::{Phased, majoranas};
use super::{Angle, Axis, Cut, Factor, Gate, PauliJob, PauliString, Term, limits};

/// A Clifford gate in its place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clifford {
    /// The rotations that act on the state before it does.
    pub after: usize,
    /// Qiskit's name for it, which is one of [`CLIFFORDS`].
    pub name: String,
    /// Each differs from the others. A control comes first.
    pub qubits: Vec<u32>,
}

/// For each gate `g`, what `g† P g` is for X and for Z on each of its qubits in turn.
pub const CLIFFORDS: [(&str, &[&str]); 13] = [
    ("id", &["X", "Z"]),
    ("x", &["X", "-Z"]),
    ("y", &["-X", "-Z"]),
    ("z", &["-X", "Z"]),
    ("h", &["Z", "X"]),
    ("s", &["-Y", "Z"]),
    ("sdg", &["Y", "Z"]),
    ("sx", &["X", "Y"]),
    ("sxdg", &["X", "-Y"]),
    ("cx", &["XX", "ZI", "IX", "ZZ"]),
    ("cy", &["XY", "ZI", "ZX", "ZZ"]),
    ("cz", &["XZ", "ZI", "ZX", "IZ"]),
    ("swap", &["IX", "IZ", "XI", "ZI"]),
];

/// What `C† P C` is, for those X and Z factors that `C` changes.
#[derive(Default)]
struct Frame(HashMap<Factor, Phased>);

impl Frame {
    fn image(&self, string: &[Factor]) -> Phased {
        let (mut image, mut unchanged) = (Phased::default(), Phased::default());
        for &Factor { qubit, axis } in string {
            let parts = [Axis::X, Axis::Z].map(|axis| Factor { qubit, axis });
            if !parts.iter().any(|part| self.0.contains_key(part)) {
                unchanged.string.push(Factor { qubit, axis });
                continue;
            }
            // Y is iXZ.
            image = image.times_i((axis == Axis::Y).into());
            for part in parts.into_iter().filter(|part| axis == part.axis || axis == Axis::Y) {
                image = image.times(self.0.get(&part).unwrap_or(&Phased { string: vec![part], power: 0 }));
            }
        }
        image.times(&unchanged)
    }

    /// Adds a gate after the others, and returns how many factors that wrote.
    fn push(&mut self, gate: &Clifford) -> usize {
        let (_, rules) = CLIFFORDS.iter().find(|known| known.0 == gate.name).expect("a job's gates were checked");
        let image = |rule: &&str| {
            let letters = rule.trim_start_matches('-').chars().zip(&gate.qubits);
            let factor = |(letter, &qubit)| Some(Factor { qubit, axis: Axis::of_letter(letter)? });
            let mut string: PauliString = letters.filter_map(factor).collect();
            string.sort_by_key(|factor| factor.qubit);
            self.image(&string).times_i(2 * u8::from(rule.starts_with('-')))
        };
        let images: Vec<Phased> = rules.iter().map(image).collect();
        let written = images.iter().map(|image| image.string.len()).sum();
        let factors = gate.qubits.iter().flat_map(|&qubit| [Axis::X, Axis::Z].map(|axis| Factor { qubit, axis }));
        for (factor, image) in factors.zip(images) {
            match image.power == 0 && image.string == [factor] {
                true => self.0.remove(&factor),
                false => self.0.insert(factor, image),
            };
        }
        written
    }
}

/// A job's observable and rotations, with its Clifford gates absorbed.
pub struct Absorbed {
    pub observable: Vec<Term>,
    pub gates: Vec<Gate>,
}

impl PauliJob {
    /// `None` if that takes more than [`limits::FACTORS`].
    pub(crate) fn absorbed(&self) -> Option<Absorbed> {
        let (mut frame, mut room) = (Frame::default(), limits::FACTORS as usize);
        let mut cliffords = self.additions.cliffords.iter().peekable();
        let mut image = |after: usize, string: &[Factor]| {
            while let Some(gate) = cliffords.next_if(|gate| gate.after <= after) {
                room = room.checked_sub(frame.push(gate))?;
            }
            let image = frame.image(string);
            room = room.checked_sub(self.size_in_solver(&image.string))?;
            Some((image.sign(), image.string))
        };
        let gates = self.gates.iter().enumerate().map(|(after, gate)| {
            image(after, &gate.pauli).map(|(sign, pauli)| Gate { pauli, angle: scaled(gate.angle, sign) })
        });
        let gates = gates.collect::<Option<_>>()?;
        let observable = self.observable.iter().map(|term| {
            image(usize::MAX, &term.pauli).map(|(sign, pauli)| Term { pauli, coefficient: sign * term.coefficient })
        });
        Some(Absorbed { observable: observable.collect::<Option<_>>()?, gates })
    }

    /// A cut before which the Clifford gates do not cancel, so that the terms there are in another frame than its own.
    pub(crate) fn cut_within_cliffords(&self) -> Option<Cut> {
        let (mut frame, mut done) = (Frame::default(), 0);
        self.additions.cuts.iter().rev().copied().find(|cut| {
            for gate in &self.additions.cliffords[std::mem::replace(&mut done, cut.cliffords)..cut.cliffords] {
                frame.push(gate);
            }
            !frame.0.is_empty()
        })
    }

    /// A Majorana string of odd length acts through all the Majoranas that it lacks.
    fn size_in_solver(&self, string: &[Factor]) -> usize {
        match self.additions.max_length.map(|_| majoranas(string).0.len()) {
            Some(length) if length % 2 == 1 => 2 * self.qubits as usize,
            length => string.len().max(length.unwrap_or(0)),
        }
    }
}

/// The angle about a string, given that about `sign` times the string.
pub(crate) fn scaled(angle: Angle, sign: f64) -> Angle {
    match angle {
        Angle::Fixed(angle) => Angle::Fixed(sign * angle),
        Angle::Parameter { index, scale } => Angle::Parameter { index, scale: sign * scale },
    }
}

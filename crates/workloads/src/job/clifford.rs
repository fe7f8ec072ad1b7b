//! Clifford gates, and how they are absorbed.
//!
//! With `C` for the product of the Clifford gates so far, a rotation about `G` becomes one about `C† G C`, and the
//! observable `O` at last becomes `C† O C`. What is left acts on the same initial state, and has only rotations.
//! The preparation comes first in `C`, and is all of `C` for a pool.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::string::{Phased, majoranas};
use super::{Angle, Axis, Cut, Factor, Gate, PauliJob, PauliString, Step, Term, limits};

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

/// A gate's entry in [`CLIFFORDS`].
fn rules(gate: &Clifford) -> &'static [&'static str] {
    CLIFFORDS.iter().find(|known| known.0 == gate.name).expect("a job's gates were checked").1
}

/// What `C† P C` is, for those X and Z factors that `C` changes.
#[derive(Default)]
pub(super) struct Tableau(HashMap<Factor, Phased>);

impl Tableau {
    pub fn is_identity(&self) -> bool {
        self.0.is_empty()
    }

    /// Multiplies by halves, since one factor after another would take the square of the string's length.
    fn image(&self, string: &[Factor]) -> Phased {
        let unchanged = || Phased { string: string.to_vec(), power: 0 };
        let parts = |qubit| [Axis::X, Axis::Z].map(|axis| Factor { qubit, axis });
        match *string {
            _ if !string.iter().flat_map(|factor| parts(factor.qubit)).any(|part| self.0.contains_key(&part)) => {
                unchanged()
            }
            [Factor { qubit, axis: Axis::Y }] => {
                // Y is iXZ.
                let [x, z] = parts(qubit).map(|part| self.image(&[part]));
                x.times(&z).times_i(1)
            }
            [factor] => self.0.get(&factor).cloned().unwrap_or_else(unchanged),
            _ => {
                let (left, right) = string.split_at(string.len() / 2);
                self.image(left).times(&self.image(right))
            }
        }
    }

    /// Adds a gate after the others, and returns how many factors that wrote.
    pub fn push(&mut self, gate: &Clifford) -> usize {
        let image = |rule: &&str| {
            let letters = rule.trim_start_matches('-').chars().zip(&gate.qubits);
            let factor = |(letter, &qubit)| Some(Factor { qubit, axis: Axis::of_letter(letter)? });
            let mut string: PauliString = letters.filter_map(factor).collect();
            string.sort_by_key(|factor| factor.qubit);
            self.image(&string).times_i(2 * u8::from(rule.starts_with('-')))
        };
        let images: Vec<Phased> = rules(gate).iter().map(image).collect();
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

/// A job's strings, with its Clifford gates absorbed.
pub struct Absorbed {
    pub observable: Vec<Term>,
    pub term_values: Vec<Term>,
    pub gates: Vec<Gate>,
    pub pool: Vec<Vec<Term>>,
    /// The gates of each block, and its qubits.
    pub blocks: Vec<(Range<usize>, BTreeSet<u32>)>,
}

/// Takes strings back through the Clifford gates so far. Its methods give `None` once it is out of room.
struct Absorber<'a> {
    job: &'a PauliJob,
    tableau: Tableau,
    /// The factors that may still be written.
    room: usize,
}

impl Absorber<'_> {
    fn push(&mut self, gate: &Clifford) -> Option<()> {
        self.room = self.room.checked_sub(self.tableau.push(gate))?;
        Some(())
    }

    fn image(&mut self, string: &[Factor]) -> Option<Phased> {
        let image = self.tableau.image(string);
        self.room = self.room.checked_sub(self.job.size_in_solver(&image.string))?;
        Some(image)
    }

    fn terms(&mut self, terms: &[Term]) -> Option<Vec<Term>> {
        let term = |term: &Term| {
            let image = self.image(&term.pauli)?;
            Some(Term { coefficient: image.sign() * term.coefficient, pauli: image.string })
        };
        terms.iter().map(term).collect()
    }
}

impl PauliJob {
    /// `None` if that takes more than [`limits::FACTORS`].
    pub(crate) fn absorbed(&self) -> Option<Absorbed> {
        let mut absorber = Absorber { job: self, tableau: Tableau::default(), room: limits::FACTORS as usize };
        self.additions.preparation.iter().try_for_each(|gate| absorber.push(gate))?;
        let pool = self.additions.pool.iter().map(|candidate| absorber.terms(candidate)).collect::<Option<_>>()?;
        let (mut cliffords, mut gates) = (self.additions.cliffords.iter().peekable(), Vec::new());
        for (number, gate) in self.gates.iter().enumerate() {
            while let Some(gate) = cliffords.next_if(|gate| gate.after <= number) {
                absorber.push(gate)?;
            }
            let image = absorber.image(&gate.pauli)?;
            gates.push(Gate { angle: scaled(gate.angle, image.sign()), pauli: image.string });
        }
        cliffords.try_for_each(|gate| absorber.push(gate))?;
        let mut blocks = Vec::new();
        for block in &self.additions.blocks {
            // Each of its gates names both bits of each of its qubits.
            let qubits = self.qubits_of_block(&gates[block.clone()]);
            absorber.room = absorber.room.checked_sub(2 * qubits.len() * block.len())?;
            blocks.push((block.clone(), qubits));
        }
        let term_values = absorber.terms(&self.additions.term_values)?;
        Some(Absorbed { observable: absorber.terms(&self.observable)?, term_values, gates, pool, blocks })
    }

    /// A cut before which the Clifford gates do not cancel, so that the terms there are in another frame than its own.
    pub(crate) fn cut_within_cliffords(&self) -> Option<Cut> {
        let (mut tableau, mut done) = (Tableau::default(), 0);
        self.additions.cuts.iter().rev().copied().find(|cut| {
            for gate in &self.additions.cliffords[std::mem::replace(&mut done, cut.cliffords)..cut.cliffords] {
                tableau.push(gate);
            }
            !tableau.is_identity()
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

impl Step {
    pub(crate) fn cliffords_cancel(&self) -> bool {
        let mut tableau = Tableau::default();
        let mut written = self.cliffords.iter().map(|gate| tableau.push(gate) as u64);
        written.try_fold(limits::FACTORS, u64::checked_sub).is_some() && tableau.is_identity()
    }
}

/// The angle about a string, given that about `sign` times the string. A channel is the same for either sign.
pub(crate) fn scaled(angle: Angle, sign: f64) -> Angle {
    match angle {
        Angle::Fixed(angle) => Angle::Fixed(sign * angle),
        Angle::Parameter { index, scale } => Angle::Parameter { index, scale: sign * scale },
        Angle::Rate(_) | Angle::RateParameter { .. } => angle,
    }
}

//! Finds a state's preparation that was written among a job's `gates`.
//!
//! Grown gates and a pool go before all `gates`, and `values_of_last` leaves out the first ones. Each would put such a
//! preparation out of its place, and give a number that looks right.

use super::clifford::{Frame, rules};
use super::{Angle, Axis, Clifford, Gate, PauliJob, Step};

/// π is often typed as 3.1416.
const TYPED_ANGLE_ERROR: f64 = 1e-4;

/// One of a job file's `gates`.
#[derive(Clone, Copy)]
enum Entry<'a> {
    Rotation(&'a Gate),
    Clifford(&'a Clifford),
}

impl Entry<'_> {
    fn qubits(self) -> Vec<u32> {
        match self {
            Self::Rotation(gate) => gate.pauli.iter().map(|factor| factor.qubit).collect(),
            Self::Clifford(gate) => gate.qubits.clone(),
        }
    }

    /// Also true of a fixed rotation by one, two or three quarter turns.
    fn is_clifford(self) -> bool {
        match self {
            Self::Rotation(&Gate { angle: Angle::Fixed(angle), .. }) => {
                let (sin, cos) = libm::sincos(angle);
                sin.abs().min(cos.abs()) < TYPED_ANGLE_ERROR && cos < 0.5
            }
            Self::Rotation(_) => false,
            Self::Clifford(_) => true,
        }
    }

    /// For a Clifford gate: whether it makes another state of the basis state with these ones.
    fn changes(self, ones: &[u32]) -> bool {
        let is_one = |qubit: &u32| ones.binary_search(qubit).is_ok();
        match self {
            Self::Rotation(gate) => gate.pauli.iter().any(|factor| factor.axis != Axis::Z),
            Self::Clifford(gate) => rules(gate).chunks(2).zip(&gate.qubits).any(|(images, qubit)| {
                let letters = images[1].trim_start_matches('-').chars().zip(&gate.qubits);
                let flips = letters.filter(|&(letter, qubit)| letter == 'Z' && is_one(qubit)).count();
                images[1].contains(['X', 'Y']) || images[1].starts_with('-') ^ (flips % 2 == 1) != is_one(qubit)
            }),
        }
    }

    /// The same but for an angle that may differ from step to step.
    fn is_like(self, other: Self) -> bool {
        match (self, other) {
            (Self::Rotation(a), Self::Rotation(b)) => a.pauli == b.pauli && self.is_clifford() == other.is_clifford(),
            (Self::Clifford(a), Self::Clifford(b)) => a.name == b.name && a.qubits == b.qubits,
            _ => false,
        }
    }
}

fn entries<'a>(gates: &'a [Gate], cliffords: &'a [Clifford]) -> impl Iterator<Item = Entry<'a>> + Clone {
    let (mut cliffords, mut rotations) = (cliffords.iter().peekable(), 0);
    std::iter::from_fn(move || {
        cliffords.next_if(|gate| gate.after <= rotations).map(Entry::Clifford).or_else(|| {
            rotations += 1;
            gates.get(rotations - 1).map(Entry::Rotation)
        })
    })
}

impl PauliJob {
    fn entries(&self) -> impl Iterator<Item = Entry<'_>> + Clone {
        entries(&self.gates, &self.additions.cliffords)
    }

    /// The place in `gates` of the first Clifford gate that changes the initial state before any other kind of gate has
    /// reached its qubits. Those that only wrap one rotation, as in H, RZ, H, are part of that rotation.
    pub(crate) fn seeming_preparation(&self) -> Option<usize> {
        let mut is_reached = vec![false; self.qubits as usize];
        let (mut frame, mut found, mut wraps_rotation) = (Frame::default(), None, false);
        for (place, entry) in self.entries().enumerate() {
            let qubits = entry.qubits();
            if !entry.is_clifford() || qubits.iter().any(|&qubit| is_reached[qubit as usize]) {
                qubits.iter().for_each(|&qubit| is_reached[qubit as usize] = true);
            } else if entry.changes(&self.additions.initial_state) {
                found.get_or_insert(place);
            }
            match entry {
                Entry::Rotation(_) if found.is_some() && (wraps_rotation || entry.is_clifford()) => break,
                Entry::Rotation(_) => wraps_rotation = found.is_some(),
                Entry::Clifford(gate) => {
                    frame.push(gate);
                    if wraps_rotation && frame.is_identity() {
                        (found, wraps_rotation) = (None, false);
                    }
                }
            }
        }
        found
    }

    /// Whether a step is like the start of `gates`, with a rotation and with the gate at `place`. That gate is then part
    /// of each step, and prepares nothing.
    fn starts_like<'a>(&'a self, place: usize, step: impl Iterator<Item = Entry<'a>> + Clone) -> bool {
        let pairs = self.entries().zip(step);
        pairs.clone().all(|(own, other)| own.is_like(other))
            && pairs.clone().any(|pair| matches!(pair.0, Entry::Rotation(_)))
            && pairs.count() > place
    }

    /// Whether the gate at `place` comes again in a step that starts so many gates in.
    pub(crate) fn repeats(&self, place: usize, period: usize) -> bool {
        self.starts_like(place, self.entries().skip(period).take(period))
    }

    /// The place of a preparation in `gates` that this step would go before.
    pub(crate) fn preparation_after(&self, step: &Step) -> Option<usize> {
        let mut step = entries(&step.gates, &step.cliffords).peekable();
        self.additions.seeming_preparation.filter(|&place| step.peek().is_some() && !self.starts_like(place, step))
    }
}

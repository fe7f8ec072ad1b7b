//! Whether an answer depends on where new gates go.
//!
//! A pool goes before all `gates`, and so does a step that does not say otherwise. Nothing shows whether the first `gates`,
//! or an earlier step, were meant to make the state. So the input must say, unless the order is of no account.

use super::{Axis, Clifford, Factor, Gate, PauliJob, Side, Step};

/// The axes about which some gates turn each qubit, a bit for each.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TurnedAxes(Vec<u8>);

const ALL_AXES: u8 = 0b111;

fn bit(axis: Axis) -> u8 {
    1 << axis as u8
}

impl TurnedAxes {
    pub(super) fn add(&mut self, gates: &[Gate], cliffords: &[Clifford]) {
        let turned = gates.iter().flat_map(|gate| &gate.pauli).map(|factor| (factor.qubit, bit(factor.axis)));
        let changed = cliffords.iter().flat_map(|gate| &gate.qubits).map(|&qubit| (qubit, ALL_AXES));
        for (qubit, axes) in turned.chain(changed) {
            self.0.resize(self.0.len().max(qubit as usize + 1), 0);
            self.0[qubit as usize] |= axes;
        }
    }

    fn axes(&self, qubit: u32) -> u8 {
        self.0.get(qubit as usize).copied().unwrap_or(0)
    }

    /// Whether a rotation about this string commutes with each of those gates, qubit by qubit.
    pub(super) fn lets_pass(&self, string: &[Factor]) -> bool {
        string.iter().all(|factor| self.axes(factor.qubit) & !bit(factor.axis) == 0)
    }

    /// The same for all gates of a step.
    pub(super) fn lets_step_pass(&self, step: &Step) -> bool {
        step.gates.iter().all(|gate| self.lets_pass(&gate.pauli))
            && step.cliffords.iter().flat_map(|gate| &gate.qubits).all(|&qubit| self.axes(qubit) == 0)
    }
}

/// What a step is held against if it does not say where it goes.
#[derive(Clone, Default)]
pub(crate) struct EarlierSteps {
    axes: TurnedAxes,
    /// They are not all equal, or the job's own gates come before one of them.
    are_mixed: bool,
}

impl EarlierSteps {
    /// With one more. `latest` is the one before that.
    pub fn and(&self, job: &PauliJob, latest: Option<&Step>, step: &Step) -> Self {
        let mut all = self.clone();
        all.axes.add(&step.gates, &step.cliffords);
        all.are_mixed |= latest.is_some_and(|latest| !latest.has_gates_of(step));
        // To follow this step, a later one would have to pass the job's own gates too.
        if step.side() == Side::End {
            all.axes.add(&job.gates, &job.additions.cliffords);
            all.are_mixed |= !(job.gates.is_empty() && job.additions.cliffords.is_empty());
        }
        all
    }

    /// Whether the step says where it goes, or need not.
    pub fn leave_no_doubt(&self, latest: Option<&Step>, step: &Step) -> bool {
        let equals_all = || !self.are_mixed && latest.is_none_or(|latest| latest.has_gates_of(step));
        step.at.is_some() || equals_all() || self.axes.lets_step_pass(step)
    }
}

/// The remedy in a step's refusal.
pub(crate) const CHOICE_OF_SIDES: &str = "Give the line \"at\": \"start\" if its gates act on the state before all others, or \
                                          \"at\": \"end\" if they act after them; in Python, `grow(gates, at=...)`";

//! Takes the Clifford gates out of a job, by writing each as quarter turns and pushing every string back through those.

use std::collections::BTreeMap;

use super::pauli::{anticommute, product};
use crate::job::{Angle, Axis, Clifford, Factor, PauliJob, PauliString};

/// Rotations by π/2 that make up a gate but for its phase, in the order in which they act on the state.
fn quarter_turns(gate: &Clifford) -> Vec<PauliString> {
    let turns = match gate.name.as_str() {
        "id" => "",
        "x" => "X X",
        "y" => "Y Y",
        "z" => "Z Z",
        "h" => "Z X Z",
        "s" => "Z",
        "sdg" => "Z Z Z",
        "sx" => "X",
        "sxdg" => "X X X",
        "cx" => "ZI IX ZX ZX ZX",
        "cy" => "ZI IY ZY ZY ZY",
        "cz" => "ZI IZ ZZ ZZ ZZ",
        "swap" => "XX YY ZZ",
        other => unreachable!("{other} is not a gate of job files"),
    };
    let string = |letters: &str| {
        let factor = |(letter, &qubit)| Some(Factor { qubit, axis: Axis::of_letter(letter)? });
        let mut string: PauliString = letters.chars().zip(&gate.qubits).filter_map(factor).collect();
        string.sort_by_key(|factor| factor.qubit);
        string
    };
    turns.split_whitespace().map(string).collect()
}

/// Replaces a string `P` by `C† P C`, where `C` is these turns, and returns the sign of that.
fn push_back(string: &mut PauliString, turns: &[PauliString]) -> f64 {
    let mut axes: BTreeMap<u32, Axis> = string.iter().map(|factor| (factor.qubit, factor.axis)).collect();
    let mut sign = 1.0;
    for turn in turns.iter().rev() {
        let own = |&Factor { qubit, .. }: &Factor| Some(Factor { qubit, axis: *axes.get(&qubit)? });
        let touched: PauliString = turn.iter().filter_map(own).collect();
        if anticommute(turn, &touched) {
            let (turned, own_sign) = product(turn, &touched);
            for factor in touched {
                axes.remove(&factor.qubit);
            }
            axes.extend(turned.iter().map(|factor| (factor.qubit, factor.axis)));
            sign *= own_sign;
        }
    }
    *string = axes.into_iter().map(|(qubit, axis)| Factor { qubit, axis }).collect();
    sign
}

/// The same job with only rotations.
pub fn without_cliffords(job: &PauliJob) -> PauliJob {
    let mut plain = job.clone();
    let mut turns: Vec<_> = std::mem::take(&mut plain.additions.preparation).iter().flat_map(quarter_turns).collect();
    for term in plain.additions.pool.iter_mut().flatten() {
        term.coefficient *= push_back(&mut term.pauli, &turns);
    }
    let mut cliffords = std::mem::take(&mut plain.additions.cliffords).into_iter().peekable();
    for (rotations, gate) in plain.gates.iter_mut().enumerate() {
        while let Some(earlier) = cliffords.next_if(|clifford| clifford.after <= rotations) {
            turns.extend(quarter_turns(&earlier));
        }
        let sign = push_back(&mut gate.pauli, &turns);
        if let Angle::Fixed(number) | Angle::Parameter { scale: number, .. } = &mut gate.angle {
            *number *= sign;
        }
    }
    turns.extend(cliffords.flat_map(|gate| quarter_turns(&gate)));
    for term in plain.observable.iter_mut().chain(&mut plain.additions.term_values) {
        term.coefficient *= push_back(&mut term.pauli, &turns);
    }
    plain
}

//! Takes the Clifford gates out of a job, by writing each as quarter turns and pushing every string back through those.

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

/// The same job with only rotations.
pub fn without_cliffords(job: &PauliJob) -> PauliJob {
    let mut plain = job.clone();
    let cliffords = std::mem::take(&mut plain.additions.cliffords);
    let turns: Vec<_> = cliffords.iter().map(|gate| (gate.after, quarter_turns(gate))).collect();
    let push_back = |string: &mut PauliString, rotations: usize| {
        let (earlier, mut sign) = (&turns[..turns.partition_point(|turns| turns.0 <= rotations)], 1.0);
        for turn in earlier.iter().flat_map(|turns| &turns.1).rev() {
            if anticommute(turn, string) {
                let turned = product(turn, string);
                (*string, sign) = (turned.0, sign * turned.1);
            }
        }
        sign
    };
    for (rotations, gate) in plain.gates.iter_mut().enumerate() {
        let (Angle::Fixed(number) | Angle::Parameter { scale: number, .. }) = &mut gate.angle;
        *number *= push_back(&mut gate.pauli, rotations);
    }
    for term in &mut plain.observable {
        term.coefficient *= push_back(&mut term.pauli, job.gates.len());
    }
    plain
}

//! The limit on strings within a block, whose qubits together count as one factor or one Majorana.

use std::collections::HashSet;

use crate::job::{Axis, Factor, PauliJob};

/// The factors or the Majoranas that a string has on each qubit that has any, and whether those flip it.
fn shares(job: &PauliJob, string: &[Factor]) -> Vec<(u32, u32, bool)> {
    if job.additions.max_length.is_none() {
        return string.iter().map(|factor| (factor.qubit, 1, factor.axis != Axis::Z)).collect();
    }
    let (mut shares, mut has_tail, mut factors) = (Vec::new(), false, string.iter().rev().peekable());
    for qubit in (0..string.last().map_or(0, |last| last.qubit + 1)).rev() {
        match factors.next_if(|factor| factor.qubit == qubit).map(|factor| factor.axis) {
            Some(Axis::X | Axis::Y) => {
                shares.push((qubit, 1, true));
                has_tail = !has_tail;
            }
            z => shares.extend((z.is_some() != has_tail).then_some((qubit, 2, false))),
        }
    }
    shares
}

/// Those of the block that has the gate of this number, if any has.
pub fn qubits(job: &PauliJob, number: usize) -> Option<HashSet<u32>> {
    let block = job.additions.blocks.iter().find(|block| block.contains(&number))?;
    let mut qubits = HashSet::new();
    for own in job.gates[block.clone()].iter().map(|gate| shares(job, &gate.pauli)) {
        let is_odd = job.additions.max_length.is_some() && own.iter().map(|share| share.1).sum::<u32>() % 2 == 1;
        qubits.extend(own.iter().map(|share| share.0).chain(if is_odd { 0..job.qubits } else { 0..0 }));
    }
    Some(qubits)
}

pub fn is_kept(job: &PauliJob, qubits: &HashSet<u32>, string: &[Factor]) -> bool {
    let outside = Vec::from_iter(shares(job, string).into_iter().filter(|share| !qubits.contains(&share.0)));
    let size = 1 + outside.iter().map(|share| share.1).sum::<u32>();
    job.max_weight.or(job.additions.max_length).is_none_or(|most| size <= most) || outside.iter().all(|share| !share.2)
}

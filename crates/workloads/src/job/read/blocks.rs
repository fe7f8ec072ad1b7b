//! `{"block": [GATES]}`: commuting rotations that a limit on weight or length takes for one gate.

use std::collections::HashMap;
use std::ops::Range;

use super::JobError;
use super::converted::NOTES;
use super::node::{Node, Object};
use super::pauli::{Strings, gate};
use crate::job::{Axis, Factor, Gate, PauliJob, limits};

/// For each block of a list of gates, its place among the entries, and its rotations.
#[derive(Default)]
pub struct Blocks(pub Vec<(usize, Range<usize>)>);

impl Blocks {
    /// Those that make a difference to a job.
    pub fn for_job(&self, job: &PauliJob) -> Vec<Range<usize>> {
        self.0
            .iter()
            .map(|(_, gates)| gates.clone())
            .filter(|gates| job.limits_strings() && !gates.is_empty())
            .collect()
    }

    /// How many gates come before each entry, and before the end, if there are so many in all.
    pub fn starts(&self, gates: usize) -> Vec<usize> {
        let (mut starts, mut start, mut blocks) = (vec![0], 0, self.0.iter().peekable());
        while start < gates || blocks.peek().is_some() {
            start += blocks.next_if(|(entry, _)| entry + 1 == starts.len()).map_or(1, |(_, own)| own.len());
            starts.push(start);
        }
        starts
    }
}

/// The rotations of an entry that has a `block`.
pub fn rotations(entry: Object<'_>, strings: &mut Strings, parameters: usize) -> Result<Vec<Gate>, JobError> {
    let (entry, mut earlier) = (entry.only(&["block", NOTES])?, Earlier::default());
    entry.required("block")?.list(limits::BLOCK_GATES, |node| {
        let rotation = rotation(node, strings, parameters)?;
        match earlier.add(&rotation.pauli) {
            Some(other) => Err(node.error(format!("this gate does not commute with gate {other} of its block"))),
            None => Ok(rotation),
        }
    })
}

fn rotation(node: Node<'_>, strings: &mut Strings, parameters: usize) -> Result<Gate, JobError> {
    let entry = node.object()?;
    match ["gate", "noise", "block"].into_iter().find(|name| entry.optional(name).is_some()) {
        Some(name) => Err(node.error(format!("a block holds only rotations; put this {name:?} before or after it"))),
        None => gate(node, strings, parameters),
    }
}

/// The strings of a block so far.
#[derive(Default)]
struct Earlier {
    count: usize,
    /// For each factor, a bit for each string that has another axis on its qubit.
    clashes: HashMap<Factor, Vec<u64>>,
}

impl Earlier {
    /// Returns the first that the new string anticommutes with.
    fn add(&mut self, string: &[Factor]) -> Option<usize> {
        let (number, mut odd) = (self.count, vec![0u64; self.count / 64 + 1]);
        self.count += 1;
        for factor in string {
            odd.iter_mut().zip(self.clashes.get(factor).into_iter().flatten()).for_each(|(odd, own)| *odd ^= own);
            for axis in [Axis::X, Axis::Y, Axis::Z].into_iter().filter(|&axis| axis != factor.axis) {
                let clashing = self.clashes.entry(Factor { axis, ..*factor }).or_default();
                clashing.resize(odd.len(), 0);
                clashing[number / 64] |= 1 << (number % 64);
            }
        }
        odd.iter().position(|&word| word != 0).map(|word| 64 * word + odd[word].trailing_zeros() as usize)
    }
}

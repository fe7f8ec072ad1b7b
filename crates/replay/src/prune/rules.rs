//! What a plan is for: whose arithmetic its pairs have, and how its two ends are known.

use crate::Algebra;

pub enum Rules<'a> {
    /// Rotations, and an algebra that gives the worths of keys.
    OfAlgebra(&'a mut dyn Algebra),
    /// Rotations. The plan has the outputs' [ports](Port) in place of their worths.
    Rotations,
    /// The same for a solver's own arithmetic. Its blocks have levels in place of runs of gates.
    Called(Called<'a>),
}

pub struct Called<'a> {
    /// Whether blocks keep their visits' keys.
    pub has_keys: bool,
    /// The most in a block of several groups.
    pub block_visits: usize,
    /// Counts those that this rank is to replay.
    pub kept_pairs: &'a mut u64,
}

/// A place in a solver's list of its inputs, or of its outputs.
#[derive(Clone, Copy)]
pub struct Port {
    pub rank: u32,
    pub index: u32,
}

impl Port {
    /// What stands for it among a plan's seeds or worths. It is exact.
    pub fn number(self) -> f64 {
        (u64::from(self.rank) << 32 | u64::from(self.index)) as f64
    }

    pub fn of_number(number: f64) -> Self {
        Self { rank: (number as u64 >> 32) as u32, index: number as u64 as u32 }
    }
}

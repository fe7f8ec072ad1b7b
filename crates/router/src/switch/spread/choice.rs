//! Which grid a spread crosses.
//!
//! Few hops carry the fewest bytes, and narrow hops take the fewest messages. Routers must agree on the grid before any
//! knows the spread's size, so they go by the sizes of the last ones, which all have heard.

use crate::limits::{HOP_COST_BYTES, MESSAGE_COST_BYTES};
use crate::placement::RouterStage;

pub(super) struct Choice {
    /// The radices of each grid's hops.
    grids: [Vec<u32>; 2],
    /// The most that a router is expected to send. It rises at once and falls by halves, since a large spread loses
    /// more on the wrong grid than a small one.
    expected_bytes: u64,
}

impl Choice {
    pub fn new(grids: &[Vec<RouterStage>; 2]) -> Self {
        let radices = |stages: &Vec<RouterStage>| stages.iter().map(RouterStage::radix).collect();
        Self { grids: grids.each_ref().map(radices), expected_bytes: 0 }
    }

    /// Notes the most that any router has sent in a spread.
    pub fn note(&mut self, bytes: u32) {
        self.expected_bytes = (self.expected_bytes / 2).max(bytes.into());
    }

    /// The grid for the next spread.
    pub fn grid(&self) -> usize {
        let hop_cost = |radix: u64| HOP_COST_BYTES + (radix - 1) * (MESSAGE_COST_BYTES + self.expected_bytes / radix);
        let cost = |grid: usize| self.grids[grid].iter().map(|&radix| hop_cost(radix.into())).sum::<u64>();
        usize::from(cost(1) < cost(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_spreads_take_narrow_hops_unless_large_ones_come_between() {
        let mut choice = Choice { grids: [vec![32], vec![8, 4]], expected_bytes: 0 };
        let grids = [1, 100, 0, 100, 0, 0, 1, 20].map(|messages| {
            choice.note(messages * MESSAGE_COST_BYTES as u32);
            choice.grid()
        });
        assert_eq!(grids, [1, 0, 0, 0, 0, 1, 1, 1]);
    }
}

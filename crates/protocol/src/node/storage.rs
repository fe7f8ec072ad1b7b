//! An agent's part in showing that it sees the [shared storage](crate::storage).

use super::Node;
use crate::{Pace, Sight, Witness};

impl Node {
    /// Call it before the first step, with the mark that lies in this machine's folder.
    pub fn show_mark(&mut self, mark: u32) {
        let needs_proof = self.config.shared_storage && self.config.pace != Pace::Never;
        self.member.report.sight = needs_proof.then_some(Sight { mark, label: mark });
    }

    /// The agent whose mark is to be looked for. A network disk may be slow to show it, so keep looking.
    pub fn wanted_witness(&self) -> Option<Witness> {
        let label = self.member.report.sight?.label;
        self.directive.witness.filter(|witness| witness.sight.label != label)
    }

    /// That agent's mark has been found, and this machine's folder was still its own after that.
    pub fn find_mark(&mut self, witness: Witness) {
        self.member.report.sight.iter_mut().for_each(|sight| sight.label = witness.sight.label);
    }
}

//! The racks of a job whose hosts each know only their own, as under Slurm.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Leader;

impl Leader {
    /// Call it before laying out an attempt. A machine that is away keeps its rack, so that the pairs stay as they are.
    pub(super) fn learn_racks(&mut self) {
        if self.config.means.rack.is_none() {
            return;
        }
        let mut racks = self.config.arrangement.racks.clone();
        racks.resize(self.config.hosts.len(), 0);
        let entries = self.membership.entries.range(..self.config.machines());
        let told: Vec<_> = entries.filter_map(|(machine, entry)| Some((*machine, entry.report.means.rack?))).collect();
        told.iter().for_each(|&(machine, rack)| racks[usize::from(machine)] = rack);
        let mut sizes = BTreeMap::<u16, usize>::new();
        racks.iter().for_each(|rack| *sizes.entry(*rack).or_default() += 1);
        // The job would not survive the loss of such a rack, and the others would need more disk than they have checked.
        if !sizes.values().any(|size| self.config.is_majority(*size)) {
            Arc::make_mut(&mut self.config).arrangement.racks = racks;
        }
    }
}

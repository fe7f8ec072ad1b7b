//! Stands in for the mounts of shared storage, and for the marks that agents leave there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use super::world::World;

#[derive(Default)]
pub struct Mounting {
    /// The hosts that lack the mount, and so have a folder of their own.
    pub bare: BTreeSet<u16>,
    /// How long a mark takes to show on other hosts.
    pub delay: Duration,
    /// The last in each folder, and when it was left.
    marks: BTreeMap<PathBuf, (u32, Duration)>,
}

impl World {
    pub fn leave_mark(&mut self, host: u16, life: u64) -> u32 {
        self.mounting.marks.insert(self.folder(host), (life as u32, self.now));
        life as u32
    }

    pub fn look_for_mark(&mut self, host: u16) {
        let Some(witness) = self.agent(host).and_then(|agent| agent.node.wanted_witness()) else { return };
        let folder = hashferry_store::Folder::path_of(&self.job_dir(host), witness.machine);
        let shows =
            |(mark, since): &(u32, Duration)| *mark == witness.sight.mark && self.now >= *since + self.mounting.delay;
        if self.mounting.marks.get(&folder).is_some_and(shows) {
            self.agent(host).expect("it lives").node.find_mark(witness);
        }
    }

    /// An agent starts afresh when its folder is replaced.
    pub fn set_mount(&mut self, host: u16, is_mounted: bool) {
        let list = self.agent(host).map(|agent| agent.node.host_list().clone());
        self.kill(host);
        _ = if is_mounted { self.mounting.bare.remove(&host) } else { self.mounting.bare.insert(host) };
        if let Some(list) = list {
            self.boot_in_place(host, list, self.place_of(host));
        }
    }
}

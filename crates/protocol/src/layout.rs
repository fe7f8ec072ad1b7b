//! Who runs each rank, who keeps its second copy, and which agents are linked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Config;
use super::placement::{Sharing, place};
use crate::bounds::FULL_MESH_MACHINES;
use crate::copies::Whereabouts;

/// The placement of one attempt, which its leader decides.
#[derive(Debug, Serialize, Deserialize)]
pub struct Layout {
    /// Each rank's machine.
    #[serde(with = "crate::runs")]
    pub machine_of: Vec<u16>,
    /// In order.
    pub members: Vec<u16>,
    /// The memory for ranks on the smallest machine that runs any. It bounds what may wait in routers.
    pub least_room_bytes: u64,
    /// Empty if no copies are made.
    pub(super) buddies: BTreeMap<u16, u16>,
    /// Those by which the buddies were chosen.
    pub(super) whereabouts: Whereabouts,
}

/// Two are equal if they put everything in the same places.
impl PartialEq for Layout {
    fn eq(&self, other: &Self) -> bool {
        let Self { machine_of, members, buddies, whereabouts, least_room_bytes: _ } = self;
        (machine_of, members, buddies, whereabouts)
            == (&other.machine_of, &other.members, &other.buddies, &other.whereabouts)
    }
}

impl Layout {
    /// The layout with every machine present.
    pub fn home(config: &Config) -> Self {
        place(config, &(0..config.machines()).map(|machine| (machine, config.means)).collect(), Sharing::ByCores)
    }

    /// Those of so many machines that are no members.
    pub fn away(&self, machines: u16) -> Vec<u16> {
        (0..machines).filter(|machine| self.members.binary_search(machine).is_err()).collect()
    }

    /// Whether every machine of its list is a member.
    pub fn is_whole(&self) -> bool {
        self.members.len() == self.whereabouts.machines.into()
    }

    pub fn ranks_of(&self, machine: u16) -> Vec<u32> {
        self.ranks_where(|runner| runner == machine)
    }

    /// How many ranks each machine runs, if any.
    pub fn loads(&self) -> BTreeMap<u16, u32> {
        let mut loads = BTreeMap::new();
        self.machine_of.iter().for_each(|machine| *loads.entry(*machine).or_default() += 1);
        loads
    }

    /// The rank that stands for a machine in messages.
    pub fn first_rank(&self, machine: u16) -> u32 {
        self.machine_of.iter().position(|&runner| runner == machine).unwrap_or(0) as u32
    }

    /// Where a machine's second copies go.
    pub fn buddy(&self, machine: u16) -> Option<u16> {
        self.buddies.get(&machine).copied()
    }

    /// The ranks that a machine runs or copies.
    pub fn kept_by(&self, machine: u16) -> Vec<u32> {
        self.ranks_where(|runner| runner == machine || self.buddy(runner) == Some(machine))
    }

    /// The ranks of a job of `old_processes` that this machine's ranks read in a resize. Without one, they are its own.
    pub fn ranks_read_by(&self, machine: u16, old_processes: u32) -> Vec<u32> {
        let readers = (0..old_processes).zip(self.machine_of.iter().cycle());
        readers.filter(|(_, runner)| **runner == machine).map(|(rank, _)| rank).collect()
    }

    fn ranks_where(&self, wanted: impl Fn(u16) -> bool) -> Vec<u32> {
        (0..).zip(&self.machine_of).filter(|(_, runner)| wanted(**runner)).map(|(rank, _)| rank).collect()
    }
}

/// The machines that one always links to: those a power of two away, so that a flood takes log M hops.
pub fn neighbours(machine: u16, machines: u16) -> Vec<u16> {
    let is_near = |other: &u16| {
        let distance = machine.abs_diff(*other);
        machines <= FULL_MESH_MACHINES
            || distance.is_power_of_two()
            || machines.saturating_sub(distance).is_power_of_two()
    };
    (0..machines).filter(|other| *other != machine).filter(is_near).collect()
}

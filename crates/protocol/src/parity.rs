//! Which machines share [parity](hashferry_store::Set), and how they are told to make it.

use std::collections::BTreeMap;

use hashferry_store::{Commit, Set};
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::bounds::{PARITY_CHUNK_BYTES, PARITY_SET_MACHINES};
use crate::copies::Whereabouts;
use crate::host_list::RACK_OF_JOINERS;

/// Stands among the sources for a rank that no machine has. That of a save is rebuilt, and makes up for that of its commit.
pub const REBUILT: u16 = u16::MAX;

/// Asks every member to cover the save at which its ranks are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoverOrder {
    /// Counts from 1 in each attempt.
    pub number: u64,
    pub save: Commit,
    /// The last save that was covered in these sets.
    pub base: Option<Commit>,
}

/// The leader's word on parity, within an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parity {
    /// The one that is being carried out.
    pub order: Option<CoverOrder>,
    /// The last whose covers every member has stored.
    pub settled: Option<CoverOrder>,
    /// The last save of which every machine of these sets still has its cover.
    pub covered: Option<Commit>,
    /// A machine has dropped its cover of that one since.
    pub is_given_up: bool,
    /// The newest of which the survey has found every cover, in whatever sets.
    pub whole: Option<Commit>,
    /// Members that have none of the save lack the room for it beside their older ones.
    pub must_make_way: bool,
}

impl Parity {
    pub fn covers(&self, safe_point: u64) -> bool {
        self.covered.is_some_and(|save| save.safe_point == safe_point)
    }
}

impl Whereabouts {
    /// Each machine comes with its first rank.
    ///
    /// Joiners count as one rack until that would leave no sets, since parity that outlasts one of them is better than none.
    pub(crate) fn parity_sets(&self, runners: impl IntoIterator<Item = (u16, usize)>) -> Vec<Vec<u16>> {
        let runners = Vec::from_iter(runners);
        let one_by_one = |machine| match self.racks.get(usize::from(machine)) {
            Some(&RACK_OF_JOINERS) => self.shared_host(machine),
            _ => self.group(machine),
        };
        deal(&runners, |machine| self.group(machine)).or_else(|| deal(&runners, one_by_one)).unwrap_or_default()
    }
}

/// Sets that have no two machines of one group, unless they would be mere pairs.
fn deal(runners: &[(u16, usize)], group: impl Fn(u16) -> Option<u64>) -> Option<Vec<Vec<u16>>> {
    let mut runners = Vec::from_iter(runners.iter().map(|&(machine, rank)| (group(machine), rank, machine)));
    runners.sort_unstable();
    let largest_group = runners.chunk_by(|one, next| one.0.is_some() && one.0 == next.0).map(<[_]>::len).max();
    let count = runners.len().div_ceil(PARITY_SET_MACHINES).max(largest_group.unwrap_or(1));
    let set = |first| runners.iter().skip(first).step_by(count).map(|(.., machine)| *machine).collect();
    (runners.len() > 2 * count).then(|| (0..count).map(set).collect())
}

impl Layout {
    /// The machines of each set, in order. There are none if parity would be no smaller than second copies.
    ///
    /// The machines that run ranks are dealt out rack by rack, so no set has two of one rack. Without racks, those of a set are
    /// an eighth of the list apart. They go by their ranks, so a spare takes the place of the machine that it replaces.
    pub fn parity_sets(&self) -> Vec<Vec<u16>> {
        let mut first_ranks = BTreeMap::new();
        self.machine_of.iter().enumerate().for_each(|(rank, machine)| _ = first_ranks.entry(*machine).or_insert(rank));
        if self.buddies.is_empty() { Vec::new() } else { self.whereabouts.parity_sets(first_ranks) }
    }

    pub fn ranks_in(&self, machines: &[u16]) -> Set {
        Set { ranks: machines.iter().map(|machine| self.ranks_of(*machine)).collect(), chunk_bytes: PARITY_CHUNK_BYTES }
    }
}

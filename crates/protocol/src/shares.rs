//! What the fullest machine holds, which a launcher needs to know before there is a layout.

use std::collections::BTreeMap;

use crate::Arrangement;
use crate::copies::{self, OddOnes, Whereabouts};

/// Which machine is lost matters only on short lists, so no more than these are tried.
const TRIED_LOSSES: u16 = 16;

/// What the fullest machine of a layout holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shares {
    /// The most ranks that one machine runs.
    pub run: u32,
    /// The most that one runs or keeps a second copy of.
    pub kept: u32,
    /// Whether the machines form sets for parity.
    pub has_parity: bool,
}

impl Arrangement {
    /// Those with all machines there.
    pub fn shares(&self, processes: u32, machines: u16) -> Shares {
        let mut loads: BTreeMap<_, _> = (0..machines).map(|machine| (machine, 0)).collect();
        self.homes(processes, machines).for_each(|home| *loads.entry(home).or_default() += 1);
        self.shares_of(&loads, machines, OddOnes::CopyOneWay)
    }

    /// Those once one machine has been lost, in the layout that a job falls back on if its disks are short. `None` if the rest are
    /// no majority.
    pub fn shares_after_a_loss(&self, processes: u32, machines: u16) -> Option<Shares> {
        let workers = self.workers(machines);
        let (listed, heirs) = if workers < machines { (workers + 1, workers) } else { (workers, workers - 1) };
        let without = |lost: u16| {
            let load = |machine| if machine < listed { processes.div_ceil(heirs.into()) } else { 0 };
            let loads = (0..machines).filter(|machine| *machine != lost).map(|machine| (machine, load(machine)));
            self.shares_of(&loads.collect(), machines, OddOnes::JoinRings)
        };
        let tried = (0..workers).step_by(usize::from(workers.div_ceil(TRIED_LOSSES))).filter(|_| machines > 2);
        tried.map(without).chain((machines > 2).then(|| self.shares(processes, machines))).reduce(|one, other| Shares {
            run: one.run.max(other.run),
            kept: one.kept.max(other.kept).min(processes),
            has_parity: one.has_parity && other.has_parity,
        })
    }

    fn shares_of(&self, loads: &BTreeMap<u16, u32>, machines: u16, odd_ones: OddOnes) -> Shares {
        let whereabouts = Whereabouts::new(self, machines, &BTreeMap::new());
        let buddies = copies::buddies(self, &whereabouts, loads, odd_ones);
        let runners = loads.iter().filter(|(_, load)| **load > 0).map(|(machine, _)| (*machine, usize::from(*machine)));
        Shares {
            run: loads.values().copied().max().unwrap_or(0),
            kept: copies::ranks_kept(loads, &buddies).into_values().max().unwrap_or(0),
            has_parity: !whereabouts.parity_sets(runners).is_empty(),
        }
    }
}

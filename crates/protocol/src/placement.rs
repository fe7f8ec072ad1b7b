//! Decides the layout of an attempt. It is a pure function, and no bit of a result depends on it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use super::{Config, Layout, copies};
use crate::bounds::{TAKEOVER_SPREAD, ZONE_RANKS};
use crate::copies::{OddOnes, Whereabouts};
use crate::{Arrangement, Pace};

/// Machines that are alike still differ in free memory, by up to about one part in so many.
const ALIKE_ROOM_PARTS: u64 = 32;

/// What a machine has for its ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Means {
    pub cores: u64,
    pub room_bytes: u64,
    /// What a rank may take there, however much room there is.
    pub allowed_bytes: Option<u64>,
    /// What its launcher knows that a rank needs, at least.
    pub need_bytes: u64,
    /// Its folder is held in memory, and its room allows for as many second copies as it runs ranks.
    pub holds_folder: bool,
    /// How many ranks its disk can hold, with second copies, if its launcher knows.
    pub most_ranks_kept: Option<u64>,
    /// A number for its rack, if each host knows only its own.
    pub rack: Option<u16>,
    /// A number for its host's running kernel. One host may be listed under several names.
    pub host: u64,
    /// One for the path of its `--dir` there.
    pub dir: u64,
    /// Names the state folder that it has, for as long as that is not lost. On shared storage, it names the host.
    pub disk: u64,
    /// Its launcher writes to one log with others, as under `mpirun`.
    pub shares_log: bool,
    /// The leader has found it slow, so it runs only the ranks that cannot leave it, unless memory is short.
    pub is_slow: bool,
}

impl Means {
    /// What each of so many ranks has there.
    pub fn budget_bytes(&self, ranks: u32) -> u64 {
        let share_bytes = self.room_bytes.checked_div(ranks.into());
        share_bytes.map_or(u64::MAX, |bytes| bytes.min(self.allowed_bytes.unwrap_or(u64::MAX)))
    }
}

pub fn less_noise(bytes: u64) -> u64 {
    bytes - bytes / ALIKE_ROOM_PARTS
}

/// Only some hosts may have the job's count.
pub fn need_bytes(members: &BTreeMap<u16, Means>) -> u64 {
    members.values().map(|means| means.need_bytes).max().unwrap_or(0)
}

/// The least memory that any rank has.
pub fn tightest_bytes(layout: &Layout, members: &BTreeMap<u16, Means>) -> u64 {
    layout.loads().iter().map(|(machine, load)| members[machine].budget_bytes(*load)).min().unwrap_or(u64::MAX)
}

/// What sets the pace of a job whose ranks have equal work. A rank uses one core at most.
pub fn most_ranks_a_core(layout: &Layout, members: &BTreeMap<u16, Means>) -> f32 {
    layout.loads().iter().map(|(machine, load)| *load as f32 / members[machine].cores as f32).fold(1.0, f32::max)
}

/// How the ranks of the machines that are away are shared out.
#[derive(Clone, Copy, PartialEq)]
pub enum Sharing {
    /// Each one's go to an idle spare, or else to the few members with most cores for a rank.
    ByCores,
    /// They go to as many members as it takes to leave the tightest rank the most memory. So do those that a small
    /// member has no room for.
    ByRoom,
}

/// `members` is not empty. Each runs its own ranks if it can, so that a take-over moves little.
pub fn place(config: &Config, members: &BTreeMap<u16, Means>, sharing: Sharing) -> Layout {
    let mut machine_of = homes(config);
    let mut loads: BTreeMap<_, _> = members.keys().map(|member| (*member, 0)).collect();
    let mut orphans = BTreeMap::<u16, Vec<usize>>::new();
    // With unequal shares, a folder in memory could get more copies than its host has room for.
    let may_leave = sharing == Sharing::ByRoom && !members.values().any(|means| means.holds_folder);
    let enough_bytes = if may_leave { enough_bytes(config.processes, members) } else { 0 };
    let mut runners = members.clone();
    if sharing == Sharing::ByCores && members.values().any(|means| !means.is_slow) {
        runners.retain(|_, means| !means.is_slow);
    }
    for (rank, home) in machine_of.iter().enumerate() {
        let may_stay = |load: u32| {
            rank < config.anchored_ranks as usize
                || runners.get(home).is_some_and(|means| means.room_bytes / u64::from(load + 1) >= enough_bytes)
        };
        match loads.get_mut(home).filter(|load| may_stay(**load)) {
            Some(load) => *load += 1,
            None => orphans.entry(*home).or_default().push(rank),
        }
    }
    let mut unplaced = Vec::new();
    for (lost, ranks) in orphans {
        let spare = || least_crowded(lost, &runners, &loads, sharing).into_iter().find(|heir| loads[heir] == 0);
        match (sharing == Sharing::ByCores && unplaced.is_empty()).then(spare).flatten() {
            Some(spare) => {
                loads.insert(spare, ranks.len() as u32);
                ranks.into_iter().for_each(|rank| machine_of[rank] = spare);
            }
            None => unplaced.push(ranks),
        }
    }
    if let Some(first) = unplaced.first() {
        let (ranks, mut heirs) = (unplaced.concat(), least_crowded(machine_of[first[0]], &runners, &loads, sharing));
        if sharing == Sharing::ByCores {
            heirs.truncate(TAKEOVER_SPREAD * unplaced.len());
        }
        hand_out(&ranks, quotas(&heirs, ranks.len(), &runners, &mut loads, sharing), &mut machine_of);
    }
    with_copies(config, members, machine_of, sharing)
}

/// The layout in which these members run the ranks as given.
fn with_copies(config: &Config, members: &BTreeMap<u16, Means>, machine_of: Vec<u16>, sharing: Sharing) -> Layout {
    let mut loads: BTreeMap<_, _> = members.keys().map(|member| (*member, 0)).collect();
    machine_of.iter().for_each(|machine| *loads.entry(*machine).or_default() += 1);
    let has_copies = config.pace != Pace::Never && !config.shared_storage;
    let is_tight = sharing == Sharing::ByRoom && members.len() < config.hosts.len();
    let odd_ones = if is_tight { OddOnes::JoinRings } else { OddOnes::CopyOneWay };
    let whereabouts = Whereabouts::new(&config.arrangement, config.machines(), members);
    let buddies = has_copies.then(|| copies::buddies(&config.arrangement, &whereabouts, &loads, odd_ones));
    let runners = members.iter().filter(|(machine, _)| loads[machine] > 0);
    let least_room_bytes = runners.map(|(_, means)| means.room_bytes).min().unwrap_or(0);
    Layout {
        machine_of,
        least_room_bytes,
        members: loads.into_keys().collect(),
        buddies: buddies.unwrap_or_default(),
        whereabouts,
    }
}

/// A rank with this share of its own machine gains nothing by leaving it.
fn enough_bytes(processes: u32, members: &BTreeMap<u16, Means>) -> u64 {
    let mut next_shares: BinaryHeap<_> =
        members.values().map(|means| (means.room_bytes, means.room_bytes, 1)).collect();
    let deal = || {
        let (share_bytes, room_bytes, ranks) = next_shares.pop()?;
        next_shares.push((room_bytes / (ranks + 1), room_bytes, ranks + 1));
        Some(share_bytes)
    };
    let best_bytes = std::iter::from_fn(deal).take(processes as usize).last().unwrap_or(0);
    let allowed_bytes = members.values().map(|means| means.allowed_bytes.unwrap_or(u64::MAX)).max().unwrap_or(0);
    need_bytes(members).clamp(less_noise(best_bytes), best_bytes).min(allowed_bytes)
}

/// Each rank's machine when all are there.
pub fn homes(config: &Config) -> Vec<u16> {
    config.placed.clone().unwrap_or_else(|| config.arrangement.homes(config.processes, config.machines()).collect())
}

/// That of a machine with one rank more than `load`. Positive floats are in the order of their bits.
fn crowding(Means { cores, room_bytes, .. }: Means, load: u32, sharing: Sharing) -> u64 {
    (f64::from(load + 1) / if sharing == Sharing::ByRoom { room_bytes } else { cores } as f64).to_bits()
}

/// The members in the order in which they inherit. Of equals, those that follow the lost machine come first.
fn least_crowded(lost: u16, members: &BTreeMap<u16, Means>, loads: &BTreeMap<u16, u32>, sharing: Sharing) -> Vec<u16> {
    let mut heirs: Vec<_> = members.range(lost..).chain(members.range(..lost)).map(|(heir, _)| *heir).collect();
    heirs.sort_by_cached_key(|heir| crowding(members[heir], loads[heir], sharing));
    heirs
}

/// How many of so many ranks each heir takes. They are added to `loads`.
fn quotas(
    heirs: &[u16],
    ranks: usize,
    members: &BTreeMap<u16, Means>,
    loads: &mut BTreeMap<u16, u32>,
    sharing: Sharing,
) -> Vec<(u16, usize)> {
    let mut quotas: Vec<_> = heirs.iter().map(|heir| (*heir, 0)).collect();
    let turn = |place: usize, load| Reverse((crowding(members[&heirs[place]], load, sharing), place));
    let mut turns: BinaryHeap<_> = heirs.iter().enumerate().map(|(place, heir)| turn(place, loads[heir])).collect();
    for _ in 0..ranks {
        let Reverse((_, place)) = turns.pop().expect("there are members");
        let load = loads.entry(heirs[place]).or_default();
        (quotas[place].1, *load) = (quotas[place].1 + 1, *load + 1);
        turns.push(turn(place, *load));
    }
    quotas
}

/// Each heir gets as many whole zones as its quota holds, and then a run of the ranks that are left. No quota is raised
/// for a zone's sake, since every round waits for the fullest heir.
fn hand_out(ranks: &[usize], mut quotas: Vec<(u16, usize)>, machine_of: &mut [u16]) {
    let mut left = Vec::new();
    for zone in ranks.chunk_by(|one, next| one / ZONE_RANKS == next / ZONE_RANKS) {
        match quotas.iter_mut().find(|(_, quota)| *quota >= zone.len()) {
            Some((heir, quota)) => {
                *quota -= zone.len();
                zone.iter().for_each(|rank| machine_of[*rank] = *heir);
            }
            None => left.extend_from_slice(zone),
        }
    }
    let takers = quotas.into_iter().flat_map(|(heir, quota)| repeat_n(heir, quota));
    left.into_iter().zip(takers).for_each(|(rank, heir)| machine_of[rank] = heir);
}

impl Arrangement {
    /// How many of so many machines run ranks when all are there.
    pub fn workers(&self, machines: u16) -> u16 {
        machines.saturating_sub(self.spares).max(1)
    }

    pub(crate) fn homes(&self, processes: u32, machines: u16) -> impl Iterator<Item = u16> {
        let (processes, workers) = (u64::from(processes), u64::from(self.workers(machines)));
        (0..processes).map(move |rank| (rank * workers.min(processes) / processes) as u16)
    }
}

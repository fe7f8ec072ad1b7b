//! Which machine keeps the second copies of each one's ranks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::mutation::Mutation;
use crate::{Arrangement, Means};

/// What becomes of the machines that find no partner, as after a lost rack.
#[derive(Clone, Copy, PartialEq)]
pub enum OddOnes {
    /// Each copies to a machine that then keeps three shares. That moves least.
    CopyOneWay,
    /// Each goes between a machine and its buddy, so that all keep two shares.
    JoinRings,
}

/// The *buddy* of each member that has ranks. `loads` gives every member, with the number of ranks that it runs.
///
/// Fixed pairs lose data only if both of one pair fail. They stay as they are when another machine is lost, so that a
/// take-over copies little.
pub fn buddies(
    arrangement: &Arrangement,
    whereabouts: &Whereabouts,
    loads: &BTreeMap<u16, u32>,
    rule: OddOnes,
) -> BTreeMap<u16, u16> {
    let (machines, are_far) = (whereabouts.machines, |one, other| whereabouts.are_far_apart(one, other));
    // Two of three are a majority, so a job cannot lose two neighbours of so few in any case.
    let may_pair = |nearness: Nearness| nearness.shared == Shared::Nothing && (nearness.in_list == 0 || machines <= 3);
    let pairs = fixed_pairs(arrangement, machines).into_iter().filter(|&[one, other]| {
        let is_sound = may_pair(whereabouts.nearness(one, other)) || Mutation::PairNeighbours.is_active();
        is_sound && loads.contains_key(&one) && loads.contains_key(&other)
    });
    let mut buddies: BTreeMap<_, _> = pairs.flat_map(|[one, other]| [(one, other), (other, one)]).collect();
    let is_single = |machine: &u16| loads[machine] > 0 && !buddies.contains_key(machine);
    let (mut singles, mut odd_ones): (Vec<_>, _) =
        (loads.keys().rev().copied().filter(is_single).collect(), Vec::new());
    while let Some(single) = singles.pop() {
        match singles.iter().rposition(|&other| are_far(single, other)) {
            Some(place) => {
                let other = singles.remove(place);
                buddies.extend([(single, other), (other, single)]);
            }
            None => odd_ones.push(single),
        }
    }
    if rule == OddOnes::JoinRings {
        odd_ones.retain(|&odd| {
            let links = buddies.iter().filter(|(from, to)| are_far(odd, **from) && are_far(odd, **to));
            let link = links.min_by_key(|(from, to)| (loads[*from] == 0, buddies.get(*to) != Some(*from)));
            link.map(|(from, to)| [(*from, odd), (odd, *to)]).map(|ring| buddies.extend(ring)).is_none()
        });
    }
    let mut kept = ranks_kept(loads, &buddies);
    for odd in odd_ones {
        let others = kept.iter_mut().filter(|(other, _)| **other != odd);
        let best = others
            .min_by_key(|(other, kept)| (whereabouts.nearness(odd, **other), **kept, Reverse(odd.abs_diff(**other))));
        if let Some((buddy, kept)) = best {
            *kept += loads[&odd];
            buddies.insert(odd, *buddy);
        }
    }
    buddies
}

/// How many ranks each member runs or copies.
pub fn ranks_kept(loads: &BTreeMap<u16, u32>, buddies: &BTreeMap<u16, u16>) -> BTreeMap<u16, u32> {
    let mut kept = loads.clone();
    buddies.iter().for_each(|(machine, buddy)| *kept.entry(*buddy).or_default() += loads.get(machine).unwrap_or(&0));
    kept
}

/// Machines that are half the list apart, once that is sorted by rack.
fn fixed_pairs(arrangement: &Arrangement, machines: u16) -> Vec<[u16; 2]> {
    if Mutation::PairNeighbours.is_active() {
        return (0..machines / 2).map(|pair| [2 * pair, 2 * pair + 1]).collect();
    }
    let mut workers: Vec<_> = (0..arrangement.workers(machines)).collect();
    workers.sort_by_key(|machine| arrangement.rack(*machine));
    let (first, second) = workers.split_at(workers.len() / 2);
    first.iter().zip(second).map(|(one, other)| [*one, *other]).collect()
}

/// Where the machines stand, as far as the leader knows. A layout carries it, so that its members judge as the leader did.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub machines: u16,
    pub racks: Vec<u16>,
    /// The members that share their host with another, and the numbers of that host and of their `--dir`.
    lodgers: BTreeMap<u16, (u64, u64)>,
    /// A host that has all members cannot be avoided, so they are told apart as if each had its own.
    is_one_host: bool,
}

/// What two machines have in common, from the least likely to take both at once.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Shared {
    #[default]
    Nothing,
    Rack,
    Host,
    Folder,
}

/// How likely two machines are to fail together. The default is far enough apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Nearness {
    shared: Shared,
    /// 0 if they are in two racks, or else are no neighbours, and no run of up to a quarter of the list has both.
    in_list: u16,
}

impl Whereabouts {
    pub fn new(arrangement: &Arrangement, machines: u16, members: &BTreeMap<u16, Means>) -> Self {
        let mut on_host = BTreeMap::<u64, usize>::new();
        members.values().for_each(|means| *on_host.entry(means.host).or_default() += 1);
        let (is_one_host, dirs) = (on_host.len() == 1, BTreeSet::from_iter(members.values().map(|means| means.dir)));
        let lodgers = members.iter().filter(|(_, means)| on_host[&means.host] > 1 && (!is_one_host || dirs.len() > 1));
        let lodgers = lodgers.map(|(machine, means)| (*machine, (means.host, means.dir))).collect();
        Self { machines, racks: arrangement.racks.clone(), lodgers, is_one_host }
    }

    /// Whether two machines are unlikely to fail together.
    pub fn are_far_apart(&self, one: u16, other: u16) -> bool {
        self.nearness(one, other) == Nearness::default()
    }

    /// Its rack, or else its host if that has other members too. Machines of one group are likely to fail together.
    pub fn group(&self, machine: u16) -> Option<u64> {
        self.racks.get(usize::from(machine)).map(|rack| u64::from(*rack)).or(self.shared_host(machine))
    }

    pub fn shared_host(&self, machine: u16) -> Option<u64> {
        self.lodgers.get(&machine).filter(|_| !self.is_one_host).map(|(host, _)| *host)
    }

    fn nearness(&self, one: u16, other: u16) -> Nearness {
        let racks = self.racks.get(usize::from(one)).zip(self.racks.get(usize::from(other)));
        let shared = match (self.lodgers.get(&one).zip(self.lodgers.get(&other)), racks) {
            (Some((own, others)), _) if own == others => Shared::Folder,
            (Some(((own, _), (others, _))), _) if own == others && !self.is_one_host => Shared::Host,
            (_, Some((own, others))) if own == others => Shared::Rack,
            (_, Some(_)) => return Nearness::default(),
            (_, None) => Shared::Nothing,
        };
        Nearness { shared, in_list: self.machines.div_ceil(4).max(2).saturating_sub(one.abs_diff(other)) }
    }
}

//! Which machine keeps the second copies of each one's ranks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::Arrangement;
use crate::mutation::Mutation;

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
    machines: u16,
    loads: &BTreeMap<u16, u32>,
    rule: OddOnes,
) -> BTreeMap<u16, u16> {
    let nearness = |one, other| nearness(arrangement, machines, one, other);
    let pairs =
        fixed_pairs(arrangement, machines).into_iter().filter(|pair| pair.iter().all(|one| loads.contains_key(one)));
    let mut buddies: BTreeMap<_, _> = pairs.flat_map(|[one, other]| [(one, other), (other, one)]).collect();
    let is_single = |machine: &u16| loads[machine] > 0 && !buddies.contains_key(machine);
    let (mut singles, mut odd_ones): (Vec<_>, _) =
        (loads.keys().rev().copied().filter(is_single).collect(), Vec::new());
    while let Some(single) = singles.pop() {
        match singles.iter().rposition(|&other| nearness(single, other) == 0) {
            Some(place) => {
                let other = singles.remove(place);
                buddies.extend([(single, other), (other, single)]);
            }
            None => odd_ones.push(single),
        }
    }
    if rule == OddOnes::JoinRings {
        odd_ones.retain(|&odd| {
            let links = buddies.iter().filter(|(from, to)| nearness(odd, **from) + nearness(odd, **to) == 0);
            let link = links.min_by_key(|(from, to)| (loads[*from] == 0, buddies.get(*to) != Some(*from)));
            link.map(|(from, to)| [(*from, odd), (odd, *to)]).map(|ring| buddies.extend(ring)).is_none()
        });
    }
    let mut kept = ranks_kept(loads, &buddies);
    for odd in odd_ones {
        let others = kept.iter_mut().filter(|(other, _)| **other != odd);
        let best = others.min_by_key(|(other, kept)| (nearness(odd, **other), **kept, Reverse(odd.abs_diff(**other))));
        if let Some((buddy, kept)) = best {
            *kept += loads[&odd];
            buddies.insert(odd, *buddy);
        }
    }
    buddies
}

/// Whether two machines are unlikely to fail together.
pub fn are_far_apart(arrangement: &Arrangement, machines: u16, one: u16, other: u16) -> bool {
    nearness(arrangement, machines, one, other) == 0
}

/// How many ranks each member runs or copies.
pub fn ranks_kept(loads: &BTreeMap<u16, u32>, buddies: &BTreeMap<u16, u16>) -> BTreeMap<u16, u32> {
    let mut kept = loads.clone();
    buddies.iter().for_each(|(machine, buddy)| *kept.entry(*buddy).or_default() += loads[machine]);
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
    let pairs = first.iter().zip(second).map(|(one, other)| [*one, *other]);
    pairs
        .filter(|&[one, other]| arrangement.racks.is_empty() || arrangement.rack(one) != arrangement.rack(other))
        .collect()
}

/// How likely two machines are to fail together, where 0 is far enough apart. With no racks given, that takes two that
/// are no neighbours in the list, and that no run of up to a quarter of it has both of.
fn nearness(arrangement: &Arrangement, machines: u16, one: u16, other: u16) -> u16 {
    let in_list = machines.div_ceil(4).max(2).saturating_sub(one.abs_diff(other));
    match (arrangement.rack(one), arrangement.rack(other)) {
        (None, None) => in_list,
        (own, others) if own == others => 1 + in_list,
        _ => 0,
    }
}

//! Which machine keeps the second copies of each one's ranks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Config;
use crate::mutation::Mutation;

/// Each member's *buddy*. `loads` gives every member, with the number of ranks that it runs.
///
/// Fixed pairs lose data only if both of one pair fail. They stay as they are when another machine is lost, so that a
/// take-over copies little.
pub fn buddies(config: &Config, loads: &BTreeMap<u16, u32>) -> BTreeMap<u16, u16> {
    let machines = config.machines();
    let paired =
        |&machine: &u16| Some((machine, partner(machine, machines).filter(|other| loads.contains_key(other))?));
    let mut buddies: BTreeMap<_, _> = loads.keys().filter_map(paired).collect();
    let mut singles: Vec<_> = loads.keys().rev().copied().filter(|machine| !buddies.contains_key(machine)).collect();
    let mut odd_ones = Vec::new();
    while let Some(single) = singles.pop() {
        match singles.iter().rposition(|&other| nearness(single, other, machines) == 0) {
            Some(place) => {
                let other = singles.remove(place);
                buddies.extend([(single, other), (other, single)]);
            }
            None => odd_ones.push(single),
        }
    }
    let mut kept = loads.clone();
    buddies.iter().for_each(|(machine, buddy)| *kept.entry(*buddy).or_default() += loads[machine]);
    for odd in odd_ones {
        let others = kept.iter_mut().filter(|(other, _)| **other != odd);
        let best = others
            .min_by_key(|(other, kept)| (nearness(odd, **other, machines), **kept, Reverse(odd.abs_diff(**other))));
        if let Some((buddy, kept)) = best {
            *kept += loads[&odd];
            buddies.insert(odd, *buddy);
        }
    }
    buddies
}

/// The machine half the list away. The last of an odd number has none.
fn partner(machine: u16, machines: u16) -> Option<u16> {
    if Mutation::PairNeighbours.is_active() {
        return Some(machine ^ 1);
    }
    let half = machines / 2;
    (machine < 2 * half).then(|| machine.checked_sub(half).unwrap_or_else(|| machine + half))
}

/// Neighbours in the list tend to share a chassis or a rack. This is 0 for two machines that are no neighbours, and
/// that no run of up to a quarter of the list has both of.
fn nearness(one: u16, other: u16, machines: u16) -> u16 {
    machines.div_ceil(4).max(2).saturating_sub(one.abs_diff(other))
}

//! Deals out the heaviest groups one by one, where a stage has too few for [draws](super::placement) to keep the ranks even.
//!
//! Each rank lists its own in its part of a table, which joins the reduction of the demand. All then deal them out alike.

use std::cmp::Reverse;

use super::wish::Wish;

/// The table has so many entries, or up to one for each rank.
const ENTRIES: usize = 256;

/// A lighter share of a rank's weight is left to the draws.
const LEAST_SHARE: u64 = 64;

/// A group's weight, and the rank that it wishes for plus 1, or else 0.
pub type Entry = [f32; 2];

pub fn entries_per_rank(processes: u32) -> usize {
    (ENTRIES / processes as usize).max(1)
}

pub fn entry(weight: u32, wish: Wish) -> Entry {
    [weight as f32, if wish.strength == 0 { 0.0 } else { (wish.rank + 1) as f32 }]
}

/// The numbers of a rank's heaviest groups, up to so many.
pub fn choose(weights: impl Iterator<Item = u32> + Clone, most: usize) -> Vec<usize> {
    let least = weights.clone().map(u64::from).sum::<u64>() / LEAST_SHARE;
    let mut heavy = Vec::from_iter(weights.enumerate().filter(|&(_, weight)| u64::from(weight) > least));
    heavy.sort_unstable_by_key(|&(number, weight)| (Reverse(weight), number));
    heavy.into_iter().take(most).map(|(number, _)| number).collect()
}

/// Returns the rank of each entry, and adds it to that rank's load. The heaviest go first. Each has its wish if that rank has
/// room, and otherwise goes to the nearest with the least load.
pub fn deal(entries: &[Entry], capacity: f32, loads: &mut [f32]) -> Vec<u32> {
    let mut order = Vec::from_iter((0..entries.len()).filter(|&place| entries[place][0] > 0.0));
    order.sort_unstable_by_key(|&place| (Reverse(entries[place][0].to_bits()), place));
    let (mut ranks, each) = (vec![0; entries.len()], entries.len() / loads.len());
    for place in order {
        let ([weight, wish], home) = (entries[place], place / each);
        let wished = (wish as usize).checked_sub(1);
        let lightest = || (0..loads.len()).min_by_key(|&rank| (loads[rank].to_bits(), rank ^ wished.unwrap_or(home)));
        let rank = wished.filter(|&rank| loads[rank] + weight <= capacity).or_else(lightest).unwrap_or(home);
        loads[rank] += weight;
        ranks[place] = rank as u32;
    }
    ranks
}

#[test]
fn wishes_hold_until_a_rank_is_full() {
    let entries = [[4.0, 3.0], [9.0, 3.0], [0.0, 0.0], [6.0, 3.0], [5.0, 0.0], [1.0, 3.0]];
    let mut loads = [0.0; 3];
    assert_eq!(deal(&entries, 10.0, &mut loads), [1, 2, 0, 0, 1, 2]);
    assert_eq!(loads, [6.0, 9.0, 10.0]);
    assert_eq!(choose([7, 1, 90, 7, 30].into_iter(), 3), [2, 4, 0]);
    assert_eq!(choose([1; 100].into_iter(), 3), [0; 0]);
}

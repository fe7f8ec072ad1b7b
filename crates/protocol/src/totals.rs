//! What ranks have used, added up on each machine and then over all.

use hashferry_control::Stats;
use serde::{Deserialize, Serialize};

/// Each field's extreme, middle and sum over some ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub ranks: u32,
    pub max: Stats,
    /// Over several machines it is the median of theirs, each counted once for each of its ranks.
    pub median: Stats,
    pub sum: Stats,
}

type Field = fn(&Stats) -> u64;

impl Totals {
    pub fn of_ranks(ranks: &[Stats]) -> Self {
        let each = Vec::from_iter(ranks.iter().map(|&own| Self { ranks: 1, max: own, median: own, sum: own }));
        Self::of_parts(&Vec::from_iter(&each))
    }

    pub fn of_parts(parts: &[&Self]) -> Self {
        let ranks = parts.iter().map(|part| part.ranks).sum();
        let median = |field: Field| {
            let mut values = Vec::from_iter(parts.iter().map(|part| (field(&part.median), part.ranks)));
            values.sort_unstable();
            let mut each_rank =
                values.into_iter().flat_map(|(value, ranks)| std::iter::repeat_n(value, ranks as usize));
            each_rank.nth(ranks as usize / 2).unwrap_or(0)
        };
        Self {
            ranks,
            max: by_field(&|field| parts.iter().map(|part| field(&part.max)).max().unwrap_or(0)),
            median: by_field(&median),
            sum: by_field(&|field| parts.iter().map(|part| field(&part.sum)).sum()),
        }
    }
}

fn by_field(combine: &dyn Fn(Field) -> u64) -> Stats {
    Stats {
        peak_rss_bytes: combine(|stats| stats.peak_rss_bytes),
        exact_peak_rss_bytes: combine(|stats| stats.exact_peak_rss_bytes),
        private_bytes: combine(|stats| stats.private_bytes),
        shared_bytes: combine(|stats| stats.shared_bytes),
        routing_bytes: combine(|stats| stats.routing_bytes),
        local_bytes: combine(|stats| stats.local_bytes),
        traffic_bytes: combine(|stats| stats.traffic_bytes),
        messages: combine(|stats| stats.messages),
        links: combine(|stats| stats.links),
        socket_bytes: combine(|stats| stats.socket_bytes),
        rounds: combine(|stats| stats.rounds),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_count_by_their_ranks() {
        let machine = |values: &[u64]| {
            Totals::of_ranks(&Vec::from_iter(values.iter().map(|&rounds| Stats { rounds, ..Stats::default() })))
        };
        let figures = |totals: Totals| [totals.max.rounds, totals.median.rounds, totals.sum.rounds];
        assert_eq!(figures(machine(&[9, 1, 4, 2])), [9, 4, 16]);
        let machines = [&machine(&[20]), &machine(&[]), &machine(&[5, 3, 4, 6, 7]), &machine(&[30])];
        assert_eq!(figures(Totals::of_parts(&machines)), [30, 5, 75]);
    }
}

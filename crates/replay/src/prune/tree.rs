//! Finds the trees of a block with keys, by which a replay gets from each root's key to those of the other visits.
//!
//! Trees grow from their roots, in sweeps over the pairs that they have not reached, forward and backward in turn.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::{Forest, Pair};

use super::draft::Draft;

pub struct Trees {
    /// For each visit of the block, its tree, counted from 1.
    pub labels: Buffer<u32>,
    /// For each tree, its root among the block's visits.
    pub roots: Buffer<u32>,
    /// The pairs that no tree has reached.
    left: Buffer<u32>,
    forest: Forest,
}

impl Trees {
    pub fn new(budget: &Budget) -> Self {
        let [labels, roots, left] = [(); 3].map(|()| Buffer::new(budget));
        Self { labels, roots, left, forest: Forest::new(budget) }
    }

    /// Sets `edges` to an end of each visit but the roots, whose partner's has come before. `places` has the place in the
    /// block of each visit of the draft.
    #[inline(always)]
    pub fn grow(&mut self, draft: &Draft, pairs: &[[u32; 2]], places: &[u32], edges: &mut Buffer<u32>) -> Result<()> {
        // Pruning seldom splits a group, so one root for each key is nearly always enough.
        self.roots.set_len(draft.key_starts.len())?;
        let roots = &mut self.roots[..];
        draft.visits.iter().zip(places).rev().for_each(|(visit, &place)| roots[visit.key as usize] = place);
        self.labels.clear();
        self.labels.resize(places.len(), 0)?;
        self.left.set_len(pairs.len() + 1)?;
        edges.set_len(places.len())?;
        let mut sweep = Sweep { pairs, labels: &mut self.labels, edges, reached: 0 };
        roots.iter().zip(1..).for_each(|(&root, label)| sweep.labels[root as usize] = label);

        let left = &mut self.left[..];
        let mut count = (0..pairs.len() as u32).fold(0, |count, pair| {
            left[count] = pair;
            count + usize::from(sweep.misses(pair))
        });
        let mut left = &mut left[..count];
        while count > 0 {
            let (reached, mut first) = (sweep.reached, count);
            for place in (0..count).rev() {
                let pair = left[place];
                left[first - 1] = pair;
                first -= usize::from(sweep.misses(pair));
            }
            (left, count) = (&mut left[first..], 0);
            for place in 0..left.len() {
                let pair = left[place];
                left[count] = pair;
                count += usize::from(sweep.misses(pair));
            }
            left = &mut left[..count];
            if sweep.reached == reached {
                let unreached = left.iter().map(|&pair| pairs[pair as usize]);
                let unreached: Vec<Pair> = unreached.map(|[from, to]| Pair { from, to, gate: 0 }).collect();
                self.forest.grow(places.len(), &unreached)?;
                for visit in unreached.iter().map(|pair| self.forest.roots[pair.from as usize]) {
                    if sweep.labels[visit as usize] == 0 {
                        self.roots.push(visit)?;
                        sweep.labels[visit as usize] = self.roots.len() as u32;
                    }
                }
            }
        }
        let reached = sweep.reached;
        edges.truncate(reached);
        Ok(())
    }
}

struct Sweep<'a> {
    pairs: &'a [[u32; 2]],
    labels: &'a mut [u32],
    edges: &'a mut [u32],
    reached: usize,
}

impl Sweep<'_> {
    /// Makes a pair an edge if a tree has just one of its ends. Returns whether it has neither.
    #[inline(always)]
    fn misses(&mut self, pair: u32) -> bool {
        let [from, to] = self.pairs[pair as usize].map(|visit| visit as usize);
        let (of_from, of_to) = (self.labels[from], self.labels[to]);
        // No two trees meet, since no group has two roots.
        (self.labels[from], self.labels[to]) = (of_from | of_to, of_from | of_to);
        self.edges[self.reached] = 2 * pair + u32::from(of_to == 0);
        self.reached += usize::from(of_from != of_to);
        of_from | of_to == 0
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(7),
        ..Default::default()
    })]

    /// Visits have one of three keys, and so few pairs that most of those are split.
    #[test]
    fn each_group_gets_one_root_and_parents_come_first(
        joins in proptest::collection::vec((0..20u32, 1..20u32, 0..3u32), 0..90),
    ) {
        use super::draft::KeptVisit;
        let (budget, places) = (Budget::unlimited(), Vec::from_iter(0..60));
        let mut draft = Draft::new(&budget, 1);
        draft.key_starts.set_len(3).unwrap();
        for key in places.iter().map(|visit| visit % 3) {
            draft.visits.push(KeptVisit { key, ..zerocopy::FromZeros::new_zeroed() }).unwrap();
        }
        let pairs = Vec::from_iter(joins.iter().map(|&(a, step, key)| [3 * a + key, 3 * ((a + step) % 20) + key]));
        let (mut trees, mut edges) = (Trees::new(&budget), Buffer::new(&budget));
        trees.grow(&draft, &pairs, &places, &mut edges).unwrap();

        let mut labels = [0; 60];
        trees.roots.iter().zip(1..).for_each(|(&root, label)| labels[root as usize] = label);
        for &end in edges.iter() {
            let [child, parent] = [end, end ^ 1].map(|end| pairs.as_flattened()[end as usize] as usize);
            assert!(labels[child] == 0 && labels[parent] != 0);
            labels[child] = labels[parent];
        }
        assert_eq!(labels[..], trees.labels[..]);
        assert!(pairs.iter().all(|&[from, to]| labels[from as usize] == labels[to as usize]));
        assert!(pairs.iter().all(|&[from, _]| labels[from as usize] != 0));
    }
}

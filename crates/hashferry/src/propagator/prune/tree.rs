//! Finds the trees of a block with keys, by which a replay gets from each root's key to those of the other visits.
//!
//! Trees grow from their roots, in sweeps over the pairs that they have not reached, forward and backward in turn.

use super::piece::Draft;
use crate::propagator::data::forest::{Forest, Pair};
use crate::{Budget, Buffer, Result};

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

//! Turns a draft into a block: sorts its visits into parts and its pairs by gate, and finds its roots and its tree.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::{SLACK, copy_at_least};
use hashferry_packed::key;

use super::draft::{Draft, KeptVisit};
use super::parcel::Context;
use super::segments::SegmentMap;
use super::tree::Trees;
use crate::limits::STAGE_GATES;
use crate::plan::block::{Block, Part};
use crate::plan::masks::Groups;
use crate::window::Window;

pub struct Arranger {
    pub block: Block,
    /// For each visit of the block, which it is in the draft.
    pub order: Buffer<u32>,
    /// The packed keys of the block's roots.
    pub keys: Buffer<u8>,
    /// For each visit of the draft, its place in the block.
    places: Buffer<u32>,
    segment_of: SegmentMap,
    /// For each segment, the visits of each of a part's four kinds, and then where the next of each go.
    next_places: Buffer<u32>,
    /// For each group, its number among the roots.
    numbers: Buffer<u32>,
    trees: Trees,
    key: Vec<u64>,
}

impl Arranger {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let [order, places, next_places, numbers] = [(); 4].map(|()| Buffer::new(budget));
        let (block, keys, trees) = (Block::new(budget), Buffer::new(budget), Trees::new(budget));
        let segment_of = SegmentMap::new(budget);
        Self { block, order, keys, places, segment_of, next_places, numbers, trees, key: vec![0; words] }
    }

    /// Sets the parts and the pairs. All visits of stage 0 have inputs.
    #[inline(always)]
    pub fn sort(&mut self, draft: &Draft, context: Context) -> Result<()> {
        self.sort_visits(draft, context)?;
        self.sort_pairs(draft)
    }

    #[inline(always)]
    fn sort_visits(&mut self, draft: &Draft, Context { stage, last, ids }: Context) -> Result<()> {
        let segments = self.segment_of.find(|| draft.visits.iter().map(|visit| visit.user.stage()))?;
        self.next_places.clear();
        self.next_places.resize(4 * segments.len(), 0)?;
        self.places.set_len(draft.visits.len())?;
        self.order.set_len(draft.visits.len())?;
        let (counts, segment_of, order) = (&mut self.next_places[..], self.segment_of.numbers(), &mut self.order[..]);
        for (kind, &KeptVisit { earlier, user, .. }) in self.places.iter_mut().zip(draft.visits.iter()) {
            let stays = (1..last).contains(&user.stage()) & (user.input(ids).0 == ids.rank);
            let is_fed = (stage == 0) | (earlier != 0);
            *kind = 4 * segment_of(user.stage()) + 2 * u32::from(stays) + u32::from(is_fed != stays);
            counts[*kind as usize] += 1;
        }
        self.block.parts.clear();
        let mut end = 0;
        for (counts, segment) in counts.as_chunks_mut::<4>().0.iter_mut().zip(segments) {
            let (start, fed, staying) = (end, counts[1] + counts[2], counts[2] + counts[3]);
            counts.iter_mut().for_each(|count| end += std::mem::replace(count, end));
            let made_first = counts[1] - start;
            self.block.push_part(Part { stage: segment.stage, end, made_first, fed, staying, roots: 0, page: 0 })?;
        }
        for (place, visit) in self.places.iter_mut().zip(0..) {
            let next = &mut counts[*place as usize];
            (order[*next as usize], *place, *next) = (visit, *next, *next + 1);
        }
        Ok(())
    }

    #[inline(always)]
    fn sort_pairs(&mut self, draft: &Draft) -> Result<()> {
        let (mut next_pairs, mut end, block) = ([0; STAGE_GATES], 0, &mut self.block);
        draft.pairs.iter().for_each(|pair| next_pairs[pair.gate as usize % STAGE_GATES] += 1);
        block.runs.clear();
        for (next, gate) in next_pairs.iter_mut().zip(0..).filter(|(count, _)| **count > 0) {
            end += std::mem::replace(next, end);
            block.runs.extend_from_slice(&[gate, end])?;
        }
        block.ends.set_len(2 * draft.pairs.len())?;
        let (pairs, places) = (block.ends.as_chunks_mut().0, &self.places[..]);
        for pair in draft.pairs.iter() {
            let next = &mut next_pairs[pair.gate as usize % STAGE_GATES];
            pairs[*next as usize] = [places[pair.from as usize], places[pair.to as usize]];
            *next += 1;
        }
        Ok(())
    }

    /// For a block that is to have counts. Any key from which a path leads to a visit will do as its root.
    #[inline(always)]
    pub fn find_groups(&mut self, draft: &Draft, groups: &mut Groups) -> Result<()> {
        let visits = &draft.visits[..];
        let keys = self.order.iter().map(|&visit| visits[visit as usize].key);
        order_roots(&mut self.block, keys, draft.key_starts.len(), &mut self.numbers)?;
        self.keys.set_len(draft.keys.len() + SLACK)?;
        let (keys, numbers, mut end) = (&mut self.keys[..], &mut self.numbers[..], 0);
        for (&root, number) in self.block.scaling[0].iter().zip(0..) {
            let (key, length) = (draft.packed_key(root), key::length(draft.packed_key(root), draft.words));
            copy_at_least(key, &mut keys[end..], length);
            (numbers[root as usize], end) = (number, end + length);
        }
        let visits = self.order.iter().map(|&visit| &visits[visit as usize]);
        groups.take(&self.block, keys, visits.map(|visit| (numbers[visit.key as usize], visit.path)))?;
        self.keys.clear();
        Ok(())
    }

    /// For a block with keys: a root with its key for each group of kept pairs, and a tree of those.
    #[inline(always)]
    pub fn find_tree(&mut self, draft: &Draft, window: &Window) -> Result<()> {
        let Self { block, trees, keys, key, .. } = self;
        trees.grow(draft, block.ends.as_chunks().0, &self.places, &mut block.scaling[1])?;
        order_roots(block, trees.labels.iter().map(|label| label - 1), trees.roots.len(), &mut self.numbers)?;
        keys.clear();
        for root in block.scaling[0].iter_mut() {
            *root = trees.roots[*root as usize];
            let visit = self.order[*root as usize];
            if let KeptVisit { path: 0, key, .. } = draft.visits[visit as usize] {
                let (start, length) = (keys.len(), key::length(draft.packed_key(key), draft.words));
                copy_at_least(draft.packed_key(key), keys.extend_by(length + SLACK)?, length);
                keys.truncate(start + length);
            } else {
                draft.copy_key(visit, window, key);
                key::append(key, keys)?;
            }
        }
        Ok(())
    }
}

/// Lists the groups in the order in which the block's visits need them, so that the first visits need only the first.
#[inline(always)]
fn order_roots(
    block: &mut Block,
    mut of_visits: impl Iterator<Item = u32>,
    groups: usize,
    are_new: &mut Buffer<u32>,
) -> Result<()> {
    let (Block { parts, scaling: [roots, _], .. }, mut count, mut start) = (block, 0, 0);
    roots.set_len(groups + 1)?;
    are_new.clear();
    are_new.resize(groups, 1)?;
    let (listed, are_new) = (&mut roots[..], &mut are_new[..]);
    for Part { end, roots, .. } in Part::all_mut(parts) {
        for group in of_visits.by_ref().take(*end as usize - start) {
            listed[count] = group;
            count += std::mem::take(&mut are_new[group as usize]) as usize;
        }
        (*roots, start) = (count as u32, *end as usize);
    }
    roots.truncate(count);
    Ok(())
}

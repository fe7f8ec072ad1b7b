//! Turns a draft into a block: sorts its visits into parts and its pairs by gate, and finds its visits' roots and paths.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::{SLACK, copy_at_least};
use hashferry_packed::key;

use super::draft::Draft;
use super::output_runs::OutputRunMap;
use super::parcel::{Context, check};
use crate::limits::STAGE_GATES;
use crate::plan::block::{Block, Part};
use crate::plan::groups::Groups;

pub struct Arranger {
    pub block: Block,
    /// For each visit of the block, which it is in the draft.
    pub order: Buffer<u32>,
    /// The packed keys of the block's roots.
    pub keys: Buffer<u8>,
    /// For each visit of the draft, its place in the block.
    pub places: Buffer<u32>,
    output_run_of: OutputRunMap,
    /// For each group, its number among the roots.
    numbers: Buffer<u32>,
}

impl Arranger {
    pub fn new(budget: &Budget) -> Self {
        let [order, places, numbers] = [(); 3].map(|()| Buffer::new(budget));
        let (block, keys, output_run_of) = (Block::new(budget), Buffer::new(budget), OutputRunMap::new(budget));
        Self { block, order, keys, places, output_run_of, numbers }
    }

    pub fn release(&mut self) {
        [&mut self.order, &mut self.places, &mut self.numbers].into_iter().for_each(Buffer::release);
        self.block.release();
        self.keys.release();
    }

    /// Sets the parts and the pairs. All visits of stage 0 have inputs.
    #[inline(always)]
    pub fn sort(&mut self, draft: &Draft, context: Context) -> Result<()> {
        self.sort_visits(draft, context)?;
        self.sort_pairs(draft)
    }

    #[inline(always)]
    fn sort_visits(&mut self, draft: &Draft, Context { stage, last, ids, .. }: Context) -> Result<()> {
        self.places.set_len(draft.users.len())?;
        self.order.set_len(draft.users.len())?;
        for ((kind, &user), &earlier) in self.places.iter_mut().zip(draft.users.iter()).zip(draft.earlier.iter()) {
            let stays = ((user.stage(ids) as u32).wrapping_sub(1) < last as u32 - 1) & (user.input(ids).0 == ids.rank);
            let is_fed = (stage == 0) | (earlier != 0);
            *kind = 2 * u32::from(stays) + u32::from(is_fed != stays);
        }
        let ((output_runs, counts), order) =
            (self.output_run_of.find(&draft.users, &mut self.places, ids)?, &mut self.order[..]);
        self.block.parts.clear();
        let mut end = 0;
        for output_run in output_runs {
            let counts = &mut counts.as_chunks_mut::<4>().0[output_run.place];
            let (start, fed, staying) = (end, counts[1] + counts[2], counts[2] + counts[3]);
            counts.iter_mut().for_each(|count| end += std::mem::replace(count, end));
            let made_first = counts[1] - start;
            self.block.push_part(Part { stage: output_run.stage, end, made_first, fed, staying, roots: 0, page: 0 })?;
        }
        for (place, visit) in self.places.iter_mut().zip(0..) {
            let next = &mut counts[*place as usize];
            (order[*next as usize], *place, *next) = (visit, *next, *next + 1);
        }
        Ok(())
    }

    #[inline(always)]
    fn sort_pairs(&mut self, draft: &Draft) -> Result<()> {
        let (mut next_pairs, mut end, block) = ([0; 4 * STAGE_GATES], 0, &mut self.block);
        draft.pairs.iter().for_each(|pair| next_pairs[pair.class as usize % (4 * STAGE_GATES)] += 1);
        block.runs.clear();
        block.scaling[1].clear();
        for (counts, gate) in
            next_pairs.as_chunks_mut::<4>().0.iter_mut().zip(0..).filter(|(counts, _)| **counts != [0; 4])
        {
            block.scaling[1].extend_from_slice(&counts[..3])?;
            counts.iter_mut().for_each(|count| end += std::mem::replace(count, end));
            block.runs.extend_from_slice(&[gate, end])?;
        }
        block.ends.set_len(2 * draft.pairs.len())?;
        let (pairs, places) = (block.ends.as_chunks_mut().0, &self.places[..]);
        for pair in draft.pairs.iter() {
            let next = &mut next_pairs[pair.class as usize % (4 * STAGE_GATES)];
            pairs[*next as usize] = [places[pair.ends[0] as usize], places[pair.ends[1] as usize]];
            *next += 1;
        }
        Ok(())
    }

    /// Puts the groups' keys in order, and finds each visit's root and path. Any key from which a path leads to a visit will
    /// do as its root.
    #[inline(always)]
    pub fn find_groups(&mut self, draft: &Draft, groups: &mut Groups) -> Result<()> {
        let (group_of, places) = (&draft.groups[..], &self.places[..]);
        let of_visits = self.order.iter().map(|&visit| group_of[visit as usize]);
        order_roots(&mut self.block, of_visits, draft.key_starts.len(), &mut self.numbers)?;
        self.keys.set_len(draft.keys.len() + SLACK)?;
        let (keys, numbers, mut end) = (&mut self.keys[..], &mut self.numbers[..], 0);
        for (&root, number) in self.block.scaling[0].iter().zip(0..) {
            let (key, length) = (draft.packed_key(root), key::length(draft.packed_key(root), draft.words));
            copy_at_least(key, &mut keys[end..], length);
            (numbers[root as usize], end) = (number, end + length);
        }
        self.keys.truncate(end);
        let openers =
            draft.openers.iter().map(|&visit| (places[visit as usize], numbers[group_of[visit as usize] as usize]));
        check(groups.find(&self.block, openers, &draft.paths)?)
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

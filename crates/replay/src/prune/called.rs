//! Blocks for a solver's own arithmetic.
//!
//! A call of its kernel should take many pairs. So the runs of such a block are *levels*, whose pairs share no visit and depend
//! only on earlier levels. Its first column of scaling has each pair's gate and tag, and it has a key for each visit, or none.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::key;

use super::arrange::Arranger;
use super::draft::Draft;
use super::rules::Called;
use crate::plan::groups::Groups;
use crate::window::Window;

pub struct Leveller {
    /// For each visit, the levels that it has been through.
    depths: Buffer<u32>,
    /// By pair.
    levels: Buffer<u32>,
}

impl Leveller {
    pub fn new(budget: &Budget) -> Self {
        Self { depths: Buffer::new(budget), levels: Buffer::new(budget) }
    }

    /// Appends a block whose ends have been connected.
    #[inline(never)]
    pub fn pack(
        &mut self,
        (draft, groups, arranger): (&Draft, &Groups, &mut Arranger),
        window: &Window,
        called: &mut Called<'_>,
        bytes: &mut Buffer<u8>,
    ) -> Result<()> {
        self.sort_by_levels(draft, arranger)?;
        let (Arranger { block, order, keys, .. }, mut key) = (arranger, vec![0; draft.words]);
        keys.clear();
        for (place, &visit) in order.iter().enumerate().filter(|_| called.has_keys) {
            key::unpack(draft.packed_key(draft.groups[visit as usize]), &mut key);
            window.walk(&mut key, groups.path(place));
            key::append(&key, keys)?;
        }
        *called.kept_pairs += draft.pairs.len() as u64;
        block.pack(keys, &[], bytes)
    }

    fn sort_by_levels(&mut self, draft: &Draft, Arranger { block, places, .. }: &mut Arranger) -> Result<()> {
        self.depths.clear();
        self.depths.resize(places.len(), 0)?;
        self.levels.set_len(draft.pairs.len())?;
        // First the pairs of each level, and then the place of its next one.
        let mut nexts = Vec::<u32>::new();
        for (pair, level) in draft.pairs.iter().zip(self.levels.iter_mut()) {
            *level = pair.ends.iter().fold(0, |level, &visit| self.depths[visit as usize].max(level));
            pair.ends.iter().for_each(|&visit| self.depths[visit as usize] = *level + 1);
            nexts.resize(nexts.len().max(*level as usize + 1), 0);
            nexts[*level as usize] += 1;
        }
        let mut end = 0;
        block.runs.clear();
        for (next, level) in nexts.iter_mut().zip(0..) {
            end += std::mem::replace(next, end);
            block.runs.extend_from_slice(&[level, end])?;
        }
        block.scaling[0].set_len(draft.pairs.len())?;
        block.scaling[1].clear();
        for (pair, &level) in draft.pairs.iter().zip(self.levels.iter()) {
            let place = nexts[level as usize] as usize;
            nexts[level as usize] += 1;
            block.ends.as_chunks_mut().0[place] = pair.ends.map(|visit| places[visit as usize]);
            block.scaling[0][place] = pair.class / 4;
        }
        Ok(())
    }
}

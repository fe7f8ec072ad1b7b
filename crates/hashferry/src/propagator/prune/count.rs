//! Turns blocks with keys into blocks with counts.

use crate::propagator::data::tables::Sum;
use crate::propagator::limits::BATCH;
use crate::propagator::plan::Segment;
use crate::propagator::plan::block::Block;
use crate::propagator::plan::counts::{Dictionary, DistinctAngles};
use crate::propagator::plan::masks::{Groups, Lookups};
use crate::propagator::plan::turns::Turns;
use crate::{Budget, Buffer, Result};

pub struct Counter {
    /// For each end and then each output. They start as the masks that are due in the stage.
    counts: Buffer<u64>,
    /// Those of the outputs in a stage that they wait through.
    masks: Buffer<u64>,
    /// Those of the stage's ends, and of its outputs.
    dictionaries: [Dictionary; 2],
}

impl Counter {
    pub fn new(budget: &Budget) -> Self {
        let dictionaries = [(); 2].map(|()| Dictionary::new(budget));
        Self { masks: Buffer::new(budget), counts: Buffer::new(budget), dictionaries }
    }

    /// Counts the cosines of each end and each output.
    #[inline(always)]
    pub fn count<F: Fn(&Turns, &mut [u64])>(
        &mut self,
        block: &Block,
        groups: &mut Groups,
        lookups: &mut Lookups<'_, Sum, F>,
        segments: &[Segment],
        stage: usize,
    ) -> Result<()> {
        let (ends, own) = (block.ends.len(), lookups.get(stage)?);
        self.counts.set_len(ends + block.visits())?;
        groups.find_due(own, block, &mut self.counts);
        self.masks.set_len(block.waiting_past(segments, 0).visits)?;
        self.counts.truncate(ends + self.masks.len());
        for masks in self.counts.chunks_mut(4 * BATCH) {
            let counts = &mut [0; 4 * BATCH][..masks.len()];
            own.entries.look_up(masks, counts);
            masks.copy_from_slice(counts);
        }
        for (later, front) in block.waits(segments, stage) {
            let (lookup, masks) = (lookups.get(later)?, &mut self.masks[..front.visits]);
            groups.find_masks(lookup, front, masks);
            lookup.entries.join(masks, &mut self.counts[ends..][..front.visits]);
        }
        Ok(())
    }

    /// Gives the block that was counted its entries, and runs by distinct angles. `turns` has each gate's, and whether
    /// it turns the other way.
    #[inline(always)]
    pub fn rewrite(&mut self, block: &mut Block, turns: &[(usize, bool)]) -> Result<()> {
        let (of_ends, of_outputs) = self.counts.split_at_mut(block.ends.len());
        let (runs, mut count, mut start) = (block.runs.as_chunks_mut::<2>().0, 0, 0);
        for run in 0..runs.len() {
            let ([gate, end], first_end) = (runs[run], 2 * std::mem::replace(&mut start, runs[run][1]) as usize);
            let ((angle, is_negative), ends) = (turns[gate as usize], first_end..2 * end as usize);
            if is_negative {
                block.ends[ends.clone()].chunks_exact_mut(2).for_each(<[_]>::reverse);
                of_ends[ends].chunks_exact_mut(2).for_each(<[_]>::reverse);
            }
            count += usize::from(count == 0 || runs[count - 1][0] != angle as u32);
            runs[count - 1] = [angle as u32, end];
        }
        block.runs.truncate(2 * count);
        self.dictionaries[0].look_up(of_ends, &mut block.scaling[0])?;
        self.dictionaries[1].look_up(of_outputs, &mut block.scaling[1])
    }

    /// Frees the arrays of a block.
    pub fn release(&mut self) {
        self.counts.release();
        self.masks.release();
    }

    /// Appends the stage's table.
    pub fn pack(&mut self, distinct: &DistinctAngles, bytes: &mut Buffer<u8>) -> Result<()> {
        self.dictionaries.iter_mut().try_for_each(|dictionary| dictionary.pack(distinct, bytes))
    }
}

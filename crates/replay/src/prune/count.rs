//! Turns blocks with keys into blocks with counts.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::picked::Picked;
use hashferry_packed::tables::{Sum, Tables};

use crate::limits::BATCH;
use crate::plan::block::Block;
use crate::plan::counts::{Dictionary, DistinctAngles};
use crate::plan::groups::{Groups, take_due};
use crate::plan::masks::Lookups;
use crate::plan::turns::Turns;

const PAIRS_AT_ONCE: usize = 2 * BATCH;

pub struct Counter {
    /// For each output. They start as the masks of all visits in the stage.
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

    /// Gives a block its entries, and runs by distinct angles. `turns` has each gate's, and whether it turns the other way.
    #[inline(always)]
    pub fn count<F: Fn(&Turns, &mut [u64])>(
        &mut self,
        (block, groups): (&mut Block, &mut Groups),
        lookups: &mut Lookups<'_, Sum, F>,
        stage: usize,
        turns: &[(usize, bool)],
    ) -> Result<()> {
        let own = lookups.get(stage)?;
        self.counts.set_len(block.visits())?;
        groups.find_all_masks(own, &mut self.counts);
        self.count_ends(block, &own.entries, turns)?;
        self.masks.set_len(block.waiting_past(0).visits)?;
        self.counts.truncate(self.masks.len());
        self.masks.copy_from_slice(&self.counts);
        own.entries.look_up(&self.masks, &mut self.counts);
        for (later, front) in block.waits(stage) {
            let (lookup, masks) = (lookups.get(later)?, &mut self.masks[..front.visits]);
            groups.find_masks(lookup, front, masks);
            lookup.entries.join(masks, &mut self.counts[..front.visits]);
        }
        block.scaling[1].set_len(self.counts.len())?;
        self.dictionaries[1].look_up(&self.counts, &mut block.scaling[1])?;
        block.runs.as_chunks_mut().0.iter_mut().for_each(|[gate, _]| *gate = turns[*gate as usize].0 as u32);
        Ok(())
    }

    /// It takes a few pairs at a time, since the counts of all would be the largest array of a class of a few qubits.
    #[inline(always)]
    fn count_ends(&mut self, block: &mut Block, entries: &Tables<Sum>, turns: &[(usize, bool)]) -> Result<()> {
        block.scaling[0].set_len(block.ends.len())?;
        // Long runs of ends have no cosine due. As entry 0 they take no room.
        self.dictionaries[0].look_up(&[0], &mut [0])?;
        let (mut due, mut counts) = ([[0; 2]; PAIRS_AT_ONCE], [0; 2 * PAIRS_AT_ONCE]);
        let (mut runs, mut place) = (block.runs.as_chunks::<2>().0, 0);
        runs.iter().fold(0, |start, &[gate, end]| {
            if turns[gate as usize].1 {
                block.ends.as_chunks_mut::<2>().0[start..end as usize].iter_mut().for_each(|pair| pair.reverse());
            }
            end as usize
        });
        let all_pairs = block.ends.as_chunks::<2>().0.chunks(PAIRS_AT_ONCE);
        for (pairs, numbers) in all_pairs.zip(block.scaling[0].chunks_mut(2 * PAIRS_AT_ONCE)) {
            let (first, masks) = (place, Picked::cells(pairs.as_flattened(), &mut self.counts));
            while place < first + pairs.len() {
                let [gate, end] = runs[0].map(|number| number as usize);
                let some = place - first..pairs.len().min(end - first);
                place = first + some.end;
                take_due(gate, &masks, some, &mut due);
                runs = &runs[usize::from(place == end)..];
            }
            let counts = &mut counts[..numbers.len()];
            entries.look_up(due[..pairs.len()].as_flattened(), counts);
            self.dictionaries[0].look_up(counts, numbers)?;
        }
        Ok(())
    }

    /// Frees the arrays of a block.
    pub fn release(&mut self) {
        self.counts.release();
        self.masks.release();
    }

    /// Between stages.
    pub fn release_all(&mut self, budget: &Budget) {
        self.release();
        self.dictionaries = [(); 2].map(|()| Dictionary::new(budget));
    }

    /// Appends the stage's table.
    pub fn pack(&mut self, distinct: &DistinctAngles, bytes: &mut Buffer<u8>) -> Result<()> {
        self.dictionaries.iter_mut().try_for_each(|dictionary| dictionary.pack(distinct, bytes))
    }
}

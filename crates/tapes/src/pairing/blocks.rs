//! Writing one stage of the record, whose visits are numbered as its pairs first name them.

use std::ops::Range;

use hashferry_circuit::limits::STAGE_GATES;
use hashferry_core::engine::require;
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::batch::BATCH;
use hashferry_packed::forest::{Forest, Pair};
use hashferry_replay::record::{Ids, Record};

use super::latest::ID_BITS;

pub struct Blocks<'a> {
    record: &'a mut Record,
    ids: Ids,
    /// The number of the stage's first visit, and how many it has.
    first: u64,
    visits: u64,
    /// Whether the pairs are for a solver's own arithmetic.
    is_called: bool,
    /// For each visit of a block: which it is to the caller, and the id of the one before.
    order: Buffer<u32>,
    earlier: Buffer<u64>,
    tags: Buffer<u32>,
    /// For each of the caller's visits, its number in the block plus 1. It is 0 between blocks.
    numbers: Buffer<u32>,
}

impl<'a> Blocks<'a> {
    pub fn new(world: &World, record: &'a mut Record, is_called: bool) -> Self {
        let ([order, tags, numbers], earlier) =
            ([(); 3].map(|()| Buffer::new(world.budget())), Buffer::new(world.budget()));
        Self {
            first: record.visits(),
            record,
            ids: Ids::of(world),
            visits: 0,
            is_called,
            order,
            earlier,
            tags,
            numbers,
        }
    }

    /// The id of the next visit, which takes it.
    fn next_id(&mut self) -> u64 {
        self.visits += 1;
        self.ids.own(self.first + self.visits - 1)
    }

    /// Adds all visits of stage 0. `seed` gives each visit's key and number, and `keep` is told its id.
    pub fn push_seeds<'k>(
        &mut self,
        count: usize,
        seed: impl Fn(usize) -> (&'k [u64], f64),
        forest: &mut Forest,
        mut keep: impl FnMut(usize, u64),
    ) -> Result<()> {
        for visits in (0..count).step_by(BATCH).map(|first| first..count.min(first + BATCH)) {
            self.record.push_block(visits.len(), &[], forest, |visit| seed(visits.start + visit).0)?;
            self.record.push_seeds(&Vec::from_iter(visits.clone().map(|visit| seed(visit).1)))?;
            visits.for_each(|visit| keep(visit, self.next_id()));
        }
        Ok(())
    }

    /// Adds a block of whole groups, whose pairs are in order of gates and have their tags above those. `latest` has the id of
    /// each of the caller's visits before, and gets that of this one.
    pub fn push(
        &mut self,
        pairs: &mut [Pair],
        latest: &mut [u64],
        (keys, words): (&[u64], usize),
        forest: &mut Forest,
    ) -> Result<()> {
        self.numbers.resize(latest.len().max(self.numbers.len()), 0)?;
        self.order.clear();
        self.tags.clear();
        let mut kept = 0;
        for place in 0..pairs.len() {
            let Pair { from, to, gate } = pairs[place];
            // Two terms that nothing has reached stay 0 under a rotation, at every point.
            let is_unreached = |visit: u32| self.numbers[visit as usize] == 0 && latest[visit as usize] == 0;
            if !self.is_called && is_unreached(from) && is_unreached(to) {
                continue;
            }
            pairs[kept] = Pair { from: self.number(from)?, to: self.number(to)?, gate: gate % STAGE_GATES as u32 };
            kept += 1;
            if self.is_called {
                self.tags.push(gate / STAGE_GATES as u32)?;
            }
        }
        if kept == 0 {
            return Ok(());
        }
        self.earlier.set_len(self.order.len())?;
        for place in 0..self.order.len() {
            let (visit, id) = (self.order[place] as usize, self.next_id());
            (self.earlier[place], self.numbers[visit]) = (std::mem::replace(&mut latest[visit], id), 0);
        }
        let key_of = |visit: usize| &keys[self.order[visit] as usize * words..][..words];
        self.record.push_block(self.order.len(), &pairs[..kept], forest, key_of)?;
        self.record.push_links(&self.earlier, 0)?;
        if self.is_called { self.record.push_tags(&self.tags) } else { Ok(()) }
    }

    #[inline(always)]
    fn number(&mut self, visit: u32) -> Result<u32> {
        if self.numbers[visit as usize] == 0 {
            self.order.push(visit)?;
            self.numbers[visit as usize] = self.order.len() as u32;
        }
        Ok(self.numbers[visit as usize] - 1)
    }

    /// Ends the stage. All ranks must say alike whether any may have visits.
    pub fn end(self, gates: Range<usize>, has_visits: bool) -> Result<()> {
        let end = self.first + self.visits;
        let has_room = end < u32::MAX.into() && self.ids.own(end) >> ID_BITS.min(self.ids.most_bits()) == 0;
        require!(has_room, "a process has under 2^32 visits of terms to stages; use more processes");
        self.record.end_stage(gates, [self.visits, has_visits.into()])
    }
}

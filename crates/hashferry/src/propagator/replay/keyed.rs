//! The factors of a plan with keys. A block finds its masks, and then all of their products at once.

use std::ops::Range;

use super::block::{self, Factors, Scratch, Stage, rounded};
use crate::propagator::data::tables::{Lanes, Product, sum_by_gate};
use crate::propagator::limits::{BLOCK_VISITS, STAGE_GATES};
use crate::propagator::plan::Segment;
use crate::propagator::plan::block::Block;
use crate::propagator::plan::masks::{Groups, Lookups, Planes};
use crate::propagator::plan::turns::{ByGate, Course, TurnCache, Turns};
use crate::{Budget, Buffer, Result};

/// The masks of waiting that a block keeps from finding its factors until it sums its flows.
#[inline(always)]
fn kept_waits(block: &Block) -> usize {
    (32 * block.visits()).min(3 * BLOCK_VISITS)
}

struct Arrays {
    groups: Groups,
    /// For each end and then each visit: the cosines that are due in the stage, and the product of all that are.
    masks: Buffer<u64>,
    factors: Buffer<f64>,
    /// The masks in each stage that outputs wait through. When there is no more room, stages take turns at the end.
    waits: Buffer<u64>,
}

impl Arrays {
    #[inline(always)]
    fn make_room(&mut self, block: &Block, lanes: usize) -> Result<()> {
        self.groups.make_room(block)?;
        self.masks.set_len(block.ends.len() + block.visits())?;
        self.factors.set_len(self.masks.len() * lanes)?;
        self.waits.set_len(kept_waits(block) + block.visits())
    }
}

pub struct Keyed {
    pub cache: TurnCache,
    shifts: Planes,
    arrays: Arrays,
}

impl Keyed {
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        let (groups, mut shifts) = (Groups::new(budget, words), Planes::new(budget, words));
        shifts.resize(STAGE_GATES)?;
        let (masks, factors, waits) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Ok(Self { cache: TurnCache::new(budget), shifts, arrays: Arrays { groups, masks, factors, waits } })
    }

    /// Reserves what a block takes at one point.
    pub fn make_room(&mut self, block: &Block) -> Result<()> {
        self.arrays.make_room(block, 1)
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.arrays.factors.charged_bytes() + self.cache.lane_bytes()
    }

    pub fn run<const L: usize>(
        &mut self,
        scratch: &mut Scratch,
        stage: Stage<'_, L>,
        course: Course<'_>,
        number: usize,
    ) -> Result<()> {
        let (turns, segments) = (self.cache.get(course, number)?, &stage.contents.segments[..]);
        self.shifts.resize(turns.window.len())?;
        self.shifts.unpack(stage.contents.table);
        let cosines = |turns: &Turns, entries: &mut [Lanes<L>]| entries.copy_from_slice(turns.cosines());
        let lookups = Lookups::new(course, &mut self.cache, &self.shifts, (number, turns.clone()), cosines);
        block::run(scratch, stage, &turns, &mut Loaded { arrays: &mut self.arrays, lookups, segments, stage: number })
    }
}

struct Loaded<'a, const L: usize, F> {
    arrays: &'a mut Arrays,
    lookups: Lookups<'a, Product<L>, F>,
    segments: &'a [Segment],
    stage: usize,
}

impl<const L: usize, F: Fn(&Turns, &mut [Lanes<L>])> Factors<L> for Loaded<'_, L, F> {
    #[inline(always)]
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()> {
        self.arrays.make_room(block, L)?;
        let (Arrays { groups, masks, factors, waits }, own) = (&mut *self.arrays, self.lookups.get(self.stage)?);
        groups.load(block, keys)?;
        groups.find_due(own, block, masks);
        let used = block.ends.len() + block.waiting_past(self.segments, 0).visits;
        let factors = &mut factors.as_chunks_mut::<L>().0[..used];
        own.entries.look_up(&masks[..used], factors);
        let mut kept = 0;
        for (later, front) in block.waits(self.segments, self.stage) {
            let (lookup, masks) = (self.lookups.get(later)?, &mut waits[kept..][..front.visits]);
            let factors = &mut factors[block.ends.len()..][..front.visits];
            groups.find_masks(lookup, front, masks);
            lookup.entries.join(masks, factors);
            factors.iter_mut().for_each(|factor| *factor = rounded(*factor));
            kept = (kept + front.visits).min(kept_waits(block));
        }
        Ok(())
    }

    #[inline(always)]
    fn of_pairs(
        &self,
        _: &Block,
        pairs: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = [Lanes<L>; 2]> + ExactSizeIterator {
        self.arrays.factors.as_chunks().0.as_chunks().0[pairs].iter().copied()
    }

    #[inline(always)]
    fn of_outputs(&self, block: &Block, visits: Range<usize>) -> impl Iterator<Item = Lanes<L>> {
        self.arrays.factors.as_chunks().0[block.ends.len()..][visits].iter().copied()
    }

    #[inline(always)]
    fn add_slopes(&mut self, block: &Block, flows: &[Lanes<L>], gradient: &mut [Lanes<L>]) -> Result<()> {
        let (Arrays { groups, masks, waits, .. }, own) = (&mut *self.arrays, self.lookups.turns(self.stage)?);
        add_flows(&own, masks, flows, gradient);
        let (mut end, room) = (0, kept_waits(block));
        for (later, front) in block.waits(self.segments, self.stage) {
            let masks = &mut waits[room.min(end)..][..front.visits];
            end += front.visits;
            let turns = if end <= room {
                self.lookups.turns(later)?
            } else {
                let lookup = self.lookups.get(later)?;
                groups.find_masks(lookup, front, masks);
                lookup.turns.clone()
            };
            add_flows(&turns, masks, &flows[block.ends.len()..][..front.visits], gradient);
        }
        Ok(())
    }
}

/// Adds the slopes of the cosines in the first masks.
#[inline(always)]
fn add_flows<const L: usize>(turns: &Turns, masks: &[u64], flows: &[Lanes<L>], gradient: &mut [Lanes<L>]) {
    let masks = &masks[..flows.len()];
    let gates = turns.varied & masks.iter().fold(0, |gates, mask| gates | mask);
    if gates != 0 {
        let mut sums: ByGate<L> = [[0.0; L]; STAGE_GATES];
        sum_by_gate(masks, flows, &mut sums);
        turns.add_flows(gates, &sums, gradient);
    }
}

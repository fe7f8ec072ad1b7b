//! The factors of a plan with keys. A block finds its masks, and then all of their products at once.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::tables::{Lanes, Product, Xor, sum_by_gate};
use multiversion::multiversion;

use super::block::{self, Factors, Scratch, Stage};
use super::rotate::ByEnd;
use super::slopes::Slopes;
use super::two::rounded;
use crate::limits::{BLOCK_VISITS, STAGE_GATES};
use crate::plan::Contents;
use crate::plan::block::Block;
use crate::plan::masks::{Groups, Lookups, Planes};
use crate::plan::turns::{ByGate, Course, TurnCache, Turns};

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
    /// The flows of the outputs that wait past the end of the band, in the order of the backward pass.
    far_flows: Buffer<f64>,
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
        let ([masks, waits], [factors, far_flows]) =
            ([(); 2].map(|()| Buffer::new(budget)), [(); 2].map(|()| Buffer::new(budget)));
        Ok(Self { cache: TurnCache::new(budget), shifts, arrays: Arrays { groups, masks, factors, waits, far_flows } })
    }

    pub fn far_flows(&self) -> &Buffer<f64> {
        &self.arrays.far_flows
    }

    pub fn far_flows_mut(&mut self) -> &mut Buffer<f64> {
        &mut self.arrays.far_flows
    }

    /// Reserves what a block takes at one point.
    pub fn make_room(&mut self, block: &Block) -> Result<()> {
        self.arrays.make_room(block, 1)
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.arrays.factors.charged_bytes() + self.arrays.far_flows.charged_bytes() + self.cache.lane_bytes()
    }

    /// On the way back, it leaves the cosines of the stages from `band_end` on to [`sweep`].
    pub fn run<const L: usize>(
        &mut self,
        scratch: &mut Scratch,
        stage: Stage<'_, L>,
        course: Course<'_>,
        (number, band_end): (usize, usize),
    ) -> Result<()> {
        let turns = self.cache.get(course, number)?;
        self.shifts.resize(turns.window.len())?;
        self.shifts.unpack(stage.contents.table);
        let cosines = |turns: &Turns, entries: &mut [Lanes<L>]| entries.copy_from_slice(turns.cosines());
        let lookups = Lookups::new(course, &mut self.cache, &self.shifts, (number, turns.clone()), cosines);
        let mut loaded = Loaded { arrays: &mut self.arrays, lookups, stage: number, band_end };
        block::run(scratch, stage, &turns, &mut loaded)
    }
}

/// One stage's outputs on their way through a later band.
pub struct Sweep<'a> {
    pub course: Course<'a>,
    pub contents: Contents<'a>,
    pub stage: usize,
    /// Where the stage's own band ends.
    pub band_end: usize,
    pub later_band: Range<usize>,
}

/// Adds the slopes of that band's cosines. The stage's far flows start at `first_flow`. Returns where they end.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn sweep<'a, 'b, const L: usize>(
    keyed: &mut Keyed,
    block: &mut Block,
    sweep: Sweep<'a>,
    mut first_flow: usize,
    gradient: &mut Slopes<'b, L>,
) -> Result<usize> {
    let Sweep { course, contents: Contents { mut blocks, table }, stage, band_end, later_band } = sweep;
    let (Keyed { cache, shifts, arrays }, first) = (keyed, later_band.start);
    shifts.resize(course.stages.get(course.last - 1 - stage).gates().len())?;
    shifts.unpack(table);
    let turns = cache.get(course, first)?;
    let mut lookups = Lookups::<Xor, _>::new(course, cache, shifts, (first, turns), |_, _| {});
    while let Some(packed) = blocks.next()? {
        block.unpack(&packed)?;
        arrays.groups.load(block, packed.keys)?;
        let flows = &arrays.far_flows.as_chunks::<L>().0[first_flow..];
        first_flow += block.waiting_past(band_end).visits;
        for (later, front) in block.waits(first - 1).take(later_band.len()) {
            arrays.waits.set_len(front.visits)?;
            let lookup = lookups.get(later)?;
            arrays.groups.find_masks(lookup, front, &mut arrays.waits);
            add_flows(&lookup.turns, &arrays.waits, &flows[..front.visits], gradient);
        }
    }
    Ok(first_flow)
}

struct Loaded<'a, const L: usize, F> {
    arrays: &'a mut Arrays,
    lookups: Lookups<'a, Product<L>, F>,
    stage: usize,
    band_end: usize,
}

impl<const L: usize, F: Fn(&Turns, &mut [Lanes<L>])> Factors<L> for Loaded<'_, L, F> {
    /// A block's tree needs them all.
    fn stretch_pairs(pairs: usize) -> usize {
        pairs
    }

    #[inline(always)]
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()> {
        self.arrays.make_room(block, L)?;
        let (Arrays { groups, masks, factors, waits, .. }, own) = (&mut *self.arrays, self.lookups.get(self.stage)?);
        groups.load(block, keys)?;
        groups.find_due(own, block, masks);
        let used = block.ends.len() + block.waiting_past(0).visits;
        let factors = &mut factors.as_chunks_mut::<L>().0[..used];
        own.entries.look_up(&masks[..used], factors);
        let mut kept = 0;
        for (later, front) in block.waits(self.stage) {
            let masks = &mut waits[kept..][..front.visits];
            kept = (kept + front.visits).min(kept_waits(block));
            let Some(lookup) = self.lookups.unless_blank(later)? else { continue };
            let factors = &mut factors[block.ends.len()..][..front.visits];
            groups.find_masks(lookup, front, masks);
            lookup.entries.join(masks, factors);
            factors.iter_mut().for_each(|factor| *factor = rounded(*factor));
        }
        Ok(())
    }

    #[inline(always)]
    fn of_ends<'a>(&'a self, _: &'a Block) -> impl ByEnd<L> {
        self.arrays.factors.as_chunks().0
    }

    #[inline(always)]
    fn of_outputs<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = Lanes<L>> {
        self.arrays.factors.as_chunks().0[block.ends.len()..].iter().copied()
    }

    #[inline(always)]
    fn add_slopes(&mut self, block: &Block, flows: &[Lanes<L>], gradient: &mut Slopes<'_, L>) -> Result<()> {
        let (Arrays { groups, masks, waits, far_flows, .. }, own) =
            (&mut *self.arrays, self.lookups.turns(self.stage)?);
        add_flows(&own, masks, flows, gradient);
        let (flows, mut end, room) = (&flows[block.ends.len()..], 0, kept_waits(block));
        far_flows.extend_from_slice(flows[..block.waiting_past(self.band_end).visits].as_flattened())?;
        for (later, front) in block.waits(self.stage).take(self.band_end - self.stage - 1) {
            let masks = &mut waits[room.min(end)..][..front.visits];
            end += front.visits;
            let turns = if end <= room {
                self.lookups.turns(later)?
            } else {
                let Some(lookup) = self.lookups.unless_blank(later)? else { continue };
                groups.find_masks(lookup, front, masks);
                lookup.turns.clone()
            };
            add_flows(&turns, masks, &flows[..front.visits], gradient);
        }
        Ok(())
    }
}

/// Adds the slopes of the cosines in the first masks.
#[inline(always)]
fn add_flows<const L: usize>(turns: &Turns, masks: &[u64], flows: &[Lanes<L>], gradient: &mut Slopes<'_, L>) {
    if turns.varied == 0 {
        return;
    }
    let masks = &masks[..flows.len()];
    let gates = turns.varied & masks.iter().fold(0, |gates, mask| gates | mask);
    if gates != 0 {
        let mut sums: ByGate<L> = [[0.0; L]; STAGE_GATES];
        sum_by_gate(masks, flows, &mut sums);
        gradient.add_flows(turns, gates, &sums);
    }
}

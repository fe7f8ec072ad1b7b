//! The cosines that a block's outputs wait through, a [panel](crate::plan::panels) at a time.
//!
//! Each of a panel's tests has a running product of its cosines. The outputs that are used between two stages that touch the
//! panel form a *range*, and take those products as they stand. Slopes are the transpose: from the furthest range to the nearest,
//! each test has a running sum of flows. Nothing is divided or subtracted, so any cosine will do.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::set_bits;
use hashferry_packed::tables::{PerPoint, Product, Tables, sum_by_gate, zip};
use hashferry_packed::ways::Fork;
use multiversion::multiversion;

use super::slopes::Slopes;
use super::two::{rounded, times};
use crate::limits::STAGE_GATES;
use crate::plan::block::Block;
use crate::plan::groups::Groups;
use crate::plan::masks::Planes;
use crate::plan::panels::Panels;
use crate::plan::turns::{ByGate, Course, TurnCache};

/// The panels, and their numbers at the points of a replay.
pub struct Waiting {
    pub panels: Panels,
    /// For each gate, once its stage is `known`.
    cosines: Buffer<f64>,
    known: Buffer<u8>,
    /// For each gate, what has come through it so far. A commit within a pass holds these.
    pub flows: Buffer<f64>,
    /// For each test: its product, or its sum. A stage's gates run through all of these, whichever panel counts.
    running: Buffer<f64>,
}

impl Waiting {
    /// Reserves what one point takes.
    pub fn new(budget: &Budget, panels: Panels) -> Result<Self> {
        let [cosines, flows, running] = [(); 3].map(|()| Buffer::new(budget));
        let known = Buffer::zeroed(budget, panels.touched.len())?;
        let mut waiting = Self { panels, cosines, known, flows, running };
        waiting.begin(1).map(|()| waiting)
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        [&self.cosines, &self.flows, &self.running].into_iter().map(Buffer::charged_bytes).sum()
    }

    /// For a pass of so many points, in which nothing has flowed yet.
    pub fn begin(&mut self, lanes: usize) -> Result<()> {
        self.flows.clear();
        self.flows.resize(self.panels.numbers.len() * lanes, 0.0)?;
        self.cosines.set_len(self.flows.len())?;
        self.running.set_len((STAGE_GATES * self.panels.all.len() + 1) * lanes)
    }

    pub fn forget_points(&mut self) {
        self.known.fill(0);
    }

    /// Turns the flows through a band's gates into slopes, once all of its stages, or of an earlier band's, have run.
    pub fn leave<const L: usize>(
        &mut self,
        (course, cache): (Course<'_>, &mut TurnCache),
        band: Range<usize>,
        gradient: &mut Slopes<'_, L>,
    ) -> Result<()> {
        for stage in band {
            let flows = &mut self.flows.as_chunks_mut::<L>().0[self.panels.gates(stage)];
            let gates = flows.iter().rfold(0, |gates, flow| gates << 1 | u64::from(*flow != [0.0; L]));
            if gates != 0 {
                let turns = cache.get(course, stage)?;
                gradient.add_flows(&turns, gates & turns.varied, flows);
                flows.fill([0.0; L]);
            }
        }
        Ok(())
    }

    #[cold]
    fn learn(&mut self, (course, cache): (Course<'_>, &mut TurnCache), stage: usize) -> Result<()> {
        let (turns, first) = (cache.get(course, stage)?, self.panels.gates(stage).start * course.points.len());
        let cosines = turns.cosines::<1>().as_flattened();
        self.cosines[first..][..cosines.len()].copy_from_slice(cosines);
        self.known[stage] = 1;
        Ok(())
    }
}

/// A block's outputs on their way through some panels.
pub struct Outputs<'a> {
    pub block: &'a Block,
    pub groups: &'a mut Groups,
    pub stage: usize,
    pub shifts: &'a Planes,
    pub panels: u64,
    /// Room for the masks that are kept for the slopes, and then for one for each visit.
    pub masks: &'a mut [u64],
}

impl Outputs<'_> {
    /// The masks of all that come to a stage which touches a panel. Panels must come in order, and `kept` counts their masks.
    #[inline(always)]
    fn masks(&mut self, panels: &mut Panels, panel: usize, kept: &mut usize, are_kept_found: bool) -> &[u64] {
        let first = panels.touching(panel, self.stage + 1..self.block.furthest()).next().expect("it was chosen");
        let (front, spare) = (self.block.waiting_past(first), self.masks.len() - self.block.visits());
        let is_kept = Fork::RoomForPanelMasks.take(*kept + front.visits <= spare);
        let start = if is_kept { std::mem::replace(kept, *kept + front.visits) } else { spare };
        let masks = &mut self.masks[start..][..front.visits];
        if !(is_kept && are_kept_found) {
            self.groups.find_masks(panels.all[panel].masker(self.stage, self.shifts), front, masks);
        }
        masks
    }
}

/// Multiplies the outputs' factors by the cosines, with or without those of channels.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
#[inline(never)]
pub fn multiply<'a, 'b, const L: usize>(
    waiting: &mut Waiting,
    mut outputs: Outputs<'a>,
    (course, cache): (Course<'b>, &mut TurnCache),
    factors: &mut [PerPoint<L>],
    (with_noise, least): (bool, PerPoint<L>),
) -> Result<()> {
    let (block, stage, mut tables, mut kept) = (outputs.block, outputs.stage, Tables::<Product<L>>::empty(), 0);
    for later in stage + 1..block.furthest() {
        if waiting.known[later] == 0 && waiting.panels.touched[later] != 0 {
            waiting.learn((course, cache), later)?;
        }
    }
    let Waiting { panels, cosines, running, .. } = waiting;
    let (cosines, running) = (cosines.as_chunks::<L>().0, running.as_chunks_mut::<L>().0);
    for panel in set_bits(outputs.panels) {
        let masks = outputs.masks(panels, panel, &mut kept, false);
        let (left_out, mut end) = (if with_noise { 0 } else { panels.all[panel].channels }, masks.len());
        running.as_chunks_mut().0[panel] = [[1.0; L]; STAGE_GATES];
        let mut fronts =
            block.fronts(stage).filter(|(stages, _)| panels.touching(panel, stages.clone()).next().is_some());
        while end > 0 {
            // No output waits past the last front.
            let (stages, front) = fronts.next().unwrap_or_default();
            if front.visits < end {
                let (products, range): (&mut ByGate<L>, _) = (&mut running.as_chunks_mut().0[panel], front.visits..end);
                products.iter_mut().for_each(|product| *product = rounded(*product, least));
                set_bits(left_out).for_each(|test| products[test] = [1.0; L]);
                tables.set(products);
                tables.join(&masks[range.clone()], &mut factors[range.clone()]);
                factors[range].iter_mut().for_each(|factor| *factor = rounded(*factor, least));
                end = front.visits;
            }
            for gates in panels.touching(panel, stages).map(|later| panels.gates(later)) {
                for (&number, &cosine) in panels.numbers[gates.clone()].iter().zip(&cosines[gates]) {
                    running[usize::from(number)] = times(running[usize::from(number)], cosine);
                }
            }
        }
    }
    Ok(())
}

/// Then takes each output's flow through those gates.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
#[inline(never)]
pub fn add_flows<'a, const L: usize>(waiting: &mut Waiting, mut outputs: Outputs<'a>, of_outputs: &[PerPoint<L>]) {
    let (block, stage, Waiting { panels, flows, running, .. }) = (outputs.block, outputs.stage, waiting);
    let (flows, running) = (flows.as_chunks_mut::<L>().0, running.as_chunks_mut::<L>().0);
    let (plus, mut more, mut kept) = (|a, b| zip(a, b, |a, b| a + b), [[0.0; L]; STAGE_GATES], 0);
    running.fill([0.0; L]);
    for panel in set_bits(outputs.panels) {
        let (masks, mut start) = (outputs.masks(panels, panel, &mut kept, true), 0);
        for (stages, front) in block.fronts(stage).rev() {
            for gates in panels.touching(panel, stages).map(|later| panels.gates(later)) {
                if start < front.visits {
                    sum_by_gate(&masks[start..front.visits], &of_outputs[start..front.visits], &mut more);
                    running[STAGE_GATES * panel..]
                        .iter_mut()
                        .zip(&more)
                        .for_each(|(sum, &more)| *sum = plus(*sum, more));
                    start = front.visits;
                }
                for (&number, flow) in panels.numbers[gates.clone()].iter().zip(&mut flows[gates]) {
                    *flow = plus(*flow, running[usize::from(number)]);
                }
            }
        }
        running.as_chunks_mut().0[panel] = [[0.0; L]; STAGE_GATES];
    }
}

//! Adding up the ranks' sums, a band at a time.
//!
//! An output may wait through the gates of later bands, whose sums have left the rank by the time that its flow is
//! known. So that flow is kept until the backward pass leaves the output's band. A *sweep* then takes the kept flows
//! through one later band, and those sums are added up in their turn. A rank with [panels](super::waiting) has a sum for
//! every gate, so its sweeps only turn those into slopes.

use std::ops::Range;

use hashferry_core::{Direction, Result, World};

use super::keyed::{self, Sweep};
use super::slopes::{Slopes, band};
use super::{GRADIENT, Replay, Scaling, VALUE, add_if_held};
use crate::dealt::Dealt;
use crate::limits::STAGE_GATES;
use crate::plan::Plan;
use crate::plan::turns::Course;
use crate::{Angle, Circuit};

impl Replay {
    /// All stages are one band, unless the sums are by gate.
    pub(super) fn band(&self, plan: &Plan, stage: usize) -> Range<usize> {
        if self.is_long && matches!(self.scaling, Scaling::Keyed(_)) { band(plan, stage) } else { 0..plan.stages.len() }
    }

    /// Call when the backward pass has run a band's first stage.
    pub(super) fn leave_band<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        band: Range<usize>,
        results: &mut Dealt<f64>,
    ) -> Result<()> {
        if let Scaling::Keyed(keyed) = &mut self.scaling
            && let Some(waiting) = &mut keyed.waiting
        {
            let [sums, lost] = [&mut self.sums, &mut self.lost].map(|numbers| &mut numbers.as_chunks_mut::<L>().0[1..]);
            let first_gate = self.is_long.then(|| plan.stage(band.start).gates().start);
            waiting.leave((course, &mut keyed.cache), band.clone(), &mut Slopes { sums, lost, first_gate })?;
        }
        self.add_up::<L>(world, plan, course.circuit, &band, results)?;
        if band.end < plan.stages.len() {
            let mut furthest = [band.clone().map(|stage| plan.stage(stage).outputs.furthest).max().unwrap_or(0)];
            world.all_reduce(&mut furthest, u32::max)?;
            self.unswept = band.end..furthest[0] as usize;
        }
        Ok(())
    }

    /// Takes the far flows of the band that was left through the next band that is unswept.
    pub(super) fn sweep<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        left: Range<usize>,
        results: &mut Dealt<f64>,
    ) -> Result<()> {
        let (later_band, mut first_flow) = (band(plan, self.unswept.start), 0);
        let Scaling::Keyed(keyed) = &mut self.scaling else { unreachable!("a plan with counts has one band") };
        let first_gate = Some(plan.stage(later_band.start).gates().start);
        let [sums, lost] = [&mut self.sums, &mut self.lost].map(|numbers| &mut numbers.as_chunks_mut::<L>().0[1..]);
        let mut gradient = Slopes { sums, lost, first_gate };
        for stage in left.clone().rev() {
            // A rank with panels has none, but for the first that an earlier release has kept in this pass.
            if first_flow * L == keyed.far_flows().len() {
                break;
            }
            let Some(contents) = self.readers[0].open(plan.stage_and_next(stage, Direction::Backward))? else {
                continue;
            };
            let sweep = Sweep { course, contents, stage, band_end: left.end, later_band: later_band.clone() };
            first_flow = keyed::sweep(keyed, &mut self.scratch.block, sweep, first_flow, &mut gradient)?;
        }
        if let Some(waiting) = &mut keyed.waiting {
            waiting.leave((course, &mut keyed.cache), later_band.clone(), &mut gradient)?;
        }
        self.unswept.start = later_band.end;
        if self.unswept.is_empty() {
            keyed.far_flows_mut().clear();
        }
        self.add_up::<L>(world, plan, course.circuit, &later_band, results)
    }

    /// Moves the sums of all ranks into the results.
    fn add_up<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        circuit: &Circuit,
        band: &Range<usize>,
        results: &mut Dealt<f64>,
    ) -> Result<()> {
        self.sums.iter_mut().zip(self.lost.iter_mut()).for_each(|(sum, lost)| *sum += std::mem::take(lost));
        self.losses.add_up_with(world, &mut self.sums)?;
        let (value, slopes) = self.sums.as_chunks::<L>().0.split_first().expect("there is a value");
        let has_share = !results.own.is_empty();
        let mut add = |place, sums: &[f64; L]| {
            (0..L).for_each(|lane| add_if_held(results, lane as u64 * self.width + place, sums[lane]))
        };
        add(VALUE, value);
        if band.start == 0 && circuit.term_values() > 0 {
            let (first, adjoints) = (GRADIENT + circuit.parameters() as u64, self.inputs.near(world, plan, 0)?);
            self.term_values.add_up(world, circuit, adjoints, &mut |term, sums| add(first + term, sums))?;
        }
        let mut add_slope = |angle, sums| {
            if let Some((index, _)) = Angle::parameter(angle) {
                add(GRADIENT + u64::from(index), sums);
            }
        };
        match &self.scaling {
            _ if !self.is_long => slopes.iter().zip(GRADIENT..).for_each(|(sums, place)| add(place, sums)),
            Scaling::Counted(counted) => {
                counted.angles.iter().zip(slopes).for_each(|(&angle, sums)| add_slope(angle, sums))
            }
            Scaling::Keyed(_) => {
                let gates = plan.stage(band.start).gates().start..plan.stage(band.end - 1).gates().end;
                let windows = gates.clone().step_by(STAGE_GATES).zip(slopes.chunks(STAGE_GATES));
                // Reading gates is most of the time that this takes.
                for (first, slopes) in
                    windows.filter(|(_, slopes)| has_share && slopes.iter().any(|sums| *sums != [0.0; L]))
                {
                    let some = circuit.angles(first..gates.end.min(first + STAGE_GATES))?;
                    some.iter().zip(slopes).for_each(|(&angle, sums)| add_slope(angle, sums));
                }
            }
        }
        self.sums.fill(0.0);
        Ok(())
    }
}

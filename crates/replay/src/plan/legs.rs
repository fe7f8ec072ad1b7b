//! Dense noise leaves a stage only a few rotations, so an output waits through many stages. A replay then takes them a *leg* at
//! a time: as many stages in a row as have 64 rotations at most.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};

use super::Plan;
use crate::Circuit;
use crate::limits::STAGE_GATES;

/// Legs scale each visit by itself, where a stage can often scale a whole group. They pay once they replace so many stages each.
const LEAST_STAGES_PER_LEG: usize = 2;

/// For each stage and for the end: 64 times the number of its leg, plus that leg's rotations before it.
pub struct Legs(Buffer<u32>);

impl Legs {
    /// Unless they would gain nothing.
    pub fn of(budget: &Budget, circuit: &Circuit, plan: &Plan) -> Result<Option<Self>> {
        let (mut starts, mut end, mut turning_stages) = (Buffer::new(budget), 0usize, 0);
        for stage in 0..plan.stages.len() {
            let rotations = circuit.angles(plan.stage(stage).gates())?.iter().filter(|angle| !angle.is_rate()).count();
            if end % STAGE_GATES + rotations > STAGE_GATES {
                end = end.next_multiple_of(STAGE_GATES);
            }
            starts.push(end as u32)?;
            (end, turning_stages) = (end + rotations, turning_stages + usize::from(rotations > 0));
        }
        starts.push(end as u32)?;
        Ok((turning_stages > LEAST_STAGES_PER_LEG * end.div_ceil(STAGE_GATES)).then_some(Self(starts)))
    }

    pub fn leg(&self, stage: usize) -> usize {
        self.0[stage] as usize / STAGE_GATES
    }

    pub fn stages(&self, leg: usize) -> Range<usize> {
        let first = |leg| self.0[..self.0.len() - 1].partition_point(|&start| (start as usize) < leg * STAGE_GATES);
        first(leg)..first(leg + 1)
    }

    /// The masks of a leg's rotations in this stage, in it and the next, and so on to the end of the leg.
    pub fn masks_from(&self, stage: usize) -> impl Iterator<Item = u64> {
        let leg = self.leg(stage);
        let before = move |stage: usize| ((1u128 << (self.0[stage] as usize - leg * STAGE_GATES)) - 1) as u64;
        (stage..self.stages(leg).end).map(move |last| before(last + 1) & !before(stage))
    }
}

//! A pass that was restored reads its inputs as its stages come to them, and its cuts look only at those that could change.
//! A job that is hit often would otherwise spend each attempt on reading them all.

use hashferry_core::engine::{self, LazyRegion};
use hashferry_core::{Result, World};

use super::Replay;
use crate::plan::Plan;

pub const INPUTS: &str = "replay inputs";

pub struct Restored {
    pub inputs: LazyRegion,
    /// The most stages from an output to its user, on any rank.
    reach: usize,
}

impl Restored {
    /// All ranks must call it.
    pub fn new(world: &mut World, plan: &Plan) -> Result<Self> {
        let reach_of = |number| (plan.stage(number).outputs.furthest as usize).saturating_sub(number);
        let mut reach = [(0..plan.stages.len()).map(reach_of).max().unwrap_or(0)];
        world.all_reduce(&mut reach, usize::max)?;
        Ok(Self { inputs: LazyRegion::new(engine::commits_mut(world), INPUTS), reach: reach[0] })
    }

    /// Whether the solver has made a cut of its own without the pass.
    pub fn is_lost(&self, world: &World) -> bool {
        self.inputs.is_lost(engine::commits(world))
    }
}

impl Replay {
    /// Call before a step, with its stage of each pass.
    #[inline(never)]
    pub(super) fn read_inputs(
        &mut self,
        world: &mut World,
        plan: &Plan,
        stages: [Option<usize>; 2],
        lanes: usize,
    ) -> Result<()> {
        let Some(Restored { inputs, reach }) = &mut self.restored else { return Ok(()) };
        let end_of =
            |number| if number < plan.stages.len() { plan.inputs_through(plan.stage(number)) * lanes } else { 0 };
        // Those of a stage and of so many after it, which lie before its own.
        let slots = |number: usize, later: usize| end_of(number + later + 1)..end_of(number);
        let (read, written) = match (stages, &self.meeting) {
            ([Some(ahead), None], None) => (0..0, slots(ahead, *reach)),
            ([None, Some(behind)], None) => (slots(behind, *reach), slots(behind, 0)),
            // Passes that meet have few inputs, and write all over them.
            _ => (0..0, 0..self.inputs.len()),
        };
        inputs.read(engine::commits_mut(world), &mut self.inputs, read)?;
        inputs.touch(engine::commits_mut(world), &mut self.inputs, written)
    }
}

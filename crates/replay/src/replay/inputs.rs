//! The slots of a pass. One that was restored reads them as its stages come to them, since a job that is hit often would
//! otherwise spend each attempt on reading them all. A slot that is not read is out of bounds.

use hashferry_core::engine::{self, LazyArray};
use hashferry_core::{Budget, Result, World};
use hashferry_packed::tables::PerPoint;

use crate::plan::Plan;

pub const INPUTS: &str = "replay inputs";

pub struct Inputs {
    pub array: LazyArray<f64>,
    slots: usize,
    /// The most stages from an output to its user, on any rank. With none, each stage gets all slots.
    reach: Option<usize>,
}

impl Inputs {
    pub fn new(budget: &Budget, plan: &Plan) -> Result<Self> {
        Ok(Self { array: LazyArray::zeroed(budget, INPUTS, plan.inputs())?, slots: plan.inputs(), reach: None })
    }

    /// For a new pass.
    pub fn renew(&mut self, lanes: usize) -> Result<&mut [f64]> {
        self.reach = None;
        self.array.renew(self.slots * lanes)
    }

    /// All ranks must call it. Passes that meet have few slots, and write all over them.
    pub fn restore(&mut self, world: &mut World, plan: &Plan, passes_meet: bool) -> Result<()> {
        let reach_of = |number| (plan.stage(number).outputs.furthest as usize).saturating_sub(number);
        let mut reach = [(0..plan.stages.len()).map(reach_of).max().unwrap_or(0)];
        world.all_reduce(&mut reach, usize::max)?;
        self.reach = (!passes_meet).then_some(reach[0]);
        self.array.restore(engine::commits_mut(world))
    }

    pub fn all<const L: usize>(&mut self, world: &mut World) -> Result<&mut [PerPoint<L>]> {
        Ok(self.array.get_mut(engine::commits_mut(world), 0..self.slots * L)?.as_chunks_mut().0)
    }

    /// The slots of a stage and of all that use its outputs, with the number of the first.
    pub fn near<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        stage: usize,
    ) -> Result<(usize, &mut [PerPoint<L>])> {
        let end_of = |number| if number < plan.stages.len() { plan.inputs_through(plan.stage(number)) } else { 0 };
        let (first, end) = self.reach.map_or((0, self.slots), |reach| (end_of(stage + reach + 1), end_of(stage)));
        Ok((first, self.array.get_mut(engine::commits_mut(world), first * L..end * L)?.as_chunks_mut().0))
    }
}

//! Passes over a compiled tape, a stage at a time.
//!
//! The value with which a visit begins stays for the backward pass, which runs the stage forward again from it and then
//! replaces it with its adjoint. So nothing is saved for a pair beyond the block that is being worked on.

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Direction, Part, Result, Save, Saved, Value, World};
use serde::{Deserialize, Serialize};

use super::block::{Bench, Block};
use super::plan::Stage;
use super::{PairKernel, Pairings, Phase};

/// Where passes stand. One that is under way has its number of stages done.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Position {
    #[default]
    Unused,
    Forward(usize),
    AtOutputs,
    Backward(usize),
    AtInputs,
}

pub(super) struct Replay<V> {
    position: Position,
    /// See the [`plan`](super::plan).
    values: Buffer<V>,
    pub outputs: Buffer<V>,
    pub sums: Buffer<f64>,
    /// The values with which a stage's visits end, or their adjoints.
    exits: Buffer<V>,
    bench: Bench<V>,
}

impl<V: Value> Replay<V> {
    pub fn new(budget: &Budget) -> Self {
        let [values, outputs, exits] = [(); 3].map(|()| Buffer::new(budget));
        Self {
            position: Position::Unused,
            values,
            outputs,
            sums: Buffer::new(budget),
            exits,
            bench: Bench::new(budget),
        }
    }

    pub fn input_adjoints(&self, inputs: usize) -> &[V] {
        if self.position == Position::AtInputs { &self.values[self.values.len() - inputs..] } else { &[] }
    }
}

impl<V: Value + Send + Sync> Part for Replay<V> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.value(&format!("{name} position"), &self.position).rewrite(&format!("{name} values"), &self.values);
        save.rewrite(&format!("{name} outputs"), &self.outputs).rewrite(&format!("{name} sums"), &self.sums);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        self.position = saved.value(&format!("{name} position"))?.unwrap_or_default();
        self.values.restore(&format!("{name} values"), saved)?;
        self.outputs.restore(&format!("{name} outputs"), saved)?;
        self.sums.restore(&format!("{name} sums"), saved)
    }
}

impl<V: Value> Pairings<V> {
    /// Refuses a wrong number of values for the inputs, which are end 0, or for the outputs.
    pub(super) fn check_count(&self, end: usize, count: usize) -> Result<()> {
        let (needed, name) = (self.head.ends[end], ["inputs", "outputs"][end]);
        require!(
            self.head.phase != Phase::Compiled || count == needed,
            "the tape has {needed} {name} here, not {count}"
        );
        Ok(())
    }

    /// Runs one stage, and returns whether any is left.
    pub(super) fn step_forward(
        &mut self,
        world: &mut World,
        inputs: &[V],
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<bool> {
        let Self { head, plan, replay: Replay { position, values, outputs, exits, bench, .. }, .. } = self;
        require!(head.phase == Phase::Compiled, "a tape must be compiled before it is replayed");
        let done = if let Position::Forward(done) = *position { done } else { 0 };
        if done == 0 {
            values.clear();
            values.resize(head.ends[1] + plan.untils.len() - inputs.len(), V::new_zeroed())?;
            values.extend_from_slice(inputs)?;
        }
        let number = plan.stages.len() - 1 - done;
        let stage = plan.stages[number];
        exits.clear();
        exits.extend_from_slice(&values[places(stage, head.ends[1])])?;
        Block::each(plan, stage, head.form.0, |block| bench.forward(&block, &mut exits[block.visits.clone()], kernel))?;
        let exit = head.retained.get(number as u64);
        let replay = world.begin(exit, Direction::Forward, |visits, sent| visits.read(1, exits, sent))?;
        replay.finish(|uses, arrived| uses.write(arrived, values))?;
        if number == 0 {
            outputs.clear();
            outputs.extend_from_slice(&values[..head.ends[1]])?;
        }
        *position = if number == 0 { Position::AtOutputs } else { Position::Forward(done + 1) };
        Ok(number > 0)
    }

    /// Follows one stage back, and returns whether any is left.
    pub(super) fn step_backward(
        &mut self,
        world: &mut World,
        adjoints: &[V],
        sum_count: usize,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<bool> {
        let Self { head, plan, replay: Replay { position, values, sums, exits, bench, .. }, .. } = self;
        let number = if let Position::Backward(done) = *position { done } else { 0 };
        if number == 0 {
            require!(*position == Position::AtOutputs, "each backward pass must follow a forward pass of its own");
            values[..adjoints.len()].copy_from_slice(adjoints);
            sums.clear();
            sums.resize(sum_count, 0.0)?;
        }
        let stage = plan.stages[number];
        let places = places(stage, head.ends[1]);
        exits.clear();
        exits.resize(places.len(), V::new_zeroed())?;
        let exit = head.retained.get(number as u64);
        let replay = world.begin(exit, Direction::Backward, |uses, sent| uses.read(1, values, sent))?;
        replay.finish(|visits, arrived| visits.write(arrived, exits))?;
        let entries = &mut values[places];
        Block::each(plan, stage, head.form.0, |block| {
            bench.backward(&block, &mut entries[block.visits.clone()], &mut exits[block.visits.clone()], sums, kernel)
        })?;
        entries.copy_from_slice(exits);
        let goes_on = number + 1 < plan.stages.len();
        if !goes_on {
            world.all_reduce(sums, |a, b| a + b)?;
        }
        *position = if goes_on { Position::Backward(number + 1) } else { Position::AtInputs };
        Ok(goes_on)
    }
}

/// Where a stage's visits lie among the values.
fn places(stage: Stage, outputs: usize) -> std::ops::Range<usize> {
    outputs + stage.start.visit..outputs + stage.end.visit
}

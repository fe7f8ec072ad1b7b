//! Passes over a plan with a solver's kernel, a stage at a time.
//!
//! The value with which a visit begins stays in its slot for the backward pass, which runs the stage forward again from it and
//! then replaces it with its adjoint. So nothing is kept for a pair beyond the block that is being worked on.

use hashferry_core::engine::{pack_layer, replay_packed_layer};
use hashferry_core::{Budget, Buffer, Direction, Ends, Result, Save, Value, World};
use hashferry_replay::plan::block::Block;
use hashferry_replay::plan::{Plan, PlanReader};
use serde::{Deserialize, Serialize};

use super::bench::{Bench, Piece};
use super::kernel::PairKernel;
use super::work::reach_ports;

/// Where passes stand. One that is under way has its number of stages done.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Position {
    #[default]
    Unused,
    Forward(usize),
    AtOutputs,
    Backward(usize),
    AtInputs,
}

pub struct Passes<V> {
    pub position: Position,
    /// If the slots lack the values of the last forward pass, the stages of it that have been run again.
    pub redone: Option<usize>,
    /// In the solver's order. The inputs become their adjoints at the end of a backward pass.
    pub inputs: Buffer<V>,
    pub outputs: Buffer<V>,
    /// Those of the outputs, until the backward pass has taken them.
    pub adjoints: Buffer<V>,
    pub sums: Buffer<f64>,
    /// The layers from the plan's inputs and outputs to the solver's, packed.
    ports: [Buffer<u8>; 2],
    slots: Buffer<V>,
    /// The outputs in the plan's order, or their adjoints.
    valued: Buffer<V>,
    /// Those of a stage's outputs that go into no slot here.
    handed_on: Buffer<V>,
    has_keys: bool,
    reader: Option<PlanReader>,
    block: Block,
    bench: Bench<V>,
}

impl<V: Value> Passes<V> {
    pub fn new(budget: &Budget, words: usize, has_keys: bool) -> Self {
        let [inputs, outputs, adjoints, slots, valued, handed_on] = [(); 6].map(|()| Buffer::new(budget));
        Self {
            position: Position::Unused,
            redone: None,
            inputs,
            outputs,
            adjoints,
            sums: Buffer::new(budget),
            ports: [(); 2].map(|()| Buffer::new(budget)),
            slots,
            valued,
            handed_on,
            has_keys,
            reader: None,
            block: Block::new(budget),
            bench: Bench::new(budget, words),
        }
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        let are_used = !matches!(self.position, Position::Unused | Position::AtInputs);
        save.value("position", &self.position).value("redone stages", &self.redone).rewrite("sums", &self.sums);
        save.rewrite("inputs", &self.inputs).rewrite("outputs", &self.outputs).rewrite("adjoints", &self.adjoints);
        save.rewrite("ports of inputs", &self.ports[0]).rewrite("ports of outputs", &self.ports[1]);
        save.rewrite("slots", if are_used { &self.slots } else { &[] });
        save.rewrite("valued outputs", if are_used { &self.valued } else { &[] });
    }

    pub fn restore(&mut self, world: &mut World) -> Result<()> {
        self.position = world.restore_value("position")?.unwrap_or_default();
        self.redone = world.restore_value("redone stages")?.unwrap_or_default();
        (self.inputs, self.outputs) = (world.restore("inputs")?, world.restore("outputs")?);
        (self.adjoints, self.sums) = (world.restore("adjoints")?, world.restore("sums")?);
        self.ports = [world.restore("ports of inputs")?, world.restore("ports of outputs")?];
        (self.slots, self.valued) = (world.restore("slots")?, world.restore("valued outputs")?);
        Ok(())
    }

    /// Joins a new plan to the solver's lists of so many inputs and outputs. All ranks must call it.
    pub fn connect(&mut self, world: &mut World, plan: &Plan, ends: [usize; 2]) -> Result<()> {
        for ((numbers, bytes), count) in [&plan.seeds, &plan.worths].into_iter().zip(&mut self.ports).zip(ends) {
            let (route, ports) = reach_ports(world, numbers, count)?;
            let places = Buffer::collect(world.budget(), 0..numbers.len() as u32)?;
            pack_layer(world, route, [Ends::new(&places), Ends::new(&ports)], bytes)?;
        }
        world.release_scratch();
        Ok(())
    }

    /// Runs a stage forward, and returns whether any is left. The last leaves so many outputs.
    pub fn forward(
        &mut self,
        world: &mut World,
        (plan, number): (&Plan, usize),
        outputs: usize,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<bool> {
        if number == 0 {
            plan.verify()?;
            self.slots.set_len(plan.inputs())?;
            self.valued.set_len(plan.worths.len())?;
            let seeds = &mut self.slots[plan.stage(0).first_input as usize..];
            carry(world, (&self.ports[0], INPUTS_LABEL), Direction::Backward, &self.inputs, seeds)?;
        }
        self.run_stage(world, (plan, number), Direction::Forward, kernel)?;
        if number + 1 == plan.stages.len() {
            // An output that nothing reaches is 0.
            self.outputs.clear();
            self.outputs.resize(outputs, V::new_zeroed())?;
            carry(world, (&self.ports[1], OUTPUTS_LABEL), Direction::Forward, &self.valued, &mut self.outputs)?;
        }
        Ok(number + 1 < plan.stages.len())
    }

    /// Follows a stage back, after so many. Returns whether any is left.
    pub fn backward(
        &mut self,
        world: &mut World,
        (plan, done): (&Plan, usize),
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<bool> {
        if done == 0 {
            carry(world, (&self.ports[1], OUTPUTS_LABEL), Direction::Backward, &self.adjoints, &mut self.valued)?;
            self.adjoints.release();
        }
        let number = plan.stages.len() - 1 - done;
        self.run_stage(world, (plan, number), Direction::Backward, kernel)?;
        if number == 0 {
            self.inputs.fill(V::new_zeroed());
            let seeds = &self.slots[plan.stage(0).first_input as usize..];
            carry(world, (&self.ports[0], INPUTS_LABEL), Direction::Forward, seeds, &mut self.inputs)?;
            world.all_reduce(&mut self.sums, |a, b| a + b)?;
        }
        Ok(number > 0)
    }

    fn run_stage(
        &mut self,
        world: &mut World,
        (plan, number): (&Plan, usize),
        direction: Direction,
        kernel: &mut dyn PairKernel<V>,
    ) -> Result<()> {
        let Self { slots, valued, handed_on, sums, reader, block, bench, has_keys, .. } = self;
        let reader = match reader {
            Some(reader) => reader,
            None => reader.insert(PlanReader::new(plan)?),
        };
        let (stages @ [stage, _], last) = (plan.stage_and_next(number, direction), plan.stages.len());
        let (valued, label) =
            (&mut valued[stage.first_worth as usize..][..stage.outputs.valued as usize], u64::from(stage.end_gate) + 1);
        handed_on.set_len(stage.outputs.handed_on())?;
        if direction == Direction::Backward && stage.has_round() {
            carry(world, (reader.route(stages)?, label), direction, slots, handed_on)?;
        }
        let (later, mut inputs) = slots.split_at_mut(stage.first_input as usize);
        let mut lists = [&mut *valued, &mut handed_on[stage.outputs.valued as usize..]];
        let layer_of =
            |user: usize| if user < last { plan.stage(user).first_gate } else { plan.stage(last - 1).end_gate };
        if let Some(mut contents) = reader.open(stages)? {
            while let Some(packed) = contents.blocks.next()? {
                block.unpack(&packed)?;
                let own =
                    inputs.split_off_mut(..block.spans().map(|span| span.fed.len()).sum()).expect("each has a slot");
                let piece = Piece {
                    block,
                    keys: has_keys.then_some(packed.keys),
                    first_layer: stage.first_gate,
                    layer_of: &layer_of,
                };
                // It is given the values of the block's outputs to hand on, or room for their adjoints.
                let trade = |numbers: &mut [V]| {
                    for span in block.spans().take_while(|span| span.stage > 0) {
                        let list = lists[usize::from(span.stage < last)]
                            .split_off_mut(..span.leaving.len())
                            .expect("they were counted");
                        let (leaving, staying) = numbers[span.leaving.start..span.staying.end].split_at_mut(list.len());
                        let staying = block.slots[span.slots].iter().zip(staying);
                        if direction == Direction::Forward {
                            list.copy_from_slice(leaving);
                            staying.for_each(|(&slot, value)| later[slot as usize] = *value);
                        } else {
                            leaving.copy_from_slice(list);
                            staying.for_each(|(&slot, adjoint)| *adjoint = later[slot as usize]);
                        }
                    }
                };
                match direction {
                    Direction::Forward => bench.forward(&piece, own, trade, kernel)?,
                    _ => bench.backward(&piece, own, trade, sums, kernel)?,
                }
            }
        }
        if direction == Direction::Forward && stage.has_round() {
            carry(world, (reader.route(stages)?, label), direction, handed_on, slots)?;
        }
        Ok(())
    }
}

/// No stage's round has these.
const INPUTS_LABEL: u64 = 1 << 32;
const OUTPUTS_LABEL: u64 = 1 << 32 | 1;

fn carry<V: Value>(
    world: &mut World,
    layer: (&[u8], u64),
    direction: Direction,
    from: &[V],
    to: &mut [V],
) -> Result<()> {
    replay_packed_layer(
        world,
        layer,
        direction,
        |ends, sent| ends.read(1, from, sent),
        |ends, arrived| ends.write(arrived, to),
    )
}

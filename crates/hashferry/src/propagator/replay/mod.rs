//! An evaluation at up to eight points: forward through the stages to the value, and backward to the gradient.
//!
//! A stage's outputs go straight to the slots of the inputs that they become, and stay there for the backward pass,
//! which replaces them with their adjoints. So between stages, the inputs and the sums are the whole state.

mod block;
mod counted;
mod keyed;

use serde::{Deserialize, Serialize};

use self::block::{Scratch, Stage};
use self::counted::Counted;
use self::keyed::Keyed;
use super::Circuit;
use super::data::tables::{Lanes, zip};
use super::plan::counts::DistinctAngles;
use super::plan::turns::{Course, Points};
use super::plan::{LOCAL_EXIT, Plan, PlannedStage, outputs_past};
use crate::{Buffer, Direction, Result, Save, World};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    lanes: usize,
    /// One for each stage forward, and then one for each backward.
    steps_done: usize,
}

/// How the cosines are found.
enum Scaling {
    Counted(Box<Counted>),
    Keyed(Box<Keyed>),
}

pub struct Replay {
    position: Option<Position>,
    /// One after another.
    pub points: Buffer<f64>,
    inputs: Buffer<f64>,
    /// The value and then the gradient, each with a number for each point.
    sums: Buffer<f64>,
    /// Those of one stage, or their adjoints.
    outputs: Buffer<f64>,
    scratch: Scratch,
    scaling: Scaling,
    /// What each further point of a pass takes, and the most points that a pass has had.
    lane_bytes: u64,
    widest: usize,
}

impl Replay {
    /// Reserves what an evaluation of one point takes.
    pub fn new(world: &World, circuit: &Circuit, plan: &Plan) -> Result<Self> {
        let budget = world.budget();
        let (mut scratch, mut most_outputs) = (Scratch::new(budget), 0);
        let mut scaling = match DistinctAngles::of(circuit)? {
            Some(distinct) => Scaling::Counted(Box::new(Counted::new(budget, distinct.angles))),
            None => Scaling::Keyed(Box::new(Keyed::new(budget, circuit.words())?)),
        };
        for contents in plan.stages.iter().filter_map(|&stage| plan.open(stage)) {
            most_outputs = most_outputs.max(outputs_past(&contents.segments, 0));
            match &mut scaling {
                Scaling::Counted(counted) => counted.make_room(contents.table)?,
                Scaling::Keyed(keyed) => keyed.cache.make_room(circuit, plan.stages.len(), plan.bytes.len() as u64)?,
            }
            for packed in contents.blocks {
                scratch.block.make_room(&packed)?;
                scratch.make_room(1)?;
                if let Scaling::Keyed(keyed) = &mut scaling {
                    keyed.make_room(&scratch.block)?;
                }
            }
        }
        let scaling_bytes = match &scaling {
            Scaling::Counted(counted) => counted.lane_bytes(),
            Scaling::Keyed(keyed) => keyed.lane_bytes(),
        };
        // Rounds hold an output a few times over on its way.
        let numbers = plan.inputs() + 4 * most_outputs + 4 * circuit.parameters();
        Ok(Self {
            position: None,
            points: Buffer::new(budget),
            inputs: Buffer::zeroed(budget, plan.inputs())?,
            sums: Buffer::new(budget),
            outputs: Buffer::zeroed(budget, most_outputs)?,
            lane_bytes: 8 * numbers as u64 + scratch.lane_bytes() + scaling_bytes + 4096,
            scratch,
            scaling,
            widest: 1,
        })
    }

    /// What a pass of so many points takes, beyond what is charged.
    pub fn more_bytes(&self, lanes: usize) -> u64 {
        lanes.saturating_sub(self.widest) as u64 * self.lane_bytes
    }

    /// Takes up the evaluation that the last commit cut, if it cut one.
    pub fn restore(&mut self, world: &mut World) -> Result<()> {
        self.position = world.saved().optional_value("stage replay")?;
        if let Some(position) = self.position {
            self.inputs.release();
            (self.points, self.sums) = (world.restore("replay points")?, world.restore("stage sums")?);
            self.inputs = world.restore("replay inputs")?;
            self.take_points(position.lanes)?;
        }
        Ok(())
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        if let Some(position) = &self.position {
            save.value("stage replay", position)
                .rewrite("replay points", &self.points)
                .rewrite("replay inputs", &self.inputs)
                .rewrite("stage sums", &self.sums);
        }
    }

    /// The points and the steps done of the evaluation that is under way.
    pub fn progress(&self) -> Option<(usize, usize)> {
        self.position.map(|position| (position.lanes, position.steps_done))
    }

    /// `lanes` is 1, 4 or 8, and `points` has so many.
    pub fn start(&mut self, circuit: &Circuit, plan: &Plan, points: &[f64], lanes: usize) -> Result<()> {
        self.points.clear();
        self.points.extend_from_slice(points)?;
        self.inputs.set_len(plan.inputs() * lanes)?;
        let seeded = self.inputs[plan.stage(0).first_input as usize * lanes..].chunks_exact_mut(lanes);
        seeded.zip(plan.seeds.iter()).for_each(|(input, seed)| input.fill(seed / circuit.unit()));
        self.sums.clear();
        self.sums.resize((1 + circuit.parameters()) * lanes, 0.0)?;
        self.position = Some(Position { lanes, steps_done: 0 });
        self.take_points(lanes)
    }

    fn take_points(&mut self, lanes: usize) -> Result<()> {
        self.widest = self.widest.max(lanes);
        if let Scaling::Keyed(keyed) = &mut self.scaling {
            keyed.cache.widen(self.widest)?;
            keyed.cache.move_to(Points { numbers: &self.points, count: lanes });
        }
        Ok(())
    }

    /// Runs one stage, one way. Returns whether any is left.
    pub fn step(&mut self, world: &mut World, circuit: &Circuit, plan: &Plan) -> Result<bool> {
        let Position { lanes, steps_done } = self.position.expect("an evaluation is under way");
        match lanes {
            1 => self.step_with::<1>(world, circuit, plan, steps_done),
            4 => self.step_with::<4>(world, circuit, plan, steps_done),
            _ => self.step_with::<8>(world, circuit, plan, steps_done),
        }?;
        self.position = Some(Position { lanes, steps_done: steps_done + 1 });
        Ok(steps_done + 1 < 2 * plan.stages.len())
    }

    /// Gives each point's value and gradient in turn, on every rank.
    pub fn finish(&mut self, world: &mut World, circuit: &Circuit) -> Result<impl Iterator<Item = Vec<f64>>> {
        let lanes = self.position.take().map_or(1, |position| position.lanes);
        world.all_reduce(&mut self.sums, |a, b| a + b)?;
        let (sums, unit) = (&self.sums, circuit.unit());
        Ok((0..lanes).map(move |lane| sums[lane..].iter().step_by(lanes).map(|sum| sum * unit).collect()))
    }

    fn step_with<const L: usize>(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        plan: &Plan,
        step: usize,
    ) -> Result<()> {
        let Self { points, inputs, sums, outputs, scratch, scaling, .. } = self;
        let (points, last) = (Points { numbers: points, count: L }, plan.stages.len());
        let (number, is_forward) = if step < last { (step, true) } else { (2 * last - 1 - step, false) };
        let (planned, course) = (plan.stage(number), Course { circuit, stages: &plan.stages, last, points });
        let contents = plan.open(planned);
        let segments = contents.as_ref().map_or(&[][..], |contents| &contents.segments);
        let valued = outputs_past(segments, last - 1);
        outputs.set_len(outputs_past(segments, 0) * L)?;
        let (inputs, outputs) = (inputs.as_chunks_mut::<L>().0, outputs.as_chunks_mut::<L>().0);
        let worths = &plan.worths[planned.first_worth as usize..][..valued];
        let (value, gradient) = sums.as_chunks_mut::<L>().0.split_first_mut().expect("there is a value");

        if !is_forward {
            outputs.iter_mut().zip(worths).for_each(|(adjoint, &worth)| *adjoint = [worth; L]);
            cross(world, plan, planned, Direction::Backward, outputs, valued, inputs)?;
        }
        if let Some(contents) = &contents {
            let (inputs, gradient) = (&mut inputs[planned.first_input as usize..], (!is_forward).then_some(gradient));
            let stage = Stage { contents, inputs, outputs, gradient };
            match scaling {
                Scaling::Counted(counted) => counted.run(scratch, stage, points)?,
                Scaling::Keyed(keyed) => keyed.run(scratch, stage, course, number)?,
            }
        }
        if is_forward {
            for (&output, worth) in outputs.iter().zip(worths) {
                *value = zip(*value, output, |sum, output| sum + worth * output);
            }
            cross(world, plan, planned, Direction::Forward, outputs, valued, inputs)?;
        }
        Ok(())
    }
}

/// Copies a stage's outputs from `first_sent` on to their inputs, on whichever ranks, or the other way.
fn cross<const L: usize>(
    world: &mut World,
    plan: &Plan,
    stage: PlannedStage,
    direction: Direction,
    outputs: &mut [Lanes<L>],
    first_sent: usize,
    inputs: &mut [Lanes<L>],
) -> Result<()> {
    if let Some(layer) = stage.layer() {
        let (from, to) = if direction == Direction::Forward { (outputs, inputs) } else { (inputs, outputs) };
        let replay = world.begin(layer, direction, |entries, values| entries.read(1, from, values))?;
        return replay.finish(|entries, values| entries.write(values, to));
    }
    if stage.exit == LOCAL_EXIT {
        let slots = plan.bytes[stage.end as usize..].as_chunks().0.iter().map(|&slot| u32::from_ne_bytes(slot));
        for (output, slot) in outputs[first_sent..].iter_mut().zip(slots) {
            let input = &mut inputs[slot as usize];
            if direction == Direction::Forward { *input = *output } else { *output = *input }
        }
    }
    Ok(())
}

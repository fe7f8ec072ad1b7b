//! An evaluation at up to eight points: forward through the stages to the value, and backward to the gradient.
//!
//! A stage's outputs go straight to the slots of the inputs that they become, and stay there for the backward pass,
//! which replaces them with their adjoints. So between stages, the inputs and the sums are the whole state.

mod block;
mod masks;
mod outputs;
mod turns;

use serde::{Deserialize, Serialize};

use self::block::{Block, Stage};
use self::masks::MaskMap;
use self::outputs::{Outputs, wait};
use self::turns::{CosineCache, Course, Turns};
use super::Circuit;
use super::data::tables::{Lanes, zip};
use super::limits::WINDOW_CACHE_BYTES;
use super::plan::{LOCAL_EXIT, Plan, PlannedStage};
use crate::{Buffer, Direction, Reservation, Result, Save, World};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    lanes: usize,
    /// One for each stage forward, and then one for each backward.
    steps_done: usize,
}

pub struct Replay {
    position: Option<Position>,
    /// One after another.
    pub points: Buffer<f64>,
    inputs: Buffer<f64>,
    /// The value and then the gradient, each with a number for each point.
    sums: Buffer<f64>,
    block: Block,
    outputs: Outputs,
    map: MaskMap,
    cache: CosineCache,
    cache_room: Reservation,
    /// What each further point of a pass takes, and the most points that a pass has had.
    lane_bytes: u64,
    widest: usize,
}

impl Replay {
    /// Reserves what an evaluation of one point takes.
    pub fn new(world: &World, circuit: &Circuit, plan: &Plan) -> Result<Self> {
        let budget = world.budget();
        let cache_bytes = (WINDOW_CACHE_BYTES + plan.bytes.len() as u64 / 8).min(256 * circuit.gate_count() as u64);
        let mut replay = Self {
            position: None,
            points: Buffer::new(budget),
            inputs: Buffer::new(budget),
            sums: Buffer::new(budget),
            block: Block::new(budget, circuit.words()),
            outputs: Outputs::new(budget, circuit.words()),
            map: MaskMap::new(budget, circuit.words())?,
            cache: CosineCache::new(cache_bytes),
            cache_room: budget.reserve(cache_bytes)?,
            lane_bytes: 0,
            widest: 1,
        };
        let ([visits, roots], in_block) = plan.largest();
        replay.inputs.set_len(plan.inputs())?;
        replay.outputs.resize(visits, roots, 1)?;
        replay.block.resize(in_block, 1)?;
        // Rounds hold an output a few times over on its way.
        let numbers = plan.inputs() + 4 * visits + 3 * in_block[0] + 4 * in_block[2] + 4 * circuit.parameters();
        replay.lane_bytes = 8 * numbers as u64 + 4096;
        Ok(replay)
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
            (self.inputs, self.widest) = (world.restore("replay inputs")?, position.lanes);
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
        self.cache = CosineCache::new(self.cache_room.bytes());
        (self.position, self.widest) = (Some(Position { lanes, steps_done: 0 }), self.widest.max(lanes));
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
        let Self { points, inputs, sums, block, outputs, map, cache, .. } = self;
        let (course, last) = (Course { circuit, plan, points, lanes: L }, plan.stages.len());
        let (number, is_forward) = if step < last { (step, true) } else { (2 * last - 1 - step, false) };
        let planned = plan.stage(number);
        let blocks;
        (outputs.segments, blocks) = plan.open(planned);
        let visits = outputs.segments.iter().map(|segment| segment.visits as usize).sum();
        let (valued, sent) = (outputs.waiting_past(last - 1), outputs.waiting_past(0));
        let waits = outputs.waiting_past(number + 1) > 0;
        outputs.resize(visits, outputs.segments.iter().map(|segment| segment.roots as usize).sum(), L)?;
        let turns = (visits > 0).then(|| Turns::load(course, number)).transpose()?;
        turns.iter().for_each(|turns| map.start_from(&turns.window));
        let (inputs, worths) = (inputs.as_chunks_mut::<L>().0, &plan.worths[planned.first_worth as usize..][..valued]);
        let (value, gradient) = sums.as_chunks_mut::<L>().0.split_first_mut().expect("there is a value");
        let first_input = planned.first_input as usize;

        if is_forward && std::env::var_os("HF_TRACE").is_some() && world.rank() == 0 {
            let [p, r, b] = blocks.clone().fold([0; 3], |a, b| [a[0] + b.pairs, a[1] + b.roots, a[2] + 1]);
            let w: usize = outputs
                .segments
                .iter()
                .map(|s| (s.stage as usize).saturating_sub(number + 1) * s.visits as usize)
                .sum();
            eprintln!(
                "replay {number} visits {visits} pairs {p} roots {r} blocks {b} sent {sent} valued {valued} waits {w} plan {} inputs {} used {}",
                plan.bytes.len(),
                inputs.len(),
                world.budget().used_bytes()
            );
        }
        if is_forward {
            if let Some(turns) = &turns {
                let stage = Stage { blocks, turns, map, inputs: &mut inputs[first_input..] };
                block::forward(block, stage, outputs, waits)?;
            }
            if waits {
                wait::<L>(outputs, course, number, cache, map, None)?;
            }
            let numbers = outputs.numbers.as_chunks_mut::<L>().0;
            for (&number, worth) in numbers.iter().zip(worths) {
                *value = zip(*value, number, |sum, number| sum + worth * number);
            }
            return cross(world, plan, planned, Direction::Forward, numbers, valued..sent, inputs);
        }

        let numbers = outputs.numbers.as_chunks_mut::<L>().0;
        numbers.iter_mut().zip(worths).for_each(|(adjoint, &worth)| *adjoint = [worth; L]);
        numbers[sent..].fill([0.0; L]);
        cross(world, plan, planned, Direction::Backward, numbers, valued..sent, inputs)?;
        if waits {
            block::describe(block, blocks.clone(), outputs)?;
            wait::<L>(outputs, course, number, cache, map, None)?;
        }
        if let Some(turns) = &turns {
            let stage = Stage { blocks, turns, map, inputs: &mut inputs[first_input..] };
            block::backward(block, stage, outputs, gradient)?;
        }
        if waits { wait(outputs, course, number, cache, map, Some(gradient)) } else { Ok(()) }
    }
}

/// Copies the `sent` outputs of a stage to their inputs, on whichever ranks, or the other way.
fn cross<const L: usize>(
    world: &mut World,
    plan: &Plan,
    stage: PlannedStage,
    direction: Direction,
    outputs: &mut [Lanes<L>],
    sent: std::ops::Range<usize>,
    inputs: &mut [Lanes<L>],
) -> Result<()> {
    if let Some(layer) = stage.layer() {
        let (from, to) = if direction == Direction::Forward { (outputs, inputs) } else { (inputs, outputs) };
        let replay = world.begin(layer, direction, |entries, values| entries.read(1, from, values))?;
        return replay.finish(|entries, values| entries.write(values, to));
    }
    if stage.exit == LOCAL_EXIT {
        let slots = plan.bytes[stage.end as usize..].as_chunks().0.iter().map(|&slot| u32::from_ne_bytes(slot));
        for (output, slot) in outputs[sent].iter_mut().zip(slots) {
            let input = &mut inputs[slot as usize];
            if direction == Direction::Forward { *input = *output } else { *output = *input }
        }
    }
    Ok(())
}

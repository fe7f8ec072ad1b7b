//! What a commit holds of an evaluation that it cuts.

use hashferry_core::{Buffer, Element, Result, Save, World};

use super::inputs::INPUTS;
use super::meeting::STRADDLING;
use super::{Position, Replay, Scaling};
use crate::Circuit;
use crate::dealt::Dealt;
use crate::plan::Plan;

/// It needs another name if the list of buffers changes.
const SIZES: &str = "sizes of a replay's scratch, with losses";

/// Earlier releases had none, and all slopes so far in the sums.
const WAITING_FLOWS: &str = "flows through panels";

/// The points of the evaluation that the last commit cut.
pub fn saved_lanes(world: &mut World) -> Result<Option<usize>> {
    let position: Option<Position> = world.saved().optional_value("stage replay")?;
    Ok(position.map(|position| position.lanes))
}

/// Reads a region into the room that a buffer has.
pub fn refill<T: Element>(world: &mut World, name: &str, buffer: &mut Buffer<T>) -> Result<()> {
    buffer.set_len(world.saved().len::<T>(name)? as usize)?;
    world.restore_into(name, 0, buffer)
}

impl Replay {
    /// Like [`new`](Self::new), for the plan of the last commit. It reads none of that plan's blocks.
    pub fn of_saved_plan(world: &mut World, circuit: &Circuit, plan: &Plan, terms: u64) -> Result<Self> {
        let sizes = world.saved().optional_value(SIZES)?;
        let mut replay = Self::sized(world, circuit, plan, terms, sizes)?;
        replay.losses.restore(world).map(|()| replay)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>, results: &'a Dealt<f64>) {
        self.losses.save(save.value(SIZES, &self.sizes));
        let Some(position) = &self.position else { return };
        save.value("stage replay", position)
            .rewrite("replay digests", &self.digests)
            .rewrite("stage sums", &self.sums)
            .rewrite("rounding of stage sums", &self.lost);
        self.inputs.array.save(save);
        self.meeting.iter().for_each(|meeting| meeting.save(save));
        if let Some(waiting) = self.scaling.waiting() {
            save.rewrite(WAITING_FLOWS, &waiting.flows);
        }
        if let (Scaling::Keyed(keyed), true) = (&self.scaling, self.is_long) {
            save.value("unswept stages", &self.unswept)
                .rewrite("far flows", keyed.far_flows())
                .rewrite("replay results", &results.own);
        }
    }

    /// The points and the results of a pass that has ended.
    pub fn save_finished<'a>(&'a self, save: &mut Save<'a>, results: &'a Dealt<f64>) {
        save.rewrite("replay digests", &self.digests).rewrite("replay results", &results.own);
    }

    /// Reads those back, into results of the right length.
    pub fn restore_finished(&mut self, world: &mut World, results: &mut Dealt<f64>) -> Result<()> {
        self.digests = world.restore("replay digests")?.to_vec();
        world.restore_into("replay results", 0, &mut results.own)
    }

    /// Takes up the evaluation that the last commit cut. Returns whether the commit has one, with its inputs.
    pub fn restore(&mut self, world: &mut World, plan: &Plan, results: &mut Dealt<f64>) -> Result<bool> {
        let position = world.saved().optional_value::<Position>("stage replay")?;
        let (Some(position), true) = (position, world.saved().has(INPUTS)?) else { return Ok(false) };
        // Earlier releases let the passes of fewer plans meet. Those that did met where they do now.
        if self.meeting.is_some() && !world.saved().has(STRADDLING)? {
            return Ok(false);
        }
        let used_bytes = world.budget().used_bytes();
        self.begin(position)?;
        results.resize(position.lanes as u64 * self.width)?;
        self.digests = world.restore("replay digests")?.to_vec();
        self.inputs.restore(world, plan, self.meeting.is_some())?;
        refill(world, "stage sums", &mut self.sums)?;
        refill(world, "rounding of stage sums", &mut self.lost)?;
        self.meeting.iter_mut().try_for_each(|meeting| meeting.restore(world))?;
        if let Scaling::Keyed(keyed) = &mut self.scaling
            && let Some(waiting) = &mut keyed.waiting
            && world.saved().has(WAITING_FLOWS)?
        {
            refill(world, WAITING_FLOWS, &mut waiting.flows)?;
        }
        if let (Scaling::Keyed(keyed), true) = (&mut self.scaling, self.is_long) {
            self.unswept = world.restore_value("unswept stages")?.unwrap_or_default();
            refill(world, "far flows", keyed.far_flows_mut())?;
            refill(world, "replay results", &mut results.own)?;
        }
        self.restored_bytes = world.budget().used_bytes().saturating_sub(used_bytes);
        Ok(true)
    }
}

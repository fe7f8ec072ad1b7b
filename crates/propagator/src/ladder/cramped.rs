//! A ladder whose ranks have less than `--memory`, because a host is away.
//!
//! It climbs on, since it may reach the job's own cut-off. Any other end would depend on the fault. So it waits there, and
//! goes back to its last rung with the whole memory when it has that again.

use hashferry_core::{Error, Result, Save, World, engine};
use serde::{Deserialize, Serialize};

use super::choice::Climb;
use super::measure::Measure;
use super::{Climbing, LadderBound};
use crate::{Algebra, Propagator};

const REGION: &str = "ladder with the whole memory";

/// In place of a rung's name.
pub const WHOLE_MEMORY: u64 = f64::INFINITY.to_bits();

/// Where the ladder has parted from an undisturbed one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parting {
    climb: Climb,
    room_bytes: u64,
    measure: Measure,
}

impl Parting {
    /// Another P has other cut-offs in any case.
    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        if world.inherited_size().is_some() { Ok(None) } else { world.saved().optional_value(REGION) }
    }

    pub fn save(&self, save: &mut Save<'_>) {
        save.value(REGION, self);
    }
}

impl Climbing {
    /// Ranks that are short end the attempt. The job then waits for hosts that could give more, or tells the next attempt
    /// that none can.
    pub(super) fn confirm_end(&self, world: &World, bound: LadderBound) -> Result<LadderBound> {
        let admission = engine::admission(world);
        let is_early = bound == LadderBound::Memory && self.bound.is_none() && self.parting.is_some();
        if is_early && admission.is_cramped() && admission.outgrown_work().is_none() {
            admission.name_optional_work(Some(WHOLE_MEMORY));
            return Err(Error::Budget("the ladder's next rung needs the whole of --memory".into()));
        }
        Ok(bound)
    }
}

impl<A: Algebra> Propagator<A> {
    /// Notes where the ladder parts, or goes back there. `finest` is the job's own cut-off. All ranks must call it.
    pub(super) fn allow_for_absent_hosts(&mut self, world: &mut World, finest: f64) -> Result<()> {
        let admission = engine::admission(world);
        let mut any = [admission.is_cramped(), admission.outgrown_work().is_some()].map(u8::from);
        world.all_reduce(&mut any, u8::max)?;
        let [is_cramped, has_failed] = any.map(|flag| flag > 0);
        let Climbing { climb, room_bytes, measure, parting, bound: None, .. } = self.climbing() else { return Ok(()) };
        if is_cramped {
            let (climb, measure) = (Climb { trying: None, ..climb.clone() }, measure.after(measure.kept_results));
            parting.get_or_insert(Parting { climb, room_bytes: *room_bytes, measure });
            return Ok(());
        }
        let latest = climb.trying.or(climb.finished.last().map(|last| last.rung.min_coefficient));
        let Some(whole) = parting.take_if(|_| has_failed || latest != Some(finest)) else { return Ok(()) };
        *climb = Climb { coarsest: climb.coarsest, ..whole.climb };
        (*room_bytes, *measure) = (whole.room_bytes, whole.measure);
        self.state.progress.summary = None;
        engine::notify(world, "the ladder goes back to its last rung that had the whole of --memory")
    }
}

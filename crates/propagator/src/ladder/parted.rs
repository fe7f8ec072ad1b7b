//! Earlier releases let a ladder climb on with less than `--memory`, and saved where it had last had all of that.

use hashferry_core::{Result, World};
use serde::Deserialize;

use super::Climbing;
use super::choice::Climb;
use super::measure::Measure;

const REGION: &str = "ladder with the whole memory";

#[derive(Deserialize)]
struct Parting {
    climb: Climb,
    room_bytes: u64,
    measure: Measure,
}

impl Climbing {
    /// Goes back there, since the later rungs are not those of an undisturbed ladder.
    pub(super) fn without_cramped_rungs(self, world: &mut World) -> Result<Self> {
        // Another P has other cut-offs in any case.
        let parting = if world.inherited_size().is_some() { None } else { world.saved().optional_value(REGION)? };
        Ok(match parting.filter(|_| self.bound.is_none()) {
            Some(Parting { climb, room_bytes, measure }) => {
                Self { climb, room_bytes, measure, has_gone_back: true, ..self }
            }
            None => self,
        })
    }
}

//! Release 396046d6 could get a gradient wrong that it summed in several bands. None of those is given out again.

use hashferry_core::{Result, Save, World, engine};
use hashferry_replay::may_have_bands;

use crate::Circuit;
use crate::state::{State, common_value};

/// That release did not write it.
const REGION: &str = "doubt about slopes";

/// Whether the last commit may hold that release's evaluations. No release before it named a layout.
pub fn has_doubtful_slopes(world: &mut World, has_layout: bool) -> Result<bool> {
    Ok(common_value(world, REGION)?.unwrap_or(has_layout))
}

impl State {
    /// Evaluations that the program has yet to ask for may be of a circuit to which it has yet to grow.
    pub fn save_doubt(&self, save: &mut Save<'_>) {
        save.value(REGION, &(self.has_doubtful_slopes && self.log.ahead() > 0));
    }

    /// Call whenever the program comes to a circuit. If that release may have had its slopes wrong, this drops the evaluations
    /// that lie ahead, and returns true. All ranks must call it.
    pub fn drop_doubtful_slopes(&mut self, world: &mut World, circuit: &Circuit) -> Result<bool> {
        if !self.has_doubtful_slopes || !may_have_bands(circuit)? {
            return Ok(false);
        }
        self.has_doubtful_slopes = false;
        let warning = format!(
            "warning: release 396046d6 wrote this folder, and could get this circuit's slopes wrong. Distrust any that it gave. \
             The folder's {} finished evaluations are made again, as is any that was under way",
            self.log.drop_rest_of_todays_rules()?
        );
        engine::notify(world, &warning).map(|()| true)
    }
}

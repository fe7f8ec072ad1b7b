//! The parameters whose slopes a truncated build cannot see. See `journal/bugs/W16-what-a-build-does-not-see.md`.

use std::collections::BTreeSet;

use hashferry_core::{Result, World, engine};

use super::slopes::each_varied_gate;
use crate::{Algebra, Propagator};

/// A notice names so many.
const NAMED: usize = 5;

impl<A: Algebra> Propagator<A> {
    /// Names the parameters whose cosine leaves a term too small to ask, unless this attempt has named them.
    pub(crate) fn tell_of_blind_spots(&mut self, world: &mut World) -> Result<()> {
        let (least, mut blind) = (self.threshold.least(), BTreeSet::new());
        if least == 0.0 || world.rank() != 0 {
            return Ok(());
        }
        let build = self.digest();
        if self.searched_for_blind_spots.replace(build) == Some(build) {
            return Ok(());
        }
        if let Some(finer) = self.threshold.finer_for_slopes() {
            engine::notify(
                world,
                &format!(
                    "a gate near an angle of 0 has a scale over 1 / slope_floor, so the build cuts off at {finer:.2e} \
                     for its slope; for fewer terms, give that parameter in larger numbers and a smaller scale"
                ),
            )?;
        }
        // Under a very coarse cut-off, ordinary angles would count.
        let least_cosine = (least / self.circuit.unit()).min(1e-3);
        each_varied_gate(&self.circuit, &self.point, |parameter, _, radians| {
            if libm::cos(radians).abs() <= least_cosine
                && blind.len() <= NAMED
                && !self.named_blind_spots.contains(&parameter)
            {
                blind.insert(parameter);
            }
        })?;
        let names = Vec::from_iter(blind.iter().take(NAMED).map(u32::to_string)).join(", ");
        let which = match blind.len() {
            0 => return Ok(()),
            1 => format!("parameter {names} gives"),
            2..=NAMED => format!("parameters {names} give"),
            _ => format!("parameters {names} and more give"),
        };
        self.named_blind_spots.extend(blind.iter().take(NAMED));
        engine::notify(
            world,
            &format!(
                "warning: at the build, {which} a gate a cosine of 0, so min_coefficient drops terms that the gradient needs there; \
             for such a slope, build with that angle 0.05 or so away"
            ),
        )
    }
}

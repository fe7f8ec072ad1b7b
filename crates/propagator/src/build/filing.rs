//! How a build files its zeros: whether at all, under which fingerprints, and on which ranks.

use hashferry_core::{Result, World};
use hashferry_packed::ways::Fork;

use super::fingerprint::{Fingerprint, Width};
use super::homes::{Homes, Lodging};
use super::notice::Packing;
use super::report::Keeping;
use super::survey::Survey;
use super::{Build, Setting};
use crate::limits::FILED_ONE_IN;

impl Build {
    /// Only a build that files no terms can go on with another circuit.
    pub(super) fn draw_fingerprints(&mut self, world: &World, setting: Setting<'_>) -> Result<()> {
        let homes_size = self.homes_size(world);
        let (seed, lodging, scratch) = (setting.circuit.digest(), self.position.lodging, &mut self.scratch);
        if scratch.seed.replace(seed) != Some(seed) {
            let homes = if lodging == Lodging::Anywhere { None } else { Homes::find(setting, homes_size)? };
            Fingerprint::set_maps(&mut scratch.block_maps, self.terms.words, seed, homes.as_ref())?;
            scratch.block_mapper.forget();
            scratch.lens.classes.homes = homes.filter(|_| lodging == Lodging::AtHome);
        }
        Ok(())
    }

    pub(super) fn widen_fingerprints(&mut self, world: &World, filed: u64) {
        // Homes that are uneven may tell no two keys apart.
        let lost_bits = if self.position.lodging == Lodging::MovedOut { self.home_bits(world) } else { 0 };
        self.mail.unsent.width = self.mail.unsent.width.max(Width::needed(filed << lost_bits, self.terms.words));
    }

    /// Begins to file zeros, or gives up their homes. Returns whether it did, since the stage then takes another survey.
    pub(super) fn change_filing(&mut self, world: &mut World, setting: Setting<'_>, survey: &Survey) -> Result<bool> {
        if !self.position.files_zeros
            && setting.is_recorded
            && Fork::FiledZeros.take(FILED_ONE_IN * survey.zeros > survey.rows)
        {
            return self.begin_filing(world, setting).map(|()| true);
        }
        if self.position.lodging != Lodging::AtHome || survey.room.for_zeros {
            return Ok(false);
        }
        if survey.has_mail || survey.terms > survey.rows {
            self.move_out(world, survey.terms)?;
        } else {
            self.position.lodging = Lodging::Anywhere;
        }
        self.scratch.seed = None;
        Ok(true)
    }

    pub(super) fn packing(&self, world: &World) -> Packing {
        Packing::new(world.size(), self.position.largest_visit, self.mail.unsent.width)
            .with_lodging(self.position.lodging, self.home_bits(world))
    }

    pub(super) fn keeping(&self, setting: Setting<'_>) -> Keeping {
        match (setting.is_recorded, self.position.files_zeros) {
            (false, _) => Keeping::Values,
            (true, false) => Keeping::Rows,
            (true, true) => Keeping::Files,
        }
    }
}

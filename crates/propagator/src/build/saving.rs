//! What a commit holds of a build.

use hashferry_core::{Result, Save, World};

use super::Build;
use super::losses::Losses;
use super::mail::Mail;
use super::terms::Terms;
use crate::record::Record;

impl Build {
    /// `None` unless the last commit was cut in the build.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value("travelling build")? else { return Ok(None) };
        let (terms, mail, record) = (Terms::restore(world, words)?, Mail::restore(world)?, Record::restore(world)?);
        let has_heavy_term = world.saved().optional_value("heavy term")?.unwrap_or(false);
        let squares = world.saved().optional_value("losses of squares")?.unwrap_or(0.0);
        let leaks: Option<f64> = world.saved().optional_value("leaks")?;
        let (losses, counts_leaks) = (Losses { squares, leaks: leaks.unwrap_or_default() }, leaks.is_some());
        let backoff = world.saved().optional_value("stages without a filter")?.unwrap_or_default();
        Ok(Some(Self {
            backoff,
            cap: world.saved().optional_value("cap on terms")?,
            has_heavy_term,
            losses,
            counts_leaks,
            ..Self::new(world, position, terms, mail, record)?
        }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.terms.save(save.value("travelling build", &self.position).value("heavy term", &self.has_heavy_term));
        self.mail.save(save.value("losses of squares", &self.losses.squares));
        if self.counts_leaks {
            save.value("leaks", &self.losses.leaks);
        }
        if let Some(cap) = &self.cap {
            save.value("cap on terms", cap);
        }
        self.record.save(save.value("stages without a filter", &self.backoff));
    }
}

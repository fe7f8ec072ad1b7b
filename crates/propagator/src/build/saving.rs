//! What a commit holds of a build.

use hashferry_core::{Result, Save, World};

use super::Build;
use super::draws::{Draws, Sample};
use super::losses::Losses;
use super::mail::Mail;
use super::terms::Terms;
use crate::record::Record;

pub const POSITION: &str = "travelling build";
pub const HEAVY_TERM: &str = "heavy term";
pub const SQUARES: &str = "losses of squares";
pub const LEAKS: &str = "leaks";
pub const BACKOFF: &str = "stages without a filter";
pub const CAP: &str = "cap on terms";
pub const HOMES_SIZE: &str = "ranks that the homes are for";
pub const DRAWS: &str = "draws";
pub const REPEATS: &str = "repeats among the draws";

impl Build {
    /// A commit has this region if it was cut in a build.
    pub const REGION: &str = POSITION;

    /// `None` unless the last commit was cut in the build.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value(POSITION)? else { return Ok(None) };
        let (terms, mail, record) = (Terms::restore(world, words)?, Mail::restore(world)?, Record::restore(world)?);
        let has_heavy_term = world.saved().optional_value(HEAVY_TERM)?.unwrap_or(false);
        let squares = world.saved().optional_value(SQUARES)?.unwrap_or(0.0);
        let leaks: Option<f64> = world.saved().optional_value(LEAKS)?;
        let (losses, counts_leaks) = (Losses { squares, leaks: leaks.unwrap_or_default() }, leaks.is_some());
        let backoff = world.saved().optional_value(BACKOFF)?.unwrap_or_default();
        let mut build = Self {
            backoff,
            cap: world.saved().optional_value(CAP)?,
            homes_size: world.saved().optional_value(HOMES_SIZE)?,
            has_heavy_term,
            losses,
            counts_leaks,
            ..Self::new(world, position, terms, mail, record)?
        };
        let sample = Sample::read(&mut world.saved())?;
        build.scratch.lens.draws = sample.map(|sample| Draws::new(world, words, sample)).transpose()?;
        Ok(Some(build))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.terms.save(save.value(POSITION, &self.position).value(HEAVY_TERM, &self.has_heavy_term));
        self.mail.save(save.value(SQUARES, &self.losses.squares));
        if self.counts_leaks {
            save.value(LEAKS, &self.losses.leaks);
        }
        if let Some(drawing) = self.drawing() {
            drawing.sample.save(save);
        }
        if let Some(cap) = &self.cap {
            save.value(CAP, cap);
        }
        if let Some(size) = &self.homes_size {
            save.value(HOMES_SIZE, size);
        }
        self.record.save(save.value(BACKOFF, &self.backoff));
    }
}

//! Takes a half-done build over from fewer ranks. See `journal/resizing-a-build.md`.
//!
//! | step | module | what it leaves |
//! | --- | --- | --- |
//! | file the zeros anew, and deliver the mail that was under way | `refiling` | an answer to every old question |
//! | deal out the record, and number its visits anew | [`Record::inherit`] | the way from old ids to new ones |
//! | deal out the rows | `rows` | |
//! | give rows and zeros the new ids | `rows`, `refiling` | |
//!
//! Each of the first ranks reads the old rank with its number, a pass at a time. So none holds more than in a new build.

mod refiling;
mod rows;

use hashferry_core::{Result, World, engine};

use super::fingerprint::Width;
use super::homes::Lodging;
use super::losses::Losses;
use super::mail::{self, Mail};
use super::row::Form;
use super::zeros::OldZeros;
use super::{Build, Cosines, Position, saving};
use crate::limits;
use crate::links::Links;
use crate::record::Record;
use crate::state::common_value;

impl Build {
    /// Whether the old ranks have saved theirs in a form that can be taken over. All ranks must call it.
    pub fn can_be_inherited(world: &mut World) -> Result<bool> {
        let mut is_readable = [u8::from(OldZeros::can_be_read(world)?)];
        world.all_reduce(&mut is_readable, u8::min)?;
        Ok(is_readable == [1])
    }

    /// That of so many old ranks, who were fewer. All ranks must call it.
    pub fn inherit(world: &mut World, words: usize, old_size: u32) -> Result<Self> {
        let position: Position = common_value(world, saving::POSITION)?.expect("the old ranks were within a build");
        let width: Width = common_value(world, mail::WIDTH)?.unwrap_or_default();
        let (terms, old_rows) = rows::open(world, words)?;
        let (old_zeros, record) = (OldZeros::open(world, old_size)?, Record::new(world));
        let mut count = [old_rows.count + old_zeros.filed];
        world.all_reduce(&mut count, |a, b| a + b)?;
        let pass_bytes = limits::resize_pass_bytes(count[0], world.size());

        // The survey has dealt classes to the old ranks, and counted mail that is about to be delivered.
        let mut build =
            Self::new(world, Position { survey: None, ..position }, terms, Mail::new(world, width)?, record)?;
        build.inherit_values(world, old_size)?;
        build.inherit_draws(world)?;
        if position.files_zeros {
            build.inherit_zeros(world, old_zeros, old_size, pass_bytes)?;
            world.release_scratch();
        }
        if !build.terms.form().has(Form::VISIT) {
            build.record = Record::inherit_stages(world)?;
            old_rows.deal(world, &mut build.terms, old_size, pass_bytes)?;
        } else {
            // No rank holds a row yet, so these passes may be larger.
            let late = std::mem::replace(&mut build.record.links, Links::new(world));
            let mut renumbering;
            (build.record, renumbering) = Record::inherit(world, old_size, late, 2 * pass_bytes)?;
            world.release_scratch();
            old_rows.deal(world, &mut build.terms, old_size, pass_bytes)?;
            // Filings never get shorter.
            build.position.largest_visit = position.largest_visit.max(renumbering.largest_id);
            while renumbering.largest_id >> build.terms.form().visit_bits() != 0 {
                build.terms.lengthen_visits(if position.owes_cosines { Cosines::Due } else { Cosines::Applied })?;
            }
            rows::renumber(world, &mut build.terms, &mut renumbering)?;
            build.renumber_zeros(world, &mut renumbering)?;
        }
        world.release_scratch();
        Ok(build)
    }

    fn inherit_values(&mut self, world: &mut World, old_size: u32) -> Result<()> {
        self.has_heavy_term = common_value(world, saving::HEAVY_TERM)?.unwrap_or(false);
        self.backoff = common_value(world, saving::BACKOFF)?.unwrap_or_default();
        self.cap = common_value(world, saving::CAP)?;
        let homes_size = common_value(world, saving::HOMES_SIZE)?.unwrap_or(old_size);
        self.homes_size = (self.position.lodging != Lodging::Anywhere).then_some(homes_size);

        let mut old = engine::commits_mut(world).own_old_rank()?;
        let (squares, leaks) = (old.optional_value(saving::SQUARES)?, old.optional_value::<f64>(saving::LEAKS)?);
        let mut sums = [squares.unwrap_or(0.0), leaks.unwrap_or(0.0), f64::from(leaks.is_some())];
        world.all_reduce(&mut sums, |a, b| a + b)?;
        // A rank stops counting leaks once it has far more than its share.
        let [squares, leaks] = [sums[0], sums[1]].map(|sum| sum / f64::from(world.size()));
        (self.losses, self.counts_leaks) = (Losses { squares, leaks }, sums[2] == f64::from(old_size));
        Ok(())
    }
}

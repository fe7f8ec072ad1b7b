//! The build, a stage at a time. Terms travel straight to the ranks of their classes, and only zeros are filed.
//!
//! | step of a stage | modules | collectives |
//! | --- | --- | --- |
//! | find the classes that can make a pair | `asking` | one, if few can |
//! | `sweep` the `terms`, and send those that are called for, with the `mail` about `zeros` | `exchange` | a pass or a few |
//! | take the `arrivals` through the gates | `work`, `block`, `report` | |
//! | agree on the outcome, and look at the next stage | `survey` | one |
//!
//! `stage` takes those steps. A stage that proves too long is undone, and tried again with fewer gates. Its terms stay
//! where they have gone. The one whose visits outgrow four bytes is tried again too, and so is one that passes a `cap` on the terms.

/// Compiles a function for AVX-512, for AVX2 and for any processor, and chooses at run time.
macro_rules! vectorized {
    ($function:item) => {
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx512vbmi+avx512vbmi2+gfni+bmi1+bmi2+popcnt",
            "x86_64+avx2+bmi1+bmi2+popcnt",
        ))]
        $function
    };
}

mod arrivals;
mod asking;
mod blind_spots;
mod block;
mod buckets;
mod cap;
mod classes;
mod dealing;
mod draws;
mod ending;
mod exchange;
mod filing;
mod fingerprint;
mod first_order;
mod gates;
mod homes;
mod index;
mod leaks;
mod lens;
mod listed;
mod live;
mod load;
mod losses;
mod mail;
mod mapper;
mod notice;
mod overflow;
mod reach;
mod repeats;
mod report;
mod resizing;
mod rotations;
mod row;
mod saving;
mod scan;
mod scratch;
mod seeds;
mod setting;
mod sheets;
mod slopes;
mod squares;
mod stage;
mod survey;
mod sweep;
mod terms;
#[cfg(test)]
mod tests;
mod threshold;
mod undo;
mod work;
mod zeros;

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};

use self::asking::Backoff;
use self::cap::Cap;
pub use self::draws::{AUDITED, Sample};
use self::fingerprint::Width;
use self::homes::Lodging;
pub use self::live::{Cosines, OwnTerms, Standing};
use self::losses::Losses;
use self::mail::Mail;
use self::reach::Reach;
use self::rotations::Rotations;
use self::row::{Form, SHORT_VISIT_BITS};
use self::scratch::Scratch;
pub use self::setting::Setting;
pub use self::slopes::largest_written;
use self::survey::Survey;
use self::terms::Terms;
pub use self::threshold::Threshold;
use super::Algebra;
use super::record::{Ids, Record};

/// What all ranks know of a build.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    reach: Reach,
    /// Whether rows are still due the last stage's cosines.
    owes_cosines: bool,
    /// Whether terms that are 0 are filed. Once they are, they always are.
    files_zeros: bool,
    lodging: Lodging,
    pairs: u64,
    largest_visit: u64,
    /// Of the next stage, or of a longer one.
    survey: Option<Survey>,
}

impl Position {
    const START: Self = Self {
        reach: Reach::FULL,
        owes_cosines: false,
        files_zeros: false,
        lodging: Lodging::Anywhere,
        pairs: 0,
        largest_visit: 0,
        survey: None,
    };
}

pub struct Build {
    position: Position,
    terms: Terms,
    mail: Mail,
    record: Record,
    /// See [`Threshold::has_heavy_term`]. The circuit at hand may be a later part, which has no terms.
    has_heavy_term: bool,
    /// Afresh, the [`losses`] on this rank so far.
    losses: Losses,
    /// Whether those have all leaks since the first gate.
    counts_leaks: bool,
    backoff: Backoff,
    cap: Option<Cap>,
    /// The P for which the homes were cut, if that was before a resize.
    homes_size: Option<u32>,
    scratch: Scratch,
}

impl Build {
    fn new(world: &World, position: Position, terms: Terms, mail: Mail, record: Record) -> Result<Self> {
        Ok(Self {
            scratch: Scratch::new(world, terms.words)?,
            position,
            terms,
            mail,
            record,
            has_heavy_term: false,
            losses: Losses::default(),
            counts_leaks: false,
            backoff: Backoff::default(),
            cap: None,
            homes_size: None,
        })
    }

    /// Makes stage 0. It involves no other rank.
    pub fn start(world: &World, mut setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<Self> {
        let has_heavy_term = seeds::has_heavy_term(setting, algebra)?;
        setting.threshold.has_heavy_term = has_heavy_term;
        let seeds_fit = Ids::new(0, world.size()).own(setting.circuit.term_count() as u64) >> SHORT_VISIT_BITS == 0;
        let visit = if seeds_fit { Form::VISIT.with(Form::SHORT_VISIT) } else { Form::VISIT };
        let form = if setting.is_recorded { visit } else { Form::BARE };
        let (mut terms, mut record) = (Terms::new(world.budget(), setting.circuit.words(), form), Record::new(world));
        seeds::sow(world, setting, &mut terms, &mut record)?;
        Ok(Self {
            cap: Cap::new(setting)?,
            has_heavy_term,
            ..Self::new(world, Position::START, terms, Mail::new(world, Width::Narrow)?, record)?
        })
    }

    pub fn own_terms(&self) -> usize {
        self.terms.len() + self.mail.zeros.len()
    }

    /// The visits and pairs of this rank's largest block in this attempt.
    pub fn largest_block(&self) -> usize {
        self.record.largest_block
    }

    pub fn stages(&self) -> usize {
        self.record.stages.len()
    }

    pub fn number_visits_from(&mut self, least_visit: u32) {
        self.record.least_visit = least_visit.into();
    }

    pub fn gates_done(&self) -> usize {
        self.record.last().end_gate as usize
    }

    /// Has it add up its leaks. It must not have passed a gate.
    pub fn count_leaks(&mut self) {
        self.counts_leaks = true;
    }

    pub fn stop_counting_leaks(&mut self) {
        self.counts_leaks = false;
    }

    /// Those on this rank, if all were counted.
    pub fn leaks(&self) -> Option<f64> {
        self.counts_leaks.then_some(self.losses.leaks)
    }

    /// Adds what only the build knows.
    fn complete<'a>(&self, mut setting: Setting<'a>) -> Setting<'a> {
        setting.threshold.has_heavy_term = self.has_heavy_term;
        setting.threshold.counts_leaks = self.counts_leaks || self.scratch.lens.draws.is_some();
        self.cap.iter().for_each(|cap| setting.threshold.raise_to(cap.cut_off));
        setting
    }

    /// The gates whose cosines the rows are due.
    fn owed(&self, setting: Setting<'_>) -> Result<Rotations> {
        setting.rotations(if self.position.owes_cosines { self.record.last().gates() } else { 0..0 })
    }
}

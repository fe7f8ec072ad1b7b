//! What a propagation keeps between calls, and what a commit holds of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use hashferry_core::{Result, Save, World};

use super::errors::Ledger;
use super::notes::Notes;
use super::remembered::{OF_LATEST_BUILD, OF_LATEST_POINT, OF_LATEST_REQUEST, OF_OWN_POINTS, Remembered};
use super::{Propagation, Reading, Readout};
use crate::Point;
use crate::build::{Build, Sample};
use crate::earlier::Heritage;
use crate::estimate::Coarser;
use crate::resizing::Resizes;
use crate::state::common_value;

/// In place of a request's digest, which is odd. The circuit's digests are then the part's name.
pub(super) const PART: u64 = 0;

pub const POSITION: &str = "propagation";
const READINGS: &str = "readings of the propagation";
const LEDGER: &str = "errors of the propagation";
const COARSER: &str = "coarser runs";
const GAIN: &str = "gain of the propagation";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Position {
    /// Digests: of the point, the threshold and the stops, and of the circuit.
    pub(super) request: u64,
    pub circuit: u64,
    /// Once it has passed all gates, their [`Circuit::digest_up_to`].
    pub(super) passed: Option<u64>,
    /// Under earlier rules, what is dropped is what the terms lack of this: the observable's sum of squares,
    /// in the circuit's unit, and without its constant.
    pub squares: f64,
    pub(super) values: Vec<f64>,
    pub(super) seconds: f64,
    /// It has a region of its own.
    #[serde(skip)]
    pub ledger: Ledger,
    /// Those at its stops. So have they.
    #[serde(skip)]
    pub(super) readings: Vec<Reading>,
    /// And so have these.
    #[serde(skip)]
    pub(super) resizes: Resizes,
}

impl Position {
    /// That of the last commit, at this P or at another.
    pub fn read(world: &mut World) -> Result<Option<Self>> {
        let Some(position) = common_value::<Self>(world, POSITION)? else { return Ok(None) };
        let ledger = Ledger { gain: common_value(world, GAIN)?, ..common_value(world, LEDGER)?.unwrap_or_default() };
        let readings = common_value(world, READINGS)?.unwrap_or_default();
        Ok(Some(Self { readings, ledger, ..position }))
    }

    pub fn resized(self, resizes: Resizes) -> Self {
        Self { resizes, ..self }
    }

    pub fn is_under_way(&self) -> bool {
        self.passed.is_none()
    }

    /// Whether it is on its way through the propagator's own circuit, and not through a part.
    pub fn is_within_own_circuit(&self) -> bool {
        self.request != PART && self.passed.is_none()
    }
}

pub type Run = (Position, Box<Build>);

/// Those of the last commit, if it has any.
pub fn restore_terms(world: &mut World, words: usize) -> Result<Option<Run>> {
    let Some(position) = Position::read(world)? else { return Ok(None) };
    let position = position.resized(Resizes::restore(world, Resizes::OF_TERMS)?);
    Ok(Build::restore(world, words)?.map(|build| (position, Box::new(build))))
}

/// How long a result is remembered. A job that serves requests must not gain memory with each.
#[derive(Clone, Copy, PartialEq)]
pub enum Keeping {
    ForGood,
    UntilNextPoint,
    UntilNextBuild,
}

/// The latest propagation, and the results that were remembered.
pub struct Afresh {
    pub(super) run: Option<Run>,
    /// This run of the program has made the terms or gone on from them. Otherwise they await a call that is yet to come.
    pub(super) has_own_terms: bool,
    pub(super) results: Remembered,
    /// See [`Propagator::propagate_for_request`].
    pub(super) of_request: Remembered,
    /// What estimates rest on, while it serves.
    of_point: Remembered,
    of_build: Remembered,
    pub(super) notes: Notes,
    /// Whether a result has been remembered since the last propagation began.
    pub(super) has_new_result: bool,
    /// In this attempt: of an unknown accuracy, and of a missing estimate.
    pub(super) has_warned: [bool; 2],
    /// Terms that have had more pairs are taken no further.
    pub(super) most_pairs: Option<u64>,
    /// That of the process's start and of restoring its state, which no propagation runs.
    pub(super) has_shed_code: bool,
    /// See [`Propagator::expect_parts`].
    pub(super) whole_gain: f64,
    pub readout: Option<Arc<dyn Readout>>,
    /// Those for the latest propagation that had any.
    pub coarser: Coarser,
    /// The point of the latest terms, if they have draws.
    pub(super) drawn_at: Option<Point<'static>>,
}

impl Afresh {
    /// The results are from the last commit, at this P or at another.
    pub fn restore(world: &mut World, run: Option<Run>, heritage: Heritage) -> Result<Self> {
        let (results, notes) = (Remembered::restore(world, OF_OWN_POINTS, heritage)?, Notes::restore(world)?);
        Ok(Self {
            run,
            has_own_terms: false,
            results,
            of_request: Remembered::restore(world, OF_LATEST_REQUEST, heritage)?,
            of_point: Remembered::restore(world, OF_LATEST_POINT, heritage)?,
            of_build: Remembered::restore(world, OF_LATEST_BUILD, heritage)?,
            notes,
            has_new_result: false,
            has_warned: [false; 2],
            most_pairs: None,
            has_shed_code: false,
            whole_gain: 1.0,
            readout: None,
            coarser: common_value(world, COARSER)?.unwrap_or_default(),
            drawn_at: None,
        })
    }

    pub fn has_earlier_terms(&self) -> bool {
        self.run.as_ref().is_some_and(|(position, _)| position.ledger.has_earlier_rules)
    }

    /// Its terms then have the regions that a build would.
    pub fn has_terms(&self) -> bool {
        self.run.is_some()
    }

    pub fn has_resized_terms(&self) -> bool {
        self.run.as_ref().is_some_and(|(position, _)| !position.resizes.is_empty())
    }

    pub fn has_finished_terms(&self) -> bool {
        self.run.as_ref().is_some_and(|(position, _)| position.passed.is_some())
    }

    /// The latest propagation's terms, and the values at its stops so far.
    pub fn under_way(&self) -> Option<(&Build, &[f64])> {
        self.run.as_ref().map(|(position, build)| (&**build, &position.values[..]))
    }

    /// What the latest terms have drawn on this rank, at which point, and their coarser runs.
    pub fn evidence(&self) -> Option<(Sample, &Point<'static>, &Coarser)> {
        let (_, build) = self.run.as_ref().filter(|(at, _)| self.coarser.are_done_for(at.request ^ at.circuit))?;
        Some((build.sample()?, self.drawn_at.as_ref()?, &self.coarser))
    }

    /// The result that was remembered under this digest. All ranks must call it.
    pub fn recall(&self, world: &mut World, digest: u64) -> Result<Option<Propagation>> {
        let all = [&self.results, &self.of_point, &self.of_build];
        all.into_iter().find_map(|some| some.recall(world, digest).transpose()).transpose()
    }

    pub(super) fn remember(&mut self, digest: u64, found: &Propagation, keeping: Keeping) -> Result<()> {
        let slot = match keeping {
            Keeping::ForGood => return self.results.push(digest, found),
            Keeping::UntilNextPoint => &mut self.of_point,
            Keeping::UntilNextBuild => &mut self.of_build,
        };
        slot.clear().and_then(|_| slot.push(digest, found))
    }

    /// Whether the latest terms have passed their [limit](Self::most_pairs).
    pub(super) fn has_too_many_pairs(&self) -> bool {
        self.run.as_ref().zip(self.most_pairs).is_some_and(|((_, build), most)| build.pairs() > most)
    }

    pub fn charged_note_bytes(&self) -> u64 {
        self.notes.charged_bytes()
    }

    pub fn results_bytes(&self) -> u64 {
        self.results.charged_bytes()
    }

    pub fn save_results<'a>(&'a self, save: &mut Save<'a>) {
        [&self.results, &self.of_request, &self.of_point, &self.of_build].into_iter().for_each(|some| some.save(save));
        // Even empty notes tell these terms from those of an earlier version.
        if self.has_terms() || !self.notes.is_empty() {
            self.notes.save(save);
        }
    }

    pub fn save_terms<'a>(&'a self, save: &mut Save<'a>) {
        if let Some((position, build)) = &self.run {
            build.save(save.value(POSITION, position).value(LEDGER, &position.ledger));
            position.resizes.save(Resizes::OF_TERMS, save);
            if !position.readings.is_empty() {
                save.value(READINGS, &position.readings);
            }
            if let Some(gain) = &position.ledger.gain {
                save.value(GAIN, gain);
            }
            if self.coarser.digest != 0 {
                save.value(COARSER, &self.coarser);
            }
        }
    }

    /// All ranks must call it.
    pub fn drop_terms(&mut self) {
        self.run = None;
    }

    /// Leaves only terms that are still on their way, as in a resumed program. All ranks must call it.
    pub fn drop_finished_terms(&mut self) {
        if self.has_finished_terms() {
            self.drop_terms();
        }
    }

    /// Returns whether the program has been given any.
    pub fn drop_results(&mut self) -> Result<bool> {
        self.results.clear()
    }

    pub fn result_count(&self) -> u64 {
        self.results.len()
    }

    /// All ranks must call it.
    pub fn keep_first_results(&mut self, world: &mut World, kept: u64) -> Result<()> {
        self.results.keep_first(world, kept)
    }

    /// Keeps so many of the first results, if the next follows earlier rules. All ranks must call it.
    pub fn drop_earlier_results(&mut self, world: &mut World, kept: u64) -> Result<()> {
        self.results.drop_earlier(world, kept)
    }

    /// For a call whose result is recalled. The call itself dropped the terms that earlier ones had left, so the next
    /// propagation must not go on from them either.
    pub fn drop_own_terms(&mut self) {
        if self.has_own_terms {
            self.drop_terms();
        }
    }
}

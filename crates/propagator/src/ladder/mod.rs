//! A budget in place of a cut-off: the same work at ever finer cut-offs, until the next would not fit.
//!
//! A rung that runs out of memory ends the attempt. The next one is told so, and goes on from the rung before.

mod choice;
mod measure;
mod parted;

use std::time::Instant;

use bytesize::ByteSize;
use hashferry_core::{Budget, Error, Result, Save, World, engine};
use serde::{Deserialize, Serialize};

use self::choice::{Climb, Finished, Next};
use self::measure::Measure;
use crate::state::common_value;
use crate::{Algebra, Estimate, Propagator, size};

const REGION: &str = "ladder of cut-offs";
const ESTIMATES: &str = "what the rungs have kept, and their estimates";

/// Those of release 0.3.0, which could be far too small.
const DOUBTFUL_ESTIMATES: &str = "estimates of the rungs";

/// A share of a machine's free memory differs between launches by less than this factor.
const ROOM_NOISE: f64 = 1.1;

/// A resumed rung that has taken no more than this share would have fitted in one piece too.
const SURE_TO_FIT: f64 = 0.93;

/// Begins a refusal that says nothing of the job's size.
#[doc(hidden)]
pub const NEEDS_GIVEN_MEMORY: &str = "a ladder's cut-offs follow from its --memory";

/// Set in a rung's name if it has outgrown the disk, and not the memory.
const FOR_DISK: u64 = 1;

/// How an attempt tells the next of a rung: the bits of a number just above its cut-off.
fn name_of(cut_off: f64) -> u64 {
    (cut_off.to_bits() + 1) & !FOR_DISK
}

/// The cut-offs follow from the budget, so no rung runs on less than the user gave. Only the ranks that are short fail. The
/// job then shares out its ranks by memory, waits for hosts that could give more, or is refused.
fn insist_on_given_memory(world: &World) -> Result<()> {
    let admission = engine::admission(world);
    match admission.given_bytes().filter(|&bytes| admission.room_bytes() < bytes) {
        Some(bytes) => Err(Error::Budget(format!(
            "{NEEDS_GIVEN_MEMORY}, which is {}, and this host has {} for each process. Give a smaller --memory, or none",
            ByteSize(bytes),
            ByteSize(admission.room_bytes())
        ))),
        None => Ok(()),
    }
}

/// What one cut-off has given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rung {
    /// The cut-off.
    pub min_coefficient: f64,
    /// The terms that it has left.
    pub terms: u64,
    /// At the propagator's own point.
    pub value: f64,
    /// That value's error, unless errors are off.
    pub value_error: Option<f64>,
    /// The time that it took.
    pub seconds: f64,
    /// The share of the observable's squared norm that it has kept, unless errors are off.
    pub kept: Option<f64>,
    /// That of its value, if there is one.
    pub estimate: Option<Estimate>,
}

/// Why a ladder has no finer rung.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LadderBound {
    /// It has reached the propagator's own cut-off, or 0, or one that drops no more than rounding does.
    CutOff,
    /// The last rung has used most of the memory, or one just below it did not fit.
    Memory,
    /// It has used most of the disk.
    Disk,
    /// Another would take too long.
    Time,
    /// The last rung's estimate is within the [tolerance](Propagator::set_tolerance).
    Tolerance,
}

/// The outcome of [`Propagator::fit`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ladder {
    /// Those that were finished, the finest last. There is at least one.
    pub rungs: Vec<Rung>,
    /// Why there are no more.
    pub bound: LadderBound,
}

/// What a commit holds of a ladder. All ranks have the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Climbing {
    climb: Climb,
    /// The least memory of any rank, when the shares were measured.
    room_bytes: u64,
    /// Once it has ended, another launch gets the same answer, whatever its budget.
    bound: Option<LadderBound>,
    /// It has a region of its own.
    #[serde(skip)]
    measure: Measure,
    /// It is from a release that had no such region.
    #[serde(skip)]
    is_unmeasured: bool,
    /// The commit's build belongs to a rung that no longer counts.
    #[serde(skip)]
    has_gone_back: bool,
}

impl Climbing {
    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        let mut climbing: Option<Self> = common_value(world, REGION)?;
        if let Some((climbing, old_size)) = climbing.as_mut().zip(world.inherited_size()) {
            // So much room would give today's ranks the old ones' shares.
            climbing.room_bytes = climbing.room_bytes.saturating_mul(old_size.into()) / u64::from(world.size());
        }
        let Some(mut climbing) = climbing else { return Ok(None) };
        let estimates: Vec<_> = common_value(world, ESTIMATES)?.unwrap_or_default();
        for (Finished { rung, .. }, stored) in climbing.climb.finished.iter_mut().zip(estimates) {
            (rung.kept, rung.estimate) = stored;
        }
        if let Some(doubtful) = common_value::<Vec<(Option<f64>, Option<Estimate>)>>(world, DOUBTFUL_ESTIMATES)? {
            climbing
                .climb
                .finished
                .iter_mut()
                .zip(doubtful)
                .for_each(|(finished, (kept, _))| finished.rung.kept = kept);
            climbing.bound.take_if(|bound| *bound == LadderBound::Tolerance);
        }
        let (is_unmeasured, measure) = (!Measure::is_saved(world)?, Measure::restore(world)?);
        Self { is_unmeasured, measure, ..climbing }.without_cramped_rungs(world).map(Some)
    }

    pub fn save(&self, save: &mut Save<'_>, budget: &Budget) {
        let estimates =
            Vec::from_iter(self.climb.finished.iter().map(|Finished { rung, .. }| (rung.kept, rung.estimate)));
        self.measure.save(save.value(REGION, self).value(ESTIMATES, &estimates), budget);
    }

    /// Gives up a rung whose next cut might not fit on the disk, if there is an earlier one.
    pub fn check_disk(&self, world: &World) -> Result<()> {
        match self.climb.trying.filter(|_| !self.climb.finished.is_empty()) {
            Some(cut_off) if self.measure.shares(world)[1] > 1.0 => {
                engine::admission(world).name_optional_work(Some(name_of(cut_off) | FOR_DISK));
                Err(Error::Budget("the rung has outgrown its share of the disk".into()))
            }
            _ => Ok(()),
        }
    }

    fn is_stopped_by_disk(&self) -> bool {
        self.bound.is_none() && self.measure.has_outgrown_disk && !self.climb.has_filled_memory()
    }

    fn allow_for_room(&mut self, room_bytes: u64) {
        let ratio = room_bytes as f64 / std::mem::replace(&mut self.room_bytes, room_bytes) as f64;
        self.climb.finished.iter_mut().for_each(|finished| finished.shares[0] /= ratio);
        self.climb.too_fine.take_if(|_| ratio > ROOM_NOISE);
    }
}

impl<A: Algebra> Propagator<A> {
    /// Finds the finest `min_coefficient` that fits the budget, down to the propagator's own, and leaves the propagator
    /// with that one. With `seconds`, it begins no rung that is expected to end later. Without, no rung runs on less than
    /// `--memory`.
    ///
    /// `work` is called at each cut-off. It may [propagate once](Self::propagate_once) at any points, and
    /// [record](Self::record) one evaluation. It returns what it found; the cut-off and the time are filled in. `finish` is
    /// called at the last cut-off, and may record that evaluation and more. If those do not fit, that rung is given up too.
    ///
    /// The same calls then give the last rung's results at once. All ranks must call this, before any other work.
    pub fn fit(
        &mut self,
        world: &mut World,
        seconds: Option<f64>,
        work: &mut dyn FnMut(&mut World, &mut Self) -> Result<Rung>,
        finish: &mut dyn FnMut(&mut World, &mut Self) -> Result<()>,
    ) -> Result<Ladder> {
        let (finest, warns) = (self.threshold.least(), std::mem::take(&mut self.estimator.warns));
        let _margin = world.budget().reserve(size::margin_bytes(world))?;
        let base_bytes = size::held_bytes(world).saturating_sub(self.restored_bytes);
        let seconds = world.broadcast_value(&seconds)?;
        let unit = self.circuit.largest_sum().filter(|&sum| sum > 0.0).unwrap_or(1.0);
        self.set_cut_off(unit)?;
        let coarsest = unit * self.threshold.finer_for_slopes().map_or(1.0, |finer| unit / finer);
        // Earlier releases built far less at the same cut-offs, so their rungs say nothing of today's.
        let is_outdated = |old: &mut Climbing| old.is_unmeasured && old.bound.is_none() && coarsest > unit;
        if self.state.climbing.take_if(is_outdated).is_some() || std::mem::take(&mut self.climbing().has_gone_back) {
            self.state.progress.summary = None;
        }
        self.climbing().climb.coarsest = coarsest;
        self.climbing().climb.tolerance = self.estimator.tolerance;
        self.climbing().measure.note_base(base_bytes);
        let goes_on = |climb: &Climb| !matches!(climb.next(unit, finest, seconds), Next::End(_));
        // Under a limit in time, no answer is that of an undisturbed ladder.
        if seconds.is_none() && self.climbing().bound.is_none() {
            insist_on_given_memory(world)?;
        }
        self.take_up_ladder(world, goes_on)?;
        let bound = loop {
            let climbing = self.climbing();
            let next = climbing.bound.map_or_else(|| climbing.climb.next(unit, finest, seconds), Next::End);
            // Hosts may round a power differently.
            let finished = match world.broadcast_value(&next)? {
                Next::Try(cut_off) => self.climb_to(world, cut_off, Some(name_of(cut_off)), work)?,
                Next::Need(cut_off) => self.climb_to(world, cut_off, None, work)?,
                Next::End(LadderBound::Memory) if self.climbing().is_stopped_by_disk() => break LadderBound::Disk,
                Next::End(bound) => break bound,
            };
            // Under a limit in time, the clock steers too.
            if self.climbing().measure.is_cut && seconds.is_none() {
                let mut climb = self.climbing().climb.clone();
                climb.push(finished);
                if world.broadcast_value(&(goes_on(&climb) || finished.shares[0] > SURE_TO_FIT))? {
                    if self.repeat_rung(world)? {
                        continue;
                    }
                    return self.stop_repeating(world, finished.rung.min_coefficient);
                }
            }
            self.keep_rung(world, finished)?;
        };
        let rungs: Vec<_> = self.climbing().climb.finished.iter().map(|finished| finished.rung).collect();
        let last = rungs[rungs.len() - 1].min_coefficient;
        self.set_cut_off(last)?;
        if self.climbing().bound.is_none() {
            self.state.log.ask_from(0);
            engine::admission(world).name_optional_work((last <= coarsest).then_some(name_of(last)));
            finish(world, self)?;
            engine::admission(world).name_optional_work(None);
            self.climbing().bound = Some(bound);
        }
        self.state.log.ask_from(0);
        self.estimator.warns = warns;
        Ok(Ladder { rungs, bound })
    }

    /// Has a [ladder](Self::fit) end at the first rung whose estimate is no larger. All ranks must do the same.
    pub fn set_tolerance(&mut self, tolerance: Option<f64>) {
        self.estimator.tolerance = tolerance;
    }

    /// For a rung's work: says how long the job's other points would take at this cut-off.
    #[doc(hidden)]
    pub fn expect_to_finish_in(&mut self, seconds: f64) {
        self.climbing().climb.finish_seconds = seconds;
    }

    /// For a solver that goes on to read the last rung's terms. Commits then keep those under any budget, and terms that must
    /// be made again are on trial.
    #[doc(hidden)]
    pub fn need_terms_of_last_rung(&mut self, world: &mut World) -> Result<()> {
        self.state.is_serving = false;
        if self.state.afresh.has_finished_terms() { Ok(()) } else { world.begin_trial() }
    }

    fn climbing(&mut self) -> &mut Climbing {
        self.state.climbing.get_or_insert_default()
    }

    fn take_up_ladder(&mut self, world: &mut World, goes_on: impl Fn(&Climb) -> bool) -> Result<()> {
        match self.climbing().climb.finished.is_empty() {
            true => world.begin_trial()?,
            false => world.admit_for_now(0)?,
        }
        // An unfinished rung is spare work, which a later attempt can do without.
        self.begin_serving();
        let mut room_bytes = [engine::admission(world).room_bytes()];
        world.all_reduce(&mut room_bytes, u64::min)?;
        let mut climbing = self.climbing().clone();
        climbing.allow_for_room(room_bytes[0]);
        match climbing.bound {
            None => *self.climbing() = climbing,
            Some(_) if goes_on(&climbing.climb) => engine::notify(
                world,
                "warning: this folder's ladder ended under a smaller budget of memory or time, or a wider tolerance, and \
                 keeps its answer; another --dir finds a finer cut-off",
            )?,
            Some(_) => {}
        }
        let outgrown = engine::admission(world).outgrown_work();
        let Some(failed) = world.broadcast_value(&outgrown)?.map(f64::from_bits) else { return Ok(()) };
        self.climbing().climb.too_fine = Some(failed);
        self.climbing().climb.trying.take_if(|cut_off| *cut_off <= failed);
        self.climbing().measure.has_outgrown_disk = failed.to_bits() & FOR_DISK != 0;
        self.climbing().climb.finished.retain(|finished| finished.rung.min_coefficient > failed);
        engine::notify(
            world,
            &format!(
                "min_coefficient {:e} does not fit",
                choice::rounded(if failed.is_normal() { failed } else { 0.0 })
            ),
        )
    }

    fn set_cut_off(&mut self, cut_off: f64) -> Result<()> {
        self.threshold.set_cut_off(cut_off);
        self.name_build()
    }

    /// The rung before is saved without its build, which is of no more use.
    fn begin_rung(&mut self, world: &mut World) -> Result<()> {
        let has_rung = !self.climbing().climb.finished.is_empty();
        self.forget_build(world)?;
        self.state.afresh.drop_terms();
        self.state.log.ask_from(has_rung.into());
        self.state.log.drop_rest()?;
        // A rung that runs again must take that room anew, as it did the first time.
        self.state.log.shrink_to_fit();
        if let Some(kept) = if has_rung { self.climbing().measure.kept_results } else { Some(0) } {
            self.state.afresh.keep_first_results(world, kept)?;
        }
        self.estimator.drop_directions();
        engine::release_all_scratch(world);
        let results_bytes = self.state.afresh.results_bytes();
        self.climbing().measure.note_leftover(world, results_bytes);
        self.commit(world)
    }

    /// Begins a rung anew that a fault has cut, unless that was tried too often. Returns whether it has.
    fn repeat_rung(&mut self, world: &mut World) -> Result<bool> {
        if !self.climbing().measure.repeat() {
            return Ok(false);
        }
        self.state.progress.summary = None;
        // The repeat counts only once that commit is made.
        self.begin_rung(world)?;
        engine::notify(world, "the interrupted rung runs again in one piece, since its memory decides the cut-off")?;
        Ok(true)
    }

    /// The rung's peak is not known, so no later cut-off is. The next launch begins the rung anew, with all of its repeats.
    fn stop_repeating(&mut self, world: &mut World, cut_off: f64) -> Result<Ladder> {
        let measure = self.climbing().measure;
        self.climbing().measure = measure.after(measure.kept_results);
        self.state.progress.summary = None;
        self.begin_rung(world)?;
        Err(Error::Resumable(format!(
            "no attempt has lasted for the whole rung at min_coefficient {cut_off:e}, whose memory decides the next \
             cut-off. Give a launch the time for that rung, or run a job with that min_coefficient and without --fit, \
             which goes on from its commits"
        )))
    }

    fn climb_to(
        &mut self,
        world: &mut World,
        min_coefficient: f64,
        name: Option<u64>,
        work: &mut dyn FnMut(&mut World, &mut Self) -> Result<Rung>,
    ) -> Result<Finished> {
        let measure = self.climbing().measure;
        if measure.is_cut && self.climbing().climb.trying != Some(min_coefficient) {
            self.state.progress.summary = None;
        }
        self.set_cut_off(min_coefficient)?;
        if self.climbing().climb.trying.replace(min_coefficient) != Some(min_coefficient) {
            self.climbing().measure = measure.after(measure.kept_results);
            self.begin_rung(world)?;
        } else if measure.is_cut && measure.has_nothing_to_keep() {
            self.repeat_rung(world)?;
        }
        self.climbing().measure.start(world);
        let (start, has_rung) = (Instant::now(), !self.climbing().climb.finished.is_empty());
        self.state.log.ask_from(has_rung.into());
        engine::admission(world).name_optional_work(name);
        self.showing.rung = self.climbing().climb.finished.len() as u16 + 1;
        // A rung's evaluation is not one of the job's.
        let evaluations = std::mem::take(&mut self.evaluations);
        let found = match work(world, self) {
            // Within one stage, shelves can fill the disk.
            Err(error @ Error::Storage(_)) => self.climbing().check_disk(world).and(Err(error)),
            found => found,
        }?;
        (self.showing.rung, self.evaluations) = (0, evaluations);
        let mut shares = self.climbing().measure.shares(world);
        world.all_reduce(&mut shares, f64::max)?;
        let seconds = found.seconds.max(start.elapsed().as_secs_f64());
        let rung = world.broadcast_value(&Rung { min_coefficient, seconds, ..found })?;
        Ok(Finished { rung, shares })
    }

    fn keep_rung(&mut self, world: &mut World, Finished { rung, shares }: Finished) -> Result<()> {
        engine::all_or_fail(world, "a rung", |world| self.state.log.keep_only_latest(world))?;
        engine::admission(world).name_optional_work(None);
        let kept_results = Some(self.state.afresh.result_count());
        self.climbing().measure = self.climbing().measure.after(kept_results);
        world.admit_for_now(0)?;
        self.climbing().climb.push(Finished { rung, shares });
        engine::notify(world, &format!("{rung}, {:.0}% of the memory", 100.0 * shares[0]))
    }
}

impl std::fmt::Display for Rung {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "min_coefficient {:e}: value {:?}", self.min_coefficient, self.value)?;
        // Rounded to the nearest, an error would no longer be a bound.
        self.value_error.iter().try_for_each(|error| write!(f, " ± {error:?}"))?;
        self.estimate.and_then(|own| own.error).iter().try_for_each(|error| write!(f, " (estimated {error:.1e})"))?;
        write!(f, ", {} terms, {:.2} s", self.terms, self.seconds)
    }
}

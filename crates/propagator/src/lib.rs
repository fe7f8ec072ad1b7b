//! Operator propagation for any algebra of bit strings, with its exact gradient.
//!
//! The gates are cut into *stages*, each of which gives terms owners of its own, so that all of its pairs are local.
//! A *visit* is a term in a stage that pairs it. Values cross the network only from one visit of a term to its next.
//!
//! | step | modules | leaves |
//! | --- | --- | --- |
//! | find the pairs, at one point | `build` | the `record` |
//! | drop what cannot reach the value | `hashferry_replay::Prune` | the `plan` |
//! | evaluate at any point | `evaluation`, `pass` | the `log` |
//! | say how far each evaluation may be off | `errors` | |
//! | and how far it is likely to be | `estimate` | |
//! | or take one point's value, and retain nothing | `afresh` | |

mod afresh;
mod build;
mod capping;
mod earlier;
mod errors;
mod estimate;
mod evaluation;
mod growth;
mod ladder;
mod limits;
mod log;
mod naming;
mod other;
mod pace;
mod pass;
mod rebuilt;
mod resizing;
mod results;
mod retracing;
mod showing;
mod size;
mod state;
mod summaries;

use std::time::Instant;

use hashferry_circuit::window;
pub use hashferry_circuit::{Algebra, Angle, Circuit, CircuitWriter, Gate, Point};
use hashferry_core::engine;
use hashferry_core::engine::require;
use hashferry_core::{Error, Reservation, Result, World};
use hashferry_packed::dealt;
pub use hashferry_packed::rounding::CompensatedSum;
use hashferry_replay::{Prune, links, plan, record};
use serde::{Deserialize, Serialize};

pub use self::afresh::{Distance, Propagation, PropagationErrors, Reading, Readout, Stop};
pub use self::build::OwnTerms;
use self::build::{Build, Setting, Threshold};
pub use self::capping::Capping;
use self::earlier::Names;
pub use self::errors::{Accuracy, ErrorMode, Errors, LEAST_KEPT, MOST_GROWTH, Norms, is_stale};
use self::errors::{Estimator, Findings};
pub use self::estimate::{Estimate, Verdict};
pub use self::growth::expected_growth;
pub use self::ladder::{Ladder, LadderBound, NEEDS_GIVEN_MEMORY, Rung};
pub use self::limits::{BLOCK_TERMS, MOST_POINTS, keeps_faint_terms};
use self::limits::{BUILD_WORK, PRUNE_WORK};
use self::pace::Pace;
use self::pass::Pass;
pub use self::results::{Evaluation, Evaluations, Gathering};
use self::retracing::Retracing;
use self::showing::Showing;
pub use self::size::Size;
use self::state::{Origin, Phase, Progress, State};

/// The sizes of a build, over all ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The terms that it made, the observable's included.
    pub terms: u64,
    /// The pairs, over all gates and before pruning.
    pub pairs: u64,
    /// The time that it took.
    pub seconds: f64,
}

/// Propagates an observable through a circuit, and gives its value and gradient at any point.
///
/// It owns the job's safe points and its state. A resumed program runs from its top, and gets the evaluations that
/// were finished at once, so it needs no logic for resuming. All ranks must make the same calls.
pub struct Propagator<A> {
    circuit: Circuit,
    algebra: A,
    point: Point<'static>,
    point_room: Reservation,
    threshold: Threshold,
    max_terms: Option<std::num::NonZero<u64>>,
    earlier_names: Names,
    state: State,
    /// What the restoring of that state has charged.
    restored_bytes: u64,
    estimator: Estimator,
    pace: Pace,
    /// How many points shared the last pass of this attempt, or 0.
    last_lanes: usize,
    showing: Showing,
    retracing: Retracing,
    /// The program has been given stored results that were then dropped.
    has_stale_results: bool,
    has_told_of_earlier_rules: bool,
    named_blind_spots: std::collections::BTreeSet<u32>,
    /// The digest of the last build that was.
    searched_for_blind_spots: Option<u64>,
    /// The safe point at which this attempt finished a build, or 0.
    built_at: u64,
    may_have_unread_plan: bool,
    holds_restoring_code: bool,
    /// The most that a safe point has named while a trial was building.
    build_image_bytes: u64,
    /// That of a new job's first safe point, where a restart may cut before the ranks have shown that they build.
    first_image_bytes: Option<u64>,
    /// The most that this attempt had charged when it finished a build, less the results of propagations.
    bare_build: engine::Charges,
    /// Since when the progress's seconds have not been brought up to date.
    clock: Instant,
    /// The evaluations that this run has made, and those that it says are to come.
    evaluations: [u64; 2],
    tables: Reservation,
    least_visit: u32,
    /// The digests of the builds that this run has made or recalled, with the latest last.
    used_builds: Vec<u64>,
}

impl<A: Algebra> Propagator<A> {
    /// The pairs are those that terms ask for at `point`. A term asks if its coefficient times the sine is larger in
    /// size than `min_coefficient`, or always if there is none. Nothing is built until it is needed.
    pub fn new<'a>(
        world: &mut World,
        circuit: Circuit,
        algebra: A,
        point: impl Into<Point<'a>>,
        min_coefficient: Option<f64>,
    ) -> Result<Self> {
        require!(min_coefficient.is_none_or(|least| least >= 0.0), "min_coefficient must not be negative");
        require!(
            engine::commits_mut(world).claim_regions("propagator"),
            "a job has one propagator, made before any safe point"
        );
        engine::own_safe_points(world, "a propagator");
        let tables = world.budget().reserve(limits::table_bytes(&circuit, world.size()))?;
        let point = point.into();
        let (threshold, clock) = (Threshold::new(min_coefficient), Instant::now());
        // A new job sheds the code of its start when its build begins. A resumed one is within a phase already.
        if world.is_resumed() {
            world.budget().shed_finished_code();
        }
        let held_bytes = size::held_bytes(world);
        let state = State::restore(world, &circuit)?;
        let restored_bytes = size::held_bytes(world).saturating_sub(held_bytes);
        let mut propagator = Self {
            estimator: Estimator::new(),
            circuit,
            algebra,
            point: Vec::new().into(),
            point_room: world.budget().reserve(0)?,
            threshold,
            max_terms: None,
            earlier_names: Names::default(),
            state,
            restored_bytes,
            pace: Pace::default(),
            last_lanes: 0,
            showing: Showing::default(),
            retracing: Retracing::default(),
            has_stale_results: false,
            has_told_of_earlier_rules: false,
            named_blind_spots: Default::default(),
            searched_for_blind_spots: None,
            built_at: 0,
            may_have_unread_plan: world.is_resumed(),
            holds_restoring_code: world.is_resumed(),
            build_image_bytes: 0,
            first_image_bytes: None,
            bare_build: engine::Charges::default(),
            clock,
            evaluations: [0; 2],
            tables,
            least_visit: 0,
            used_builds: Vec::new(),
        };
        propagator.move_to(point)?;
        propagator.update_bounds(world)?;
        propagator.show_restored(world);
        Ok(propagator)
    }

    /// Makes later evaluations use the pairs of another point. That takes a new build.
    pub fn move_to<'a>(&mut self, point: impl Into<Point<'a>>) -> Result<()> {
        self.take_point(point.into())?;
        self.name_build()
    }

    /// Both [`grow`](Self::grow) and [`move_to`](Self::move_to). It reads neither the old circuit nor the old point.
    #[doc(hidden)]
    pub fn move_with_circuit(&mut self, world: &mut World, circuit: Circuit, point: Point<'_>) -> Result<()> {
        self.take_point(point)?;
        self.grow(world, circuit)
    }

    fn take_point(&mut self, point: Point<'_>) -> Result<()> {
        self.check(&point)?;
        self.point_room.resize(point.room_bytes())?;
        self.point = point.into_owned();
        Ok(())
    }

    /// Says that what is built or propagated from now on is for [requests](World::share_requests). A later attempt that
    /// has no room to read such work back goes on without it. The solver must retain no layers of its own.
    pub fn begin_serving(&mut self) {
        self.state.is_serving = true;
    }

    /// Has each rank number its visits from this on, after those of the observable. A test reaches their limits that way.
    #[doc(hidden)]
    pub fn number_visits_from(&mut self, least_visit: u32) {
        self.least_visit = least_visit;
    }

    /// Says how many evaluations are to come, for the progress display.
    pub fn expect(&mut self, evaluations: u64) {
        self.evaluations[1] = evaluations;
    }

    /// Whether the [summary](Self::summary) and the next so many evaluations are known from an earlier attempt.
    pub fn has_finished(&self, evaluations: usize) -> bool {
        self.known_summary().is_some() && self.state.log.ahead() >= evaluations
    }

    /// The sizes of the build, which is made unless they are known. Those of every earlier build are, also in a resumed
    /// program.
    pub fn summary(&mut self, world: &mut World) -> Result<Summary> {
        if !self.used_builds.contains(&self.digest()) {
            self.use_build(world);
        }
        if let Some(summary) = self.summary_of_earlier_rules(world)?.or(self.known_summary()) {
            return Ok(summary);
        }
        match self.retraced_summary(world)? {
            Some(summary) => Ok(summary),
            None => self
                .find_by_name(|name| self.state.summaries.recall(world, name))?
                .map_or_else(|| self.build_now(world), Ok),
        }
    }

    /// Those that were found for this circuit and this point.
    pub fn known_summary(&self) -> Option<Summary> {
        self.state.progress.summary.filter(|_| self.is_at_latest_build())
    }

    /// Builds and prunes, unless that is done, and reserves what an evaluation takes.
    ///
    /// Unless the solver has [declared](World::declare) its size or begun a trial of its own, this is a
    /// [trial](World::begin_trial): a job that does not fit is refused before any evaluation, and keeps its work.
    ///
    /// A resumed program gets the summary of a build that it has been through at once. Only a new evaluation makes that again.
    pub fn build(&mut self, world: &mut World) -> Result<Summary> {
        self.use_build(world);
        self.retraced_summary(world)?.map_or_else(|| self.build_now(world), Ok)
    }

    /// All ranks must mean the same build. Making it drops the terms, so a run that only recalls it must do that too.
    fn use_build(&mut self, world: &mut World) {
        let build = self.digest();
        world.expect_alike(&build.to_le_bytes());
        if self.used_builds.last() != Some(&build) {
            self.used_builds.retain(|&used| used != build);
            self.used_builds.push(build);
            // Parts may never be given again.
            if self.latest_part().is_none() {
                self.state.afresh.drop_own_terms();
            }
        }
    }

    fn build_now(&mut self, world: &mut World) -> Result<Summary> {
        if !engine::admission(world).has_addressed_size() && !world.admit_or_begin_trial(None)? {
            self.finish_build(world)?;
            let need = self.measure_so_far(world)?.need(world.size());
            self.accept(world, world.as_launched(need).peak_bytes() + engine::admission(world).loaded_library_bytes())?;
        }
        self.finish_build(world)?;
        self.refuse_stale_results(world)?;
        let summary = self.state.progress.summary.unwrap_or_default();
        self.pace.start(world, summary.seconds).map(|()| summary)
    }

    fn finish_build(&mut self, world: &mut World) -> Result<()> {
        // Had the plan been restored, this call would have left the terms, and their parts may never be given again.
        let keeps_terms = self.known_summary().is_some() && self.latest_part().is_some();
        self.tell_of_blind_spots(world)?;
        let mut witness_image_bytes = 0;
        if self.owes_estimate() {
            self.estimate_build(world)?;
            witness_image_bytes = self.build_image_bytes;
        }
        self.forget_other_build(world)?;
        self.take_steps_of_build(world, keeps_terms)?;
        self.build_image_bytes = self.build_image_bytes.max(witness_image_bytes);
        Ok(())
    }

    fn take_steps_of_build(&mut self, world: &mut World, keeps_terms: bool) -> Result<()> {
        self.clock = Instant::now();
        engine::admission_mut(world).note_build();
        // A restored build has no last phase of its own, after which the code that has run so far would go.
        if std::mem::take(&mut self.holds_restoring_code) || world.is_resumed() && !self.is_built() {
            world.budget().shed_finished_code();
        }
        while !self.is_built() {
            if !keeps_terms {
                self.state.afresh.drop_terms();
            }
            let work = engine::all_or_fail(world, "a build", |world| self.step(world));
            match work.and_then(|work| self.pass_in_build(world, work)) {
                Err(Error::Budget(_)) if world.is_on_trial() => return Err(self.state.growth.refusal(world)),
                passed => passed?,
            }
        }
        Ok(())
    }

    /// The plan alone is less than any later cut within an evaluation. Saving it counts toward the build's time.
    fn pass_in_build(&mut self, world: &mut World, work: f64) -> Result<()> {
        engine::show_building(world, !self.is_built());
        if !self.is_built() && self.state.afresh.has_terms() {
            // They have the regions that an unfinished build needs, so it has no safe point.
            self.show(world, work);
            return Ok(());
        }
        if !self.is_built() {
            self.pass(world, work)?;
            self.first_image_bytes.get_or_insert(if self.state.has_earlier_start {
                0
            } else {
                engine::admission(world).last_image_bytes()
            });
            return Ok(());
        }
        self.show(world, work);
        self.build_image_bytes = engine::admission_mut(world).take_largest_image_bytes();
        self.bare_build =
            engine::admission(world).peak_charges().map(|bytes| bytes - self.state.afresh.results_bytes());
        engine::cheap_safe_point(world, |save| self.state.save(save))?;
        self.built_at = engine::commits(world).safe_point();
        let seconds = self.clock.elapsed().as_secs_f64();
        self.state.progress.summary.iter_mut().for_each(|summary| summary.seconds += seconds);
        Ok(())
    }

    /// Returns once the build and the evaluations so far are durable everywhere.
    ///
    /// After a resize the old commit holds them, and so it stays until something has been built or propagated at the new P.
    pub fn commit(&mut self, world: &mut World) -> Result<()> {
        self.prepare_to_wait(world)?;
        // A build that was restored from a provisional commit has yet to be judged.
        let is_judged = engine::admission(world).has_addressed_size() && !world.is_on_trial();
        let has_news = (self.is_built() && is_judged) || engine::admission(world).has_fitted() || self.has_new_notes();
        if !has_news && engine::rest_on_old_commit(world)? {
            return Ok(());
        }
        engine::commit(world, |save| self.state.save(save))
    }

    /// A job that waits reads nothing, and could not save again a restored plan that only its one copy has. So this reads
    /// that, unless a request waits: an attempt may be too short for both. All ranks must call it.
    #[doc(hidden)]
    pub fn prepare_to_wait(&mut self, world: &mut World) -> Result<()> {
        if let Phase::Ready(plan, _) = &self.state.phase
            && self.may_have_unread_plan
            && self.state.is_serving
            && engine::commits(world).has_one_copy()
            && !world.is_request_waiting()?
        {
            plan.load()?;
            self.may_have_unread_plan = false;
        }
        Ok(())
    }

    /// Like [`commit`](Self::commit), but leaves the build out unless the job's folder is kept and saving the build
    /// costs at most a tenth of the run.
    pub fn finish(mut self, world: &mut World) -> Result<()> {
        self.commit_results(world)
    }

    /// Like [`finish`](Self::finish), for a solver that has yet to read what was [recorded](Self::recorded) or
    /// [remembered](Self::remembered).
    pub fn commit_results(&mut self, world: &mut World) -> Result<()> {
        world.budget().shed_finished_code();
        if world.folder_is_kept() {
            if !engine::is_too_dear_to_save(world, self.built_at)? {
                return engine::commit(world, |save| self.state.save(save));
            }
            engine::notify(
                world,
                "the folder keeps the results but not the build, which would take over a tenth of the run to save",
            )?;
        }
        engine::commit(world, |save| self.state.save_results(save.omit_layers()))
    }

    /// Refuses a point of the wrong length, or one that is not finite. It involves no other rank.
    pub fn check<'a>(&self, point: impl Into<Point<'a>>) -> Result<()> {
        let (point, parameters) = (point.into(), self.circuit.parameters());
        require!(point.len() == parameters, "a point has {parameters} numbers, not {}", point.len());
        require!(point.is_finite(), "a point has a number that is not finite");
        Ok(())
    }

    fn is_built(&self) -> bool {
        matches!(self.state.phase, Phase::Ready(..))
    }

    /// Whether the next step of a build is its estimate, whose terms or whose witness the last commit may hold.
    fn owes_estimate(&self) -> bool {
        let is_begun = self.state.progress.build == self.digest() && !matches!(self.state.phase, Phase::Unbuilt);
        !is_begun && self.builds_begin_with_estimate()
    }

    fn forget_other_build(&mut self, world: &mut World) -> Result<()> {
        if self.state.progress.build == self.digest() { Ok(()) } else { self.forget_build(world) }
    }

    fn forget_build(&mut self, world: &mut World) -> Result<()> {
        let Progress { build, summary, .. } = self.state.progress;
        self.drop_phase(world);
        self.state.progress = Progress { build: self.digest(), ..Progress::default() };
        summary.map_or(Ok(()), |summary| {
            engine::all_or_fail(world, "a build", |_| self.state.summaries.push(build, summary))
        })
    }

    fn drop_phase(&mut self, world: &mut World) {
        (self.state.estimating, self.state.resizes) = Default::default();
        if matches!(std::mem::replace(&mut self.state.phase, Phase::Unbuilt), Phase::Unbuilt) {
            return;
        }
        engine::show_packed_layers(world, engine::LayerSizes::default());
    }

    /// Takes the build or the pruning one stage further. Returns how far both have come, in passes over all gates.
    fn step(&mut self, world: &mut World) -> Result<f64> {
        let (circuit, algebra, progress) = (&self.circuit, &mut self.algebra, &mut self.state.progress);
        let earlier_summary = progress.summary;
        let gates = circuit.gate_count();
        let setting = Setting {
            circuit,
            point: &self.point,
            threshold: self.threshold.recorded(circuit),
            is_recorded: true,
            end: gates,
            fades_under: 0.0,
        };
        let phase = std::mem::replace(&mut self.state.phase, Phase::Unbuilt);
        let earlier_phase = std::mem::discriminant(&phase);
        self.state.phase = match phase {
            Phase::Unbuilt => {
                (self.state.origin, self.state.is_build_spare) = (Origin::of(circuit), self.state.is_serving);
                (progress.seconds, self.state.findings) = (0.0, Findings::default());
                let mut build = in_own_frame(|| Build::start(world, setting, algebra).map(Box::new))?;
                if self.estimator.mode != ErrorMode::Off && !setting.threshold.only_marks() {
                    build.count_leaks();
                }
                Phase::Building(build)
            }
            Phase::Building(mut build) if build.gates_done() < gates => {
                build.number_visits_from(self.least_visit);
                build.step(world, setting, &mut self.state.findings.watch(algebra))?;
                Findings::watch_leaks(world, &mut build, setting)?;
                progress.own_terms = build.own_terms() as u64;
                progress.largest_block = progress.largest_block.max(build.largest_block() as u64);
                Phase::Building(build)
            }
            Phase::Building(mut build) => {
                self.state.findings.note_terms(world, &mut build, setting)?;
                let (prune, [terms, pairs]) = in_own_frame(|| {
                    Prune::start(world, [build.stages(), circuit.words()], |world, matters| {
                        build.finish(world, circuit.words(), algebra, matters)
                    })
                    .map(|(prune, counts)| (Box::new(prune), counts))
                })?;
                progress.summary = Some(Summary { terms, pairs, seconds: 0.0 });
                Phase::Pruning(prune)
            }
            Phase::Pruning(mut prune) if !prune.is_done() => {
                prune.step(world, circuit, algebra)?;
                Phase::Pruning(prune)
            }
            Phase::Pruning(prune) => {
                let (plan, largest_round) = in_own_frame(|| prune.into_plan())?;
                progress.round_bytes = size::round_bytes(world, largest_round, &self.point)?;
                self.state.findings.note_plan(world, &plan)?;
                world.release_scratch();
                let pass = Pass::new(world, circuit, &plan, progress.terms())?;
                let seconds = std::mem::take(&mut progress.seconds) + self.clock.elapsed().as_secs_f64();
                progress.summary = progress.summary.map(|summary| Summary { seconds, ..summary });
                (progress.peak_bytes, self.clock) = (world.budget().peak_bytes(), Instant::now());
                self.pace = Pace::default();
                Phase::Ready(Box::new(plan), Box::new(pass))
            }
            ready => ready,
        };
        if std::mem::discriminant(&self.state.phase) != earlier_phase {
            world.budget().shed_finished_code();
        }
        earlier_summary.map_or(Ok(()), |earlier| self.check_against_earlier_build(world, earlier))?;
        let share = |done: usize| done as f64 / gates.max(1) as f64;
        Ok(match &self.state.phase {
            Phase::Building(build) => BUILD_WORK * share(build.gates_done()),
            Phase::Pruning(prune) => BUILD_WORK + PRUNE_WORK * (1.0 - share(prune.gates_left())),
            _ => BUILD_WORK + PRUNE_WORK,
        })
    }

    /// A safe point, after so much work.
    fn pass(&mut self, world: &mut World, work: f64) -> Result<()> {
        self.show(world, work);
        self.safe_point(world)
    }

    fn safe_point(&self, world: &mut World) -> Result<()> {
        self.state.climbing.iter().try_for_each(|climbing| climbing.check_disk(world))?;
        engine::safe_point(world, |save| self.state.save(save))
    }
}

/// Making or ending a phase copies it several times. Inlined, those copies would hold 60 KiB of stack under every stage.
#[inline(never)]
fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
    work()
}

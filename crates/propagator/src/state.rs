//! What a commit holds of a propagator, and how much of that a resumed program can use.

use hashferry_core::engine::Spare;
use hashferry_core::{Budget, Result, Save, World, engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::afresh::Afresh;
use super::build::{Build, released};
use super::errors::{Estimating, Findings};
use super::log::Log;
use super::plan::Plan;
use super::prune::Prune;
use super::replay::Replay;
use super::summaries::Summaries;
use super::{Circuit, Summary, evaluation};

const EARLIER_BUILD: &str = "build of an earlier release";
const FINDINGS: &str = "accuracy of the build";

pub enum Phase {
    Unbuilt,
    Building(Box<Build>),
    Pruning(Box<Prune>),
    Ready(Box<Plan>, Box<Replay>),
    /// A restored plan of another circuit, to which the program may yet grow.
    Unclaimed(Box<Plan>),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    /// A digest of what the phase and the summary were built from.
    pub build: u64,
    pub summary: Option<Summary>,
    /// What the build or the evaluation under way has taken so far.
    pub seconds: f64,
    pub own_terms: u64,
    /// The most that this rank has charged, up to its first evaluation.
    pub peak_bytes: u64,
    /// What its rounds take in an evaluation of one point.
    pub round_bytes: u64,
    /// The visits and pairs of its largest block.
    pub largest_block: u64,
    /// Earlier releases stored the build's first layer here.
    pub unused: u64,
}

/// What it takes to decode the rest of a commit.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    words: usize,
    parameters: usize,
    /// Of the circuit that the phase was built from.
    digest: u64,
}

impl Origin {
    pub fn of(circuit: &Circuit) -> Self {
        Self { words: circuit.words(), parameters: circuit.parameters(), digest: circuit.digest() }
    }
}

/// All that a commit holds.
pub struct State {
    pub progress: Progress,
    pub origin: Origin,
    pub phase: Phase,
    pub findings: Findings,
    pub estimating: Option<Estimating>,
    pub log: Log,
    pub summaries: Summaries,
    pub afresh: Afresh,
    /// What is built or propagated from now on is for requests.
    pub is_serving: bool,
    /// The build was begun for one.
    pub is_build_spare: bool,
    /// The summary's pairs were found by an earlier release's engine.
    pub has_earlier_build: bool,
    budget: Budget,
}

impl State {
    pub fn save_results<'a>(&'a self, save: &mut Save<'a>) {
        self.log.save(save.value("propagator", &self.progress).value(engine::ORIGIN_REGION, &self.origin));
        if self.has_earlier_build {
            save.value(EARLIER_BUILD, &true);
        }
        self.summaries.save(save.value(FINDINGS, &self.findings));
        self.afresh.save_results(save);
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.save_results(save);
        self.afresh.save_terms(save);
        if self.is_serving || self.is_build_spare {
            Spare::save(save, &self.budget, self.is_build_spare);
        }
        match &self.phase {
            Phase::Unbuilt => {}
            Phase::Building(build) => build.save(save),
            Phase::Pruning(prune) => prune.save(save),
            Phase::Unclaimed(plan) => plan.save(save),
            Phase::Ready(plan, replay) => {
                plan.save(save);
                replay.save(save);
                self.estimating.iter().for_each(|estimating| estimating.save(save, replay));
            }
        }
    }

    /// `build` is what release 752b25e called the build that the program would make first.
    pub fn restore(world: &mut World, circuit: &Circuit, build: u64) -> Result<Self> {
        if let Some((spare, false)) = engine::commits(world).spare_work() {
            forget_spare_work(world, spare)?;
        }
        let mut state = Self::restore_work(world, circuit, build)?;
        let has_build = state.progress.summary.is_some() || state.log.ahead() > 0;
        let is_earlier = !state.afresh.restore_rules(world, has_build)?;
        let was_earlier = common_value(world, EARLIER_BUILD)? == Some(true);
        // A summary alone may be that of a propagation.
        let has_pairs = !matches!(state.phase, Phase::Unbuilt) || state.log.ahead() > 0;
        Ok(Self { has_earlier_build: was_earlier || (is_earlier && has_pairs), ..state })
    }

    fn restore_work(world: &mut World, circuit: &Circuit, build: u64) -> Result<Self> {
        let (origin, saved) = (Origin::of(circuit), common_value::<Origin>(world, engine::ORIGIN_REGION)?);
        if saved.is_some_and(|saved| (saved.words, saved.parameters) != (origin.words, origin.parameters)) {
            engine::commits_mut(world).forget_saved_regions();
        }
        let (log, afresh) = (Log::restore(world, origin.parameters)?, Afresh::restore(world, circuit)?);
        let summaries = Summaries::restore(world)?;
        let mut state = Self {
            progress: Progress::default(),
            origin,
            phase: Phase::Unbuilt,
            findings: Findings::UNKNOWN,
            estimating: None,
            log,
            summaries,
            afresh,
            is_serving: false,
            is_build_spare: matches!(engine::commits(world).spare_work(), Some((Spare { has_build: true, .. }, true))),
            has_earlier_build: false,
            budget: world.budget().clone(),
        };
        if !world.saved().has("propagator")? {
            if world.is_resumed() {
                // The layers and the journal are those of another circuit, or of the engine of release 0.1.0.
                world.discard_saved_work();
            }
            return Ok(Self { progress: inherited_progress(world, &state.log)?, ..state });
        }
        state.progress = world.restore_value("propagator")?.unwrap_or_default();
        let findings = world.saved().optional_value(FINDINGS)?;
        state.findings = findings.unwrap_or(Findings::UNKNOWN);
        // A commit that does not name its circuit is known to be of this one only if its build is.
        if saved.is_some() || state.progress.build == build {
            state.origin = saved.unwrap_or(origin);
            state.phase = restore_phase(world, origin.words, &mut state.progress, state.afresh.has_terms())?;
            state.claim_plan(world, circuit)?;
        } else {
            world.discard_saved_work();
        }
        // The ranks of earlier releases sent each other different things. So may those of a program with another circuit.
        if findings.is_none() || !Afresh::is_of_this_release(world)? || state.origin != origin {
            engine::discard_journal(world);
        }
        Ok(state)
    }

    /// Readies a restored plan for evaluations, if it is of this circuit. All ranks must call it.
    pub fn claim_plan(&mut self, world: &mut World, circuit: &Circuit) -> Result<()> {
        self.phase = match std::mem::replace(&mut self.phase, Phase::Unbuilt) {
            Phase::Unclaimed(plan) if self.origin == Origin::of(circuit) => {
                let mut replay = match engine::commits(world).is_under_way() {
                    true => Replay::new(world, circuit, &plan)?,
                    false => evaluation::restore(world, circuit, &plan, &mut self.progress)?,
                };
                if !engine::commits(world).is_under_way() {
                    self.estimating = Estimating::restore(world, &mut replay, [circuit.words(), circuit.parameters()])?;
                }
                Phase::Ready(plan, Box::new(replay))
            }
            other => other,
        };
        Ok(())
    }
}

/// A value of the last commit. After a resize it is that of the old rank 0.
pub fn common_value<T: Serialize + DeserializeOwned>(world: &mut World, region: &str) -> Result<Option<T>> {
    if world.inherited_size().is_none() {
        return world.saved().optional_value(region);
    }
    let old = if world.rank() == 0 { world.inherited(0)?.optional_value(region)? } else { None };
    world.broadcast_value(&old)
}

/// Leaves the commit as if it had been made without that work.
fn forget_spare_work(world: &mut World, spare: Spare) -> Result<()> {
    if world.saved().has("propagation")? {
        ["propagation", "travelling build"]
            .into_iter()
            .for_each(|region| engine::commits_mut(world).forget_saved_region(region));
    }
    if spare.has_build {
        ["travelling build", "stage pruning", "planned stages"]
            .into_iter()
            .for_each(|region| engine::commits_mut(world).forget_saved_region(region));
        world.discard_saved_work();
    }
    engine::discard_journal(world);
    Ok(())
}

fn restore_phase(world: &mut World, words: usize, progress: &mut Progress, is_afresh: bool) -> Result<Phase> {
    if !is_afresh && released::is_unfinished(world)? {
        world.discard_saved_work();
        *progress = Progress::default();
        return Ok(Phase::Unbuilt);
    }
    Ok(if !is_afresh && let Some(build) = Build::restore(world, words)? {
        Phase::Building(Box::new(build))
    } else if let Some(prune) = Prune::restore(world, words)? {
        Phase::Pruning(Box::new(prune))
    } else if world.saved().has("planned stages")? {
        Phase::Unclaimed(Box::new(Plan::restore_finished(world)?))
    } else {
        Phase::Unbuilt
    })
}

/// After a resize, the sizes of the old build still hold, though its stages are gone.
fn inherited_progress(world: &mut World, log: &Log) -> Result<Progress> {
    if world.inherited_size().is_none() {
        return Ok(Progress::default());
    }
    let old = common_value::<Progress>(world, "propagator")?.filter(|old| old.summary.is_some());
    let Progress { build, summary, .. } = old.unwrap_or_default();
    world
        .report_kept(&format!("{} finished evaluations; the stages are built again if more are needed", log.ahead()))?;
    Ok(Progress { build, summary, ..Progress::default() })
}

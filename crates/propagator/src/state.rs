//! What a commit holds of a propagator, and how much of that a resumed program can use.

use hashferry_core::engine::{Spare, require};
use hashferry_core::{Budget, Result, Save, World, engine};
use hashferry_replay::Prune;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::afresh::{self, Afresh};
use super::build::Build;
use super::earlier::{self, Heritage};
use super::errors::{Estimating, Findings};
use super::growth::Growth;
use super::ladder::Climbing;
use super::log::Log;
use super::pass::Pass;
use super::plan::Plan;
use super::resizing::{self, Inherited, Resizes};
use super::summaries::Summaries;
use super::{Circuit, Summary, evaluation};

pub const PROGRESS: &str = "propagator";
const FINDINGS: &str = "accuracy of the build";
const LAYOUT_REGION: &str = "layout of the propagator's work";

/// Names how a commit holds unfinished work: builds, plans, evaluations and terms afresh.
/// A release that changes any of those raises it, and has [`earlier`] find the layers and the terms of the layout before.
const LAYOUT: u32 = 4;

pub enum Phase {
    Unbuilt,
    Building(Box<Build>),
    Pruning(Box<Prune>),
    Ready(Box<Plan>, Box<Pass>),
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

impl Progress {
    /// Those of the build, over all ranks.
    pub fn terms(&self) -> u64 {
        self.summary.map_or(0, |summary| summary.terms)
    }
}

/// What it takes to decode the rest of a commit.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    words: usize,
    derivatives: usize,
    /// Of the circuit that the phase was built from.
    digest: u64,
}

impl Origin {
    pub fn of(circuit: &Circuit) -> Self {
        Self { words: circuit.words(), derivatives: circuit.derivatives(), digest: circuit.digest() }
    }
}

/// All that a commit holds.
pub struct State {
    pub progress: Progress,
    pub origin: Origin,
    pub phase: Phase,
    /// Those that the phase has come through.
    pub resizes: Resizes,
    /// This attempt goes on from a commit, at this P or at another, and so has not seen all of the work.
    pub has_earlier_start: bool,
    /// What the notes and the sizes of other builds took when it began. No count of a new job has those.
    pub history_bytes: u64,
    pub findings: Findings,
    pub growth: Growth,
    pub estimating: Option<Estimating>,
    pub log: Log,
    pub summaries: Summaries,
    pub afresh: Afresh,
    pub climbing: Option<Climbing>,
    /// What is built or propagated from now on is for requests.
    pub is_serving: bool,
    /// The build was begun for one.
    pub is_build_spare: bool,
    /// See [`Heritage`].
    pub has_earlier_rules: bool,
    /// Some of its evaluations may be of a release that could get slopes wrong.
    pub has_doubtful_slopes: bool,
    budget: Budget,
}

impl State {
    pub fn has_resized_work(&self) -> bool {
        !self.resizes.is_empty() || self.afresh.has_resized_terms()
    }

    pub fn save_results<'a>(&'a self, save: &mut Save<'a>) {
        self.log.save(save.value(PROGRESS, &self.progress).value(engine::ORIGIN_REGION, &self.origin));
        let heritage = Heritage { has_earlier_rules: self.has_earlier_rules, evaluations: self.log.entries.earlier };
        heritage.save(save.value(LAYOUT_REGION, &LAYOUT));
        self.save_doubt(save);
        self.summaries.save(save.value(FINDINGS, &self.findings));
        self.afresh.save_results(save);
        self.climbing.iter().for_each(|climbing| climbing.save(save, &self.budget));
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.save_results(save);
        self.afresh.save_terms(save);
        self.resizes.save(Resizes::OF_BUILD, save);
        if matches!(self.phase, Phase::Building(_) | Phase::Pruning(_)) || self.afresh.has_terms() {
            self.growth.save(save);
        }
        if (self.is_serving || self.is_build_spare) && !self.afresh.has_resized_terms() {
            let lent_bytes = if let Phase::Ready(_, pass) = &self.phase { pass.replay.lent_bytes } else { 0 };
            Spare::save(save, self.budget.used_bytes() + lent_bytes, self.is_build_spare);
        }
        match &self.phase {
            Phase::Unbuilt => {}
            Phase::Building(build) => build.save(save),
            Phase::Pruning(prune) => prune.save(save),
            Phase::Unclaimed(plan) => plan.save(save),
            Phase::Ready(plan, pass) => {
                plan.save(save);
                pass.replay.save(save, &pass.results.rows);
                pass.save_unanswered(save);
                self.estimating.iter().for_each(|estimating| estimating.save(save, pass));
            }
        }
    }

    pub fn restore(world: &mut World, circuit: &Circuit) -> Result<Self> {
        let layout = common_value::<u32>(world, LAYOUT_REGION)?;
        require!(
            layout <= Some(LAYOUT),
            "a later release of hashferry has written this folder; resume it with that one"
        );
        // Rust 1.95 miscompiles one pattern for both flags. See `journal/a-flag-that-was-2.md`.
        let is_build_spare = match engine::commits(world).spare_work() {
            Some((spare, true)) => spare.has_build,
            Some((spare, false)) => forget_spare_work(world, spare).map(|()| false)?,
            None => false,
        };
        let has_doubtful_slopes = earlier::has_doubtful_slopes(world, layout.is_some())?;
        let (origin, saved) = (Origin::of(circuit), common_value::<Origin>(world, engine::ORIGIN_REGION)?);
        if saved.is_some_and(|saved| (saved.words, saved.derivatives) != (origin.words, origin.derivatives)) {
            engine::commits_mut(world).forget_saved_regions();
        }
        let heritage = Heritage::restore(world)?;
        let is_readable = layout >= Some(earlier::OLDEST_READABLE_LAYOUT);
        let climbing = Climbing::restore(world)?;
        let inherited = resizing::inherit(world, origin.words, is_readable, climbing.is_some())?;
        let fate = inherited.fate();
        let has_earlier_start = world.is_resumed() || !matches!(inherited, Inherited::Nothing(_));
        let mut build = None;
        // Layouts 1 and 2 had today's terms too, and no layers.
        let run = if let Inherited::Terms(run) = inherited {
            Some(run)
        } else if let Inherited::Build(inherited, resizes) = inherited {
            build = Some((inherited, resizes));
            None
        } else if world.saved().has(LAYOUT_REGION)? {
            afresh::restore_terms(world, origin.words)?
        } else {
            drop_work(world)?;
            earlier::restore_terms(world, circuit, heritage)?
        };
        let mut state = Self {
            progress: earlier::stored_progress(world)?.unwrap_or_default(),
            origin,
            phase: Phase::Unbuilt,
            resizes: Resizes::default(),
            has_earlier_start,
            history_bytes: 0,
            findings: Findings::default(),
            growth: Growth::restore(world)?,
            estimating: None,
            log: Log::restore(world, circuit, heritage)?,
            summaries: Summaries::restore(world)?,
            afresh: Afresh::restore(world, run, heritage)?,
            climbing,
            is_serving: false,
            is_build_spare,
            has_earlier_rules: heritage.has_earlier_rules,
            has_doubtful_slopes,
            budget: world.budget().clone(),
        };
        state.history_bytes = state.summaries.charged_bytes() + state.afresh.charged_note_bytes();
        match (saved, build) {
            (Some(saved), Some(build)) => state.take_over_build(world, circuit, saved, build)?,
            (Some(saved), _) if is_readable && world.saved().has(LAYOUT_REGION)? => {
                state.restore_work(world, circuit, saved)?
            }
            _ => state.keep_summary(world, circuit)?,
        }
        if state.has_resized_work() {
            engine::admission(world).report_resized_work()?;
        }
        world.report_kept(&format!("{} finished evaluations{fate}", state.log.ahead())).map(|()| state)
    }

    fn take_over_build(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        origin: Origin,
        (build, resizes): (Box<Build>, Resizes),
    ) -> Result<()> {
        self.findings = common_value(world, FINDINGS)?.unwrap_or_default();
        let own = engine::commits_mut(world).own_old_rank()?.optional_value::<Findings>(FINDINGS)?;
        self.findings.has_refused = own.is_some_and(|own| own.has_refused);
        self.progress = Progress { own_terms: build.own_terms() as u64, largest_block: 0, ..self.progress };
        (self.origin, self.phase, self.resizes) = (origin, Phase::Building(build), resizes);
        self.drop_doubtful_slopes(world, circuit).map(drop)
    }

    fn restore_work(&mut self, world: &mut World, circuit: &Circuit, origin: Origin) -> Result<()> {
        (self.origin, self.findings) = (origin, world.restore_value(FINDINGS)?.unwrap_or_default());
        self.resizes = Resizes::restore(world, Resizes::OF_BUILD)?;
        self.phase = restore_phase(world, origin.words, self.afresh.has_terms())?;
        self.claim_plan(world, circuit)
    }

    /// After a resize or an upgrade, the sizes of the old build still hold, though its stages are gone.
    fn keep_summary(&mut self, world: &mut World, circuit: &Circuit) -> Result<()> {
        self.drop_doubtful_slopes(world, circuit)?;
        let Progress { build, summary, .. } = std::mem::take(&mut self.progress);
        if summary.is_some() {
            (self.progress.build, self.progress.summary) = (build, summary);
        }
        Ok(())
    }

    /// Readies a restored plan for evaluations, if it is of this circuit. All ranks must call it.
    pub fn claim_plan(&mut self, world: &mut World, circuit: &Circuit) -> Result<()> {
        let is_doubted = self.drop_doubtful_slopes(world, circuit)?;
        self.phase = match std::mem::replace(&mut self.phase, Phase::Unbuilt) {
            Phase::Unclaimed(plan) if self.origin == Origin::of(circuit) && is_doubted => {
                self.progress.seconds = 0.0;
                let pass = Pass::new(world, circuit, &plan, self.progress.terms())?;
                Phase::Ready(plan, Box::new(pass))
            }
            Phase::Unclaimed(plan) if self.origin == Origin::of(circuit) => {
                let mut pass = match engine::commits(world).is_under_way() {
                    true => Pass::new(world, circuit, &plan, self.progress.terms())?,
                    false => evaluation::restore(world, circuit, &plan, &mut self.progress)?,
                };
                if !engine::commits(world).is_under_way() {
                    self.estimating = Estimating::restore(world, &mut pass, [circuit.words(), circuit.parameters()])?;
                }
                Phase::Ready(plan, Box::new(pass))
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

/// Whether the old rank 0 has each of some regions. All ranks must call it.
pub fn old_ranks_have<const N: usize>(world: &mut World, regions: [&str; N]) -> Result<[bool; N]> {
    let mut has = [0; N];
    if world.rank() == 0 {
        let mut old = world.inherited(0)?;
        has.iter_mut().zip(regions).try_for_each(|(has, region)| old.has(region).map(|is| *has = u8::from(is)))?;
    }
    world.broadcast(0, &mut has).map(|()| has.map(|has| has == 1))
}

/// Leaves the commit as if it had been made without that work.
fn forget_spare_work(world: &mut World, spare: Spare) -> Result<()> {
    if world.saved().has("propagation")? {
        ["propagation", Build::REGION]
            .into_iter()
            .for_each(|region| engine::commits_mut(world).forget_saved_region(region));
    }
    if spare.has_build {
        [Build::REGION, "stage pruning", "planned stages"]
            .into_iter()
            .for_each(|region| engine::commits_mut(world).forget_saved_region(region));
        world.discard_saved_work();
    }
    Ok(())
}

/// For a commit whose unfinished work is of no use.
fn drop_work(world: &mut World) -> Result<()> {
    if world.saved().has(PROGRESS)? {
        return earlier::drop_work(world);
    }
    // Nothing says whose the layers are.
    if world.is_resumed() {
        world.discard_saved_work();
    }
    Ok(())
}

fn restore_phase(world: &mut World, words: usize, is_afresh: bool) -> Result<Phase> {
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

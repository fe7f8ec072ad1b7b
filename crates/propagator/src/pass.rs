//! A replay, and the results of its latest pass.

use hashferry_core::{Result, Save, World};
use hashferry_replay::{Measure, Replay};
use serde::{Deserialize, Serialize};

use super::dealt::Dealt;
use super::errors::per_parameter;
use super::plan::Plan;
use super::{Circuit, Evaluations, Point};

const ERRORS: &str = "replay errors";
const GROWTHS: &str = "replay growths";
const UNANSWERED: &str = "unanswered pass";

pub struct Pass {
    pub replay: Replay,
    /// As far as they are added up.
    pub results: Evaluations,
    /// Set if they are finished, and for requests that may not have had their answers.
    unanswered: Option<Unanswered>,
}

/// The commit that an answer waits for may be the last of its attempt, so it holds the results.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unanswered {
    points: usize,
    has_errors: bool,
    /// Of the points, and of all else that the results depend on besides the plan.
    digest: u64,
    #[serde(skip)]
    is_restored: bool,
}

impl Pass {
    /// Reserves what an evaluation of one point takes, after a build of so many terms.
    pub fn new(world: &World, circuit: &Circuit, plan: &Plan, terms: u64) -> Result<Self> {
        Self::of(world, circuit, Replay::new(world, circuit, plan, terms)?)
    }

    pub fn of(world: &World, circuit: &Circuit, replay: Replay) -> Result<Self> {
        let [rows, errors] = [(); 2].map(|()| per_parameter(world, circuit.derivatives()));
        let mut results = Evaluations::new([rows, errors, Dealt::whole(world)], circuit);
        results.resize(1)?;
        Ok(Self { replay, results, unanswered: None })
    }

    pub fn start(
        &mut self,
        circuit: &Circuit,
        plan: &Plan,
        points: &[Point<'_>],
        measure: Option<Measure>,
    ) -> Result<()> {
        self.replay.start(circuit, plan, points, measure)?;
        self.results.resize(0)?;
        self.results.resize(points.len())
    }

    /// Leaves the first `points` in the results, each with this time.
    pub fn finish(&mut self, circuit: &Circuit, points: usize, seconds: f64) -> Result<()> {
        self.results.resize(points)?;
        self.replay.finish(circuit, &mut self.results.rows, seconds);
        Ok(())
    }

    /// The results, once the pass has ended.
    pub fn finished(&self) -> Option<&Evaluations> {
        self.replay.has_finished().then_some(&self.results)
    }

    /// The results of a pass that has ended, with room for all of their errors.
    pub fn save_finished<'a>(&'a self, save: &mut Save<'a>) {
        self.replay.save_finished(save, &self.results.rows);
        save.rewrite(ERRORS, &self.results.errors.numbers.own).rewrite(GROWTHS, &self.results.growths.own);
    }

    /// Reads those back.
    pub fn restore_finished(&mut self, world: &mut World, points: usize, has_errors: bool) -> Result<()> {
        self.results.resize(points)?;
        self.results.errors.resize(if has_errors { points } else { 0 })?;
        self.replay.restore_finished(world, &mut self.results.rows)?;
        if world.saved().has(GROWTHS)? {
            self.results.growths.extend(&world.restore(GROWTHS)?)?;
        }
        world.restore_into(ERRORS, 0, &mut self.results.errors.numbers.own)
    }

    /// Has commits hold the finished results of the first of these points, which were found with some `settings`.
    pub fn await_answers(&mut self, points: &[Point<'_>], settings: u64) {
        let (count, has_errors) = (self.results.len(), self.results.errors.len() > 0);
        let digest = digest(settings, &points[..count]);
        self.unanswered = Some(Unanswered { points: count, has_errors, digest, is_restored: false });
    }

    /// Whether an earlier attempt has left the results of the first of these points. Commits no longer hold any.
    pub fn take_unanswered(&mut self, points: &[Point<'_>], settings: u64) -> bool {
        let left = self.unanswered.take().filter(|left| left.is_restored);
        left.is_some_and(|left| points.get(..left.points).is_some_and(|first| digest(settings, first) == left.digest))
    }

    pub fn save_unanswered<'a>(&'a self, save: &mut Save<'a>) {
        self.unanswered.iter().for_each(|unanswered| self.save_finished(save.value(UNANSWERED, unanswered)));
    }

    /// Reads those back, if `fits` finds room for so many points.
    pub fn restore_unanswered(
        &mut self,
        world: &mut World,
        fits: impl FnOnce(&mut World, &Replay, usize) -> Result<bool>,
    ) -> Result<()> {
        if let Some(left) = world.saved().optional_value::<Unanswered>(UNANSWERED)?
            && fits(world, &self.replay, left.points)?
        {
            let used_bytes = world.budget().used_bytes();
            self.restore_finished(world, left.points, left.has_errors)?;
            self.replay.restored_bytes = world.budget().used_bytes().saturating_sub(used_bytes);
            self.unanswered = Some(Unanswered { is_restored: true, ..left });
        }
        Ok(())
    }
}

pub fn digest(seed: u64, points: &[Point<'_>]) -> u64 {
    points.iter().fold(seed, |digest, point| point.hash(digest))
}

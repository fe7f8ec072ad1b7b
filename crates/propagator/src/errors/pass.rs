//! Gives the points of a finished pass their errors, one after another, with a safe point after each step of a probe.

use std::time::Instant;

use hashferry_core::{Result, Save, World, engine};
use hashferry_probe::{Allowance, Course, Directions, Probe, Sighting};
use serde::{Deserialize, Serialize};

use super::verdict::{Evidence, TermDoubts, Verdict};
use super::{ErrorMode, ErrorRows, LEAST_KEPT};
use crate::dealt::most_bytes;
use crate::limits::WHOLE_PARAMETERS;
use crate::pass::{Pass, digest};
use crate::{Algebra, Phase, Point, Propagator};

const REGION: &str = "errors under way";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    points: usize,
    /// The points that have their errors.
    done: usize,
    allowance: Option<Allowance>,
    /// Of the points.
    digest: u64,
}

/// A pass that has its values and gradients, and not yet all of its errors.
pub struct Estimating {
    position: Position,
    probe: Option<Box<Probe>>,
    /// What it took to read back.
    restored_bytes: u64,
}

impl Estimating {
    pub fn save<'a>(&'a self, save: &mut Save<'a>, pass: &'a Pass) {
        pass.save_finished(save.value(REGION, &self.position));
        self.probe.iter().for_each(|probe| probe.save(save));
    }

    /// `None` unless the last commit was cut in a probe, and every rank has room for that.
    pub fn restore(world: &mut World, pass: &mut Pass, [words, parameters]: [usize; 2]) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value::<Position>(REGION)? else { return Ok(None) };
        let probe_bytes = position.allowance.map_or(0, |one| one.bytes(words, parameters, world.size()));
        pass.replay.lend_inputs(probe_bytes);
        let used_bytes = world.budget().used_bytes();
        let rows_bytes = (2 * position.points as u64).saturating_sub(1)
            * row_bytes(parameters + pass.results.term_values(), world.size());
        let mut fits = [u8::from(used_bytes + rows_bytes + probe_bytes <= world.budget().limit_bytes())];
        world.all_reduce(&mut fits, u8::min)?;
        let (Some(allowance), [1]) = (position.allowance, fits) else {
            return Ok(None);
        };
        pass.restore_finished(world, position.points, true)?;
        let probe = Some(Box::new(Probe::restore(world, allowance, words, parameters)?));
        Ok(Some(Self { position, probe, restored_bytes: world.budget().used_bytes().saturating_sub(used_bytes) }))
    }

    pub fn restored_bytes(&self) -> u64 {
        self.restored_bytes
    }
}

/// What a rank holds of the errors of one point of a pass.
fn row_bytes(parameters: usize, processes: u32) -> u64 {
    most_bytes::<f64>(ErrorRows::width(parameters), if parameters > WHOLE_PARAMETERS { processes } else { 1 })
}

impl<A: Algebra> Propagator<A> {
    /// The most that a rank takes for the errors of a pass of so many points, beyond what that pass takes.
    pub(crate) fn error_bytes(&self, world: &World, points: usize) -> u64 {
        let Phase::Ready(_, pass) = &self.state.phase else { return 0 };
        if self.estimator.mode == ErrorMode::Off {
            return 0;
        }
        let lasting_bytes = self
            .allowance(world)
            .map_or(0, |one| one.lasting_bytes(self.circuit.words(), self.circuit.parameters(), world.size()));
        points as u64 * row_bytes(self.circuit.derivatives(), world.size())
            + pass.replay.unlent_bytes(self.probe_bytes(world)).max(lasting_bytes)
    }

    fn probe_bytes(&self, world: &World) -> u64 {
        self.allowance(world).map_or(0, |one| one.bytes(self.circuit.words(), self.circuit.parameters(), world.size()))
    }

    /// The most that a cut holds of this rank's part of a probe.
    pub(crate) fn saved_probe_bytes(&self, world: &World) -> u64 {
        let allowance = self.allowance(world).filter(|_| self.estimator.mode != ErrorMode::Off);
        allowance.map_or(0, |allowance| allowance.saved_bytes(world, self.circuit.words()))
    }

    /// There is none if this build's errors take no probe.
    fn allowance(&self, world: &World) -> Option<Allowance> {
        let (findings, words) = (self.state.findings, self.circuit.words());
        match self.estimator.terms {
            _ if findings.is_exact => None,
            Some(terms) => Some(Allowance::of_terms(terms, words, world.size())),
            None if findings.kept.is_some_and(|kept| kept < LEAST_KEPT) => None,
            None => {
                let summary = self.state.progress.summary?;
                Some(Allowance::beside(summary.terms, summary.pairs, findings.plan_bytes?, words, world.size()))
            }
        }
    }

    /// Goes on with the errors that the last commit cut, if they are of the first of these points. Returns how many
    /// points that pass has.
    pub(crate) fn resume_errors(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<Option<usize>> {
        let Some(Estimating { position, .. }) = self.state.estimating else { return Ok(None) };
        let is_wanted = self.estimator.mode == ErrorMode::On && position.allowance == self.allowance(world);
        if !is_wanted || points.get(..position.points).map(|first| digest(0, first)) != Some(position.digest) {
            (self.state.estimating, self.state.progress.seconds) = (None, 0.0);
            return Ok(None);
        }
        self.find_directions(world)?;
        self.finish_errors(world, points).map(|()| Some(position.points))
    }

    /// Call when the pass of these points has ended.
    pub(crate) fn add_errors(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<()> {
        if self.estimator.mode != ErrorMode::On {
            return Ok(());
        }
        let allowance = self.allowance(world);
        if allowance.is_some() {
            let probe_bytes = self.probe_bytes(world);
            self.ready_mut().2.replay.lend_inputs(probe_bytes);
            self.find_directions(world)?;
        }
        self.ready_mut().2.results.errors.resize(points.len())?;
        let position = Position { points: points.len(), done: 0, allowance, digest: digest(0, points) };
        self.state.estimating = Some(Estimating { position, probe: None, restored_bytes: 0 });
        self.finish_errors(world, points)
    }

    fn find_directions(&mut self, world: &mut World) -> Result<()> {
        if self.estimator.directions.is_none() {
            self.estimator.directions = Some(Directions::new(world, &self.circuit, self.estimator.bounds())?);
        }
        Ok(())
    }

    fn finish_errors(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<()> {
        let Position { points: count, done, allowance, .. } = self.estimating().position;
        for (number, point) in points.iter().enumerate().take(count).skip(done) {
            (self.estimating().position.done, self.clock) = (number, Instant::now());
            self.show_errors(world, number, count);
            let sighting = allowance.map_or(Ok(None), |allowance| self.probe(world, point, allowance))?;
            let of_terms = match self.circuit.term_values() {
                0 => TermDoubts::default(),
                _ => self.judge_terms(world, (number, point), allowance)?,
            };
            self.judge(world, (number, point), sighting.as_ref(), of_terms)?;
        }
        self.state.estimating = None;
        Ok(())
    }

    fn estimating(&mut self) -> &mut Estimating {
        self.state.estimating.as_mut().expect("errors are under way")
    }

    fn probe(&mut self, world: &mut World, point: &Point<'_>, allowance: Allowance) -> Result<Option<Sighting>> {
        loop {
            let course = Course {
                circuit: &self.circuit,
                point,
                norms: self.estimator.bounds().norms,
                directions: self.estimator.directions.as_ref(),
                min_coefficient: if self.estimator.terms.is_some() { 0.0 } else { self.threshold.least() },
            };
            let slot = &mut self.state.estimating.as_mut().expect("errors are under way").probe;
            let mut probe = slot.take().map_or_else(|| Probe::start(world, course, allowance).map(Box::new), Ok)?;
            if !probe.step(world, course, &mut self.algebra)? {
                return probe.finish(world, course, &mut self.algebra);
            }
            *slot = Some(probe);
            let now = Instant::now();
            self.state.progress.seconds += (now - std::mem::replace(&mut self.clock, now)).as_secs_f64();
            engine::safe_point(world, |save| self.state.save(save))?;
        }
    }

    fn judge(
        &mut self,
        world: &mut World,
        (number, point): (usize, &Point<'_>),
        seen: Option<&Sighting>,
        of_terms: TermDoubts,
    ) -> Result<()> {
        let (is_at_build, has_moved) = (self.is_at_build(point), self.has_moved_to(point)?);
        let Phase::Ready(plan, pass) = &mut self.state.phase else { unreachable!("it was built") };
        let largest_worth = (2.0 * plan.worth_unit).max(seen.map_or(0.0, |seen| seen.largest_worth));
        let verdict = Verdict {
            circuit: &self.circuit,
            point,
            built_at: &self.point,
            bounds: self.estimator.bounds(),
            findings: self.state.findings,
            is_at_build,
            of_terms,
            has_moved,
            min_coefficient: self.threshold.least(),
            largest_worth: if self.algebra.is_bounded() { 1.0 } else { largest_worth.max(1.0) },
            evidence: match seen.zip(self.estimator.directions.as_ref()) {
                _ if self.state.findings.is_exact => Evidence::Exact,
                Some((seen, directions)) => Evidence::Probe(seen, directions),
                None => Evidence::Nothing,
            },
        };
        let mut errors = verdict.give(world, &mut pass.results, number)?;
        let growth = pass.results.growth(world, number)?;
        errors.accuracy = errors.accuracy.unless_stale(growth);
        errors.seconds = std::mem::take(&mut self.state.progress.seconds) + self.clock.elapsed().as_secs_f64();
        pass.results.errors.set_head(number, &errors);
        self.warn_of(world, point, Some(errors), growth)
    }
}

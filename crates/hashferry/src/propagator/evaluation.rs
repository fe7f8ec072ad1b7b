//! Evaluations: which points share a pass, and the safe points within and between passes.

use std::time::Instant;

use zerocopy::IntoBytes;

use super::limits::{BUILD_WORK, MOST_POINTS, PRUNE_WORK};
use super::plan::Plan;
use super::replay::Replay;
use super::{Algebra, Circuit, Evaluation, Phase, Progress, Propagator, log};
use crate::{Result, World};

impl<A: Algebra> Propagator<A> {
    /// The value and the gradient at a point, on every rank.
    pub fn evaluate(&mut self, world: &mut World, point: &[f64]) -> Result<Evaluation> {
        Ok(self.evaluate_all(world, &[point])?.remove(0))
    }

    /// Like [`evaluate`](Self::evaluate) for each point, with the same bits. Where the budget has room, up to eight
    /// points share a pass.
    pub fn evaluate_all(&mut self, world: &mut World, points: &[impl AsRef<[f64]>]) -> Result<Vec<Evaluation>> {
        let (build, mut evaluations) = (self.digest(), Vec::with_capacity(points.len()));
        for point in points {
            let Some(evaluation) = self.state.log.recall(world, log::digest(build, point.as_ref()))? else { break };
            self.count_evaluations(1);
            evaluations.push(evaluation);
        }
        while evaluations.len() < points.len() {
            for evaluation in self.evaluate_some(world, &points[evaluations.len()..])? {
                self.state.log.push(world, log::digest(build, points[evaluations.len()].as_ref()), &evaluation)?;
                evaluations.push(evaluation);
            }
            world.cheap_safe_point(|save| self.state.save(save))?;
        }
        Ok(evaluations)
    }

    /// Evaluates as many of the first points as share one pass, and keeps no record of them. It suits a solver that
    /// serves requests, since it does not ask for the same points again when it resumes.
    pub fn evaluate_some(&mut self, world: &mut World, points: &[impl AsRef<[f64]>]) -> Result<Vec<Evaluation>> {
        points.iter().take(MOST_POINTS).try_for_each(|point| self.check(point.as_ref()))?;
        if points.is_empty() {
            return Ok(Vec::new());
        }
        self.state.afresh.drop_terms(world);
        self.build(world)?;
        // Lanes that are left over repeat the first points.
        let first =
            |lanes: usize| -> Vec<f64> { points.iter().cycle().take(lanes).flat_map(AsRef::as_ref).copied().collect() };
        // A journal may hold the rest of an evaluation that was cut, so that is finished whatever its points are.
        if let Some((lanes, _)) = self.ready().1.progress() {
            let is_wanted = first(lanes).as_bytes() == self.ready().1.points.as_bytes();
            let evaluations = self.replay(world, if is_wanted { points.len() } else { 0 })?;
            if is_wanted {
                return Ok(evaluations);
            }
        }
        // Two or three points would gain too little for their memory.
        let is_worthwhile = |&lanes: &usize| points.len() > (lanes / 2).max(3) && self.pace.allows(lanes);
        let choices: Vec<usize> = [8, 4].into_iter().filter(is_worthwhile).collect();
        let lanes = most_lanes(world, self.ready().1, self.state.progress, &choices)?;
        // Another launch may have other points or another budget, so no journal may reach back past here.
        world.links.journal.abandon();
        let Phase::Ready(plan, replay) = &mut self.state.phase else { unreachable!("it was built") };
        replay.start(&self.circuit, plan, &first(lanes), lanes)?;
        self.replay(world, points.len())
    }

    fn ready(&self) -> (&Plan, &Replay) {
        let Phase::Ready(plan, replay) = &self.state.phase else { unreachable!("it was built") };
        (plan, replay)
    }

    fn count_evaluations(&mut self, count: usize) {
        self.evaluations = [self.evaluations[0] + count as u64, self.evaluations[1].saturating_sub(count as u64)];
    }

    /// Runs the evaluation that is under way to its end, and returns no more than `wanted` of its points.
    fn replay(&mut self, world: &mut World, wanted: usize) -> Result<Vec<Evaluation>> {
        self.clock = Instant::now();
        loop {
            let Phase::Ready(plan, replay) = &mut self.state.phase else { unreachable!("it was built") };
            let goes_on = replay.step(world, &self.circuit, plan)?;
            let (lanes, steps) = replay.progress().unwrap_or_default();
            let lanes = lanes.min(wanted);
            if goes_on {
                let work = self.evaluations[0] as f64 + (lanes * steps) as f64 / (2 * plan.stages.len()) as f64;
                self.pass(world, BUILD_WORK + PRUNE_WORK + work)?;
                continue;
            }
            let sums = replay.finish(world, &self.circuit)?;
            let seconds = std::mem::take(&mut self.state.progress.seconds) + self.clock.elapsed().as_secs_f64();
            let evaluation = |mut sums: Vec<f64>| Evaluation {
                value: sums.remove(0),
                gradient: sums,
                seconds: seconds / lanes as f64,
            };
            let evaluations = sums.take(lanes).map(evaluation).collect();
            self.count_evaluations(lanes);
            self.pace.note(world, seconds / lanes.max(1) as f64)?;
            return Ok(evaluations);
        }
    }
}

/// The first of some numbers of points that all ranks have room for in one pass, or else 1.
fn most_lanes(world: &mut World, replay: &Replay, progress: Progress, choices: &[usize]) -> Result<usize> {
    let spare_bytes = (world.room_bytes() / 4 * 3).saturating_sub(world.budget().used_bytes());
    let fits = |&lanes: &usize| replay.more_bytes(lanes) + lanes as u64 * progress.round_bytes <= spare_bytes;
    let mut lanes = [choices.iter().copied().find(fits).unwrap_or(1)];
    if !choices.is_empty() {
        world.all_reduce(&mut lanes, usize::min)?;
    }
    Ok(lanes[0])
}

/// Takes up the evaluation that the last commit cut, if it cut one.
pub(super) fn restore(world: &mut World, circuit: &Circuit, plan: &Plan, progress: &mut Progress) -> Result<Replay> {
    let mut replay = Replay::new(world, circuit, plan)?;
    let lanes = world.saved().array_or_empty::<f64>("stage sums")?.len() / (1 + circuit.parameters());
    // This attempt may have less room than the one that began a pass of several points.
    if lanes <= 1 || most_lanes(world, &replay, *progress, &[lanes])? == lanes {
        replay.restore(world)?;
    } else {
        world.discard_journal();
        progress.seconds = 0.0;
    }
    Ok(replay)
}

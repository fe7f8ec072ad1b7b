//! Evaluations: which points share a pass, and the safe points within and between passes.

use std::time::Instant;

use hashferry_core::{Result, World, engine};
use hashferry_replay::{Measure, Replay, saved_lanes};

use super::limits::{BUILD_WORK, MOST_POINTS, PRUNE_WORK, WHOLE_PARAMETERS};
use super::pass::Pass;
use super::plan::Plan;
use super::{Algebra, Circuit, Evaluation, Evaluations, Phase, Point, Progress, Propagator, log};

impl<A: Algebra> Propagator<A> {
    /// The value and the gradient at a point, on every rank.
    pub fn evaluate(&mut self, world: &mut World, point: &[f64]) -> Result<Evaluation> {
        Ok(self.evaluate_all(world, &[point])?.remove(0))
    }

    /// Like [`evaluate`](Self::evaluate) for each point, with the same bits. Where the budget has room, up to eight
    /// points share a pass.
    pub fn evaluate_all(&mut self, world: &mut World, points: &[impl AsRef<[f64]>]) -> Result<Vec<Evaluation>> {
        let (points, mut evaluations): (Vec<_>, _) = (points.iter().map(Point::from).collect(), Vec::new());
        self.record_with(world, &points, |world, found, point| {
            found.get(world, point).map(|one| evaluations.push(one))
        })?;
        Ok(evaluations)
    }

    /// Evaluates as many of the first points as share one pass, and keeps no record of them. It suits a solver that
    /// serves requests, since it does not ask for the same points again when it resumes.
    pub fn evaluate_some(&mut self, world: &mut World, points: &[impl AsRef<[f64]>]) -> Result<Vec<Evaluation>> {
        let points: Vec<_> = points.iter().take(MOST_POINTS).map(Point::from).collect();
        self.run_pass(world, &points)?;
        let Some(pass) = self.latest_pass().filter(|_| !points.is_empty()) else { return Ok(Vec::new()) };
        (0..pass.len()).map(|point| pass.get(world, point)).collect()
    }

    /// Like [`evaluate_all`](Self::evaluate_all), but no rank gets a whole gradient. The results stay spread over the
    /// ranks, among the [`recorded`](Self::recorded) ones.
    pub fn record(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<()> {
        self.record_with(world, points, |_, _, _| Ok(()))
    }

    /// Like [`evaluate_some`](Self::evaluate_some), but no rank gets a whole gradient. The results are the
    /// [`latest_pass`](Self::latest_pass).
    pub fn run_pass(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<()> {
        points.iter().take(MOST_POINTS).try_for_each(|point| self.check(point))?;
        if points.is_empty() {
            return Ok(());
        }
        self.use_build(world);
        points.iter().take(MOST_POINTS).for_each(|point| world.expect_alike(&log::digest(0, point).to_le_bytes()));
        // The last commit may hold the terms of an estimate.
        if !self.owes_estimate() && !self.estimates_points() {
            self.state.afresh.drop_terms();
        }
        self.build_now(world)?;
        // It keeps the evidence of only one request.
        let points = if self.estimates_points() && self.serves_requests() { &points[..1] } else { points };
        points.iter().take(MOST_POINTS).try_for_each(|point| self.estimate_point(world, point))?;
        self.state.afresh.drop_terms();
        engine::all_or_fail(world, "an evaluation", |world| self.run_built_pass(world, points))?;
        for (number, point) in points.iter().enumerate().take(self.ready().1.results.len()) {
            let estimate = self.estimate_of(world, (&self.ready().1.results, number), point)?;
            self.warn_of_estimate(world, estimate)?;
        }
        if self.serves_requests() {
            let settings = self.estimator.settings();
            self.ready_mut().2.await_answers(points, settings);
        }
        Ok(())
    }

    /// The rungs of a ladder are spare work too, but they are the job's own.
    pub(super) fn serves_requests(&self) -> bool {
        self.state.is_serving && self.state.climbing.is_none()
    }

    fn run_built_pass(&mut self, world: &mut World, points: &[Point<'_>]) -> Result<()> {
        self.update_bounds(world)?;
        let settings = self.estimator.settings();
        if self.ready_mut().2.take_unanswered(points, settings) {
            let count = self.ready().1.results.len();
            self.count_evaluations(count);
            return (0..count).try_for_each(|point| {
                let results = &self.ready().1.results;
                let (errors, growth) = (results.error_head(world, point)?, results.growth(world, point)?);
                self.warn_of(world, &points[point], errors, growth)
            });
        }
        if let Some(count) = self.resume_errors(world, points)? {
            self.count_evaluations(count);
            return Ok(());
        }
        let mut measure = self.next_measure()?;
        if let Some((lanes, _)) = self.ready().1.replay.progress() {
            let (taken, (circuit, _, pass)) = (fill_lanes(points, lanes), self.ready_mut());
            if (measure.is_none() || pass.replay.losses.are_measured())
                && pass.replay.goes_on_at(world, circuit, &taken)?
            {
                return self.replay(world, &taken, points.len());
            }
        }
        if measure.is_some_and(|measure| measure.bar.is_some()) && !self.is_at_build(&points[0]) {
            self.replay_alone(world, None, measure)?;
            measure = self.next_measure()?;
        } else if self.ready().1.replay.progress().is_some() {
            self.state.progress.seconds = 0.0;
        }
        // Two or three points would gain too little for their memory.
        let is_worthwhile = |&lanes: &usize| points.len() > (lanes / 2).max(3) && self.pace.allows(lanes);
        let choices: Vec<usize> = [8, 4].into_iter().filter(is_worthwhile).collect();
        // A plan that is all in memory does not leave it for their sake.
        let plan_bytes = if self.ready().0.is_resident() { world.budget().borrowed_bytes() } else { 0 };
        let other_bytes = self.error_bytes(world, MOST_POINTS) + plan_bytes;
        let lanes = most_lanes(world, &self.ready().1.replay, self.state.progress, &choices, other_bytes)?;
        self.narrow_if_short_of_room(world, lanes)?;
        // Each width has its own code, and results that have squeezed out the wider passes will only grow.
        if std::mem::replace(&mut self.last_lanes, lanes) > lanes && choices.first() > Some(&lanes) {
            world.budget().shed_finished_code();
        }
        let (taken, (circuit, plan, pass)) = (fill_lanes(points, lanes), self.ready_mut());
        pass.start(circuit, plan, &taken, measure)?;
        self.replay(world, &taken, points.len())
    }

    /// Those that this run has asked to be recorded, in order. Any that only an earlier run asked for come after them.
    pub fn recorded(&self) -> &Evaluations {
        &self.state.log.entries
    }

    /// The results of the last pass, if it has ended and the build has stayed.
    pub fn latest_pass(&self) -> Option<&Evaluations> {
        let Phase::Ready(_, pass) = &self.state.phase else { return None };
        pass.finished().filter(|_| self.state.estimating.is_none())
    }

    /// `found` is told where each point's result is.
    fn record_with(
        &mut self,
        world: &mut World,
        mut points: &[Point<'_>],
        mut found: impl FnMut(&mut World, &Evaluations, usize) -> Result<()>,
    ) -> Result<()> {
        engine::all_or_fail(world, "an evaluation", |world| self.update_bounds(world))?;
        while let [point, rest @ ..] = points
            && let Some(entry) = self.recall(world, point)?
        {
            self.count_evaluations(1);
            self.use_build(world);
            self.state.afresh.drop_own_terms();
            self.state.log.entries.name_point(world, entry, &self.circuit, point)?;
            let errors = self.state.log.entries.error_head(world, entry)?;
            let growth = self.state.log.entries.growth(world, entry)?;
            self.warn_of(world, point, errors, growth)?;
            let estimate = self.estimate_of(world, (&self.state.log.entries, entry), point)?;
            self.warn_of_estimate(world, estimate)?;
            found(world, &self.state.log.entries, entry)?;
            points = rest;
        }
        let build = self.digest();
        while !points.is_empty() {
            self.run_pass(world, points)?;
            let Phase::Ready(_, pass) = &self.state.phase else { unreachable!("it was built") };
            let pass = pass.finished().expect("the pass has ended");
            for (number, point) in points[..pass.len()].iter().enumerate() {
                let digest = log::digest(build, point);
                engine::all_or_fail(world, "an evaluation", |world| self.state.log.push(world, digest, pass, number))?;
                let entries = &mut self.state.log.entries;
                entries.name_point(world, entries.len() - 1, &self.circuit, point)?;
                found(world, pass, number)?;
            }
            points = &points[pass.len()..];
            engine::cheap_safe_point(world, |save| self.state.save(save))?;
        }
        Ok(())
    }

    pub(super) fn ready(&self) -> (&Plan, &Pass) {
        let Phase::Ready(plan, pass) = &self.state.phase else { unreachable!("it was built") };
        (plan, pass)
    }

    pub(super) fn ready_mut(&mut self) -> (&Circuit, &Plan, &mut Pass) {
        let Phase::Ready(plan, pass) = &mut self.state.phase else { unreachable!("it was built") };
        (&self.circuit, plan, pass)
    }

    fn count_evaluations(&mut self, count: usize) {
        self.evaluations = [self.evaluations[0] + count as u64, self.evaluations[1].saturating_sub(count as u64)];
    }

    /// Frees what wider passes took, once the log needs that room. The job's need counts one point at a time.
    fn narrow_if_short_of_room(&mut self, world: &mut World, lanes: usize) -> Result<()> {
        let replay = &self.ready().1.replay;
        if lanes > 1 || !replay.has_widened() || fits(world, replay, self.state.progress, 1, self.error_bytes(world, 1))
        {
            return Ok(());
        }
        if let Phase::Ready(plan, wide) = std::mem::replace(&mut self.state.phase, Phase::Unbuilt) {
            let losses = { *wide }.replay.into_losses();
            world.release_scratch();
            let mut narrow = Pass::new(world, &self.circuit, &plan, self.state.progress.terms())?;
            narrow.replay.losses = losses;
            self.state.phase = Phase::Ready(plan, Box::new(narrow));
        }
        Ok(())
    }

    /// A pass that is no evaluation, or the rest of it if the last commit cut it. At the build's own point it finds the baseline of
    /// the losses. At another it leaves its results.
    pub(super) fn replay_alone(
        &mut self,
        world: &mut World,
        at: Option<&Point<'_>>,
        measure: Option<Measure>,
    ) -> Result<()> {
        let Phase::Ready(plan, pass) = &mut self.state.phase else { unreachable!("it was built") };
        let points = std::slice::from_ref(at.unwrap_or(&self.point));
        let is_cut = pass.replay.progress().is_some() && (measure.is_none() || pass.replay.losses.are_measured());
        if !(is_cut && pass.replay.goes_on_at(world, &self.circuit, points)?) {
            pass.start(&self.circuit, plan, points, measure)?;
        }
        self.run_steps(world, at.map(std::slice::from_ref), usize::from(at.is_some())).map(drop)
    }

    /// Takes the pass that is under way to its end, at some points or else at the build's own. Returns its seconds.
    fn run_steps(&mut self, world: &mut World, points: Option<&[Point<'_>]>, kept: usize) -> Result<f64> {
        self.clock = Instant::now();
        loop {
            let Phase::Ready(plan, pass) = &mut self.state.phase else { unreachable!("it was built") };
            let points = points.unwrap_or(std::slice::from_ref(&self.point));
            if !pass.replay.step(world, &self.circuit, plan, points, &mut pass.results.rows)? {
                break;
            }
            let work = (kept * pass.replay.progress().unwrap_or_default().1) as f64 / (2 * plan.stages.len()) as f64;
            self.pass(world, BUILD_WORK + PRUNE_WORK + self.evaluations[0] as f64 + work)?;
        }
        let seconds = std::mem::take(&mut self.state.progress.seconds) + self.clock.elapsed().as_secs_f64();
        let (circuit, _, pass) = self.ready_mut();
        pass.finish(circuit, kept, seconds / kept.max(1) as f64).map(|()| seconds)
    }

    /// Runs the evaluation that is under way to its end, and keeps no more than `wanted` of its points.
    fn replay(&mut self, world: &mut World, points: &[Point<'_>], wanted: usize) -> Result<()> {
        let kept = points.len().min(wanted);
        let seconds = self.run_steps(world, Some(points), kept)?;
        self.add_growths(&points[..kept])?;
        let pass = self.ready_mut().2;
        if super::limits::is_lean(world.size()) {
            pass.replay.rest(points.len());
        }
        self.showing.value = pass.results.own_last_value();
        self.pace.note(world, seconds / kept as f64)?;
        self.add_errors(world, &points[..kept])?;
        self.count_evaluations(kept);
        Ok(())
    }
}

/// Lanes that are left over repeat the first points. A short point is read once, and a long one a few gates at a time.
fn fill_lanes<'a>(points: &'a [Point<'_>], lanes: usize) -> Vec<Point<'a>> {
    let take = |point: &'a Point<'_>| if point.len() <= WHOLE_PARAMETERS { point.loaded() } else { point.into() };
    points.iter().cycle().take(lanes).map(take).collect()
}

/// Whether this rank has room for a pass of so many points, for their results, and for so much else.
fn fits(world: &World, replay: &Replay, progress: Progress, lanes: usize, other_bytes: u64) -> bool {
    let spare_bytes = (engine::admission(world).room_bytes() / 4 * 3).saturating_sub(world.budget().used_bytes());
    replay.more_bytes(lanes) + lanes as u64 * progress.round_bytes + other_bytes <= spare_bytes
}

/// The first of some numbers of points that all ranks have memory and disk for in one pass, or else 1.
fn most_lanes(
    world: &mut World,
    replay: &Replay,
    progress: Progress,
    choices: &[usize],
    other_bytes: u64,
) -> Result<usize> {
    let has_room = |&lanes: &usize| {
        fits(world, replay, progress, lanes, other_bytes)
            && engine::admission(world).has_disk_for(replay.more_bytes(lanes))
    };
    let mut lanes = [choices.iter().copied().find(has_room).unwrap_or(1)];
    if !choices.is_empty() {
        world.all_reduce(&mut lanes, usize::min)?;
    }
    Ok(lanes[0])
}

/// Takes up the evaluation that the last commit cut, if it cut one.
pub(super) fn restore(world: &mut World, circuit: &Circuit, plan: &Plan, progress: &mut Progress) -> Result<Pass> {
    let replay = Replay::of_saved_plan(world, circuit, plan, progress.terms())?;
    let mut pass = Pass::of(world, circuit, replay)?;
    // This attempt may have less room than the one that began a pass of several points.
    let has_room = |world: &mut World, replay: &Replay, lanes| {
        Ok(lanes == 1 || most_lanes(world, replay, *progress, &[lanes], 0)? == lanes)
    };
    let Some(lanes) = saved_lanes(world)? else { return pass.restore_unanswered(world, has_room).map(|()| pass) };
    if !(has_room(world, &pass.replay, lanes)? && pass.replay.restore(world, plan, &mut pass.results.rows)?) {
        progress.seconds = 0.0;
    }
    Ok(pass)
}

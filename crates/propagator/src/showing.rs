//! What a rank tells the progress display. It is all at hand, so it takes no round and no look at the terms.

use std::time::Instant;

use hashferry_core::World;
use hashferry_core::engine::{self, Step, Task};

use super::limits::{BUILD_WORK, PRUNE_WORK};
use super::{Algebra, Phase, Propagator};

/// What only the display needs. No commit holds it.
#[derive(Clone, Copy, Default)]
pub struct Showing {
    /// From 1, while a ladder is climbed.
    pub rung: u16,
    /// That of the latest evaluation or propagation, on a rank that has it.
    pub value: Option<f64>,
    /// The propagations that came before this one, and all of them.
    propagations: [usize; 2],
}

fn narrow(count: impl TryInto<u32>) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

impl<A: Algebra> Propagator<A> {
    /// Says that `done` propagations out of `all` are behind, for the progress display.
    pub fn count_propagations(&mut self, done: usize, all: usize) {
        self.showing.propagations = if done < all { [done, all] } else { [0; 2] };
    }

    /// Shows the terms that it has restored, since a job that serves may have no work to show for long.
    pub(crate) fn show_restored(&self, world: &World) {
        let propagated = self.state.afresh.under_way().map(|(build, _)| build.own_terms() as u64);
        world.show_progress(propagated.unwrap_or(self.state.progress.own_terms), 0, 0);
    }

    /// Shows the build, the pruning or an evaluation after so much work, and brings its seconds up to date.
    pub(crate) fn show(&mut self, world: &World, work: f64) {
        let now = Instant::now();
        self.state.progress.seconds += (now - std::mem::replace(&mut self.clock, now)).as_secs_f64();
        let gates = self.circuit.gate_count();
        let (task, done, total, pairs, lanes) = match &self.state.phase {
            Phase::Building(build) => (Task::Build, build.gates_done(), gates, build.pairs(), 0),
            Phase::Pruning(prune) => (Task::Pruning, gates - prune.gates_left(), gates, 0, 0),
            Phase::Ready(plan, pass) => match pass.replay.progress() {
                Some((lanes, stages)) => (Task::Evaluation, stages, 2 * plan.stages.len(), 0, lanes),
                None => (Task::Pruning, gates, gates, 0, 0),
            },
            _ => (Task::Build, 0, gates, 0, 0),
        };
        let (done, total, points_at_once) = (narrow(done), narrow(total), lanes as u8);
        let build_seconds = self.time_build(world).map(|both| both.map(|seconds| seconds as f32));
        let step = Step { task, done, total, pairs, points_at_once, build_seconds, ..self.among_points(world) };
        self.show_recorded(world, work, step);
    }

    /// What a build that is under way, or has just ended, has taken in all attempts, and what it has left.
    fn time_build(&mut self, world: &World) -> Option<[f64; 2]> {
        let (growth, progress) = (&mut self.state.growth, self.state.progress);
        match &self.state.phase {
            Phase::Building(build) => {
                growth.note(world, build.gates_done() as f64 / self.circuit.gate_count().max(1) as f64, build.pairs());
                Some([progress.seconds, growth.left_of_build(progress.seconds)])
            }
            Phase::Pruning(prune) => {
                Some([progress.seconds, growth.left_of_pruning(progress.seconds, prune.visits_left())])
            }
            Phase::Ready(_, pass) if pass.replay.progress().is_none() && self.evaluations[0] == 0 => {
                progress.summary.map(|summary| [summary.seconds, 0.0])
            }
            _ => None,
        }
    }

    /// Shows that `done` of the last pass's `points` have their errors.
    pub(crate) fn show_errors(&self, world: &World, done: usize, points: usize) {
        let (done, total, points_at_once) = (narrow(done), narrow(points), points as u8);
        let step = Step { task: Task::Errors, done, total, points_at_once, ..self.among_points(world) };
        self.show_recorded(world, BUILD_WORK + PRUNE_WORK + (self.evaluations[0] + points as u64) as f64, step);
    }

    /// Shows the propagation under way, in which this rank has lost that share of the squared norm.
    pub(crate) fn show_propagation(&self, world: &World, gates: usize, lost: f64) {
        let Some((build, values)) = self.state.afresh.under_way() else { return };
        let [points_done, points] = self.showing.propagations.map(narrow);
        let step = Step {
            task: Task::Propagation,
            rung: self.showing.rung,
            done: narrow(build.gates_done()),
            total: narrow(gates),
            points_done,
            points_at_once: 1,
            points,
            pairs: build.pairs(),
            lost: Some(lost as f32),
            value: values.last().copied().or(self.showing.value),
            build_seconds: None,
        };
        engine::show_step(world, build.own_terms() as u64, [build.gates_done() as u64, gates as u64], step);
    }

    fn among_points(&self, world: &World) -> Step {
        let [done, to_come] = self.evaluations;
        Step {
            rung: self.showing.rung,
            points_done: narrow(done),
            // With propagations still to come, the evaluations are not all that is left.
            points: if to_come > 0 && self.showing.propagations == [0; 2] {
                narrow(done.saturating_add(to_come))
            } else {
                0
            },
            lost: self.state.findings.kept.map(|kept| ((1.0 - kept) / f64::from(world.size())) as f32),
            value: self.showing.value,
            ..Step::default()
        }
    }

    fn show_recorded(&self, world: &World, work: f64, step: Step) {
        let [done, to_come] = self.evaluations.map(|count| count as f64);
        let total = (BUILD_WORK + PRUNE_WORK + done + to_come).max(work);
        engine::show_step(world, self.state.progress.own_terms, [work, total].map(|work| (1000.0 * work) as u64), step);
    }
}

//! The `synthetic` workload: hash-owned terms with a chosen traffic pattern.
//!
//! A rank's slots are in order of phase, so the senders of a layer are one run of slots, or two if it wraps around.

mod build;
mod evaluate;
mod inherit;
mod load;
mod number;
mod plan;
mod rules;
mod schedule;

use std::os::unix::fs::FileExt;
use std::time::Instant;

use hashferry::{Buffer, Carry, Error, Result, Save, Table, WaveBuilder, World};
use serde::{Deserialize, Serialize};

use self::number::Number;
pub use self::plan::plan;
use self::rules::Rules;
use self::schedule::Schedule;
pub use self::schedule::layers_per_wave;
use crate::job::{SyntheticJob, Values};
use crate::{Answer, PAYLOAD_HEADER_BYTES};

/// The job, as its ranks read it.
pub fn payload(job: &SyntheticJob) -> Vec<u8> {
    postcard::to_stdvec(job).expect("plain numbers serialise")
}

/// One rank's program. Rank 0 publishes the [`Answer`].
pub fn run(world: &mut World) -> Result<()> {
    let mut bytes = [0; 128];
    world.payload().read_at(&mut bytes, PAYLOAD_HEADER_BYTES)?;
    let job =
        postcard::from_bytes(&bytes).map_err(|error| Error::Malformed(format!("the job does not decode: {error}")))?;
    match solve(world, &job, layers_per_wave(&job, world.size()))? {
        Some(answer) => world.publish(&postcard::to_stdvec(&answer).expect("plain numbers serialise")),
        None => Ok(()),
    }
}

/// Runs or resumes a job. Returns the answer on rank 0, once it is committed.
pub fn solve(world: &mut World, job: &SyntheticJob, layers_per_wave: u64) -> Result<Option<Answer>> {
    solve_as_scheduled(world, job, Schedule::new(job, world.size(), layers_per_wave))
}

fn solve_as_scheduled(world: &mut World, job: &SyntheticJob, schedule: Schedule) -> Result<Option<Answer>> {
    match job.values {
        Values::U64 => Solver::<u64>::restore(world, job, schedule)?.solve(world),
        Values::F64 => Solver::<f64>::restore(world, job, schedule)?.solve(world),
    }
}

/// Where a rank stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Loading,
    Building {
        next_layer: u64,
    },
    BetweenEvaluations,
    Forward {
        replayed: u64,
    },
    Backward {
        replayed: u64,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Progress {
    stage: Stage,
    evaluations: u64,
    /// This rank's sends. After the build, all ranks'.
    contributions: u64,
    schedule: Schedule,
    /// The layers that the world retains.
    retained: u64,
    /// The bits of the forward pass's result, during the backward pass.
    value: u64,
    build_seconds: f64,
    /// The time that earlier attempts spent on the present build or evaluation.
    earlier_seconds: f64,
}

struct Solver<N> {
    rules: Rules,
    progress: Progress,
    table: Table,
    values: Buffer<N>,
    /// During the build, unless each layer has an exchange to itself.
    waves: Option<WaveBuilder>,
    carry: Carry<N>,
    /// On rank 0, for each evaluation: the bits of its value, its adjoint and its seconds.
    results: Buffer<[u64; 3]>,
    /// When this attempt took up the present build or evaluation.
    since: Instant,
}

impl<N: Number> Solver<N> {
    fn restore(world: &mut World, job: &SyntheticJob, schedule: Schedule) -> Result<Self> {
        let mut solver = Self {
            since: Instant::now(),
            rules: Rules::new(job),
            progress: world.restore_value("progress")?.unwrap_or(Progress { schedule, ..Progress::default() }),
            table: Table::from_keys(&world.budget().clone(), 1, world.saved().array_or_empty("keys")?),
            values: world.saved().array_or_empty("values")?,
            results: world.restore("results")?,
            waves: None,
            carry: Carry::restore(world)?,
        };
        if world.inherited_size().is_some() {
            solver.inherit(world)?;
        }
        Ok(solver)
    }

    fn solve(mut self, world: &mut World) -> Result<Option<Answer>> {
        if self.progress.stage == Stage::Loading {
            let keys = load::own_keys(world, &self.rules)?;
            self.table = Table::from_keys(world.budget(), 1, keys);
            self.progress.stage = Stage::Building { next_layer: 0 };
        }
        if let Stage::Building { next_layer } = self.progress.stage {
            self.build(world, next_layer)?;
            world.release_scratch();
            let mut total = [self.progress.contributions];
            world.all_reduce(&mut total, u64::wrapping_add)?;
            self.progress.contributions = total[0];
            self.progress.build_seconds = self.lap();
            self.progress.stage = Stage::BetweenEvaluations;
        }
        while self.progress.evaluations < self.rules.job.evaluations {
            if self.progress.stage == Stage::BetweenEvaluations {
                self.safe_point(world)?;
            }
            self.evaluate(world)?;
        }
        // Nothing more can be asked of this job, so its last commit need only hold the results.
        world
            .commit(|save| _ = save.omit_layers().value("progress", &self.progress).append("results", &self.results))?;
        Ok((world.rank() == 0).then(|| Answer {
            terms: self.rules.job.terms,
            results: N::results(
                self.progress.contributions,
                self.results.iter().map(|&[value, adjoint, _]| [value, adjoint]),
            ),
            build_seconds: self.progress.build_seconds,
            evaluation_seconds: self.results.iter().map(|result| f64::from_bits(result[2])).collect(),
        }))
    }

    /// The seconds of the build or evaluation that has just ended.
    fn lap(&mut self) -> f64 {
        let since = std::mem::replace(&mut self.since, Instant::now());
        std::mem::take(&mut self.progress.earlier_seconds) + since.elapsed().as_secs_f64()
    }

    fn safe_point(&self, world: &mut World) -> Result<()> {
        world.show_progress(self.table.len() as u64, self.work_done(), self.work_total());
        match self.progress.stage {
            Stage::BetweenEvaluations => world.cheap_safe_point(|save| self.save(save)),
            _ => world.safe_point(|save| self.save(save)),
        }
    }

    fn save<'a>(&'a self, save: &mut Save<'a>) {
        let earlier_seconds = self.progress.earlier_seconds + self.since.elapsed().as_secs_f64();
        save.value("progress", &Progress { earlier_seconds, ..self.progress });
        save.append("keys", self.table.keys()).append("results", &self.results);
        if matches!(self.progress.stage, Stage::Forward { .. } | Stage::Backward { .. }) {
            self.carry.save(save.rewrite("values", &self.values));
        }
        self.waves.iter().for_each(|waves| waves.save(save));
    }

    /// Building a layer takes about as long as replaying it so many times.
    const BUILD_WORK: u64 = 4;

    /// In replays of one layer.
    fn work_done(&self) -> u64 {
        let layers = self.rules.job.layers;
        let share = |replayed: u64| layers * replayed / self.progress.retained.max(1);
        let before = layers * (Self::BUILD_WORK + 2 * self.progress.evaluations);
        match self.progress.stage {
            Stage::Loading => 0,
            Stage::Building { next_layer } => Self::BUILD_WORK * next_layer,
            Stage::BetweenEvaluations => before,
            Stage::Forward { replayed } => before + share(replayed),
            Stage::Backward { replayed } => before + layers + share(replayed),
        }
    }

    fn work_total(&self) -> u64 {
        self.rules.job.layers * (Self::BUILD_WORK + 2 * self.rules.job.evaluations)
    }
}

#[cfg(test)]
mod tests;

//! The `synthetic` workload: hash-owned terms with a chosen traffic pattern.
//!
//! A rank's slots are in order of phase, so the senders of a layer are one run of slots, or two if it wraps around.

mod build;
mod evaluate;
mod held;
mod inherit;
mod load;
mod number;
mod plan;
mod rules;

use std::os::unix::fs::FileExt;
use std::time::Instant;

use hashferry::{AddOptions, Additions, Buffer, Error, Load, Part, Result, Save, Table, WaveSchedule, World};
use serde::{Deserialize, Serialize};

use self::number::Number;
pub use self::plan::plan;
use self::rules::{Rules, targets};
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
    match solve(world, &job, schedule(&job, world.size()))? {
        Some(answer) => world.publish(&postcard::to_stdvec(&answer).expect("plain numbers serialise")),
        None => Ok(()),
    }
}

/// What a tape would choose by itself, known from the job's fields so that its memory can be planned.
pub fn schedule(job: &SyntheticJob, processes: u32) -> WaveSchedule {
    WaveSchedule::for_load(Load { slots: job.terms, sending_one_in: job.one_in }, targets(job), processes)
}

/// Runs or resumes a job. Returns the answer on rank 0, once it is committed.
pub fn solve(world: &mut World, job: &SyntheticJob, schedule: WaveSchedule) -> Result<Option<Answer>> {
    match job.values {
        Values::U64 => Solver::<u64>::restore(world, job, schedule)?.solve(world),
        Values::F64 => Solver::<f64>::restore(world, job, schedule)?.solve(world),
    }
}

/// The region that holds a [`Progress`].
const PROGRESS: &str = "synthetic progress";

/// Where a rank stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Loading,
    Building,
    BetweenEvaluations,
    Forward,
    Backward,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Progress {
    stage: Stage,
    evaluations: u64,
    /// This rank's sends. After the build, all ranks'.
    contributions: u64,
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
    tape: Additions<N>,
    /// On rank 0, for each evaluation: the bits of its value, its adjoint and its seconds.
    results: Buffer<[u64; 3]>,
    /// When this attempt took up the present build or evaluation.
    since: Instant,
}

impl<N: Number> Solver<N> {
    fn restore(world: &mut World, job: &SyntheticJob, schedule: WaveSchedule) -> Result<Self> {
        let options =
            AddOptions { targets: targets(job), has_fixed_index: true, schedule: Some(schedule), ..Default::default() };
        let mut solver = Self {
            since: Instant::now(),
            rules: Rules::new(job),
            progress: Progress::default(),
            table: Table::new(world.budget(), 1),
            values: Buffer::new(world.budget()),
            results: world.restore("results")?,
            tape: Additions::new(world.budget(), options)?,
        };
        if world.saved().has(PROGRESS)? {
            solver.progress = world.restore_value(PROGRESS)?.unwrap_or_default();
            solver.table = Table::from_keys(&world.budget().clone(), 1, world.saved().array_or_empty("keys")?);
            solver.values = world.saved().array_or_empty("values")?;
            if world.saved().has("tape")? {
                solver.tape.restore("tape", &mut world.saved())?;
            }
        } else if world.is_resumed() || world.inherited_size().is_some() {
            solver.inherit(world)?;
        }
        Ok(solver)
    }

    fn solve(mut self, world: &mut World) -> Result<Option<Answer>> {
        // The code of the start, of a resume and of a resize has run.
        world.budget().shed_finished_code();
        if self.progress.stage == Stage::Loading {
            let keys = load::own_keys(world, &self.rules)?;
            self.table = Table::from_keys(world.budget(), 1, keys);
            self.progress.stage = Stage::Building;
        }
        if self.progress.stage == Stage::Building {
            self.build(world)?;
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
        world.commit(|save| _ = save.omit_layers().value(PROGRESS, &self.progress).append("results", &self.results))?;
        Ok((world.rank() == 0).then(|| Answer {
            terms: self.rules.job.terms,
            results: N::results(
                self.progress.contributions,
                self.results.iter().map(|&[value, adjoint, _]| [value, adjoint]),
            ),
            build_seconds: self.progress.build_seconds,
            evaluation_seconds: self.results.iter().map(|result| f64::from_bits(result[2])).collect(),
            error_seconds: None,
            ladder: None,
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
        save.value(PROGRESS, &Progress { earlier_seconds, ..self.progress });
        save.append("keys", self.table.keys()).append("results", &self.results);
        if matches!(self.progress.stage, Stage::Forward | Stage::Backward) {
            save.rewrite("values", &self.values);
        }
        self.tape.save("tape", save);
    }

    /// Building a layer takes about as long as replaying it so many times.
    const BUILD_WORK: u64 = 4;

    /// In replays of one layer.
    fn work_done(&self) -> u64 {
        let layers = self.rules.job.layers;
        let (replayed, exchanges) = self.tape.progress();
        let share = layers * replayed / exchanges.max(1);
        let before = layers * (Self::BUILD_WORK + 2 * self.progress.evaluations);
        match self.progress.stage {
            Stage::Loading => 0,
            Stage::Building => Self::BUILD_WORK * u64::from(self.tape.layers()),
            Stage::BetweenEvaluations => before,
            Stage::Forward => before + share,
            Stage::Backward => before + layers + share,
        }
    }

    fn work_total(&self) -> u64 {
        self.rules.job.layers * (Self::BUILD_WORK + 2 * self.rules.job.evaluations)
    }
}

#[cfg(test)]
mod tests;

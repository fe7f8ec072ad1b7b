//! A job's need, which is the propagator's and that of the results, and the trial that finds it.

use hashferry::{ErrorMode, Evaluations, Letter, Prediction, Propagator, Result, World};

use super::afresh::Reader;
use super::circuit::{Header, Payload};
use super::strings::Strings;
use crate::job::{ErrorFields, Method, PauliJob};

/// What a trial finds.
pub type Count = hashferry::Size;

/// Names the layout and the meaning of a [`Count`]. A count is believed only by the program that made it.
pub const COUNT_FORMAT: &str = "hashferry pauli count 4";

/// What it takes to predict a job's need, without the job.
pub struct Sizer {
    /// The points that get a gradient. A count covers the results of propagations afresh.
    points: usize,
    /// With the terms whose values are wanted, which take as much room.
    parameters: usize,
    has_errors: bool,
}

impl Sizer {
    /// It builds nothing.
    pub fn new(job: &PauliJob) -> Self {
        Self::of(
            job.additions.method,
            job.points().count(),
            job.parameters.len() + job.additions.term_values.len(),
            job.additions.errors,
        )
    }

    fn of(method: Method, points: usize, parameters: usize, errors: ErrorFields) -> Self {
        Self { points: if method == Method::Afresh { 0 } else { points }, parameters, has_errors: errors.are_wanted }
    }

    /// For the ranks, which have no job.
    pub(super) fn of_header(header: &Header) -> Self {
        Self::of(header.method, header.points, header.parameters + header.term_values, header.errors)
    }

    /// What the results of all evaluations take in the worst of so many processes.
    pub(super) fn recorded_bytes(&self, processes: u32) -> u64 {
        let errors = if self.has_errors { ErrorMode::On } else { ErrorMode::Off };
        Evaluations::recorded_bytes(self.points as u64, self.parameters, errors, processes)
    }

    /// The need of the worst of so many processes.
    pub fn need(&self, count: &Count, processes: u32) -> Prediction {
        let mut need = count.need(processes);
        let slope_bytes = if self.has_errors { 16 } else { 8 };
        need.parts.push(("results".to_owned(), self.recorded_bytes(processes) + Letter::MOST_BYTES));
        need.disk_bytes += slope_bytes * self.points as u64 * self.parameters as u64;
        need
    }
}

/// Admits the job, or begins its trial.
pub fn begin(world: &mut World, header: &Header, propagator: &Propagator<Strings>) -> Result<()> {
    // Its notes begin with the answer at its own point, and no count says what the next line takes.
    let grows = header.method == Method::Afresh && header.mode.serve;
    let is_admitted = (grows && propagator.notes_bytes() > 0) || world.admit_or_begin_trial(header.mode.need_bytes)?;
    if grows && is_admitted { world.admit_for_now(0) } else { Ok(()) }
}

/// With no gradient, a job's own points are its trial, and nothing is left to judge once they are done.
pub fn note_own_points_done(world: &mut World) -> Result<()> {
    // Any need but 0 tells the later attempts of this launch that the trial is over.
    if world.is_on_trial() { world.admit_for_now(Prediction::floor_bytes(world.size())) } else { Ok(()) }
}

/// Builds, and judges the count as `plan` would. Returns whether the job goes on.
pub fn try_out(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    propagator: &mut Propagator<Strings>,
) -> Result<bool> {
    let header = &payload.header;
    // A job that has all of its results needs no build.
    if !header.mode.serve && propagator.has_finished(header.points) {
        return world.admit(0).map(|()| true);
    }
    let skips_old_points = header.method != Method::Replayed && world.inherited_size().is_some();
    if header.method != Method::Afresh {
        propagator.measure(world)?;
    }
    if header.method != Method::Replayed && !(header.mode.serve && world.is_resumed()) {
        reader.propagate_all(world, payload, propagator)?;
    }
    let count = propagator.measure_so_far(world)?;
    // A resumed job was measured only for its evaluations, a resized one without the points that it had propagated, and one
    // that serves only at its first point. None is a count for another launch.
    let skips_points = header.mode.serve && header.method != Method::Replayed && header.points > 1;
    if world.rank() == 0 && !world.is_resumed() && !skips_points && !skips_old_points {
        world.report_count(postcard::to_stdvec(&count).expect("plain numbers serialise"))?;
    }
    if header.mode.only_counts {
        return Ok(false);
    }
    let need = Sizer::of_header(header).need(&count, world.size());
    let need_bytes = world.as_launched(need).with_libraries().peak_bytes();
    propagator.accept(world, need_bytes).map(|()| true)
}

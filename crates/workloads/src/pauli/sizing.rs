//! A job's need, which is the propagator's and that of the results, and the trial that finds it.

use hashferry::{Error, ErrorMode, Evaluations, Letter, Prediction, Propagator, Result, World};

use super::afresh::Reader;
use super::circuit::{Header, Payload};
use super::layout::Layout;
use super::readouts::{STOP_BYTES, SUM_BYTES};
use super::serving::{has_moved, noted_need};
use super::strings::Strings;
use crate::job::{ErrorFields, Method, PauliJob};

/// What a trial finds.
pub type Count = hashferry::Size;

/// Names the layout and the meaning of a [`Count`]. A count is believed only by the program that made it.
pub const COUNT_FORMAT: &str = "hashferry pauli count 4";

/// A stored propagation without its lists.
const RESULT_BYTES: u64 = 192;

/// The least pieces in which a pool or a readout is read, or the operator written.
const PIECE_BYTES: u64 = 256 << 10;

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

    /// The need at any P of a job with `max_terms`, which takes no count.
    pub fn formula(job: &PauliJob) -> Option<impl Fn(u32) -> Prediction + use<>> {
        let (max_terms, sizer, added) = (job.additions.max_terms?.get(), Self::new(job), &job.additions);
        let words = Layout::new(job).words() as u64;
        let (key_bits, point_bytes) = ((64 * words).min(2 * u64::from(job.qubits)), 16 * job.parameters.len() as u64);
        let sums = added.readouts.counts(job.qubits).iter().sum::<usize>() as u64;
        let (stops, candidates) = (added.cuts.len() as u64 + 1, added.pool.len() as u64);
        // Every rank holds one point's numbers in several forms, and its share of all points' in under a quarter of that.
        let own_bytes = stops * ((sums + 2) * SUM_BYTES + sums.min(1) * STOP_BYTES) + candidates * SUM_BYTES;
        let stored_bytes = job.points().count() as u64 * (own_bytes / 4 + RESULT_BYTES);
        let reads_pieces = sums + candidates > 0 || added.operator.is_some();
        let has_strings = candidates > 0 || !added.readouts.overlaps.is_empty();
        let piece_bytes = u64::from(reads_pieces) * (PIECE_BYTES + 8 * u64::from(job.qubits) + (16 << 10) * words);
        Some(move |processes: u32| {
            let share = |all: u64| Prediction::grown(all.div_ceil(processes.into()));
            // A pool and the overlaps come in pieces that grow with the rank's terms.
            let string_bytes = u64::from(has_strings) * share(max_terms * (16 + 2 * words));
            let mut need = sizer.need(&Count::with_max_terms(max_terms, key_bits, processes), processes);
            let bytes = point_bytes + own_bytes + share(stored_bytes) + piece_bytes + string_bytes;
            need.parts.push(("points and readouts".to_owned(), bytes));
            need.disk_bytes += stored_bytes + u64::from(processes) * own_bytes / 4;
            need
        })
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
    report_if_repeatable(world, header, propagator)?;
    // Its notes begin with the answer at its own point, and no count says what the next line takes.
    let grows = header.method == Method::Afresh && header.mode.serve;
    if propagator.has_resized_work() && has_moved(header, propagator) && header.mode.serve {
        // A count of the job's own build would drop that work.
        return world.admit_for_now(0);
    }
    // A count is of a build that had one P from its start, and so other stages.
    let counted_bytes =
        header.mode.need_bytes.filter(|_| header.method == Method::Afresh || !propagator.has_resized_work());
    let need_bytes = counted_bytes.or(noted_need(world, header, propagator)?);
    let is_admitted = (grows && propagator.notes_bytes() > 0) || world.admit_or_begin_trial(need_bytes)?;
    if grows && is_admitted { world.admit_for_now(0) } else { Ok(()) }
}

/// Tells the agents if a job that serves would lose nothing by building again. The last commit must have the propagator's state.
pub fn report_if_repeatable(world: &World, header: &Header, propagator: &Propagator<Strings>) -> Result<()> {
    let is_repeatable = header.mode.serve && !propagator.has_results() && !propagator.has_resized_work();
    if is_repeatable { hashferry::engine::admission(world).report_no_results() } else { Ok(()) }
}

/// With no gradient, a job's own points are its trial, and it fits if they have kept the budget.
pub fn note_own_points_done(world: &mut World) -> Result<()> {
    if !world.is_on_trial() {
        return Ok(());
    }
    check_peak(world, "the count")?;
    // Any need but 0 tells the later attempts of this launch that the trial is over.
    world.admit_for_now(Prediction::floor_bytes(world.size()))
}

/// Safe points read the real size only now and then, so a short peak of what is not charged can pass them.
fn check_peak(world: &World, what: &str) -> Result<()> {
    let peak_bytes = world.budget().resident()?.peak_bytes;
    if peak_bytes > world.budget().limit_bytes() {
        return Err(Error::Budget(format!("{what} has taken {} KiB", peak_bytes >> 10)));
    }
    Ok(())
}

/// Refuses a line that has passed this rank's budget. A reduction must follow before it is answered.
pub fn check_line(world: &World) -> Result<()> {
    // Reading the size takes longer than a small line does.
    let is_near = world.budget().peak_bytes() > world.budget().limit_bytes() / 2;
    if is_near { check_peak(world, "the line") } else { Ok(()) }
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
    let skips_old_work =
        propagator.has_resized_work() || (header.method != Method::Replayed && world.inherited_size().is_some());
    if header.method != Method::Afresh {
        propagator.measure(world)?;
    }
    if header.method != Method::Replayed && !(header.mode.serve && world.is_resumed()) {
        reader.propagate_all(world, payload, propagator)?;
    }
    if header.method != Method::Afresh && header.errors.are_estimated && !header.mode.serve {
        (0..header.points).try_for_each(|number| propagator.estimate_point(world, &payload.point(number)?))?;
    }
    let count = propagator.measure_so_far(world)?;
    // A resumed job was measured only for its evaluations, a resized one without the work that it has kept, and one
    // that serves only at its first point. None is a count for another launch.
    let propagates_each_point = header.method != Method::Replayed || header.errors.are_estimated;
    let skips_points = header.mode.serve && propagates_each_point && header.points > 1;
    let terms: u64 = propagator.known_summary().map_or(0, |summary| summary.terms);
    if world.rank() == 0 && !world.is_resumed() && !skips_points && !skips_old_work {
        world.report_count(postcard::to_stdvec(&(count, terms)).expect("plain numbers serialise"))?;
    }
    if header.mode.only_counts {
        return Ok(false);
    }
    let need = Sizer::of_header(header).need(&count, world.size());
    let need_bytes = world.as_launched(need).with_libraries().peak_bytes();
    propagator.accept(world, need_bytes).map(|()| true)
}

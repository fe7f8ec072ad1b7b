//! What a build needs: exactly at the P at which it was measured, and roughly at any other.
//!
//! The ranks' accounts are the measure, so nothing here knows the engine's arrays. What a rank charges depends only on
//! the job and P.

use hashferry_core::{Prediction, Result, ShelfNeed, Sizes, World, engine};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::errors::Estimating;
use super::{Algebra, Phase, Point, Propagator};

/// A rank's share of a cut's index, and the ends of its files' blocks.
const CUT_MARGIN_BYTES: u64 = 64 << 10;

/// The buffers that a rank holds at one time, each of which leaves half of its last page unused.
const BUFFERS: u64 = 96;

/// A resumed rank reads its state back in another order, and a commit has checksums. Both fit in one part in so many.
const RESUME_PARTS: u64 = 64;

/// What a propagator may run beyond the code of a bare rank, in a build with no link-time optimisation.
const CODE_BYTES: u64 = 576 << 10;

/// What a visit or a pair takes while its block is at work.
const BLOCK_ITEM_BYTES: u64 = 64;

/// What ranks charge beyond the process itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Spread {
    fullest_bytes: u64,
    mean_bytes: u64,
}

/// The memory of a build and of its evaluations, a point at a time. See [`Propagator::measure`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Size {
    /// It comes first, since stored sizes are found by it.
    processes: u64,
    /// 1 if the need is for ranks whose shelves have a disk, and else 0.
    has_disk: u64,
    /// The peak in either case.
    with_disk: Spread,
    without_disk: Spread,
    /// An evaluation with all of its plan in memory.
    resident_evaluation: Spread,
    /// The part of each which a rank holds however many there are.
    fixed_bytes: u64,
    /// The most that the shelves hold, over all ranks.
    shelved_bytes: u64,
    /// Half of what its commits need on a disk, over all ranks.
    commit_bytes: u64,
    /// The same while it builds. The default pace leaves those commits out where they do not fit.
    build_commit_bytes: u64,
    /// What a cut between two evaluations holds, over all ranks. It comes last, since commits do not store it.
    plan_bytes: u64,
}

impl Size {
    /// Those that a commit stores.
    pub(super) const WORDS: usize = size_of::<Self>() / size_of::<u64>() - 1;

    pub(super) fn from_words(words: [u64; Self::WORDS]) -> Self {
        let mut size = Self::default();
        size.as_mut_bytes()[..size_of_val(&words)].copy_from_slice(words.as_bytes());
        Self { plan_bytes: size.commit_bytes, ..size }
    }

    /// One by which no rank charges more than `bytes`.
    pub(super) fn of_formula(processes: u32, bytes: u64, commit_bytes: u64) -> Self {
        let each = Spread { fullest_bytes: bytes, mean_bytes: bytes };
        Self { processes: processes.into(), with_disk: each, without_disk: each, commit_bytes, ..Self::default() }
    }

    /// Whether [`need`](Self::need) is a measurement at this P. Otherwise it is an estimate, on which no job should be
    /// accepted.
    pub fn is_exact_at(&self, processes: u32) -> bool {
        u64::from(processes) == self.processes
    }

    /// The need of the worst of so many processes. That of the default size is the least that any job has.
    pub fn need(&self, processes: u32) -> Prediction {
        let with_margin = |spread| {
            let bytes = self.fullest_bytes(spread, processes);
            bytes + bytes / RESUME_PARTS
        };
        let bytes = with_margin(if self.has_disk == 1 { self.with_disk } else { self.without_disk });
        let mut need = Sizes { fixed_bytes: CODE_BYTES, ..Sizes::default() }.predict(processes);
        need.parts.retain(|part| part.1 > 0);
        need.parts.extend((bytes > 0).then(|| ("terms and stages".to_owned(), bytes)));
        let shelves = (self.has_disk == 1 && self.shelved_bytes > 0).then(|| ShelfNeed {
            disk_bytes: self.shelved_bytes,
            more_memory_bytes: with_margin(self.resident_evaluation).saturating_sub(bytes),
        });
        Prediction { disk_bytes: self.commit_bytes, shelves, journal_bytes: None, ..need }
    }

    /// The size of the same job under `--commit-every`, whose disk must hold the commits of the build too.
    pub fn with_frequent_commits(self) -> Self {
        Self { commit_bytes: self.commit_bytes.max(self.build_commit_bytes), ..self }
    }

    /// The size of the same job with the cuts that it cannot do without. With no build, none of those shares the shelves.
    pub fn with_needed_cuts(self) -> Self {
        let shelved_bytes = if self.build_commit_bytes == 0 { self.shelved_bytes / 2 } else { 0 };
        Self { commit_bytes: self.commit_bytes.saturating_add(shelved_bytes), ..self }
    }

    /// The size of the same job if it may be stopped at any moment, or served.
    pub fn with_stops(self) -> Self {
        // With no build, a served job keeps its own terms beside those of a point, and no cut shares the shelves.
        let beside_bytes = self.shelved_bytes.midpoint(self.commit_bytes);
        match self.build_commit_bytes {
            0 => Self { commit_bytes: self.commit_bytes.saturating_add(beside_bytes), ..self },
            _ => self.with_frequent_commits(),
        }
    }

    /// The size of the same job on machines that have parity, where only the cuts between evaluations need two copies.
    ///
    /// A build with its parity and its next save takes less than twice its largest cut. So do the plan and a save within an
    /// evaluation. With `has_all_cuts` there is room for the next such save too, and for a new plan beside the old.
    pub fn with_parity(self, has_all_cuts: bool) -> Option<Self> {
        let build_bytes = self.build_commit_bytes.max(self.shelved_bytes);
        let evaluation_bytes = if has_all_cuts { self.commit_bytes.max(2 * self.plan_bytes) } else { self.plan_bytes };
        let commit_bytes = build_bytes.max(evaluation_bytes).div_ceil(2);
        (self.build_commit_bytes > 0 && self.plan_bytes > 0).then_some(Self { commit_bytes, ..self })
    }

    /// The size of the same job where the record and the plan can lie on a disk, or where they cannot.
    pub fn with_disk(self, has_disk: bool) -> Self {
        Self { has_disk: has_disk.into(), ..self }
    }

    /// A guess for a larger job, on the line through a smaller one at the same P and this. Their terms come in rising order.
    #[doc(hidden)]
    pub fn extrapolated(&self, smaller: &Self, [fewer, own, more]: [f64; 3]) -> Self {
        let line = |from: u64, to: u64| to + (to.saturating_sub(from) as f64 * (more - own) / (own - fewer)) as u64;
        let spread = |from: Spread, to: Spread| {
            let (mean_bytes, chance) = (line(from.mean_bytes, to.mean_bytes), to.fullest_bytes - to.mean_bytes);
            Spread { mean_bytes, fullest_bytes: mean_bytes + (chance as f64 * (more / own).sqrt()) as u64 }
        };
        Self {
            with_disk: spread(smaller.with_disk, self.with_disk),
            without_disk: spread(smaller.without_disk, self.without_disk),
            resident_evaluation: spread(smaller.resident_evaluation, self.resident_evaluation),
            shelved_bytes: line(smaller.shelved_bytes, self.shelved_bytes),
            commit_bytes: line(smaller.commit_bytes, self.commit_bytes),
            build_commit_bytes: line(smaller.build_commit_bytes, self.build_commit_bytes),
            plan_bytes: line(smaller.plan_bytes, self.plan_bytes),
            ..*self
        }
    }

    /// A rank's share goes as 1/P, and what chance adds to the fullest as the root of that.
    fn fullest_bytes(&self, Spread { fullest_bytes, mean_bytes }: Spread, processes: u32) -> u64 {
        if self.is_exact_at(processes) {
            return fullest_bytes;
        }
        let scale = self.processes as f64 / f64::from(processes);
        // The fixed part is known only roughly, and fewer ranks would multiply its error.
        let fixed_bytes = if scale < 1.0 { self.fixed_bytes.min(mean_bytes) } else { 0 };
        let (share, chance) = ((mean_bytes - fixed_bytes) as f64, (fullest_bytes - mean_bytes) as f64);
        fixed_bytes + (share * scale + chance * scale.sqrt()) as u64
    }
}

/// What a counted job's need has beyond its charges. Work that has no count must keep as much free itself.
pub(super) fn margin_bytes(world: &World) -> u64 {
    CODE_BYTES + engine::admission(world).room_bytes() / RESUME_PARTS
}

/// Frees the rounds' scratch, and returns what is then charged beyond the floor.
pub(super) fn held_bytes(world: &mut World) -> u64 {
    world.release_scratch();
    let admission = engine::admission(world);
    admission.charges().with_disk_bytes.saturating_sub(admission.floor_bytes())
}

/// What rounds take in an evaluation of one point, if no rank has more entries than this in one. All ranks must call it.
pub(super) fn round_bytes(world: &mut World, own_entries: u64, point: &Point<'_>) -> Result<u64> {
    let mut most = [own_entries];
    world.all_reduce(&mut most, u64::max)?;
    let sizes = Sizes { largest_round: most[0] * u64::from(world.size()), value_bytes: 8, ..Sizes::default() };
    // That allows for values to wait at both ends of a large layer, but these go only one way at a time.
    let spared_bytes = if most[0] > engine::PostedRoute::PASS_ENTRIES as u64 { 8 * most[0] } else { 0 };
    Ok(sizes.predict(world.size()).part_bytes(Prediction::ROUNDS) - spared_bytes + point.pass_bytes())
}

impl<A: Algebra> Propagator<A> {
    /// Builds, unless that is done, and says what the job needs. For a resumed job, that is only its evaluations.
    ///
    /// [`build`](Self::build) does this and judges the result by itself. A solver that has needs of its own to add
    /// [begins the trial](World::begin_trial), calls this, and then [`accept`](Self::accept).
    ///
    /// For a build that a later one has replaced, a resumed program gets at once what it got before.
    pub fn measure(&mut self, world: &mut World) -> Result<Size> {
        self.use_build(world);
        if let Some(size) = self.retraced_size(world)? {
            return Ok(size);
        }
        self.finish_build(world)?;
        let size = self.measure_so_far(world)?;
        self.store_size(world, size).map(|()| size)
    }

    /// Like [`measure`](Self::measure), for whatever has been built and [propagated](Self::propagate) so far.
    pub fn measure_so_far(&mut self, world: &mut World) -> Result<Size> {
        let (admission, progress) = (engine::admission(world), self.state.progress);
        let (cut_pass_bytes, lent_bytes) = match &self.state.phase {
            Phase::Ready(_, pass) => (pass.replay.restored_bytes, pass.replay.lent_bytes),
            _ => (0, 0),
        };
        let cut_probe_bytes = self.state.estimating.as_ref().map_or(0, Estimating::restored_bytes);
        let used = admission
            .charges()
            .map(|bytes| bytes + lent_bytes - admission.floor_bytes() - cut_pass_bytes - cut_probe_bytes);
        let error_bytes = self.error_bytes(world, 1);
        let evaluation = used.map(|bytes| bytes + progress.round_bytes + error_bytes);
        // After a resize, the build is made beside the results of all propagations so far.
        let peak = admission.peak_charges().max(self.bare_build.map(|bytes| bytes + self.state.afresh.results_bytes()));
        // A resumed job has been through its build, and has in its account what the margin for resuming stands for.
        let own = match self.state.has_earlier_start {
            true => evaluation.map(|bytes| bytes - bytes / (RESUME_PARTS + 1)),
            false => evaluation.max(peak.map(|bytes| bytes.saturating_sub(admission.floor_bytes()))),
        };
        // Results that were kept are the solver's to allow for, like those to come.
        let [with_disk, without_disk, resident] = [
            own.with_disk_bytes,
            own.without_disk_bytes,
            evaluation.without_disk_bytes + world.budget().withheld_bytes(),
        ]
        .map(|bytes| bytes.saturating_sub(self.state.log.charged_bytes() + self.state.history_bytes));
        // A disk holds two commits. Two cuts within an evaluation share the plan, beside which they hold most of what
        // is in use. The first may have gone into the plan's files, which are copied only once they are half garbage. Cuts
        // within a propagation afresh are the largest since the build.
        let plan_bytes = engine::admission(world).last_image_bytes();
        let pass_bytes = used.without_disk_bytes.saturating_sub(plan_bytes).max(self.saved_probe_bytes(world));
        let saved_bytes = if let Phase::Ready(_, pass) = &self.state.phase { pass.replay.saved_bytes } else { 0 };
        let unsaved_bytes = pass_bytes.saturating_sub(saved_bytes + CUT_MARGIN_BYTES);
        let garbage_bytes = pass_bytes.min(plan_bytes.saturating_sub(2 * unsaved_bytes));
        let evaluation_cut_bytes = if self.is_built() { pass_bytes + (plan_bytes + garbage_bytes) / 2 } else { 0 };
        let first_cut_bytes = self.first_image_bytes.map_or(0, |bytes| (bytes + plan_bytes + saved_bytes) / 2);
        let commit_bytes =
            engine::admission(world).largest_image_bytes().max(evaluation_cut_bytes).max(first_cut_bytes);
        let (processes, has_disk) = (u64::from(world.size()), admission.has_shelf_disk().into());
        let (block, shelved) = (progress.largest_block, admission.most_shelved_bytes());
        // The terms of a propagation afresh are committed with two copies.
        let built_bytes = if self.state.afresh.results_bytes() == 0 { plan_bytes } else { 0 };
        let mut all =
            [with_disk, without_disk, resident, block, shelved, commit_bytes, self.build_image_bytes, built_bytes]
                .map(|own| [own; 2]);
        world.all_reduce(&mut all, |[a_most, a_sum], [b_most, b_sum]| [a_most.max(b_most), a_sum + b_sum])?;
        let [
            peaks @ ..,
            [largest_block, _],
            [_, shelved_bytes],
            [_, commit_bytes],
            [_, build_commit_bytes],
            [_, plan_bytes],
        ] = all;
        let [with_disk, without_disk, resident_evaluation] =
            peaks.map(|[fullest_bytes, sum]| Spread { fullest_bytes, mean_bytes: sum / processes });
        let fixed_bytes = self.tables.bytes()
            + self.point_room.bytes()
            + Prediction::page_ends_bytes(BUFFERS / 2)
            + BLOCK_ITEM_BYTES * largest_block;
        Ok(Size {
            processes,
            has_disk,
            with_disk,
            without_disk,
            resident_evaluation,
            fixed_bytes,
            shelved_bytes,
            commit_bytes,
            build_commit_bytes,
            plan_bytes,
        })
    }

    /// A commit that the solver has not asked for, and that so must not replace that of another P too soon.
    pub(super) fn save_work(&mut self, world: &mut World) -> Result<()> {
        if engine::spares_old_commit(world) {
            engine::save_work(world, |save| self.state.save(save))
        } else {
            self.commit(world)
        }
    }

    /// Ends a trial with [`World::admit`]. A job that does not fit first saves its work, for a launch with more memory.
    pub fn accept(&mut self, world: &mut World, need_bytes: u64) -> Result<()> {
        let mut fits = [u8::from(engine::admission(world).has_room_for(need_bytes))];
        world.all_reduce(&mut fits, u8::min)?;
        // The need of a resumed job leaves out its build, so that must never be made again.
        if fits == [0] || (self.state.has_earlier_start && engine::admission(world).last_image_bytes() > 0) {
            self.save_work(world)?;
        }
        if fits == [1] {
            // Evaluations do not run the code that has measured and judged the build.
            return world.admit(need_bytes).map(|()| world.budget().shed_finished_code());
        }
        // Rank 0 refuses first, so that what it has told the launcher arrives before any failure does.
        for is_turn in [world.rank() == 0, true] {
            if is_turn && !engine::admission(world).has_room_for(need_bytes) {
                return world.admit(need_bytes);
            }
            world.barrier()?;
        }
        unreachable!("some rank has refused")
    }
}

#[test]
fn a_size_is_carried_on_to_a_trillion_terms() {
    let of = |terms: u64| Size::of_formula(8, (3 << 20) + 20 * terms / 8, 30 * terms);
    let [guessed, real] = [of(4_000_000).extrapolated(&of(1_000_000), [1e6, 4e6, 1e12]), of(10u64.pow(12))];
    assert!(guessed.need(16_384).peak_bytes().abs_diff(real.need(16_384).peak_bytes()) < 10);
    assert!(guessed.commit_bytes.abs_diff(real.commit_bytes) < 10);
}

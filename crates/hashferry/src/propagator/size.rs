//! What a build needs: exactly at the P at which it was measured, and at most at any other.
//!
//! The ranks' accounts are the measure, so nothing here knows the engine's arrays. What a rank charges depends only on
//! the job and P. Stages and classes are the same at every P, and a salted hash deals the classes out.

use serde::{Deserialize, Serialize};

use super::limits::{
    BLOCK_TERMS, BLOCK_VISITS, CLASS_SHARE, GATHERED, LEAST_CLASS_LIMIT, MOST_CLASS_LIMIT, WINDOW_CACHE_BYTES,
};
use super::{Algebra, Propagator};
use crate::{Prediction, Result, Sizes, World};

/// The buffers that a rank holds at one time, each of which may leave the end of its last page unused.
const BUFFERS: u64 = 96;

/// A resumed rank reads its state back in another order, and a commit has checksums. Both fit in one part in so many.
const RESUME_PARTS: u64 = 64;

/// At another P, indexes are differently full and routes have more hops.
const OTHER_P_MARGIN: f64 = 1.25;

/// The buffers of a round's pass, and the ends of huge pages, follow a rank's share until they come to about this.
const PASS_BYTES: f64 = (16 << 20) as f64;

/// What a visit or a pair takes while its block is at work, and on rank 0 if its stage is gathered there.
const BLOCK_ITEM_BYTES: u64 = 64;
const GATHERED_ITEM_BYTES: u64 = 16;

/// What a visit takes with its pairs in a block of the plan, which joins several of the build's.
const BLOCK_VISIT_BYTES: u64 = 192;

/// What a term takes besides its key: in a block, and on its way there.
const BLOCK_TERM_BYTES: u64 = 64;
const SENT_TERM_BYTES: u64 = 48;

/// The memory of a build and of its evaluations, a point at a time. See [`Propagator::measure`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    processes: u32,
    /// The most that a rank charges beyond the process itself: on the fullest, and summed over all.
    fullest_bytes: u64,
    total_bytes: u64,
    /// What one rank may hold however many there are, since classes and small stages cannot be divided.
    undivided_bytes: u64,
    /// The largest block, which is the unit that is dealt out.
    block_bytes: u64,
}

impl Size {
    /// Whether [`need`](Self::need) is a measurement at this P, and not only a bound.
    pub fn is_exact_at(&self, processes: u32) -> bool {
        processes == self.processes
    }

    /// The need of the worst of so many processes. That of the default size is the least that any job has.
    pub fn need(&self, processes: u32) -> Prediction {
        let bytes = if self.is_exact_at(processes) { self.fullest_bytes } else { self.most_bytes(processes) };
        let mut need = Sizes::default().predict(processes);
        need.parts.retain(|part| part.1 > 0);
        need.parts.extend((bytes > 0).then(|| ("terms and stages".to_owned(), bytes + bytes / RESUME_PARTS)));
        Prediction { disk_bytes: self.total_bytes, ..need }
    }

    fn most_bytes(&self, processes: u32) -> u64 {
        let share = self.total_bytes as f64 / f64::from(processes);
        // Six standard deviations, if all of the job came in pieces like its largest.
        let chance = if processes > 1 { 6.0 * (share * self.block_bytes as f64).sqrt() } else { 0.0 };
        let bytes = OTHER_P_MARGIN * share + share.min(PASS_BYTES) + chance;
        (bytes as u64).saturating_add(self.undivided_bytes).min(self.total_bytes.saturating_mul(2))
    }
}

/// What rounds take in an evaluation of one point, if no rank has more entries than this in one. All ranks must call it.
pub(super) fn round_bytes(world: &mut World, own_entries: u64, parameters: usize) -> Result<u64> {
    let mut most = [own_entries];
    world.all_reduce(&mut most, u64::max)?;
    let sizes = Sizes { largest_round: most[0] * u64::from(world.size()), value_bytes: 8, ..Sizes::default() };
    Ok(sizes.predict(world.size()).part_bytes(Prediction::ROUNDS) + 32 * parameters as u64)
}

impl<A: Algebra> Propagator<A> {
    /// Builds, unless that is done, and says what the job needs. A resumed job is measured from its last commit on.
    ///
    /// [`build`](Self::build) does this and judges the result by itself. A solver that has needs of its own to add
    /// [begins the trial](World::begin_trial), calls this, and then [`accept`](Self::accept).
    pub fn measure(&mut self, world: &mut World) -> Result<Size> {
        self.finish_build(world)?;
        self.measure_so_far(world)
    }

    /// Like [`measure`](Self::measure), for whatever has been built and [propagated](Self::propagate) so far.
    pub fn measure_so_far(&mut self, world: &mut World) -> Result<Size> {
        let (budget, progress) = (world.budget(), self.state.progress);
        let own_bytes = budget.peak_bytes().max(budget.used_bytes() + progress.round_bytes) - world.floor.bytes();
        // Results that were kept are the solver's to allow for, like those to come.
        let own_bytes = own_bytes - self.state.log.charged_bytes();
        let mut all = [[own_bytes, own_bytes, progress.largest_block]];
        world.all_reduce(&mut all, |a, b| [a[0].max(b[0]), a[1] + b[1], a[2].max(b[2])])?;
        let [[fullest_bytes, total_bytes, largest_block]] = all;

        let (terms, key_bytes) = (progress.summary.unwrap_or_default().terms, 8 * self.circuit.words() as u64);
        let class_terms = (terms / CLASS_SHARE).clamp(LEAST_CLASS_LIMIT, MOST_CLASS_LIMIT);
        let block_bytes = BLOCK_ITEM_BYTES * largest_block;
        // A stage is given up only once a rank would get eight classes' worth of terms beyond its share.
        let undivided_bytes = self.tables.bytes()
            + Prediction::page_ends_bytes(BUFFERS)
            + GATHERED_ITEM_BYTES * GATHERED
            + block_bytes
            + BLOCK_VISITS as u64 * BLOCK_VISIT_BYTES
            + WINDOW_CACHE_BYTES
            + (class_terms + 2 * BLOCK_TERMS as u64) * (key_bytes + BLOCK_TERM_BYTES)
            + 8 * class_terms * (key_bytes + SENT_TERM_BYTES);
        Ok(Size { processes: world.size(), fullest_bytes, total_bytes, undivided_bytes, block_bytes })
    }

    /// Ends a trial with [`World::admit`]. Under `--commit-every` the build is then made again, with commits.
    pub fn accept(&mut self, world: &mut World, need_bytes: u64) -> Result<()> {
        // Rank 0 refuses first, so that what it has told the launcher arrives before any failure does.
        if world.rank() == 0 {
            world.admit(need_bytes)?;
        }
        world.barrier()?;
        world.admit(need_bytes)?;
        if world.start_over_if_due()? {
            self.state.phase = super::Phase::Unbuilt;
            self.state.afresh.forget(world);
        }
        Ok(())
    }
}

//! A stage's gates, in the forms that blocks need.

use hashferry_core::Result;
use hashferry_packed::by_byte::Cosines;
use hashferry_packed::key::{Images, KeyMaps};

use super::draws::Draws;
use super::leaks::LeakShares;
use super::lens::Lens;
use super::rotations::{Rotations, Sines};
use super::terms::Terms;
use super::threshold::Threshold;
use crate::Algebra;
use crate::limits::{BLOCK_TERMS, fewer_if_wide};

/// All that so many askers touch stays in the first cache, from one loop over them to the next.
const CACHED_ASKERS: usize = 128;

/// An algebra asks for large blocks because its calls are dear, so it is shown many keys at once.
fn shown_terms(block_terms: usize) -> usize {
    if block_terms > BLOCK_TERMS { block_terms.div_ceil(2) } else { block_terms.div_ceil(2).min(CACHED_ASKERS) }
}

pub struct Gates<'a> {
    pub rotations: &'a Rotations,
    pub cosines: &'a Cosines,
    /// Only if the threshold counts leaks.
    pub leak_shares: &'a LeakShares,
    pub square_shares: &'a LeakShares,
    pub draws: Option<&'a Draws>,
    pub threshold: Threshold,
    pub has_first_orders: bool,
    /// From a key to its mask and its fingerprint.
    pub maps: &'a KeyMaps,
    words: usize,
    /// Each gate's shift, and its images.
    shifts: Vec<u64>,
    pub images: Vec<Images>,
    /// Each gate's own, and those by which a term may ask anywhere in the stage.
    pub sines: &'a [Sines],
    pub largest_sines: Sines,
    /// The most keys that the algebra is shown at once.
    pub shown_terms: usize,
}

impl<'a> Gates<'a> {
    /// `maps` give fingerprints already. The lens must be moved before it looks again.
    pub fn new(lens: &'a mut Lens, maps: &'a mut KeyMaps, terms: &Terms, algebra: &dyn Algebra) -> Result<Self> {
        let (rotations, words, count) = (&lens.next, terms.words, lens.next.window.len());
        lens.cosines.set(rotations.cosines());
        if lens.threshold.counts_leaks {
            lens.leak_shares.set(rotations)?;
        }
        if lens.threshold.counts_squares {
            lens.square_shares.set_squares(rotations)?;
        }
        rotations.window.tests.set_in(maps, super::fingerprint::MASK)?;
        let mut shifts = vec![0; words * count];
        shifts.chunks_mut(words).zip(rotations.window.shifts()).for_each(|(key, shift)| shift.add_to(key));
        Ok(Self {
            rotations,
            cosines: &lens.cosines,
            leak_shares: &lens.leak_shares,
            square_shares: &lens.square_shares,
            draws: lens.draws.as_deref(),
            threshold: lens.threshold,
            has_first_orders: terms.has_first_orders(),
            words,
            shifts,
            images: rotations.window.shifts().map(|shift| maps.of_words(shift.0)).collect(),
            maps,
            sines: &lens.own_sines,
            largest_sines: lens.sines,
            shown_terms: fewer_if_wide(shown_terms(algebra.block_terms()), words),
        })
    }

    #[inline(always)]
    pub fn shift(&self, gate: usize) -> &[u64] {
        &self.shifts[gate * self.words..][..self.words]
    }
}

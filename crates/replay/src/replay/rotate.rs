//! The loops over a block's pairs. They are functions of their own so that all they need stays in registers.
//!
//! No visit is in two pairs of one gate, so those go two at a time.

use std::cell::Cell;
use std::ops::Range;

use hashferry_core::prefetch;
use hashferry_packed::picked::Picked;
use hashferry_packed::picked::avx::Avx;
use hashferry_packed::tables::PerPoint;
use multiversion::multiversion;
use multiversion::target::target_cfg_f;

use super::slopes::Slopes;
use super::two::{Four, Two, rounded, times};
use crate::plan::block::{Block, ends_of};
use crate::plan::turns::Turns;

/// A number for each end of a block's pairs, or for each of its outputs.
pub trait ByEnd<const L: usize> {
    /// Some of them, `N` at a time. Any that are left over are left out.
    fn at<const N: usize>(&self, places: Range<usize>) -> impl ExactSizeIterator<Item = [PerPoint<L>; N]>;

    /// Those of some pairs.
    #[inline(always)]
    fn of<const N: usize>(&self, pairs: Range<usize>) -> impl ExactSizeIterator<Item = [PerPoint<L>; N]> {
        self.at(ends_of(&pairs))
    }
}

impl<const L: usize> ByEnd<L> for &[PerPoint<L>] {
    #[inline(always)]
    fn at<const N: usize>(&self, places: Range<usize>) -> impl ExactSizeIterator<Item = [PerPoint<L>; N]> {
        self[places].as_chunks().0.iter().copied()
    }
}

impl<const L: usize> ByEnd<L> for Picked<'_, PerPoint<L>> {
    #[inline(always)]
    fn at<const N: usize>(&self, places: Range<usize>) -> impl ExactSizeIterator<Item = [PerPoint<L>; N]> {
        self.chunks::<N>(places).map(
            #[inline(always)]
            |ends| std::array::from_fn(|end| *ends[end]),
        )
    }
}

/// The pairs of a block at `L` points.
pub struct Pairs<'a, const L: usize, F> {
    pub block: &'a Block,
    pub turns: &'a Turns,
    /// Smaller numbers become 0.
    pub least: PerPoint<L>,
    /// What scales each end since its pair before.
    pub factors: F,
}

/// The memory that is needed once a block's pairs are done. Fetching a little of it with each pair hides the wait.
#[derive(Clone, Copy)]
pub struct Ahead<'a, const L: usize> {
    /// The slots of the outputs that stay lie all over these.
    pub later: &'a [PerPoint<L>],
    /// Where the next block's inputs start, and where its bytes most likely do.
    pub streams: [&'a [u8]; 2],
}

/// A block has about so many bytes of either for two pairs.
const STREAM_BYTES: usize = 16;

/// Takes the visits' values to after their last pairs. Unless `of_ends` is empty, it sets each end's before its pair,
/// with or without its factor.
#[inline(always)]
pub fn go_forward<const L: usize, F: ByEnd<L>>(
    pairs: Pairs<'_, L, F>,
    values: &mut [PerPoint<L>],
    (of_ends, with_factors): (&mut [PerPoint<L>], bool),
    ahead: Ahead<'_, L>,
) {
    // A choice within the loop makes the compiler fetch the values with a slow gather.
    match with_factors {
        true => forward::<L, true, F>(pairs, values, of_ends, ahead),
        false => forward::<L, false, F>(pairs, values, of_ends, ahead),
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
fn forward<'a, 'b, const L: usize, const WITH_FACTORS: bool, F: ByEnd<L>>(
    pairs: Pairs<'a, L, F>,
    values: &mut [PerPoint<L>],
    of_ends: &mut [PerPoint<L>],
    ahead: Ahead<'b, L>,
) {
    let (Pairs { block, turns, least, factors }, Ahead { later, streams }, avx) =
        (pairs, ahead, target_cfg_f!(target_feature = "avx2").then(Avx::expect));
    let (values, slots, mut step) = (Picked::cells(&block.ends, values), block.slots.as_chunks().0, 0);
    for (gate, run) in block.runs() {
        let ((sin, cos), kept) = (rotation(turns, gate, avx), of_ends.get_mut(ends_of(&run)).unwrap_or_default());
        let (kept, last_kept) = kept.as_chunks_mut();
        for (place, (ends, factors)) in values.chunks(ends_of(&run)).zip(factors.of(run.clone())).enumerate() {
            if let Some(&[first, second]) = slots.get(step) {
                prefetch(later, first as usize);
                prefetch(later, second as usize);
            }
            prefetch(streams[0], step * STREAM_BYTES * L);
            prefetch(streams[1], step * STREAM_BYTES);
            step += 1;
            let unscaled = get(ends, avx);
            let before = (unscaled * four(factors, avx)).rounded(least);
            if let Some(kept) = kept.get_mut(place) {
                *kept = lanes(if WITH_FACTORS { before } else { unscaled });
            }
            set(ends, cos * before + sin * before.swapped());
        }
        if let Some((ends, factors)) = odd_pair(&values, &factors, run) {
            let unscaled = get(ends, avx);
            let before = (unscaled * four(factors, avx)).rounded(least);
            let values = lanes(if WITH_FACTORS { before } else { unscaled });
            last_kept.iter_mut().zip(values).for_each(|(kept, value)| *kept = value);
            set(ends, cos * before + sin * before.swapped());
        }
    }
}

/// Gives the ends' values the factors that [`forward`] has left out of them.
#[inline(never)]
pub fn scale<const L: usize>(of_ends: &mut [PerPoint<L>], factors: &impl ByEnd<L>, least: PerPoint<L>) {
    let factors = factors.at(0..of_ends.len());
    of_ends.iter_mut().zip(factors).for_each(|(value, [factor])| *value = rounded(times(*value, factor), least));
}

/// Takes the adjoints from after each visit's last pair to before its first. Given `slopes`, it adds those of the pairs, and
/// turns what [`forward`] has set for each end into its flow.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
pub fn backward<'a, 'b, const L: usize, F: ByEnd<L>>(
    pairs: Pairs<'a, L, F>,
    adjoints: &mut [PerPoint<L>],
    of_ends: &mut [PerPoint<L>],
    mut slopes: Option<&mut Slopes<'b, L>>,
) {
    let (Pairs { block, turns, least, factors }, avx) =
        (pairs, target_cfg_f!(target_feature = "avx2").then(Avx::expect));
    let (adjoints, of_ends) = (Picked::cells(&block.ends, adjoints), if slopes.is_some() { of_ends } else { &mut [] });
    for (gate, run) in block.runs().rev() {
        let ((sin, cos), kept) = (rotation(turns, gate, avx), of_ends.get_mut(ends_of(&run)).unwrap_or_default());
        let ((kept, last_kept), mut sums) = (kept.as_chunks_mut(), Four([Two::ZERO; 2], avx));
        // What a pair's second end gains, less what its first loses.
        let net = |products: Four<L>| products - products.swapped();
        for (place, (ends, factors)) in adjoints.chunks(ends_of(&run)).zip(factors.of(run.clone())).enumerate() {
            let earlier = cos * get(ends, avx) - sin * get(ends, avx).swapped();
            set(ends, (earlier * four(factors, avx)).rounded(least));
            if let Some(kept) = kept.get_mut(place) {
                (sums, *kept) = (sums + net(earlier.swapped() * four(*kept, avx)), lanes(four(*kept, avx) * earlier));
            }
        }
        let mut slope = sums.0[0] + sums.0[1];
        if let Some((ends, factors)) = odd_pair(&adjoints, &factors, run) {
            let earlier = cos * get(ends, avx) - sin * get(ends, avx).swapped();
            set(ends, (earlier * four(factors, avx)).rounded(least));
            if let Some(kept) = last_kept.first_chunk_mut() {
                let values = Four([Two(*kept); 2], avx);
                (slope, *kept) = (slope + net(earlier.swapped() * values).0[0], (values * earlier).0[0].0);
            }
        }
        slopes.iter_mut().for_each(|slopes| slopes.add(turns, gate, slope.0[0]));
    }
}

type Cells<'a, const L: usize> = [&'a Cell<PerPoint<L>>; 4];

/// The ends and the factors of a run's last pair, twice over, if that has no other to go with.
#[inline(always)]
fn odd_pair<'a, const L: usize>(
    numbers: &Picked<'a, Cell<PerPoint<L>>>,
    factors: &impl ByEnd<L>,
    run: Range<usize>,
) -> Option<(Cells<'a, L>, [PerPoint<L>; 4])> {
    let odd = run.end - run.len() % 2..run.end;
    let ([from, to], [of_from, of_to]) = (numbers.chunks(ends_of(&odd)).next()?, factors.of(odd).next()?);
    Some(([from, to, from, to], [of_from, of_to, of_from, of_to]))
}

#[inline(always)]
fn four<const L: usize>([a, b, c, d]: [PerPoint<L>; 4], avx: Option<Avx>) -> Four<L> {
    Four([Two([a, b]), Two([c, d])], avx)
}

#[inline(always)]
fn lanes<const L: usize>(Four([Two([a, b]), Two([c, d])], _): Four<L>) -> [PerPoint<L>; 4] {
    [a, b, c, d]
}

#[inline(always)]
fn get<const L: usize>([a, b, c, d]: Cells<'_, L>, avx: Option<Avx>) -> Four<L> {
    four([a.get(), b.get(), c.get(), d.get()], avx)
}

#[inline(always)]
fn set<const L: usize>(ends: Cells<'_, L>, numbers: Four<L>) {
    for (end, number) in ends.iter().zip(&lanes(numbers)) {
        end.set(*number);
    }
}

/// What each end of a gate's pairs gains of the other, and what it keeps of its own.
#[inline(always)]
fn rotation<const L: usize>(turns: &Turns, gate: usize, avx: Option<Avx>) -> (Four<L>, Four<L>) {
    let (sin, cos) = turns.sin_cos::<L>(gate);
    (Four([Two([times(sin, [-1.0; L]), sin]); 2], avx), four([cos; 4], avx))
}

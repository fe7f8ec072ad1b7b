//! The loops over a block's pairs. They are functions of their own so that all they need stays in registers.

use std::cell::Cell;
use std::ops::Range;

use hashferry_core::prefetch;
use hashferry_packed::picked::Picked;
use hashferry_packed::tables::{Lanes, zip};
use multiversion::multiversion;

use super::slopes::Slopes;
use super::two::{Two, times};
use crate::plan::block::Block;
use crate::plan::turns::Turns;

/// A number for each end of a block's pairs.
pub trait ByEnd<const L: usize> {
    fn of(&self, pairs: Range<usize>) -> impl DoubleEndedIterator<Item = Two<L>> + ExactSizeIterator;
}

impl<const L: usize> ByEnd<L> for &[Lanes<L>] {
    #[inline(always)]
    fn of(&self, pairs: Range<usize>) -> impl DoubleEndedIterator<Item = Two<L>> + ExactSizeIterator {
        self.as_chunks().0[pairs].iter().map(|&ends| Two(ends))
    }
}

impl<const L: usize> ByEnd<L> for Picked<'_, Lanes<L>> {
    #[inline(always)]
    fn of(&self, pairs: Range<usize>) -> impl DoubleEndedIterator<Item = Two<L>> + ExactSizeIterator {
        self.chunks(pairs).map(|[&from, &to]| Two([from, to]))
    }
}

/// The pairs of a block at `L` points.
pub struct Pairs<'a, F> {
    pub block: &'a Block,
    pub turns: &'a Turns,
    /// What scales each end since its pair before.
    pub factors: F,
}

/// Takes the visits' values to after their last pairs, and sets each end's before its pair.
///
/// The slots of the outputs that stay lie all over `later`. Fetching one with each pair hides the wait for them.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
pub fn forward<'a, const L: usize, F: ByEnd<L>>(
    pairs: Pairs<'a, F>,
    values: &mut [Lanes<L>],
    of_ends: &mut [Lanes<L>],
    later: &[Lanes<L>],
) {
    let (Pairs { block, turns, factors }, of_ends) = (pairs, of_ends.as_chunks_mut().0);
    let (values, mut slots) = (Picked::new(&block.ends, cells(values)), block.slots.iter());
    for (gate, run) in block.runs() {
        let (sin, cos) = rotation(turns, gate);
        for ((ends, kept), factors) in values.chunks(run.clone()).zip(&mut of_ends[run.clone()]).zip(factors.of(run)) {
            slots.next().into_iter().for_each(|&slot| prefetch(later, slot as usize));
            let before = (get(ends) * factors).rounded();
            *kept = before.0;
            set(ends, cos * before + sin * before.swapped());
        }
    }
}

/// Takes the adjoints from after each visit's last pair to before its first. Given `slopes`, it adds those of the pairs, and
/// turns what [`forward`] has set for each end into its flow.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
pub fn backward<'a, 'b, const L: usize, F: ByEnd<L>>(
    pairs: Pairs<'a, F>,
    adjoints: &mut [Lanes<L>],
    of_ends: &mut [Lanes<L>],
    mut slopes: Option<&mut Slopes<'b, L>>,
) {
    let (Pairs { block, turns, factors }, of_ends) = (pairs, of_ends.as_chunks_mut().0);
    let adjoints = Picked::new(&block.ends, cells(adjoints));
    for (gate, run) in block.runs().rev() {
        let ((sin, cos), mut slope) = (rotation(turns, gate), [0.0; L]);
        let turned = adjoints.chunks(run.clone()).zip(factors.of(run.clone())).map(
            #[inline(always)]
            |(ends, factors)| {
                let earlier = cos * get(ends) - sin * get(ends).swapped();
                set(ends, (earlier * factors).rounded());
                earlier
            },
        );
        let Some(slopes) = &mut slopes else {
            turned.rev().for_each(drop);
            continue;
        };
        for (adjoints, values) in turned.zip(&mut of_ends[run]).rev() {
            let Two([gain, loss]) = adjoints.swapped() * Two(*values);
            slope = zip(slope, zip(gain, loss, |gain, loss| gain - loss), |sum, net| sum + net);
            *values = (Two(*values) * adjoints).0;
        }
        slopes.add(turns, gate, slope);
    }
}

#[inline(always)]
fn cells<T>(values: &mut [T]) -> &[Cell<T>] {
    Cell::from_mut(values).as_slice_of_cells()
}

#[inline(always)]
fn get<const L: usize>([from, to]: [&Cell<Lanes<L>>; 2]) -> Two<L> {
    Two([from.get(), to.get()])
}

#[inline(always)]
fn set<const L: usize>([from, to]: [&Cell<Lanes<L>>; 2], Two(values): Two<L>) {
    from.set(values[0]);
    to.set(values[1]);
}

/// What each end of a gate's pairs gains of the other, and what it keeps of its own.
#[inline(always)]
fn rotation<const L: usize>(turns: &Turns, gate: usize) -> (Two<L>, Two<L>) {
    let (sin, cos) = turns.sin_cos::<L>(gate);
    (Two([times(sin, [-1.0; L]), sin]), Two([cos; 2]))
}

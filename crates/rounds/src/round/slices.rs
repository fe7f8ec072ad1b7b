//! Large reductions, in slices.
//!
//! On the way up the tree, the result of each block of ranks is shared out among some of them, its *holders*. It comes
//! down the same way. So no rank or machine handles much more than the values' size, however wide the tree.
//!
//! Values of a few slices go up only to the holders of each group, which then trade as those of a small reduction do.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::Rounds;
use super::collective::{Combiner, combine_parts};
use crate::Result;
use crate::limits::{GROUP_RANKS, MAX_SLICES, MAX_TRADED_SLICES, SMALL_COLLECTIVE_BYTES};
use crate::link::{Label, Purpose};
use crate::memory::Plain;

/// A rank, and the bytes of the values that it holds.
type Slice = (u32, Range<usize>);

/// The shape of one reduction, which is the same on all ranks.
struct Slicing {
    size: u32,
    len: usize,
    width: usize,
    slices: usize,
}

impl Slicing {
    /// The widest that keeps a holder's parts within twice the values, or within those of a small reduction.
    fn radix(&self) -> u32 {
        let room_bytes = (2 * self.len * self.width).max(GROUP_RANKS as usize * SMALL_COLLECTIVE_BYTES);
        1 << (room_bytes / (self.len.div_ceil(self.slices) * self.width)).min(GROUP_RANKS as usize).ilog2()
    }

    /// Those of the block of `span` ranks that has `member`. They are evenly spaced, and so spread over its machines.
    fn holders(&self, member: u32, span: u32) -> impl Iterator<Item = Slice> + use<> {
        let (first, len, width) = (member - member % span, self.len, self.width);
        let ranks = span.min(self.size - first) as usize;
        let count = ranks.min(self.slices);
        let start = move |place: usize| place * len / count * width;
        (0..count).map(move |place| (first + (place * ranks / count) as u32, start(place)..start(place + 1)))
    }

    fn held_by(&self, rank: u32, span: u32) -> Range<usize> {
        self.holders(rank, span).find(|(holder, _)| *holder == rank).map_or(0..0, |(_, bytes)| bytes)
    }
}

/// What each of the holders has of these bytes, if anything.
fn overlaps(holders: impl Iterator<Item = Slice>, bytes: Range<usize>) -> impl Iterator<Item = Slice> {
    let overlap = move |(rank, held): Slice| (rank, held.start.max(bytes.start)..held.end.min(bytes.end));
    holders.map(overlap).filter(|(_, shared)| !shared.is_empty())
}

impl Rounds {
    pub(super) fn all_reduce_in_slices<T: Plain>(&mut self, values: &mut [T], combine: Combiner<'_, T>) -> Result<()> {
        let (rank, size, width) = (self.rank(), self.size(), size_of::<T>());
        let slices = size_of_val(values).div_ceil(SMALL_COLLECTIVE_BYTES).min(MAX_SLICES).min(values.len());
        let slicing = Slicing { size, len: values.len(), width, slices };
        let radix = slicing.radix();
        let trades = slices <= MAX_TRADED_SLICES && radix == GROUP_RANKS && size.is_multiple_of(GROUP_RANKS);
        let top = if trades { GROUP_RANKS } else { size };
        let strides = std::iter::successors(Some(1), |stride| Some(stride * radix)).take_while(|&stride| stride < top);
        let strides: Vec<u32> = strides.collect();
        let blocks = |stride: u32| (rank - rank % (stride * radix)..size).step_by(stride as usize).take(radix as usize);

        for &stride in &strides {
            let (before, after) = (slicing.held_by(rank, stride), slicing.held_by(rank, stride * radix));
            let sent = overlaps(slicing.holders(rank, stride * radix), before);
            let parts = blocks(stride).map(|block| slicing.holders(block, stride));
            self.trade_slices(Purpose::Reduce, values, sent, parts, after.clone())?;
            let own = &mut values[after.start / width..after.end / width];
            combine_parts(self.mover.incoming.view_mut(), own, combine);
        }
        if let Some(own) = trades.then(|| slicing.held_by(rank, top)).filter(|own| !own.is_empty()) {
            let label = Label::new(self.round, Purpose::Reduce, values.len() as u64, width);
            self.reduce_across_groups(label, &mut values[own.start / width..own.end / width], combine)?;
        }
        for &stride in strides.iter().rev() {
            let (before, after) = (slicing.held_by(rank, stride * radix), slicing.held_by(rank, stride));
            let sent = overlaps(blocks(stride).flat_map(|block| slicing.holders(block, stride)), before);
            let whole = [slicing.holders(rank, stride * radix)].into_iter();
            self.trade_slices(Purpose::Broadcast, values, sent, whole, after.clone())?;
            values.as_mut_bytes()[after].copy_from_slice(&self.mover.incoming);
        }
        Ok(())
    }

    /// Sends slices of `values`, and leaves the `wanted` bytes of each block's result in the incoming buffer.
    fn trade_slices<T: Plain>(
        &mut self,
        purpose: Purpose,
        values: &[T],
        sent: impl Iterator<Item = Slice>,
        blocks: impl Iterator<Item = impl Iterator<Item = Slice>>,
        wanted: Range<usize>,
    ) -> Result<()> {
        let (links, incoming, bytes) = (&mut self.links, &mut self.mover.incoming, values.as_bytes());
        let rank = links.rank;
        links.check_no_round_is_unfinished()?;
        // Ranks with different lengths could still agree on the sizes of their slices.
        links.begin(Label::new(self.round, purpose, values.len() as u64, size_of::<T>()));
        sent.filter(|(holder, _)| *holder != rank).for_each(|(holder, piece)| links.send(holder, piece));
        incoming.clear();
        for holders in blocks.filter(|_| !wanted.is_empty()) {
            for (holder, piece) in overlaps(holders, wanted.clone()) {
                if holder == rank {
                    incoming.extend_from_slice(&bytes[piece])?;
                } else {
                    links.receive(holder, incoming.len()..incoming.len() + piece.len());
                    incoming.extend_by(piece.len())?;
                }
            }
        }
        links.complete(bytes, incoming)
    }
}

//! Finding the equal records of one hop.
//!
//! Whether a record is a repeat cannot be predicted, so no loop branches on it. The table is sparse enough that a
//! record mostly finds its twin, or an empty bucket, at the first try.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::Records;
use crate::Result;
use crate::limits::{BLOCK, MAX_LANES, SPARSE_COMBINING_BUCKETS};
use crate::memory::{Budget, Buffer};

const EMPTY: u32 = u32::MAX;

pub(super) struct Combiner {
    /// Open addressing: the index of the first record of each kind.
    firsts: Buffer<u32>,
    /// For each record, the index of the first one that equals it. Later, a first one's place within its lane.
    twins: Buffer<u32>,
    /// Where each ragged record starts.
    starts: Buffer<u64>,
}

impl Combiner {
    pub fn new(budget: &Budget) -> Self {
        const PURPOSE: &str = "combining a round's records";
        let list = || Buffer::named(budget, PURPOSE);
        Self { firsts: list(), twins: list(), starts: Buffer::named(budget, PURPOSE) }
    }

    /// Moves each record that equals an earlier one to the lane after the last, and appends its twin's place.
    pub fn combine(
        &mut self,
        records: &Records<'_>,
        digits: &mut [u8],
        lanes: usize,
        merges: &mut Vec<u32>,
    ) -> Result<()> {
        self.find_twins(records)?;
        let (twins, merges_from, mut counts) = (&mut self.twins[..], merges.len(), [0u32; MAX_LANES]);
        for ((twins, digits), first) in twins.chunks_mut(BLOCK).zip(digits.chunks_mut(BLOCK)).zip((0..).step_by(BLOCK))
        {
            let (mut repeats, mut count) = ([0; BLOCK], 0);
            for ((twin, digit), index) in twins.iter_mut().zip(digits).zip(first..) {
                let is_repeat = *twin != index;
                repeats[count % BLOCK] = *twin;
                count += usize::from(is_repeat);
                let lane_count = &mut counts[usize::from(*digit) % MAX_LANES];
                *twin = *lane_count;
                *lane_count += u32::from(!is_repeat);
                *digit = std::hint::select_unpredictable(is_repeat, lanes as u8, *digit);
            }
            merges.extend(&repeats[..count]);
        }

        let mut lane_starts = [0; MAX_LANES];
        (1..lanes).for_each(|lane| lane_starts[lane] = lane_starts[lane - 1] + counts[lane - 1]);
        for twin in &mut merges[merges_from..] {
            *twin = lane_starts[usize::from(digits[*twin as usize])] + twins[*twin as usize];
        }
        Ok(())
    }

    fn find_twins(&mut self, records: &Records<'_>) -> Result<()> {
        self.twins.set_len(records.len())?;
        self.starts.clear();
        if let Some(lengths) = records.lengths() {
            self.starts.push(0)?;
            for &length in lengths {
                self.starts.push(self.starts[self.starts.len() - 1] + u64::from(length))?;
            }
        }
        // Only records with one mark can be equal. If those lie together, each group gets a table that fits the cache.
        let groups = records.marks.filter(|marks| marks.is_sorted());
        let (bytes, starts, mut start) = (records.bytes, &self.starts[..], 0);
        while start < records.len() {
            let end = groups.map_or(records.len(), |marks| marks.partition_point(|&mark| mark <= marks[start]));
            self.firsts.clear();
            self.firsts
                .resize((3 * (end - start) / 2 + 1).max(SPARSE_COMBINING_BUCKETS.min(4 * (end - start))), EMPTY)?;
            let mut search = Search { hashes: records.hashes, firsts: &mut self.firsts, twins: &mut self.twins };
            let mark = |index: usize| records.marks.map_or(0, |marks| marks[index]);
            let word = |index: usize| u64::from_ne_bytes(bytes.as_chunks().0[index]);
            match records.width {
                Some(8) if groups.is_some() || records.marks.is_none() => {
                    search.run(start..end, |index| (0, word(index)))
                }
                Some(8) => search.run(start..end, |index| (mark(index), word(index))),
                Some(width) => search.run(start..end, |index| (mark(index), &bytes[index * width..][..width])),
                None => search.run(start..end, |index| (0, &bytes[starts[index] as usize..starts[index + 1] as usize])),
            }
            start = end;
        }
        Ok(())
    }
}

struct Search<'a> {
    hashes: &'a [u32],
    firsts: &'a mut [u32],
    twins: &'a mut [u32],
}

impl Search<'_> {
    /// `record` gives a record's mark and bytes.
    #[inline]
    fn run<R: PartialEq>(&mut self, indices: Range<usize>, record: impl Fn(usize) -> (u32, R)) {
        for index in indices {
            let (hash, (mark, bytes)) = (self.hashes[index], record(index));
            let mixed = (hash ^ mark.wrapping_mul(0x85EB_CA6B)).wrapping_mul(0x9E37_79B1);
            let mut at = ((u64::from(mixed) * self.firsts.len() as u64) >> 32) as usize;
            self.twins[index] = loop {
                let first = select_unpredictable(self.firsts[at] == EMPTY, index as u32, self.firsts[at]);
                let (first_mark, first_bytes) = record(first as usize);
                if (self.hashes[first as usize] == hash) & (first_mark == mark) & (first_bytes == bytes) {
                    self.firsts[at] = first;
                    break first;
                }
                at = if at + 1 == self.firsts.len() { 0 } else { at + 1 };
            };
        }
    }
}

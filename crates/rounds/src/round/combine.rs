//! Finding the equal records of one hop.
//!
//! Whether a record is a repeat, or meets another in the table, cannot be predicted, so no loop branches on either.
//! One sweep leaves the earliest record of each bucket in the table, and a second compares every record with that one.
//! Those that differ try again among themselves, in other buckets.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use super::Records;
use crate::Result;
use crate::limits::{BLOCK, MAX_LANES, SPARSE_COMBINING_BUCKETS};
use crate::memory::{Budget, Buffer};

/// After so many, records that are left share their owner hashes, as under `hf_hash_for_rank`. Each further try by those
/// would settle only one record for each hash.
const TRIES_BY_OWNER_HASH: u32 = 3;

pub(super) struct Combiner {
    /// The index of the first record in each bucket.
    firsts: Buffer<u32>,
    /// The records that have met no equal yet.
    pending: Buffer<u32>,
    /// For each record, the index of the first one that equals it. Later, a first one's place within its lane.
    twins: Buffer<u32>,
    /// Where each ragged record starts.
    starts: Buffer<u64>,
}

impl Combiner {
    pub fn new(budget: &Budget) -> Self {
        const PURPOSE: &str = "combining a round's records";
        let list = || Buffer::named(budget, PURPOSE);
        Self { firsts: list(), pending: list(), twins: list(), starts: Buffer::named(budget, PURPOSE) }
    }

    /// Moves each record that equals an earlier one to the lane after the last, and appends its twin's place.
    ///
    /// The records are those whose twins were found last, or the first of them.
    pub fn combine(
        &mut self,
        records: &Records<'_>,
        digits: &mut [u8],
        lanes: usize,
        merges: &mut Vec<u32>,
    ) -> Result<()> {
        self.twins.truncate(records.len());
        let (twins, merges_from, mut counts) = (&mut self.twins[..], merges.len(), [0u32; MAX_LANES]);
        merges.reserve_exact(twins.iter().zip(0..).filter(|&(&twin, index)| twin != index).count());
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

    /// For each record, the index of the first one that equals it.
    pub fn twins(&self) -> &[u32] {
        &self.twins
    }

    pub fn find_twins(&mut self, records: &Records<'_>) -> Result<()> {
        self.twins.set_len(records.len())?;
        records.find_starts(&mut self.starts)?;
        // Only records with one mark can be equal. If those lie together, each group gets a table that fits the cache.
        let groups = records.marks.filter(|marks| marks.is_sorted());
        let (bytes, starts, mut start) = (records.bytes, &self.starts[..], 0);
        while start < records.len() {
            let end = groups.map_or(records.len(), |marks| marks.partition_point(|&mark| mark <= marks[start]));
            self.firsts.set_len((3 * (end - start) / 2 + 1).max(SPARSE_COMBINING_BUCKETS.min(4 * (end - start))))?;
            let Self { firsts, twins, pending, .. } = self;
            let mut search = Search { hashes: records.hashes, firsts, twins, pending };
            let mark = |index: usize| records.marks.map_or(0, |marks| marks[index]);
            match records.width {
                Some(8) if groups.is_some() || records.marks.is_none() => {
                    search.run(start..end, |index| (0, u64::from_ne_bytes(bytes.as_chunks().0[index])))
                }
                Some(width) => search.run(start..end, |index| (mark(index), &bytes[index * width..][..width])),
                None => search.run(start..end, |index| (0, &bytes[starts[index] as usize..starts[index + 1] as usize])),
            }?;
            start = end;
        }
        Ok(())
    }
}

struct Search<'a> {
    hashes: &'a [u32],
    firsts: &'a mut [u32],
    twins: &'a mut [u32],
    pending: &'a mut Buffer<u32>,
}

impl Search<'_> {
    /// `record` gives a record's mark and bytes.
    #[inline]
    fn run<R: PartialEq + Hash>(&mut self, indices: Range<usize>, record: impl Fn(usize) -> (u32, R)) -> Result<()> {
        const MULTIPLIER: u32 = 0x9E37_79B1;
        let (hashes, buckets) = (self.hashes, self.firsts.len() as u64);
        let bucket = |index: usize, multiplier: u32| {
            let mixed = (hashes[index] ^ record(index).0.wrapping_mul(0x85EB_CA6B)).wrapping_mul(multiplier);
            ((u64::from(mixed) * buckets) >> 32) as usize
        };
        let differ = |a: usize, b: usize| usize::from((hashes[a] != hashes[b]) | (record(a) != record(b)));

        // Until a record is settled, its twin's place holds its bucket.
        let (firsts, twins) = (&mut *self.firsts, &mut *self.twins);
        indices.clone().for_each(|index| twins[index] = bucket(index, MULTIPLIER) as u32);
        indices.clone().rev().for_each(|index| firsts[twins[index] as usize] = index as u32);
        self.pending.clear();
        for first in indices.clone().step_by(BLOCK) {
            let (mut unsettled, mut count) = ([0; BLOCK], 0);
            for index in first..indices.end.min(first + BLOCK) {
                twins[index] = firsts[twins[index] as usize];
                unsettled[count % BLOCK] = index as u32;
                count += differ(twins[index] as usize, index);
            }
            self.pending.extend_from_slice(&unsettled[..count])?;
        }

        let (mut pending, mut multiplier, mut tries) = (&mut self.pending[..], MULTIPLIER, 0);
        while !pending.is_empty() {
            (multiplier, tries) = (multiplier.wrapping_mul(MULTIPLIER), tries + 1);
            let bucket = |index: usize| match tries <= TRIES_BY_OWNER_HASH {
                true => bucket(index, multiplier),
                false => bucket_by_contents((hashes[index], record(index)), tries, buckets),
            };
            pending.iter().rev().for_each(|&index| firsts[bucket(index as usize)] = index);
            let mut count = 0;
            for at in 0..pending.len() {
                let index = pending[at] as usize;
                twins[index] = firsts[bucket(index)];
                pending[count] = index as u32;
                count += differ(twins[index] as usize, index);
            }
            pending = &mut pending[..count];
        }
        Ok(())
    }
}

/// A record's twin does not depend on its bucket, so this hash need not be the same in every build.
fn bucket_by_contents(record: impl Hash, tries: u32, buckets: u64) -> usize {
    let mut hasher = DefaultHasher::new();
    (record, tries).hash(&mut hasher);
    (hasher.finish() % buckets) as usize
}

#[test]
fn records_of_one_owner_hash_take_a_few_looks_each() {
    const COUNT: usize = 5000;
    let (looks, mut pending) = (std::cell::Cell::new(0), Buffer::new(&Budget::unlimited()));
    let (mut firsts, mut twins) = (vec![0; 2 * COUNT], vec![0; COUNT]);
    let mut search = Search { hashes: &[7; COUNT], firsts: &mut firsts, twins: &mut twins, pending: &mut pending };
    let record = |index| {
        looks.set(looks.get() + 1);
        (0, index / 2)
    };
    search.run(0..COUNT, record).unwrap();
    assert!(twins.iter().zip(0..).all(|(&twin, index)| twin == index & !1));
    assert!(looks.get() < 30 * COUNT, "{} looks", looks.get());
}

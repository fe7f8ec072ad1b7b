//! Lists of numbers, as series of packed blocks.

use super::bits::{BitReader, BitWriter};
use super::block::{read_block, skip_block, write_block};
use crate::limits::{BLOCK, MEASURED_LIST_ENTRIES};
use crate::memory::Buffer;
use crate::{Result, prefetch};

/// Writes a list whose length the reader knows.
pub(super) fn write_list(to: &mut BitWriter<'_>, values: &[u32]) -> Result<()> {
    values.chunks(BLOCK).try_for_each(|block| write_block(to, block))
}

/// The slots and tags at one end of a layer, which alternate block by block.
#[derive(Clone, Copy, Default)]
pub(super) struct EndList {
    /// The bit of the record at which the next block starts.
    pub position: usize,
    pub remaining: usize,
    pub has_tags: bool,
}

impl EndList {
    pub fn write(to: &mut BitWriter<'_>, slots: &[u32], tags: &[u32]) -> Result<()> {
        if slots.is_empty() {
            return Ok(());
        }
        to.put((!tags.is_empty()).into(), 1)?;
        let mut tags = tags.chunks(BLOCK);
        let mut write = |to: &mut BitWriter<'_>| {
            slots.chunks(BLOCK).try_for_each(|slots| {
                write_block(to, slots)?;
                tags.next().map_or(Ok(()), |tags| write_block(to, tags))
            })
        };
        if slots.len() >= MEASURED_LIST_ENTRIES { to.measured(write) } else { write(to) }
    }

    /// Notes where a list starts, and skips it.
    pub fn locate(from: &mut BitReader<'_>, count: usize) -> Self {
        let has_tags = count > 0 && from.get(1) == 1;
        if count >= MEASURED_LIST_ENTRIES {
            return Self { position: from.skip_measured(), remaining: count, has_tags };
        }
        let list = Self { position: from.position, remaining: count, has_tags };
        (0..count).step_by(BLOCK).for_each(|first| list.skip_block(from, BLOCK.min(count - first)));
        list
    }

    fn skip_block(self, from: &mut BitReader<'_>, count: usize) {
        (0..=usize::from(self.has_tags)).for_each(|_| skip_block(from, count));
    }

    /// What remains of the list from each block on.
    pub fn blocks(self, record: &[u8]) -> impl Iterator<Item = Self> {
        let mut from = BitReader::new(record, self.position);
        (0..self.remaining).step_by(BLOCK).map(move |first| {
            let rest = Self { position: from.position, remaining: self.remaining - first, ..self };
            (0..8).for_each(|line| prefetch(record, from.position / 8 + 2048 + 64 * line));
            self.skip_block(&mut from, BLOCK.min(rest.remaining));
            rest
        })
    }

    /// Unpacks the next block into the start of both slices, and returns its length. Without tags, `tags` is left.
    #[inline]
    pub fn unpack_block(&mut self, record: &[u8], slots: &mut [u32], tags: &mut [u32]) -> usize {
        let count = self.remaining.min(BLOCK);
        let mut from = BitReader::new(record, self.position);
        from.prefetch(count);
        read_block(&mut from, &mut slots[..count]);
        if self.has_tags {
            read_block(&mut from, &mut tags[..count]);
        }
        (self.position, self.remaining) = (from.position, self.remaining - count);
        count
    }

    pub fn unpack_all(mut self, record: &[u8], slots: &mut Buffer<u32>, tags: &mut Buffer<u32>) -> Result<()> {
        slots.set_len(self.remaining)?;
        tags.clear();
        tags.resize(self.remaining, 0)?;
        for (slots, tags) in slots.chunks_mut(BLOCK).zip(tags.chunks_mut(BLOCK)) {
            self.unpack_block(record, slots, tags);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Budget;

    fn pack(slots: &[u32], tags: &[u32]) -> Buffer<u8> {
        let mut bytes = Buffer::new(&Budget::unlimited());
        let mut to = BitWriter::new(&mut bytes);
        EndList::write(&mut to, slots, tags).unwrap();
        to.aligned().unwrap();
        bytes
    }

    #[test]
    fn consecutive_slots_cost_a_few_bytes_a_block() {
        assert!(pack(&(1000..1000 + 40 * 256).collect::<Vec<_>>(), &[]).len() <= 40 * 3);
    }

    #[test]
    fn short_runs_of_slots_and_tags_cost_under_three_bits_an_entry() {
        let slots: Vec<u32> = (0..10_000).map(|at| at / 40 * 7919 % 22_000 + at % 40).collect();
        let tags: Vec<u32> = (0..10_000).map(|at| at / 40).collect();
        assert!(8 * pack(&slots, &tags).len() < 3 * slots.len());
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 1024, rng_seed: RngSeed::Fixed(4), ..Default::default() })]

        #[test]
        fn runs_read_back(runs in prop::collection::vec((any::<u32>(), 1u32..70), 1..60), narrowing in 0u32..32) {
            let slots: Vec<u32> = runs.iter().flat_map(|&(first, len)| (0..len).map(move |at| (first >> narrowing).wrapping_add(at))).collect();
            let tags: Vec<u32> = runs.iter().flat_map(|&(first, len)| (0..len).map(move |_| first)).collect();
            check_reads_back(&slots, &tags);
        }

        #[test]
        fn lists_read_back(noise in prop::collection::vec(any::<u32>(), 0..1400), width in 0u32..=32, base: u32, step in 0u32..2) {
            let small = |value: &u32| (u64::from(*value) >> (32 - width)) as u32;
            let tags: Vec<u32> = noise.iter().map(small).collect();
            let slots: Vec<u32> = tags.iter().zip(0..).map(|(tag, at)| base.wrapping_add(*tag).wrapping_add(at * step)).collect();
            check_reads_back(&slots, &tags);
        }
    }

    fn check_reads_back(slots: &[u32], tags: &[u32]) {
        let bytes = pack(slots, tags);
        let mut from = BitReader::new(&bytes, 0);
        let list = EndList::locate(&mut from, slots.len());
        assert_eq!(from.position.div_ceil(8), bytes.len());
        let budget = Budget::unlimited();
        let (mut read_slots, mut read_tags) = (Buffer::new(&budget), Buffer::new(&budget));
        list.unpack_all(&bytes, &mut read_slots, &mut read_tags).unwrap();
        assert_eq!((&read_slots[..], &read_tags[..]), (slots, tags));
    }
}

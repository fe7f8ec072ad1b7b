//! Lists of numbers, packed in blocks to the bits that each block needs.
//!
//! A block stores its least value, and each value's excess over that. It may first subtract each value's position,
//! which makes a run of consecutive slots free. A full block is laid out in eight interleaved lanes, so that it
//! packs and unpacks with vector shifts.

use multiversion::multiversion;
use wide::u32x8;
use zerocopy::IntoBytes;

use super::bits::{BitReader, BitWriter, width_of};
use crate::limits::{BLOCK, MEASURED_LIST_ENTRIES};
use crate::memory::Buffer;
use crate::{Result, prefetch};

const LANES: usize = 8;
type Row = [u32; LANES];
pub(super) type Block = [u32; BLOCK];

#[derive(Clone, Copy)]
pub(super) struct Shape {
    base: u32,
    /// 1 if each value's position was subtracted, else 0.
    pub step: u32,
    pub width: u32,
}

impl Shape {
    fn write(self, to: &mut BitWriter<'_>) -> Result<()> {
        let base_width = width_of(self.base.into());
        to.put_count(base_width as usize)?;
        to.put(self.base.into(), base_width)?;
        to.put_count(self.width as usize)?;
        to.put(self.step.into(), 1)
    }

    #[inline]
    fn read(from: &mut BitReader<'_>) -> Self {
        let base_width = from.get_count().min(32) as u32;
        Self { base: from.get(base_width) as u32, width: from.get_count().min(32) as u32, step: from.get(1) as u32 }
    }

    #[inline(always)]
    pub fn origin(self, position: usize) -> u32 {
        self.base.wrapping_add(self.step * position as u32)
    }

    /// For each row of a full block: the word and the bit at which it starts, and what its values count from.
    #[inline(always)]
    fn rows(self) -> impl Iterator<Item = (usize, u32, u32x8)> {
        let (first, stride) =
            (u32x8::new(std::array::from_fn(|lane| self.origin(lane))), u32x8::splat(self.step * LANES as u32));
        (0..).scan(first - stride, move |origins, row: u32| {
            *origins += stride;
            Some(((row * self.width / 32) as usize, row * self.width % 32, *origins))
        })
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn best_shape(values: &[u32]) -> Shape {
    let (mut plain, mut stepped) = ((u32::MAX, 0), (u32::MAX, 0));
    for (position, &value) in values.iter().enumerate() {
        let lowered = value.wrapping_sub(position as u32);
        plain = (plain.0.min(value), plain.1.max(value));
        stepped = (stepped.0.min(lowered), stepped.1.max(lowered));
    }
    let shape =
        |(least, most): (u32, u32), step: u32| Shape { base: least, step, width: width_of((most - least).into()) };
    // A base costs bits of its own, so it is stored only where it saves some.
    let candidates = [shape((0, plain.1), 0), shape(plain, 0), shape(stepped, 1)];
    let cost = |shape: &Shape| shape.width as usize * values.len() + width_of(shape.base.into()) as usize;
    candidates.into_iter().min_by_key(cost).expect("there are three")
}

/// Writes up to a block of values, and at least one.
pub(super) fn write_block(to: &mut BitWriter<'_>, values: &[u32]) -> Result<()> {
    let shape = best_shape(values);
    shape.write(to)?;
    match <&Block>::try_from(values) {
        _ if shape.width == 0 => Ok(()),
        Ok(block) => to.aligned()?.extend_from_slice(interleave(block, shape)[..shape.width as usize].as_bytes()),
        Err(_) => {
            (0..values.len()).try_for_each(|at| to.put(values[at].wrapping_sub(shape.origin(at)).into(), shape.width))
        }
    }
}

/// Fills `values`, which is as long as the block that was written.
#[inline]
pub(super) fn read_block(from: &mut BitReader<'_>, values: &mut [u32]) {
    let shape = Shape::read(from);
    match <&mut Block>::try_from(&mut *values) {
        _ if shape.width == 0 => fill_origins(shape, values),
        Ok(block) => separate(from.aligned(size_of::<Row>() * shape.width as usize), shape, block),
        Err(_) => {
            fill_origins(shape, values);
            from.add_fields(shape.width, values);
        }
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn fill_origins(shape: Shape, values: &mut [u32]) {
    match shape.step {
        0 => values.fill(shape.base),
        _ => values.iter_mut().enumerate().for_each(|(at, value)| *value = shape.base.wrapping_add(at as u32)),
    }
}

fn skip_block(from: &mut BitReader<'_>, count: usize) {
    let width = Shape::read(from).width as usize;
    if count == BLOCK && width > 0 {
        from.aligned(size_of::<Row>() * width);
    } else {
        from.position += count * width;
    }
}

fn interleave(block: &Block, shape: Shape) -> [Row; 32] {
    let mut words = [[0; LANES]; 32];
    let mut pending = u32x8::ZERO;
    for (values, (word, shift, origins)) in block.as_chunks::<LANES>().0.iter().zip(shape.rows()) {
        let values = u32x8::from(*values) - origins;
        pending |= values << shift;
        words[word] = pending.into();
        if shift + shape.width >= 32 {
            pending = values >> 1u32 >> (31 - shift);
        }
    }
    words
}

#[inline]
fn separate(bytes: &[u8], shape: Shape, block: &mut Block) {
    let words = bytes.as_chunks::<{ size_of::<Row>() }>().0;
    #[cfg(target_arch = "x86_64")]
    if super::avx2::separate(words, shape, block) {
        return;
    }
    separate_portably(words, shape, block);
}

fn separate_portably(words: &[[u8; size_of::<Row>()]], shape: Shape, block: &mut Block) {
    let Some(last) = words.len().checked_sub(1) else { return };
    let load = |word: usize| u32x8::new(zerocopy::transmute!(words[word.min(last)]));
    let mask = u32x8::splat(u32::MAX >> (32 - shape.width));
    for (values, (word, shift, origins)) in block.as_chunks_mut::<LANES>().0.iter_mut().zip(shape.rows()) {
        *values = (origins + ((load(word) >> shift | load(word + 1) << 1u32 << (31 - shift)) & mask)).into();
    }
}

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
        // The solver's own random accesses keep the hardware from noticing that the record is read in order.
        (0..count / 16).for_each(|line| prefetch(record, self.position / 8 + 1024 + 64 * line));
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
    fn the_portable_loop_unpacks_every_width() {
        for width in 1..=32 {
            let shape = Shape { base: 77, step: width % 2, width };
            let excess = |at: usize| (at as u32).wrapping_mul(0x9E37_79B1) >> (32 - width);
            let (block, mut unpacked): (Block, _) =
                (std::array::from_fn(|at| shape.origin(at).wrapping_add(excess(at))), [0; BLOCK]);
            let words = interleave(&block, shape);
            separate_portably(words[..width as usize].as_bytes().as_chunks().0, shape, &mut unpacked);
            assert_eq!(unpacked, block);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 1024, rng_seed: RngSeed::Fixed(4), ..Default::default() })]

        #[test]
        fn lists_read_back(noise in prop::collection::vec(any::<u32>(), 0..1400), width in 0u32..=32, base: u32, step in 0u32..2) {
            let small = |value: &u32| (u64::from(*value) >> (32 - width)) as u32;
            let tags: Vec<u32> = noise.iter().map(small).collect();
            let slots: Vec<u32> = tags.iter().zip(0..).map(|(tag, at)| base.wrapping_add(*tag).wrapping_add(at * step)).collect();
            let bytes = pack(&slots, &tags);
            let mut from = BitReader::new(&bytes, 0);
            let list = EndList::locate(&mut from, slots.len());
            prop_assert_eq!(from.position.div_ceil(8), bytes.len());
            let budget = Budget::unlimited();
            let (mut read_slots, mut read_tags) = (Buffer::new(&budget), Buffer::new(&budget));
            list.unpack_all(&bytes, &mut read_slots, &mut read_tags).unwrap();
            prop_assert_eq!((&read_slots[..], &read_tags[..]), (&slots[..], &tags[..]));
        }
    }
}

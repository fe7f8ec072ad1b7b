//! Up to a block of numbers, packed to the bits that they need.
//!
//! A block stores its least value, and each value's excess over that. It may first subtract each value's position,
//! which makes a run of consecutive slots free. A full block is [interleaved](crate::interleaved).
//! A block that is a few such runs, or runs of one value, stores only where each starts and what it counts from.

use multiversion::multiversion;
use zerocopy::{FromZeros, IntoBytes};

use super::bits::{BitReader, BitWriter, width_of};
use crate::Result;
use crate::interleaved::{Packing, Words, pack, unpack};
use crate::limits::BLOCK;

pub(super) type Block = [u32; BLOCK];

/// In place of a width, for a block that is stored as runs. Its base is then their number.
const RUNS: u32 = 33;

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
        Self {
            base: from.get(base_width) as u32,
            width: from.get_count().min(RUNS as usize) as u32,
            step: from.get(1) as u32,
        }
    }

    /// For the lists within a block of runs, which are never runs themselves.
    fn read_plain(from: &mut BitReader<'_>) -> Self {
        let shape = Self::read(from);
        Self { width: shape.width.min(32), ..shape }
    }

    #[inline(always)]
    pub fn origin(self, position: usize) -> u32 {
        self.base.wrapping_add(self.step * position as u32)
    }

    #[inline(always)]
    fn apply_origins(self, block: &mut Block, apply: impl Fn(u32, u32) -> u32) {
        let mut origin = self.base;
        for value in block {
            (*value, origin) = (apply(*value, origin), origin.wrapping_add(self.step));
        }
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

/// The number of runs if each value in one is `step` more than the last.
#[multiversion(targets("x86_64+avx2"))]
fn count_runs(values: &[u32], step: u32) -> u32 {
    values.iter().zip(&values[1..]).fold(1, |runs, (last, &next)| runs + u32::from(last.wrapping_add(step) != next))
}

/// Writes up to a block of values, and at least one.
pub(super) fn write_block(to: &mut BitWriter<'_>, values: &[u32]) -> Result<()> {
    let shape = best_shape(values);
    // Runs unpack more slowly, so they must save half of the bits. Their two lists have shapes of their own.
    let most_runs = (values.len() as u32 * shape.width / 2).saturating_sub(64) / (shape.width + 9);
    let mut runs =
        (0..2).filter(|_| most_runs > 1).map(|step| Shape { base: count_runs(values, step), step, width: RUNS });
    match runs.find(|runs| runs.base <= most_runs) {
        Some(runs) => write_runs(to, runs, values),
        None => write_plain(to, shape, values),
    }
}

fn write_runs(to: &mut BitWriter<'_>, shape: Shape, values: &[u32]) -> Result<()> {
    let (mut ends, mut firsts, mut count) = ([0; BLOCK / 2], [0; BLOCK / 2], 0);
    let mut end = 0;
    for run in values.chunk_by(|last, &next| last.wrapping_add(shape.step) == next) {
        end += run.len() as u32;
        (ends[count], firsts[count], count) = (end, run[0], count + 1);
    }
    shape.write(to)?;
    [&ends[..count], &firsts[..count]].into_iter().try_for_each(|list| write_plain(to, best_shape(list), list))
}

fn write_plain(to: &mut BitWriter<'_>, shape: Shape, values: &[u32]) -> Result<()> {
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
    match Shape::read(from) {
        shape @ Shape { width: RUNS, .. } => read_runs(from, shape, values),
        shape => read_plain(from, shape, values),
    }
}

fn read_runs(from: &mut BitReader<'_>, shape: Shape, values: &mut [u32]) {
    let (mut lists, count) = ([[0; BLOCK / 2]; 2], run_count(shape));
    for list in &mut lists {
        let shape = Shape::read_plain(from);
        read_plain(from, shape, &mut list[..count]);
    }
    fill_runs(&lists[0][..count], &lists[1], shape.step, values);
}

/// Each run is written in whole strides, and the next overwrites the excess. Most then take one, whatever their length.
#[multiversion(targets("x86_64+avx2"))]
fn fill_runs(ends: &[u32], bases: &[u32], step: u32, values: &mut [u32]) {
    const STRIDE: usize = 32;
    let offsets: [u32; STRIDE] = std::array::from_fn(|at| step * at as u32);
    let (mut room, mut start) = ([0; BLOCK + STRIDE], 0);
    for (&end, &base) in ends.iter().zip(bases) {
        let (end, mut base) = (BLOCK.min(end as usize), base);
        while start < end {
            room[start..][..STRIDE].iter_mut().zip(offsets).for_each(|(value, at)| *value = base.wrapping_add(at));
            (start, base) = (start + STRIDE, base.wrapping_add(step * STRIDE as u32));
        }
        start = end;
    }
    values.copy_from_slice(&room[..values.len()]);
}

fn run_count(shape: Shape) -> usize {
    (shape.base as usize).min(BLOCK / 2)
}

#[inline]
fn read_plain(from: &mut BitReader<'_>, shape: Shape, values: &mut [u32]) {
    match <&mut Block>::try_from(&mut *values) {
        _ if shape.width == 0 => fill_origins(shape, values),
        Ok(block) => separate(from.aligned(size_of::<Words>() * shape.width as usize), shape, block),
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

pub(super) fn skip_block(from: &mut BitReader<'_>, count: usize) {
    let shape = Shape::read(from);
    let width = shape.width as usize;
    if shape.width == RUNS {
        for _ in 0..2 {
            let width = Shape::read_plain(from).width as usize;
            from.position += width * run_count(shape);
        }
    } else if count == BLOCK && width > 0 {
        from.aligned(size_of::<Words>() * width);
    } else {
        from.position += count * width;
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn interleave(block: &Block, shape: Shape) -> Packing {
    let (mut excess, mut words) = (*block, Packing::new_zeroed());
    shape.apply_origins(&mut excess, u32::wrapping_sub);
    for (number, &octet) in excess.as_chunks().0.iter().enumerate() {
        pack(&mut words, shape.width as usize, number, octet);
    }
    words
}

#[inline]
fn separate(bytes: &[u8], shape: Shape, block: &mut Block) {
    let words = bytes.as_chunks().0;
    #[cfg(target_arch = "x86_64")]
    if super::avx2::separate(words, shape, block) {
        return;
    }
    separate_portably(words, shape, block);
}

fn separate_portably(words: &[Words], shape: Shape, block: &mut Block) {
    // The reader has overrun.
    if words.is_empty() {
        return;
    }
    for (number, octet) in block.as_chunks_mut().0.iter_mut().enumerate() {
        *octet = unpack(words, shape.width as usize, number);
    }
    shape.apply_origins(block, u32::wrapping_add);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::{Budget, Buffer};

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
        #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(6), ..Default::default() })]

        #[test]
        fn any_bits_are_read_as_far_as_they_are_skipped(noise: Vec<u8>, runs in 0u32..300, step in 0u32..2, count in 1..=BLOCK) {
            let mut bytes = Buffer::new(&Budget::unlimited());
            let mut to = BitWriter::new(&mut bytes);
            Shape { base: runs, step, width: RUNS }.write(&mut to).unwrap();
            noise.iter().for_each(|&byte| to.put(byte.into(), 8).unwrap());
            to.aligned().unwrap();
            let (mut reading, mut skipping) = (BitReader::new(&bytes, 0), BitReader::new(&bytes, 0));
            read_block(&mut reading, &mut [0; BLOCK][..count]);
            skip_block(&mut skipping, count);
            prop_assert_eq!(reading.position, skipping.position);
        }
    }
}

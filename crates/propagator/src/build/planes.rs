//! The lens's maps for many short keys at once. A *plane* has one byte of each of some rows, so that one shuffle looks up a
//! nibble of 32 keys. It gives the same bits as the lookups of one key at a time.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::key::{KeyMaps, MAPS};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::avx2::Shuffles;
use super::by_byte::Unions;
use super::classes::{COORDINATES, COSET, LAST_MASK, MASK};
use super::lens::Lens;
use super::seen::Seen;
use super::terms::Bin;
use crate::limits::BATCH;

/// The rows of a plane. A table then serves four vectors.
pub const ROWS: usize = 128;
const _: () = assert!(BATCH.is_multiple_of(ROWS));

pub type Plane = [u8; ROWS];

/// The low nibbles of a plane, and the high ones.
pub type Nibbles = [Plane; 2];

/// After the maps of a key: that from its mask to its free coordinates.
const FREE: usize = MAPS;

/// What one byte adds to one byte of an image, by its low nibble and by its high one.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Step {
    pub tables: [[u8; 16]; 2],
    pub byte: u32,
}

pub struct Planes {
    shuffles: Shuffles,
    words: usize,
    /// Only those that add anything, and where they end for each byte of each map.
    steps: Buffer<Step>,
    ends: [usize; 8 * (FREE + 1) + 1],
    /// The gates that can make a pair.
    pairing: [u8; 8],
    unpacked: Buffer<[u64; ROWS]>,
    nibbles: Buffer<[Nibbles; 8]>,
}

impl Planes {
    /// If the processor can.
    pub fn new(budget: &Budget, words: usize) -> Option<Self> {
        let (steps, unpacked, nibbles) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Shuffles::detect().map(|shuffles| Self {
            shuffles,
            words,
            steps,
            ends: [0; _],
            pairing: [0; 8],
            unpacked,
            nibbles,
        })
    }

    /// Without `free`, all coordinates are.
    pub fn move_to(&mut self, maps: &KeyMaps, free: Option<&Unions>, pairing: u64) -> Result<()> {
        self.pairing = pairing.to_le_bytes();
        self.unpacked.set_len(self.words)?;
        self.nibbles.set_len(self.words)?;
        self.steps.clear();
        for map in 0..=FREE {
            let bytes = match (map, free) {
                (COORDINATES | FREE, None) => 0,
                (FREE, _) => 8,
                _ => 8 * self.words,
            };
            let image = |bit: usize, nibble: u64| match free.filter(|_| map == FREE) {
                Some(free) => free.lookup()(nibble << bit & pairing),
                None => maps.of_nibble(bit / 4, nibble as usize)[map],
            };
            let images = Vec::from_iter(
                (0..2 * bytes).map(|place| std::array::from_fn::<_, 16, _>(|nibble| image(4 * place, nibble as u64))),
            );
            for part in 0..8 {
                for (images, byte) in images.as_chunks::<2>().0.iter().zip(0..) {
                    let tables = images.map(|images| images.map(|image| (image >> (8 * part)) as u8));
                    if tables != [[0; 16]; 2] {
                        self.steps.push(Step { tables, byte })?;
                    }
                }
                self.ends[8 * map + part + 1] = self.steps.len();
            }
        }
        Ok(())
    }

    /// About how many instructions a row takes.
    pub fn cost(&self) -> usize {
        9 * self.words + self.steps.len() / 7
    }

    /// Looks at the rows that are listed.
    #[inline(always)]
    pub fn look(&mut self, bin: &Bin, key_at: usize, lens: &Lens, seen: &mut Seen) {
        for first in (0..seen.len.min(BATCH)).step_by(ROWS) {
            let (unpacked, rows) = (&mut self.unpacked[..], &seen.rows[first..seen.len.min(first + ROWS)]);
            self.shuffles.unpack(&bin.bytes[key_at..], bin.row_bytes, rows, unpacked);
            unpacked
                .iter()
                .zip(self.nibbles.iter_mut())
                .for_each(|(words, bytes)| self.shuffles.transpose(words, bytes));
            self.look_at_planes(lens, seen, first);
        }
    }

    #[inline(always)]
    fn look_at_planes(&self, lens: &Lens, seen: &mut Seen, first: usize) {
        let (all_steps, key) = (&self.steps[..], self.nibbles.as_flattened());
        let steps = |map: usize, part: usize| &all_steps[self.ends[8 * map + part]..self.ends[8 * map + part + 1]];
        let (mut planes, mut mask, mut acted) = ([[0; ROWS]; 8], [[[0; ROWS]; 2]; 8], [0; ROWS]);
        for (part, plane) in planes.iter_mut().enumerate() {
            *plane = self.shuffles.join::<false>(steps(LAST_MASK, part), key);
        }
        lens.cosines.of_planes(&planes, rows_from(&mut seen.factors, first));
        if lens.threshold.counts_leaks {
            lens.leak_shares.of_planes(&planes, rows_from(&mut seen.leak_shares, first));
        }

        for part in (0..8).filter(|&part| self.pairing[part] != 0) {
            let plane = self.shuffles.join::<false>(steps(MASK, part), key);
            for row in 0..ROWS {
                acted[row] |= plane[row] & self.pairing[part];
                (mask[part][0][row], mask[part][1][row]) = (plane[row] % 16, plane[row] / 16);
            }
        }
        rows_from(&mut seen.masks, first).iter_mut().zip(acted).for_each(|(mask, acted)| *mask = acted.into());

        for (word, hashed) in seen.hashed.iter_mut().enumerate() {
            for (byte, plane) in planes[..4].iter_mut().enumerate() {
                *plane = match (4 * word + byte).checked_sub(4) {
                    None => self.shuffles.join::<false>(steps(COSET, byte), key),
                    Some(part) => {
                        let mut fixed = self.shuffles.join::<false>(steps(COORDINATES, part), key);
                        let free = self.shuffles.join::<true>(steps(FREE, part), &mask);
                        (0..ROWS).for_each(|row| fixed[row] &= !free[row]);
                        fixed
                    }
                };
            }
            for (row, hashed) in rows_from(hashed, first).iter_mut().enumerate() {
                *hashed = (0..4).fold(0, |word, byte| word | u32::from(planes[byte][row]) << (8 * byte));
            }
        }
    }
}

#[inline(always)]
fn rows_from<T>(all: &mut [T; BATCH], first: usize) -> &mut [T; ROWS] {
    all[first..].first_chunk_mut().expect("a batch is whole planes")
}

#[cfg(test)]
mod tests {
    use hashferry_packed::bits::mix;
    use hashferry_packed::key::flip;

    use super::super::first_order::FirstOrder;
    use super::super::reach::Reach;
    use super::super::rotations::Rotations;
    use super::super::terms::Terms;
    use super::super::threshold::Threshold;
    use super::*;
    use crate::window::Window;
    use crate::{Angle, CircuitWriter, Gate};

    /// Gates shift even bits and test odd ones, or the other way round. Some have the angle 0, and can make no pair.
    fn rotations(words: usize, gates: u64, most_bits: u64, seed: u64) -> Rotations {
        let (mut writer, bits) = (CircuitWriter::new(words, 0), 64 * words as u32);
        writer.term(&Vec::from_iter(0..bits), 1.0).unwrap();
        for seed in (0..gates).map(|gate| mix(seed ^ mix(gate))) {
            let some = |side: u64| {
                let drawn = (0..=seed % most_bits)
                    .map(|bit| (mix(seed + 99 * bit + side) & !1 | (seed >> 9 ^ side) & 1) as u32 % bits);
                Vec::from_iter(std::collections::BTreeSet::from_iter(drawn))
            };
            writer.gate(&Gate { shift: some(0), test: some(1), angle: Angle::Fixed((seed % 7) as f64) }).unwrap();
        }
        let window = Window::load(&writer.finish(), 0..gates as usize).unwrap();
        Rotations::new(window, &(&[] as &[f64]).into(), Threshold::new(Some(1e-6)))
    }

    #[test]
    fn planes_show_the_bits_that_single_lookups_do() {
        let budget = Budget::unlimited();
        for (seed, words) in (1..=60).zip([1, 2, 3, 4, 5, 8].into_iter().cycle()) {
            let Some(mut planes) = Planes::new(&budget, words) else { return };
            let [last, next] = [seed, !seed].map(|seed| rotations(words, 1 + mix(seed) % 64, 1 + seed % 5, seed));
            let (mut lens, mut terms) = (Lens::new(&budget, words).unwrap(), Terms::new(&budget, words, false));
            lens.move_to(&last, next, Reach::FULL, seed as usize, Threshold::new(Some(1e-6))).unwrap();
            lens.show(&mut planes).unwrap();
            for term in 0..3000 {
                let mut key = vec![0; words];
                flip(
                    &mut key,
                    &Vec::from_iter((0..term % 23).map(|bit| mix(term << 8 | bit) as u32 % (64 * words as u32))),
                );
                terms.push(&key, 1.0, FirstOrder::default(), 0).unwrap();
            }
            for bin in &terms.bins {
                let [mut singly, mut together] = [Seen::EMPTY, Seen::EMPTY];
                [&mut singly, &mut together]
                    .into_iter()
                    .for_each(|seen| seen.list(bin, 0..bin.rows.min(BATCH), 0, |_| true));
                lens.look(&terms, bin, &mut singly);
                planes.look(bin, terms.key_at, &lens, &mut together);
                lens.classes.hash(&mut together);
                let shown =
                    |seen: &Seen, row: usize| (seen.factors[row].to_bits(), seen.masks[row] != 0, seen.classes[row]);
                (0..singly.len).for_each(|row| assert_eq!(shown(&singly, row), shown(&together, row), "seed {seed}"));
            }
        }
    }
}

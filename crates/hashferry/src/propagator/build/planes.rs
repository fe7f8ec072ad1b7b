//! The lens's maps for many short keys at once. A *plane* has one byte of each of some rows, so that one shuffle looks up a
//! nibble of 32 keys. It gives the same bits as the lookups of one key at a time.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::avx2::Shuffles;
use super::by_byte::{Cosines, Unions};
use super::classes::{COORDINATES, COSET, LAST_MASK, MASK};
use super::seen::Seen;
use super::terms::Bin;
use crate::propagator::data::key::{KeyMaps, MAPS};
use crate::propagator::limits::BATCH;
use crate::{Budget, Buffer, Result};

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
    pub fn look(&mut self, bin: &Bin, key_at: usize, cosines: &Cosines, seen: &mut Seen) {
        for first in (0..seen.len.min(BATCH)).step_by(ROWS) {
            let (unpacked, rows) = (&mut self.unpacked[..], &seen.rows[first..seen.len.min(first + ROWS)]);
            self.shuffles.unpack(&bin.bytes[key_at..], bin.row_bytes, rows, unpacked);
            unpacked
                .iter()
                .zip(self.nibbles.iter_mut())
                .for_each(|(words, bytes)| self.shuffles.transpose(words, bytes));
            self.look_at_planes(cosines, seen, first);
        }
    }

    #[inline(always)]
    fn look_at_planes(&self, cosines: &Cosines, seen: &mut Seen, first: usize) {
        let (all_steps, key) = (&self.steps[..], self.nibbles.as_flattened());
        let steps = |map: usize, part: usize| &all_steps[self.ends[8 * map + part]..self.ends[8 * map + part + 1]];
        let (mut planes, mut mask, mut acted) = ([[0; ROWS]; 8], [[[0; ROWS]; 2]; 8], [0; ROWS]);
        for (part, plane) in planes.iter_mut().enumerate() {
            *plane = self.shuffles.join::<false>(steps(LAST_MASK, part), key);
        }
        cosines.of_planes(&planes, rows_from(&mut seen.factors, first));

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

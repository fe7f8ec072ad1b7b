//! The maps of many short keys at once, with AVX2. A *plane* has one byte of each of some rows, so that one shuffle looks up a
//! nibble of 32 keys. It gives the same bits as the lookups of one key at a time.

use hashferry_core::{Budget, Buffer, Prediction, Result};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::avx2::Shuffles;
use super::{BATCH, Columns};
use crate::key::{KeyMaps, MAPS};

/// The rows of a plane. A table then serves four vectors.
pub const ROWS: usize = 128;
const _: () = assert!(BATCH.is_multiple_of(ROWS));

pub type Plane = [u8; ROWS];

/// The low nibbles of a plane, and the high ones.
pub type Nibbles = [Plane; 2];

/// What one byte adds to one byte of an image, by its low nibble and by its high one.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Step {
    pub tables: [[u8; 16]; 2],
    pub byte: u32,
}

/// The tables by which AVX2's shuffles look up a nibble of 32 short keys at once.
pub struct Planes {
    shuffles: Shuffles,
    words: usize,
    /// Only those that add anything, and where they end for each byte of each map.
    steps: Buffer<Step>,
    ends: [usize; 8 * MAPS + 1],
    unpacked: Buffer<[u64; ROWS]>,
    nibbles: Buffer<[Nibbles; 8]>,
}

impl Planes {
    /// If the processor can.
    pub fn new(budget: &Budget, words: usize) -> Option<Self> {
        let (steps, unpacked, nibbles) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Shuffles::detect().map(|shuffles| Self { shuffles, words, steps, ends: [0; _], unpacked, nibbles })
    }

    /// What the tables of these maps take, whether or not the processor can use them.
    pub fn bytes(maps: &KeyMaps, words: usize) -> u64 {
        let steps_of_byte = |byte: usize| {
            let of_bits = (0..8).map(|bit| maps.of_nibble(2 * byte + bit / 4, 1 << (bit % 4)));
            let all = of_bits.fold([0u64; MAPS], |all, images| std::array::from_fn(|map| all[map] | images[map]));
            all.as_bytes().iter().filter(|&&part| part != 0).count()
        };
        let steps: usize = (0..8 * words).map(steps_of_byte).sum();
        let rows_bytes = words * (size_of::<[u64; ROWS]>() + size_of::<[Nibbles; 8]>());
        (steps * size_of::<Step>() + rows_bytes) as u64 + Prediction::page_ends_bytes(3)
    }

    /// Makes the tables of other maps.
    pub fn move_to(&mut self, maps: &KeyMaps) -> Result<()> {
        self.unpacked.set_len(self.words)?;
        self.nibbles.set_len(self.words)?;
        self.steps.clear();
        for map in 0..MAPS {
            let of_place = |place| std::array::from_fn::<_, 16, _>(|nibble| maps.of_nibble(place, nibble)[map]);
            let images = Vec::from_iter((0..16 * self.words).map(of_place));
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

    /// About how many instructions so many keys take.
    #[inline]
    pub fn cost(&self, keys: usize) -> usize {
        (9 * self.words + self.steps.len() / 7) * keys.next_multiple_of(ROWS)
    }

    /// Sets the images of the keys at up to a batch of places.
    pub fn map(&mut self, bytes: &[u8], places: &[usize], images: &mut Columns) {
        map(self, bytes, places, images);
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn map(planes: &mut Planes, bytes: &[u8], places: &[usize], images: &mut Columns) {
    let (Planes { shuffles, steps, ends, unpacked, nibbles, .. }, mut parts) = (planes, [[0; ROWS]; 8]);
    for (number, places) in places.chunks(ROWS).enumerate() {
        shuffles.unpack(bytes, places, unpacked);
        unpacked.iter().zip(nibbles.iter_mut()).for_each(|(words, bytes)| shuffles.transpose(words, bytes));
        for (images, first) in images.0.iter_mut().zip((0..).step_by(8)) {
            let images = &mut images.as_chunks_mut().0[number];
            if ends[first] == ends[first + 8] {
                *images = [0; ROWS];
                continue;
            }
            for (plane, part) in parts.iter_mut().zip(first..) {
                *plane = shuffles.sum(&steps[ends[part]..ends[part + 1]], nibbles.as_flattened());
            }
            shuffles.join(&parts, images);
        }
    }
}

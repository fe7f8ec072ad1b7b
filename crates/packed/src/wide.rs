//! Linear maps of keys that are too wide for tables. A table for every word would lie whole on every rank.
//!
//! A map is the sum of a random part, which is worked out bit by bit, and of the columns of the few words that it was given.

use hashferry_core::{Budget, Buffer, Result};

use super::bits::{mix, set_bits};
use super::key::{Images, MAPS};

/// A random image for every bit of a key.
#[derive(Clone, Copy)]
pub struct Draw {
    /// Chooses the images.
    pub seed: u64,
    /// The number of a key's first bit.
    pub origin: u64,
    /// An image is `width` bits of a random word, from bit `shift` on.
    pub shift: u32,
    /// The bits of an image.
    pub width: u32,
}

impl Draw {
    /// The image of the key with these bits.
    #[inline(always)]
    pub fn of_bits(self, bits: impl Iterator<Item = usize>) -> u64 {
        bits.fold(0, |sum, bit| sum ^ mix(self.seed ^ (self.origin + bit as u64))) >> self.shift
            & u64::MAX >> (u64::BITS - self.width)
    }
}

/// As many maps as are looked up together.
pub struct WideMaps {
    draws: [Option<Draw>; MAPS],
    /// For each word and map, the place of its columns plus 1, or 0 if it has none.
    places: Buffer<[u32; MAPS]>,
    columns: [Buffer<[u64; 64]>; MAPS],
}

impl WideMaps {
    /// Maps every key of so many words to 0.
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        let columns = [(); MAPS].map(|()| Buffer::new(budget));
        Ok(Self { draws: [None; MAPS], places: Buffer::zeroed(budget, words)?, columns })
    }

    /// Leaves a map with only this random part.
    pub fn reset(&mut self, map: usize, draw: Option<Draw>) {
        self.draws[map] = draw;
        self.places.iter_mut().for_each(|places| places[map] = 0);
        self.columns[map].clear();
    }

    /// Adds to one map the image of a bit.
    pub fn add(&mut self, map: usize, bit: usize, image: u64) -> Result<()> {
        let (place, columns) = (&mut self.places[bit / 64][map], &mut self.columns[map]);
        if *place == 0 {
            columns.push([0; 64])?;
            *place = columns.len() as u32;
        }
        columns[*place as usize - 1][bit % 64] ^= image;
        Ok(())
    }

    /// The images of the key that has only this word.
    #[inline(always)]
    pub fn of_word(&self, word: usize, bits: u64) -> Images {
        let (mut images, places) = ([0; MAPS], self.places[word]);
        for map in 0..MAPS {
            if let Some(draw) = self.draws[map] {
                images[map] = draw.of_bits(set_bits(bits).map(|bit| 64 * word + bit));
            }
            if let Some(columns) = self.columns[map].get((places[map] as usize).wrapping_sub(1)) {
                images[map] = set_bits(bits).fold(images[map], |sum, bit| sum ^ columns[bit]);
            }
        }
        images
    }
}

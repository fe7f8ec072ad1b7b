//! From keys to words, by a map that is linear over GF(2).
//!
//! Each nibble of a key has a table for each byte of the image. Those fit a byte shuffle, which looks up 32 terms.

use std::borrow::Borrow;

use hashferry::LinearHash;

use super::{LANES, Lanes, half, lanes};

/// What one nibble of a key adds to one half of the image.
pub(super) struct Step {
    /// Which of the eight in a half of a word.
    pub nibble: u8,
    /// A table for each byte, lowest first.
    pub planes: [[u8; 16]; 4],
}

impl Step {
    /// From the images of the nibble's four bits.
    fn new(nibble: u8, images: [u32; 4]) -> Self {
        let has_bit = |bit: usize| u128::from_le_bytes(std::array::from_fn(|index| (index >> bit & 1) as u8));
        let plane = |byte: usize| {
            (0..4).fold(0, |plane, bit| plane ^ (has_bit(bit) * u128::from(images[bit].to_le_bytes()[byte])))
        };
        Self { nibble, planes: std::array::from_fn(|byte| plane(byte).to_le_bytes()) }
    }

    #[inline(always)]
    fn entry(&self, index: usize) -> u64 {
        u32::from_le_bytes(std::array::from_fn(|byte| self.planes[byte][index])).into()
    }

    #[inline(always)]
    fn index(&self, half: u32) -> usize {
        (half >> (4 * self.nibble) & 15) as usize
    }
}

/// What one half of a word of a key adds to the low and the high half of the image.
pub(super) type Steps = [Vec<Step>; 2];

/// It reads only the nibbles of a key that matter to it, so local gates cost the same on a lattice of any size, and
/// gates along one axis read only the other axis's bits.
#[derive(Default)]
pub struct LinearMap(Vec<(usize, Steps)>);

impl LinearMap {
    /// From some bits of a key, ascending, each with its image.
    pub fn new(columns: &[(u32, u64)]) -> Self {
        let step = |columns: &[(u32, u64)], shift: u32| {
            let mut images = [0; 4];
            columns.iter().for_each(|&(bit, image)| images[bit as usize % 4] = (image >> shift) as u32);
            (images != [0; 4]).then(|| Step::new((columns[0].0 % 32 / 4) as u8, images))
        };
        let half = |columns: &[(u32, u64)]| {
            let nibbles = || columns.chunk_by(|a, b| a.0 / 4 == b.0 / 4);
            (columns[0].0 as usize / 32, [0, 32].map(|shift| nibbles().filter_map(|at| step(at, shift)).collect()))
        };
        Self(columns.chunk_by(|a, b| a.0 / 32 == b.0 / 32).map(half).collect())
    }

    /// The same map as a hash, for many keys at once.
    pub fn of_hash(hash: &LinearHash) -> Self {
        Self::new(&(0..).zip(hash.columns().iter().map(|&column| column.into())).collect::<Vec<_>>())
    }

    /// The image of one key.
    pub fn of_key(&self, key: &[u64]) -> u64 {
        self.0.iter().fold(0, |image, (at, steps)| {
            let part =
                |steps: &[Step]| steps.iter().fold(0, |part, step| part ^ step.entry(step.index(half(key, *at))));
            image ^ part(&steps[0]) ^ part(&steps[1]) << 32
        })
    }

    /// The halves of a key that it reads.
    pub fn halves(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|(half, _)| *half)
    }

    /// The images of a block of keys. `halves_at` gives one half of every key.
    #[inline(always)]
    pub fn of<H: Borrow<Lanes<u32>>>(&self, halves_at: impl Fn(usize) -> H) -> Lanes<u64> {
        let mut images = [0; LANES];
        let has_avx2 = has_avx2();
        for (half, steps) in &self.0 {
            let halves = halves_at(*half);
            match has_avx2 {
                // SAFETY: the processor has the feature.
                #[cfg(target_arch = "x86_64")]
                true => unsafe { super::avx2::xor_into_planes(steps, halves.borrow(), &mut images) },
                _ => xor_into_words(steps, halves.borrow(), &mut images),
            }
        }
        #[cfg(target_arch = "x86_64")]
        if has_avx2 {
            // SAFETY: the processor has the feature.
            return unsafe { super::avx2::words_of_planes(&images) };
        }
        images
    }

    /// The images of the keys that a block of records, of `stride` words each, start with.
    #[inline(always)]
    pub fn of_records(&self, records: &[u64], stride: usize) -> Lanes<u64> {
        self.of(|at| lanes(records.chunks_exact(stride).map(|record| half(record, at))))
    }
}

#[inline(always)]
fn has_avx2() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[inline(never)]
fn xor_into_words(steps: &Steps, halves: &Lanes<u32>, images: &mut Lanes<u64>) {
    for (steps, shift) in steps.iter().zip([0, 32]) {
        for step in steps {
            let table: [u64; 16] = std::array::from_fn(|index| step.entry(index) << shift);
            images.iter_mut().zip(halves).for_each(|(image, &half)| *image ^= table[step.index(half)]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_version_gives_the_xor_of_the_columns(
            keys in vec(any::<u64>(), 3 * LANES),
            columns in btree_map(0..192u32, prop_oneof![any::<u64>(), (0..64).prop_map(|bit| 1u64 << bit)], 0..192),
        ) {
            let columns: Vec<_> = columns.into_iter().collect();
            let image = |key: &[u64]| {
                let set = columns.iter().filter(|(bit, _)| key[*bit as usize / 64] >> (bit % 64) & 1 != 0);
                set.fold(0, |image, column| image ^ column.1)
            };
            let (map, expected) = (LinearMap::new(&columns), lanes(keys.chunks(3).map(image)));
            prop_assert_eq!(map.of_records(&keys, 3), expected);
            prop_assert_eq!(lanes(keys.chunks(3).map(|key| map.of_key(key))), expected);
            let mut portable = [0; LANES];
            for (at, steps) in &map.0 {
                xor_into_words(steps, &lanes(keys.chunks(3).map(|key| half(key, *at))), &mut portable);
            }
            prop_assert_eq!(portable, expected);
        }
    }
}

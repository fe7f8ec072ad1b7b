//! Table lookups by nibble for a block of terms at once: the workload's only hand-written vector code.
//!
//! A table of 16 words fills two AVX-512 registers, so one instruction looks up eight terms. Both versions do the same
//! operations in the same order for each term, so they give the same bits.
#![allow(unsafe_code)]

use std::borrow::Borrow;

use hashferry::LinearHash;

use super::limits::LANES;

/// One value for each term of a block.
pub type Lanes<T> = [T; LANES];

/// Fills lanes from the front, and the rest with zeros.
#[inline(always)]
pub fn lanes<T: Copy + Default>(items: impl Iterator<Item = T>) -> Lanes<T> {
    let mut lanes = [T::default(); LANES];
    lanes.iter_mut().zip(items).for_each(|(lane, item)| *lane = item);
    lanes
}

/// A table, and the four bits of a word that index it.
#[derive(Clone, Copy)]
pub struct Nibble<T> {
    shift: u32,
    table: [T; 16],
}

impl<T: Copy> Nibble<T> {
    /// Each entry is `empty`, joined with the word's bits that are set in its index.
    pub fn new(shift: u32, empty: T, join: impl Fn(T, usize) -> T) -> Self {
        let mut table = [empty; 16];
        for index in 1..16usize {
            table[index] = join(table[index & (index - 1)], (shift + index.trailing_zeros()) as usize);
        }
        Self { shift, table }
    }

    /// Whether its index has any of these bits.
    #[inline(always)]
    pub fn reads(&self, bits: u64) -> bool {
        bits >> self.shift & 15 != 0
    }

    /// The entry for one word.
    #[inline(always)]
    fn of(&self, word: u64) -> T {
        self.table[(word >> self.shift & 15) as usize]
    }
}

/// A map from keys to words that is linear over GF(2).
///
/// It reads only the halves of a key's words that matter to it, so local gates cost the same on a lattice of any
/// size, and gates along one axis read only the other axis's bits.
#[derive(Default)]
pub struct LinearMap(Vec<(usize, Vec<Nibble<u64>>)>);

impl LinearMap {
    /// From some bits of a key, ascending, each with its image.
    pub fn new(columns: &[(u32, u64)]) -> Self {
        let nibble = |columns: &[(u32, u64)]| {
            let mut images = [0; 4];
            columns.iter().for_each(|&(bit, image)| images[bit as usize % 4] = image);
            Nibble::new(columns[0].0 % 32 / 4 * 4, 0, |image, bit| image ^ images[bit % 4])
        };
        let half = |columns: &[(u32, u64)]| {
            (columns[0].0 as usize / 32, columns.chunk_by(|a, b| a.0 / 4 == b.0 / 4).map(nibble).collect())
        };
        Self(columns.chunk_by(|a, b| a.0 / 32 == b.0 / 32).map(half).collect())
    }

    /// The same map as a hash, for many keys at once.
    pub fn of_hash(hash: &LinearHash) -> Self {
        Self::new(&(0..).zip(hash.columns().iter().map(|&column| column.into())).collect::<Vec<_>>())
    }

    /// The image of one key.
    pub fn of_key(&self, key: &[u64]) -> u64 {
        let entries =
            self.0.iter().flat_map(|(at, nibbles)| nibbles.iter().map(|nibble| nibble.of(half(key, *at).into())));
        entries.fold(0, |image, entry| image ^ entry)
    }

    /// The halves of a key that it reads.
    pub fn halves(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|(half, _)| *half)
    }

    /// The images of a block of keys. `halves_at` gives one half of every key.
    #[inline(always)]
    pub fn of<H: Borrow<Lanes<u32>>>(&self, halves_at: impl Fn(usize) -> H) -> Lanes<u64> {
        let mut images = [0; LANES];
        self.0.iter().for_each(|(half, nibbles)| xor_entries(nibbles, halves_at(*half).borrow(), &mut images));
        images
    }

    /// The images of the keys that a block of records, of `stride` words each, start with.
    #[inline(always)]
    pub fn of_records(&self, records: &[u64], stride: usize) -> Lanes<u64> {
        self.of(|at| lanes(records.chunks_exact(stride).map(|record| half(record, at))))
    }
}

/// One half of a word of a key, counting the low half of each word first.
#[inline(always)]
pub fn half(words: &[u64], at: usize) -> u32 {
    let halves: &[[u32; 2]] = zerocopy::transmute_ref!(words);
    halves.as_flattened()[at ^ usize::from(cfg!(target_endian = "big"))]
}

/// XORs each word's entries into its lane.
#[inline]
fn xor_entries(nibbles: &[Nibble<u64>], words: &Lanes<u32>, into: &mut Lanes<u64>) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the feature.
        return unsafe { avx512::xor_entries(nibbles, words, into) };
    }
    portable(nibbles, &words.map(u64::from), into, |a, b| a ^ b);
}

/// Multiplies each lane by its word's entries, in order.
#[inline]
pub fn multiply_entries(nibbles: &[Nibble<f64>], words: &Lanes<u64>, into: &mut Lanes<f64>) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the feature.
        return unsafe { avx512::multiply_entries(nibbles, words, into) };
    }
    portable(nibbles, words, into, |a, b| a * b);
}

/// Adds each word's entries to its lane, in order.
#[inline]
pub fn add_entries(nibbles: &[Nibble<f64>], words: &Lanes<u64>, into: &mut Lanes<f64>) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the feature.
        return unsafe { avx512::add_entries(nibbles, words, into) };
    }
    portable(nibbles, words, into, |a, b| a + b);
}

fn portable<T: Copy>(nibbles: &[Nibble<T>], words: &Lanes<u64>, into: &mut Lanes<T>, join: impl Fn(T, T) -> T) {
    // Four lanes stay in registers while the tables pass by.
    for (words, into) in words.as_chunks::<4>().0.iter().zip(into.as_chunks_mut::<4>().0) {
        let step = |lanes: [T; 4], nibble: &Nibble<T>| std::array::from_fn(|at| join(lanes[at], nibble.of(words[at])));
        *into = nibbles.iter().fold(*into, step);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{LANES, Lanes, Nibble};

    #[target_feature(enable = "avx512f")]
    pub fn xor_entries(nibbles: &[Nibble<u64>], words: &Lanes<u32>, into: &mut Lanes<u64>) {
        let halves: [__m256i; LANES / 8] = transmute!(*words);
        let mut lanes: [__m512i; LANES / 8] = transmute!(*into);
        for nibble in nibbles {
            let [low, high]: [__m512i; 2] = transmute!(nibble.table);
            let shift = _mm512_set1_epi64(nibble.shift.into());
            for (lanes, &halves) in lanes.iter_mut().zip(&halves) {
                let entries =
                    _mm512_permutex2var_epi64(low, _mm512_srlv_epi64(_mm512_cvtepu32_epi64(halves), shift), high);
                *lanes = _mm512_xor_si512(*lanes, entries);
            }
        }
        *into = transmute!(lanes);
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_entries(nibbles: &[Nibble<f64>], words: &Lanes<u64>, into: &mut Lanes<f64>) {
        join_entries(nibbles, words, into, |a, b| _mm512_mul_pd(a, b));
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add_entries(nibbles: &[Nibble<f64>], words: &Lanes<u64>, into: &mut Lanes<f64>) {
        join_entries(nibbles, words, into, |a, b| _mm512_add_pd(a, b));
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn join_entries(
        nibbles: &[Nibble<f64>],
        words: &Lanes<u64>,
        into: &mut Lanes<f64>,
        join: impl Fn(__m512d, __m512d) -> __m512d,
    ) {
        let words: [__m512i; LANES / 8] = transmute!(*words);
        let mut lanes: [__m512d; LANES / 8] = transmute!(*into);
        for nibble in nibbles {
            let [low, high]: [__m512d; 2] = transmute!(nibble.table);
            let shift = _mm512_set1_epi64(nibble.shift.into());
            for (lanes, &words) in lanes.iter_mut().zip(&words) {
                *lanes = join(*lanes, _mm512_permutex2var_pd(low, _mm512_srlv_epi64(words, shift), high));
            }
        }
        *into = transmute!(lanes);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_version_chosen_gives_the_bits_of_the_portable_one(
            words: Lanes<u64>,
            columns: [u64; 64],
            cosines in prop::collection::vec(-1.0..1.0f64, 64),
        ) {
            let shifts = (0..64).step_by(4);
            let masks: Vec<_> = shifts.clone().map(|shift| Nibble::new(shift, 0, |m, bit| m ^ columns[bit])).collect();
            let (mut chosen, mut plain) = (words, words);
            let halves = words.map(|word| word as u32);
            xor_entries(&masks, &halves, &mut chosen);
            portable(&masks, &halves.map(u64::from), &mut plain, |a, b| a ^ b);
            prop_assert_eq!(chosen, plain);

            let products: Vec<_> = shifts.map(|shift| Nibble::new(shift, 1.0, |p, bit| p * cosines[bit])).collect();
            let (mut chosen, mut plain) = ([0.7; LANES], [0.7; LANES]);
            multiply_entries(&products, &words, &mut chosen);
            portable(&products, &words, &mut plain, |a, b| a * b);
            prop_assert_eq!(chosen.map(f64::to_bits), plain.map(f64::to_bits));

            add_entries(&products, &words, &mut chosen);
            portable(&products, &words, &mut plain, |a, b| a + b);
            prop_assert_eq!(chosen.map(f64::to_bits), plain.map(f64::to_bits));
        }
    }
}

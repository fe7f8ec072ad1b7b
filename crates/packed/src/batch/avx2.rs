//! The steps of `planes` that need byte shuffles.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::planes::{Nibbles, Plane, ROWS, Step};
use crate::{key, ssse3};

type Vectors = [__m256i; ROWS / 32];

/// Proof that the processor has what they take.
#[derive(Clone, Copy)]
pub struct Shuffles(());

impl Shuffles {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
    }

    /// Sets each word of the packed keys at some places.
    #[inline(always)]
    pub fn unpack(self, bytes: &[u8], places: &[usize], words: &mut [[u64; ROWS]]) {
        // SAFETY: the processor has the features.
        unsafe {
            match words.len() {
                1 => unpack::<1>(bytes, places, words),
                2 => unpack::<2>(bytes, places, words),
                3 => unpack::<3>(bytes, places, words),
                4 => unpack::<4>(bytes, places, words),
                _ => unpack::<0>(bytes, places, words),
            }
        }
    }

    /// Sets the nibbles of each byte of some words.
    #[inline(always)]
    pub fn transpose(self, words: &[u64; ROWS], bytes: &mut [Nibbles; 8]) {
        // SAFETY: the processor has the feature.
        unsafe { transpose(words, bytes) }
    }

    /// The sum of what some steps look up.
    #[inline(always)]
    pub fn sum(self, steps: &[Step], bytes: &[Nibbles]) -> Plane {
        // SAFETY: the processor has the feature.
        unsafe { sum(steps, bytes) }
    }

    /// Sets the words whose bytes lie in some planes.
    #[inline(always)]
    pub fn join(self, planes: &[Plane; 8], words: &mut [u64; ROWS]) {
        // SAFETY: the processor has the feature.
        unsafe { join(planes, words) }
    }
}

/// Replaces eight vectors with the low and the high interleavings of four pairs of them.
macro_rules! interleave {
    ($all:ident, $low:ident, $high:ident, $([$a:literal, $b:literal]),+) => {
        $all = transmute!([$([$low($all[$a], $all[$b]), $high($all[$a], $all[$b])]),+])
    };
}

/// A number of `WORDS` of 0 stands for any.
#[target_feature(enable = "avx2,popcnt")]
fn unpack<const WORDS: usize>(bytes: &[u8], places: &[usize], words: &mut [[u64; ROWS]]) {
    let count = if WORDS == 0 { words.len() } else { WORDS };
    let words = &mut words[..count];
    for (entry, &start) in (0..ROWS).zip(places) {
        let Some(packed) = bytes.get(start..start + key::most_bytes(count)) else {
            key::each_word(&bytes[start..], count, |word, bits| words[word][entry] = bits);
            continue;
        };
        let mut at = count;
        for (word, &present) in words.iter_mut().zip(packed) {
            // SAFETY: each word before this one has taken eight bytes at most, so eight more lie within the most.
            let own = unsafe { packed.as_ptr().add(at).cast::<u64>().read_unaligned() };
            word[entry] = ssse3::spread(own, present);
            at += present.count_ones() as usize;
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn transpose(words: &[u64; ROWS], bytes: &mut [Nibbles; 8]) {
    let pairing: __m256i = transmute!([[0u8, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15]; 2]);
    let low = _mm256_set1_epi8(15);
    for (part, words) in words.as_chunks::<32>().0.iter().enumerate() {
        // Each half of a vector does sixteen rows by itself.
        let halves: [__m128i; 16] = transmute!(*words);
        let mut all = [low; 8];
        for at in 0..8 {
            all[at] = _mm256_shuffle_epi8(_mm256_set_m128i(halves[8 + at], halves[at]), pairing);
        }
        interleave!(all, _mm256_unpacklo_epi16, _mm256_unpackhi_epi16, [0, 1], [2, 3], [4, 5], [6, 7]);
        interleave!(all, _mm256_unpacklo_epi32, _mm256_unpackhi_epi32, [0, 2], [1, 3], [4, 6], [5, 7]);
        interleave!(all, _mm256_unpacklo_epi64, _mm256_unpackhi_epi64, [0, 4], [1, 5], [2, 6], [3, 7]);
        for (nibbles, byte) in bytes.iter_mut().zip(all) {
            nibbles[0].as_chunks_mut::<32>().0[part] = transmute!(_mm256_and_si256(byte, low));
            nibbles[1].as_chunks_mut::<32>().0[part] = transmute!(_mm256_and_si256(_mm256_srli_epi16::<4>(byte), low));
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn join(planes: &[Plane; 8], words: &mut [u64; ROWS]) {
    for (part, words) in words.as_chunks_mut::<32>().0.iter_mut().enumerate() {
        let mut all = [_mm256_setzero_si256(); 8];
        for (vector, plane) in all.iter_mut().zip(planes) {
            *vector = transmute!(plane.as_chunks::<32>().0[part]);
        }
        interleave!(all, _mm256_unpacklo_epi8, _mm256_unpackhi_epi8, [0, 1], [2, 3], [4, 5], [6, 7]);
        interleave!(all, _mm256_unpacklo_epi16, _mm256_unpackhi_epi16, [0, 2], [1, 3], [4, 6], [5, 7]);
        interleave!(all, _mm256_unpacklo_epi32, _mm256_unpackhi_epi32, [0, 4], [1, 5], [2, 6], [3, 7]);
        let pairs = words.as_chunks_mut::<2>().0;
        for (at, vector) in all.into_iter().enumerate() {
            let halves: [[u64; 2]; 2] = transmute!(vector);
            [pairs[at], pairs[8 + at]] = halves;
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn sum(steps: &[Step], bytes: &[Nibbles]) -> Plane {
    let mut joined: Vectors = [_mm256_setzero_si256(); ROWS / 32];
    for step in steps {
        for (table, nibbles) in step.tables.iter().zip(&bytes[step.byte as usize]) {
            let (table, nibbles): (_, Vectors) =
                (_mm256_broadcastsi128_si256(transmute!(*table)), transmute!(*nibbles));
            for (joined, nibbles) in joined.iter_mut().zip(nibbles) {
                *joined = _mm256_xor_si256(*joined, _mm256_shuffle_epi8(table, nibbles));
            }
        }
    }
    transmute!(joined)
}

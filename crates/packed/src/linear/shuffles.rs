//! A map as a table of 16 bytes from each nibble to each byte. One of AVX2's shuffles looks 32 nibbles up in it.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use crate::bits::set_bits;
use crate::tables::{ByByte, lowest_of_bytes};

/// The words that are mapped together. They fill a vector for each of their bytes.
const WORDS: usize = 32;

/// Proof that the processor has AVX2.
#[derive(Clone, Copy)]
pub struct Shuffles(());

impl Shuffles {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    pub fn set(self, room: &mut ByByte, images: &[u64; 64]) {
        // SAFETY: the processor has the feature, or there would be no `self`.
        unsafe { set(room, images) }
    }

    /// Only the `used` bits have images.
    pub fn add(self, (room, used): (&ByByte, u64), words: &[u64], sums: &mut [u64]) {
        // SAFETY: as above.
        unsafe { add(room, used, words, sums) }
    }
}

/// Each half of the vectors holds 128 bytes. A round turns the seven bits of every byte's place to the left. So four rounds
/// take 16 words to a vector for each of their bytes, and three more take them back.
#[inline]
#[target_feature(enable = "avx2")]
fn interleaved<const ROUNDS: usize>(mut vectors: [__m256i; 8]) -> [__m256i; 8] {
    for _ in 0..ROUNDS {
        let old = vectors;
        for pair in 0..4 {
            vectors[2 * pair] = _mm256_unpacklo_epi8(old[pair], old[4 + pair]);
            vectors[2 * pair + 1] = _mm256_unpackhi_epi8(old[pair], old[4 + pair]);
        }
    }
    vectors
}

/// For each byte of a word and then each of its image, the table of the low nibble and that of the high one.
#[target_feature(enable = "avx2")]
fn set(room: &mut ByByte, images: &[u64; 64]) {
    for (tables, images) in room.iter_mut().zip(images.as_chunks::<8>().0) {
        let mut entries = [transmute!([0, images[0], 0, images[4]]); 8];
        for bit in 0..3 {
            let image = transmute!([images[1 + bit], images[1 + bit], images[5 + bit], images[5 + bit]]);
            for earlier in 0..1 << bit {
                entries[earlier | 1 << bit] = _mm256_xor_si256(entries[earlier], image);
            }
        }
        *tables = transmute!(interleaved::<4>(entries));
    }
}

#[target_feature(enable = "avx2")]
fn add(room: &ByByte, used: u64, words: &[u64], sums: &mut [u64]) {
    let ((words, last_words), (sums, last_sums)) = (words.as_chunks(), sums.as_chunks_mut());
    for (words, sums) in words.iter().zip(sums) {
        add_some(room, used, words, sums);
    }
    if !last_words.is_empty() {
        let [mut words, mut images] = [[0; WORDS]; 2];
        words[..last_words.len()].copy_from_slice(last_words);
        add_some(room, used, &words, &mut images);
        last_sums.iter_mut().zip(images).for_each(|(sum, image)| *sum ^= image);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_some(room: &ByByte, used: u64, words: &[u64; WORDS], sums: &mut [u64; WORDS]) {
    let words: [__m256i; 8] = transmute!(*words);
    let any = words.iter().fold(words[0], |any, &words| _mm256_or_si256(any, words));
    let any: [u64; 4] = transmute!(any);
    // Most words of wide keys are 0.
    if (any[0] | any[1] | any[2] | any[3]) & used == 0 {
        return;
    }
    let (bytes, mut images, nibble) = (interleaved::<4>(words), [_mm256_setzero_si256(); 8], _mm256_set1_epi8(15));
    for byte in set_bits(lowest_of_bytes(used)).map(|bit| bit / 8 % 8) {
        let nibbles =
            [_mm256_and_si256(bytes[byte], nibble), _mm256_and_si256(_mm256_srli_epi16::<4>(bytes[byte]), nibble)];
        for (images, tables) in images.iter_mut().zip(room[byte].as_chunks::<4>().0) {
            for (&table, nibbles) in tables.as_chunks::<2>().0.iter().zip(nibbles) {
                let found = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(transmute!(table)), nibbles);
                *images = _mm256_xor_si256(*images, found);
            }
        }
    }
    for (sums, images) in sums.as_chunks_mut::<4>().0.iter_mut().zip(interleaved::<3>(images)) {
        *sums = transmute!(_mm256_xor_si256(transmute!(*sums), images));
    }
}

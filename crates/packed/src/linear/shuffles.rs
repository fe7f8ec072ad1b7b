//! A map as a table of 16 bytes from each nibble to each byte. One of AVX2's shuffles looks 32 nibbles up in it.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use crate::avx2::interleaved;
use crate::bits::set_bits;
use crate::tables::{ByByte, lowest_of_bytes};

/// The words that are mapped together. They fill a vector for each of their bytes.
const WORDS: usize = 32;

/// Proof that the processor has AVX2.
#[derive(Clone, Copy)]
pub struct Shuffles {
    /// For each byte of a word, a bit for each quarter of an image that it can change. Local gates change one or two.
    quarters: [u8; 8],
}

impl Shuffles {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self { quarters: [0; 8] })
    }

    pub fn set(&mut self, room: &mut ByByte, images: &[u64; 64]) {
        for (quarters, images) in self.quarters.iter_mut().zip(images.as_chunks::<8>().0) {
            let all = images.iter().fold(0, |all, image| all | image);
            *quarters = (0..4).fold(0, |quarters, at| quarters | u8::from((all >> (16 * at)) as u16 != 0) << at);
        }
        // SAFETY: the processor has the feature, or there would be no `self`.
        unsafe { set(room, images) }
    }

    /// Only the `used` bits have images.
    pub fn add(self, (room, used): (&ByByte, u64), words: &[u64], sums: &mut [u64]) {
        // SAFETY: as above.
        unsafe { add((room, self.quarters), used, words, sums) }
    }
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
fn add(map: (&ByByte, [u8; 8]), used: u64, words: &[u64], sums: &mut [u64]) {
    let ((words, last_words), (sums, last_sums)) = (words.as_chunks(), sums.as_chunks_mut());
    for (words, sums) in words.iter().zip(sums) {
        add_some(map, used, words, sums);
    }
    if !last_words.is_empty() {
        let [mut words, mut images] = [[0; WORDS]; 2];
        words[..last_words.len()].copy_from_slice(last_words);
        add_some(map, used, &words, &mut images);
        last_sums.iter_mut().zip(images).for_each(|(sum, image)| *sum ^= image);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_some((room, quarters): (&ByByte, [u8; 8]), used: u64, words: &[u64; WORDS], sums: &mut [u64; WORDS]) {
    let words: [__m256i; 8] = transmute!(*words);
    let any = words.iter().fold(words[0], |any, &words| _mm256_or_si256(any, words));
    let any: [u64; 4] = transmute!(any);
    // Most words of wide keys are 0.
    let used @ 1.. = (any[0] | any[1] | any[2] | any[3]) & used else { return };
    let (bytes, mut images, nibble) = (interleaved::<4>(words), [_mm256_setzero_si256(); 8], _mm256_set1_epi8(15));
    for byte in set_bits(lowest_of_bytes(used)).map(|bit| bit / 8 % 8) {
        let nibbles =
            [_mm256_and_si256(bytes[byte], nibble), _mm256_and_si256(_mm256_srli_epi16::<4>(bytes[byte]), nibble)];
        let tables: &[[[[u64; 2]; 2]; 2]; 4] = zerocopy::transmute_ref!(&room[byte]);
        for quarter in 0..4 {
            if quarters[byte] >> quarter & 1 == 0 {
                continue;
            }
            for half in 0..2 {
                let [low, high] = transmute!(tables[quarter][half]);
                let low = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(low), nibbles[0]);
                let high = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(high), nibbles[1]);
                images[2 * quarter + half] = _mm256_xor_si256(images[2 * quarter + half], _mm256_xor_si256(low, high));
            }
        }
    }
    for (sums, images) in sums.as_chunks_mut::<4>().0.iter_mut().zip(interleaved::<3>(images)) {
        *sums = transmute!(_mm256_xor_si256(transmute!(*sums), images));
    }
}

//! A linear map by byte shuffles. In between, a block is held as *planes*: one byte of every term, then the next.

use std::arch::x86_64::*;
use std::array::from_fn;

use zerocopy::{transmute, transmute_mut, transmute_ref};

use super::linear::Steps;
use super::{LANES, Lanes};

/// The vectors of one plane.
const VECTORS: usize = LANES / 32;

/// XORs the images of some halves into eight planes.
#[target_feature(enable = "avx2")]
pub fn xor_into_planes(steps: &Steps, halves: &Lanes<u32>, planes: &mut Lanes<u64>) {
    let halves: [[__m256i; 4]; VECTORS] = transmute!(*halves);
    let mut nibbles = [[_mm256_setzero_si256(); VECTORS]; 8];
    for (vector, halves) in halves.into_iter().enumerate() {
        for (byte, bytes) in planes_of_halves(halves).into_iter().enumerate() {
            nibbles[2 * byte][vector] = _mm256_and_si256(bytes, _mm256_set1_epi8(15));
            nibbles[2 * byte + 1][vector] = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), _mm256_set1_epi8(15));
        }
    }
    let planes: &mut [[u64; LANES / 2]; 2] = transmute_mut!(planes);
    for (steps, planes) in steps.iter().zip(planes).filter(|(steps, _)| !steps.is_empty()) {
        let mut sums: [[__m256i; VECTORS]; 4] = transmute!(*planes);
        for step in steps {
            for (sums, table) in sums.iter_mut().zip(step.planes) {
                let table = _mm256_broadcastsi128_si256(transmute!(table));
                for (sum, nibbles) in sums.iter_mut().zip(nibbles[usize::from(step.nibble) % 8]) {
                    *sum = _mm256_xor_si256(*sum, _mm256_shuffle_epi8(table, nibbles));
                }
            }
        }
        *planes = transmute!(sums);
    }
}

/// The first 16 bytes of a plane are from the terms 0 to 3, 8 to 11, 16 to 19 and 24 to 27.
#[inline]
#[target_feature(enable = "avx2")]
fn planes_of_halves([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let order = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
    let by_byte = |halves| _mm256_shuffle_epi8(halves, order);
    let (a, b, c, d) = (by_byte(a), by_byte(b), by_byte(c), by_byte(d));
    let low = (_mm256_unpacklo_epi32(a, b), _mm256_unpacklo_epi32(c, d));
    let high = (_mm256_unpackhi_epi32(a, b), _mm256_unpackhi_epi32(c, d));
    [
        _mm256_unpacklo_epi64(low.0, low.1),
        _mm256_unpackhi_epi64(low.0, low.1),
        _mm256_unpacklo_epi64(high.0, high.1),
        _mm256_unpackhi_epi64(high.0, high.1),
    ]
}

/// Each term's word, in the order of the terms.
#[target_feature(enable = "avx2")]
pub fn words_of_planes(planes: &Lanes<u64>) -> Lanes<u64> {
    let planes: &[[[u64; 4]; VECTORS]; 8] = transmute_ref!(planes);
    let mut words = [[[_mm256_setzero_si256(); 2]; 4]; VECTORS];
    for (vector, words) in words.iter_mut().enumerate() {
        let plane = |byte: usize| -> __m256i { transmute!(planes[byte][vector]) };
        let pairs: [_; 4] = from_fn(|pair| {
            let (low, high) = (plane(2 * pair), plane(2 * pair + 1));
            [_mm256_unpacklo_epi8(low, high), _mm256_unpackhi_epi8(low, high)]
        });
        for (eighth, words) in words.iter_mut().enumerate() {
            let half = |first: usize| {
                let (low, high) = (pairs[first][eighth / 2], pairs[first + 1][eighth / 2]);
                if eighth % 2 == 0 { _mm256_unpacklo_epi16(low, high) } else { _mm256_unpackhi_epi16(low, high) }
            };
            let (front, back) = (_mm256_unpacklo_epi32(half(0), half(2)), _mm256_unpackhi_epi32(half(0), half(2)));
            *words = [_mm256_permute2x128_si256::<0x20>(front, back), _mm256_permute2x128_si256::<0x31>(front, back)];
        }
    }
    transmute!(words)
}

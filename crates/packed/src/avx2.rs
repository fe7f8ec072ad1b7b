//! The sums of `tables` by shuffles. AVX2 looks up only bytes, so a table of 16 numbers is split into a plane for each byte.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::tables::CHUNK;

/// The masks that pass while half of the sums stay in registers.
const RUN: usize = 32;

/// For each set of four words that are 0, the permutation of halves of words that brings the others to the front.
const OTHERS_FIRST: [[u32; 8]; 16] = {
    let (mut all, mut zeros) = ([[0; 8]; 16], 0);
    while zeros < 16 {
        let (mut half, mut count) = (0, 0);
        while half < 8 {
            all[zeros][count] = half as u32;
            count += !zeros >> (half / 2) & 1;
            half += 1;
        }
        zeros += 1;
    }
    all
};

/// Each half of the vectors holds 128 bytes. A round turns the seven bits of every byte's place to the left. So four rounds
/// take 16 words to a vector for each of their bytes, and three more take them back.
#[inline]
#[target_feature(enable = "avx2")]
pub fn interleaved<const ROUNDS: usize>(mut vectors: [__m256i; 8]) -> [__m256i; 8] {
    for _ in 0..ROUNDS {
        let old = vectors;
        for pair in 0..4 {
            vectors[2 * pair] = _mm256_unpacklo_epi8(old[pair], old[4 + pair]);
            vectors[2 * pair + 1] = _mm256_unpackhi_epi8(old[pair], old[4 + pair]);
        }
    }
    vectors
}

/// Like `tables::sum_by_gate` for one point. Returns false, with nothing done, if the processor cannot.
#[inline(always)]
pub fn sum_by_gate(masks: &[u64], numbers: &[f64], sums: &mut [f64]) -> bool {
    let is_able = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt");
    if is_able {
        // SAFETY: the processor has the features.
        unsafe { add_masked(masks, numbers, sums.try_into().expect("a sum for each gate")) };
    }
    is_able
}

#[target_feature(enable = "avx2,popcnt")]
fn add_masked(masks: &[u64], numbers: &[f64], sums: &mut [f64; 64]) {
    let (mut sieved, mut their_numbers) = ([0; CHUNK + RUN], [0.0; CHUNK + RUN]);
    let (mut halves, mut planes) = ([[_mm256_setzero_pd(); 8]; 2], [[[_mm_setzero_si128(); 2]; 8]; RUN / 8]);
    for (masks, numbers) in masks.chunks(CHUNK).zip(numbers.chunks(CHUNK)) {
        let (count, gates) = sieve((masks, numbers), (&mut sieved, &mut their_numbers));
        let runs = sieved.as_chunks::<RUN>().0.iter().zip(their_numbers.as_chunks::<RUN>().0);
        for ((masks, numbers), first) in runs.zip((0..count).step_by(RUN)) {
            let fours = (count - first).min(RUN).div_ceil(4);
            for (planes, numbers) in planes.iter_mut().zip(numbers.as_chunks().0).take(fours.div_ceil(2)) {
                *planes = subset_sums(numbers);
            }
            for half in (0..2).filter(|half| (gates >> (32 * half)) as u32 != 0) {
                let mut sums = halves[half];
                for (four, masks) in masks.as_chunks().0.iter().enumerate().take(fours) {
                    let (subsets, planes) = (subsets(masks, half), &planes[four / 2]);
                    let mut bytes = [subsets; 8];
                    for (bytes, planes) in bytes.iter_mut().zip(planes) {
                        *bytes = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(planes[four % 2]), subsets);
                    }
                    for (sum, more) in sums.iter_mut().zip(interleaved::<3>(bytes)) {
                        *sum = _mm256_add_pd(*sum, _mm256_castsi256_pd(more));
                    }
                }
                halves[half] = sums;
            }
        }
    }
    let found: [[f64; 32]; 2] = transmute!(halves);
    for (gate, sum) in sums.iter_mut().enumerate() {
        let byte = 4 * (gate % 8) + gate % 32 / 8;
        *sum = found[gate / 32][byte % 16 / 2 * 4 + byte / 16 * 2 + byte % 2];
    }
}

/// Lists the masks that are not 0 with their numbers, and then four that are. Returns their count and all of their gates.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
fn sieve(
    (masks, numbers): (&[u64], &[f64]),
    (sieved, their_numbers): (&mut [u64; CHUNK + RUN], &mut [f64; CHUNK + RUN]),
) -> (usize, u64) {
    let ((masks, last_masks), (numbers, last_numbers)) = (masks.as_chunks::<4>(), numbers.as_chunks::<4>());
    let (mut count, mut all) = (0, _mm256_setzero_si256());
    for (&masks, &numbers) in masks.iter().zip(numbers) {
        let are_zero = _mm256_cmpeq_epi64(transmute!(masks), _mm256_setzero_si256());
        let zeros = _mm256_movemask_pd(_mm256_castsi256_pd(are_zero)) as usize % 16;
        let (order, at) = (transmute!(OTHERS_FIRST[zeros]), count % CHUNK);
        let masks_first: [u64; 4] = transmute!(_mm256_permutevar8x32_epi32(transmute!(masks), order));
        let numbers_first: [f64; 4] = transmute!(_mm256_permutevar8x32_epi32(transmute!(numbers), order));
        sieved[at..at + 4].copy_from_slice(&masks_first);
        their_numbers[at..at + 4].copy_from_slice(&numbers_first);
        (count, all) = (count + 4 - zeros.count_ones() as usize, _mm256_or_si256(all, transmute!(masks)));
    }
    for (&mask, &number) in last_masks.iter().zip(last_numbers) {
        (sieved[count], their_numbers[count]) = (mask, number);
        count += usize::from(mask != 0);
    }
    sieved[count..count + 4].fill(0);
    let all: [u64; 4] = transmute!(all);
    (count, all.iter().chain(last_masks).fold(0, |gates, mask| gates | mask))
}

/// For each byte, its plane of the sums of all subsets of the first four numbers, and the same for the last four.
#[inline]
#[target_feature(enable = "avx2")]
fn subset_sums(numbers: &[f64; 8]) -> [[__m128i; 2]; 8] {
    let both = |at: usize| _mm256_set_m128d(_mm_set1_pd(numbers[4 + at]), _mm_set1_pd(numbers[at]));
    let mut sums = [_mm256_blend_pd::<0b1010>(_mm256_setzero_pd(), both(0)); 8];
    for bit in 0..3 {
        for earlier in 0..1 << bit {
            sums[earlier | 1 << bit] = _mm256_add_pd(sums[earlier], both(1 + bit));
        }
    }
    transmute!(interleaved::<4>(transmute!(sums)))
}

/// Byte `4 * l + b` says which of the masks have gate `8 * b + l` of one of their halves.
#[inline]
#[target_feature(enable = "avx2")]
fn subsets(masks: &[u64; 4], half: usize) -> __m256i {
    let (halves, mut subsets): (&[[i32; 2]; 4], _) = (zerocopy::transmute_ref!(masks), _mm256_setzero_si256());
    for mask in halves.iter().rev() {
        let shifted = _mm256_srlv_epi32(_mm256_set1_epi32(mask[half % 2]), transmute!([0u32, 1, 2, 3, 4, 5, 6, 7]));
        subsets = _mm256_or_si256(_mm256_add_epi8(subsets, subsets), _mm256_and_si256(shifted, _mm256_set1_epi8(1)));
    }
    subsets
}

//! The lookups of `tables` by permutes. A nibble's table fills two registers, so one instruction serves eight masks.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::{FromBytes, IntoBytes, transmute};

use super::bits::{low_bits, set_bits};
use super::tables::{CHUNK, Join, Operation, lowest_of_bytes};

/// Enough vectors to hide the latency of a multiplication.
const VECTORS: usize = 8;
const BLOCK: usize = 8 * VECTORS;

/// The masks whose zeros are left out together.
const SIEVED: usize = 512;

/// The tables, and the gates of the bytes that need looking up.
type Nibbles<'a> = (&'a [[u64; 32]; 8], u64);

/// Like `Tables::join` for entries of 8 bytes or, given the neutral entry, like `Tables::look_up`. Returns false, with
/// nothing done, if the processor cannot.
#[inline(always)]
pub fn join<J: Join>((nibbles, used): (&[u8], u64), masks: &[u64], into: &mut [u8], neutral: Option<&[u8]>) -> bool {
    let is_able = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt");
    if is_able {
        let nibbles = (FromBytes::ref_from_bytes(nibbles).expect("256 entries"), used);
        let into = FromBytes::mut_from_bytes(into).expect("whole entries");
        match neutral.map(|bytes| u64::read_from_bytes(bytes).expect("one entry")) {
            // SAFETY: the processor has the features.
            Some(neutral) => unsafe { look_up::<J>(nibbles, masks, into, neutral) },
            // SAFETY: as above.
            None => unsafe { join_all::<J>(nibbles, masks, into) },
        }
    }
    is_able
}

/// Like `Tables::set` for entries of 8 bytes. Returns false, with nothing done, if the processor cannot.
#[inline(always)]
pub fn set<J: Join>(nibbles: &mut [u8], entries: &[u8], neutral: &[u8]) -> bool {
    let is_able = is_x86_feature_detected!("avx512f");
    if is_able {
        let nibbles = FromBytes::mut_from_bytes(nibbles).expect("256 entries");
        let entries = FromBytes::ref_from_bytes(entries).expect("64 entries");
        // SAFETY: the processor has the feature.
        unsafe { set_all::<J>(nibbles, entries, u64::read_from_bytes(neutral).expect("one entry")) };
    }
    is_able
}

#[target_feature(enable = "avx512f")]
fn set_all<J: Join>(nibbles: &mut [[u64; 16]; 16], entries: &[[u64; 4]; 16], neutral: u64) {
    let neutrals = _mm512_set1_epi64(neutral as i64);
    let at = |places: u8, entry: u64| _mm512_mask_blend_epi64(places, neutrals, _mm512_set1_epi64(entry as i64));
    for (table, &[a, b, c, d]) in nibbles.iter_mut().zip(entries) {
        let (low, high) = (combine::<J>(at(0b1010_1010, a), at(0b1100_1100, b)), at(0b1111_0000, c));
        *table = transmute!([combine::<J>(low, high), combine::<J>(low, combine::<J>(high, at(!0, d)))]);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn combine<J: Join>(a: __m512i, b: __m512i) -> __m512i {
    match J::OPERATION {
        Operation::Multiply => _mm512_castpd_si512(_mm512_mul_pd(_mm512_castsi512_pd(a), _mm512_castsi512_pd(b))),
        Operation::Add => _mm512_castpd_si512(_mm512_add_pd(_mm512_castsi512_pd(a), _mm512_castsi512_pd(b))),
        Operation::Xor => _mm512_xor_si512(a, b),
        Operation::Or => _mm512_or_si512(a, b),
        Operation::Sum => _mm512_add_epi64(a, b),
    }
}

/// The first eight words, with 0 for those past the end.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load(words: &[u64]) -> __m512i {
    // SAFETY: only words within the slice are read.
    unsafe { _mm512_maskz_loadu_epi64(low_bits(words.len().min(8) as u32) as u8, words.as_ptr().cast()) }
}

/// Sets the first eight words, or as many as there are.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn store(words: &mut [u64], vector: __m512i) {
    // SAFETY: only words within the slice are written.
    unsafe { _mm512_mask_storeu_epi64(words.as_mut_ptr().cast(), low_bits(words.len().min(8) as u32) as u8, vector) }
}

/// Eight words from a place on.
#[inline(always)]
fn eight(words: &mut [u64], at: usize) -> &mut [u64; 8] {
    words[at..].first_chunk_mut().expect("there is room past the end")
}

#[target_feature(enable = "avx512f")]
fn join_all<J: Join>(nibbles: Nibbles<'_>, masks: &[u64], into: &mut [u64]) {
    for (masks, into) in masks.chunks(SIEVED).zip(into.chunks_mut(SIEVED)) {
        let used @ 1.. = used_bytes(masks, nibbles.1) else { continue };
        let ((masks, last_masks), (into, last)) = (masks.as_chunks::<BLOCK>(), into.as_chunks_mut::<BLOCK>());
        for (masks, into) in masks.iter().zip(into) {
            let (words, mut joined): ([__m512i; VECTORS], [__m512i; VECTORS]) = (transmute!(*masks), transmute!(*into));
            set_bits(used).for_each(|bit| join_byte::<J, VECTORS>(nibbles, bit / 8, &words, &mut joined));
            *into = transmute!(joined);
        }
        for (masks, into) in last_masks.chunks(8).zip(last.chunks_mut(8)) {
            let (words, mut joined) = ([load(masks)], [load(into)]);
            set_bits(used).for_each(|bit| join_byte::<J, 1>(nibbles, bit / 8, &words, &mut joined));
            store(into, joined[0]);
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn join_byte<J: Join, const N: usize>(
    nibbles: Nibbles<'_>,
    byte: usize,
    words: &[__m512i; N],
    joined: &mut [__m512i; N],
) {
    let [low, high]: [[__m512i; 2]; 2] = transmute!(nibbles.0[byte % 8]);
    let shift = _mm512_set1_epi64(8 * byte as i64);
    for (joined, &words) in joined.iter_mut().zip(words) {
        let indices = _mm512_srlv_epi64(words, shift);
        let low = _mm512_permutex2var_epi64(low[0], indices, low[1]);
        let high = _mm512_permutex2var_epi64(high[0], _mm512_srli_epi64::<4>(indices), high[1]);
        *joined = combine::<J>(*joined, combine::<J>(low, high));
    }
}

/// Looks up only the masks that are not 0.
#[target_feature(enable = "avx512f,popcnt")]
fn look_up<J: Join>(nibbles: Nibbles<'_>, masks: &[u64], into: &mut [u64], neutral: u64) {
    let ([mut sieved, mut found], neutrals) = ([[0; SIEVED + 8]; 2], _mm512_set1_epi64(neutral as i64));
    let ((masks, last_masks), (into, last)) = (masks.as_chunks::<8>(), into.as_chunks_mut::<8>());
    for (masks, into) in masks.chunks(SIEVED / 8).zip(into.chunks_mut(SIEVED / 8)) {
        let mut count = 0;
        for &masks in masks {
            let is_set = _mm512_test_epi64_mask(transmute!(masks), transmute!(masks));
            *eight(&mut sieved, count) = transmute!(_mm512_maskz_compress_epi64(is_set, transmute!(masks)));
            count += is_set.count_ones() as usize;
        }
        found[..count].fill(neutral);
        join_all::<J>(nibbles, &sieved[..count], &mut found[..count]);
        let mut count = 0;
        for (&masks, into) in masks.iter().zip(into) {
            let is_set = _mm512_test_epi64_mask(transmute!(masks), transmute!(masks));
            *into = transmute!(_mm512_mask_expand_epi64(neutrals, is_set, transmute!(*eight(&mut found, count))));
            count += is_set.count_ones() as usize;
        }
    }
    last.fill(neutral);
    join_all::<J>(nibbles, last_masks, last);
}

/// The lowest bit of each byte in which some mask has one of the gates.
#[inline(always)]
fn used_bytes(masks: &[u64], gates: u64) -> u64 {
    lowest_of_bytes(masks.iter().fold(0, |used, mask| used | mask) & gates)
}

/// Like `tables::sum_by_gate` for one point. Returns false, with nothing done, if the processor cannot.
#[inline(always)]
pub fn sum_by_gate(masks: &[u64], numbers: &[f64], sums: &mut [f64]) -> bool {
    let is_able = is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("popcnt");
    if is_able {
        // SAFETY: the processor has the features.
        unsafe { add_masked(masks, numbers, sums.try_into().expect("a sum for each gate")) };
    }
    is_able
}

#[target_feature(enable = "avx512bw,popcnt")]
fn add_masked(masks: &[u64], numbers: &[f64], sums: &mut [f64; 64]) {
    // Lane `l` of vector `v` has the sum of gate `8 * l + v`.
    let mut vectors = [_mm512_setzero_pd(); 8];
    let numbers = <[u64]>::ref_from_bytes(numbers.as_bytes()).expect("words of one size");
    let [mut sieved, mut their_numbers] = [[0; CHUNK + 8]; 2];
    for (masks, numbers) in masks.chunks(CHUNK).zip(numbers.chunks(CHUNK)) {
        let ((masks, last_masks), (numbers, last), mut count) = (masks.as_chunks::<8>(), numbers.as_chunks::<8>(), 0);
        let mut sieve = |masks: __m512i, numbers: __m512i| {
            let is_set = _mm512_test_epi64_mask(masks, masks);
            *eight(&mut sieved, count) = transmute!(_mm512_maskz_compress_epi64(is_set, masks));
            *eight(&mut their_numbers, count) = transmute!(_mm512_maskz_compress_epi64(is_set, numbers));
            count += is_set.count_ones() as usize;
        };
        masks.iter().zip(numbers).for_each(|(&masks, &numbers)| sieve(transmute!(masks), transmute!(numbers)));
        sieve(load(last_masks), load(last));
        *eight(&mut sieved, count) = [0; 8];
        for (masks, numbers) in sieved.as_chunks().0.iter().zip(their_numbers.as_chunks().0).take(count.div_ceil(4)) {
            add_four(masks, numbers, &mut vectors);
        }
    }
    let found: [[f64; 8]; 8] = transmute!(vectors);
    *sums = std::array::from_fn(|gate| found[gate % 8][gate / 8]);
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn add_four(masks: &[u64; 4], numbers: &[u64; 4], sums: &mut [__m512d; 8]) {
    let number = |at: usize| _mm512_set1_pd(f64::from_bits(numbers[at]));
    let low = _mm512_maskz_mov_pd(0b1010_1010, number(0));
    let low = _mm512_mask_add_pd(low, 0b1100_1100, low, number(1));
    let low = _mm512_mask_add_pd(low, 0b1111_0000, low, number(2));
    let (high, mut subsets) = (_mm512_add_pd(low, number(3)), _mm512_setzero_si512());
    for (at, &mask) in masks.iter().enumerate() {
        subsets = _mm512_mask_add_epi8(subsets, mask, subsets, _mm512_set1_epi8(1 << at));
    }
    for sum in sums {
        *sum = _mm512_add_pd(*sum, _mm512_permutex2var_pd(low, subsets, high));
        subsets = _mm512_srli_epi64::<8>(subsets);
    }
}

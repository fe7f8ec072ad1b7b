//! The lookups of `tables` by permutes. A nibble's table fills two registers, so one instruction serves eight masks.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::{FromBytes, IntoBytes, transmute};

use super::bits::set_bits;
use super::tables::{Join, Operation};

/// Enough vectors to hide the latency of a multiplication.
const VECTORS: usize = 8;
const BLOCK: usize = 8 * VECTORS;

/// Like `Tables::join` for entries of 8 bytes. Returns false, with nothing done, if the processor cannot.
#[inline(always)]
pub fn join<J: Join>(nibbles: &[u8], masks: &[u64], into: &mut [u8]) -> bool {
    let is_able = is_x86_feature_detected!("avx512f");
    if is_able {
        let nibbles = FromBytes::ref_from_bytes(nibbles).expect("256 entries");
        // SAFETY: the processor has the feature.
        unsafe { join_all::<J>(nibbles, masks, FromBytes::mut_from_bytes(into).expect("whole entries")) };
    }
    is_able
}

#[target_feature(enable = "avx512f")]
fn join_all<J: Join>(nibbles: &[[u64; 32]; 8], masks: &[u64], into: &mut [u64]) {
    let ((masks, last_masks), (into, last)) = (masks.as_chunks(), into.as_chunks_mut());
    masks.iter().zip(into).for_each(|(masks, into)| join_block::<J>(nibbles, masks, into));
    if !last.is_empty() {
        let [mut masks, mut into] = [[0; BLOCK]; 2];
        masks[..last.len()].copy_from_slice(last_masks);
        into[..last.len()].copy_from_slice(last);
        join_block::<J>(nibbles, &masks, &mut into);
        last.copy_from_slice(&into[..last.len()]);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn join_block<J: Join>(nibbles: &[[u64; 32]; 8], masks: &[u64; BLOCK], into: &mut [u64; BLOCK]) {
    let join = |a, b| match J::OPERATION {
        Operation::Multiply => _mm512_castpd_si512(_mm512_mul_pd(_mm512_castsi512_pd(a), _mm512_castsi512_pd(b))),
        Operation::Xor => _mm512_xor_si512(a, b),
        Operation::Or => _mm512_or_si512(a, b),
        Operation::Max => _mm512_max_epu64(a, b),
        Operation::Sum => _mm512_add_epi64(a, b),
    };
    let words: [__m512i; VECTORS] = transmute!(*masks);
    let mut joined: [__m512i; VECTORS] = transmute!(*into);
    for byte in used_bytes(masks) {
        let [low, high]: [[__m512i; 2]; 2] = transmute!(nibbles[byte % 8]);
        let shift = _mm512_set1_epi64(8 * byte as i64);
        for (joined, &words) in joined.iter_mut().zip(&words) {
            let indices = _mm512_srlv_epi64(words, shift);
            let low = _mm512_permutex2var_epi64(low[0], indices, low[1]);
            let high = _mm512_permutex2var_epi64(high[0], _mm512_srli_epi64::<4>(indices), high[1]);
            *joined = join(*joined, join(low, high));
        }
    }
    *into = transmute!(joined);
}

/// The bytes in which some mask has a bit.
#[inline(always)]
fn used_bytes(masks: &[u64]) -> impl Iterator<Item = usize> + use<> {
    let used = masks.iter().fold(0, |used, mask| used | mask);
    let spread = [4, 2, 1].into_iter().fold(used, |bits, shift| bits | bits >> shift);
    set_bits(spread & u64::from_le_bytes([1; 8])).map(|bit| bit / 8)
}

/// Like `tables::sum_by_gate` for one point. Returns false, with nothing done, if the processor cannot.
#[inline(always)]
pub fn sum_by_gate(masks: &[u64], numbers: &[f64], sums: &mut [f64]) -> bool {
    let is_able = is_x86_feature_detected!("avx512dq");
    if is_able {
        // SAFETY: the processor has the feature.
        unsafe { add_masked(masks, numbers, sums.try_into().expect("a sum for each gate")) };
    }
    is_able
}

#[target_feature(enable = "avx512dq")]
fn add_masked(masks: &[u64], numbers: &[f64], sums: &mut [f64; 64]) {
    let mut vectors: [__m512d; 8] = transmute!(*sums);
    for (bytes, &number) in masks.as_bytes().as_chunks::<8>().0.iter().zip(numbers) {
        let number = _mm512_set1_pd(number);
        vectors.iter_mut().zip(bytes).for_each(|(sum, &gates)| *sum = _mm512_mask_add_pd(*sum, gates, *sum, number));
    }
    *sums = transmute!(vectors);
}

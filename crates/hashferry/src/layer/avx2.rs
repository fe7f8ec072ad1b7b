//! Unpacking a full block a row at a time. Compilers do not find this loop by themselves.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::block::{Block, Shape};

/// Does what the portable loop does, unless the processor cannot. Returns whether it did.
#[inline]
pub(super) fn separate(words: &[[u8; 32]], shape: Shape, block: &mut Block) -> bool {
    let is_supported = is_x86_feature_detected!("avx2");
    if is_supported {
        // SAFETY: the processor has AVX2.
        unsafe { separate_rows(words, shape, block) };
    }
    is_supported
}

#[target_feature(enable = "avx2")]
fn separate_rows(words: &[[u8; 32]], shape: Shape, block: &mut Block) {
    let Some(last) = words.len().checked_sub(1) else { return };
    let load = |word: u32| -> __m256i { zerocopy::transmute!(words[last.min(word as usize)]) };
    let splat = |value: u32| _mm256_set1_epi32(value as i32);
    let (mask, stride) = (splat(u32::MAX >> (32 - shape.width)), splat(8 * shape.step));
    let first: [u32; 8] = std::array::from_fn(|lane| shape.origin(lane));
    let (mut origins, mut shifts, mut bit): (__m256i, _, _) = (zerocopy::transmute!(first), splat(0), 0);
    for row in block.as_chunks_mut::<8>().0 {
        let low = _mm256_srlv_epi32(load(bit / 32), shifts);
        let high = _mm256_sllv_epi32(load(bit / 32 + 1), _mm256_sub_epi32(splat(32), shifts));
        *row = zerocopy::transmute!(_mm256_add_epi32(origins, _mm256_and_si256(_mm256_or_si256(low, high), mask)));
        origins = _mm256_add_epi32(origins, stride);
        shifts = _mm256_and_si256(_mm256_add_epi32(shifts, splat(shape.width)), splat(31));
        bit += shape.width;
    }
}

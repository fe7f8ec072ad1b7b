//! Unpacking a full block an octet at a time. Compilers do not find this loop by themselves.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::block::{Block, Shape};

/// Does what the portable loop does, unless the processor cannot. Returns whether it did.
#[inline]
pub(super) fn separate(words: &[[u8; 32]], shape: Shape, block: &mut Block) -> bool {
    let is_supported = is_x86_feature_detected!("avx2");
    if is_supported {
        // SAFETY: the processor has AVX2.
        unsafe { separate_octets(words, shape.origin(0), shape.step, shape.width, block) };
    }
    is_supported
}

#[target_feature(enable = "avx2")]
fn separate_octets(words: &[[u8; 32]], base: u32, step: u32, width: u32, block: &mut Block) {
    if words.len() != width as usize || !(1..=32).contains(&width) {
        return;
    }
    // SAFETY: the bits of 32 octets lie in `width` words, and only those bits are asked for.
    let word_of = |bit: u32| unsafe { _mm256_loadu_si256(words.as_ptr().add(bit as usize / 32).cast()) };
    let splat = |value: u32| _mm256_set1_epi32(value as i32);
    let mask = splat(u32::MAX >> (32 - width));
    let first: [u32; 8] = std::array::from_fn(|place| base.wrapping_add(step * place as u32));
    let (mut origins, mut shifts, mut bit): (__m256i, _, _) = (zerocopy::transmute!(first), splat(0), 0);
    for octet in block.as_chunks_mut::<8>().0 {
        // If the octet ends in its first word, the second shift puts that word's bits above the mask.
        let low = _mm256_srlv_epi32(word_of(bit), shifts);
        let high = _mm256_sllv_epi32(word_of(bit + width - 1), _mm256_sub_epi32(splat(32), shifts));
        *octet = zerocopy::transmute!(_mm256_add_epi32(origins, _mm256_and_si256(_mm256_or_si256(low, high), mask)));
        origins = _mm256_add_epi32(origins, splat(8 * step));
        shifts = _mm256_and_si256(_mm256_add_epi32(shifts, splat(width)), splat(31));
        bit += width;
    }
}

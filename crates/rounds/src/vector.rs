//! The few processor instructions that safe Rust cannot reach.
#![allow(unsafe_code)]

/// Starts to fetch `values[index]` into the cache. An index out of range is harmless.
#[inline(always)]
pub fn prefetch<T>(values: &[T], index: usize) {
    prefetch_address(values.as_ptr().wrapping_add(index));
}

#[inline(always)]
pub(crate) fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch accesses no memory and cannot fault.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// A bit for each word that equals `wanted` under `mask`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn matching(words: &[u32; 16], mask: u32, wanted: u32) -> u32 {
    use std::arch::x86_64::*;
    let quarters: [__m128i; 4] = zerocopy::transmute!(*words);
    // SAFETY: every x86-64 processor has SSE2.
    unsafe {
        let (mask, wanted) = (_mm_set1_epi32(mask as i32), _mm_set1_epi32(wanted as i32));
        let equal = |quarter: usize| _mm_cmpeq_epi32(_mm_and_si128(quarters[quarter], mask), wanted);
        let bytes = _mm_packs_epi16(_mm_packs_epi32(equal(0), equal(1)), _mm_packs_epi32(equal(2), equal(3)));
        _mm_movemask_epi8(bytes) as u32
    }
}

/// A bit for each word that equals `wanted` under `mask`.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub fn matching(words: &[u32; 16], mask: u32, wanted: u32) -> u32 {
    words.iter().enumerate().fold(0, |bits, (index, word)| bits | u32::from(word & mask == wanted) << index)
}

/// The least and the most of some numbers.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub fn bounds(numbers: &[u32]) -> (u32, u32) {
    numbers.iter().fold((u32::MAX, 0), |(least, most), &number| (least.min(number), most.max(number)))
}

//! A map as a matrix of 8 x 8 bits from each byte to each. One instruction gives all that a byte of eight words adds.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use crate::avx512::{load, store};
use crate::batch::Gfni;
use crate::bits::set_bits;
use crate::tables::{ByByte, lowest_of_bytes};

/// A byte's matrices are loaded once for so many vectors.
const VECTORS: usize = 8;

/// For each byte of a word, its places in the eight words of a vector.
const PLACES: [u64; 8] = {
    let (mut places, mut byte) = ([0x3830_2820_1810_0800; 8], 0);
    while byte < 8 {
        places[byte] += 0x0101_0101_0101_0101 * byte as u64;
        byte += 1;
    }
    places
};

pub fn set(proof: Gfni, room: &mut ByByte, images: &[u64; 64]) {
    for (matrices, &images) in room.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(images.as_chunks().0) {
        *matrices = proof.matrices(images);
    }
}

/// Only the `used` bits have images.
pub fn add(_: Gfni, (room, used): (&ByByte, u64), words: &[u64], sums: &mut [u64]) {
    let matrices = room.as_flattened().as_chunks().0.first_chunk().expect("there is room for eight");
    // SAFETY: the processor has the features, or there would be no proof.
    unsafe { add_all(matrices, used, words, sums) }
}

#[target_feature(enable = "avx512bw,avx512vbmi,gfni,bmi1")]
fn add_all(matrices: &[[u64; 8]; 8], used: u64, words: &[u64], sums: &mut [u64]) {
    let ((words, last_words), (sums, last_sums)) =
        (words.as_chunks::<{ 8 * VECTORS }>(), sums.as_chunks_mut::<{ 8 * VECTORS }>());
    for (&words, sums) in words.iter().zip(sums) {
        let words: [__m512i; VECTORS] = transmute!(words);
        let any = words.iter().fold(words[0], |any, &words| _mm512_or_si512(any, words));
        // Most words of wide keys are 0.
        if _mm512_test_epi64_mask(any, _mm512_set1_epi64(used as i64)) != 0 {
            for (sums, images) in sums.as_chunks_mut::<8>().0.iter_mut().zip(images(matrices, used, words)) {
                *sums = transmute!(_mm512_xor_si512(transmute!(*sums), images));
            }
        }
    }
    for (words, sums) in last_words.chunks(8).zip(last_sums.chunks_mut(8)) {
        let [images] = images(matrices, used, [load(words)]);
        store(sums, _mm512_xor_si512(load(sums), images));
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,gfni,bmi1")]
fn images<const N: usize>(matrices: &[[u64; 8]; 8], used: u64, words: [__m512i; N]) -> [__m512i; N] {
    // Until the end, word `n` has byte `n` of eight images.
    let mut images = [_mm512_setzero_si512(); N];
    for byte in set_bits(lowest_of_bytes(used)).map(|bit| bit / 8 % 8) {
        let places = _mm512_set1_epi64(PLACES[byte] as i64);
        for (images, words) in images.iter_mut().zip(words) {
            let own = _mm512_permutexvar_epi8(places, words);
            *images = _mm512_xor_si512(*images, _mm512_gf2p8affine_epi64_epi8::<0>(own, transmute!(matrices[byte])));
        }
    }
    for images in &mut images {
        *images = _mm512_permutexvar_epi8(transmute!(PLACES), *images);
    }
    images
}

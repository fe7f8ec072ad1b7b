//! Packs and unpacks keys without a branch, by a byte shuffle for each word.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::bits::load;

/// For each set of bytes, the shuffles that gather them at the front of a word, and that spread them from there.
static SHUFFLES: [[i64; 2]; 256] = {
    let mut shuffles = [[0; 2]; 256];
    let mut present = 0;
    while present < 256 {
        let (mut gather, mut spread, mut count, mut place) = ([0x80; 8], [0x80; 8], 0, 0);
        while place < 8 {
            if present >> place & 1 != 0 {
                (gather[count], spread[place]) = (place as u8, count as u8);
                count += 1;
            }
            place += 1;
        }
        shuffles[present] = [i64::from_le_bytes(gather), i64::from_le_bytes(spread)];
        present += 1;
    }
    shuffles
};

#[inline]
#[target_feature(enable = "ssse3,popcnt")]
fn shuffled(word: u64, shuffle: i64) -> u64 {
    _mm_cvtsi128_si64(_mm_shuffle_epi8(_mm_cvtsi64_si128(word as i64), _mm_cvtsi64_si128(shuffle))) as u64
}

/// Moves the first bytes of a word to the places that are present.
///
/// # Safety
/// The processor must have SSSE3 and POPCNT.
#[inline]
#[target_feature(enable = "ssse3,popcnt")]
pub fn spread(word: u64, present: u8) -> u64 {
    shuffled(word, SHUFFLES[usize::from(present)][1])
}

#[inline(always)]
fn is_able() -> bool {
    is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt")
}

/// Like [`spread`], or `None` if the processor cannot.
#[inline(always)]
pub fn try_to_spread(word: u64, present: u8) -> Option<u64> {
    // SAFETY: the processor has the features.
    if is_able() { Some(unsafe { spread(word, present) }) } else { None }
}

/// Like `key::pack`, or `None` if the processor cannot.
#[inline(always)]
pub fn pack(key: &[u64], packed: &mut [u8]) -> Option<usize> {
    // SAFETY: the processor has the features.
    is_able().then(
        #[inline(always)]
        || unsafe { pack_words(key, packed) },
    )
}

#[inline]
#[target_feature(enable = "ssse3,popcnt")]
fn pack_words(key: &[u64], packed: &mut [u8]) -> usize {
    let mut at = key.len();
    for (index, &word) in key.iter().enumerate() {
        let present = !_mm_movemask_epi8(_mm_cmpeq_epi8(_mm_cvtsi64_si128(word as i64), _mm_setzero_si128())) as u8;
        packed[index] = present;
        packed[at..at + 8].copy_from_slice(&shuffled(word, SHUFFLES[usize::from(present)][0]).to_le_bytes());
        at += present.count_ones() as usize;
    }
    at
}

/// Like `key::each_word`, or `None` if the processor cannot.
#[inline(always)]
pub fn each_word(packed: &[u8], words: usize, visit: &mut impl FnMut(usize, u64)) -> Option<usize> {
    if !is_able() {
        return None;
    }
    let mut at = words;
    for (index, &present) in packed[..words].iter().enumerate() {
        // SAFETY: the processor has the features.
        visit(index, unsafe { spread(load(packed, at), present) });
        at += present.count_ones() as usize;
    }
    Some(at)
}

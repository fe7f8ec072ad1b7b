//! Majorana strings as keys: a bit for each Majorana, so the two of a mode are side by side.

use multiversion::multiversion;

use super::strings::each_key;

const FIRST_BITS: u64 = 0x5555_5555_5555_5555;

/// The modes on which a word has one Majorana and not the other, in the places of the first.
#[inline(always)]
pub fn unpaired(word: u64) -> u64 {
    (word ^ word >> 1) & FIRST_BITS
}

/// The bits that decide whether a string anticommutes with the one that has these, among so many.
pub fn test(shift: &[u32], bits: u32) -> Vec<u32> {
    match shift.len() % 2 {
        0 => shift.to_vec(),
        _ => (0..bits).filter(|bit| shift.binary_search(bit).is_err()).collect(),
    }
}

/// The sign in `i G P = ± Q`: that of sorting the product, and the powers of i that make the three Hermitian.
#[multiversion(targets("x86_64+avx512bw+avx512vl+avx512vpopcntdq+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
pub fn signs(shift: &[u64], keys: &[u64], is_negative: &mut [bool]) {
    let power = |length: u32| length.wrapping_mul(length.wrapping_sub(1)) / 2;
    // For each word, the Majoranas that pass an odd number of G's.
    let (mut passing, mut length) = (shift.to_vec(), 0);
    for word in passing.iter_mut().rev() {
        let within = [1, 2, 4, 8, 16, 32].iter().fold(*word >> 1, |odd, step| odd ^ odd >> step);
        (*word, length) = (within ^ u64::from(length % 2u32).wrapping_neg(), length + word.count_ones());
    }
    each_key(
        keys,
        shift.len(),
        is_negative,
        #[inline(always)]
        |key| {
            let among =
                |bits: &[u64]| key.iter().zip(&bits[..key.len()]).map(|(a, b)| (a & b).count_ones()).sum::<u32>();
            let (own, shared, passed) = (among(key), among(shift), among(&passing));
            let powers = [1, power(length), power(own), power(length + own - 2 * shared).wrapping_neg(), 2 * passed];
            powers.into_iter().fold(0, u32::wrapping_add) & 2 != 0
        },
    );
}

#[multiversion(targets("x86_64+avx512bw+avx512vl+avx512vpopcntdq+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
pub fn keep(words: usize, most: u32, keys: &[u64], is_kept: &mut [bool]) {
    each_key(
        keys,
        words,
        is_kept,
        #[inline(always)]
        |key| {
            let length: u32 = key.iter().map(|word| word.count_ones()).sum();
            (length <= most) | (key.iter().fold(0, |all, &word| all | unpaired(word)) == 0)
        },
    );
}

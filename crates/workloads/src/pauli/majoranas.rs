//! Majorana strings as keys: a bit for each Majorana, so the two of a mode are side by side.

use multiversion::multiversion;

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
#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
pub fn signs(shift: &[u64], keys: &[u64], is_negative: &mut [bool]) {
    let power = |length: u32| length.wrapping_mul(length.wrapping_sub(1)) / 2;
    // For each key, its length, how many of its Majoranas G has too, and how many pass an odd number of G's.
    let mut counts = [[0u32; 3]; 256];
    for (keys, is_negative) in keys.chunks(256 * shift.len()).zip(is_negative.chunks_mut(256)) {
        let (counts, mut length) = (&mut counts[..is_negative.len()], 0);
        counts.fill([0; 3]);
        for (at, &word) in shift.iter().enumerate().rev() {
            let within = [1, 2, 4, 8, 16, 32].iter().fold(word >> 1, |odd, step| odd ^ odd >> step);
            let passing = within ^ u64::from(length % 2u32).wrapping_neg();
            length += word.count_ones();
            for (counts, key) in counts.iter_mut().zip(keys.chunks_exact(shift.len())) {
                counts[0] += key[at].count_ones();
                counts[1] += (key[at] & word).count_ones();
                counts[2] += (key[at] & passing).count_ones();
            }
        }
        for (is_negative, &mut [own, shared, passed]) in is_negative.iter_mut().zip(counts) {
            let powers = [1, power(length), power(own), power(length + own - 2 * shared).wrapping_neg(), 2 * passed];
            *is_negative = powers.into_iter().fold(0, u32::wrapping_add) & 2 != 0;
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
pub fn keep(words: usize, most: u32, keys: &[u64], is_kept: &mut [bool]) {
    for (is_kept, key) in is_kept.iter_mut().zip(keys.chunks_exact(words)) {
        let length: u32 = key.iter().map(|word| word.count_ones()).sum();
        *is_kept = (length <= most) | (key.iter().fold(0, |all, &word| all | unpaired(word)) == 0);
    }
}

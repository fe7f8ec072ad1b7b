//! `Σ b_P c_P`, for each of some operators `Σ b_P P`.

use hashferry::{Buffer, CompensatedSum, Result, mixing_hash};
use zerocopy::IntoBytes;

use super::{Paulis, Rows};

/// A row has a string's overlap and coefficient, and then its key.
pub const HEAD_WORDS: usize = 2;

/// A piece's rows take this much, or it has one string for every so many of the rank's terms. So its memory falls with
/// P, and the time stays in proportion to the terms plus the strings.
const LEAST_PIECE_BYTES: usize = 64 << 10;
const TERMS_PER_STRING: usize = 16;

/// Most terms are in no overlap, and should find an empty bucket.
const BUCKETS_PER_STRING: usize = 8;

/// Appends a string of an overlap. Overlaps come in order.
pub fn push_row(rows: &mut Vec<u64>, overlap: usize, coefficient: f64, key: &[u64]) {
    rows.extend([overlap as u64, coefficient.to_bits()].iter().chain(key));
}

/// What the terms add to each of so many overlaps. The bits do not depend on the size of the pieces.
pub fn sums(overlaps: usize, rows: &Rows<'_>, terms: Paulis<'_>) -> Result<Vec<f64>> {
    let (budget, mut sums) = (&rows.of.budget, vec![CompensatedSum::default(); overlaps]);
    let most = LEAST_PIECE_BYTES.div_ceil(8 * rows.words).max(terms.terms.most() / TERMS_PER_STRING);
    rows.each_piece(most, &mut |piece, count| {
        let row = |number: usize| piece[number * rows.words..][..rows.words].split_at(HEAD_WORDS);
        let buckets = BUCKETS_PER_STRING * count;
        let bucket = |key: &[u64]| (mixing_hash(key.as_bytes()) as usize * buckets) >> 32;
        // Each bucket's rows are chained, and counted from 1. Several overlaps may have one string.
        let (mut firsts, mut nexts) = (Buffer::<u32>::zeroed(budget, buckets)?, Buffer::<u32>::zeroed(budget, count)?);
        for number in 0..count {
            nexts[number] = std::mem::replace(&mut firsts[bucket(row(number).1)], number as u32 + 1);
        }
        let mut found = Buffer::<f64>::zeroed(budget, count)?;
        terms.each_batch(&mut |keys, coefficients| {
            for (key, &coefficient) in keys.chunks_exact(terms.words).zip(coefficients) {
                let mut link = firsts[bucket(key)];
                while let Some(number) = (link as usize).checked_sub(1) {
                    if row(number).1 == key {
                        found[number] = coefficient;
                    }
                    link = nexts[number];
                }
            }
        })?;
        for (row, coefficient) in piece.chunks_exact(rows.words).zip(found.iter()) {
            sums[row[0] as usize].add(f64::from_bits(row[1]) * coefficient);
        }
        Ok(())
    })?;
    Ok(sums.into_iter().map(|sum| sum.total()).collect())
}

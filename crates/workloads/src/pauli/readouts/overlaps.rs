//! `Σ b_P c_P`, for each of some operators `Σ b_P P`.

use hashferry::{Budget, Buffer, CompensatedSum, Result, mixing_hash};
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

/// Of the strings that a rank lacks, about one in so many passes its filter.
const FILTER_BITS_PER_TERM: usize = 16;

/// Appends a string of an overlap. Overlaps come in order.
pub fn push_row(rows: &mut Vec<u64>, overlap: usize, coefficient: f64, key: &[u64]) {
    rows.extend([overlap as u64, coefficient.to_bits()].iter().chain(key));
}

/// What the terms add to each of so many overlaps. The bits do not depend on the size of the pieces.
pub fn sums(overlaps: usize, rows: &Rows<'_>, terms: Paulis<'_>) -> Result<Vec<f64>> {
    let (budget, mut sums) = (&rows.of.budget, vec![CompensatedSum::default(); overlaps]);
    let least = LEAST_PIECE_BYTES.div_ceil(8 * rows.words);
    let most = least.max(terms.terms.most() / TERMS_PER_STRING);
    // Other ranks have most of a long list's strings, and each piece costs a pass over the terms.
    let filter = (rows.count > 2 * most).then(|| Filter::new(budget, terms)).transpose()?;
    let mut piece = Buffer::<u64>::new(budget);
    rows.each_piece(least, &mut |some, _| {
        let may_be_here = |row: &&[u64]| filter.as_ref().is_none_or(|filter| filter.may_have(&row[HEAD_WORDS..]));
        for row in some.chunks_exact(rows.words).filter(may_be_here) {
            if piece.len() == most * rows.words {
                add(budget, &piece, terms, &mut sums)?;
                piece.clear();
            }
            piece.extend_from_slice(row)?;
        }
        Ok(())
    })?;
    if !piece.is_empty() {
        add(budget, &piece, terms, &mut sums)?;
    }
    Ok(sums.into_iter().map(|sum| sum.total()).collect())
}

/// One of so many.
fn place_of(key: &[u64], places: usize) -> usize {
    ((u128::from(mixing_hash(key.as_bytes())) * places as u128) >> 32) as usize
}

/// A bit for each of a rank's terms.
struct Filter(Buffer<u64>);

impl Filter {
    fn new(budget: &Budget, terms: Paulis<'_>) -> Result<Self> {
        let mut words = Buffer::<u64>::zeroed(budget, 1 + terms.terms.most() * FILTER_BITS_PER_TERM / 64)?;
        let bits = 64 * words.len();
        terms.each_batch(&mut |keys, _| {
            keys.chunks_exact(terms.words)
                .map(|key| place_of(key, bits))
                .for_each(|bit| words[bit / 64] |= 1 << (bit % 64));
        })?;
        Ok(Self(words))
    }

    fn may_have(&self, key: &[u64]) -> bool {
        let bit = place_of(key, 64 * self.0.len());
        self.0[bit / 64] >> (bit % 64) & 1 != 0
    }
}

/// Adds the shares of some rows to their overlaps.
fn add(budget: &Budget, piece: &[u64], terms: Paulis<'_>, sums: &mut [CompensatedSum]) -> Result<()> {
    let row_words = HEAD_WORDS + terms.words;
    let (count, key_of) = (piece.len() / row_words, |row: usize| &piece[row * row_words..][HEAD_WORDS..row_words]);
    let buckets = BUCKETS_PER_STRING * count;
    // Each bucket's rows are chained, and counted from 1. Several overlaps may have one string.
    let (mut firsts, mut nexts) = (Buffer::<u32>::zeroed(budget, buckets)?, Buffer::<u32>::zeroed(budget, count)?);
    for row in 0..count {
        nexts[row] = std::mem::replace(&mut firsts[place_of(key_of(row), buckets)], row as u32 + 1);
    }
    let mut found = Buffer::<f64>::zeroed(budget, count)?;
    terms.each_batch(&mut |keys, coefficients| {
        for (key, &coefficient) in keys.chunks_exact(terms.words).zip(coefficients) {
            let mut link = firsts[place_of(key, buckets)];
            while let Some(row) = (link as usize).checked_sub(1) {
                if key_of(row) == key {
                    found[row] = coefficient;
                }
                link = nexts[row];
            }
        }
    })?;
    for (row, coefficient) in piece.chunks_exact(row_words).zip(found.iter()) {
        sums[row[0] as usize].add(f64::from_bits(row[1]) * coefficient);
    }
    Ok(())
}

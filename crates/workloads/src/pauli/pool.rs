//! The slopes of gates that might be put first after the preparation, read from the propagated operator.
//!
//! The pool stays in the payload. A rank takes its terms past one piece of it at a time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use hashferry::{Algebra, Budget, Buffer, CompensatedSum, OwnTerms, Result, mixing_hash};
use zerocopy::IntoBytes;

use super::strings::Strings;

/// A row has a string's candidate and coefficient, and then two keys, as a gate has: its shift and its test.
const HEAD_WORDS: usize = 2;

/// What a string takes in a piece besides its row: its place in the index, and its sum.
const STRING_BYTES: usize = 16 + size_of::<CompensatedSum>();

/// A piece takes this much, or about as much as the rank's terms. So those are visited a few times for each string at most.
const LEAST_PIECE_BYTES: usize = 128 << 10;
const TERM_BYTES: usize = 16;

/// The words that are read at once for the generators' norms.
const NORM_WORDS: usize = 2048;

/// Appends a string of a candidate's generator to the rows of a pool. Candidates come in order.
pub fn push_row(rows: &mut Vec<u64>, candidate: usize, coefficient: f64, shift: &[u64], test: &[u64]) {
    rows.extend([&[candidate as u64, coefficient.to_bits()], shift, test].concat());
}

pub struct Pool {
    pub candidates: usize,
    /// Where its rows lie.
    pub file: Arc<File>,
    pub start: u64,
    pub bytes: u64,
    pub budget: Budget,
}

impl Pool {
    /// What some terms add to each slope. The bits do not depend on the size of the pieces.
    pub fn slopes(&self, algebra: &mut Strings, terms: OwnTerms<'_>) -> Result<Vec<f64>> {
        let (words, mut slopes) = (algebra.negative.len(), vec![0.0; self.candidates]);
        let row_words = HEAD_WORDS + 2 * words;
        let strings = self.bytes as usize / (8 * row_words);
        if strings == 0 {
            return Ok(slopes);
        }
        let piece_bytes = LEAST_PIECE_BYTES.max(count(terms)? * (TERM_BYTES + 2 * words));
        let most = (piece_bytes / (8 * row_words + STRING_BYTES)).clamp(1, strings);
        let _held = self.budget.reserve((most * STRING_BYTES) as u64)?;
        let (mut piece, mut latest) = (Buffer::<u64>::zeroed(&self.budget, most * row_words)?, None);
        let mut slope = CompensatedSum::default();
        for first in (0..strings).step_by(most) {
            let piece = &mut piece[..most.min(strings - first) * row_words];
            self.file.read_exact_at(piece.as_mut_bytes(), self.start + (8 * first * row_words) as u64)?;
            for (row, gain) in piece.chunks_exact(row_words).zip(gains(piece, algebra, terms)?) {
                if latest.replace(row[0]) != Some(row[0]) {
                    slope = CompensatedSum::default();
                }
                slope.add(gain.total());
                slopes[row[0] as usize] = slope.total();
            }
        }
        Ok(slopes)
    }

    /// The 1-norm of each generator, where keys have so many words.
    pub fn norms(&self, words: usize) -> Result<Vec<f64>> {
        let (row_words, mut norms) = (HEAD_WORDS + 2 * words, vec![0.0; self.candidates]);
        let (all_words, most_words) = (self.bytes as usize / 8, NORM_WORDS.next_multiple_of(row_words));
        let mut piece = Buffer::<u64>::zeroed(&self.budget, most_words.min(all_words))?;
        for first in (0..all_words).step_by(most_words) {
            let piece = &mut piece[..most_words.min(all_words - first)];
            self.file.read_exact_at(piece.as_mut_bytes(), self.start + 8 * first as u64)?;
            piece.chunks_exact(row_words).for_each(|row| norms[row[0] as usize] += f64::from_bits(row[1]).abs());
        }
        Ok(norms)
    }
}

fn count(terms: OwnTerms<'_>) -> Result<usize> {
    let mut count = 0;
    terms.each_batch(|_, coefficients| {
        count += coefficients.len();
        Ok(())
    })?;
    Ok(count)
}

/// What the terms add to the slope of each string. At θ = 0 a gate gives a term's partner its coefficient, with a sign, and
/// that partner is worth something only if the term and the gate flip the same qubits.
fn gains(piece: &[u64], algebra: &mut Strings, terms: OwnTerms<'_>) -> Result<Vec<CompensatedSum>> {
    let words = algebra.negative.len();
    let (row_words, mut scratch) = (HEAD_WORDS + 2 * words, vec![0; words]);
    let rows = piece.chunks_exact(row_words).map(|row| hash_of_flips(algebra, &row[HEAD_WORDS..], &mut scratch));
    let mut index = Vec::from_iter(rows.zip(0usize..));
    index.sort_unstable();
    let mut gains = vec![CompensatedSum::default(); index.len()];
    terms.each_batch(|keys, coefficients| {
        for (key, coefficient) in keys.chunks_exact(words).zip(coefficients) {
            let hash = hash_of_flips(algebra, key, &mut scratch);
            let later = &index[index.partition_point(|entry| entry.0 < hash)..];
            for &(_, string) in later.iter().take_while(|entry| entry.0 == hash) {
                let row = &piece[string * row_words..][..row_words];
                let (shift, test) = row[HEAD_WORDS..].split_at(words);
                let worth = worth_of_partner(algebra, key, shift, test, &mut scratch)?;
                gains[string].add(f64::from_bits(row[1]) * coefficient * worth);
            }
        }
        Ok(())
    })?;
    Ok(gains)
}

/// Of the key that starts there. Two that collide cost only time, since their partner is worth 0.
fn hash_of_flips(algebra: &Strings, key: &[u64], flips: &mut [u64]) -> u32 {
    flips.iter_mut().zip(key).for_each(|(flips, &word)| *flips = algebra.flips(word));
    mixing_hash(flips.as_bytes())
}

/// With the pair's sign, or 0 if the gate does not act on the key.
fn worth_of_partner(
    algebra: &mut Strings,
    key: &[u64],
    shift: &[u64],
    test: &[u64],
    partner: &mut [u64],
) -> Result<f64> {
    let (mut is_negative, mut worth) = ([false], [0.0]);
    if key.iter().zip(test).fold(0, |odd, (word, test)| odd ^ word & test).count_ones() % 2 == 1 {
        partner.iter_mut().zip(key.iter().zip(shift)).for_each(|(partner, (word, shift))| *partner = word ^ shift);
        algebra.signs(shift, key, &mut is_negative)?;
        algebra.worth(partner, &mut worth)?;
    }
    Ok(if is_negative[0] { -worth[0] } else { worth[0] })
}

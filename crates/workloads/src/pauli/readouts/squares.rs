//! Sums of the coefficients' squares: over the terms that anticommute with a string, and over those of one weight.

use hashferry::{Buffer, CompensatedSum, Result};
use multiversion::multiversion;

use super::{Paulis, Rows};
use crate::pauli::strings::{WORD_QUBITS, axes, conjugate};

/// Squares are added plainly until about so many terms have come, and those sums are then added with care.
const PLAIN_TERMS: usize = 1024;

/// The most that this rounds a sum by, as a share of it. A batch is shorter than `PLAIN_TERMS`.
pub const ROUNDING: f64 = PLAIN_TERMS as f64 * f64::EPSILON;

/// A bit for each OTOC of one pass over the terms.
type Mask = [u64; 2];

/// Given a batch's keys and coefficients, adds its squares to some sums.
type Adder<'a> = &'a dyn Fn(&[u64], &[f64], &mut [f64]);

struct Sums {
    plain: Vec<f64>,
    terms: usize,
    careful: Vec<CompensatedSum>,
}

impl Sums {
    /// So many sums over all terms.
    fn over(terms: Paulis<'_>, count: usize, add: Adder<'_>) -> Result<Vec<f64>> {
        let mut sums = Self { plain: vec![0.0; count], terms: 0, careful: vec![CompensatedSum::default(); count] };
        terms.each_batch(&mut |keys, coefficients| {
            add(keys, coefficients, &mut sums.plain);
            sums.terms += coefficients.len();
            if sums.terms >= PLAIN_TERMS {
                sums.carry();
            }
        })?;
        sums.carry();
        Ok(sums.careful.into_iter().map(|sum| sum.total()).collect())
    }

    fn carry(&mut self) {
        self.careful.iter_mut().zip(&mut self.plain).for_each(|(careful, plain)| careful.add(std::mem::take(plain)));
        self.terms = 0;
    }
}

#[inline(always)]
fn each_bit(words: &[u64], mut visit: impl FnMut(usize)) {
    for (place, mut word) in words.iter().copied().enumerate() {
        while word != 0 {
            visit(64 * place + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }
}

/// What the terms add to the OTOC of each row's key.
pub fn otocs(rows: &Rows<'_>, terms: Paulis<'_>) -> Result<Vec<f64>> {
    let mut otocs = Vec::new();
    rows.each_piece(8 * size_of::<Mask>(), &mut |piece, count| {
        let mut clashes = Buffer::<Mask>::zeroed(&rows.of.budget, 64 * terms.words)?;
        for (number, key) in piece.chunks_exact(terms.words).enumerate() {
            each_bit(key, |bit| clashes[conjugate(bit as u32) as usize][number / 64] |= 1 << (number % 64));
        }
        let sums = Sums::over(terms, count, &|keys, own, sums| add_by_string(&clashes, keys, own, sums))?;
        otocs.extend(sums.into_iter().map(|sum| 4.0 * sum));
        Ok(())
    })?;
    Ok(otocs)
}

/// `clashes` has the strings that each bit of a key anticommutes with.
#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn add_by_string(clashes: &[Mask], keys: &[u64], coefficients: &[f64], sums: &mut [f64]) {
    for (key, coefficient) in keys.chunks_exact(clashes.len() / 64).zip(coefficients) {
        let mut odd = Mask::default();
        each_bit(key, |bit| odd.iter_mut().zip(clashes[bit]).for_each(|(odd, own)| *odd ^= own));
        each_bit(&odd, |string| sums[string] += coefficient * coefficient);
    }
}

/// What the terms add to each of so many weights, which are none or all.
pub fn weights(count: usize, terms: Paulis<'_>) -> Result<Vec<f64>> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let within_keys = count.min(WORD_QUBITS as usize * terms.words + 1);
    let mut sums = Sums::over(terms, within_keys, &|keys, own, sums| add_by_weight(terms.words, keys, own, sums))?;
    sums.resize(count, 0.0);
    Ok(sums)
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn add_by_weight(words: usize, keys: &[u64], coefficients: &[f64], sums: &mut [f64]) {
    for (key, coefficient) in keys.chunks_exact(words).zip(coefficients) {
        let weight: u32 = key.iter().map(|&word| axes(word)).map(|(x, z)| (x | z).count_ones()).sum();
        sums[weight as usize] += coefficient * coefficient;
    }
}

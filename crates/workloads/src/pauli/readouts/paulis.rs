//! A rank's terms as Pauli strings, whatever its keys stand for.

use hashferry::{OwnTerms, Result};

use crate::job::Axis;
use crate::pauli::strings::{Basis, axes};

#[derive(Clone, Copy)]
pub struct Paulis<'a> {
    pub terms: OwnTerms<'a>,
    pub basis: Basis,
    /// Those of a key.
    pub words: usize,
}

impl Paulis<'_> {
    /// Visits all of them, a batch at a time: the keys back to back, and their coefficients.
    pub fn each_batch(self, visit: &mut dyn FnMut(&[u64], &[f64])) -> Result<()> {
        let (mut paulis, mut signed) = (Vec::new(), Vec::new());
        self.terms.each_batch(|keys, coefficients| {
            if let Basis::Paulis { .. } = self.basis {
                visit(keys, coefficients);
                return Ok(());
            }
            keys.clone_into(&mut paulis);
            signed.clear();
            signed.extend(paulis.chunks_exact_mut(self.words).zip(coefficients).map(|(key, own)| respell(key) * own));
            visit(&paulis, &signed);
            Ok(())
        })
    }
}

/// That of the string with these factors, each at its qubit's place.
pub fn key(words: usize, factors: impl Iterator<Item = (usize, Axis)>) -> Vec<u64> {
    let mut key = vec![0; words];
    for (place, axis) in factors {
        let (x, z) = axis.bits();
        key[place / 32] |= (u64::from(x) | u64::from(z) << 1) << (place % 32 * 2);
    }
    key
}

/// Makes the key of a Majorana string into that of its Pauli string, and returns the sign between the two.
fn respell(key: &mut [u64]) -> f64 {
    let (mut length, mut powers_of_i) = (0u32, 0);
    for word in key.iter_mut().rev() {
        // A qubit has X if it has its first Majorana, times Y for its second, times Z for each one of a later mode.
        let (first, second) = axes(*word);
        let later = [2, 4, 8, 16, 32].iter().fold((first ^ second) >> 2, |odd, step| odd ^ odd >> step);
        let tails = axes(later ^ u64::from(length % 2).wrapping_neg()).0;
        powers_of_i += (second & (first | tails)).count_ones() + 3 * (first & !second & tails).count_ones();
        length += word.count_ones();
        *word = first ^ second | (second ^ tails) << 1;
    }
    let hermitian = length.wrapping_mul(length.wrapping_sub(1)) / 2;
    if (powers_of_i + hermitian) & 2 == 0 { 1.0 } else { -1.0 }
}

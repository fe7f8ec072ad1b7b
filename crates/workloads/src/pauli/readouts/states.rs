//! Expectations in product states. A string's is the product of its factors' parts of their qubits' Bloch vectors.

use hashferry::{Buffer, Result};
use multiversion::multiversion;

use super::{Paulis, Rows};
use crate::pauli::strings::axes;

/// The states of one pass over the terms, which vectors take side by side.
const LANES: usize = 8;
type PerState = [f64; LANES];

/// What the terms add to the expectation in each row's state, which has x, y and z for each qubit of a key.
pub fn sums(rows: &Rows<'_>, terms: Paulis<'_>) -> Result<Vec<f64>> {
    let (qubits, mut all) = (rows.words / 3, Vec::new());
    rows.each_piece(LANES, &mut |piece, count| {
        // For each qubit, in the order of a factor's two bits.
        let mut parts = Buffer::<[PerState; 3]>::zeroed(&rows.of.budget, qubits)?;
        for (number, &[x, y, z]) in piece.as_chunks().0.iter().enumerate() {
            let own = parts[number % qubits].iter_mut().zip([x, z, y]);
            own.for_each(|(lanes, part)| lanes[number / qubits] = f64::from_bits(part));
        }
        let mut sums = [PerState::default(); 2];
        terms.each_batch(&mut |keys, coefficients| sums = add(&parts, terms.words, keys, coefficients, sums))?;
        all.extend((0..count).map(|lane| sums[0][lane] + sums[1][lane]));
        Ok(())
    })?;
    Ok(all)
}

/// Adds a batch to the sums, and to what their additions have rounded away.
#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn add(
    parts: &[[PerState; 3]],
    words: usize,
    keys: &[u64],
    coefficients: &[f64],
    so_far: [PerState; 2],
) -> [PerState; 2] {
    let [mut sums, mut lost] = so_far;
    for (key, &coefficient) in keys.chunks_exact(words).zip(coefficients) {
        let mut products = [coefficient; LANES];
        for (place, &word) in key.iter().enumerate() {
            let mut factors = axes(word).0 | axes(word).1;
            while factors != 0 {
                let bit = factors.trailing_zeros() as usize;
                let own = &parts[32 * place + bit / 2][(word >> bit & 3) as usize - 1];
                (0..LANES).for_each(|lane| products[lane] *= own[lane]);
                factors &= factors - 1;
            }
        }
        for lane in 0..LANES {
            let sum = sums[lane] + products[lane];
            let taken = sum - sums[lane];
            lost[lane] += (sums[lane] - (sum - taken)) + (products[lane] - taken);
            sums[lane] = sum;
        }
    }
    [sums, lost]
}

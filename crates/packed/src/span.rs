//! The span of some shifts, and hashes that are blind to it. Under such a hash, both ends of every pair that those
//! shifts make have one owner.

use std::ops::BitXor;

use crate::bits::set_bits;

/// A sum of shifts in a basis. No later one has its pivot bit.
pub struct BasisVector {
    key: Vec<u64>,
    /// The sum of those shifts' labels.
    pub label: u64,
    /// The place of that bit.
    pub pivot: usize,
}

impl BasisVector {
    /// What a shift adds to a basis, unless it lies in its span. `pivot_of` chooses one of a key's set bits.
    pub fn beyond(
        basis: &[Self],
        (key, label): (Vec<u64>, u64),
        pivot_of: fn(&[u64]) -> Option<usize>,
    ) -> Option<Self> {
        let mut new = Self { key, label, pivot: 0 };
        basis.iter().for_each(|other| new.clear_pivot_of(other));
        pivot_of(&new.key).map(|pivot| Self { pivot, ..new })
    }

    /// The places of its set bits, ascending.
    pub fn bits(&self) -> impl Iterator<Item = usize> {
        self.key.iter().enumerate().flat_map(|(word, &bits)| set_bits(bits).map(move |bit| 64 * word + bit))
    }

    /// Adds it to a key if that has its pivot, and returns whether it did.
    #[inline]
    pub fn reduce(&self, key: &mut [u64]) -> bool {
        let has_pivot = key[self.pivot / 64] >> (self.pivot % 64) & 1 != 0;
        if has_pivot {
            key.iter_mut().zip(&self.key).for_each(|(word, own)| *word ^= own);
        }
        has_pivot
    }

    fn clear_pivot_of(&mut self, other: &Self) {
        if other.reduce(&mut self.key) {
            self.label ^= other.label;
        }
    }
}

/// The place of a key's lowest set bit.
pub fn lowest_bit(key: &[u64]) -> Option<usize> {
    key.iter().position(|&word| word != 0).map(|word| 64 * word + key[word].trailing_zeros() as usize)
}

/// The place of its highest.
pub fn highest_bit(key: &[u64]) -> Option<usize> {
    key.iter().rposition(|&word| word != 0).map(|word| 64 * word + key[word].ilog2() as usize)
}

/// A basis for some shifts, each with a label. Each vector alone has its pivot bit.
pub fn reduced_basis(shifts: impl Iterator<Item = (Vec<u64>, u64)>) -> Vec<BasisVector> {
    let mut basis = Vec::new();
    for shift in shifts {
        if let Some(new) = BasisVector::beyond(&basis, shift, lowest_bit) {
            basis.iter_mut().for_each(|other| other.clear_pivot_of(&new));
            basis.push(new);
        }
    }
    basis
}

/// Changes the pivots' columns of a linear hash, so that it is 0 on the span of a basis.
pub fn make_blind<T: Copy + BitXor<Output = T>>(columns: &mut [T], basis: &[BasisVector]) {
    for vector in basis.iter().rev() {
        columns[vector.pivot] = vector.bits().fold(columns[vector.pivot], |hash, bit| hash ^ columns[bit]);
    }
}

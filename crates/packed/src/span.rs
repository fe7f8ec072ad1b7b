//! The span of some shifts, and hashes that are blind to it. Under such a hash, both ends of every pair that those
//! shifts make have one owner.

use crate::bits::set_bits;

/// A sum of shifts, which alone among the rows has its pivot bit.
pub struct Row {
    key: Vec<u64>,
    /// The sum of those shifts' labels.
    pub label: u64,
    /// The place of that bit.
    pub pivot: usize,
}

impl Row {
    /// The places of its set bits, ascending.
    pub fn bits(&self) -> impl Iterator<Item = usize> {
        self.key.iter().enumerate().flat_map(|(word, &bits)| set_bits(bits).map(move |bit| 64 * word + bit))
    }

    fn has(&self, bit: usize) -> bool {
        self.key[bit / 64] >> (bit % 64) & 1 != 0
    }

    fn clear_pivot_of(&mut self, other: &Self) {
        if self.has(other.pivot) {
            self.key.iter_mut().zip(&other.key).for_each(|(word, other)| *word ^= other);
            self.label ^= other.label;
        }
    }
}

/// The place of a key's lowest set bit.
pub fn lowest_bit(key: &[u64]) -> Option<usize> {
    key.iter().position(|&word| word != 0).map(|word| 64 * word + key[word].trailing_zeros() as usize)
}

/// A basis for some shifts, each with a label.
pub fn reduced_basis(shifts: impl Iterator<Item = (Vec<u64>, u64)>) -> Vec<Row> {
    let mut rows: Vec<Row> = Vec::new();
    for (key, label) in shifts {
        let mut row = Row { key, label, pivot: 0 };
        rows.iter().for_each(|other| row.clear_pivot_of(other));
        if let Some(pivot) = lowest_bit(&row.key) {
            row.pivot = pivot;
            rows.iter_mut().for_each(|other| other.clear_pivot_of(&row));
            rows.push(row);
        }
    }
    rows
}

/// Changes the pivots' columns of a linear hash, so that it is 0 on the span of a basis.
pub fn make_blind(columns: &mut [u64], basis: &[Row]) {
    for row in basis {
        columns[row.pivot] ^= row.bits().fold(0, |hash, bit| hash ^ columns[bit]);
    }
}

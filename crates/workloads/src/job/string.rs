//! Arithmetic on Pauli strings, and the Jordan-Wigner map between them and Majorana strings.
//!
//! Mode `q` has the Majoranas `2q`, which is `Z0 ... Z(q-1) Xq`, and `2q + 1`, which has Y in place of that X. A
//! Majorana string is the product of `k` of them in rising order, times `i^(k(k-1)/2)`, which makes it Hermitian.

use super::{Axis, Factor, PauliString};

/// A Pauli string times a power of i.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Phased {
    pub string: PauliString,
    /// Below 4.
    pub power: u8,
}

impl Phased {
    /// For a Hermitian one: 1 or -1.
    pub fn sign(&self) -> f64 {
        if self.power == 0 { 1.0 } else { -1.0 }
    }

    pub fn times_i(self, power: u8) -> Self {
        Self { power: (self.power + power) % 4, ..self }
    }

    pub fn times(&self, right: &Self) -> Self {
        let mut string = [&self.string[..], &right.string].concat();
        string.sort_by_key(|factor| factor.qubit);
        let mut product = Self { string: Vec::with_capacity(string.len()), power: (self.power + right.power) % 4 };
        for factors in string.chunk_by(|a, b| a.qubit == b.qubit) {
            product.push(factors[0].qubit, factors.iter().map(|factor| factor.axis));
        }
        product
    }

    /// Adds the product of some matrices on a qubit that it does not have yet.
    fn push(&mut self, qubit: u32, axes: impl Iterator<Item = Axis>) {
        let mut product: Option<Axis> = None;
        for right in axes {
            let Some(left) = product.replace(right) else { continue };
            let ((x, z), (right_x, right_z)) = (left.bits(), right.bits());
            product = Axis::of_bits(x ^ right_x, z ^ right_z);
            // XY = iZ, and so on round the axes.
            self.power = (self.power + [0, 1, 3][(3 + right as usize - left as usize) % 3]) % 4;
        }
        self.string.extend(product.map(|axis| Factor { qubit, axis }));
    }

    /// The Majorana string with these indices, which rise.
    pub fn of_majoranas(indices: &[u32]) -> Self {
        let length = indices.len();
        let mut product = Self::default().times_i((length * length.saturating_sub(1) / 2 % 4) as u8);
        let (mut later, mut next_qubit) = (length, 0);
        for own in indices.chunk_by(|a, b| a / 2 == b / 2) {
            let qubit = own[0] / 2;
            if later % 2 == 1 {
                product.string.extend((next_qubit..qubit).map(|qubit| Factor { qubit, axis: Axis::Z }));
            }
            (later, next_qubit) = (later - own.len(), qubit + 1);
            let axes = own.iter().map(|index| [Axis::X, Axis::Y][*index as usize % 2]);
            product.push(qubit, axes.chain((later % 2 == 1).then_some(Axis::Z)));
        }
        product
    }
}

/// The rising indices of the Majorana string that is a Pauli string, and the sign between the two.
pub fn majoranas(string: &[Factor]) -> (Vec<u32>, f64) {
    let (mut indices, mut is_odd) = (Vec::new(), false);
    for (place, &Factor { qubit, axis }) in string.iter().enumerate().rev() {
        let (x, z) = axis.bits();
        indices.extend((z ^ is_odd).then_some(2 * qubit + 1));
        indices.extend((x ^ z ^ is_odd).then_some(2 * qubit));
        is_odd ^= x;
        if is_odd {
            let gap = place.checked_sub(1).map_or(0, |below| string[below].qubit + 1)..qubit;
            indices.extend((2 * gap.start..2 * gap.end).rev());
        }
    }
    indices.reverse();
    let sign = Phased::of_majoranas(&indices).sign();
    (indices, sign)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_majorana_string_of_four_modes_is_its_product_and_maps_back() {
        for bits in 0..256u32 {
            let indices: Vec<u32> = (0..8).filter(|index| bits >> index & 1 != 0).collect();
            let product = indices.iter().fold(Phased::default(), |all, &one| all.times(&Phased::of_majoranas(&[one])));
            let string = Phased::of_majoranas(&indices);
            assert_eq!(string, product.times_i((indices.len() * (indices.len() + 7) / 2 % 4) as u8));
            assert_eq!((string.power % 2, majoranas(&string.string)), (0, (indices, string.sign())));
        }
    }
}

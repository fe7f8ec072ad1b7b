//! A step's Clifford gates, as a map of the keys that the ranks hold.
//!
//! They take each string to one other, with a sign. Where no cut-off goes by weight, the terms before the step are therefore
//! renamed, and the gates before it need not be passed again.

use serde::{Deserialize, Serialize};

use crate::job::{Axis, Clifford, Factor, PauliJob, Term};

const X_BITS: u64 = 0x5555_5555_5555_5555;

/// What one bit of a key becomes: `i^power`, times the X factors of a key, times its Z factors.
#[derive(Clone, Serialize, Deserialize)]
struct Image {
    bit: u32,
    power: u32,
    key: Vec<u64>,
}

/// The images of the bits that change, rising. A job that can grow has room in its keys for every qubit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Renaming(Vec<Image>);

/// A key stands for its X factors times its Z factors, and times `i` for each Y.
fn count_ys(key: &[u64]) -> u32 {
    key.iter().map(|word| (word & word >> 1 & X_BITS).count_ones()).sum()
}

fn inverse(gate: &Clifford) -> Clifford {
    let name = match gate.name.as_str() {
        "s" => "sdg",
        "sdg" => "s",
        "sx" => "sxdg",
        "sxdg" => "sx",
        own => own,
    };
    Clifford { name: name.into(), ..gate.clone() }
}

impl Renaming {
    /// For a job with no gates and no observable. `None` if the images are too large to work out.
    pub fn new(mut bare: PauliJob, cliffords: &[Clifford]) -> Option<Self> {
        let factors = (0..bare.qubits).flat_map(|qubit| [Axis::X, Axis::Z].map(|axis| Factor { qubit, axis }));
        bare.observable = factors.map(|factor| Term { pauli: vec![factor], coefficient: 1.0 }).collect();
        // Keys are in the frame of the initial state, so they go forth through the preparation, and back after the step.
        let undone = bare.additions.preparation.iter().rev().map(inverse);
        let gates = cliffords.iter().cloned().chain(undone);
        bare.additions.cliffords = gates.map(|gate| Clifford { after: 0, ..gate }).collect();
        let images = bare.absorbed()?.observable.into_iter().zip(&bare.observable).zip(0..);
        let changed = images.filter(|((image, own), _)| image != *own).map(|((image, _), bit)| {
            let mut key = vec![0; bare.qubits.div_ceil(32) as usize];
            for Factor { qubit, axis } in image.pauli {
                let (x, z) = axis.bits();
                key[qubit as usize / 32] |= (u64::from(x) | u64::from(z) << 1) << (qubit % 32 * 2);
            }
            Image { bit, power: count_ys(&key) + 2 * u32::from(image.coefficient < 0.0), key }
        });
        Some(Self(changed.collect()))
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|image| 2 * (size_of::<Image>() + size_of_val(&image.key[..])) as u64).sum()
    }

    /// Sets `renamed` to a key's image, and returns whether that has the sign -1.
    pub fn apply(&self, key: &[u64], renamed: &mut [u64]) -> bool {
        let mut power = count_ys(key);
        renamed.fill(0);
        for (word, mut bits) in key.iter().copied().enumerate() {
            while bits != 0 {
                let (bit, own) = (64 * word as u32 + bits.trailing_zeros(), [bits & bits.wrapping_neg()]);
                let (first, image) = match self.0.binary_search_by_key(&bit, |image| image.bit) {
                    Ok(place) => {
                        power += self.0[place].power;
                        (0, &self.0[place].key[..])
                    }
                    Err(_) => (word, &own[..]),
                };
                for (product, factor) in renamed[first..].iter_mut().zip(image) {
                    // Each new X changes sign as it passes a Z of the product so far.
                    power += 2 * (*product >> 1 & factor & X_BITS).count_ones();
                    *product ^= factor;
                }
                bits &= bits - 1;
            }
        }
        power.wrapping_sub(count_ys(renamed)) % 4 == 2
    }
}

//! Terms and gates whose bits are given as the words of a key.

use hashferry_core::Result;
use hashferry_packed::bits::set_bits;

use super::{Angle, CircuitWriter, Gate};

pub(crate) fn bits(key: &[u64]) -> Vec<u32> {
    key.iter().zip(0..).flat_map(|(&word, at)| set_bits(word).map(move |bit| 64 * at + bit as u32)).collect()
}

impl CircuitWriter {
    /// Like [`term`](Self::term), given the key itself.
    pub fn term_of_words(&mut self, key: &[u64], coefficient: f64) -> Result<()> {
        self.term(&bits(key), coefficient)
    }

    /// Like [`gate`](Self::gate), given the shift and the test as keys.
    pub fn gate_of_words(&mut self, shift: &[u64], test: &[u64], angle: Angle) -> Result<()> {
        self.gate(&Gate { shift: bits(shift), test: bits(test), angle })
    }
}

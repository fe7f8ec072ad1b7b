//! What stands for a key where the key itself is not kept: 88 bits that are linear in it.
//!
//! They are the key's own first 88 bits, plus a random word for each later bit. So short keys never collide, and any two
//! others do with a chance of 2^-88. Among ten billion terms, some two collide once in six million jobs.
//!
//! The words are drawn from the circuit's digest. Under one fixed map, the keys that collide would be the same in every job.

use crate::Result;
use crate::propagator::data::bits::{low_bits, mix};
use crate::propagator::data::key::{Images, KeyMaps};
use crate::propagator::data::wide::Draw;

pub const LOW_BITS: u32 = 63;
pub const HIGH_BITS: u32 = 25;

/// The maps of a key in a block: the gates that act on it, and the two parts of its fingerprint.
pub const MASK: usize = 0;
const LOW: usize = 1;
const HIGH: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub low: u64,
    pub high: u32,
}

impl Fingerprint {
    /// Sets their two maps.
    pub fn set_maps(maps: &mut KeyMaps, words: usize, seed: u64) -> Result<()> {
        for (map, first, width) in [(LOW, 0, LOW_BITS), (HIGH, LOW_BITS, HIGH_BITS)] {
            maps.draw(
                map,
                Draw { seed: mix(seed ^ u64::from(first)), origin: 0, shift: 0, width },
                LOW_BITS + HIGH_BITS,
            )?;
            maps.add(map, (first..(first + width).min(64 * words as u32)).map(|bit| (bit, 1 << (bit - first))))?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn of(images: Images) -> Self {
        Self { low: images[LOW], high: images[HIGH] as u32 }
    }

    /// That of the sum of both keys.
    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        Self { low: self.low ^ other.low, high: self.high ^ other.high }
    }

    /// A word whose high bits depend on all of it.
    #[inline(always)]
    pub fn quick_hash(self) -> u64 {
        let product = u128::from(self.low ^ 0x2545_F491_4F6C_DD1D) * u128::from(0x9E37_79B9_7F4A_7C15u64);
        ((product >> 64) as u64 ^ product as u64 ^ u64::from(self.high)).wrapping_mul(0xD6E8_FEB8_6659_FD93)
    }

    /// Spreads the bits, one to one, so that any of them will do as a hash.
    #[inline(always)]
    pub fn scrambled(self) -> Self {
        let spread = |word: u64| (word ^ word >> 31).wrapping_mul(0xD6E8_FEB8_6659_FD93) & low_bits(LOW_BITS);
        let low = spread(spread(self.low ^ u64::from(self.high).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 1));
        Self {
            low: low ^ low >> 31,
            high: self.high ^ (low.wrapping_mul(0xA076_1D64_78BD_642F) >> (64 - HIGH_BITS)) as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Budget;

    #[test]
    fn sparse_keys_differ_in_their_fingerprints_and_spread_evenly() {
        let mut maps = KeyMaps::new(&Budget::unlimited(), 5).unwrap();
        Fingerprint::set_maps(&mut maps, 5, 0).unwrap();
        let keys = (0..320)
            .flat_map(|first| (0..first).map(move |second| [first, second].map(|bit| (bit / 64, 1 << (bit % 64)))));
        let scrambled = Vec::from_iter(keys.map(|words| Fingerprint::of(maps.of_words(&words)).scrambled()));
        assert!(scrambled.iter().all(|print| print.low >> LOW_BITS == 0 && print.high >> HIGH_BITS == 0));
        assert_eq!(BTreeSet::from_iter(scrambled.iter().map(|print| (print.low, print.high))).len(), scrambled.len());
        let parts: [fn(&Fingerprint) -> u64; 3] =
            [|print| print.low % 16, |print| print.low >> 35 & 15, |print| (print.high >> (HIGH_BITS - 4)).into()];
        for (part, value) in parts.into_iter().flat_map(|part| (0..16).map(move |value| (part, value))) {
            let count = scrambled.iter().filter(|print| part(print) == value).count();
            assert!(count.abs_diff(scrambled.len() / 16) < 300, "{count}");
        }
    }
}

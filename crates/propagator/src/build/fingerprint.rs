//! What stands for a key where the key itself is not kept: 88 or 112 bits that are linear in it.
//!
//! They are the key's own first 88 bits, plus a random word for each later bit. So short keys never collide, and any two
//! others do with a chance of 2^-88 or 2^-112. A block, which has few terms, tells them apart by 95 of the bits.
//!
//! The words are drawn from the circuit's digest. Under one fixed map, the keys that collide would be the same in every job.

use hashferry_core::Result;
use hashferry_packed::bits::{low_bits, mix};
use hashferry_packed::key::{Images, KeyMaps, xor};
use hashferry_packed::wide::Draw;
use serde::{Deserialize, Serialize};

pub const LOW_BITS: u32 = 63;
pub const HIGH_BITS: u32 = 25;

/// The 24 bits that a wide fingerprint has beyond a narrow one.
pub type Tail = [u8; 3];

/// Among so many terms, two share a narrow fingerprint with a chance of 1.2e-10. With wide ones that chance is 1e-12 at
/// 10^11 terms. Unit tests cannot make so many.
const MOST_NARROW_TERMS: u64 = if cfg!(test) { 16 } else { 1 << 28 };

/// That of the fingerprints under which terms are filed. It is the same throughout a build, since those have no keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Width {
    #[default]
    Narrow,
    Wide,
}

impl Width {
    pub fn needed(terms: u64, words: usize) -> Self {
        if terms > MOST_NARROW_TERMS && words > 1 { Self::Wide } else { Self::Narrow }
    }

    #[inline(always)]
    pub fn tail_bytes(self) -> usize {
        if self == Self::Wide { size_of::<Tail>() } else { 0 }
    }

    /// The tail that starts these bytes, as a number, or 0 if fingerprints have none.
    #[inline(always)]
    pub fn read(self, bytes: &[u8]) -> u32 {
        if self == Self::Wide { u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0]) } else { 0 }
    }

    #[inline(always)]
    pub fn write(self, tail: u32, bytes: &mut [u8]) {
        if self == Self::Wide {
            bytes[..size_of::<Tail>()].copy_from_slice(&tail.to_le_bytes()[..size_of::<Tail>()]);
        }
    }
}

#[inline(always)]
pub fn tail(images: Images) -> Tail {
    *(images[HIGH] >> HIGH_BITS).to_le_bytes().first_chunk().expect("three of eight")
}

#[inline(always)]
pub fn tail_of_key(maps: &KeyMaps, key: &[u64]) -> Tail {
    tail(key.iter().copied().enumerate().map(|word| maps.of_words(&[word])).fold(Images::default(), xor))
}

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
            let drawn_bits = if map == HIGH { width + 8 * size_of::<Tail>() as u32 } else { width };
            let draw = Draw { seed: mix(seed ^ u64::from(first)), origin: 0, shift: 0, width: drawn_bits };
            maps.draw(map, draw, LOW_BITS + HIGH_BITS)?;
            maps.add(map, (first..(first + width).min(64 * words as u32)).map(|bit| (bit, 1 << (bit - first))))?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn of(images: Images) -> Self {
        Self { low: images[LOW], high: images[HIGH] as u32 }
    }

    /// Spreads the narrow fingerprint's bits, one to one, so that any of them will do as a hash.
    #[inline(always)]
    pub fn scrambled(self) -> Self {
        let spread = |word: u64| (word ^ word >> 31).wrapping_mul(0xD6E8_FEB8_6659_FD93) & low_bits(LOW_BITS);
        let high = self.high & low_bits(HIGH_BITS) as u32;
        let low = spread(spread(self.low ^ u64::from(high).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 1));
        Self { low: low ^ low >> 31, high: high ^ (low.wrapping_mul(0xA076_1D64_78BD_642F) >> (64 - HIGH_BITS)) as u32 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hashferry_core::{Budget, local};

    use super::*;
    use crate::{Algebra, Angle, Circuit, CircuitWriter, Gate, Propagator};

    /// It keeps the keys on one way from `FIRST` to the last, and only the last has a worth.
    #[derive(Clone)]
    struct Chain(Vec<u128>);

    const FIRST: u128 = 1 << 127;
    const LAST_BIT: u32 = 100;

    fn joined(keys: &[u64]) -> impl Iterator<Item = u128> {
        keys.chunks_exact(2).map(|key| u128::from(key[0]) | u128::from(key[1]) << 64)
    }

    impl Algebra for Chain {
        fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
            let shift = joined(shift).next().unwrap();
            is_negative.iter_mut().zip(joined(keys)).for_each(|(is_negative, key)| *is_negative = key & shift != 0);
            Ok(())
        }

        fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
            is_kept.iter_mut().zip(joined(keys)).for_each(|(is_kept, key)| *is_kept = self.0.contains(&key));
            Ok(())
        }

        fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
            worths
                .iter_mut()
                .zip(joined(keys))
                .for_each(|(worth, key)| *worth = f64::from(Some(&key) == self.0.last()));
            Ok(())
        }
    }

    /// Gates flip each of the first 88 bits, and some stages later the last bit. After the twelfth, so many do not turn.
    fn flips(pause: usize) -> Result<Circuit> {
        let mut circuit = CircuitWriter::new(2, 128);
        circuit.term_of_words(&[0, (FIRST >> 64) as u64], 1.0)?;
        // They must act on the terms, or the circuit leaves them out.
        let idle = |gates| std::iter::repeat_n(LAST_BIT + 1, gates);
        for shift in (0..12).chain(idle(pause)).chain(12..88).chain(idle(200)).chain([LAST_BIT]) {
            let angle = Angle::Parameter { index: shift as _, scale: 1.0 };
            circuit.gate(&Gate { shift: vec![shift], test: vec![127], angle })?;
        }
        Ok(circuit.finish())
    }

    #[test]
    fn a_build_with_many_terms_tells_apart_two_with_one_narrow_fingerprint() {
        assert_tells_apart(0);
    }

    #[test]
    fn so_does_one_that_had_filed_terms_while_they_were_few() {
        assert_tells_apart(200);
    }

    fn assert_tells_apart(pause: usize) {
        let mut maps = KeyMaps::new(&Budget::unlimited(), 2).unwrap();
        Fingerprint::set_maps(&mut maps, 2, flips(pause).unwrap().digest()).unwrap();
        let images = maps.of_words(&[(1, 1 << (LAST_BIT - 64))]);
        let unseen =
            u128::from(images[LOW]) | u128::from(images[HIGH] & low_bits(HIGH_BITS)) << LOW_BITS | 1 << LAST_BIT;
        let mut keys = Vec::from_iter((0..=LAST_BIT + 1).map(|bits| FIRST | unseen & ((1 << bits) - 1)));
        keys.dedup();
        // Gates on the way turn by a quarter, which leaves a term at 0 behind.
        let point = |on_the_way: f64| Vec::from_iter((0..128).map(|bit| on_the_way * (unseen >> bit & 1) as f64));
        for processes in [1, 3] {
            let found = local::run(processes, |world| {
                let built_at = point(std::f64::consts::FRAC_PI_2);
                let mut propagator =
                    Propagator::new(world, flips(pause)?, Chain(keys.clone()), &built_at[..], Some(1e-9))?;
                let terms = propagator.build(world)?.terms;
                assert!(propagator.state.findings.left_out.is_some(), "the bound on the value's error is lost");
                Ok((terms, propagator.evaluate(world, &point(1.2)[..])?.value))
            });
            let (terms, value) = found.unwrap()[0];
            assert_eq!(terms, keys.len() as u64);
            assert!((value - 1.2f64.sin().powi(keys.len() as i32 - 1)).abs() < 1e-14, "{value}");
        }
    }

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

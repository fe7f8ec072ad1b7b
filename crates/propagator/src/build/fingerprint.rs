//! What stands for a key where the key itself is not kept: 96 bits that are linear in it, and in large builds a [`Tail`].
//!
//! The 96 are the key's own first 88 bits, plus a random word for each later bit. So short keys never collide, and any two
//! others do with a chance of 2^-96 or 2^-112. A block, which has few terms, goes by 96.
//!
//! The words are drawn from the circuit's digest. Under one fixed map, the keys that collide would be the same in every job.

use hashferry_core::Result;
use hashferry_packed::bits::mix;
use hashferry_packed::key::{Images, KeyMaps};
use hashferry_packed::wide::Draw;
use serde::{Deserialize, Serialize};

use super::homes::Homes;

/// The bits of the high part that a key has too. The first of the others may be its [home](super::homes).
const OWN_HIGH_BITS: u32 = 24;

/// 2^64 over the golden ratio.
const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// The bits that a wide fingerprint has beyond a narrow one. They are never all 0.
pub type Tail = u16;

/// So many terms are filed without tails. One of 10^11 later terms passes for one of them with a chance of 1.3e-10, and for
/// one that has a tail with 1e-12. Unit tests cannot make so many.
const MOST_NARROW_TERMS: u64 = if cfg!(test) { 16 } else { 100_000_000 };

/// That of the fingerprints in notices. A term that was filed under a narrow one gets its tail from its next notice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Width {
    #[default]
    Narrow,
    Wide,
}

impl Width {
    pub fn needed(filed: u64, words: usize) -> Self {
        if filed > MOST_NARROW_TERMS && words > 1 { Self::Wide } else { Self::Narrow }
    }

    #[inline(always)]
    pub fn tail_bits(self) -> u32 {
        Tail::BITS * u32::from(self == Self::Wide)
    }
}

/// It need not be linear, since blocks do without it.
#[inline(always)]
pub fn tail(key: &[u64]) -> Tail {
    let hash = key.iter().zip(1u64..).fold(0, |hash, (&word, place)| hash ^ mix(word ^ place.wrapping_mul(GOLDEN)));
    (hash as Tail).max(1)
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
    pub fn set_maps(maps: &mut KeyMaps, words: usize, seed: u64, homes: Option<&Homes>) -> Result<()> {
        for (map, first, width) in [(LOW, 0, u64::BITS), (HIGH, u64::BITS, OWN_HIGH_BITS)] {
            let draw = Draw { seed: mix(seed ^ u64::from(first)), origin: 0, shift: 0, width: width.max(u32::BITS) };
            maps.draw(map, draw, u64::BITS + OWN_HIGH_BITS)?;
            maps.add(map, (first..(first + width).min(64 * words as u32)).map(|bit| (bit, 1 << (bit - first))))?;
        }
        let Some(homes) = homes else { return Ok(()) };
        for (bit, mark) in homes.marks() {
            let drawn = Self::of(maps.of_words(&[(bit as usize / 64, 1 << (bit % 64))])).high;
            let change = (drawn ^ u32::from(mark) << OWN_HIGH_BITS) & !(u32::MAX >> homes.bits);
            maps.add(HIGH, [(bit, change.into())])?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn of(images: Images) -> Self {
        Self { low: images[LOW], high: images[HIGH] as u32 }
    }

    /// Each of its bits depends on all of the fingerprint. With the high part, it stands for the low one.
    #[inline(always)]
    pub fn hash(self) -> u64 {
        mix(self.low ^ u64::from(self.high).wrapping_mul(GOLDEN))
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

    /// These bits are flipped first, which files more terms than may be narrow.
    const PRELUDE: std::ops::Range<u32> = 102..127;

    /// Some stages after those, gates flip each of the first 96 bits, and later still the last bit.
    fn flips() -> Result<Circuit> {
        let mut circuit = CircuitWriter::new(2, 128);
        circuit.term_of_words(&[0, (FIRST >> 64) as u64], 1.0)?;
        // They must act on the terms, or the circuit leaves them out.
        let idle = |gates| std::iter::repeat_n(LAST_BIT + 1, gates);
        for shift in PRELUDE.chain(idle(200)).chain(0..96).chain(idle(200)).chain([LAST_BIT]) {
            let angle = Angle::Parameter { index: shift as _, scale: 1.0 };
            circuit.gate(&Gate { shift: vec![shift], test: vec![127], angle })?;
        }
        Ok(circuit.finish())
    }

    #[test]
    fn a_build_with_many_terms_tells_apart_two_with_one_narrow_fingerprint() {
        let mut maps = KeyMaps::new(&Budget::unlimited(), 2).unwrap();
        Fingerprint::set_maps(&mut maps, 2, flips().unwrap().digest(), None).unwrap();
        let images = maps.of_words(&[(1, 1 << (LAST_BIT - 64))]);
        let unseen = u128::from(images[LOW]) | u128::from(images[HIGH] as u32) << 64 | 1 << LAST_BIT;
        let mut keys = vec![FIRST];
        for bit in PRELUDE.chain((0..=LAST_BIT).filter(|bit| unseen >> bit & 1 == 1)) {
            keys.push(keys[keys.len() - 1] | 1 << bit);
        }
        let flipped = keys[keys.len() - 1];
        // Gates on the way turn by a quarter, which leaves a term at 0 behind.
        let point = |on_the_way: f64| Vec::from_iter((0..128).map(|bit| on_the_way * (flipped >> bit & 1) as f64));
        for processes in [1, 3] {
            let found = local::run(processes, |world| {
                let built_at = point(std::f64::consts::FRAC_PI_2);
                let mut propagator = Propagator::new(world, flips()?, Chain(keys.clone()), &built_at[..], Some(1e-9))?;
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
        Fingerprint::set_maps(&mut maps, 5, 0, None).unwrap();
        let keys = (0..320)
            .flat_map(|first| (0..first).map(move |second| [first, second].map(|bit| (bit / 64, 1 << (bit % 64)))));
        let prints = Vec::from_iter(keys.map(|words| Fingerprint::of(maps.of_words(&words))));
        assert_eq!(BTreeSet::from_iter(prints.iter().map(|print| (print.hash(), print.high))).len(), prints.len());
        let parts: [fn(&Fingerprint) -> u64; 3] = [
            |print| print.hash() % 16,
            |print| print.hash() >> 60,
            |print| ((print.high ^ print.hash() as u32) >> 28).into(),
        ];
        for (part, value) in parts.into_iter().flat_map(|part| (0..16).map(move |value| (part, value))) {
            let count = prints.iter().filter(|print| part(print) == value).count();
            assert!(count.abs_diff(prints.len() / 16) < 300, "{count}");
        }
    }
}

//! From masks to the product or the sum of one number for each of their bits.
//!
//! Every version joins the entries of a byte's two nibbles first, and then the bytes in order. A table of 256 entries
//! therefore gives the same bits as two of 16.

use std::marker::PhantomData;

use multiversion::multiversion;

use super::{LANES, Lanes};
use crate::pauli::blocks::set_bits;

/// How numbers are joined.
pub trait Join {
    const MULTIPLIES: bool;

    #[inline(always)]
    fn join(a: f64, b: f64) -> f64 {
        if Self::MULTIPLIES { a * b } else { a + b }
    }
}

pub struct Product;
pub struct Sum;

impl Join for Product {
    const MULTIPLIES: bool = true;
}

impl Join for Sum {
    const MULTIPLIES: bool = false;
}

/// The tables for the two nibbles of a byte.
pub(super) type Nibbles = [[f64; 16]; 2];

/// Some tables in a row, each for another byte of a mask.
#[derive(Clone, Copy)]
pub struct Span {
    first: usize,
    /// The lowest bit of each of those bytes.
    bytes: u64,
}

impl Span {
    /// For each byte in which a mask has a bit: which it is, and the place of its table.
    #[inline(always)]
    pub(super) fn used_by(self, masks: &Masks) -> impl Iterator<Item = (usize, usize)> {
        let place = move |bit: usize| self.first + (self.bytes & !(u64::MAX << bit)).count_ones() as usize;
        set_bits(self.bytes & bytes_with(masks.used)).map(move |bit| (bit / 8, place(bit)))
    }
}

/// The lowest bit of each byte that is not 0.
#[inline(always)]
fn bytes_with(bits: u64) -> u64 {
    [4, 2, 1].into_iter().fold(bits, |bits, shift| bits | bits >> shift) & u64::from_le_bytes([1; 8])
}

/// Tables for some bytes of a mask.
pub struct Tables<J> {
    narrow: Vec<Nibbles>,
    /// The same with an entry for each value of a byte, or none.
    wide: Vec<[f64; 256]>,
    join: PhantomData<J>,
}

impl<J> Default for Tables<J> {
    fn default() -> Self {
        Self { narrow: Vec::new(), wide: Vec::new(), join: PhantomData }
    }
}

impl<J: Join> Tables<J> {
    /// Adds tables that join the numbers of those bits of a mask that are among `bits`.
    pub fn add(&mut self, bits: u64, number: impl Fn(usize) -> f64) -> Span {
        let (first, neutral) = (self.narrow.len(), f64::from(u8::from(J::MULTIPLIES)));
        let nibble = |shift: usize| {
            let mut table = [neutral; 16];
            for bit in 0..4 {
                let number = if bits >> (shift + bit) & 1 != 0 { number(shift + bit) } else { neutral };
                (0..1 << bit).for_each(|index| table[index + (1 << bit)] = J::join(table[index], number));
            }
            table
        };
        let bytes = bytes_with(bits);
        self.narrow.reserve_exact(bytes.count_ones() as usize);
        self.narrow.extend(set_bits(bytes).map(|shift| [nibble(shift), nibble(shift + 4)]));
        Span { first, bytes }
    }

    /// Halves the lookups of a processor that must make them one at a time, if that takes no more than `most` tables.
    pub fn widen(&mut self, most: usize) {
        if !has_avx512() && self.narrow.len() <= most {
            self.fill_wide();
        }
    }

    fn fill_wide(&mut self) {
        self.wide = vec![[0.0; 256]; self.narrow.len()];
        for (wide, [low, high]) in self.wide.iter_mut().zip(&self.narrow) {
            for (row, &high) in wide.as_chunks_mut().0.iter_mut().zip(high) {
                *row = low.map(|low| J::join(low, high));
            }
        }
    }

    /// Joins each mask's entries in some tables to its lane.
    #[inline(always)]
    pub fn join(&self, span: Span, masks: &Masks, into: &mut Lanes<f64>) {
        #[cfg(target_arch = "x86_64")]
        if has_avx512() {
            // SAFETY: the processor has the feature.
            return unsafe { super::avx512::join_entries::<J>(&self.narrow, span, masks, into) };
        }
        join_one_by_one(self, span, masks, into);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn join_one_by_one<J: Join>(tables: &Tables<J>, span: Span, masks: &Masks, into: &mut Lanes<f64>) {
    for (byte, place) in span.used_by(masks) {
        match (tables.wide.get(place), &tables.narrow[place]) {
            (Some(wide), _) => join_byte::<J>(byte, masks, into, |index| wide[index]),
            (None, [low, high]) => {
                join_byte::<J>(byte, masks, into, |index| J::join(low[index % 16], high[index / 16]))
            }
        }
    }
}

#[inline(always)]
fn join_byte<J: Join>(byte: usize, masks: &Masks, into: &mut Lanes<f64>, entry: impl Fn(usize) -> f64) {
    let at = if cfg!(target_endian = "big") { 7 - byte % 8 } else { byte % 8 };
    let groups: &[[[u8; 8]; 16]; LANES / 16] = zerocopy::transmute_ref!(masks.lanes);
    for (group, into) in groups.iter().zip(into.as_chunks_mut::<16>().0).take(masks.count.div_ceil(16)) {
        into.iter_mut().zip(group).for_each(|(lane, mask)| *lane = J::join(*lane, entry(mask[at].into())));
    }
}

/// A block of masks.
pub struct Masks<'a> {
    lanes: &'a Lanes<u64>,
    /// The masks from here on are 0.
    count: usize,
    /// The bits that any has. The terms of a block are alike, so whole bytes are often unused.
    pub used: u64,
}

impl<'a> Masks<'a> {
    /// The masks from `count` on must be 0.
    #[inline(always)]
    pub fn new(lanes: &'a Lanes<u64>, count: usize) -> Self {
        Self { lanes, count, used: lanes.iter().fold(0, |used, mask| used | mask) }
    }
}

impl std::ops::Deref for Masks<'_> {
    type Target = Lanes<u64>;

    #[inline(always)]
    fn deref(&self) -> &Lanes<u64> {
        self.lanes
    }
}

#[inline(always)]
fn has_avx512() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::lanes;
    use super::*;

    fn check<J: Join>(bits: u64, numbers: &[f64], masks: &Masks) {
        let mut tables = Tables::<J>::default();
        tables.add(!bits, |_| 2.0);
        let span = tables.add(bits, |bit| numbers[bit]);
        let [mut chosen, mut narrow, mut wide] = [[0.7; LANES]; 3];
        tables.join(span, masks, &mut chosen);
        join_one_by_one(&tables, span, masks, &mut narrow);
        tables.fill_wide();
        join_one_by_one(&tables, span, masks, &mut wide);
        assert_eq!(chosen.map(f64::to_bits), narrow.map(f64::to_bits));
        assert_eq!(chosen.map(f64::to_bits), wide.map(f64::to_bits));
        for (found, mask) in chosen.iter().zip(masks.iter()) {
            let set = (0..64).filter(|bit| (mask & bits) >> bit & 1 != 0);
            let expected = set.fold(0.7, |joined, bit| J::join(joined, numbers[bit]));
            assert!((found / expected - 1.0).abs() < 1e-14, "{found} is not {expected}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_version_gives_the_same_bits(
            words in prop::collection::vec(any::<u64>(), 0..=LANES),
            shifts in [0..64, 0..64],
            bits: u64,
            numbers in prop::collection::vec(0.1..1.0f64, 64),
        ) {
            let masks = lanes(words.iter().map(|word| word << shifts[0]));
            check::<Product>(bits >> shifts[1], &numbers, &Masks::new(&masks, words.len()));
            check::<Sum>(bits >> shifts[1], &numbers, &Masks::new(&masks, words.len()));
        }
    }
}

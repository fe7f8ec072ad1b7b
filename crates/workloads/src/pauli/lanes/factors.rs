//! From masks to the product or the sum of one number for each of their bits.
//!
//! Every version joins the entries of a byte's two nibbles first, and then the bytes in order. A table of 256 entries
//! therefore gives the same bits as two of 16.

use std::marker::PhantomData;
use std::ops::Range;

use super::{LANES, Lanes};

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

/// The tables for one byte of a mask.
pub(super) struct Byte {
    pub(super) at: u8,
    pub(super) nibbles: [[f64; 16]; 2],
}

impl Byte {
    #[inline(always)]
    pub(super) fn reads(&self, bits: u64) -> bool {
        (bits >> (8 * self.at)) as u8 != 0
    }
}

/// Tables for some bytes of a mask.
pub struct Tables<J> {
    bytes: Vec<Byte>,
    /// The same with an entry for each value of a byte, or none.
    wide: Vec<[f64; 256]>,
    join: PhantomData<J>,
}

impl<J> Default for Tables<J> {
    fn default() -> Self {
        Self { bytes: Vec::new(), wide: Vec::new(), join: PhantomData }
    }
}

impl<J: Join> Tables<J> {
    /// Adds tables that join the numbers of those bits of a mask that are among `bits`, and returns their places.
    pub fn add(&mut self, bits: u64, number: impl Fn(usize) -> f64) -> Range<usize> {
        let (first, neutral) = (self.bytes.len(), f64::from(u8::from(J::MULTIPLIES)));
        let nibble = |shift: usize| {
            let mut table = [neutral; 16];
            for bit in 0..4 {
                let number = if bits >> (shift + bit) & 1 != 0 { number(shift + bit) } else { neutral };
                (0..1 << bit).for_each(|index| table[index + (1 << bit)] = J::join(table[index], number));
            }
            table
        };
        for at in (0..8).filter(|at| (bits >> (8 * at)) as u8 != 0) {
            self.bytes.push(Byte { at: at as u8, nibbles: [nibble(8 * at), nibble(8 * at + 4)] });
        }
        first..self.bytes.len()
    }

    /// Halves the lookups of a processor that must make them one at a time, if that takes no more than `most` tables.
    pub fn widen(&mut self, most: usize) {
        if !has_avx512() && self.bytes.len() <= most {
            self.fill_wide();
        }
    }

    fn fill_wide(&mut self) {
        self.wide = vec![[0.0; 256]; self.bytes.len()];
        for (wide, Byte { nibbles: [low, high], .. }) in self.wide.iter_mut().zip(&self.bytes) {
            for (row, &high) in wide.as_chunks_mut().0.iter_mut().zip(high) {
                *row = low.map(|low| J::join(low, high));
            }
        }
    }

    /// The places of all tables.
    pub fn all(&self) -> Range<usize> {
        0..self.bytes.len()
    }

    /// Joins each mask's entries in some tables to its lane.
    #[inline(always)]
    pub fn join(&self, tables: Range<usize>, masks: &Masks, into: &mut Lanes<f64>) {
        if masks.used == 0 {
            return;
        }
        #[cfg(target_arch = "x86_64")]
        if has_avx512() {
            // SAFETY: the processor has the feature.
            return unsafe { super::avx512::join_entries::<J>(&self.bytes[tables], masks.used, masks.lanes, into) };
        }
        self.join_one_by_one(tables, masks, into);
    }

    #[inline(never)]
    fn join_one_by_one(&self, tables: Range<usize>, masks: &Masks, into: &mut Lanes<f64>) {
        let bytes = &self.bytes[tables.clone()];
        match self.wide.get(tables) {
            Some(wide) => join_in_groups::<J, _>(bytes.iter().zip(wide), masks, into, |wide, index| wide[index]),
            None => {
                let entry = |[low, high]: &[[f64; 16]; 2], index: usize| J::join(low[index % 16], high[index / 16]);
                join_in_groups::<J, _>(bytes.iter().map(|byte| (byte, &byte.nibbles)), masks, into, entry);
            }
        }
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

/// Eight lanes stay in registers while the tables pass by. There are at most eight tables.
#[inline(always)]
fn join_in_groups<'t, J: Join, T: 't>(
    mut tables: impl Iterator<Item = (&'t Byte, &'t T)> + Clone,
    masks: &Masks,
    into: &mut Lanes<f64>,
    entry: impl Fn(&T, usize) -> f64,
) {
    let all = tables.clone();
    let Some((_, any)) = tables.next() else { return };
    let (mut used, mut count) = ([(0, any); 8], 0);
    for (byte, table) in all {
        used[count % 8] = (usize::from(if cfg!(target_endian = "big") { 7 - byte.at } else { byte.at }), table);
        count += usize::from(byte.reads(masks.used));
    }
    let groups: &[[[u8; 8]; 8]; LANES / 8] = zerocopy::transmute_ref!(masks.lanes);
    for (group, into) in groups.iter().zip(into.as_chunks_mut::<8>().0).take(masks.count.div_ceil(8)) {
        *into = used[..count].iter().fold(*into, |lanes, &(at, table)| {
            std::array::from_fn(|lane| J::join(lanes[lane], entry(table, group[lane][at % 8].into())))
        });
    }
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
        let places = tables.add(bits, |bit| numbers[bit]);
        let [mut chosen, mut narrow, mut wide] = [[0.7; LANES]; 3];
        tables.join(places.clone(), masks, &mut chosen);
        tables.join_one_by_one(places.clone(), masks, &mut narrow);
        tables.fill_wide();
        tables.join_one_by_one(places, masks, &mut wide);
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

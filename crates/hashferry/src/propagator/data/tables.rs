//! From masks of gates to the product of their cosines, and the like.
//!
//! Every version joins the entries of a byte's two nibbles first, and then the bytes in order, so all give the same
//! bits, whatever the processor and however many points are evaluated together.

use std::marker::PhantomData;

use multiversion::multiversion;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::bits::set_bits;

/// One number for each of `L` points.
pub type Lanes<const L: usize> = [f64; L];

/// Combines two sets of lanes, point by point.
#[inline(always)]
pub fn zip<const L: usize>(mut a: Lanes<L>, b: Lanes<L>, combine: impl Fn(f64, f64) -> f64) -> Lanes<L> {
    for lane in 0..L {
        a[lane] = combine(a[lane], b[lane]);
    }
    a
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Multiply,
    Xor,
    Or,
    Max,
}

/// How the entries of gates are joined.
pub trait Join {
    type Entry: Copy + FromBytes + IntoBytes + Immutable;
    const NEUTRAL: Self::Entry;
    const OPERATION: Operation;

    fn join(a: Self::Entry, b: Self::Entry) -> Self::Entry;
}

pub struct Product<const L: usize>;

impl<const L: usize> Join for Product<L> {
    type Entry = Lanes<L>;
    const NEUTRAL: Lanes<L> = [1.0; L];
    const OPERATION: Operation = Operation::Multiply;

    #[inline(always)]
    fn join(a: Lanes<L>, b: Lanes<L>) -> Lanes<L> {
        zip(a, b, |a, b| a * b)
    }
}

macro_rules! word_joins {
    ($($name:ident: $join:expr),+) => {$(
        pub struct $name;

        impl Join for $name {
            type Entry = u64;
            const NEUTRAL: u64 = 0;
            const OPERATION: Operation = Operation::$name;

            #[inline(always)]
            fn join(a: u64, b: u64) -> u64 {
                $join(a, b)
            }
        }
    )+};
}

word_joins!(Xor: std::ops::BitXor::bitxor, Or: std::ops::BitOr::bitor, Max: u64::max);

/// For each byte of a mask, the joined entries of its low nibble and of its high one.
pub struct Tables<J: Join> {
    nibbles: [[[J::Entry; 16]; 2]; 8],
    join: PhantomData<J>,
}

impl<J: Join> Tables<J> {
    /// From the entries of up to 64 gates.
    #[inline(always)]
    pub fn new(entries: &[J::Entry]) -> Self {
        let mut all = [J::NEUTRAL; 64];
        all[..entries.len()].copy_from_slice(entries);
        let mut tables = Self { nibbles: FromZeros::new_zeroed(), join: PhantomData };
        tables.set(&all);
        tables
    }

    #[inline(always)]
    pub fn set(&mut self, entries: &[J::Entry; 64]) {
        for (table, &[a, b, c, d]) in self.nibbles.as_flattened_mut().iter_mut().zip(entries.as_chunks().0) {
            let (low, high) = ([J::NEUTRAL, a, b, J::join(a, b)], [J::NEUTRAL, c, d, J::join(c, d)]);
            for index in 0..16 {
                table[index] = J::join(low[index % 4], high[index / 4]);
            }
        }
    }

    /// Joins to each of `into` the entries of the gates in its mask.
    #[inline(always)]
    pub fn join(&self, masks: &[u64], into: &mut [J::Entry]) {
        assert_eq!(masks.len(), into.len());
        #[cfg(target_arch = "x86_64")]
        if size_of::<J::Entry>() == 8 && super::avx512::join::<J>(self.nibbles.as_bytes(), masks, into.as_mut_bytes()) {
            return;
        }
        join_portably(self, masks, into);
    }
}

#[multiversion(targets("x86_64+avx512f+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2"))]
fn join_portably<J: Join>(tables: &Tables<J>, masks: &[u64], into: &mut [J::Entry]) {
    // Neighbours are alike, so a few of them leave whole bytes unused.
    for (masks, into) in masks.chunks(16).zip(into.chunks_mut(16)) {
        for byte in used_bytes(masks) {
            let [low, high] = &tables.nibbles[byte % 8];
            for (mask, into) in masks.iter().zip(&mut *into) {
                let index = (mask >> (8 * byte)) as usize;
                *into = J::join(*into, J::join(low[index % 16], high[index / 16 % 16]));
            }
        }
    }
}

/// The bytes in which some mask has a bit.
#[inline(always)]
pub(super) fn used_bytes(masks: &[u64]) -> impl Iterator<Item = usize> + use<> {
    let used = masks.iter().fold(0, |used, mask| used | mask);
    let spread = [4, 2, 1].into_iter().fold(used, |bits, shift| bits | bits >> shift);
    set_bits(spread & u64::from_le_bytes([1; 8])).map(|bit| bit / 8)
}

/// Adds each of `numbers` to the sums of the gates in its mask, in order.
#[inline(always)]
pub fn sum_by_gate<const L: usize>(masks: &[u64], numbers: &[Lanes<L>], sums: &mut [Lanes<L>; 64]) {
    #[cfg(target_arch = "x86_64")]
    if L == 1 && super::avx512::sum_by_gate(masks, numbers.as_flattened(), sums.as_flattened_mut()) {
        return;
    }
    sum_portably(masks, numbers, sums);
}

#[multiversion(targets("x86_64+avx512f+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2"))]
fn sum_portably<const L: usize>(masks: &[u64], numbers: &[Lanes<L>], sums: &mut [Lanes<L>; 64]) {
    for (&mask, &number) in masks.iter().zip(numbers) {
        set_bits(mask).for_each(|gate| sums[gate % 64] = zip(sums[gate % 64], number, |a, b| a + b));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// What the chosen version gives, once it has agreed with the portable one.
    fn joined<J: Join>(entries: impl Iterator<Item = J::Entry>, masks: &[u64], start: J::Entry) -> Vec<J::Entry> {
        let (tables, mut chosen) = (Tables::<J>::new(&entries.collect::<Vec<_>>()), vec![start; masks.len()]);
        let mut portable = chosen.clone();
        tables.join(masks, &mut chosen);
        join_portably(&tables, masks, &mut portable);
        assert_eq!(chosen.as_bytes(), portable.as_bytes());
        chosen
    }

    fn check_words<J: Join<Entry = u64>>(entries: &[u64], masks: &[u64]) {
        let expected = masks.iter().map(|&mask| set_bits(mask).fold(9, |all, gate| J::join(all, entries[gate])));
        assert!(expected.eq(joined::<J>(entries.iter().copied(), masks, 9)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_version_gives_the_same_bits(
            words in vec((any::<u64>(), -1.0..1.0f64), 0..150),
            shift in 0..64,
            entries in vec(any::<u64>(), 64),
            cosines in vec(0.1..1.0f64, 64),
        ) {
            let (masks, numbers): (Vec<_>, Vec<_>) = words.iter().map(|&(word, x)| (word << shift, [x])).unzip();
            check_words::<Xor>(&entries, &masks);
            check_words::<Or>(&entries, &masks);
            check_words::<Max>(&entries, &masks);
            let alone = joined::<Product<1>>(cosines.iter().map(|&cosine| [cosine]), &masks, [0.7]);
            let together = joined::<Product<4>>(cosines.iter().map(|&cosine| [cosine; 4]), &masks, [0.7; 4]);
            for ((&[alone], together), &mask) in alone.iter().zip(together).zip(&masks) {
                let expected = set_bits(mask).fold(0.7, |product, gate| product * cosines[gate]);
                prop_assert!(together == [alone; 4] && (alone / expected - 1.0).abs() < 1e-14);
            }

            let [mut chosen, mut portable] = [[[0.0]; 64]; 2];
            sum_by_gate(&masks, &numbers, &mut chosen);
            sum_portably(&masks, &numbers, &mut portable);
            prop_assert_eq!(chosen.as_bytes(), portable.as_bytes());
        }
    }
}

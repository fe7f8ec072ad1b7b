//! From masks of gates to the product of their cosines, and the like.
//!
//! Every version joins the entries of a byte's two nibbles first, and then the bytes in order, so all give the same
//! bits, whatever the processor and however many points are evaluated together.

use std::marker::PhantomData;

use multiversion::multiversion;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::bits::set_bits;

/// The masks that the portable versions take together, so that a place fits a byte.
pub(crate) const CHUNK: usize = 256;

/// One number for each of `L` points.
pub type PerPoint<const L: usize> = [f64; L];

/// Combines two sets of lanes, point by point.
#[inline(always)]
pub fn zip<const L: usize>(mut a: PerPoint<L>, b: PerPoint<L>, combine: impl Fn(f64, f64) -> f64) -> PerPoint<L> {
    for lane in 0..L {
        a[lane] = combine(a[lane], b[lane]);
    }
    a
}

/// Tells the vector code which instruction makes a [`Join`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    /// That of [`Product`].
    Multiply,
    /// That of [`Total`].
    Add,
    /// That of [`Xor`].
    Xor,
    /// That of [`Or`].
    Or,
    /// That of [`Sum`].
    Sum,
}

/// How the entries of gates are joined.
pub trait Join {
    /// What each gate has.
    type Entry: Copy + FromBytes + IntoBytes + Immutable;
    /// What a mask with no gates gives.
    const NEUTRAL: Self::Entry;
    /// What [`join`](Self::join) does.
    const OPERATION: Operation;

    /// The entry of two sets of gates together.
    fn join(a: Self::Entry, b: Self::Entry) -> Self::Entry;
}

/// Multiplies floats, for each of `L` points.
pub struct Product<const L: usize>;

impl<const L: usize> Join for Product<L> {
    type Entry = PerPoint<L>;
    const NEUTRAL: PerPoint<L> = [1.0; L];
    const OPERATION: Operation = Operation::Multiply;

    #[inline(always)]
    fn join(a: PerPoint<L>, b: PerPoint<L>) -> PerPoint<L> {
        zip(a, b, |a, b| a * b)
    }
}

/// Adds floats.
pub struct Total;

impl Join for Total {
    type Entry = f64;
    const NEUTRAL: f64 = 0.0;
    const OPERATION: Operation = Operation::Add;

    #[inline(always)]
    fn join(a: f64, b: f64) -> f64 {
        a + b
    }
}

macro_rules! word_joins {
    ($($name:ident: $join:expr),+) => {$(
        /// Joins words by the operation of this name.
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

word_joins!(Xor: std::ops::BitXor::bitxor, Or: std::ops::BitOr::bitor, Sum: u64::wrapping_add);

/// For each byte of a mask, the joined entries of its low nibble and of its high one.
#[repr(align(64))]
pub struct Tables<J: Join> {
    nibbles: [[[J::Entry; 16]; 2]; 8],
    /// The gates of the bytes whose tables may change anything.
    used: u64,
    join: PhantomData<J>,
}

impl<J: Join> Tables<J> {
    /// Tables that are yet to be [set](Self::set).
    #[inline(always)]
    pub fn empty() -> Self {
        Self { nibbles: FromZeros::new_zeroed(), used: u64::MAX, join: PhantomData }
    }

    /// Fills the tables from the entry of each gate.
    #[inline(always)]
    pub fn set(&mut self, entries: &[J::Entry; 64]) {
        if J::OPERATION == Operation::Xor {
            self.used = used_gates(entries.as_bytes());
        }
        #[cfg(target_arch = "x86_64")]
        if size_of::<J::Entry>() == 8
            && super::avx512::set::<J>(self.nibbles.as_mut_bytes(), entries.as_bytes(), J::NEUTRAL.as_bytes())
        {
            return;
        }
        self.set_portably(entries);
    }

    #[inline(always)]
    fn set_portably(&mut self, entries: &[J::Entry; 64]) {
        for (table, &[a, b, c, d]) in self.nibbles.as_flattened_mut().iter_mut().zip(entries.as_chunks().0) {
            let (low, high) = ([J::NEUTRAL, a, b, J::join(a, b)], [J::NEUTRAL, c, d, J::join(c, d)]);
            for index in 0..16 {
                table[index] = J::join(low[index % 4], high[index / 4]);
            }
        }
    }

    /// The tables of a byte's low nibble and of its high one.
    pub fn of_byte(&self, byte: usize) -> &[[J::Entry; 16]; 2] {
        &self.nibbles[byte]
    }

    /// Joins to each of `into` the entries of the gates in its mask.
    #[inline(always)]
    pub fn join(&self, masks: &[u64], into: &mut [J::Entry]) {
        if !self.join_by_vectors(masks, into, None) {
            join_without_permutes(self, masks, into, false);
        }
    }

    /// Sets each of `into` to the joined entries of the gates in its mask. It is quickest if many masks are 0.
    #[inline(always)]
    pub fn look_up(&self, masks: &[u64], into: &mut [J::Entry]) {
        if !self.join_by_vectors(masks, into, Some(J::NEUTRAL.as_bytes())) {
            // Entries of several points are joined while they are in the first cache.
            let chunk = if size_of::<J::Entry>() == 8 { usize::MAX } else { CHUNK };
            for (masks, into) in masks.chunks(chunk).zip(into.chunks_mut(chunk)) {
                into.fill(J::NEUTRAL);
                join_without_permutes(self, masks, into, true);
            }
        }
    }

    /// Like [`join`](Self::join) or, given the neutral entry, like [`look_up`](Self::look_up). Returns false, with nothing
    /// done, if the processor cannot.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn join_by_vectors(&self, masks: &[u64], into: &mut [J::Entry], neutral: Option<&[u8]>) -> bool {
        assert_eq!(masks.len(), into.len());
        #[cfg(target_arch = "x86_64")]
        if size_of::<J::Entry>() == 8 {
            return super::avx512::join::<J>((self.nibbles.as_bytes(), self.used), masks, into.as_mut_bytes(), neutral);
        }
        false
    }
}

/// The room of tables of words.
#[cfg(target_arch = "x86_64")]
pub(crate) type ByByte = [[u64; 32]; 8];

#[cfg(target_arch = "x86_64")]
impl Tables<Xor> {
    /// Lends its room to another form of the map that has these entries.
    #[inline(always)]
    pub(crate) fn lend(&mut self, entries: &[u64; 64]) -> &mut ByByte {
        self.used = used_gates(entries.as_bytes());
        zerocopy::transmute_mut!(&mut self.nibbles)
    }

    /// That room, and the bits of the bytes that have any entry.
    #[inline(always)]
    pub(crate) fn lent(&self) -> (&ByByte, u64) {
        (zerocopy::transmute_ref!(&self.nibbles), self.used)
    }
}

/// All gates of the bytes in which some gate's word is not 0.
#[inline(always)]
fn used_gates(entries: &[u8]) -> u64 {
    let is_used = |eight: &[[u8; 8]; 8]| eight.iter().fold(0, |any, &word| any | u64::from_ne_bytes(word)) != 0;
    entries.as_chunks().0.as_chunks().0.iter().rfold(0, |used, eight| (used << 8) | (255 * u64::from(is_used(eight))))
}

/// The lowest bit of each byte that is not 0.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn lowest_of_bytes(word: u64) -> u64 {
    crate::key::nonzero_bytes(word) >> 7
}

/// With so many masks, a table for each whole byte pays for its making.
const MANY_MASKS: usize = 96;

/// Joins entries of a word each, by tables for the first `BYTES` bytes. If `is_sparse`, it passes over the masks that are 0.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
#[inline(never)]
fn join_by_bytes<J: Join, const BYTES: usize>(
    tables: &Tables<J>,
    masks: &[u64],
    into: &mut [J::Entry],
    is_sparse: bool,
) {
    let mut of_bytes: [[J::Entry; 256]; BYTES] = FromZeros::new_zeroed();
    for (table, [lows, highs]) in of_bytes.iter_mut().zip(&tables.nibbles) {
        for (row, &high) in table.as_chunks_mut::<16>().0.iter_mut().zip(highs) {
            (0..16).for_each(|low| row[low] = J::join(lows[low], high));
        }
    }
    let join = |mask: &u64, into: &mut J::Entry| {
        let bytes = mask.to_le_bytes();
        *into = (0..BYTES).fold(*into, |all, byte| J::join(all, of_bytes[byte][usize::from(bytes[byte])]));
    };
    let whole = if is_sparse { masks.len() / 64 * 64 } else { 0 };
    for (masks, into) in masks[..whole].as_chunks::<64>().0.iter().zip(into.as_chunks_mut::<64>().0) {
        let places = (0..64).fold(0, |places, place| places | u64::from(masks[place] != 0) << place);
        set_bits(places).for_each(|place| join(&masks[place % 64], &mut into[place % 64]));
    }
    masks[whole..].iter().zip(&mut into[whole..]).for_each(|(mask, into)| join(mask, into));
}

#[inline(always)]
fn join_without_permutes<J: Join>(tables: &Tables<J>, masks: &[u64], into: &mut [J::Entry], is_sparse: bool) {
    if size_of::<J::Entry>() != 8 || masks.len() < MANY_MASKS {
        join_portably(tables, masks, into);
    } else if masks.iter().fold(0, |any, mask| any | mask) >> 32 == 0 {
        join_by_bytes::<J, 4>(tables, masks, into, is_sparse);
    } else {
        join_by_bytes::<J, 8>(tables, masks, into, is_sparse);
    }
}

#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
fn join_portably<J: Join>(tables: &Tables<J>, masks: &[u64], into: &mut [J::Entry]) {
    // Most masks have few bytes with a bit. Each sweep takes one off every mask that has any, so no branch is hard.
    let (mut places, mut rests) = ([0; CHUNK], [0; CHUNK]);
    for (masks, into) in masks.chunks(CHUNK).zip(into.chunks_mut(CHUNK)) {
        let mut count = sieve(masks, &mut places, &mut rests);
        while count > 0 {
            for number in 0..std::mem::take(&mut count).min(CHUNK) {
                let (place, rest) = (places[number], rests[number]);
                let shift = rest.trailing_zeros() & 56;
                let ([low, high], index) = (&tables.nibbles[shift as usize / 8], (rest >> shift) as usize);
                let into = &mut into[usize::from(place)];
                *into = J::join(*into, J::join(low[index % 16], high[index / 16 % 16]));
                let rest = rest & !255 << shift;
                (places[count % CHUNK], rests[count % CHUNK]) = (place, rest);
                count += usize::from(rest != 0);
            }
        }
    }
}

/// Lists the masks of a chunk that are not 0, with their places. Returns how many there are.
#[inline(always)]
fn sieve(masks: &[u64], places: &mut [u8; CHUNK], sieved: &mut [u64; CHUNK]) -> usize {
    let mut count = 0;
    for (place, &mask) in masks.iter().enumerate() {
        (places[count % CHUNK], sieved[count % CHUNK]) = (place as u8, mask);
        count += usize::from(mask != 0);
    }
    count
}

/// Sets each gate's sum of the `numbers` whose masks have it.
///
/// Every version takes a chunk's masks that are not 0 four at a time, and works out the sum of each subset of their numbers.
/// A gate then takes one addition for all four.
#[inline(always)]
pub fn sum_by_gate<const L: usize>(masks: &[u64], numbers: &[PerPoint<L>], sums: &mut [PerPoint<L>; 64]) {
    #[cfg(target_arch = "x86_64")]
    if L == 1 && super::avx512::sum_by_gate(masks, numbers.as_flattened(), sums.as_flattened_mut()) {
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if L == 1 && super::avx2::sum_by_gate(masks, numbers.as_flattened(), sums.as_flattened_mut()) {
        return;
    }
    sum_portably(masks, numbers, sums);
}

#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
fn sum_portably<const L: usize>(masks: &[u64], numbers: &[PerPoint<L>], sums: &mut [PerPoint<L>; 64]) {
    let (mut places, mut sieved, mut subset_sums) = ([0; CHUNK], [0; CHUNK], [[0.0; L]; 16]);
    sums.fill([0.0; L]);
    for (masks, numbers) in masks.chunks(CHUNK).zip(numbers.chunks(CHUNK)) {
        let count = sieve(masks, &mut places, &mut sieved);
        let end = count.next_multiple_of(4);
        (count..end).for_each(|spare| (places[spare], sieved[spare]) = (0, 0));
        for (masks, places) in sieved[..end].as_chunks::<4>().0.iter().zip(places.as_chunks::<4>().0) {
            // Nibble `n` of word `w` says which of the four have gate `4 * n + w`.
            let (mut subsets, mut gates) = ([0; 4], 0);
            for (at, (&mask, &place)) in masks.iter().zip(places).enumerate() {
                for subset in 0..1 << at {
                    subset_sums[subset | 1 << at] = zip(subset_sums[subset], numbers[usize::from(place)], |a, b| a + b);
                }
                (0..4).for_each(|word| subsets[word] |= (mask >> word & (u64::MAX / 15)) << at);
                gates |= mask;
            }
            for gate in set_bits(gates) {
                let subset = (subsets[gate % 4] >> (gate & !3)) as usize % 16;
                sums[gate % 64] = zip(sums[gate % 64], subset_sums[subset], |a, b| a + b);
            }
        }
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
        let (entries, mut plain) = (entries.collect::<Vec<_>>(), Tables::<J>::empty());
        let (mut tables, mut chosen) = (Tables::<J>::empty(), vec![start; masks.len()]);
        tables.set(entries.first_chunk().unwrap());
        plain.set_portably(entries.first_chunk().unwrap());
        assert_eq!(tables.nibbles.as_bytes(), plain.nibbles.as_bytes());
        let mut portable = chosen.clone();
        tables.join(masks, &mut chosen);
        join_portably(&tables, masks, &mut portable);
        assert_eq!(chosen.as_bytes(), portable.as_bytes());
        for is_sparse in [false, true] {
            let mut by_bytes = vec![start; masks.len()];
            join_without_permutes(&tables, masks, &mut by_bytes, is_sparse);
            assert_eq!(by_bytes.as_bytes(), portable.as_bytes());
        }
        let (mut looked_up, mut portable) = (chosen.clone(), vec![J::NEUTRAL; masks.len()]);
        tables.look_up(masks, &mut looked_up);
        join_portably(&tables, masks, &mut portable);
        assert_eq!(looked_up.as_bytes(), portable.as_bytes());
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
            words in vec((prop_oneof![Just(0), any::<u64>()], -1.0..1.0f64), 0..1200),
            shift in 0..64u32,
            is_low: bool,
            entries in vec(any::<u64>(), 64),
            cosines in vec(0.1..1.0f64, 64),
        ) {
            let (masks, numbers): (Vec<_>, Vec<_>) =
                words.iter().map(|&(word, x)| (if is_low { word >> shift } else { word << shift }, [x])).unzip();
            check_words::<Xor>(&entries, &masks);
            check_words::<Or>(&entries, &masks);
            check_words::<Sum>(&entries, &masks);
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
            #[cfg(target_arch = "x86_64")]
            if crate::avx2::sum_by_gate(&masks, numbers.as_flattened(), portable.as_flattened_mut()) {
                prop_assert_eq!(chosen.as_bytes(), portable.as_bytes());
            }
            let mut together = [[0.0; 4]; 64];
            sum_by_gate(&masks, &numbers.iter().map(|&[number]| [number; 4]).collect::<Vec<_>>(), &mut together);
            let (mut whole, whole_of) = ([[9.0]; 64], |number: f64| (1e12 * number).round());
            sum_by_gate(&masks, &Vec::from_iter(numbers.iter().map(|number| number.map(whole_of))), &mut whole);
            for (gate, (&[alone], together)) in chosen.iter().zip(together).enumerate() {
                let through = masks.iter().zip(&numbers).filter(|&(mask, _)| mask >> gate & 1 != 0);
                prop_assert!(together == [alone; 4]);
                // These sums are exact in any order.
                prop_assert!(whole[gate] == [through.map(|(_, &[number])| whole_of(number)).sum::<f64>()]);
            }
        }
    }
}

//! Lists of numbers, each packed at the width of its largest.

use hashferry_core::engine::interleaved::{MOST_OCTETS, OCTET, Octet, Words, pack, unpack};
use hashferry_core::{Buffer, Result};
use multiversion::multiversion;
use zerocopy::IntoBytes;

use super::bits::width_of;

/// A *round* of so many numbers fills whole words, at any width.
const ROUND: usize = OCTET * MOST_OCTETS;

fn word_count(len: usize, width: u32) -> usize {
    (len.div_ceil(OCTET) * width as usize).div_ceil(32)
}

/// In place of a column's width. A byte for each round follows, with its own.
const BY_ROUNDS: u8 = u8::MAX;

#[inline(always)]
fn width_of_all(numbers: &[u32]) -> u8 {
    width_of(numbers.iter().fold(0, |all, number| all | number).into()) as u8
}

/// Appends the length, the width and the words.
pub fn append(bytes: &mut Buffer<u8>, numbers: &[u32]) -> Result<()> {
    append_with(bytes, numbers, width_of_all(numbers))
}

/// The same with a width for every 256 numbers, which suits a list that has long runs of small ones.
pub fn append_by_rounds(bytes: &mut Buffer<u8>, numbers: &[u32]) -> Result<()> {
    if numbers.len() > ROUND { append_with(bytes, numbers, BY_ROUNDS) } else { append(bytes, numbers) }
}

#[multiversion(targets("x86_64+avx2"))]
fn append_with(bytes: &mut Buffer<u8>, numbers: &[u32], width: u8) -> Result<()> {
    bytes.extend_from_slice(&(numbers.len() as u32).to_ne_bytes())?;
    bytes.push(width)?;
    let (first_width, is_by_rounds) = (bytes.len(), width == BY_ROUNDS);
    bytes.extend_by(if is_by_rounds { numbers.len().div_ceil(ROUND) } else { 0 })?;
    for (numbers, place) in numbers.chunks(ROUND).zip(first_width..) {
        if is_by_rounds {
            bytes[place] = width_of_all(numbers);
        }
        let width @ 1.. = (if is_by_rounds { bytes[place] } else { width }) else { continue };
        let mut round = [[0; OCTET]; MOST_OCTETS + 1];
        let ((octets, rest), mut last) = (numbers.as_chunks::<OCTET>(), [0; OCTET]);
        octets.iter().enumerate().for_each(|(number, &octet)| pack(&mut round, width.into(), number, octet));
        if !rest.is_empty() {
            last[..rest.len()].copy_from_slice(rest);
            pack(&mut round, width.into(), octets.len(), last);
        }
        bytes.extend_from_slice(round[..word_count(numbers.len(), width.into())].as_bytes())?;
    }
    Ok(())
}

/// A list that [`append`] has packed.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    /// How many numbers it has.
    pub len: usize,
    /// The bits of the largest.
    pub width: u32,
    /// Those of each round, if they have their own.
    widths: &'a [u8],
    words: &'a [Words],
}

impl<'a> Column<'a> {
    /// Takes a column off the front of some bytes.
    pub fn take(bytes: &mut &'a [u8]) -> Self {
        let (&[len @ .., width], rest) = bytes.split_first_chunk::<5>().expect("a column has a head");
        let len = u32::from_ne_bytes(len) as usize;
        let (widths, rest) = rest.split_at(if width == BY_ROUNDS { len.div_ceil(ROUND) } else { 0 });
        let column = Self { len, width: widths.iter().copied().max().unwrap_or(width).into(), widths, words: &[] };
        let words;
        (words, *bytes) = rest.split_at(size_of::<Words>() * column.words_before(len));
        Self { words: words.as_chunks().0, ..column }
    }

    /// Those of the first so many numbers.
    fn words_before(self, count: usize) -> usize {
        if self.widths.is_empty() {
            return word_count(count, self.width);
        }
        let (whole, rest) = self.widths.split_at(count / ROUND);
        let last = rest.first().map_or(0, |&width| word_count(count % ROUND, width.into()));
        whole.iter().map(|&width| usize::from(width)).sum::<usize>() + last
    }

    /// Up to `len` numbers from `first` on, which must be a multiple of 256.
    #[inline(always)]
    pub fn part(self, first: usize, len: usize) -> Self {
        assert!(first.is_multiple_of(ROUND));
        let (widths, words) =
            (self.widths.get(first / ROUND..).unwrap_or_default(), &self.words[self.words_before(first)..]);
        Self { len: len.min(self.len - first), widths, words, ..self }
    }

    /// Makes a buffer large enough to unpack into.
    #[inline(always)]
    pub fn make_room(self, numbers: &mut Buffer<u32>) -> Result<()> {
        numbers.set_len(self.len.next_multiple_of(OCTET))
    }

    /// Replaces what `numbers` holds with the column's.
    #[inline(always)]
    pub fn unpack(self, numbers: &mut Buffer<u32>) -> Result<()> {
        self.make_room(numbers)?;
        unpack_all(self, numbers.as_chunks_mut().0);
        numbers.truncate(self.len);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn unpack_all<'a>(column: Column<'a>, octets: &mut [Octet]) {
    let (mut words, one_width) = (column.words, [column.width as u8]);
    let (widths, octets_each) =
        if column.widths.is_empty() { (&one_width[..], usize::MAX) } else { (column.widths, MOST_OCTETS) };
    for (octets, &width) in octets.chunks_mut(octets_each).zip(widths) {
        unpack_octets(words, width.into(), octets);
        words = words.get(width.into()..).unwrap_or_default();
    }
}

#[inline(always)]
fn unpack_octets(words: &[Words], width: usize, octets: &mut [Octet]) {
    let rounds = octets.as_chunks_mut().0;
    macro_rules! by_width {
        ($($width:literal)+) => {
            match width {
                0 => return octets.fill([0; OCTET]),
                $($width => unpack_rounds::<$width>(words, rounds),)+
                _ => 0,
            }
        };
    }
    let done = by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20);
    octets[done..].iter_mut().zip(done..).for_each(|(octet, number)| *octet = unpack(words, width, number));
}

/// With all shifts known, an octet takes a quarter of the instructions. Returns how many octets it has set.
#[inline(always)]
fn unpack_rounds<const WIDTH: usize>(words: &[Words], rounds: &mut [[Octet; MOST_OCTETS]]) -> usize {
    for (words, octets) in words.as_chunks::<WIDTH>().0.iter().zip(&mut *rounds) {
        macro_rules! each_octet {
            ($($octet:literal)+) => {$(octets[$octet] = unpack(words, WIDTH, $octet);)+};
        }
        each_octet!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
    }
    rounds.len() * MOST_OCTETS
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::bits::low_bits;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn columns_read_back(mut columns in vec((vec(any::<u32>(), 0..700), 0..=32u32), 1..4), shift in 0..32) {
            let (mut bytes, mut numbers) = (Buffer::new(&Budget::unlimited()), Buffer::new(&Budget::unlimited()));
            for (column, width) in &mut columns {
                column.iter_mut().for_each(|number| *number &= low_bits(*width) as u32);
                column.iter_mut().take(300).for_each(|number| *number >>= shift);
                append(&mut bytes, column).unwrap();
                append_by_rounds(&mut bytes, column).unwrap();
            }
            let mut rest = &bytes[..];
            for (column, _) in columns.iter().flat_map(|column| [column; 2]) {
                let packed = Column::take(&mut rest);
                for (part, first) in column.chunks(256).zip((0..).step_by(256)) {
                    packed.part(first, 256).unpack(&mut numbers).unwrap();
                    prop_assert_eq!(&numbers[..], part);
                }
                packed.unpack(&mut numbers).unwrap();
                prop_assert_eq!(&numbers[..], column);
            }
            prop_assert!(rest.is_empty());
        }
    }
}

//! Lists of numbers, each packed at the width of its largest.
//!
//! Every eighth number goes into one lane of 32-bit words. So eight numbers are always at the same place in their
//! words, and plain vector shifts unpack them.

use hashferry_core::{Buffer, Result};
use multiversion::multiversion;
use zerocopy::{IntoBytes, transmute};

use super::bits::{low_bits, width_of};

const LANES: usize = 8;
type Row = [u32; LANES];
type Words = [u8; size_of::<Row>()];

/// So many rows fill whole words, at any width.
const ROUND_ROWS: usize = 32;

fn word_count(len: usize, width: u32) -> usize {
    (len.div_ceil(LANES) * width as usize).div_ceil(32)
}

#[inline(always)]
fn join(mut low: Row, high: Row, combine: impl Fn(u32, u32) -> u32) -> Row {
    for lane in 0..LANES {
        low[lane] = combine(low[lane], high[lane]);
    }
    low
}

/// Appends the length, the width and the words.
#[multiversion(targets("x86_64+avx2"))]
pub fn append(bytes: &mut Buffer<u8>, numbers: &[u32]) -> Result<()> {
    let width = width_of(numbers.iter().fold(0, |all, number| all | number).into());
    bytes.extend_from_slice(&(numbers.len() as u32).to_ne_bytes())?;
    bytes.push(width as u8)?;
    let words = bytes.extend_by(size_of::<Words>() * word_count(numbers.len(), width))?;
    let round_bytes = size_of::<Words>() * width.max(1) as usize;
    for (numbers, words) in numbers.chunks(LANES * ROUND_ROWS).zip(words.chunks_mut(round_bytes)) {
        let mut round = [[0; LANES]; ROUND_ROWS + 1];
        let ((rows, rest), mut last) = (numbers.as_chunks::<LANES>(), [0; LANES]);
        let mut add = |bit: usize, row: Row| {
            let (word, shift) = (bit / 32 % ROUND_ROWS, bit % 32);
            round[word] = join(round[word], row, |held, number| held | number << shift);
            round[word + 1] = join(row, row, |_, number| number >> 1 >> (31 - shift));
        };
        rows.iter().enumerate().for_each(|(number, &row)| add(number * width as usize, row));
        if !rest.is_empty() {
            last[..rest.len()].copy_from_slice(rest);
            add(rows.len() * width as usize, last);
        }
        words.copy_from_slice(&round.as_bytes()[..words.len()]);
    }
    Ok(())
}

/// A list that [`append`] has packed.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    /// How many numbers it has.
    pub len: usize,
    /// The bits of each.
    pub width: u32,
    words: &'a [Words],
}

impl<'a> Column<'a> {
    /// Takes a column off the front of some bytes.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Self {
        let (&[len @ .., width], rest) = bytes.split_first_chunk::<5>().expect("a column has a head");
        let (len, width) = (u32::from_ne_bytes(len) as usize, width.into());
        let words;
        (words, *bytes) = rest.split_at(size_of::<Words>() * word_count(len, width));
        Self { len, width, words: words.as_chunks().0 }
    }

    /// Up to `len` numbers from `first` on, which must be a multiple of 256.
    #[inline(always)]
    pub fn part(self, first: usize, len: usize) -> Self {
        assert!(first.is_multiple_of(LANES * ROUND_ROWS));
        Self { len: len.min(self.len - first), words: &self.words[word_count(first, self.width)..], ..self }
    }

    /// Makes a buffer large enough to unpack into.
    #[inline(always)]
    pub fn make_room(self, numbers: &mut Buffer<u32>) -> Result<()> {
        numbers.set_len(self.len.next_multiple_of(LANES))
    }

    /// Replaces what `numbers` holds with the column's.
    #[inline(always)]
    pub fn unpack(self, numbers: &mut Buffer<u32>) -> Result<()> {
        self.make_room(numbers)?;
        unpack_rows(self.words, self.width as usize, numbers.as_chunks_mut().0);
        numbers.truncate(self.len);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn unpack_rows(words: &[Words], width: usize, rows: &mut [Row]) {
    let rounds = rows.as_chunks_mut().0;
    macro_rules! by_width {
        ($($width:literal)+) => {
            match width {
                0 => return rows.fill([0; LANES]),
                $($width => unpack_rounds::<$width>(words, rounds),)+
                _ => 0,
            }
        };
    }
    let done = by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20);
    rows[done..].iter_mut().zip(done..).for_each(|(row, number)| *row = unpack_row(words, width, number));
}

/// With all shifts known, a row takes a quarter of the instructions. Returns how many rows it has set.
#[inline(always)]
fn unpack_rounds<const WIDTH: usize>(words: &[Words], rounds: &mut [[Row; ROUND_ROWS]]) -> usize {
    for (words, rows) in words.as_chunks::<WIDTH>().0.iter().zip(&mut *rounds) {
        macro_rules! each_row {
            ($($row:literal)+) => {$(rows[$row] = unpack_row(words, WIDTH, $row);)+};
        }
        each_row!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
    }
    rounds.len() * ROUND_ROWS
}

#[inline(always)]
fn unpack_row(words: &[Words], width: usize, row: usize) -> Row {
    let (word, shift, mask) = (row * width / 32, row * width % 32, low_bits(width as u32) as u32);
    let (low, high) = (words[word], words[word + usize::from(shift + width > 32)]);
    join(transmute!(low), transmute!(high), |low, high| (low >> shift | high << 1 << (31 - shift)) & mask)
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn columns_read_back(mut columns in vec((vec(any::<u32>(), 0..700), 0..=32u32), 1..4)) {
            let (mut bytes, mut numbers) = (Buffer::new(&Budget::unlimited()), Buffer::new(&Budget::unlimited()));
            for (column, width) in &mut columns {
                column.iter_mut().for_each(|number| *number &= low_bits(*width) as u32);
                append(&mut bytes, column).unwrap();
            }
            let mut rest = &bytes[..];
            for (column, _) in columns {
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

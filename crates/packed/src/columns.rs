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

/// A *round* of so many rows fills whole words, at any width.
const ROUND_ROWS: usize = 32;
const ROUND: usize = LANES * ROUND_ROWS;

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
        numbers.set_len(self.len.next_multiple_of(LANES))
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
fn unpack_all<'a>(column: Column<'a>, rows: &mut [Row]) {
    let (mut words, one_width) = (column.words, [column.width as u8]);
    let (widths, rows_each) =
        if column.widths.is_empty() { (&one_width[..], usize::MAX) } else { (column.widths, ROUND_ROWS) };
    for (rows, &width) in rows.chunks_mut(rows_each).zip(widths) {
        unpack_rows(words, width.into(), rows);
        words = words.get(width.into()..).unwrap_or_default();
    }
}

#[inline(always)]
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

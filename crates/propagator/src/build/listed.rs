//! The rows of a few sheets, as columns of their places and numbers.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result, prefetch};
use hashferry_packed::key;
use hashferry_packed::unaligned::{read, write};

use super::first_order::FirstOrder;
use super::row::{self, Form, SETTLED_TAG, VALUE_BYTES};
use super::sheets::SHEET_BYTES;
use super::terms::Terms;
use crate::limits::BATCH;

/// A row starts where the one before it ends, which takes eight cycles to find. So many sheets are read side by side.
const ABREAST: usize = 4;

/// The most sheets that are listed together. They stay in the first cache.
pub const GROUP: usize = 2 * ABREAST;

/// So many rows from the start of a sheet.
#[derive(Clone, Copy, Default)]
pub struct Front {
    pub sheet: usize,
    pub rows: usize,
}

pub struct Listed {
    pub places: Buffer<usize>,
    /// Of their keys.
    lengths: Buffer<u32>,
    pub values: Buffer<f64>,
    /// 1 if the row has had the last stage's cosines, and else 0.
    pub are_settled: Buffer<u8>,
    /// One for each row, or none.
    pub first_orders: Buffer<FirstOrder>,
}

/// Up to a [`BATCH`] of them.
pub struct Batch<'a> {
    pub places: &'a [usize],
    pub lengths: &'a [u32],
    pub values: &'a mut [f64],
    pub are_settled: &'a [u8],
    pub first_orders: &'a mut [FirstOrder],
}

/// Some of a batch's rows, by their numbers there.
pub struct Picked {
    entries: [u8; BATCH + 8],
    len: usize,
}

/// For each byte, the places of its set bits.
pub static SET_BITS: [u64; 256] = {
    let (mut all, mut byte) = ([0; 256], 1usize);
    while byte < 256 {
        all[byte] = all[byte & (byte - 1)] << 8 | byte.trailing_zeros() as u64;
        byte += 1;
    }
    all
};

impl Picked {
    /// Those that are flagged.
    #[inline(always)]
    pub fn new(are_wanted: impl ExactSizeIterator<Item = bool>) -> Self {
        const ONES: u64 = u64::from_le_bytes([1; 8]);
        let (rows, mut flags, mut entries, mut len) = (are_wanted.len(), [0; BATCH], [0; BATCH + 8], 0);
        flags.iter_mut().zip(are_wanted).for_each(|(flag, is_wanted)| *flag = u8::from(is_wanted));
        for (&eight, first) in flags.as_chunks().0[..rows.div_ceil(8)].iter().zip((0..).step_by(8)) {
            let bits = u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
            write(&mut entries, len % BATCH, (SET_BITS[bits as usize] + first * ONES).to_le_bytes());
            len += bits.count_ones() as usize;
        }
        Self { entries, len }
    }

    #[inline(always)]
    pub fn entries(&self) -> &[u8] {
        &self.entries[..self.len]
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = usize> {
        self.entries().iter().map(|&entry| entry.into())
    }
}

impl Listed {
    pub fn new(budget: &Budget) -> Self {
        let (places, values) = (Buffer::new(budget), Buffer::new(budget));
        Self {
            places,
            lengths: Buffer::new(budget),
            values,
            are_settled: Buffer::new(budget),
            first_orders: Buffer::new(budget),
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn truncate(&mut self, len: usize) {
        self.places.truncate(len);
        self.lengths.truncate(len);
        self.values.truncate(len);
        self.are_settled.truncate(len);
        self.first_orders.truncate(len);
    }

    /// Adds the rows of the next few of some sheets. Returns false if there are none.
    #[inline(always)]
    pub fn add_group(&mut self, terms: &Terms, fronts: &mut impl Iterator<Item = Front>) -> Result<bool> {
        let (mut group, mut count) = ([Front::default(); GROUP], 0);
        for front in fronts.take((GROUP * SHEET_BYTES).div_ceil(terms.sheets.sheet_bytes)) {
            (group[count], count) = (front, count + 1);
        }
        add(self, terms, &group[..count]).map(|()| count > 0)
    }

    /// The batches from a row on.
    pub fn batches(&self, first: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let len = self.len();
        (first..len).step_by(BATCH).map(move |first| first..len.min(first + BATCH))
    }

    #[inline(always)]
    pub fn batch(&mut self, rows: Range<usize>) -> Batch<'_> {
        Batch {
            places: &self.places[rows.clone()],
            lengths: &self.lengths[rows.clone()],
            values: &mut self.values[rows.clone()],
            are_settled: &self.are_settled[rows.clone()],
            first_orders: self.first_orders.get_mut(rows).unwrap_or_default(),
        }
    }

    /// Moves some rows of the batch that starts at `first` down to `kept`, and returns where they then end.
    #[inline(always)]
    pub fn move_down(&mut self, first: usize, picked: &Picked, kept: usize) -> usize {
        let (len, places) = (self.len(), &mut self.places[..]);
        let (lengths, values, are_settled) =
            (&mut self.lengths[..len], &mut self.values[..len], &mut self.are_settled[..len]);
        let moves = || picked.iter().map(|entry| first + entry).zip(kept..);
        for (from, to) in moves() {
            (places[to], lengths[to]) = (places[from], lengths[from]);
            (values[to], are_settled[to]) = (values[from], are_settled[from]);
        }
        if let first_orders @ [_, ..] = &mut self.first_orders[..] {
            moves().for_each(|(from, to)| first_orders[to] = first_orders[from]);
        }
        kept + picked.len
    }
}

vectorized! {
    fn add(listed: &mut Listed, terms: &Terms, fronts: &[Front]) -> Result<()> {
        let (sheets, first) = (&terms.sheets, listed.len());
        let (bytes, count) = (&sheets.bytes[..], fronts.iter().map(|front| front.rows).sum());
        for front in fronts {
            let lines = SHEET_BYTES.min(front.rows * (32 + terms.words)).div_ceil(64);
            (0..lines).for_each(|line| prefetch(bytes, front.sheet * sheets.sheet_bytes + 64 * line));
        }
        let (mut places, mut values) = (listed.places.extend_by(count)?, listed.values.extend_by(count)?);
        for fronts in fronts.chunks(ABREAST) {
            let rows = ..fronts.iter().map(|front| front.rows).sum();
            let own = places.split_off_mut(rows).zip(values.split_off_mut(rows)).expect("they add up");
            match terms.words {
                ..=8 => walk::<8>(terms, fronts, own.0, own.1),
                9..=16 => walk::<16>(terms, fronts, own.0, own.1),
                _ => walk::<{ usize::MAX }>(terms, fronts, own.0, own.1),
            }
        }

        let mut places = &listed.places[first..];
        for front in fronts {
            let (form, places) = (sheets.labels[front.sheet].form, places.split_off(..front.rows).expect("they add up"));
            let (are_settled, head_bytes) = (listed.are_settled.extend_by(front.rows)?, form.head_bytes());
            let (last, lengths) = listed.lengths.extend_by(front.rows)?.split_last_mut().expect("a front has rows");
            for ((length, place), next) in lengths.iter_mut().zip(places).zip(&places[1..]) {
                *length = (next - place - head_bytes) as u32;
            }
            *last = key::length(&bytes[places[lengths.len()]..], terms.words) as u32;
            if form.has(Form::TAG) {
                are_settled.iter_mut().zip(places).for_each(|(flag, place)| *flag = bytes[place - head_bytes] & SETTLED_TAG);
            } else {
                are_settled.fill(form.has(Form::SETTLED).into());
            }
            if form.has(Form::FIRST_ORDER) {
                let first_orders = listed.first_orders.extend_by(front.rows)?.iter_mut();
                first_orders.zip(places).for_each(|(own, &place)| *own = row::first_order(bytes, place, form));
            } else if terms.has_first_orders() {
                listed.first_orders.extend_by(front.rows)?.fill(FirstOrder::default());
            }
        }
        Ok(())
    }
}

/// The length of a key of up to 8 or 16 words takes no loop.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn walk<const MOST_WORDS: usize>(terms: &Terms, fronts: &[Front], places: &mut [usize], values: &mut [f64]) {
    let (sheets, words) = (&terms.sheets, terms.words);
    let (bytes, values, own_bytes) = (&sheets.bytes[..], &mut values[..places.len()], key::present(&[!0; 8], 0, words));
    let mut read_row = |entry: usize, place: usize| {
        let around: [u8; 16] = read(bytes, place.wrapping_sub(VALUE_BYTES));
        (places[entry], values[entry]) = (place, f64::from_le_bytes(read(&around, 0)));
        let first = (u64::from_le_bytes(read(&around, VALUE_BYTES)) & own_bytes).count_ones() as usize;
        match MOST_WORDS {
            8 => first,
            16 => first + (u64::from_le_bytes(read(bytes, place + 8)) << (128 - 8 * words)).count_ones() as usize,
            _ => key::length(&bytes[place..], words) - words,
        }
    };
    let ([mut nexts, mut steps, mut firsts, mut rows], mut count) = ([[0; ABREAST]; 4], 0);
    for (side, front) in fronts.iter().enumerate() {
        let head_bytes = sheets.labels[front.sheet].form.head_bytes();
        (nexts[side], steps[side]) = (front.sheet * sheets.sheet_bytes + head_bytes, head_bytes + words);
        (firsts[side], rows[side], count) = (count, front.rows, count + front.rows);
    }
    let common = rows.into_iter().min().unwrap_or(0);
    for row in 0..common {
        for side in 0..ABREAST {
            nexts[side] += steps[side] + read_row(firsts[side] + row, nexts[side]);
        }
    }
    for side in 0..ABREAST {
        (common..rows[side]).fold(nexts[side], |next, row| next + steps[side] + read_row(firsts[side] + row, next));
    }
}

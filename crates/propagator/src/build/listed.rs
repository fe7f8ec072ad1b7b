//! The rows of a few sheets, as columns of their places and numbers.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::{SLACK, low_bits};
use hashferry_packed::unaligned::{read, write};
use hashferry_packed::{folded, key};

use super::first_order::FirstOrder;
use super::row::{self, Form, SETTLED_TAG};
use super::sheets::SHEET_BYTES;
use super::terms::Terms;
use crate::limits::BATCH;

/// A row starts where the one before it ends, which takes nine cycles to find. So many sheets are read side by side.
const ABREAST: usize = 4;

/// The most sheets that are listed together. They stay in the first cache.
const GROUP: usize = 2 * ABREAST;

/// So many rows from the start of a sheet.
#[derive(Clone, Copy, Default)]
pub struct Front {
    pub sheet: usize,
    pub rows: usize,
}

/// The sheets of a group.
pub fn group_sheets(terms: &Terms) -> usize {
    (GROUP * SHEET_BYTES).div_ceil(terms.sheets.sheet_bytes)
}

fn take_group(terms: &Terms, fronts: &mut impl Iterator<Item = Front>) -> ([Front; GROUP], usize) {
    let (mut group, mut count) = ([Front::default(); GROUP], 0);
    fronts.take(group_sheets(terms)).for_each(|front| (group[count], count) = (front, count + 1));
    (group, count)
}

pub struct Listed {
    pub places: Buffer<usize>,
    /// Of their keys.
    lengths: Buffer<u32>,
    pub values: Buffer<f64>,
    /// A row that has none gets just the flag.
    pub tags: Buffer<u32>,
    /// One for each row, or none.
    pub first_orders: Buffer<FirstOrder>,
    /// The first sheet of the group that was fetched while the last was read.
    fetched: usize,
    /// The places of the rows of a few sheets, side by side.
    abreast: Buffer<[usize; ABREAST]>,
}

/// Up to a [`BATCH`] of them.
pub struct Batch<'a> {
    pub places: &'a [usize],
    pub lengths: &'a [u32],
    pub values: &'a mut [f64],
    pub tags: &'a [u32],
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
            tags: Buffer::new(budget),
            first_orders: Buffer::new(budget),
            fetched: usize::MAX,
            abreast: Buffer::new(budget),
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn truncate(&mut self, len: usize) {
        self.places.truncate(len);
        self.lengths.truncate(len);
        self.values.truncate(len);
        self.tags.truncate(len);
        self.first_orders.truncate(len);
    }

    /// Adds the rows of the next few of some sheets. Returns false if there are none.
    #[inline(always)]
    pub fn add_group(&mut self, terms: &Terms, fronts: &mut (impl Iterator<Item = Front> + Clone)) -> Result<bool> {
        let (group, count) = take_group(terms, fronts);
        if count > 0 {
            add(self, terms, &group[..count], &take_group(terms, &mut fronts.clone()).0)?;
        }
        Ok(count > 0)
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
            tags: &self.tags[rows.clone()],
            first_orders: self.first_orders.get_mut(rows).unwrap_or_default(),
        }
    }

    /// Moves some rows of the batch that starts at `first` down to `kept`, and returns where they then end.
    #[inline(always)]
    pub fn move_down(&mut self, first: usize, picked: &Picked, kept: usize) -> usize {
        let (len, places) = (self.len(), &mut self.places[..]);
        let (lengths, values, tags) = (&mut self.lengths[..len], &mut self.values[..len], &mut self.tags[..len]);
        let moves = || picked.iter().map(|entry| first + entry).zip(kept..);
        for (from, to) in moves() {
            (places[to], lengths[to]) = (places[from], lengths[from]);
            (values[to], tags[to]) = (values[from], tags[from]);
        }
        if let first_orders @ [_, ..] = &mut self.first_orders[..] {
            moves().for_each(|(from, to)| first_orders[to] = first_orders[from]);
        }
        kept + picked.len
    }
}

vectorized! {
    fn add(listed: &mut Listed, terms: &Terms, fronts: &[Front], ahead: &[Front; GROUP]) -> Result<()> {
        let sheets = &terms.sheets;
        let (bytes, count) = (&sheets.bytes[..], fronts.iter().map(|front| front.rows).sum::<usize>());
        let fetch = |front: &Front| sheets.fetch(front.sheet, front.rows * (32 + terms.keys.least_bytes()));
        if std::mem::replace(&mut listed.fetched, ahead[0].sheet) != fronts[0].sheet {
            fronts.iter().for_each(fetch);
        }
        let mut places = listed.places.extend_by(count)?;
        for (number, front) in fronts.iter().enumerate() {
            if number % ABREAST == 0 {
                walk(terms, &fronts[number..], &mut listed.abreast)?;
            }
            fetch(&ahead[number]);
            let (form, places) = (sheets.labels[front.sheet].form, places.split_off_mut(..front.rows).expect("they add up"));
            let (values, tags) = (listed.values.extend_by(front.rows)?, listed.tags.extend_by(front.rows)?);
            let found = listed.abreast.iter().map(|places| places[number % ABREAST]);
            let (head_bytes, rows) = (form.head_bytes(), places.iter_mut().zip(values).zip(found));
            if form.has(Form::TAG) {
                let own_bits = low_bits(8 * form.tag_bytes() as u32) as u32;
                for (((own, value), place), tag) in rows.zip(tags) {
                    (*own, *value) = (place, row::value(bytes, place));
                    *tag = u32::from_le_bytes(read(bytes, place.wrapping_sub(head_bytes))) & own_bits;
                }
            } else {
                rows.for_each(|((own, value), place)| (*own, *value) = (place, row::value(bytes, place)));
                tags.fill((SETTLED_TAG * u8::from(form.has(Form::SETTLED))).into());
            }
            let (last, lengths) = listed.lengths.extend_by(front.rows)?.split_last_mut().expect("a front has rows");
            for ((length, place), next) in lengths.iter_mut().zip(&*places).zip(&places[1..]) {
                *length = (next - place - head_bytes) as u32;
            }
            *last = terms.keys.length(&bytes[places[lengths.len()]..]) as u32;
            if form.has(Form::FIRST_ORDER) {
                let first_orders = listed.first_orders.extend_by(front.rows)?.iter_mut();
                first_orders.zip(&*places).for_each(|(own, &place)| *own = row::first_order(bytes, place, form));
            } else if terms.has_first_orders() {
                listed.first_orders.extend_by(front.rows)?.fill(FirstOrder::default());
            }
        }
        Ok(())
    }
}

/// Finds the places of the rows of the first few sheets. It goes on past the end of the shorter ones, which spares it any branch.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn walk(terms: &Terms, fronts: &[Front], abreast: &mut Buffer<[usize; ABREAST]>) -> Result<()> {
    #[inline(always)]
    fn by(
        length: impl Fn(usize) -> usize,
        [mut nexts, steps]: [[usize; ABREAST]; 2],
        abreast: &mut [[usize; ABREAST]],
    ) {
        for places in abreast {
            *places = nexts;
            for side in 0..ABREAST {
                nexts[side] += steps[side] + length(nexts[side]);
            }
        }
    }
    let (sheets, keys, [mut nexts, mut heads], mut rows) = (&terms.sheets, terms.keys, [[0; ABREAST]; 2], 0);
    for (side, front) in fronts.iter().cycle().take(ABREAST).enumerate() {
        heads[side] = sheets.labels[front.sheet].form.head_bytes();
        (nexts[side], rows) = (front.sheet * sheets.sheet_bytes + heads[side], front.rows.max(rows));
    }
    abreast.set_len(rows)?;
    let (bytes, own_bytes) = (&sheets.bytes[..], key::present(&[!0; 8], 0, keys.words));
    let last = bytes.len().checked_sub(SLACK).expect("there is a sheet");
    match (keys.words, keys.are_folded()) {
        (..=8, false) => {
            let present = |place: usize| u64::from_le_bytes(read(bytes, place.min(last))) & own_bytes;
            by(|place| present(place).count_ones() as usize, [nexts, heads.map(|head| head + keys.words)], abreast);
        }
        (9..=16, true) => {
            by(|place| folded::length_of_two_parts(read(bytes, place.min(last))), [nexts, heads], abreast)
        }
        _ => by(|place| keys.length(&bytes[place.min(last)..]), [nexts, heads], abreast),
    }
    Ok(())
}

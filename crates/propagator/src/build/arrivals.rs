//! The terms whose classes are this rank's in a stage, as they were before it. They are kept until its verdict.
//!
//! They are dealt into *piles* by class as they come. A pile is in the cache while its blocks run, so no row is ever
//! fetched from far memory by itself.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result, prefetch};
use hashferry_packed::bits::{load, width_of};
use hashferry_packed::key;
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::asking::Asking;
use super::classes::bucket;
use super::exchange::malformed;
use super::row;
use super::sweep::ASKS;
use super::terms::{Place, Terms};
use crate::limits::BATCH;

/// What comes before a row on its way: the low bits of its tag. The few classes that share those are taken for one.
pub const TAG_BYTES: usize = 3;

/// A pile is for so many of the terms that are acted on, unless there would be more piles than the cache has room for
/// the ends of.
const PILE_TERMS: u64 = 2048;
const MOST_PILES: usize = 1024;

/// A pile grows by sheets of this size, or of eight of the longest rows.
const SHEET_BYTES: usize = 2048;

const NONE: u32 = u32::MAX;

/// A term's tag and its place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Arrival(u64);

impl Arrival {
    #[inline(always)]
    pub fn place(self) -> Place {
        Place { bin: (self.0 >> 32) as u8, row: self.0 as u32 }
    }

    #[inline(always)]
    pub fn class(self) -> u32 {
        (self.0 >> 41) as u32
    }

    #[inline(always)]
    fn asks(self) -> bool {
        (self.0 >> 40) as u32 & ASKS != 0
    }
}

/// Where the next row goes, and where its sheet ends.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Pile {
    next: usize,
    end: usize,
}

/// What a sheet says of the one before it in its pile.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Below {
    sheet: u32,
    used_bytes: u32,
}

pub struct Arrivals {
    /// The classes of a pile that ask.
    asking: Asking,
    piles: Buffer<Pile>,
    sheet_bytes: usize,
    sheets: Buffer<u8>,
    belows: Buffer<Below>,
    /// Whether only the terms of classes that ask were sent.
    are_called: bool,
    piles_taken: usize,
    /// The terms of the last piles that were taken, and room to sort them.
    pub taken: Buffer<Arrival>,
    spare: Buffer<Arrival>,
}

impl Arrivals {
    pub fn new(budget: &Budget) -> Self {
        let (piles, sheets, belows) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        let (taken, spare, asking) = (Buffer::new(budget), Buffer::new(budget), Asking::new(budget));
        Self { asking, piles, sheet_bytes: 0, sheets, belows, are_called: false, piles_taken: 0, taken, spare }
    }

    /// Drops the last stage's, and makes piles for a rank's share of the terms that are acted on.
    pub fn start(&mut self, terms: &Terms, own_share: u64, are_called: bool) -> Result<()> {
        self.sheet_bytes = SHEET_BYTES.max(8 * (TAG_BYTES + terms.key_at + key::most_bytes(terms.words)));
        (self.are_called, self.piles_taken) = (are_called, 0);
        self.sheets.clear();
        self.belows.clear();
        self.piles.clear();
        self.piles.resize(MOST_PILES.min(1 << width_of(own_share / PILE_TERMS)), Pile { next: 0, end: 0 })
    }

    pub fn is_empty(&self) -> bool {
        self.belows.is_empty()
    }

    /// After the stage's verdict.
    pub fn discard(&mut self) {
        self.sheets.discard();
        [&mut self.taken, &mut self.spare].into_iter().for_each(Buffer::discard);
    }

    pub fn age(&mut self) {
        self.sheets.age();
        [&mut self.taken, &mut self.spare].into_iter().for_each(Buffer::age);
    }

    /// Deals out the rest of a lane.
    #[inline(always)]
    pub fn receive(&mut self, terms: &Terms, mut lane: &[u8]) -> Result<()> {
        while !lane.is_empty() {
            let (piles, sheets) = (&mut self.piles[..], &mut self.sheets[..]);
            while !lane.is_empty() {
                let length = lane.get(TAG_BYTES..).and_then(|row| terms.row_bytes(row)).ok_or_else(malformed)?;
                let (record, rest) = lane.split_at_checked(TAG_BYTES + length).ok_or_else(malformed)?;
                let number = (load(record, 0) >> 1) as usize & piles.len().wrapping_sub(1);
                let pile = piles.get_mut(number).ok_or_else(malformed)?;
                if pile.next + record.len() > pile.end {
                    self.add_sheet(number)?;
                    break;
                }
                prefetch(sheets, pile.next + 128);
                row::copy(record, &mut sheets[pile.next..][..record.len()]);
                (pile.next, lane) = (pile.next + record.len(), rest);
            }
        }
        Ok(())
    }

    /// A pile's last sheet, and the bytes that it has there.
    fn top(&self, pile: usize) -> Below {
        let Pile { next, end } = self.piles[pile];
        let sheet = ((end / self.sheet_bytes) as u32).wrapping_sub(1);
        Below { sheet, used_bytes: (next + self.sheet_bytes - end) as u32 }
    }

    #[cold]
    fn add_sheet(&mut self, pile: usize) -> Result<()> {
        self.belows.push(self.top(pile))?;
        let next = self.sheets.len();
        self.sheets.extend_by(self.sheet_bytes)?;
        self.piles[pile] = Pile { next, end: self.sheets.len() };
        Ok(())
    }

    /// Adds some more piles to the rows, and lists parts of `taken` with about so many terms each, of whole classes.
    /// Returns false if there are no more.
    pub fn take_some(&mut self, terms: &mut Terms, wanted: usize, parts: &mut Vec<Range<usize>>) -> Result<bool> {
        self.taken.clear();
        while 4 * self.taken.len() < 3 * wanted && self.piles_taken < self.piles.len() {
            let start = self.taken.len();
            take_pile(self, terms, self.piles_taken)?;
            if !self.are_called {
                keep_asking_classes(&mut self.taken, start, &mut self.asking)?;
            }
            self.piles_taken += 1;
        }
        if 2 * self.taken.len() <= 3 * wanted {
            parts.extend(Some(0..self.taken.len()).filter(|all| !all.is_empty()));
        } else {
            self.split(self.taken.len().div_ceil(wanted), parts)?;
        }
        Ok(!parts.is_empty())
    }

    /// Adds all piles to the rows.
    pub fn take_all(&mut self, terms: &mut Terms) -> Result<()> {
        (0..self.piles.len()).try_for_each(|pile| {
            self.taken.clear();
            take_pile(self, terms, pile)
        })
    }

    /// Sorts the terms that were taken into so many parts by their classes, and keeps their order within each.
    fn split(&mut self, count: usize, parts: &mut Vec<Range<usize>>) -> Result<()> {
        let part = |arrival: Arrival| bucket(arrival.class(), count);
        parts.resize(count, 0..0);
        self.taken.iter().for_each(|&arrival| parts[part(arrival)].end += 1);
        parts.iter_mut().fold(0, |start, part| start + std::mem::replace(part, start..start).end);
        self.spare.set_len(self.taken.len())?;
        let sorted = &mut self.spare[..];
        for &arrival in self.taken.iter() {
            let end = &mut parts[part(arrival)].end;
            (sorted[*end], *end) = (arrival, *end + 1);
        }
        parts.retain(|part| !part.is_empty());
        std::mem::swap(&mut self.taken, &mut self.spare);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn take_pile(arrivals: &mut Arrivals, terms: &mut Terms, pile: usize) -> Result<()> {
    let (mut next, sheet_bytes, sheets) = (arrivals.top(pile), arrivals.sheet_bytes, &arrivals.sheets[..]);
    while next.sheet != NONE {
        let mut rest = &sheets[next.sheet as usize * sheet_bytes..][..next.used_bytes as usize];
        next = arrivals.belows[next.sheet as usize];
        let (start, mut count, mut ahead) = (arrivals.taken.len(), 0, next.sheet as usize * sheet_bytes);
        let listed = arrivals.taken.extend_by(rest.len() / (TAG_BYTES + row::HEAD_BYTES))?;
        while let Some((&[a, b, c], row)) = rest.split_first_chunk::<TAG_BYTES>() {
            prefetch(sheets, ahead);
            rest = row;
            let place = terms.take_in(&mut rest)?;
            listed[count] = Arrival(u64::from_le_bytes([0, 0, 0, 0, place.bin, a, b, c]) | u64::from(place.row));
            (count, ahead) = (count + 1, ahead + TAG_BYTES + row.len() - rest.len());
        }
        arrivals.taken.truncate(start + count);
    }
    Ok(())
}

/// Of those from `start` on, drops the terms whose classes have none that asks.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn keep_asking_classes(arrivals: &mut Buffer<Arrival>, start: usize, asking: &mut Asking) -> Result<()> {
    let (all, mut count) = (&mut arrivals[start..], 0);
    let askers = all.iter().filter(|arrival| arrival.asks()).count();
    // Too few would be dropped to pay for finding them.
    if 4 * askers >= 3 * all.len() {
        return Ok(());
    }
    asking.start(2 * askers as u64)?;
    let (mut classes, mut flags) = ([0; BATCH], [false; BATCH]);
    for batch in all.chunks(BATCH) {
        batch.iter().enumerate().for_each(|(entry, one)| (classes[entry], flags[entry]) = (one.class(), one.asks()));
        asking.add(&classes[..batch.len()], &flags);
    }
    for first in (0..all.len()).step_by(BATCH) {
        let len = BATCH.min(all.len() - first);
        (0..len).for_each(|entry| (classes[entry], flags[entry]) = (all[first + entry].class(), true));
        asking.test(&classes[..len], &mut flags);
        for entry in 0..len {
            all[count] = all[first + entry];
            count += usize::from(flags[entry]);
        }
    }
    arrivals.truncate(start + count);
    Ok(())
}

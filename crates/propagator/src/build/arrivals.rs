//! The terms whose classes are this rank's in a stage.
//!
//! They are dealt into *piles* by class as they come, and lie there until the next sweep. A pile is in the cache while its
//! blocks run, so no row is ever fetched from far memory by itself.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result, prefetch};
use hashferry_packed::bits::{copy_at_least, low_bits, mix, width_of};
use hashferry_packed::unaligned::read;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::asking::Asking;
use super::classes::bucket;
use super::exchange::malformed;
use super::gates::Gates;
use super::listed::Listed;
use super::row::{Form, SETTLED_TAG};
use super::sheets::{PLACE_BITS, Pile};
use super::terms::Terms;
use crate::limits::BATCH;

/// A pile is for so many of the terms that are acted on. Each leaves half a sheet unused and takes some lines of the first
/// cache, so past a few piles they grow instead, for as long as the second cache holds one.
const PILE_TERMS: u64 = 2048;
const FEW_PILES: usize = 128;
const LARGE_PILE_TERMS: u64 = 8192;
const MOST_PILES: usize = 1024;

/// A rank that is sent fewer terms keeps their whole tags. On a larger one, two classes that pass for one still have room.
const LEAST_TERMS_FOR_SHORT_TAGS: u64 = if cfg!(test) { 64 } else { 1 << 19 };

/// How the rows of a stage are dealt into piles. All ranks have the same.
#[derive(Clone, Copy)]
pub struct Piling {
    piles: usize,
    /// Whether nearly all terms that are sent are of classes that ask.
    are_called: bool,
    /// A tag's first bytes choose its pile, where it need only tell apart a few classes. So it loses this many of them.
    implied_bytes: usize,
}

impl Piling {
    pub const NO_ROWS: Self = Self { piles: 1, are_called: false, implied_bytes: 0 };

    /// For a rank's share of the terms that are acted on.
    pub fn new(own_share: u64, are_called: bool) -> Self {
        let of = |pile_terms: u64| 1usize << width_of(own_share / pile_terms);
        let piles = of(PILE_TERMS).min(FEW_PILES).max(of(LARGE_PILE_TERMS));
        // One byte parts a pile into blocks, but cannot tell which of its small classes ask.
        let implied_bytes = 1 + usize::from(are_called && piles <= MOST_PILES);
        let implied_bytes = if own_share < LEAST_TERMS_FOR_SHORT_TAGS { 0 } else { implied_bytes };
        Self { piles: piles.min(MOST_PILES), are_called, implied_bytes }
    }

    /// That of a class. Some of its bits have chosen its rank, so they are mixed.
    #[inline(always)]
    pub fn tag(self, class: u32) -> u32 {
        (class ^ class >> 16).wrapping_mul(0x2C1B_3C6D) >> 8 & !(u32::from(SETTLED_TAG) << (8 * self.implied_bytes))
    }

    /// It passes over the two bits that may be the flag.
    #[inline(always)]
    fn pile(self, tag: u16) -> usize {
        usize::from(tag >> 1 & 0x7F | tag >> 9 << 7) & (self.piles - 1)
    }
}

/// From the top bit down: a term's class, whether it may be large enough to ask, and its place. The few classes that share a
/// tag are taken for one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Arrival(u64);

impl Arrival {
    #[inline(always)]
    pub fn place(self) -> usize {
        (self.0 & low_bits(PLACE_BITS)) as usize
    }

    #[inline(always)]
    pub fn class(self) -> u32 {
        (self.0 >> (PLACE_BITS + 1)) as u32
    }

    #[inline(always)]
    pub fn asks(self) -> bool {
        self.0 >> PLACE_BITS & 1 != 0
    }
}

pub struct Arrivals {
    /// The classes of a pile that ask.
    asking: Asking,
    piles: Buffer<Pile>,
    is_empty: bool,
    piling: Piling,
    piles_taken: usize,
    /// The terms of all those, less the ones whose classes were seen not to ask.
    pub all_taken: u64,
    /// The terms of the last piles that were taken, and room to sort them.
    pub taken: Buffer<Arrival>,
    spare: Buffer<Arrival>,
}

impl Arrivals {
    pub fn new(budget: &Budget) -> Self {
        let piles = Buffer::new(budget);
        let (taken, spare, asking) = (Buffer::new(budget), Buffer::new(budget), Asking::new(budget));
        Self { asking, piles, is_empty: true, piling: Piling::NO_ROWS, piles_taken: 0, all_taken: 0, taken, spare }
    }

    /// Drops the last stage's.
    pub fn start(&mut self, terms: &mut Terms, piling: Piling) -> Result<()> {
        (self.piling, self.piles_taken, self.all_taken, self.is_empty) = (piling, 0, 0, true);
        terms.implied_tag_bytes = piling.implied_bytes;
        self.piles.clear();
        self.piles.resize(piling.piles, Pile::EMPTY)
    }

    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// After the stage's verdict.
    pub fn discard(&mut self) {
        [&mut self.taken, &mut self.spare].into_iter().for_each(Buffer::discard);
    }

    pub fn age(&mut self) {
        [&mut self.taken, &mut self.spare].into_iter().for_each(Buffer::age);
    }

    /// Deals out the rest of a lane.
    #[inline(always)]
    pub fn receive(&mut self, terms: &mut Terms, mut lane: &[u8]) -> Result<()> {
        self.is_empty &= lane.is_empty();
        let (form, keys, piling, piles) = (terms.arrived_form(), terms.keys, self.piling, &mut self.piles[..]);
        let (head_bytes, mut bytes) = (terms.form().with(Form::TAG).head_bytes(), &mut terms.sheets.bytes[..]);
        while !lane.is_empty() {
            let sent_bytes = head_bytes + keys.length(lane.get(head_bytes..).ok_or_else(malformed)?);
            let (number, length) = (piling.pile(u16::from_le_bytes(read(lane, 0))), sent_bytes - piling.implied_bytes);
            let (pile, rest) = piles.get_mut(number).zip(lane.get(sent_bytes..)).ok_or_else(malformed)?;
            if !pile.has_room(length) {
                *pile = terms.sheets.add_sheet(*pile, form)?;
                bytes = &mut terms.sheets.bytes[..];
            }
            let start = pile.add(length);
            prefetch(bytes, start + 128);
            copy_at_least(&lane[piling.implied_bytes..], &mut bytes[start..], length);
            lane = rest;
        }
        Ok(())
    }

    /// Once all have come, makes them count among the terms.
    pub fn finish(&self, terms: &mut Terms) {
        self.piles.iter().for_each(|&pile| terms.sheets.label_top(pile));
    }

    /// Takes some more piles, and lists parts of `taken` with about so many terms each, of whole classes.
    /// Returns false if there are no more.
    pub fn take_some(
        &mut self,
        (terms, listed): (&Terms, &mut Listed),
        gates: &Gates<'_>,
        wanted: usize,
        parts: &mut Vec<Range<usize>>,
    ) -> Result<bool> {
        self.taken.clear();
        while 4 * self.taken.len() < 3 * wanted && self.piles_taken < self.piles.len() {
            let start = self.taken.len();
            take_pile((self.piles[self.piles_taken], self.piles_taken), terms, listed, gates, &mut self.taken)?;
            if !self.piling.are_called {
                keep_asking_classes(&mut self.taken, start, &mut self.asking)?;
            }
            self.piles_taken += 1;
        }
        self.all_taken += self.taken.len() as u64;
        if 2 * self.taken.len() <= 3 * wanted {
            parts.extend(Some(0..self.taken.len()).filter(|all| !all.is_empty()));
        } else {
            self.split(self.taken.len().div_ceil(wanted), parts)?;
        }
        Ok(!parts.is_empty())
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

vectorized! {
    fn take_pile<'a>(
        numbered: (Pile, usize),
        terms: &Terms,
        listed: &mut Listed,
        gates: &Gates<'a>,
        taken: &mut Buffer<Arrival>,
    ) -> Result<()> {
        // A block may have several piles, whose short tags are alike.
        let (pile, salt) = (numbered.0, mix(numbered.1 as u64) as u32 & !1);
        let (sines, least) = (gates.largest_sines, gates.threshold.bar());
        let mut fronts = terms.sheets.of_pile(pile).map(|sheet| terms.whole(sheet));
        listed.truncate(0);
        while listed.add_group(terms, &mut fronts)? {
            let added = taken.extend_by(listed.len())?;
            let rows = listed.places.iter().zip(listed.tags.iter());
            for ((arrival, (&place, tag)), &value) in added.iter_mut().zip(rows).zip(listed.values.iter()) {
                let tag = tag ^ salt;
                *arrival = Arrival(u64::from(tag | u32::from(sines.let_value_ask(value, least))) << PLACE_BITS | place as u64);
            }
            for (arrival, &first_order) in added.iter_mut().zip(listed.first_orders.iter()) {
                arrival.0 |= u64::from(sines.let_first_order_ask(first_order, least)) << PLACE_BITS;
            }
            listed.truncate(0);
        }
        Ok(())
    }
}

/// Of those from `start` on, drops the terms whose classes have none that asks.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn keep_asking_classes(arrivals: &mut Buffer<Arrival>, start: usize, asking: &mut Asking) -> Result<()> {
    let (all, mut count) = (&mut arrivals[start..], 0);
    let askers = all.iter().filter(|arrival| arrival.asks()).count();
    // Too few would be dropped to pay for finding them.
    if 4 * askers >= 3 * all.len() {
        return Ok(());
    }
    asking.start(2 * askers as u64)?;
    let (mut classes, mut places, mut flags) = ([0; BATCH], [0; BATCH], [false; BATCH]);
    for batch in all.chunks(BATCH) {
        batch.iter().enumerate().for_each(|(entry, one)| (classes[entry], flags[entry]) = (one.class(), one.asks()));
        asking.fetch(&classes[..batch.len()], &mut places);
        asking.add(&classes[..batch.len()], &places, &flags);
    }
    for first in (0..all.len()).step_by(BATCH) {
        let len = BATCH.min(all.len() - first);
        (0..len).for_each(|entry| (classes[entry], flags[entry]) = (all[first + entry].class(), true));
        asking.fetch(&classes[..len], &mut places);
        asking.test(&classes[..len], &mut places, &mut flags);
        for entry in 0..len {
            all[count] = all[first + entry];
            count += usize::from(flags[entry]);
        }
    }
    arrivals.truncate(start + count);
    Ok(())
}

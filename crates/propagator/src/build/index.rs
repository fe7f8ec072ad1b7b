//! Finds a block's terms by their fingerprints.
//!
//! Each slot heads a chain, newest first. So a term is added without a search, and hides an older one with its fingerprint.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::fingerprint::Fingerprint;

/// There are at least so many slots for each entry, so the first of a chain is nearly always the one.
const SLOTS_PER_ENTRY: usize = 3;

const END: u32 = u32::MAX;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    low: u64,
    high: u32,
    /// The next of its chain, or its slot while it is only sought.
    older: u32,
}

impl Entry {
    #[inline(always)]
    fn is_of(&self, other: &Self) -> bool {
        (self.low ^ other.low) | u64::from(self.high ^ other.high) == 0
    }
}

pub struct Index {
    entries: Buffer<Entry>,
    slots: Buffer<u32>,
}

/// What one gate's askers look for, and where the results go. Terms are numbered from the first active entry.
pub struct Search<'a> {
    pub askers: &'a [u32],
    pub shift: Fingerprint,
    /// The entries before the first active one.
    pub sleepers: usize,
    /// For each asker: its partner.
    pub partners: &'a mut [u32],
    /// For each partner that becomes active: its asker, and the entry that it hides, or else a number past all.
    pub joining: &'a mut [[u32; 2]],
}

#[inline(always)]
fn slot_of(low: u64, high: u32, slots: &[u32]) -> usize {
    let hash = (low ^ u64::from(high).wrapping_mul(0xD6E8_FEB8_6659_FD93)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    hash.wrapping_shr((slots.len() as u64).leading_zeros() + 1) as usize
}

impl Index {
    pub fn new(budget: &Budget) -> Self {
        Self { entries: Buffer::new(budget), slots: Buffer::new(budget) }
    }

    pub fn age(&mut self) {
        self.entries.age();
        self.slots.age();
    }

    /// It can then find nothing, but still has its [`prints`](Self::prints).
    pub fn release_slots(&mut self) {
        self.slots.release();
    }

    pub fn release(&mut self) {
        self.entries.release();
        self.slots.release();
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.slots.clear();
    }

    /// Adds entries to a cleared index, before it has [room](Self::make_room).
    #[inline(always)]
    pub fn extend(&mut self, prints: impl ExactSizeIterator<Item = Fingerprint>) -> Result<()> {
        let added = self.entries.extend_by(prints.len())?.iter_mut();
        added.zip(prints).for_each(|(entry, Fingerprint { low, high })| *entry = Entry { low, high, older: 0 });
        Ok(())
    }

    #[inline(always)]
    pub fn prints(&self, first: usize) -> impl Fn(usize) -> Fingerprint {
        let entries = &self.entries[first..];
        #[inline(always)]
        |number| Fingerprint { low: entries[number].low, high: entries[number].high }
    }

    /// For so many more entries.
    #[inline(always)]
    pub fn make_room(&mut self, more: usize) -> Result<()> {
        let entries = self.entries.len() + more;
        if 2 * entries > self.slots.len() { self.link(entries) } else { Ok(()) }
    }

    fn link(&mut self, entries: usize) -> Result<()> {
        self.slots.clear();
        self.slots.resize((SLOTS_PER_ENTRY * entries).next_power_of_two(), END)?;
        let slots = &mut self.slots[..];
        for (entry, number) in self.entries.iter_mut().zip(0..) {
            entry.older = std::mem::replace(&mut slots[slot_of(entry.low, entry.high, slots)], number);
        }
        Ok(())
    }

    /// Finds each asker's partner, and gives it a new entry unless it is active. Returns how many were not.
    #[inline(always)]
    pub fn find_partners(&mut self, search: Search<'_>) -> Result<usize> {
        let old = self.entries.len();
        self.make_room(search.askers.len())?;
        self.entries.extend_by(search.askers.len())?;
        let new = find_partners(&mut self.entries, &mut self.slots, old, search);
        self.entries.truncate(new);
        Ok(new - old)
    }
}

/// Askers differ, so their partners do too, and none is looked for after it was added. All loops are thus free of branches
/// that depend on the terms, but for that over the few chains with a second entry to try.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn find_partners<'a>(entries: &mut [Entry], slots: &mut [u32], old: usize, search: Search<'a>) -> usize {
    let (Search { askers, shift, sleepers, partners, joining }, mut unsure) = (search, 0);
    let ((known, sought), partners) = (entries.split_at_mut(old), &mut partners[..askers.len()]);
    let (sought, joining) = (&mut sought[..askers.len()], &mut joining[..askers.len()]);
    for (place, &asker) in askers.iter().enumerate() {
        let own = known[sleepers + asker as usize];
        let (low, high) = (own.low ^ shift.low, own.high ^ shift.high);
        let slot = slot_of(low, high, slots);
        (sought[place], partners[place]) = (Entry { low, high, older: slot as u32 }, slots[slot]);
    }
    for (place, (found, sought)) in partners.iter_mut().zip(&*sought).enumerate() {
        let is_empty = *found == END;
        let first = known[select_unpredictable(is_empty, 0, *found as usize)];
        let next = select_unpredictable(is_empty | first.is_of(sought), END, first.older);
        *found = select_unpredictable(first.is_of(sought), *found, next);
        joining[unsure][0] = place as u32;
        unsure += usize::from(next != END);
    }
    for &[place, _] in &joining[..unsure] {
        let (found, sought) = (&mut partners[place as usize], &sought[place as usize]);
        while let Some(other) = known.get(*found as usize).filter(|entry| !entry.is_of(sought)) {
            *found = other.older;
        }
    }
    let mut count = 0;
    for (place, partner) in partners.iter_mut().enumerate() {
        joining[count] = [place as u32, *partner];
        *partner = partner.wrapping_sub(sleepers as u32);
        count += usize::from(*partner as usize >= old - sleepers);
    }
    for (number, [asker, _]) in joining[..count].iter_mut().enumerate() {
        let place = std::mem::replace(asker, askers[*asker as usize]) as usize;
        let older = std::mem::replace(&mut slots[sought[place].older as usize], (old + number) as u32);
        (sought[number], partners[place]) = (Entry { older, ..sought[place] }, (old + number - sleepers) as u32);
    }
    old + count
}

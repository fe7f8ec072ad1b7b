//! An old rank's table, read a slice at a time, and the filings' new visits.
//!
//! A term's two buckets are neighbours, and the log has no step that moves terms further. So a run of buckets can be brought up
//! to date by itself, and no rank need hold the whole of an old table.

use hashferry_core::engine::{self, OldArray, OldShelf};
use hashferry_core::{Buffer, Result, World};
use multiversion::multiversion;

use super::saving::{self, Entry, Filings, malformed, take_entry};
use super::{GROWN_PERCENT, LOOKUPS, Zeros, add, widen};
use crate::build::buckets::{Buckets, Fields, MOST_SLOTS, NEIGHBOURS, Shape};
use crate::build::notice::{Delivered, Filing, Packing};

pub struct OldZeros {
    pub filed: u64,
    /// The table at some cut, and what a later one has added to that.
    saved: (Shape, OldArray),
    later: Option<(OldShelf, OldArray, Filings)>,
    slices: u32,
    slices_read: u32,
    /// The slice at hand, as a table whose hashes lack their first bits. Those are `top`.
    shape: Shape,
    bytes: Buffer<u8>,
    top: u64,
    buckets_taken: u32,
}

impl OldZeros {
    /// Earlier releases went on with a log past a step that moved all terms.
    pub fn can_be_read(world: &mut World) -> Result<bool> {
        let mut old = engine::commits_mut(world).own_old_rank()?;
        Ok(!old.has(saving::FILINGS)? || old.has(saving::IS_LOCAL)?)
    }

    /// A slice takes no more than a new rank's table will.
    pub fn open(world: &mut World, old_size: u32) -> Result<Self> {
        let (bytes, heirs) = (Buffer::new(world.budget()), world.size().div_ceil(old_size));
        let mut old = engine::commits_mut(world).own_old_rank()?;
        let shape: Shape = old.optional_value(saving::SHAPE)?.unwrap_or_default();
        let [filed, taken]: [usize; 2] = old.optional_value(saving::COUNTS)?.unwrap_or_default();
        let later = match old.has(saving::FILINGS)? {
            true => Some((
                old.old_shelf(saving::LOG)?,
                old.old_array::<u8>(saving::FILINGS)?,
                Filings::new(shape.fields, taken),
            )),
            false => None,
        };
        let most_slices = shape.buckets.div_ceil(NEIGHBOURS);
        Ok(Self {
            filed: filed as u64,
            // The log is read once for each slice.
            slices: if later.is_some() { most_slices.min(heirs.next_power_of_two()) } else { most_slices },
            saved: (shape, old.old_array::<u8>(saving::BUCKETS)?),
            later,
            slices_read: 0,
            shape,
            bytes,
            top: 0,
            buckets_taken: 0,
        })
    }

    fn slice_buckets(&self) -> u32 {
        self.shape.buckets.checked_div(self.slices).unwrap_or(0)
    }

    pub fn is_done(&self) -> bool {
        self.slices_read == self.slices && (self.slices == 0 || self.buckets_taken == self.slice_buckets())
    }

    fn read_slice(&mut self) -> Result<()> {
        let (buckets, (saved_shape, saved)) = (self.slice_buckets(), &self.saved);
        let (number, slice_bits) = (self.slices_read, self.slices.ilog2());
        (self.shape, self.slices_read, self.buckets_taken) = (*saved_shape, number + 1, 0);
        self.bytes.set_len(self.shape.bytes_of(buckets))?;
        saved.read(self.shape.start(number * buckets), &mut self.bytes)?;
        self.top = u64::from(number).rotate_right(slice_bits);
        let Some((log, filings, reader)) = &mut self.later else { return Ok(()) };
        let mut slice = Slice { shape: &mut self.shape, bytes: &mut self.bytes, buckets, top: self.top, slice_bits };
        (0..log.len()).try_for_each(|string| slice.repeat(log.string(string)?))?;
        reader.set(&self.shape, &mut self.bytes, buckets, |first, into| filings.read(first, into))
    }

    /// Shows the terms of the first few buckets, each with the number that it stands for. They are still to be taken.
    pub fn sample(&mut self, fields: Fields, mut show: impl FnMut(&Delivered, u64)) -> Result<()> {
        if self.slices > 0 {
            self.read_slice()?;
        }
        let mut room = [Delivered::default(); MOST_SLOTS];
        let weight = self.shape.buckets.div_ceil(NEIGHBOURS).into();
        for bucket in 0..self.shape.buckets.min(NEIGHBOURS) {
            filed_terms(self, bucket, fields, &mut room).iter().for_each(|term| show(term, weight));
        }
        Ok(())
    }

    /// Takes the terms of the next bucket, as a table with these fields would. It must follow the sample.
    pub fn take_bucket<'t>(
        &mut self,
        fields: Fields,
        room: &'t mut [Delivered; MOST_SLOTS],
    ) -> Result<&'t [Delivered]> {
        if self.buckets_taken == self.slice_buckets() {
            self.read_slice()?;
        }
        self.buckets_taken += 1;
        Ok(filed_terms(self, self.buckets_taken - 1, fields, room))
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn filed_terms<'t>(
    old: &mut OldZeros,
    bucket: u32,
    fields: Fields,
    room: &'t mut [Delivered; MOST_SLOTS],
) -> &'t [Delivered] {
    let (len, mut filed) = (Buckets { shape: &old.shape, bytes: &mut old.bytes }.terms(bucket, fields, room).len(), 0);
    for slot in 0..len {
        let term = room[slot];
        room[filed] = Delivered { hash: term.hash | old.top, ..term };
        filed += usize::from(term.filing != Filing::NONE);
    }
    &room[..filed]
}

/// So many buckets of a table, whose hashes start with the first bits of `top`.
pub(super) struct Slice<'a> {
    pub shape: &'a mut Shape,
    pub bytes: &'a mut Buffer<u8>,
    pub buckets: u32,
    pub top: u64,
    pub slice_bits: u32,
}

impl Slice<'_> {
    /// Does to it what some entries of the log have done.
    pub fn repeat(&mut self, mut log: &[u8]) -> Result<()> {
        let (mut terms, top_mask) = ([Delivered::default(); LOOKUPS], !(u64::MAX >> self.slice_bits));
        while !log.is_empty() {
            match take_entry(&mut log, self.shape.fields, &mut terms).ok_or_else(malformed)? {
                Entry::Growth(fields, slots) => {
                    let (old, new) = (*self.shape, Shape::new(fields, slots.max(self.shape.all_slots())));
                    if (old.fields, old.buckets) != (new.fields, new.buckets) {
                        return Err(malformed());
                    }
                    self.bytes.set_len(new.bytes_of(self.buckets))?;
                    widen([&old, &new], self.buckets, self.bytes);
                    *self.shape = new;
                }
                Entry::Terms(count) => {
                    let mut own = 0;
                    for place in 0..count {
                        let hash = terms[place].hash ^ self.top;
                        terms[own] = Delivered { hash, ..terms[place] };
                        own += usize::from(hash & top_mask == 0);
                    }
                    terms[..own].iter().for_each(|term| self.shape.prefetch_end(self.bytes, term.hash));
                    if !add(self.shape, self.bytes, &terms[..own], self.top).is_empty() {
                        return Err(malformed());
                    }
                }
            }
        }
        Ok(())
    }
}

impl Zeros {
    /// Makes room for so many terms at once. They may then come in the order of their hashes, which would crowd a table that grows.
    pub fn expect(&mut self, packing: Packing, terms: usize) -> Result<()> {
        if terms == 0 { Ok(()) } else { self.grow(Fields::of(packing), (100 * terms).div_ceil(GROWN_PERCENT)) }
    }

    /// Files terms that the table lacks.
    pub fn file_others(&mut self, packing: Packing, terms: &[Delivered]) -> Result<()> {
        self.make_room(packing, terms.len())?;
        (self.filed, self.taken) = (self.filed + terms.len(), self.taken + terms.len());
        self.add(terms)
    }

    /// Gives the filings room for this packing's visits.
    pub fn widen_filings(&mut self, packing: Packing) -> Result<()> {
        if self.shape.buckets > 0 { self.make_room(packing, 0) } else { Ok(()) }
    }

    /// Lists the visits of the slots from a bucket on, until there are so many. A slot with no filing has 0. Returns the next bucket,
    /// unless that was the last.
    pub fn list_visits(&self, first: u32, most: usize, visits: &mut Buffer<u64>) -> Result<Option<u32>> {
        let (shape, bytes) = (&self.shape, &self.bytes[..]);
        for bucket in first..shape.buckets {
            if visits.len() >= most {
                return Ok(Some(bucket));
            }
            let own = visits.extend_by(shape.head(bytes, bucket).len())?.iter_mut().enumerate();
            own.for_each(|(slot, visit)| *visit = shape.filing(bytes, shape.bit(bucket, slot)).visit());
        }
        Ok(None)
    }

    /// Gives those slots other visits.
    pub fn set_visits(&mut self, first: u32, mut visits: &[u64]) {
        let (shape, bytes) = (&self.shape, &mut self.bytes[..]);
        for bucket in first..shape.buckets {
            let Some(own) = visits.split_off(..shape.head(bytes, bucket).len()) else { return };
            for (slot, &visit) in own.iter().enumerate() {
                let bit = shape.bit(bucket, slot);
                let filing = Filing::new(visit, shape.filing(bytes, bit).has_worth());
                Buckets { shape, bytes }.set_filing(bit, filing);
            }
        }
    }
}

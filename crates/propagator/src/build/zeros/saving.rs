//! What a commit holds of the table.
//!
//! Most filings change between two cuts, and no fingerprint does. So only an attempt's first cut writes the whole table. From then on
//! a log on the disk gets the new terms and the steps of growth, which put each term into the same slot when they are repeated. A
//! later cut writes just the filings, in the order of the slots.
//!
//! A step that moves all terms, about one for each doubling, ends the log. So a [resize](super::resizing) can read a table in slices.
//!
//! A tail that an old term has gained since the first cut is lost in a restart. The stated chance of a collision counts on none.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hashferry_core::engine::{Shelf, Shelving, Writer};
use hashferry_core::{Error, Reservation, Result, Save, World};
use hashferry_packed::bits::{Reader, load, low_bits};

use super::{LOOKUPS, Zeros};
use crate::build::buckets::{Buckets, Fields, Shape};
use crate::build::notice::{Delivered, Filing};

pub const SHAPE: &str = "shape of zeros";
pub const BUCKETS: &str = "buckets of zeros";
pub const LOG: &str = "later zeros";
pub const FILINGS: &str = "filings of zeros";
pub const COUNTS: &str = "counts of zeros";
/// The log has no step that moves terms beyond their neighbours. That of an earlier release may.
pub const IS_LOCAL: &str = "later zeros stay near";

/// A smaller table is always written whole, and is spared the log's memory.
const LEAST_LOGGED_BYTES: usize = 1 << 20;

/// The length of the log's strings.
const STRING_BYTES: usize = 8 << 10;

/// So many filings are written or read at a time. They fill whole bytes.
const FILINGS_AT_ONCE: usize = 8192;

/// An entry of the log is a count of terms and their fingerprints, or else 0 and what the table grew to.
pub struct History {
    log: Shelf,
    /// A cut has stored the table, and the log has all that has come since.
    is_kept: AtomicBool,
    /// Stands for the log's memory before and after, so that a job's need does not depend on when it is cut.
    room: Reservation,
    /// It goes on as those of earlier releases did.
    #[cfg(test)]
    never_ends: bool,
}

fn new_log(world: &World) -> Shelf {
    Shelf::new(world, LOG, Shelving::Disk).prepaid()
}

impl History {
    pub fn new(world: &World) -> Result<Self> {
        Ok(Self {
            log: new_log(world),
            is_kept: false.into(),
            room: world.budget().reserve(0)?,
            #[cfg(test)]
            never_ends: false,
        })
    }

    /// The next cut writes the whole table.
    pub fn end(&mut self) {
        #[cfg(test)]
        if self.never_ends {
            return;
        }
        *self.is_kept.get_mut() = false;
    }

    fn suits(&self, table_bytes: usize) -> bool {
        table_bytes >= LEAST_LOGGED_BYTES && self.log.has_disk()
    }

    /// The log is shorter than the table, since it has no filings.
    fn reserve_for(&mut self, table_bytes: usize) -> Result<()> {
        let bytes = Shelf::writing_bytes(table_bytes as u64, STRING_BYTES as u64);
        self.room.resize(if self.suits(table_bytes) { bytes } else { 0 })
    }

    pub fn note_growth(&mut self, fields: Fields, slots: usize, table_bytes: usize) -> Result<()> {
        self.reserve_for(table_bytes)?;
        if !*self.is_kept.get_mut() {
            return Ok(());
        }
        self.log
            .open()
            .extend_from_slice(&postcard::to_extend(&(fields, slots), vec![0]).expect("plain numbers serialise"))
    }

    pub fn note_terms(&mut self, fields: Fields, terms: &[Delivered]) -> Result<()> {
        if !*self.is_kept.get_mut() || terms.is_empty() {
            return Ok(());
        }
        let (open, print_bytes) = (self.log.open(), fields.print_bytes());
        open.push(terms.len() as u8)?;
        let (end, bytes) = (open.len() + terms.len() * print_bytes, open.extend_by(terms.len() * print_bytes + 8)?);
        for (term, start) in terms.iter().zip((0..).step_by(print_bytes)) {
            bytes[start..start + 16].copy_from_slice([term.hash, term.rest].map(u64::to_le_bytes).as_flattened());
        }
        open.truncate(end);
        self.log.seal_from(STRING_BYTES)
    }
}

/// An entry of the log.
pub enum Entry {
    Growth(Fields, usize),
    Terms(usize),
}

pub fn take_entry(bytes: &mut &[u8], fields: Fields, terms: &mut [Delivered; LOOKUPS]) -> Option<Entry> {
    let (count, print_bytes) = (usize::from(*bytes.split_off_first()?), fields.print_bytes());
    if count == 0 {
        let ((fields, slots), rest) = postcard::take_from_bytes(bytes).ok()?;
        *bytes = rest;
        return Some(Entry::Growth(fields, slots));
    }
    let prints = bytes.split_off(..count * print_bytes)?;
    for (term, start) in terms.get_mut(..count)?.iter_mut().zip((0..).step_by(print_bytes)) {
        let rest = load(prints, start + 8) & low_bits(8 * (print_bytes as u32 - 8));
        *term = Delivered { hash: load(prints, start), rest, filing: Filing::NONE };
    }
    Some(Entry::Terms(count))
}

pub fn malformed() -> Error {
    Error::Malformed("the stored table of zeros does not decode".into())
}

impl Zeros {
    /// Must come before a safe point.
    pub fn seal(&mut self, world: &World) -> Result<()> {
        let History { log, is_kept, .. } = &mut self.history;
        if !*is_kept.get_mut() && log.bytes() + log.open_bytes() as u64 > 0 {
            *log = new_log(world);
        }
        log.seal_from(1)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value(COUNTS, &[self.filed, self.taken]);
        if self.history.is_kept.load(Relaxed) {
            self.history.log.save(save.unchanged(SHAPE).unchanged(BUCKETS).value(IS_LOCAL, &true));
            save.streamed(FILINGS, filings_bytes(self.shape.fields, self.taken), |write| self.write_filings(write));
        } else if self.history.suits(self.bytes.len()) {
            save.value(SHAPE, &self.shape).streamed(BUCKETS, self.bytes.len(), |write| {
                self.history.is_kept.store(true, Relaxed);
                write(&self.bytes)
            });
        } else {
            save.value(SHAPE, &self.shape).rewrite(BUCKETS, &self.bytes);
        }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        let (shape, bytes): (Option<Shape>, _) = (world.restore_value(SHAPE)?, world.restore(BUCKETS)?);
        let [filed, taken]: [usize; 2] = world.restore_value(COUNTS)?.unwrap_or_default();
        let mut zeros = Self { shape: shape.unwrap_or_default(), filed, taken, bytes, history: History::new(world)? };
        if world.saved().has(FILINGS)? {
            world.saved().optional_value::<bool>(IS_LOCAL)?;
            zeros.repeat(Shelf::restore(world, LOG, Shelving::Disk)?)?;
            zeros.read_filings(|first, into| world.restore_into(FILINGS, first as u64, into))?;
        }
        zeros.history.reserve_for(zeros.bytes.len()).map(|()| zeros)
    }

    fn repeat(&mut self, mut log: Shelf) -> Result<()> {
        log.close()?;
        let (mut reader, mut terms) = (log.reader()?, [Delivered::default(); LOOKUPS]);
        reader.start(0..log.len(), 0..0);
        while let Some(entry) = reader.take(|bytes| take_entry(bytes, self.shape.fields, &mut terms))? {
            match entry.ok_or_else(malformed)? {
                Entry::Growth(fields, slots) => self.grow(fields, slots)?,
                Entry::Terms(count) => self.add(&terms[..count])?,
            }
        }
        Ok(())
    }

    fn write_filings(&self, write: Writer<'_>) -> Result<()> {
        let (width, full) = (self.shape.fields.filing_bits as usize, filings_bytes(self.shape.fields, FILINGS_AT_ONCE));
        let (mut bytes, mut bit, mut held) = (vec![0; full + 8], 0, 0);
        self.filings().try_for_each(|filing| {
            held |= filing.0 << (bit % 8);
            bytes[bit / 8..][..8].copy_from_slice(&held.to_le_bytes());
            (held, bit) = (held >> ((bit % 8 + width) / 8 * 8), bit + width);
            if bit < 8 * full { Ok(()) } else { write(&bytes[..std::mem::take(&mut bit) / 8]) }
        })?;
        write(&bytes[..bit.div_ceil(8)])
    }

    fn read_filings(&mut self, read: impl FnMut(usize, &mut [u8]) -> Result<()>) -> Result<()> {
        let mut filings = Filings::new(self.shape.fields, self.taken);
        filings.set(&self.shape, &mut self.bytes, self.shape.buckets, read)?;
        if filings.done == self.taken { Ok(()) } else { Err(malformed()) }
    }
}

fn filings_bytes(fields: Fields, count: usize) -> usize {
    (count * fields.filing_bits as usize).div_ceil(8)
}

/// Reads the filings of a table's slots, in their order.
pub struct Filings {
    fields: Fields,
    all: usize,
    done: usize,
    held: Vec<u8>,
}

impl Filings {
    pub fn new(fields: Fields, all: usize) -> Self {
        Self { fields, all, done: 0, held: Vec::new() }
    }

    /// Gives the next to so many buckets. `read` gives the stored bytes from an offset on.
    pub fn set(
        &mut self,
        shape: &Shape,
        bytes: &mut [u8],
        buckets: u32,
        mut read: impl FnMut(usize, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let Self { fields, all, done, held } = self;
        for bucket in 0..buckets {
            for slot in 0..shape.head(bytes, bucket).len() {
                if done == all {
                    return Err(malformed());
                }
                if done.is_multiple_of(FILINGS_AT_ONCE) {
                    held.resize(filings_bytes(*fields, FILINGS_AT_ONCE.min(*all - *done)), 0);
                    read(filings_bytes(*fields, *done), held)?;
                }
                let mut reader = Reader::new(held);
                reader.skip(*done % FILINGS_AT_ONCE * fields.filing_bits as usize);
                Buckets { shape, bytes }.set_filing(shape.bit(bucket, slot), Filing(reader.take(fields.filing_bits)));
                *done += 1;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hashferry_core::local;
    use hashferry_packed::bits::mix;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::resizing::Slice;
    use super::super::tests::apply_all;
    use super::*;
    use crate::build::fingerprint::Width;
    use crate::build::notice::Packing;

    #[test]
    fn the_log_and_the_filings_bring_an_old_table_up_to_date() {
        let compare = |world: &mut World| {
            let (mut zeros, mut old) = (Zeros::new(world)?, Zeros::new(world)?);
            for stage in 1..=20 {
                if stage == 3 {
                    old.bytes.extend_from_slice(&zeros.bytes)?;
                    (old.shape, zeros.history.is_kept, zeros.history.never_ends) = (zeros.shape, true.into(), true);
                }
                let packing = Packing::new(6, 100 << stage, if stage < 12 { Width::Narrow } else { Width::Wide });
                let notices =
                    Vec::from_iter((0..2000 * stage).filter(|term| mix(term ^ stage << 32) % 3 != 1).map(|term| {
                        let rest = mix(!term) >> 34 << packing.width.tail_bits() | u64::from(stage >= 12);
                        Delivered { hash: mix(term), rest, filing: Filing((mix(term + stage) % 5) << stage) }
                    }));
                if stage == 20 {
                    let mut filings = Vec::new();
                    zeros.write_filings(&mut |bytes| {
                        filings.extend_from_slice(bytes);
                        Ok(())
                    })?;
                    zeros.seal(world)?;
                    assert_eq!(filings.len(), filings_bytes(zeros.shape.fields, zeros.taken));
                    (old.filed, old.taken) = (zeros.filed, zeros.taken);
                    old.repeat(std::mem::replace(&mut zeros.history, History::new(world)?).log)?;
                    old.read_filings(|first, into| {
                        into.copy_from_slice(&filings[first..][..into.len()]);
                        Ok(())
                    })?;
                    assert!(apply_all(&mut old, packing, &notices) == apply_all(&mut zeros, packing, &notices));
                }
                apply_all(&mut zeros, packing, &notices);
            }
            Ok(())
        };
        local::run(1, compare).unwrap();
    }

    #[test]
    fn the_log_brings_each_slice_up_to_date_by_itself_and_ends_when_the_buckets_double() {
        let compare = |world: &mut World| {
            let (mut zeros, packing) = (Zeros::new(world)?, Packing::new(6, 1 << 20, Width::Narrow));
            let file = |zeros: &mut Zeros, terms: std::ops::Range<u64>| {
                let notice = |term| Delivered { hash: mix(term), rest: mix(!term) >> 34, filing: Filing(1 + term) };
                apply_all(zeros, packing, &Vec::from_iter(terms.map(notice)));
            };
            file(&mut zeros, 0..70_000);
            let (saved_shape, saved) = (zeros.shape, zeros.bytes.to_vec());
            zeros.history.is_kept = true.into();
            file(&mut zeros, 70_000..118_000);
            assert!(zeros.shape.buckets == 4096 && zeros.shape.slots > saved_shape.slots + 8);
            zeros.seal(world)?;
            let (mut log, mut filings) = (Vec::new(), Vec::new());
            zeros.history.log.close()?;
            let (mut reader, strings) = (zeros.history.log.reader()?, zeros.history.log.len());
            (0..strings).try_for_each(|string| reader.get(string..strings, 0..0).map(|it| log.extend(it)))?;
            drop(reader);
            zeros.write_filings(&mut |bytes| {
                filings.extend_from_slice(bytes);
                Ok(())
            })?;
            let mut reader = Filings::new(zeros.shape.fields, zeros.taken);
            for number in 0..4 {
                let (mut shape, top) = (saved_shape, u64::from(number) << 62);
                let own = &saved[shape.start(1024 * number)..][..shape.bytes_of(1024)];
                let mut bytes = hashferry_core::Buffer::collect(world.budget(), own.iter().copied())?;
                Slice { shape: &mut shape, bytes: &mut bytes, buckets: 1024, top, slice_bits: 2 }.repeat(&log)?;
                reader.set(&shape, &mut bytes, 1024, |first, into| {
                    into.copy_from_slice(&filings[first..][..into.len()]);
                    Ok(())
                })?;
                for bucket in 0..1024 {
                    let [mut room, mut other_room] = [[Delivered::default(); 32]; 2];
                    let found = Buckets { shape: &shape, bytes: &mut bytes }.terms(bucket, shape.fields, &mut room);
                    let whole = Buckets { shape: &zeros.shape, bytes: &mut zeros.bytes };
                    let expected = whole.terms(1024 * number + bucket, shape.fields, &mut other_room);
                    assert!(
                        found
                            .iter()
                            .map(|term| Delivered { hash: term.hash | top, ..*term })
                            .eq(expected.iter().copied())
                    );
                }
            }
            file(&mut zeros, 118_000..130_000);
            zeros.seal(world)?;
            Ok(!*zeros.history.is_kept.get_mut() && zeros.history.log.is_empty())
        };
        assert_eq!(local::run(1, compare).unwrap(), [true]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn terms_are_taken_whole_or_refused(count in 1..=255u8, rest in vec(any::<u8>(), 0..3000)) {
            let (fields, all) = (Fields::of(Packing::new(512, 9, Width::Narrow)), [&[count], &rest[..]].concat());
            let (mut bytes, count) = (&all[..], usize::from(count));
            match take_entry(&mut bytes, fields, &mut [Delivered::default(); LOOKUPS]) {
                Some(Entry::Terms(found)) => prop_assert_eq!((found, bytes.len()), (count, rest.len() - 11 * count)),
                other => prop_assert!(other.is_none() && (count > LOOKUPS || rest.len() < 11 * count)),
            }
        }
    }
}

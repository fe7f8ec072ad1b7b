//! The classes that have a term which can ask. The others make no pair, so their terms need not move.

use hashferry_core::{Budget, Buffer, Result, World, prefetch};

use super::classes::bucket;
use super::lens::{Lens, Numbers, Seen};
use super::listed::{Listed, Picked};
use super::row::Form;
use super::survey::Survey;
use super::terms::Terms;
use crate::limits::{BATCH, pass_bytes};

/// A filter of this size costs a reduction nothing.
const FREE_BYTES: u64 = 2 << 10;

/// A filter may take so many bytes for each term that a rank would otherwise send, which takes over twenty.
const BYTES_PER_TERM: u64 = 4;

/// A rank with fewer terms to send does that in less time than a reduction takes.
const LEAST_TERMS: u64 = 64;

/// A filter of this size stays in the second cache while rows stream through it.
const CACHED_BYTES: usize = 128 << 10;

/// A set of classes, which has a few in a hundred of the others too, by chance.
pub struct Asking(Buffer<u32>);

impl Asking {
    pub fn new(budget: &Budget) -> Self {
        Self(Buffer::new(budget))
    }

    /// Empties it, and makes room: a byte for each term that asks, since a class mostly has several.
    pub fn start(&mut self, askers: u64) -> Result<()> {
        self.0.clear();
        self.0.resize((askers.max(FREE_BYTES) / 4).min(u32::MAX.into()) as usize, 0)
    }

    /// Sets it to those of all ranks. If that is not worth a reduction, it is left with no words. All ranks must call it.
    pub fn gather(
        &mut self,
        world: &mut World,
        survey: &Survey,
        terms: &Terms,
        lens: &mut Lens,
        listed: &mut Listed,
    ) -> Result<()> {
        let own_share = survey.acted.max(survey.rows / 16) / u64::from(world.size());
        let is_small = survey.askers <= FREE_BYTES.max(BYTES_PER_TERM * own_share);
        if survey.may_pair && (2 * survey.askers > survey.acted || own_share < LEAST_TERMS || !is_small) {
            self.0.clear();
            return Ok(());
        }
        self.start(survey.askers)?;
        if survey.may_pair {
            lens.prepare(terms)?;
            add_own(self, terms, lens, listed)?;
            // A reduction holds its words twice.
            for words in self.0.chunks_mut(pass_bytes(survey.terms, world.size()) / size_of::<u32>()) {
                world.all_reduce(words, |a, b| a | b)?;
            }
        }
        Ok(())
    }

    pub fn if_gathered(&self) -> Option<&Self> {
        (!self.0.is_empty()).then_some(self)
    }

    /// Whether it was gathered, and no term of any rank asks.
    pub fn calls_none(&self) -> bool {
        self.if_gathered().is_some() && self.0.iter().all(|&word| word == 0)
    }

    /// For other use, once the rows have moved.
    pub fn memory(&mut self) -> &mut Buffer<u32> {
        &mut self.0
    }

    pub fn discard(&mut self) {
        self.0.discard();
    }

    pub fn age(&mut self) {
        self.0.age();
    }

    #[inline(always)]
    fn bits(class: u32) -> u32 {
        let hash = class.wrapping_mul(0x85EB_CA6B);
        1 << (hash >> 27) | 1 << (hash >> 22 & 31) | 1 << (hash >> 17 & 31)
    }

    /// Finds the words of up to a batch of classes, and has them fetched. They are seldom in the cache, so it pays to do other
    /// work before they are used.
    #[inline(always)]
    pub fn fetch(&self, classes: &[u32], places: &mut [u32; BATCH]) {
        let words = &self.0[..];
        places.iter_mut().zip(classes).for_each(|(place, &class)| *place = bucket(class, words.len()) as u32);
        if size_of_val(words) > CACHED_BYTES {
            places[..classes.len()].iter().for_each(|&place| prefetch(words, place as usize));
        }
    }

    /// Adds those of some classes that ask, given the places of their words.
    #[inline(always)]
    pub fn add(&mut self, classes: &[u32], places: &[u32; BATCH], asks: &[bool]) {
        let (words, mut bits) = (&mut self.0[..], [0; BATCH]);
        for ((bits, &class), &asks) in bits.iter_mut().zip(classes).zip(asks) {
            *bits = Self::bits(class) * u32::from(asks);
        }
        places.iter().zip(&bits[..classes.len()]).for_each(|(&place, bits)| words[place as usize] |= bits);
    }

    /// Likewise clears the flags of those that it lacks. It spoils the places.
    #[inline(always)]
    pub fn test(&self, classes: &[u32], places: &mut [u32; BATCH], flags: &mut [bool]) {
        let (words, found) = (&self.0[..], &mut places[..classes.len()]);
        found.iter_mut().for_each(|found| *found = words[*found as usize]);
        for ((flag, &class), &found) in flags.iter_mut().zip(classes).zip(&*found) {
            *flag &= Self::bits(class) & !found == 0;
        }
    }
}

vectorized! {
    fn add_own(asking: &mut Asking, terms: &Terms, lens: &mut Lens, listed: &mut Listed) -> Result<()> {
        let (mut seen, has_first_orders) = (Seen::EMPTY, terms.has_first_orders());
        let (sines, least) = (lens.sines.after_growth(lens.growths[0]), lens.threshold.bar());
        let (sine, bar) = sines.for_values(least);
        let is_heard = |form: Form| !form.has(Form::QUIET) || sine > terms.largest_sine || bar < least;
        let mut fronts = terms.fronts().filter(|front| is_heard(terms.sheets.labels[front.sheet].form));
        let (mut kept, mut has_more, mut places) = (0, true, [0; BATCH]);
        while has_more {
            listed.truncate(kept);
            has_more = listed.add_group(terms, &mut fronts)?;
            // The sines allow for the cosines that are due.
            for rows in listed.batches(kept) {
                let batch = listed.batch(rows.clone());
                let large = match has_first_orders {
                    true => Picked::new((0..rows.len()).map(|entry| Numbers::of(&batch, entry).ask(sines, least, true))),
                    false => Picked::new(batch.values.iter().map(|value| value.abs() * sine > bar)),
                };
                kept = listed.move_down(rows.start, &large, kept);
            }
            if has_more && 4 * kept < 3 * BATCH {
                continue;
            }
            listed.truncate(std::mem::take(&mut kept));
            for rows in listed.batches(0) {
                let (len, mut batch, mut asks) = (rows.len(), listed.batch(rows), [false; BATCH]);
                lens.look(terms, &batch, &mut seen);
                asking.fetch(&seen.classes[..len], &mut places);
                lens.scale(&mut batch, &seen);
                for (entry, asks) in asks[..len].iter_mut().enumerate() {
                    *asks = lens.asks(Numbers::of(&batch, entry), seen.masks()[entry], has_first_orders);
                }
                asking.add(&seen.classes[..len], &places, &asks);
            }
        }
        Ok(())
    }
}

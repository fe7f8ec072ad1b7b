//! The classes that have a term which can ask. The others make no pair, so their terms need not move.

use hashferry_core::{Budget, Buffer, Result, World, prefetch};
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};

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

/// If fewer than one row in so many asks, a filter is worth having even with under two bits for each of them.
const FEW_ASK_ONE_IN: u64 = 8;
const MOST_ASKERS_PER_BYTE: u64 = 6;

/// A filter is futile if it holds back fewer than one row in so many.
const FUTILE_ONE_IN: u64 = 8;

/// Where classes are large, nearly all of them ask. So after futile filters in a row, ever more stages go without one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Backoff {
    futile_filters: u32,
    stages_without: u32,
}

impl Backoff {
    pub fn is_waiting(self) -> bool {
        self.stages_without > 0
    }

    pub fn note_no_filter(&mut self) {
        self.stages_without = self.stages_without.saturating_sub(1);
    }

    /// It has let so many of the rows through that were acted on.
    pub fn note_filter(&mut self, sent: u64, acted: u64) {
        let is_futile = FUTILE_ONE_IN * acted.saturating_sub(sent) < acted;
        self.futile_filters = if is_futile { self.futile_filters + 1 } else { 0 };
        self.stages_without = (2 * self.futile_filters.saturating_sub(1)).min(8);
    }
}

/// A set of classes, which has some of the others too, by chance. Those are a few in a hundred unless it is crowded.
pub struct Asking {
    words: Buffer<u32>,
    /// A class then has one bit of its word, and otherwise three.
    is_crowded: bool,
}

impl Asking {
    pub fn new(budget: &Budget) -> Self {
        Self { words: Buffer::new(budget), is_crowded: false }
    }

    /// Empties it, and makes room: a byte for each term that asks, since a class mostly has several.
    pub fn start(&mut self, askers: u64) -> Result<()> {
        self.clear();
        self.words.resize((askers.max(FREE_BYTES) / 4).min(u32::MAX.into()) as usize, 0)
    }

    /// Leaves it with no words.
    pub fn clear(&mut self) {
        self.words.clear();
        self.is_crowded = false;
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
        let bytes = survey.askers.min(FREE_BYTES.max(BYTES_PER_TERM * own_share));
        let crowding = if FEW_ASK_ONE_IN * survey.askers < survey.acted { MOST_ASKERS_PER_BYTE } else { 1 };
        let is_small = survey.askers <= crowding * bytes;
        if survey.may_pair
            && Fork::Unfiltered.take(2 * survey.askers > survey.acted || own_share < LEAST_TERMS || !is_small)
        {
            self.clear();
            return Ok(());
        }
        self.start(bytes)?;
        self.is_crowded = survey.askers > 3 * bytes;
        if survey.may_pair {
            lens.prepare(terms)?;
            add_own(self, terms, lens, listed)?;
            // A reduction holds its words twice.
            for words in self.words.chunks_mut(pass_bytes(survey.terms, world.size()) / size_of::<u32>()) {
                world.all_reduce(words, |a, b| a | b)?;
            }
        }
        Ok(())
    }

    pub fn if_gathered(&self) -> Option<&Self> {
        (!self.words.is_empty()).then_some(self)
    }

    /// Whether it was gathered, and no term of any rank asks.
    pub fn calls_none(&self) -> bool {
        self.if_gathered().is_some() && self.words.iter().all(|&word| word == 0)
    }

    /// For other use, once the rows have moved.
    pub fn memory(&mut self) -> &mut Buffer<u32> {
        &mut self.words
    }

    pub fn discard(&mut self) {
        self.words.discard();
    }

    pub fn age(&mut self) {
        self.words.age();
    }

    #[inline(always)]
    fn bits(&self) -> impl Fn(u32) -> u32 + use<> {
        let step = if self.is_crowded { 0 } else { 5 };
        #[inline(always)]
        move |class| {
            let hash = class.wrapping_mul(0x85EB_CA6B);
            1 << (hash >> 27) | 1 << (hash << step >> 27) | 1 << (hash << (2 * step) >> 27)
        }
    }

    /// Finds the words of up to a batch of classes, and has them fetched. They are seldom in the cache, so it pays to do other
    /// work before they are used.
    #[inline(always)]
    pub fn fetch(&self, classes: &[u32], places: &mut [u32; BATCH]) {
        let words = &self.words[..];
        places.iter_mut().zip(classes).for_each(|(place, &class)| *place = bucket(class, words.len()) as u32);
        if size_of_val(words) > CACHED_BYTES {
            places[..classes.len()].iter().for_each(|&place| prefetch(words, place as usize));
        }
    }

    /// Adds those of some classes that ask, given the places of their words.
    #[inline(always)]
    pub fn add(&mut self, classes: &[u32], places: &[u32; BATCH], asks: &[bool]) {
        let (bits_of, words, mut bits) = (self.bits(), &mut self.words[..], [0; BATCH]);
        for ((bits, &class), &asks) in bits.iter_mut().zip(classes).zip(asks) {
            *bits = bits_of(class) * u32::from(asks);
        }
        places.iter().zip(&bits[..classes.len()]).for_each(|(&place, bits)| words[place as usize] |= bits);
    }

    /// Likewise clears the flags of those that it lacks. It spoils the places.
    #[inline(always)]
    pub fn test(&self, classes: &[u32], places: &mut [u32; BATCH], flags: &mut [bool]) {
        let (bits_of, words, found) = (self.bits(), &self.words[..], &mut places[..classes.len()]);
        found.iter_mut().for_each(|found| *found = words[*found as usize]);
        for ((flag, &class), &found) in flags.iter_mut().zip(classes).zip(&*found) {
            *flag &= bits_of(class) & !found == 0;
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
                lens.flag_askers(&batch, &seen, &mut asks);
                asking.add(&seen.classes[..len], &places, &asks);
            }
        }
        Ok(())
    }
}

#[test]
fn futile_filters_grow_rare_and_one_that_helps_ends_the_wait() {
    let (mut backoff, mut filtered) = (Backoff::default(), Vec::new());
    for stage in 0..28 {
        if backoff.is_waiting() {
            backoff.note_no_filter();
        } else {
            backoff.note_filter(if stage < 20 { 95 } else { 40 }, 100);
            filtered.push(stage);
        }
    }
    assert_eq!(filtered, [0, 1, 4, 9, 16, 25, 26, 27]);
}

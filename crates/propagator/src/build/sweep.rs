//! Goes through a rank's rows before a stage. It applies the last stage's cosines, takes out the terms that are now 0,
//! and lists those that must go to their classes' ranks.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result, prefetch};
use hashferry_packed::key::{self, KeyMaps};
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::asking::Asking;
use super::fingerprint::{Fingerprint, Tail, tail};
use super::lens::Lens;
use super::losses::{Losses, loss};
use super::mail::Unsent;
use super::notice::{Filing, Notice};
use super::planes::Planes;
use super::row::{self, SETTLED};
use super::seen::Seen;
use super::terms::{Bin, Terms};
use super::threshold::Threshold;
use crate::Algebra;
use crate::limits::{BATCH, LEAST_PLANED_ROWS, MOST_PLANED_WORDS, fewer_if_wide};

/// In a tag, whose other bits are those of its class's hash: the term may be large enough to ask for a partner.
pub const ASKS: u32 = 1;

/// A row that is to leave.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Departure {
    pub tag: u32,
    pub row: u32,
}

/// What becomes of a term that is 0.
#[derive(Clone, Copy)]
pub enum Fate<'a> {
    /// It stays a row. So few are 0 that asking about every new term would cost more.
    Stays,
    /// It is filed under its fingerprint, which these maps give.
    Filed(&'a KeyMaps),
    /// Nothing is recorded, so it is dropped. So is a term under this size, unless it adds to the value.
    Dropped { fades_under: f64 },
    /// The same with no cut-off, but it stays if *keep* refuses it.
    DroppedUnlessHeavy,
}

impl Fate<'_> {
    pub fn afresh(threshold: Threshold, fades_under: f64) -> Self {
        if threshold.lets_zeros_ask() { Self::DroppedUnlessHeavy } else { Self::Dropped { fades_under } }
    }
}

/// What a sweep goes by.
#[derive(Clone, Copy)]
pub struct Rules<'a> {
    pub lens: &'a Lens,
    pub fate: Fate<'a>,
    /// If there is none, every term that is acted on leaves.
    pub asking: Option<&'a Asking>,
    /// If not, it pays to pass over the rows that no gate tests.
    pub are_most_acted: bool,
}

/// It goes from the last row of the last bin to the first of the first.
pub struct Sweep {
    /// The bins that are left, and the rows of the last of them.
    bins: usize,
    rows: usize,
    pub departures: Buffer<Departure>,
    /// For each bin that has some: its number, and how many.
    pub runs: Vec<(u8, usize)>,
    /// What their rows take.
    pub leaving_bytes: usize,
    /// Afresh, those of the rows that it has scaled, until they are taken.
    pub losses: Losses,
    keys: Buffer<u64>,
    planes: Option<Planes>,
    uses_planes: bool,
}

/// What becomes of each row of a batch.
struct Verdicts {
    asks: [bool; BATCH],
    /// It is 0, or may be dropped.
    is_small: [bool; BATCH],
}

impl Sweep {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let (departures, keys) = (Buffer::new(budget), Buffer::new(budget));
        let planes = Planes::new(budget, words).filter(|_| words <= MOST_PLANED_WORDS);
        Self {
            bins: 0,
            rows: 0,
            departures,
            runs: Vec::new(),
            leaving_bytes: 0,
            losses: Losses::default(),
            keys,
            planes,
            uses_planes: false,
        }
    }

    pub fn start(&mut self, terms: &Terms, lens: &Lens) -> Result<()> {
        (self.bins, self.rows) = (terms.bins.len(), terms.bins.last().map_or(0, |bin| bin.rows));
        self.uses_planes = terms.len() >= LEAST_PLANED_ROWS;
        self.planes.iter_mut().filter(|_| self.uses_planes).try_for_each(|planes| lens.show(planes))
    }

    pub fn is_done(&self) -> bool {
        self.bins == 0
    }

    /// Once the rows that leave have been copied.
    pub fn clear_departures(&mut self, terms: &mut Terms) {
        self.departures.clear();
        self.runs.clear();
        self.leaving_bytes = 0;
        terms.bins.iter_mut().for_each(Bin::trim);
    }

    /// Sweeps all rows, under rules by which none leaves and none is filed.
    pub fn finish_alone(
        &mut self,
        terms: &mut Terms,
        rules: &Rules<'_>,
        algebra: &mut dyn Algebra,
        notices: &mut Unsent,
    ) -> Result<()> {
        let mut seen = Seen::EMPTY;
        while !self.is_done() {
            self.advance(terms, rules, algebra, (&mut seen, notices))?;
        }
        self.clear_departures(terms);
        Ok(())
    }

    /// Sweeps a batch of rows.
    pub fn advance(
        &mut self,
        terms: &mut Terms,
        rules: &Rules<'_>,
        algebra: &mut dyn Algebra,
        outputs: (&mut Seen, &mut Unsent),
    ) -> Result<()> {
        if self.rows > 0 {
            sweep_batch(self, terms, rules, algebra, outputs)?;
        }
        self.rows = self.rows.saturating_sub(BATCH);
        if self.rows == 0 {
            self.bins -= 1;
            self.rows = terms.bins[..self.bins].last().map_or(0, |bin| bin.rows);
        }
        Ok(())
    }

    /// Files some small rows, or finds out which of them must stay since they add to the value or are heavy.
    #[inline(never)]
    fn meet_fate(
        &mut self,
        terms: &Terms,
        fate: Fate<'_>,
        algebra: &mut dyn Algebra,
        (seen, notices): (&Seen, &mut Unsent),
        is_small: &mut [bool; BATCH],
    ) -> Result<()> {
        let (bin, words, key_at) = (&terms.bins[self.bins - 1], terms.words, terms.key_at);
        let row = |entry: u8| bin.from(seen.rows[usize::from(entry)]);
        let (mut listed, mut count, mut worths) = ([0u8; BATCH], 0, [0.0; BATCH]);
        for (entry, &is_small) in is_small[..seen.len].iter().enumerate() {
            listed[count % BATCH] = entry as u8;
            count +=
                usize::from(is_small & (!matches!(fate, Fate::Dropped { .. }) || row::value(row(entry as u8)) != 0.0));
        }
        for entries in listed[..count].chunks(fewer_if_wide(BATCH, words)) {
            self.keys.set_len(entries.len() * words)?;
            for (key, &entry) in self.keys.chunks_exact_mut(words).zip(entries) {
                key::unpack(&row(entry)[key_at..], key);
            }
            if matches!(fate, Fate::DroppedUnlessHeavy) {
                let is_kept = &mut [true; BATCH][..entries.len()];
                algebra.keep(&self.keys, is_kept)?;
                entries.iter().zip(is_kept).for_each(|(&entry, is_kept)| is_small[usize::from(entry)] = *is_kept);
                continue;
            }
            algebra.worth(&self.keys, &mut worths[..entries.len()])?;
            match fate {
                Fate::Filed(maps) => {
                    file(bin, key_at, maps, (&seen.rows, entries), &worths, notices.extend_by(entries.len())?)
                }
                _ => entries.iter().zip(worths).for_each(|(&entry, worth)| is_small[usize::from(entry)] = worth == 0.0),
            }
        }
        Ok(())
    }

    /// Moves the rows that are called for or small past the end of their bin, and lists the former.
    #[inline(always)]
    fn take_out(&mut self, bin: &mut Bin, seen: &Seen, is_called: &[bool; BATCH], verdicts: &Verdicts) -> Result<()> {
        let (mut leaving, mut count) = ([0u8; BATCH], 0);
        for entry in (0..seen.len.min(BATCH)).rev() {
            leaving[count % BATCH] = entry as u8;
            count += usize::from(is_called[entry] | verdicts.is_small[entry]);
        }
        let (start, mut called) = (self.departures.len(), 0);
        let (listed, bytes, row_bytes) = (self.departures.extend_by(count)?, &mut bin.bytes[..], bin.row_bytes);
        for (entry, last) in leaving[..count].iter().map(|&entry| usize::from(entry)).zip((0..bin.rows).rev()) {
            prefetch(bytes, (last * row_bytes).wrapping_sub(512));
            row::swap(bytes, [seen.rows[entry] as usize * row_bytes, last * row_bytes], row_bytes);
            listed[called] =
                Departure { tag: seen.classes[entry] | (ASKS * u32::from(verdicts.asks[entry])), row: last as u32 };
            called += usize::from(!verdicts.is_small[entry]);
        }
        bin.rows -= count;
        self.departures.truncate(start + called);
        self.leaving_bytes += called * row_bytes;
        match self.runs.last_mut() {
            Some((bin, run)) if usize::from(*bin) == self.bins - 1 => *run += called,
            _ => self.runs.push((self.bins as u8 - 1, called)),
        }
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn file(
    bin: &Bin,
    key_at: usize,
    maps: &KeyMaps,
    listed: (&[u32; BATCH], &[u8]),
    worths: &[f64],
    outputs: (&mut [Notice], &mut [Tail]),
) {
    let (images_of, (rows, entries)) = (maps.of_packed(), listed);
    let (notices, mut tails) = (outputs.0, outputs.1.iter_mut());
    for ((notice, &entry), &worth) in notices.iter_mut().zip(entries).zip(worths) {
        let row = bin.from(rows[usize::from(entry)]);
        let images = images_of(&row[key_at..]);
        *notice = Notice::new(Fingerprint::of(images), false, Filing::new(row::visit(row), worth != 0.0));
        tails.next().into_iter().for_each(|own| *own = tail(images));
    }
}

/// Applies the cosines that the rows are due.
#[inline(always)]
fn scale(
    bin: &mut Bin,
    has_first_orders: bool,
    lens: &Lens,
    seen: &mut Seen,
    least_kept: f64,
    losses: &mut Losses,
) -> Verdicts {
    let (bytes, row_bytes, len) = (&mut bin.bytes[..], bin.row_bytes, seen.len.min(BATCH));
    let (threshold, sines, mut values) = (lens.threshold, lens.sines, [0.0; BATCH]);
    let mut lost = Losses::default();
    for entry in 0..len {
        let row = &mut bytes[seen.rows[entry] as usize * row_bytes..];
        let factor =
            f64::from_bits(select_unpredictable(row::has(row, SETTLED), 1f64.to_bits(), seen.factors[entry].to_bits()));
        (seen.factors[entry], values[entry]) = (factor, threshold.rounded(row::value(row) * factor));
        if threshold.is_afresh {
            lost.squares += loss(row::value(row), values[entry], threshold.per_unit);
        }
        if threshold.counts_leaks {
            let share = select_unpredictable(row::has(row, SETTLED), 0, seen.leak_shares[entry].to_bits());
            lost.leaks += row::value(row).abs() * threshold.per_unit * f64::from_bits(share);
        }
        row::unsettle(row, values[entry]);
    }
    *losses += lost;
    let mut verdicts = Verdicts { asks: [false; BATCH], is_small: [false; BATCH] };
    for (entry, &value) in values[..len].iter().enumerate() {
        verdicts.asks[entry] = sines.let_value_ask(value, threshold.bar());
        verdicts.is_small[entry] = value.abs() < least_kept;
    }
    for entry in 0..len * usize::from(has_first_orders) {
        let row = &mut bytes[seen.rows[entry] as usize * row_bytes..];
        let first_order = threshold.rounded_first_order(row::first_order(row).times(seen.factors[entry]));
        row::set_first_order(row, first_order);
        verdicts.asks[entry] |= sines.let_first_order_ask(first_order, threshold.bar());
        verdicts.is_small[entry] &= first_order.size() == 0.0;
    }
    verdicts
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn sweep_batch<'a>(
    sweep: &mut Sweep,
    terms: &mut Terms,
    rules: &Rules<'a>,
    algebra: &mut dyn Algebra,
    outputs: (&mut Seen, &mut Unsent),
) -> Result<()> {
    let ((seen, notices), Rules { lens, fate, asking, are_most_acted }) = (outputs, *rules);
    let least_kept = match fate {
        Fate::Dropped { fades_under } if fades_under > 0.0 => fades_under,
        Fate::Stays => 0.0,
        _ => f64::from_bits(1),
    };
    let (number, rows, ahead) = (sweep.bins - 1, sweep.rows.saturating_sub(BATCH)..sweep.rows, -(BATCH as isize));
    let (bin, key_at, tested) = (&terms.bins[number], terms.key_at, &lens.tested_bytes[..]);
    if are_most_acted {
        seen.list(bin, rows, ahead, |_| true);
    } else {
        let is_tested = |row: &[u8]| key::has_any_byte(&row[key_at..], tested);
        seen.list(bin, rows, ahead, |row| {
            is_tested(row) | row::has(row, SETTLED) | (row::value(row).abs() < least_kept)
        });
    }
    lens.glance(sweep.planes.as_mut().filter(|_| sweep.uses_planes), terms, bin, seen);
    let (len, has_first_orders) = (seen.len.min(BATCH), terms.has_first_orders());
    asking.inspect(|asking| asking.fetch(&seen.classes[..len]));

    let mut verdicts = scale(&mut terms.bins[number], has_first_orders, lens, seen, least_kept, &mut sweep.losses);
    if verdicts.is_small.iter().fold(false, |any, &is_small| any | is_small) {
        sweep.meet_fate(terms, fate, algebra, (seen, notices), &mut verdicts.is_small)?;
    }
    let mut is_called = [false; BATCH];
    (0..len).for_each(|entry| is_called[entry] = seen.masks[entry] != 0);
    asking.inspect(|asking| asking.test(&seen.classes[..len], &mut is_called));
    sweep.take_out(&mut terms.bins[number], seen, &is_called, &verdicts)
}

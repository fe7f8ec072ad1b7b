//! Goes through a rank's rows before a stage. It applies the last stage's cosines, takes out the terms that are now 0,
//! and lists those that must go to their classes' ranks.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::key::{self, KeyMaps};
use hashferry_packed::unaligned::read;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::arrivals::Piling;
use super::asking::Asking;
use super::dealing::Dealer;
use super::fingerprint::{Fingerprint, tail};
use super::lens::{Lens, Seen};
use super::listed::{Batch, Listed, Picked, group_sheets};
use super::losses::Losses;
use super::mail::Unsent;
use super::mapper::{Columns, Mapper};
use super::notice::{Filing, Notice};
use super::row::Form;
use super::sheets::{Pile, SHEET_BYTES};
use super::terms::Terms;
use super::threshold::Threshold;
use crate::Algebra;
use crate::limits::{BATCH, fewer_if_wide};

/// A row that is to leave.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Departure {
    /// Its rank, and then its place in the frame.
    pub goal: u32,
    pub bytes: u32,
}

/// What becomes of a term that is 0.
pub enum Fate<'a> {
    /// It stays a row. So few are 0 that asking about every new term would cost more.
    Stays,
    /// It is filed under its fingerprint, which these maps give.
    Filed(&'a KeyMaps, &'a mut Mapper),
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
pub struct Rules<'a> {
    pub lens: &'a mut Lens,
    pub algebra: &'a mut dyn Algebra,
    pub fate: Fate<'a>,
    /// If there is none, every term that is acted on leaves.
    pub asking: Option<&'a Asking>,
    pub piling: Piling,
    pub dealer: Dealer<'a>,
    /// If not, it pays to pass over the rows that no gate tests.
    pub are_most_acted: bool,
}

/// It reads the sheets in order, a few at a time, copies each row to a pile that stays or to one that leaves, and frees them.
pub struct Sweep {
    /// The sheets that are left.
    sheets: std::ops::Range<usize>,
    /// Others may use it between sweeps.
    pub listed: Listed,
    staying: Staying,
    leaving: Pile,
    pub departures: Buffer<Departure>,
    /// What their rows take.
    pub leaving_bytes: usize,
    /// Those of the rows that it has scaled, until they are taken.
    pub losses: Losses,
    keys: Buffer<u64>,
    /// See [`Lens::tested`].
    tested: Vec<u64>,
}

impl Sweep {
    pub fn new(budget: &Budget) -> Self {
        Self {
            sheets: 0..0,
            listed: Listed::new(budget),
            staying: [Pile::EMPTY; 4],
            leaving: Pile::EMPTY,
            departures: Buffer::new(budget),
            leaving_bytes: 0,
            losses: Losses::default(),
            keys: Buffer::new(budget),
            tested: Vec::new(),
        }
    }

    pub fn start(&mut self, terms: &mut Terms, lens: &mut Lens) -> Result<()> {
        terms.close_gaps();
        (self.sheets, self.staying) = (0..terms.sheets.labels.len(), [Pile::EMPTY; 4]);
        terms.meet_sine(lens.sines.for_values(0.0).0);
        self.tested = lens.tested(terms.keys);
        lens.prepare(terms)
    }

    pub fn is_done(&self) -> bool {
        self.sheets.is_empty()
    }

    /// Hands over each row that leaves, with its goal, and frees them all.
    #[inline(always)]
    pub fn see_off(&mut self, terms: &mut Terms, mut take: impl FnMut(u32, &[u8])) {
        let (sheets, pile) = (&mut terms.sheets, std::mem::replace(&mut self.leaving, Pile::EMPTY));
        sheets.label_top(pile);
        let mut departures = &self.departures[..];
        let mut left = Vec::from_iter(sheets.of_pile(pile));
        while let Some(sheet) = left.pop() {
            left.last().inspect(|&&next| sheets.fetch(next, SHEET_BYTES));
            let mut rows = &sheets.bytes[sheet * sheets.sheet_bytes..];
            for departure in departures.split_off(..usize::from(sheets.labels[sheet].rows)).expect("they add up") {
                take(departure.goal, rows.split_off(..departure.bytes as usize).expect("the row is whole"));
            }
        }
        sheets.free_pile(pile);
        self.departures.clear();
        self.leaving_bytes = 0;
    }

    /// Sweeps all rows, under rules by which none leaves and none is filed.
    pub fn finish_alone(&mut self, terms: &mut Terms, rules: &mut Rules<'_>, notices: &mut Unsent) -> Result<()> {
        let mut seen = Seen::EMPTY;
        while !self.is_done() {
            self.advance(terms, rules, &mut seen, notices)?;
        }
        Ok(())
    }

    /// Sweeps a few sheets.
    pub fn advance(
        &mut self,
        terms: &mut Terms,
        rules: &mut Rules<'_>,
        seen: &mut Seen,
        notices: &mut Unsent,
    ) -> Result<()> {
        let read = self.sheets.start..self.sheets.end.min(self.sheets.start + group_sheets(terms));
        self.listed.truncate(0);
        self.listed.add_group(terms, &mut self.sheets.clone().map(|sheet| terms.whole(sheet)))?;
        self.sheets.start = read.end;
        sweep_listed(self, terms, rules, seen, notices)?;
        read.rev().for_each(|sheet| terms.sheets.free(sheet));
        if self.is_done() {
            self.staying.into_iter().for_each(|pile| terms.sheets.label_top(pile));
        }
        Ok(())
    }
}

/// Flags the rows whose keys have a part that some gate tests.
#[inline(never)]
fn find_tested(bytes: &[u8], places: &[usize], tested: &[u64], flags: &mut [bool]) {
    let rows = flags.iter_mut().zip(places);
    match *tested {
        [only] => rows.for_each(|(flag, &place)| *flag = u64::from_le_bytes(read(bytes, place)) & only != 0),
        [low, high] => {
            let both = u128::from(high) << 64 | u128::from(low);
            rows.for_each(|(flag, &place)| *flag = u128::from_le_bytes(read(bytes, place)) & both != 0);
        }
        _ => rows.for_each(|(flag, &place)| *flag = key::has_any_byte(&bytes[place..], tested)),
    }
}

/// The piles of the rows that stay. Each has a form of its own.
type Staying = [Pile; 4];

vectorized! {
    /// Keeps the rows that are not flagged, each in the shortest form that will do.
    fn keep<'a>(staying: &mut Staying, terms: &mut Terms, batch: &Batch<'a>, goes: &[bool; BATCH], bar: f64) -> Result<()> {
        let (whole, sine, piles) = (terms.form(), terms.largest_sine, &mut [0; BATCH][..batch.values.len()]);
        let (plain, summed) = (whole.without(Form::FIRST_ORDER), whole.without(Form::LARGEST_PATH));
        let forms = [plain.with(Form::QUIET), plain, summed.with(Form::QUIET), whole];
        piles.iter_mut().zip(&*batch.values).for_each(|(pile, value)| *pile = u8::from(value.abs() * sine > bar));
        let largest_share = terms.largest_share.unwrap_or(f64::INFINITY);
        for (pile, own) in piles.iter_mut().zip(&*batch.first_orders) {
            let is_whole = (own.size() * sine > bar) | !own.needs_only_sum(largest_share, bar);
            *pile |= u8::from(own.size() != 0.0) * (2 + u8::from(is_whole));
        }
        piles.iter_mut().zip(goes).for_each(|(pile, &goes)| *pile |= u8::from(goes) << 2);
        for number in 0..if terms.has_first_orders() { 4 } else { 2 } {
            let picked = Picked::new(piles.iter().map(|&pile| pile == number as u8));
            terms.copy(batch, &picked, &[0; BATCH], &mut staying[number], forms[number])?;
        }
        Ok(())
    }
}

vectorized! {
    /// Files some small rows, or clears the flags of those that must stay since they add to the value or are heavy.
    fn meet_fate<'a, 'b>(
        terms: &Terms,
        batch: &Batch<'a>,
        rules: &mut Rules<'b>,
        outputs: (&mut Buffer<u64>, &mut Unsent),
        is_small: &mut [bool; BATCH],
    ) -> Result<()> {
        let ((keys, notices), drops_zeros) = (outputs, matches!(rules.fate, Fate::Dropped { .. }));
        let are_in_doubt = is_small.iter().zip(&*batch.values).map(|(is_small, &value)| is_small & !(drops_zeros & (value == 0.0)));
        for entries in Picked::new(are_in_doubt).entries().chunks(fewer_if_wide(BATCH, terms.words)) {
            let (places, worths) = (&mut [0; BATCH][..entries.len()], &mut [0.0; BATCH][..entries.len()]);
            places.iter_mut().zip(entries).for_each(|(place, &entry)| *place = batch.places[usize::from(entry)]);
            keys.set_len(entries.len() * terms.words)?;
            terms.unpack(places.iter().copied(), keys);
            if matches!(rules.fate, Fate::DroppedUnlessHeavy) {
                let is_kept = &mut [true; BATCH][..entries.len()];
                rules.algebra.may_rest(keys, is_kept)?;
                entries.iter().zip(is_kept).for_each(|(&entry, is_kept)| is_small[usize::from(entry)] = *is_kept);
                continue;
            }
            rules.algebra.worth(keys, worths)?;
            let Fate::Filed(maps, mapper) = &mut rules.fate else {
                entries.iter().zip(worths).for_each(|(&entry, worth)| is_small[usize::from(entry)] = *worth == 0.0);
                continue;
            };
            let mut columns = Columns::EMPTY;
            mapper.map(maps, terms, places, &mut columns);
            let (notices, tails) = notices.extend_by(entries.len())?;
            for (entry, notice) in notices.iter_mut().enumerate() {
                let images = columns.of(entry);
                let filing = Filing::new(terms.visit(places[entry]), worths[entry] != 0.0);
                *notice = Notice::new(Fingerprint::of(images), false, filing);
                tails.get_mut(entry).into_iter().for_each(|own| *own = tail(&keys[entry * terms.words..][..terms.words]));
            }
        }
        Ok(())
    }
}

vectorized! {
    fn sweep_listed<'a>(
        sweep: &mut Sweep,
        terms: &mut Terms,
        rules: &mut Rules<'a>,
        seen: &mut Seen,
        notices: &mut Unsent,
    ) -> Result<()> {
        let Sweep { listed, staying, leaving, departures, leaving_bytes, losses, keys, tested, .. } = sweep;
        let least_kept = match rules.fate {
            Fate::Dropped { fades_under } if fades_under > 0.0 => fades_under,
            Fate::Stays => 0.0,
            _ => f64::from_bits(1),
        };
        if !rules.are_most_acted {
            let mut kept = 0;
            for rows in listed.batches(0) {
                let (batch, bytes, mut is_busy) = (listed.batch(rows.clone()), &terms.sheets.bytes[..], [false; BATCH]);
                find_tested(bytes, batch.places, tested, &mut is_busy);
                is_busy.iter_mut().zip(&*batch.values).for_each(|(is_busy, value)| *is_busy |= value.abs() < least_kept);
                keep(staying, terms, &batch, &is_busy, rules.lens.threshold.bar())?;
                kept = listed.move_down(rows.start, &Picked::new(is_busy[..rows.len()].iter().copied()), kept);
            }
            listed.truncate(kept);
        }
        let mut places = [0; BATCH];
        for rows in listed.batches(0) {
            let (len, mut batch) = (rows.len(), listed.batch(rows));
            rules.lens.look(terms, &batch, seen);
            if let Some(asking) = rules.asking {
                asking.fetch(&seen.classes[..len], &mut places);
            }
            *losses += rules.lens.losses(&batch, seen);
            rules.lens.draw(terms, &batch, seen, rules.algebra)?;
            rules.lens.scale(&mut batch, seen);

            let [mut is_small, mut is_called] = [[false; BATCH]; 2];
            is_small.iter_mut().zip(&*batch.values).for_each(|(is_small, value)| *is_small = value.abs() < least_kept);
            is_small.iter_mut().zip(&*batch.first_orders).for_each(|(is_small, own)| *is_small &= own.size() == 0.0);
            if is_small.iter().fold(false, |any, &is_small| any | is_small) {
                meet_fate(terms, &batch, rules, (keys, notices), &mut is_small)?;
            }
            is_called[..len].iter_mut().zip(seen.masks()).for_each(|(is_called, &mask)| *is_called = mask != 0);
            if let Some(asking) = rules.asking {
                asking.test(&seen.classes[..len], &mut places, &mut is_called);
            }
            let called = Picked::new(is_called[..len].iter().zip(&is_small).map(|(is_called, is_small)| is_called & !is_small));
            is_called.iter_mut().zip(&is_small).for_each(|(goes, is_small)| *goes |= is_small);
            keep(staying, terms, &batch, &is_called, rules.lens.threshold.bar())?;

            let (form, added) = (terms.form().with(Form::TAG), departures.extend_by(called.entries().len())?);
            let tags = seen.classes.map(#[inline(always)] |class| rules.piling.tag(class));
            terms.copy(&batch, &called, &tags, leaving, form)?;
            rules.dealer.set_ranks(&mut seen.classes[..len]);
            let head_bytes = form.head_bytes() as u32;
            for (departure, entry) in added.iter_mut().zip(called.iter()) {
                *departure = Departure { goal: seen.classes[entry], bytes: head_bytes + batch.lengths[entry] };
            }
            *leaving_bytes += added.iter().map(|departure| departure.bytes as usize).sum::<usize>();
        }
        Ok(())
    }
}

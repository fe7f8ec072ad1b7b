//! What a rank does for the terms whose home it is: before a stage it sends them out, and after it takes their visits in.
//!
//! Only *live* terms, whose coefficients or first orders are not 0, ever leave. A stage makes the others anew where it
//! needs them.

use multiversion::multiversion;

use super::classes::{COORDINATES, COSET, Classes, LAST_MASK, MASK};
use super::directory::{self, Directory};
use super::exchange::Slice;
use super::first_order::FirstOrder;
use super::messages::{ASKS, Outbox, Report, Whose, class_tag};
use super::rotations::Rotations;
use super::threshold::Threshold;
use crate::propagator::data::bits::{Five, from_five, to_five};
use crate::propagator::data::key::KeyMap;
use crate::propagator::data::tables::{Max, Product, Tables};
use crate::propagator::limits::BATCH;
use crate::{Arrivals, Budget, Buffer, Result, prefetch};

/// On a live term: its value is that after the last stage. Any other is still due that stage's cosines.
pub const SETTLED: u64 = 1 << 39;

/// How far ahead entries are fetched.
const AHEAD: usize = 16;

pub struct Home {
    pub directory: Directory,
    pub live_terms: Buffer<Five>,
    pub live_values: Buffer<f64>,
    /// One for each live term, from the first stage that has a small gate on. All ranks have them, or none has.
    pub first_orders: Option<Buffer<FirstOrder>>,
}

/// The live terms that a stage acts on.
pub struct Acted {
    /// See [`class_tag`].
    pub tags: Buffer<u32>,
    /// Their places among the live terms.
    pub places: Buffer<u32>,
}

impl Acted {
    pub fn new(budget: &Budget) -> Self {
        Self { tags: Buffer::new(budget), places: Buffer::new(budget) }
    }

    /// Those that are large enough to ask for a partner.
    pub fn askers(&self) -> usize {
        self.tags.iter().filter(|&&tag| tag & ASKS != 0).count()
    }

    pub fn release(&mut self) {
        self.tags.release();
        self.places.release();
    }

    /// Keeps those whose flag is 1.
    pub fn keep(&mut self, flags: &[u8]) {
        let (tags, places, mut count) = (&mut self.tags[..], &mut self.places[..], 0);
        for (entry, &flag) in flags.iter().enumerate() {
            (tags[count], places[count]) = (tags[entry], places[entry]);
            count += usize::from(flag);
        }
        self.tags.truncate(count);
        self.places.truncate(count);
        self.tags.shrink_to_fit();
        self.places.shrink_to_fit();
    }
}

/// What a sweep needs to know of the last stage and of the next.
pub struct Sweep<'a> {
    pub maps: &'a KeyMap<4>,
    pub last: &'a Rotations,
    pub next: &'a Rotations,
    pub classes: &'a Classes,
    pub threshold: Threshold,
}

impl Home {
    /// Adds a term to the live ones, with its value after the last stage.
    pub fn wake(&mut self, term: usize, value: f64, first_order: FirstOrder) -> Result<()> {
        self.first_orders.iter_mut().try_for_each(|all| all.push(first_order))?;
        self.live_terms.push(to_five(term as u64 | SETTLED))?;
        self.live_values.push(value)
    }

    /// Applies the last stage's cosines, drops the terms that are now 0, and finds the classes of the rest.
    pub fn sweep(&mut self, by: &Sweep<'_>, acted: &mut Acted) -> Result<()> {
        if self.first_orders.is_some() { sweep_with_first_orders(self, by, acted) } else { sweep(self, by, acted) }
    }

    /// Writes a record for each of the terms in a slice.
    pub fn send(&self, acted: &Acted, slice: Slice, outbox: &mut Outbox) -> Result<()> {
        send(self, acted, slice, outbox)
    }

    /// Takes reports in, and gives for each the term's visit before that one, in `width` halves of a word.
    pub fn receive(&mut self, reports: Arrivals<'_>, width: usize, earlier: &mut Buffer<u32>) -> Result<()> {
        match self.first_orders {
            Some(_) => receive_with_first_orders(self, reports, width, earlier),
            None => receive(self, reports, width, earlier),
        }
    }

    #[inline(always)]
    fn read_reports<const HAS_FIRST_ORDERS: bool>(
        &mut self,
        reports: Arrivals<'_>,
        width: usize,
        earlier: &mut Buffer<u32>,
    ) -> Result<()> {
        const STEP: usize = 64;
        let (mut rest, mut first_orders) = (reports.elements::<u8>(), [FirstOrder::default(); STEP]);
        for lengths in reports.tags().chunks(STEP) {
            self.directory.make_room(lengths.len())?;
            // Each report takes two dependent reads of far memory, so all make the first before any makes the second.
            let mut batch = [(Report::NONE, 0); STEP];
            let batch = &mut batch[..lengths.len()];
            for (((report, hash), &length), first_order) in batch.iter_mut().zip(lengths).zip(&mut first_orders) {
                *report = Report::take(&mut rest, length as usize - usize::from(HAS_FIRST_ORDERS) * FirstOrder::BYTES);
                if HAS_FIRST_ORDERS {
                    (*first_order, rest) = (FirstOrder::read(rest), &rest[FirstOrder::BYTES..]);
                }
                match report.whose {
                    Whose::Live(place) => {
                        prefetch(&self.live_terms, place as usize);
                        prefetch(&self.live_values, place as usize);
                    }
                    Whose::Key(packed, length) => {
                        *hash = directory::hash(packed, length);
                        self.directory.fetch_bucket(*hash);
                    }
                }
            }
            for &(report, hash) in &*batch {
                match report.whose {
                    Whose::Live(place) => {
                        prefetch(&self.directory.entries, from_five(self.live_terms[place as usize]) as usize);
                    }
                    Whose::Key(..) => self.directory.fetch_entry(hash),
                }
            }
            let earlier = earlier.extend_by(width * batch.len())?.chunks_mut(width);
            for ((&(report, hash), earlier), &first_order) in batch.iter().zip(earlier).zip(&first_orders) {
                let term = self.settle(&report, HAS_FIRST_ORDERS.then_some(first_order), hash)?;
                let visit = self.directory.visit(term, report.visit);
                earlier[width - 1] = (visit >> 32) as u32;
                earlier[0] = visit as u32;
            }
        }
        Ok(())
    }

    /// Gives a term the value that a report has for it, and returns the term.
    #[inline(always)]
    fn settle(&mut self, report: &Report<'_>, first_order: Option<FirstOrder>, hash: u64) -> Result<usize> {
        match report.whose {
            Whose::Live(place) => {
                let live = &mut self.live_terms[place as usize];
                let term = from_five(*live);
                (*live, self.live_values[place as usize]) = (to_five(term | SETTLED), report.value);
                if let Some((own, all)) = first_order.zip(self.first_orders.as_mut()) {
                    all[place as usize] = own;
                }
                Ok(term as usize)
            }
            Whose::Key(packed, length) => {
                let term = self.directory.find_or_add(packed, length, hash)?;
                if report.value != 0.0 || first_order.is_some_and(|own| own.size() != 0.0) {
                    self.wake(term, report.value, first_order.unwrap_or_default())?;
                }
                Ok(term)
            }
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn send(home: &Home, acted: &Acted, slice: Slice, outbox: &mut Outbox) -> Result<()> {
    let (entries, terms, values) = (&home.directory.entries[..], &home.live_terms[..], &home.live_values[..]);
    let mut chosen = [(0, 0); BATCH];
    outbox.clear();
    for (tags, places) in acted.tags.chunks(BATCH).zip(acted.places.chunks(BATCH)) {
        let mut count = 0;
        for (&tag, &place) in tags.iter().zip(places) {
            chosen[count % BATCH] = (tag, place);
            count += usize::from(slice.has(tag));
        }
        for &(_, place) in &chosen[..count] {
            prefetch(entries, from_five(terms[place as usize]) as usize + 8);
            prefetch(values, place as usize);
        }
        for &(tag, place) in &chosen[..count] {
            let packed = Directory::key_in(entries, from_five(terms[place as usize]) as usize);
            outbox.push_term(tag, place, values[place as usize], packed, home.directory.words)?;
            home.first_orders.iter().try_for_each(|all| outbox.push_first_order(all[place as usize]))?;
        }
    }
    Ok(())
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn receive<'a>(home: &mut Home, reports: Arrivals<'a>, width: usize, earlier: &mut Buffer<u32>) -> Result<()> {
    home.read_reports::<false>(reports, width, earlier)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn receive_with_first_orders<'a>(
    home: &mut Home,
    reports: Arrivals<'a>,
    width: usize,
    earlier: &mut Buffer<u32>,
) -> Result<()> {
    home.read_reports::<true>(reports, width, earlier)
}

/// From a mask to the largest of its gates' sizes. Numbers that are not negative are ordered as their bits are.
#[inline(always)]
fn largest_of(sizes: impl Iterator<Item = f64>) -> Tables<Max> {
    Tables::new(&Vec::from_iter(sizes.map(f64::to_bits)))
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn sweep<'a>(home: &mut Home, by: &Sweep<'a>, acted: &mut Acted) -> Result<()> {
    sweep_terms::<false>(home, by, acted)
}

/// A function of its own, so that other jobs bring neither its code nor its stack into memory.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn sweep_with_first_orders<'a>(home: &mut Home, by: &Sweep<'a>, acted: &mut Acted) -> Result<()> {
    sweep_terms::<true>(home, by, acted)
}

#[inline(always)]
fn sweep_terms<const HAS_FIRST_ORDERS: bool>(home: &mut Home, by: &Sweep<'_>, acted: &mut Acted) -> Result<()> {
    let cosines = Tables::<Product<1>>::new(&Vec::from_iter(by.last.turns.iter().map(|&(_, cos)| [cos])));
    let sines = largest_of((0..by.next.turns.len()).map(|gate| by.next.raised_sine(gate)));
    let true_sines = HAS_FIRST_ORDERS.then(|| largest_of(by.next.turns.iter().map(|(sin, _)| sin.abs())));
    let (first_orders, least) = (home.first_orders.as_deref_mut().unwrap_or_default(), by.threshold.least());
    let (entries, terms, values) = (&home.directory.entries[..], &mut home.live_terms[..], &mut home.live_values[..]);
    let (mut images, mut live, mut count) = ([[0; BATCH]; 4], 0, 0);
    for first in (0..terms.len()).step_by(BATCH) {
        let batch = BATCH.min(terms.len() - first);
        for lane in 0..batch {
            let ahead = terms[(first + lane + AHEAD).min(terms.len() - 1)];
            prefetch(entries, (from_five(ahead) & !SETTLED) as usize + 8);
            let term = from_five(terms[first + lane]);
            let (mut found, _) = by.maps.of_packed(Directory::key_in(entries, (term & !SETTLED) as usize));
            found[LAST_MASK] *= u64::from(term & SETTLED == 0);
            (0..4).for_each(|map| images[map][lane] = found[map]);
        }
        let (mut free, mut largest_sines) = ([0; BATCH], [0; BATCH]);
        cosines.join(&images[LAST_MASK][..batch], values[first..first + batch].as_chunks_mut().0);
        by.classes.free.join(&images[MASK][..batch], &mut free[..batch]);
        sines.join(&images[MASK][..batch], &mut largest_sines[..batch]);
        let (mut factors, mut largest_true_sines) = ([[1.0]; BATCH], [0; BATCH]);
        if let Some(true_sines) = &true_sines {
            cosines.join(&images[LAST_MASK][..batch], &mut factors[..batch]);
            true_sines.join(&images[MASK][..batch], &mut largest_true_sines[..batch]);
        }

        acted.tags.set_len(count + batch)?;
        acted.places.set_len(count + batch)?;
        let (tags, places) = (&mut acted.tags[..], &mut acted.places[..]);
        for lane in 0..batch {
            let (value, sine) = (by.threshold.rounded(values[first + lane]), f64::from_bits(largest_sines[lane]));
            let class = by.classes.hash(images[COSET][lane], images[COORDINATES][lane], free[lane]);
            let (mut is_live, mut asks) = (value != 0.0, value.abs() * sine > least);
            if HAS_FIRST_ORDERS {
                first_orders[live] =
                    by.threshold.rounded_first_order(first_orders[first + lane].times(factors[lane][0]));
                let size = first_orders[live].size();
                is_live |= size != 0.0;
                asks |= size * f64::from_bits(largest_true_sines[lane]) > least;
            }
            (tags[count], places[count]) = (class_tag(class, asks), live as u32);
            (terms[live], values[live]) = (to_five(from_five(terms[first + lane]) & !SETTLED), value);
            count += usize::from(is_live & (sine != 0.0));
            live += usize::from(is_live);
        }
    }
    acted.tags.truncate(count);
    acted.places.truncate(count);
    home.live_terms.truncate(live);
    home.live_values.truncate(live);
    home.live_terms.shrink_to_fit();
    home.live_values.shrink_to_fit();
    if let Some(first_orders) = &mut home.first_orders {
        first_orders.truncate(live);
        first_orders.shrink_to_fit();
    }
    Ok(())
}

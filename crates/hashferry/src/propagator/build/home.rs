//! What a rank does for the terms whose home it is: before a stage it sends them out, and after it takes their visits in.
//!
//! Only *live* terms, whose coefficients are not 0, ever leave. A stage makes the others anew where it needs them.

use multiversion::multiversion;

use super::classes::{COORDINATES, COSET, Classes, LAST_MASK, MASK};
use super::directory::{self, Directory};
use super::exchange::Slice;
use super::messages::{ASKS, Outbox, Report, Whose, class_tag};
use super::rotations::{Rotations, Threshold};
use crate::propagator::data::bits::{Five, from_five, to_five};
use crate::propagator::data::key::KeyMap;
use crate::propagator::data::tables::{Max, Product, Tables};
use crate::propagator::limits::BATCH;
use crate::{Arrivals, Budget, Buffer, Result, prefetch};

/// On a live term: its value is that after the last stage. Any other is still due that stage's cosines.
const SETTLED: u64 = 1 << 39;

/// How far ahead entries are fetched.
const AHEAD: usize = 16;

pub struct Home {
    pub directory: Directory,
    pub live_terms: Buffer<Five>,
    pub live_values: Buffer<f64>,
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
    pub fn wake(&mut self, term: usize, value: f64) -> Result<()> {
        self.live_terms.push(to_five(term as u64 | SETTLED))?;
        self.live_values.push(value)
    }

    /// Applies the last stage's cosines, drops the terms that are now 0, and finds the classes of the rest.
    pub fn sweep(&mut self, by: &Sweep<'_>, acted: &mut Acted) -> Result<()> {
        sweep(self, by, acted)
    }

    /// Writes a record for each of the terms in a slice.
    pub fn send(&self, acted: &Acted, slice: Slice, outbox: &mut Outbox) -> Result<()> {
        send(self, acted, slice, outbox)
    }

    /// Takes reports in, and gives for each the term's visit before that one, in `width` halves of a word.
    pub fn receive(&mut self, reports: Arrivals<'_>, width: usize, earlier: &mut Buffer<u32>) -> Result<()> {
        receive(self, reports, width, earlier)
    }

    #[inline(always)]
    fn read_reports(&mut self, reports: Arrivals<'_>, width: usize, earlier: &mut Buffer<u32>) -> Result<()> {
        const STEP: usize = 64;
        let mut rest = reports.elements::<u8>();
        for lengths in reports.tags().chunks(STEP) {
            self.directory.make_room(lengths.len())?;
            // Each report takes two dependent reads of far memory, so all make the first before any makes the second.
            let mut batch = [(Report::NONE, 0); STEP];
            let batch = &mut batch[..lengths.len()];
            for ((report, hash), &length) in batch.iter_mut().zip(lengths) {
                *report = Report::take(&mut rest, length as usize);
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
            for (&(report, hash), earlier) in
                batch.iter().zip(earlier.extend_by(width * batch.len())?.chunks_mut(width))
            {
                let term = self.settle(&report, hash)?;
                let visit = self.directory.visit(term, report.visit);
                earlier[width - 1] = (visit >> 32) as u32;
                earlier[0] = visit as u32;
            }
        }
        Ok(())
    }

    /// Gives a term the value that a report has for it, and returns the term.
    #[inline(always)]
    fn settle(&mut self, report: &Report<'_>, hash: u64) -> Result<usize> {
        match report.whose {
            Whose::Live(place) => {
                let live = &mut self.live_terms[place as usize];
                let term = from_five(*live);
                (*live, self.live_values[place as usize]) = (to_five(term | SETTLED), report.value);
                Ok(term as usize)
            }
            Whose::Key(packed, length) => {
                let term = self.directory.find_or_add(packed, length, hash)?;
                if report.value != 0.0 {
                    self.wake(term, report.value)?;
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
        }
    }
    Ok(())
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn receive<'a>(home: &mut Home, reports: Arrivals<'a>, width: usize, earlier: &mut Buffer<u32>) -> Result<()> {
    home.read_reports(reports, width, earlier)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn sweep<'a>(home: &mut Home, by: &Sweep<'a>, acted: &mut Acted) -> Result<()> {
    let cosines = Tables::<Product<1>>::new(&Vec::from_iter(by.last.turns.iter().map(|&(_, cos)| [cos])));
    // Numbers that are not negative are ordered as their bits are.
    let sines = Tables::<Max>::new(&Vec::from_iter(by.next.turns.iter().map(|(sin, _)| sin.abs().to_bits())));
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

        acted.tags.set_len(count + batch)?;
        acted.places.set_len(count + batch)?;
        let (tags, places) = (&mut acted.tags[..], &mut acted.places[..]);
        for lane in 0..batch {
            let (value, sine) = (by.threshold.rounded(values[first + lane]), f64::from_bits(largest_sines[lane]));
            let class = by.classes.hash(images[COSET][lane], images[COORDINATES][lane], free[lane]);
            (tags[count], places[count]) = (class_tag(class, value.abs() * sine > by.threshold.least()), live as u32);
            (terms[live], values[live]) = (to_five(from_five(terms[first + lane]) & !SETTLED), value);
            count += usize::from((value != 0.0) & (sine != 0.0));
            live += usize::from(value != 0.0);
        }
    }
    acted.tags.truncate(count);
    acted.places.truncate(count);
    home.live_terms.truncate(live);
    home.live_values.truncate(live);
    home.live_terms.shrink_to_fit();
    home.live_values.shrink_to_fit();
    Ok(())
}

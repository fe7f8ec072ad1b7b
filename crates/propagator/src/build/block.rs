//! Takes a few whole classes through a stage's gates, in the cache, and finds their pairs.
//!
//! A term that is large enough to ask is *awake*, and waits in the list of the next gate that acts on it. Any other
//! costs nothing until a pair names it, and only then gets the cosines that it is due.

use std::hint::select_unpredictable;

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::Pair;
use hashferry_packed::key;
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::arrivals::Arrival;
use super::fingerprint::{Fingerprint, MASK};
use super::first_order::FirstOrder;
use super::gates::Gates;
use super::lens::Numbers;
use super::losses::{BlockLosses, loss};
use super::terms::Terms;
use crate::Algebra;
use crate::limits::STAGE_GATES;
use crate::window::{after, before};

pub const NONE: u32 = u32::MAX;

/// In place of the next term of a list: this one is in none.
const ASLEEP: u32 = u32::MAX - 1;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Cell {
    pub value: f64,
    /// The gates that act on it and have yet to.
    pub mask: u64,
    low: u64,
    high: u32,
    /// Its number among the terms that have been paired.
    pub visit: u32,
}

impl Cell {
    #[inline(always)]
    fn new(value: f64, mask: u64, Fingerprint { low, high }: Fingerprint) -> Self {
        Self { value, mask, low, high, visit: NONE }
    }

    #[inline(always)]
    pub fn print(&self) -> Fingerprint {
        Fingerprint { low: self.low, high: self.high }
    }

    #[inline(always)]
    fn has(&self, print: Fingerprint) -> bool {
        (self.low ^ print.low) | u64::from(self.high ^ print.high) == 0
    }
}

/// The terms that arrived come first, and then those that pairs made.
pub struct Block {
    pub words: usize,
    pub cells: Buffer<Cell>,
    /// Only those of terms that have been awake or paired are set.
    pub keys: Buffer<u64>,
    /// One for each cell, or none.
    pub first_orders: Buffer<FirstOrder>,
    /// For each term: its class, and the next term of its list.
    pub classes: Buffer<u32>,
    next: Buffer<u32>,
    /// The first term of each gate's list. The last list takes those that fall asleep, and is never read.
    firsts: [u32; STAGE_GATES + 1],
    /// Terms by fingerprint, with open addressing. It is so empty that the first slot is nearly always right.
    index: Buffer<u32>,
    /// The term of each visit. Visits are numbered as pairs first name them.
    pub visits: Buffer<u32>,
    pub pairs: Buffer<Pair>,
    /// Only afresh.
    pub losses: BlockLosses,
    /// At one gate: the terms that are awake or paired, those that ask, and the partners that some of them have found.
    acting: Buffer<u32>,
    askers: Buffer<u32>,
    found: Buffer<[u32; 2]>,
    /// What the algebra is asked about, and what it answers.
    shown_keys: Buffer<u64>,
    verdicts: Vec<bool>,
}

/// What stays the same through a block.
#[derive(Clone, Copy)]
struct Course<'a> {
    gates: &'a Gates<'a>,
    words: usize,
    has_first_orders: bool,
}

impl Block {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let [classes, next, index, visits, acting, askers] = [(); 6].map(|()| Buffer::new(budget));
        Self {
            words,
            cells: Buffer::new(budget),
            keys: Buffer::new(budget),
            first_orders: Buffer::new(budget),
            classes,
            next,
            firsts: [NONE; STAGE_GATES + 1],
            index,
            visits,
            pairs: Buffer::new(budget),
            losses: BlockLosses::new(budget),
            acting,
            askers,
            found: Buffer::new(budget),
            shown_keys: Buffer::new(budget),
            verdicts: Vec::new(),
        }
    }

    /// Runs some terms, which are expected to grow to so many. Returns false if they or their pairs grow past the most.
    pub fn run(
        &mut self,
        (terms, arrivals): (&Terms, &[Arrival]),
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        [expected, most, most_pairs]: [usize; 3],
    ) -> Result<bool> {
        if arrivals.len() > most {
            return Ok(false);
        }
        self.index.clear();
        self.index.resize((3 * expected.clamp(arrivals.len(), most)).next_power_of_two(), NONE)?;
        load(self, terms, arrivals, gates)?;
        if gates.threshold.is_afresh || gates.threshold.counts_leaks {
            self.losses.start(&self.cells, gates)?;
        } else {
            self.losses.values.clear();
        }
        let most = [most, most_pairs];
        match (self.words, gates.has_first_orders) {
            (1, false) => pass_gates::<1>(self, gates, algebra, most),
            (2, false) => pass_gates::<2>(self, gates, algebra, most),
            (3, false) => pass_gates::<3>(self, gates, algebra, most),
            (4, false) => pass_gates::<4>(self, gates, algebra, most),
            _ => pass_gates::<0>(self, gates, algebra, most),
        }
    }

    pub fn age(&mut self) {
        let Self { classes, next, index, visits, acting, askers, .. } = self;
        [classes, next, index, visits, acting, askers].into_iter().for_each(Buffer::age);
        self.cells.age();
        self.keys.age();
        self.first_orders.age();
        self.pairs.age();
        self.losses.age();
    }

    #[inline(always)]
    fn set_len(&mut self, terms: usize, words: usize) -> Result<()> {
        self.cells.set_len(terms)?;
        self.keys.set_len(terms * words)?;
        self.classes.set_len(terms)?;
        self.next.set_len(terms)
    }

    #[cold]
    fn grow_index(&mut self, terms: usize) -> Result<()> {
        self.index.clear();
        self.index.resize((3 * terms).next_power_of_two(), NONE)?;
        let index = &mut self.index[..];
        self.cells.iter().zip(0..).for_each(|(cell, term)| insert(index, cell.print(), term));
        Ok(())
    }

    /// Lists the terms that are awake at a gate, and those of them that are large enough to ask there.
    #[inline(always)]
    fn find_askers(&mut self, gate: usize, course: Course<'_>) -> Result<()> {
        self.acting.set_len(self.cells.len())?;
        self.askers.set_len(self.cells.len())?;
        let (cells, first_orders, next) = (&self.cells[..], &self.first_orders[..], &self.next[..]);
        let (acting, askers, mut counts) = (&mut self.acting[..], &mut self.askers[..], (0, 0));
        let (sines, least, mut term) = (course.gates.sines[gate], course.gates.threshold.bar(), self.firsts[gate]);
        while term != NONE {
            let asks = sines.let_value_ask(cells[term as usize].value, least)
                | (course.has_first_orders && sines.let_first_order_ask(first_orders[term as usize], least));
            (acting[counts.0], askers[counts.1]) = (term, term);
            (counts, term) = ((counts.0 + 1, counts.1 + usize::from(asks)), next[term as usize]);
        }
        self.acting.truncate(counts.0);
        self.askers.truncate(counts.1);
        Ok(())
    }

    /// Where zeros may ask, takes those off the list that are not heavy. Their partners can ask for them.
    #[inline(never)]
    fn silence_light_zeros(&mut self, gates: &Gates<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let (words, mut count) = (self.words, 0);
        self.verdicts.resize(gates.shown_terms.min(self.askers.len()).max(self.verdicts.len()), false);
        for first in (0..self.askers.len()).step_by(gates.shown_terms) {
            let places = first..self.askers.len().min(first + gates.shown_terms);
            let is_zero = |asker: u32| self.cells[asker as usize].value == 0.0;
            self.shown_keys.clear();
            for &asker in self.askers[places.clone()].iter().filter(|&&asker| is_zero(asker)) {
                self.shown_keys.extend_from_slice(&self.keys[asker as usize * words..][..words])?;
            }
            let verdicts = &mut self.verdicts[..self.shown_keys.len() / words];
            if !verdicts.is_empty() {
                algebra.keep(&self.shown_keys, verdicts)?;
            }
            let mut are_light = verdicts.iter();
            for place in places {
                let asker = self.askers[place];
                self.askers[count] = asker;
                count += usize::from(!is_zero(asker) || are_light.next() == Some(&false));
            }
        }
        self.askers.truncate(count);
        Ok(())
    }

    /// Of so many askers from `first` on, lists in `found` those whose partners the algebra keeps.
    #[inline(always)]
    fn consult(&mut self, first: usize, count: usize, shift: &[u64], algebra: &mut dyn Algebra) -> Result<()> {
        let words = shift.len();
        self.shown_keys.set_len(count * words)?;
        self.found.set_len(count)?;
        self.verdicts.resize(count.max(self.verdicts.len()), false);
        let (keys, askers) = (&self.keys[..], &self.askers[first..][..count]);
        for (partner, &asker) in self.shown_keys.chunks_exact_mut(words).zip(askers) {
            add(&keys[asker as usize * words..][..words], shift, partner);
        }
        algebra.keep(&self.shown_keys, &mut self.verdicts[..count])?;
        let (found, mut kept) = (&mut self.found[..], 0);
        for (&asker, &is_kept) in askers.iter().zip(&self.verdicts) {
            found[kept][0] = asker;
            kept += usize::from(is_kept);
        }
        self.found.truncate(kept);
        Ok(())
    }

    /// Finds or makes the partner of each of those, and keeps each pair once.
    #[inline(always)]
    fn find_partners(&mut self, gate: usize, course: Course<'_>) -> Result<()> {
        let (mut terms, mut count) = (self.cells.len(), 0);
        if 2 * (terms + self.found.len()) > self.index.len() {
            self.grow_index(terms + self.found.len())?;
        }
        self.set_len(terms + self.found.len(), course.words)?;
        let (cells, index, found) = (&mut self.cells[..], &mut self.index[..], &mut self.found[..]);
        let (classes, next, images) = (&mut self.classes[..], &mut self.next[..], course.gates.images[gate]);
        for entry in 0..found.len() {
            let asker = found[entry][0] as usize;
            let (mask, print) = (cells[asker].mask, cells[asker].print().plus(Fingerprint::of(images)));
            // The partner is made just past the end, so that a vacant slot finds it as a taken one would.
            cells[terms] = Cell::new(0.0, (mask ^ images[MASK]) & after(gate), print);
            (classes[terms], next[terms]) = (classes[asker], ASLEEP);
            let mut slot = first_slot(index, print);
            while !cells[(index[slot] as usize).min(terms)].has(print) {
                slot = (slot + 1) & (index.len() - 1);
            }
            let partner = (index[slot] as usize).min(terms);
            (index[slot], found[count]) = (partner as u32, [asker as u32, partner as u32]);
            terms += usize::from(partner == terms);
            count += (mask >> gate & 1) as usize;
            cells[asker].mask = mask & !(1 << gate);
            cells[partner].mask &= !(1 << gate);
        }
        self.found.truncate(count);
        self.set_len(terms, course.words)
    }

    /// Gives the partners their keys, and has the algebra find the pairs' signs.
    #[inline(always)]
    fn find_signs(&mut self, shift: &[u64], algebra: &mut dyn Algebra) -> Result<()> {
        let (words, count) = (shift.len(), self.found.len());
        self.shown_keys.truncate(count * words);
        let keys = &mut self.keys[..];
        for (shown, &[asker, partner]) in self.shown_keys.chunks_exact_mut(words).zip(self.found.iter()) {
            shown.copy_from_slice(&keys[asker as usize * words..][..words]);
            add(shown, shift, &mut keys[partner as usize * words..][..words]);
        }
        algebra.signs(shift, &self.shown_keys, &mut self.verdicts[..count])?;
        // A rule that is not opposite on a pair would give a wrong value in silence, so each block tries its first.
        if self.pairs.is_empty() {
            let mut partner = [false];
            algebra.signs(shift, &keys[self.found[0][1] as usize * words..][..words], &mut partner)?;
            require!(
                partner[0] != self.verdicts[0],
                "the sign rule must give opposite answers for key and key ^ shift"
            );
        }
        Ok(())
    }

    /// Turns the pairs that were found, and numbers their visits.
    #[inline(always)]
    fn rotate(&mut self, gate: usize, course: Course<'_>) -> Result<()> {
        let (count, mut acting_count, mut visit_count) = (self.found.len(), self.acting.len(), self.visits.len());
        self.acting.set_len(acting_count + count)?;
        self.visits.set_len(visit_count + 2 * count)?;
        if course.gates.threshold.is_afresh || course.gates.threshold.counts_leaks {
            self.losses.values.resize(self.cells.len(), 0.0)?;
        }
        if course.gates.threshold.counts_leaks {
            self.losses.add_leaks(&self.cells, &self.found, gate, course.gates)?;
        }
        let (latest, mut lost) = (&mut self.losses.values[..], 0.0);
        let (cells, next, acting, visits) =
            (&mut self.cells[..], &self.next[..], &mut self.acting[..], &mut self.visits[..]);
        let (Gates { rotations, threshold, .. }, cosines) = (course.gates, course.gates.cosines.lookup());
        let ((sin, cos), only_marks) = (rotations.turns[gate], threshold.only_marks());
        let found = self.found.iter().zip(&self.verdicts);
        for (pair, (&[asker, partner], &is_negative)) in self.pairs.extend_by(count)?.iter_mut().zip(found) {
            let (own, other) = (cells[asker as usize], cells[partner as usize]);
            let (a, b) = (own.value, other.value * cosines(other.mask & before(gate))[0]);
            let sin = f64::from_bits(sin.to_bits() ^ u64::from(is_negative) << 63);
            let values = match only_marks {
                true => [(cos * a).max(sin.abs() * b), (cos * b).max(sin.abs() * a)],
                false => [cos * a - sin * b, cos * b + sin * a],
            };
            [cells[asker as usize].value, cells[partner as usize].value] = values;
            if !latest.is_empty() {
                let [own, other] = [asker, partner].map(|end| latest[end as usize]);
                lost += loss(own, a, threshold.per_unit) + loss(other, b, threshold.per_unit);
                [latest[asker as usize], latest[partner as usize]] = values;
            }
            acting[acting_count] = partner;
            acting_count += usize::from(next[partner as usize] == ASLEEP);
            let ends = select_unpredictable(is_negative, [partner, asker], [asker, partner]);
            let mut number = |end: u32| {
                let visit = &mut cells[end as usize].visit;
                (visits[visit_count], *visit) = (end, (*visit).min(visit_count as u32));
                visit_count += usize::from(*visit == visit_count as u32);
                *visit
            };
            *pair = Pair { from: number(ends[0]), to: number(ends[1]), gate: gate as u32 };
        }
        self.losses.sum.squares += lost;
        self.acting.truncate(acting_count);
        self.visits.truncate(visit_count);
        Ok(())
    }

    /// Hands first orders along the pairs that were found, before their values are turned.
    #[inline(never)]
    fn rotate_first_orders(&mut self, gate: usize, gates: &Gates<'_>) -> Result<()> {
        self.first_orders.resize(self.cells.len(), FirstOrder::default())?;
        let (cells, first_orders, cosines) = (&self.cells[..], &mut self.first_orders[..], gates.cosines.lookup());
        let ((sin, cos), raise) = (gates.rotations.turns[gate], gates.rotations.raises[gate]);
        for (ends, &is_negative) in self.found.iter().zip(&self.verdicts) {
            let ends = ends.map(|end| end as usize);
            let due = ends.map(|end| cosines(cells[end].mask & before(gate))[0]);
            let olds = [0, 1].map(|side| first_orders[ends[side]].times(due[side]));
            let gains = [0, 1].map(|side| olds[side].times(sin).and(raise.times(cells[ends[side]].value * due[side])));
            let sign = if is_negative { -1.0 } else { 1.0 };
            first_orders[ends[0]] = olds[0].times(cos).and(gains[1].times(-sign));
            first_orders[ends[1]] = olds[1].times(cos).and(gains[0].times(sign));
        }
        Ok(())
    }

    /// Scales the terms that a gate has not paired, and moves all that are still awake on to their next gates.
    #[inline(always)]
    fn move_on(&mut self, gate: usize, course: Course<'_>) {
        let (cells, first_orders, next) = (&mut self.cells[..], &mut self.first_orders[..], &mut self.next[..]);
        let (factors, sines) = ([1.0, course.gates.rotations.turns[gate].1], course.gates.sines_from[gate + 1]);
        let least = course.gates.threshold.bar();
        for &term in self.acting.iter() {
            let cell = &mut cells[term as usize];
            let factor = factors[(cell.mask >> gate & 1) as usize];
            (cell.value, cell.mask) = (cell.value * factor, cell.mask & after(gate));
            let mut is_awake = sines.let_value_ask(cell.value, least);
            if course.has_first_orders {
                first_orders[term as usize] = first_orders[term as usize].times(factor);
                is_awake |= sines.let_first_order_ask(first_orders[term as usize], least);
            }
            next[term as usize] = enlist(&mut self.firsts, term, select_unpredictable(is_awake, cell.mask, 0));
        }
    }
}

/// Sets a key to another one moved by a shift.
#[inline(always)]
fn add(key: &[u64], shift: &[u64], sum: &mut [u64]) {
    let (fours, rest) = sum.as_chunks_mut::<4>();
    for ((sum, &key), &shift) in fours.iter_mut().zip(key.as_chunks().0).zip(shift.as_chunks().0) {
        *sum = key::xor(key, shift);
    }
    let first = shift.len() - rest.len();
    rest.iter_mut().zip(first..).for_each(|(sum, word)| *sum = key[word] ^ shift[word]);
}

/// Puts a term into the list of a mask's first gate, and returns the next term there.
#[inline(always)]
fn enlist(firsts: &mut [u32; STAGE_GATES + 1], term: u32, mask: u64) -> u32 {
    let next = std::mem::replace(&mut firsts[mask.trailing_zeros() as usize], term);
    select_unpredictable(mask == 0, ASLEEP, next)
}

#[inline(always)]
fn first_slot(index: &[u32], print: Fingerprint) -> usize {
    (print.quick_hash() >> 32) as usize & (index.len() - 1)
}

#[inline(always)]
fn insert(index: &mut [u32], print: Fingerprint, term: u32) {
    let mut slot = first_slot(index, print);
    while index[slot] != NONE {
        slot = (slot + 1) & (index.len() - 1);
    }
    index[slot] = term;
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn load<'a>(block: &mut Block, terms: &Terms, arrivals: &[Arrival], gates: &Gates<'a>) -> Result<()> {
    let (words, has_first_orders, images_of) = (block.words, gates.has_first_orders, gates.maps.of_packed());
    block.set_len(arrivals.len(), words)?;
    block.acting.set_len(arrivals.len())?;
    block.first_orders.set_len(arrivals.len() * usize::from(has_first_orders))?;
    block.visits.clear();
    block.pairs.clear();
    block.firsts.fill(NONE);
    block.next.fill(ASLEEP);
    let (cells, classes, index) = (&mut block.cells[..], &mut block.classes[..], &mut block.index[..]);
    let (awake, mut count) = (&mut block.acting[..], 0);
    for (term, arrival) in arrivals.iter().enumerate() {
        let row = terms.from(arrival.place());
        let (numbers, images) = (Numbers::of(row, has_first_orders), images_of(&row[terms.key_at..]));
        (cells[term], classes[term]) =
            (Cell::new(numbers.value, images[MASK], Fingerprint::of(images)), arrival.class());
        if has_first_orders {
            block.first_orders[term] = numbers.first_order;
        }
        awake[count] = term as u32;
        count += usize::from(numbers.ask(gates.sines_from[0], gates.threshold.bar(), has_first_orders));
    }
    cells.iter().zip(0..).for_each(|(cell, term)| insert(index, cell.print(), term));
    let (keys, next) = (&mut block.keys[..], &mut block.next[..]);
    for &term in &awake[..count] {
        let row = terms.from(arrivals[term as usize].place());
        key::unpack(&row[terms.key_at..], &mut keys[term as usize * words..][..words]);
        next[term as usize] = enlist(&mut block.firsts, term, cells[term as usize].mask);
    }
    Ok(())
}

/// With a constant number of words, the loops over a key unroll. 0 stands for any number, and for first orders.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn pass_gates<'a, const WORDS: usize>(
    block: &mut Block,
    gates: &Gates<'a>,
    algebra: &mut dyn Algebra,
    [most_terms, most_pairs]: [usize; 2],
) -> Result<bool> {
    let words = if WORDS == 0 { block.words } else { WORDS };
    let course = Course { gates, words, has_first_orders: WORDS == 0 && gates.has_first_orders };
    for gate in 0..gates.sines.len() {
        if block.firsts[gate] == NONE {
            continue;
        }
        block.find_askers(gate, course)?;
        if gates.threshold.lets_zeros_ask() {
            block.silence_light_zeros(gates, algebra)?;
        }
        let shift = &gates.shifts[gate * words..][..words];
        for first in (0..block.askers.len()).step_by(gates.shown_terms) {
            block.consult(first, gates.shown_terms.min(block.askers.len() - first), shift, algebra)?;
            block.find_partners(gate, course)?;
            if block.cells.len() > most_terms || block.pairs.len() > most_pairs {
                return Ok(false);
            }
            if block.found.is_empty() {
                continue;
            }
            block.find_signs(shift, algebra)?;
            if course.has_first_orders {
                block.rotate_first_orders(gate, gates)?;
            }
            block.rotate(gate, course)?;
        }
        block.move_on(gate, course);
    }
    Ok(true)
}

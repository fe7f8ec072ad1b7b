//! Takes a few whole classes through a stage's gates, in the cache, and finds their pairs.

use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::classes::mix;
use super::first_order::FirstOrder;
use super::messages::Term;
use super::rotations::Rotations;
use super::threshold::Threshold;
use crate::error::require;
use crate::propagator::Algebra;
use crate::propagator::data::bits::set_bits;
use crate::propagator::data::forest::Pair;
use crate::propagator::data::key::{self, KeyMap, flip};
use crate::propagator::limits::{BLOCK_TERMS, STAGE_GATES};
use crate::propagator::window::after;
use crate::{Budget, Buffer, Result, prefetch};

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Cell {
    pub value: f64,
    /// The value before the last gate that acted on it.
    before: f64,
    /// The gates that act on it, less those that have paired it.
    mask: u64,
    /// Linear in the key.
    hash: u32,
    /// Its number among the terms that have been paired.
    visit: u32,
}

/// A term's first order, like its cell's value.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FirstOrderCell {
    pub value: FirstOrder,
    before: FirstOrder,
}

/// A stage's gates, in the forms that blocks need.
pub struct Gates<'a> {
    rotations: &'a Rotations,
    threshold: Threshold,
    /// Whether the terms come with them.
    pub has_first_orders: bool,
    /// From a key to its mask and its hash.
    maps: &'a KeyMap<2>,
    /// Each gate's shift, and its images.
    shifts: Vec<u64>,
    images: Vec<[u64; 2]>,
}

impl<'a> Gates<'a> {
    pub fn new(
        rotations: &'a Rotations,
        threshold: Threshold,
        has_first_orders: bool,
        words: usize,
        maps: &'a mut KeyMap<2>,
    ) -> Self {
        maps.clear();
        rotations.window.tests.add_to(maps, 0);
        maps.add(1, (0..64 * words as u32).map(|bit| (bit, mix(u64::from(bit) + 1))));
        let mut shifts = vec![0; words * rotations.window.len()];
        shifts.chunks_mut(words).zip(rotations.window.shifts()).for_each(|(key, bits)| flip(key, bits));
        let images = rotations.window.shifts().map(|bits| maps.of_bits(bits)).collect();
        Self { rotations, threshold, has_first_orders, maps, shifts, images }
    }
}

/// The terms that arrived come first, and then those that pairs made.
pub struct Block {
    words: usize,
    pub keys: Buffer<u64>,
    pub cells: Buffer<Cell>,
    /// One for each cell, or none.
    pub first_orders: Buffer<FirstOrderCell>,
    /// For each term, the one that arrived and that it stems from.
    pub origins: Buffer<u32>,
    /// For each 64 terms and each gate, the terms that it acts on.
    acting: Buffer<[u64; STAGE_GATES]>,
    /// Terms by hash, with open addressing.
    index: Buffer<u32>,
    /// The term of each visit. Visits are numbered as pairs first name them.
    pub visits: Buffer<u32>,
    pub pairs: Buffer<Pair>,
    askers: Buffer<u32>,
    asker_keys: Buffer<u64>,
    partner_keys: Buffer<u64>,
    is_kept: Vec<bool>,
    is_negative: Vec<bool>,
}

impl Block {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            words,
            keys: Buffer::new(budget),
            cells: Buffer::new(budget),
            first_orders: Buffer::new(budget),
            origins: Buffer::new(budget),
            acting: Buffer::new(budget),
            index: Buffer::new(budget),
            visits: Buffer::new(budget),
            pairs: Buffer::new(budget),
            askers: Buffer::new(budget),
            asker_keys: Buffer::new(budget),
            partner_keys: Buffer::new(budget),
            is_kept: Vec::new(),
            is_negative: Vec::new(),
        }
    }

    /// Runs the terms at some offsets of `arrived`. Returns false if they grew past `most_terms`.
    pub fn run(
        &mut self,
        arrived: &[u8],
        offsets: &[u64],
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        most_terms: usize,
    ) -> Result<bool> {
        run(self, arrived, offsets, gates, algebra, most_terms)
    }

    /// Must come before so many terms are added.
    #[inline(always)]
    fn make_room(&mut self, more: usize) -> Result<()> {
        let terms = self.cells.len() + more;
        self.acting.resize(terms.div_ceil(64).max(self.acting.len()), [0; STAGE_GATES])?;
        if 8 * terms > 5 * self.index.len() {
            self.index.clear();
            self.index.resize((2 * terms).next_power_of_two(), NONE)?;
            let index = &mut self.index[..];
            for (term, cell) in self.cells.iter().enumerate() {
                index[find(index, cell.hash, |_| false)] = term as u32;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn load(&mut self, arrived: &[u8], offsets: &[u64], gates: &Gates<'_>, words: usize) -> Result<()> {
        // The next block is likely to grow as the last did.
        let slots = (2 * self.cells.len()).min(2 * BLOCK_TERMS).max(2 * offsets.len()).next_power_of_two();
        self.cells.clear();
        self.acting.clear();
        self.visits.clear();
        self.pairs.clear();
        self.index.clear();
        self.index.resize(slots, NONE)?;
        self.make_room(offsets.len())?;
        self.cells.set_len(offsets.len())?;
        self.keys.set_len(offsets.len() * words)?;
        self.origins.set_len(offsets.len())?;
        self.origins.iter_mut().zip(0..).for_each(|(origin, term)| *origin = term);
        let (cells, index, acting) = (&mut self.cells[..], &mut self.index[..], &mut self.acting[..]);
        for &offset in offsets {
            prefetch(arrived, offset as usize);
            prefetch(arrived, offset as usize + 32);
        }
        for (term, key) in self.keys.chunks_exact_mut(words).enumerate() {
            let record = Term(&arrived[offsets[term] as usize..]);
            let ([mask, hash], _) = gates.maps.of_packed(record.key());
            key::unpack(record.key(), key);
            cells[term] = Cell { value: record.value(), before: 0.0, mask, hash: hash as u32, visit: NONE };
            index[find(index, hash as u32, |_| false)] = term as u32;
            note_acting(acting, term, mask);
        }
        self.first_orders.clear();
        if gates.has_first_orders { self.load_first_orders(arrived, offsets) } else { Ok(()) }
    }

    /// Like all code for first orders it is out of line, so that other jobs never bring it into memory.
    #[inline(never)]
    fn load_first_orders(&mut self, arrived: &[u8], offsets: &[u64]) -> Result<()> {
        offsets.iter().try_for_each(|&offset| {
            let value = Term(&arrived[offset as usize..]).first_order(self.words);
            self.first_orders.push(FirstOrderCell { value, ..FirstOrderCell::default() })
        })
    }

    #[inline(never)]
    fn scale_with_first_orders(&mut self, gate: usize, gates: &Gates<'_>) -> Result<()> {
        self.scale::<true>(gate, gates)
    }

    /// Scales the terms that a gate acts on, and lists those that are large enough to ask.
    #[inline(always)]
    fn scale<const HAS_FIRST_ORDERS: bool>(&mut self, gate: usize, gates: &Gates<'_>) -> Result<()> {
        let ((sin, cos), raised_sine) = (gates.rotations.turns[gate], gates.rotations.raised_sine(gate));
        let (first_orders, least) = (&mut self.first_orders[..], gates.threshold.least());
        self.askers.set_len(self.cells.len() + 1)?;
        let (cells, askers, mut count) = (&mut self.cells[..], &mut self.askers[..], 0);
        for (row, acting) in self.acting.iter().enumerate() {
            for term in set_bits(acting[gate % STAGE_GATES]).map(|bit| 64 * row + bit) {
                let cell = &mut cells[term];
                (cell.before, cell.value) = (cell.value, cell.value * cos);
                let mut asks = raised_sine * cell.before.abs() > least;
                if HAS_FIRST_ORDERS {
                    let cell = &mut first_orders[term];
                    (cell.before, cell.value) = (cell.value, cell.value.times(cos));
                    asks |= sin.abs() * cell.before.size() > least;
                }
                askers[count] = term as u32;
                count += usize::from(asks);
            }
        }
        self.askers.truncate(count);
        Ok(())
    }

    /// Asks the algebra about some of the askers.
    #[inline(always)]
    fn consult(&mut self, first: usize, count: usize, shift: &[u64], algebra: &mut dyn Algebra) -> Result<()> {
        let words = shift.len();
        self.asker_keys.set_len(count * words)?;
        self.partner_keys.set_len(count * words)?;
        self.is_kept.resize(count, false);
        self.is_negative.resize(count, false);
        let keys = &self.keys[..];
        let copies = self.asker_keys.chunks_exact_mut(words).zip(self.partner_keys.chunks_exact_mut(words));
        for ((own, partner), &asker) in copies.zip(&self.askers[first..]) {
            let key = &keys[asker as usize * words..][..words];
            (0..words).for_each(|word| (own[word], partner[word]) = (key[word], key[word] ^ shift[word]));
        }
        algebra.keep(&self.partner_keys, &mut self.is_kept)?;
        algebra.signs(shift, &self.asker_keys, &mut self.is_negative)?;
        // A rule that is not opposite on a pair would give a wrong value in silence, so each block tries its first.
        if self.pairs.is_empty() {
            let mut partner = [false];
            algebra.signs(shift, &self.partner_keys[..words], &mut partner)?;
            require!(
                partner[0] != self.is_negative[0],
                "the sign rule must give opposite answers for key and key ^ shift"
            );
        }
        Ok(())
    }

    /// Pairs the askers that were last consulted about.
    #[inline(always)]
    fn pair(&mut self, first: usize, count: usize, gate: usize, gates: &Gates<'_>, words: usize) -> Result<()> {
        self.make_room(count)?;
        let (mut terms, mut visit_count, mut pair_count) = (self.cells.len(), self.visits.len(), self.pairs.len());
        self.cells.set_len(terms + count)?;
        self.keys.set_len((terms + count) * words)?;
        self.origins.set_len(terms + count)?;
        self.visits.set_len(visit_count + 2 * count + 1)?;
        self.pairs.set_len(pair_count + count)?;
        let (cells, keys, index) = (&mut self.cells[..], &mut self.keys[..], &mut self.index[..]);
        let (acting, visits, pairs) = (&mut self.acting[..], &mut self.visits[..], &mut self.pairs[..]);
        let origins = &mut self.origins[..];
        let ([shift_mask, shift_hash], sin) = (gates.images[gate], gates.rotations.turns[gate].0);
        let verdicts = self.is_kept.iter().zip(&self.is_negative);
        let asks = self.askers[first..].iter().zip(self.partner_keys.chunks_exact(words)).zip(verdicts);
        for ((&asker, wanted), (&is_kept, &is_negative)) in asks {
            let Cell { mask, hash, .. } = cells[asker as usize];
            if !is_kept || mask >> gate & 1 == 0 {
                continue;
            }
            let hash = hash ^ shift_hash as u32;
            let is_wanted = |term: usize| {
                let key = &keys[term * words..][..words];
                (0..words).fold(0, |differing, word| differing | key[word] ^ wanted[word]) == 0
            };
            let slot = find(index, hash, is_wanted);
            if index[slot] == NONE {
                let mask = (mask ^ shift_mask) & after(gate);
                cells[terms] = Cell { value: 0.0, before: 0.0, mask, hash, visit: NONE };
                keys[terms * words..][..words].copy_from_slice(wanted);
                note_acting(acting, terms, mask);
                (index[slot], origins[terms]) = (terms as u32, origins[asker as usize]);
                terms += 1;
            }
            let ends = std::hint::select_unpredictable(is_negative, [index[slot], asker], [asker, index[slot]]);
            let gains = [-sin * cells[ends[1] as usize].before, sin * cells[ends[0] as usize].before];
            let mut numbers = [0; 2];
            for side in 0..2 {
                let cell = &mut cells[ends[side] as usize];
                cell.value = if gates.threshold.only_marks() {
                    cell.value.max(gains[side].abs())
                } else {
                    cell.value + gains[side]
                };
                cell.mask &= !(1 << gate);
                visits[visit_count] = ends[side];
                numbers[side] = cell.visit.min(visit_count as u32);
                visit_count += usize::from(cell.visit == NONE);
                cell.visit = numbers[side];
            }
            pairs[pair_count] = Pair { from: numbers[0], to: numbers[1], gate: gate as u32 };
            pair_count += 1;
        }
        self.cells.truncate(terms);
        self.keys.truncate(terms * words);
        self.origins.truncate(terms);
        self.visits.truncate(visit_count);
        self.pairs.truncate(pair_count);
        Ok(())
    }

    /// Hands first orders along the pairs from `first` on, which are all those of one gate.
    #[inline(never)]
    fn pair_first_orders(&mut self, first: usize, gate: usize, rotations: &Rotations) -> Result<()> {
        self.first_orders.resize(self.cells.len(), FirstOrderCell::default())?;
        let (cells, visits, first_orders) = (&self.cells[..], &self.visits[..], &mut self.first_orders[..]);
        let (sin, raise) = (rotations.turns[gate].0, rotations.raises[gate]);
        for pair in &self.pairs[first..] {
            let ends = [pair.from, pair.to].map(|visit| visits[visit as usize] as usize);
            let gains = ends.map(|end| first_orders[end].before.times(sin).and(raise.times(cells[end].before)));
            for (end, gain) in [(ends[0], gains[1].times(-1.0)), (ends[1], gains[0])] {
                first_orders[end].value = first_orders[end].value.and(gain);
            }
        }
        Ok(())
    }
}

/// The slot of the term that `is_wanted`, or else a vacant one.
#[inline(always)]
fn find(index: &[u32], hash: u32, is_wanted: impl Fn(usize) -> bool) -> usize {
    let mut slot = ((u64::from(hash.wrapping_mul(0x9E37_79B9)) * index.len() as u64) >> 32) as usize;
    while index[slot] != NONE && !is_wanted(index[slot] as usize) {
        slot = (slot + 1) & (index.len() - 1);
    }
    slot
}

#[inline(always)]
fn note_acting(acting: &mut [[u64; STAGE_GATES]], term: usize, mask: u64) {
    let row = &mut acting[term / 64];
    set_bits(mask).for_each(|gate| row[gate % STAGE_GATES] |= 1 << (term % 64));
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn run<'a>(
    block: &mut Block,
    arrived: &[u8],
    offsets: &[u64],
    gates: &Gates<'a>,
    algebra: &mut dyn Algebra,
    most_terms: usize,
) -> Result<bool> {
    // With a constant width, the loops over a key unroll.
    match block.words {
        1 => run_with(block, arrived, offsets, gates, algebra, most_terms, 1),
        2 => run_with(block, arrived, offsets, gates, algebra, most_terms, 2),
        3 => run_with(block, arrived, offsets, gates, algebra, most_terms, 3),
        4 => run_with(block, arrived, offsets, gates, algebra, most_terms, 4),
        words => run_with(block, arrived, offsets, gates, algebra, most_terms, words),
    }
}

#[inline(always)]
fn run_with(
    block: &mut Block,
    arrived: &[u8],
    offsets: &[u64],
    gates: &Gates<'_>,
    algebra: &mut dyn Algebra,
    most_terms: usize,
    words: usize,
) -> Result<bool> {
    if offsets.len() > most_terms {
        return Ok(false);
    }
    block.load(arrived, offsets, gates, words)?;
    let batch = (algebra.block_terms() / 4).max(1);
    for gate in 0..gates.rotations.turns.len() {
        let first_pair = block.pairs.len();
        if gates.has_first_orders {
            block.scale_with_first_orders(gate, gates)
        } else {
            block.scale::<false>(gate, gates)
        }?;
        for first in (0..block.askers.len()).step_by(batch) {
            let count = batch.min(block.askers.len() - first);
            block.consult(first, count, &gates.shifts[gate * words..][..words], algebra)?;
            block.pair(first, count, gate, gates, words)?;
            if block.cells.len() > most_terms {
                return Ok(false);
            }
        }
        if gates.has_first_orders {
            block.pair_first_orders(first_pair, gate, gates.rotations)?;
        }
    }
    Ok(true)
}

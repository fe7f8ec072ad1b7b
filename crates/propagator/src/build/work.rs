//! A rank's part in a stage: the classes that have arrived here are cut into blocks, and taken through the gates.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::ways::Fork;

use super::Setting;
use super::arrivals::{Arrival, Arrivals};
use super::block::{Block, Room};
use super::cap::Additions;
use super::classes::bucket;
use super::gates::Gates;
use super::listed::Listed;
use super::mapper::Mapper;
use super::reach::HALVINGS;
use super::report::{Leftover, Reporter, Sink};
use crate::Algebra;
use crate::limits::{
    block_terms, class_limit, class_room, is_deep_and_narrow, is_lean, narrow_class_limit, pairs_per_term,
};

/// A block's classes are counted in so many buckets, which shows without sorting that most of them are small.
const COUNTERS: usize = 256;

/// What a stage is held to.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// The most terms of a class, those that the largest should stay under, and those that a block should come to.
    pub class_terms: u64,
    pub aimed_terms: u64,
    pub block_terms: usize,
    /// The most pairs of a block.
    pub pairs: usize,
    /// See [`is_lean`].
    pub is_lean: bool,
    /// Whether all terms may be one class.
    pub is_one_class: bool,
}

impl Bounds {
    /// For a build that has so many terms after so many stages.
    pub fn new((terms, stages): (u64, usize), processes: u32, setting: Setting<'_>, algebra: &dyn Algebra) -> Self {
        let (words, is_lean) = (setting.circuit.words(), is_lean(processes));
        let (mut class_terms, mut aimed_terms) =
            (class_room(terms, processes, words), class_limit(terms, processes, words));
        let is_narrow = setting.is_recorded && Fork::DeepAndNarrow.take(is_deep_and_narrow(stages, terms, words));
        let is_one_class = is_narrow && Fork::OneClass.take(processes == 1);
        if is_one_class {
            // Every stage then has all of its gates, unless it doubles the terms.
            [class_terms, aimed_terms] = [class_terms.max(2 * terms); 2];
        }
        let block_terms = block_terms(algebra.block_terms(), terms / u64::from(processes), words);
        let pairs =
            ((aimed_terms as usize).max(2 * block_terms) * pairs_per_term(processes)).max(2 * class_terms as usize);
        if is_narrow && !is_one_class {
            aimed_terms = narrow_class_limit(terms, processes, words);
        }
        if setting.is_recorded {
            return Self { class_terms, aimed_terms, block_terms, pairs, is_lean, is_one_class };
        }
        // Afresh no pair is kept, and a stage costs no round of a replay. So a few ranks may as well have two classes each.
        let even_terms = if processes == 1 || is_lean { u64::MAX } else { terms / u64::from(processes) / 2 };
        let aimed_terms = even_terms.clamp((aimed_terms / 2).max(1 << HALVINGS), aimed_terms);
        Self { class_terms, aimed_terms, block_terms, pairs: usize::MAX, is_lean, is_one_class }
    }
}

pub struct Work {
    block: Block,
    reporter: Reporter,
    /// The classes of the terms that may be in large ones.
    suspects: Buffer<u32>,
    pub additions: Additions,
}

impl Work {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            block: Block::new(budget, words),
            reporter: Reporter::new(budget),
            suspects: Buffer::new(budget),
            additions: Additions::NONE,
        }
    }

    /// Returns the terms of the largest class, or 0 if that is small. It gives up once one has too many.
    pub fn run(
        &mut self,
        (arrivals, listed, mapper): (&mut Arrivals, &mut Listed, &mut Mapper),
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        bounds: Bounds,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        let most_terms = (bounds.class_terms as usize).max(2 * bounds.block_terms);
        // The terms that blocks have taken and those that they grew to, from a first guess of four for one.
        let (mut taken, mut grown) = (1, 4);
        let (mut parts, mut largest) = (Vec::new(), 0);
        while largest <= bounds.class_terms && sink.terms.len() <= self.additions.most_rows {
            let Some(places) = parts.pop() else {
                match arrivals.take_some(
                    (sink.terms, listed),
                    gates,
                    (bounds.block_terms * taken / grown).max(1),
                    &mut parts,
                )? {
                    true => continue,
                    false => break,
                }
            };
            let own = &mut arrivals.taken[places.clone()];
            let room = Room { expected_terms: own.len() * grown / taken, most_terms, most_pairs: bounds.pairs };
            if !self.block.run((sink.terms, own, mapper), gates, algebra, room)? {
                match halve(own, places) {
                    Some([first, second]) => parts.extend([second, first]),
                    None => largest = u64::MAX,
                }
                continue;
            }
            (taken, grown) = (taken + own.len(), grown + self.block.terms());
            largest = largest.max(self.largest_class(largest.max(bounds.aimed_terms >> HALVINGS))?);
            let leftover = if bounds.is_lean && self.is_swollen(bounds) { Leftover::Freed } else { Leftover::Kept };
            if leftover == Leftover::Freed {
                self.suspects.release();
            }
            self.additions.add(&self.block.new_terms);
            self.reporter.report(&mut self.block, gates, algebra, sink, leftover)?;
        }
        Ok(largest)
    }

    /// Whether it has the memory of a block far larger than usual, which only a large class makes.
    pub fn is_swollen(&self, bounds: Bounds) -> bool {
        self.block.capacity() > 4 * bounds.block_terms
    }

    pub fn age(&mut self) {
        self.block.age();
        self.reporter.age();
        self.suspects.age();
    }

    /// The terms of the block's largest class, or 0 unless they are over `least`.
    fn largest_class(&mut self, least: u64) -> Result<u64> {
        let (block, mut counts) = (&self.block, [0u32; COUNTERS]);
        if block.terms() as u64 <= least {
            return Ok(0);
        }
        self.suspects.set_len(block.terms())?;
        let (suspects, active, mut count) = (&mut self.suspects[..], &block.classes[..], 0);
        let (arrived, made) = suspects.split_at_mut(block.arrivals.len());
        arrived.iter_mut().zip(block.arrivals.iter()).for_each(|(class, arrival)| *class = arrival.class());
        made.iter_mut().zip(block.made.iter()).for_each(|(class, &term)| *class = active[term as usize]);
        let counter = |class: u32| bucket(class, COUNTERS);
        suspects.iter().for_each(|&class| counts[counter(class)] += 1);
        if counts.iter().all(|&count| u64::from(count) <= least) {
            return Ok(0);
        }
        for place in 0..suspects.len() {
            let class = suspects[place];
            suspects[count] = class;
            count += usize::from(u64::from(counts[counter(class)]) > least);
        }
        suspects[..count].sort_unstable();
        let sizes = suspects[..count].chunk_by(|a, b| a == b).map(|class| class.len() as u64);
        Ok(sizes.filter(|&size| size > least).max().unwrap_or(0))
    }
}

/// Parts some terms between their classes, unless they are all of one.
fn halve(arrivals: &mut [Arrival], places: Range<usize>) -> Option<[Range<usize>; 2]> {
    arrivals.sort_unstable();
    let starts = (1..arrivals.len()).filter(|&place| arrivals[place - 1].class() != arrivals[place].class());
    let middle = places.start + starts.min_by_key(|place| place.abs_diff(arrivals.len() / 2))?;
    Some([places.start..middle, middle..places.end])
}

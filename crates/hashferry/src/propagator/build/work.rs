//! A rank's part in a stage: the classes that arrive here, sorted into blocks and taken through the gates.

use std::ops::Range;

use multiversion::multiversion;

use super::Setting;
use super::block::{Block, Cell, Gates};
use super::first_order::FirstOrder;
use super::messages::{ASKS, Outbox, Term};
use super::threshold::Threshold;
use crate::propagator::Algebra;
use crate::propagator::data::bits::width_of;
use crate::propagator::data::forest::Forest;
use crate::propagator::limits::fewer_if_wide;
use crate::propagator::record::{Ids, Record};
use crate::{Budget, Buffer, Combine, Result, World};

/// What a rank's part came to.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    pub visits: u64,
    pub pairs: u64,
    /// The terms that the largest class came to, if that is over half of the limit.
    pub largest_class: u64,
}

/// Where the blocks go.
pub struct Sink<'a> {
    record: &'a mut Record,
    reports: &'a mut Outbox,
    ids: Ids,
    threshold: Threshold,
    is_recorded: bool,
    pub outcome: Outcome,
}

impl<'a> Sink<'a> {
    pub fn new(record: &'a mut Record, reports: &'a mut Outbox, ids: Ids, setting: Setting<'_>) -> Self {
        let Setting { threshold, is_recorded, .. } = setting;
        reports.clear();
        Self { record, reports, ids, threshold, is_recorded, outcome: Outcome::default() }
    }
}

pub struct Work {
    words: usize,
    /// Terms, back to back.
    arrived: Buffer<u8>,
    /// Where each starts, in order of classes, and where each bucket of classes ends among those.
    offsets: Buffer<u64>,
    bucket_ends: Buffer<u32>,
    block: Block,
    forest: Forest,
    /// A tag and a count, for each term that arrived in a block.
    sizes: Buffer<[u32; 2]>,
}

impl Work {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            words,
            arrived: Buffer::new(budget),
            offsets: Buffer::new(budget),
            bucket_ends: Buffer::new(budget),
            block: Block::new(budget, words),
            forest: Forest::new(budget),
            sizes: Buffer::new(budget),
        }
    }

    /// Sends terms, and takes in those whose classes are this rank's. Returns how many came, but keeps none of
    /// them if they are over `most_terms`.
    pub fn receive(&mut self, world: &mut World, outbox: &Outbox, most_terms: u64) -> Result<u64> {
        let mut count = 0;
        self.arrived.clear();
        world.open_round(outbox.records(), Combine::No, |terms| {
            count += terms.len() as u64;
            if count > most_terms { Ok(()) } else { self.arrived.extend_from_slice(terms.elements()) }
        })?;
        self.offsets.set_len(if count > most_terms { 0 } else { count as usize })?;
        Ok(count)
    }

    /// Takes the terms that arrived through the stage. It gives up once a class has over `limit` terms.
    pub fn run(&mut self, gates: &Gates<'_>, algebra: &mut dyn Algebra, limit: u64, sink: &mut Sink<'_>) -> Result<()> {
        let count = self.offsets.len();
        sort(self, count, usize::from(gates.has_first_orders) * FirstOrder::BYTES)?;
        let aim = fewer_if_wide(algebra.block_terms(), self.words) as u64;
        let (mut bucket, mut start) = (0, 0);
        let (mut taken, mut grown, mut halves) = (1, 4, Vec::new());
        while sink.outcome.largest_class <= limit {
            let Some(places) = halves.pop().or_else(|| {
                let (wanted, first) = (start + (aim * taken / grown) as usize, start);
                while start < count && (start == first || self.bucket_ends[bucket] as usize <= wanted) {
                    (start, bucket) = (self.bucket_ends[bucket] as usize, bucket + 1);
                }
                (start > first).then_some(first..start)
            }) else {
                break;
            };
            let offsets = &self.offsets[places.clone()];
            if !self.block.run(&self.arrived, offsets, gates, algebra, limit.max(4 * aim) as usize)? {
                match self.halve(places) {
                    Some([first, second]) => halves.extend([second, first]),
                    None => sink.outcome.largest_class = u64::MAX,
                }
                continue;
            }
            if sink.is_recorded {
                report(&self.block, &self.arrived, offsets, &mut self.forest, sink, self.words)?;
                sink.outcome.visits += self.block.visits.len() as u64;
            } else {
                report_values(&self.block, &self.arrived, offsets, sink, self.words)?;
            }
            sink.outcome.pairs += self.block.pairs.len() as u64;
            (taken, grown) = (taken + offsets.len() as u64, grown + self.block.cells.len() as u64);
            if 2 * self.block.cells.len() as u64 > limit {
                let largest = self.largest_class(places)?;
                sink.outcome.largest_class = sink.outcome.largest_class.max(largest * u64::from(2 * largest > limit));
            }
        }
        Ok(())
    }

    /// Frees the terms, and what a large class has added to the block.
    pub fn release_terms(&mut self, budget: &Budget, block_terms: usize) {
        if self.block.cells.charged_bytes() > 3 * (block_terms * size_of::<Cell>()) as u64 / 2 {
            (self.block, self.forest, self.sizes) =
                (Block::new(budget, self.words), Forest::new(budget), Buffer::new(budget));
        }
        self.arrived.release();
        self.offsets.release();
    }

    /// Parts some terms between their classes, unless they are all of one.
    fn halve(&mut self, places: Range<usize>) -> Option<[Range<usize>; 2]> {
        let class = |offset: &u64| Term(&self.arrived[*offset as usize..]).tag() & !ASKS;
        let offsets = &mut self.offsets[places.clone()];
        offsets.sort_unstable_by_key(|offset| (class(offset), *offset));
        let starts = (1..offsets.len()).filter(|&place| class(&offsets[place - 1]) != class(&offsets[place]));
        let middle = places.start + starts.min_by_key(|place| place.abs_diff(offsets.len() / 2))?;
        Some([places.start..middle, middle..places.end])
    }

    /// The terms of the largest class in the block, of those that have one that asks.
    fn largest_class(&mut self, places: Range<usize>) -> Result<u64> {
        self.sizes.set_len(places.len())?;
        let sizes = &mut self.sizes[..];
        for (size, &offset) in sizes.iter_mut().zip(&self.offsets[places]) {
            *size = [Term(&self.arrived[offset as usize..]).tag(), 0];
        }
        self.block.origins.iter().for_each(|&origin| sizes[origin as usize][1] += 1);
        sizes.sort_unstable_by_key(|size| size[0]);
        let classes =
            sizes.chunk_by(|a, b| a[0] & !ASKS == b[0] & !ASKS).filter(|class| class[class.len() - 1][0] & ASKS != 0);
        Ok(classes.map(|class| class.iter().map(|size| u64::from(size[1])).sum()).max().unwrap_or(0))
    }
}

/// A counting sort, into buckets of a few dozen terms. Each has `tail_bytes` after its key.
#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn sort(work: &mut Work, count: usize, tail_bytes: usize) -> Result<()> {
    let buckets = 1 << width_of(count as u64 / 32);
    work.bucket_ends.clear();
    work.bucket_ends.resize(buckets, 0)?;
    let (arrived, ends, offsets) = (&work.arrived[..], &mut work.bucket_ends[..], &mut work.offsets[..]);
    let terms = || {
        (0..count).scan(0, |next, _| {
            let (offset, term) = (*next, Term(&arrived[*next..]));
            *next += term.length(work.words) + tail_bytes;
            Some(((term.tag() as usize >> 1) & (buckets - 1), offset))
        })
    };
    terms().for_each(|(bucket, _)| ends[bucket] += 1);
    ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
    for (bucket, offset) in terms() {
        offsets[ends[bucket] as usize] = offset as u64;
        ends[bucket] += 1;
    }
    Ok(())
}

/// Records a block, and writes a report for each of its visits.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn report<'a>(
    block: &Block,
    arrived: &[u8],
    offsets: &[u64],
    forest: &mut Forest,
    sink: &mut Sink<'a>,
    words: usize,
) -> Result<()> {
    if block.pairs.is_empty() {
        return Ok(());
    }
    let (visits, keys, cells) = (&block.visits[..], &block.keys[..], &block.cells[..]);
    let key_of = |visit: usize| &keys[visits[visit] as usize * words..][..words];
    sink.record.push_block(visits.len(), &block.pairs, forest, key_of)?;
    let first = sink.record.visits() + sink.outcome.visits;
    for (visit, &term) in visits.iter().enumerate() {
        let (id, value) = (sink.ids.own(first + visit as u64), sink.threshold.rounded(cells[term as usize].value));
        let record = offsets.get(term as usize).map(|&offset| Term(&arrived[offset as usize..]));
        sink.reports.push_report(id, value, record, key_of(visit))?;
        if let Some(first_order) = block.first_orders.get(term as usize) {
            sink.reports.push_first_order(sink.threshold.rounded_first_order(first_order.value))?;
        }
    }
    Ok(())
}

/// Reports only the values, and so says nothing of a term that was 0 both before the stage and after.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn report_values<'a>(block: &Block, arrived: &[u8], offsets: &[u64], sink: &mut Sink<'a>, words: usize) -> Result<()> {
    sink.record.largest_block = sink.record.largest_block.max(block.visits.len() + block.pairs.len());
    for term in block.visits.iter().map(|&term| term as usize) {
        let value = sink.threshold.rounded(block.cells[term].value);
        let record = offsets.get(term).map(|&offset| Term(&arrived[offset as usize..]));
        if record.is_some() || value != 0.0 {
            sink.reports.push_report(0, value, record, &block.keys[term * words..][..words])?;
            sink.outcome.visits += 1;
        }
    }
    Ok(())
}

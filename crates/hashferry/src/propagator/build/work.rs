//! A rank's part in a stage: the classes that arrive here, sorted into blocks and taken through the gates.

use std::ops::Range;

use multiversion::multiversion;

use super::block::{Block, Gates};
use super::messages::{ASKS, Outbox, Term};
use super::rotations::Threshold;
use crate::propagator::Algebra;
use crate::propagator::data::bits::width_of;
use crate::propagator::data::forest::Forest;
use crate::propagator::record::{Ids, Record};
use crate::{Budget, Buffer, Result};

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
    pub record: &'a mut Record,
    pub outbox: &'a mut Outbox,
    pub ids: Ids,
    pub threshold: Threshold,
}

pub struct Work {
    words: usize,
    /// Terms, back to back.
    pub arrived: Buffer<u8>,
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

    /// Takes the `count` terms that arrived through the stage. It gives up once a class has over `limit` terms.
    pub fn run(
        &mut self,
        count: usize,
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        limit: u64,
        sink: &mut Sink<'_>,
    ) -> Result<Outcome> {
        sort(self, count)?;
        let aim = algebra.block_terms().max(1) as u64;
        let (mut outcome, mut bucket, mut start) = (Outcome::default(), 0, 0);
        let (mut taken, mut grown, mut halves) = (1, 4, Vec::new());
        while outcome.largest_class <= limit {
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
            if !self.block.run(&self.arrived, offsets, gates, algebra, (limit + 2 * aim) as usize)? {
                match self.halve(places) {
                    Some([first, second]) => halves.extend([second, first]),
                    None => outcome.largest_class = u64::MAX,
                }
                continue;
            }
            report(&self.block, &self.arrived, offsets, &mut self.forest, sink, outcome.visits, self.words)?;
            outcome.visits += self.block.visits.len() as u64;
            outcome.pairs += self.block.pairs.len() as u64;
            (taken, grown) = (taken + offsets.len() as u64, grown + self.block.cells.len() as u64);
            if 2 * self.block.cells.len() as u64 > limit {
                let largest = self.largest_class(places)?;
                outcome.largest_class = outcome.largest_class.max(largest * u64::from(2 * largest > limit));
            }
        }
        Ok(outcome)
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

/// A counting sort, into buckets of a few dozen terms.
#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn sort(work: &mut Work, count: usize) -> Result<()> {
    let buckets = 1 << width_of(count as u64 / 32);
    work.bucket_ends.clear();
    work.bucket_ends.resize(buckets, 0)?;
    work.offsets.set_len(count)?;
    let (arrived, ends, offsets) = (&work.arrived[..], &mut work.bucket_ends[..], &mut work.offsets[..]);
    let terms = || {
        (0..count).scan(0, |next, _| {
            let (offset, term) = (*next, Term(&arrived[*next..]));
            *next += term.length(work.words);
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

/// Records a block, and writes a report for each of its visits. The stage has `earlier_visits` on this rank so far.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn report<'a>(
    block: &Block,
    arrived: &[u8],
    offsets: &[u64],
    forest: &mut Forest,
    sink: &mut Sink<'a>,
    earlier_visits: u64,
    words: usize,
) -> Result<()> {
    if block.pairs.is_empty() {
        return Ok(());
    }
    let (visits, keys, cells) = (&block.visits[..], &block.keys[..], &block.cells[..]);
    let key_of = |visit: usize| &keys[visits[visit] as usize * words..][..words];
    sink.record.push_block(visits.len(), &block.pairs, forest, key_of)?;
    let first = sink.record.visits() + earlier_visits;
    for (visit, &term) in visits.iter().enumerate() {
        let (id, value) = (sink.ids.own(first + visit as u64), sink.threshold.rounded(cells[term as usize].value));
        let record = offsets.get(term as usize).map(|&offset| Term(&arrived[offset as usize..]));
        sink.outbox.push_report(id, value, record, key_of(visit))?;
    }
    Ok(())
}

/// Sets a flag for each tag whose class has a term that asks, and for a few others.
pub fn find_asking(tags: &[u32], budget: &Budget, flags: &mut Buffer<u8>) -> Result<()> {
    let askers = tags.iter().filter(|&&tag| tag & ASKS != 0).count();
    let mut classes = Buffer::<u64>::zeroed(budget, (askers / 2).max(512).next_power_of_two())?;
    let (classes, words) = (&mut classes[..], (askers / 2).max(512).next_power_of_two());
    let place = |tag: u32| ((tag as usize >> 7) & (words - 1), tag >> 1 & 63);
    for &tag in tags {
        classes[place(tag).0] |= u64::from(tag & ASKS) << place(tag).1;
    }
    flags.set_len(tags.len())?;
    flags.iter_mut().zip(tags).for_each(|(flag, &tag)| *flag = (classes[place(tag).0] >> place(tag).1 & 1) as u8);
    Ok(())
}

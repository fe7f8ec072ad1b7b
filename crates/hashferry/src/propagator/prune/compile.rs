//! Writes a stage's pieces into the plan, gives its inputs their slots, and lists where its outputs go.

use std::sync::Arc;

use multiversion::multiversion;

use super::arrange::Arranger;
use super::count::Counter;
use super::piece::{Piece, Pieces, Requests, User};
use super::segments::SegmentMap;
use crate::propagator::limits::{block_visits, fewer_if_wide};
use crate::propagator::plan::counts::DistinctAngles;
use crate::propagator::plan::masks::{Groups, Lookups, Planes};
use crate::propagator::plan::turns::{Course, TurnCache, Turns};
use crate::propagator::plan::{Plan, Segment, outputs_past, starts};
use crate::propagator::record::Ids;
use crate::propagator::window::Window;
use crate::propagator::{Algebra, Circuit};
use crate::{Budget, Buffer, Result};

/// The stage that is compiled, and where the results go.
pub struct Target<'a> {
    pub stage: usize,
    /// The stage that stands for the value.
    pub last: usize,
    pub circuit: &'a Circuit,
    pub window: &'a Window,
    pub ids: Ids,
    pub plan: &'a mut Plan,
    pub inputs: &'a mut u64,
    pub requests: &'a mut Requests,
    pub algebra: &'a mut dyn Algebra,
}

pub struct Compiler {
    words: usize,
    /// For each output that a stage needs, in the order of segments: a hash that its rank owns, and its slot there.
    pub hashes: Buffer<u32>,
    pub slots: Buffer<u32>,
    segment_of: SegmentMap,
    arranger: Arranger,
    groups: Groups,
    shifts: Planes,
    valued_keys: Buffer<u64>,
    /// Once the circuit has been read: its angles, if the plan has counts.
    distinct: Option<Option<DistinctAngles>>,
    counter: Counter,
    cache: TurnCache,
}

impl Compiler {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            words,
            hashes: Buffer::new(budget),
            slots: Buffer::new(budget),
            segment_of: SegmentMap::new(budget),
            arranger: Arranger::new(budget, words),
            groups: Groups::new(budget, words),
            shifts: Planes::new(budget, words),
            valued_keys: Buffer::new(budget),
            distinct: None,
            counter: Counter::new(budget),
            cache: TurnCache::new(budget),
        }
    }

    /// Returns the place among the stage's outputs of the first that a stage needs.
    pub fn compile(&mut self, pieces: &Pieces, target: &mut Target<'_>) -> Result<usize> {
        let segments = self.segment_of.find(pieces)?;
        let valued = outputs_past(&segments, target.last - 1);
        self.hashes.set_len(outputs_past(&segments, 0) - valued)?;
        self.slots.set_len(self.hashes.len())?;
        if segments.is_empty() {
            return Ok(0);
        }
        if self.distinct.is_none() {
            self.distinct = Some(DistinctAngles::of(target.circuit)?);
        }
        // No path has a gate without pairs.
        let gates = pieces.iter().flat_map(|piece| piece.pairs).fold(0, |gates, pair| gates | 1 << pair.gate);
        self.shifts.set_shifts(target.window, gates)?;
        target.plan.push_segments(&segments)?;
        write_blocks(self, pieces, &segments, target)?;
        find_worths(&mut self.valued_keys, self.words, target.algebra, &mut target.plan.worths)?;
        target.plan.push_table(|bytes| match &self.distinct {
            Some(Some(distinct)) => self.counter.pack(distinct, bytes),
            _ => self.shifts.pack(bytes),
        })?;
        Ok(valued)
    }

    pub fn release_scratch(&mut self, budget: &Budget) {
        (self.arranger, self.groups) = (Arranger::new(budget, self.words), Groups::new(budget, self.words));
        self.counter = Counter::new(budget);
        self.valued_keys.release();
    }
}

fn find_worths(
    keys: &mut Buffer<u64>,
    words: usize,
    algebra: &mut dyn Algebra,
    worths: &mut Buffer<f64>,
) -> Result<()> {
    if !keys.is_empty() {
        algebra.worth(keys, worths.extend_by(keys.len() / words)?)?;
        keys.clear();
    }
    Ok(())
}

/// The pieces of each block.
fn batches(pieces: &Pieces, words: usize) -> impl Iterator<Item = Vec<Piece<'_>>> {
    let (mut pieces, most_visits) = (pieces.iter().peekable(), block_visits(words));
    std::iter::from_fn(move || {
        let mut batch = vec![pieces.next()?];
        let mut visits = batch[0].visits.len();
        while let Some(piece) = pieces.next_if(|piece| visits + piece.visits.len() <= most_visits) {
            visits += piece.visits.len();
            batch.push(piece);
        }
        Some(batch)
    })
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_blocks<'a>(
    compiler: &mut Compiler,
    pieces: &Pieces,
    segments: &[Segment],
    target: &mut Target<'a>,
) -> Result<()> {
    let Compiler { words, hashes, slots, segment_of, arranger, groups, valued_keys, counter, cache, .. } = compiler;
    let Target { stage, last, circuit, window, ids, .. } = *target;
    let plan = &mut *target.plan;
    let (mut turns, mut lookups) = (Vec::new(), None);
    if let Some(Some(distinct)) = &compiler.distinct {
        cache.make_room(circuit, last - stage, 16 * pieces.size)?;
        let own = Arc::new(Turns::new(window.angles.clone(), window.tests.clone(), &[]));
        let course = Course { circuit, stages: &plan.stages, last, points: &[] };
        let counts = |turns: &Turns, entries: &mut [u64]| {
            entries.iter_mut().zip(&turns.window.angles).for_each(|(entry, &angle)| *entry = distinct.counts(angle));
        };
        turns.extend(window.angles.iter().map(|&angle| distinct.find(angle)));
        lookups = Some(Lookups::new(course, cache, &compiler.shifts, (stage, own), counts));
    }
    let (mut next_places, first_sent) = (starts(segments), outputs_past(segments, last - 1));
    for batch in batches(pieces, *words) {
        arranger.arrange(&batch, segment_of, segments.len(), stage)?;
        let block = &mut arranger.block;
        for part in block.parts() {
            let visits = &arranger.visits[part.visits];
            for (visit, slot) in visits[..part.fed].iter().zip(*target.inputs..) {
                match stage {
                    0 => plan.seeds.push(f64::from_bits(visit.earlier))?,
                    _ => target.requests.push(visit.earlier, User::new(stage, ids.own(slot)))?,
                }
            }
            *target.inputs += part.fed as u64;
            if (1..last).contains(&(segments[part.segment].stage as usize)) {
                let first = next_places[part.segment] - first_sent;
                for ((visit, hash), slot) in visits.iter().zip(&mut hashes[first..]).zip(&mut slots[first..]) {
                    let owner = ids.split(visit.user.input_id());
                    (*hash, *slot) = (owner.0, owner.1 as u32);
                }
                next_places[part.segment] += visits.len();
            }
        }
        let valued = block.waiting_past(segments, last - 1).visits;
        if valued > 0 || lookups.is_some() {
            groups.load(block, &arranger.keys)?;
        }
        for visit in 0..valued {
            groups.copy_key(visit, window, valued_keys.extend_by(*words)?);
            if valued_keys.len() >= fewer_if_wide(target.algebra.block_terms(), *words) * *words {
                find_worths(valued_keys, *words, target.algebra, &mut plan.worths)?;
            }
        }
        if let Some(lookups) = &mut lookups {
            counter.count(block, groups, lookups, segments, stage)?;
            counter.rewrite(block, &turns)?;
            arranger.keys.clear();
        }
        block.pack(&arranger.keys, &mut plan.bytes)?;
    }
    Ok(())
}

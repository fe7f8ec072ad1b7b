//! Writes a stage's drafts into the plan, gives its inputs their slots, and lists where its outputs go.

use std::sync::Arc;

use hashferry_core::{Budget, Buffer, Result};
use multiversion::multiversion;
use zerocopy::IntoBytes;

use super::arrange::Arranger;
use super::count::Counter;
use super::exchange::Exits;
use super::piece::Draft;
use super::requests::{Requests, User};
use super::segments::SegmentMap;
use crate::limits::fewer_if_wide;
use crate::plan::counts::DistinctAngles;
use crate::plan::masks::{Groups, Lookups, Planes};
use crate::plan::turns::{Course, TurnCache, Turns};
use crate::plan::{Plan, Segment, outputs_past, starts};
use crate::record::Ids;
use crate::window::Window;
use crate::{Algebra, Circuit};

/// The stage that is compiled, and where the results go.
pub struct Target<'a> {
    pub stage: usize,
    /// The stage that stands for the value.
    pub last: usize,
    pub circuit: &'a Circuit,
    pub window: &'a Window,
    pub ids: Ids,
    /// A block with more visits frees each array as soon as it is used up.
    pub large_visits: usize,
    pub plan: &'a mut Plan,
    pub inputs: &'a mut u64,
    pub requests: &'a mut Requests,
    pub algebra: &'a mut dyn Algebra,
}

/// Fills a draft with the stage's next block. It leaves it empty at the end.
pub type Source<'a> = &'a mut dyn FnMut(&mut Draft, &mut Requests) -> Result<()>;

pub struct Compiler {
    /// In the order of segments.
    pub exits: Exits,
    pub draft: Draft,
    pub segment_of: SegmentMap,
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
            exits: Exits::new(budget),
            draft: Draft::new(budget, words),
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

    /// `segments` are those that `segment_of` has found. They may count visits that turn out to be handed on.
    ///
    /// Returns the place among the stage's outputs of the first that a stage needs.
    pub fn compile(
        &mut self,
        mut segments: Vec<Segment>,
        source: Source<'_>,
        target: &mut Target<'_>,
    ) -> Result<usize> {
        self.exits.set_len(0)?;
        self.draft.clear();
        source(&mut self.draft, target.requests)?;
        if self.draft.visits.is_empty() {
            return Ok(0);
        }
        if self.distinct.is_none() {
            self.distinct = Some(DistinctAngles::of(target.circuit)?);
        }
        let (header, most_valued) = (target.plan.bytes.len(), outputs_past(&segments, target.last - 1));
        self.exits.set_len(outputs_past(&segments, 0) - most_valued)?;
        target.plan.push_segments(&segments)?;
        let (ends, gates) = write_blocks(self, source, &segments, target)?;
        find_worths(&mut self.valued_keys, self.draft.words, target.algebra, &mut target.plan.worths)?;
        target.plan.push_table(|bytes| match &self.distinct {
            Some(Some(distinct)) => self.counter.pack(distinct, bytes),
            // No path has a gate without pairs.
            _ => self.shifts.set_shifts(target.window, gates).and_then(|()| self.shifts.pack(bytes)),
        })?;

        let mut sent = 0;
        for ((start, end), segment) in starts(&segments).into_iter().zip(ends).zip(&mut segments) {
            segment.visits = (end - start) as u32;
            if (1..target.last).contains(&(segment.stage as usize)) {
                self.exits.ranks.copy_within(start - most_valued..end - most_valued, sent);
                self.exits.slots.copy_within(start - most_valued..end - most_valued, sent);
                sent += end - start;
            }
        }
        self.exits.set_len(sent)?;
        target.plan.bytes[header + size_of::<u32>()..][..size_of_val(&*segments)].copy_from_slice(segments.as_bytes());
        Ok(outputs_past(&segments, target.last - 1))
    }

    pub fn release_scratch(&mut self, budget: &Budget) {
        let words = self.draft.words;
        (self.arranger, self.groups) = (Arranger::new(budget, words), Groups::new(budget, words));
        (self.draft, self.counter) = (Draft::new(budget, words), Counter::new(budget));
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

/// Starts with the draft that is filled. Returns where each segment's outputs end, and the gates that have pairs.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_blocks<'a, 'b>(
    compiler: &mut Compiler,
    source: Source<'b>,
    segments: &[Segment],
    target: &mut Target<'a>,
) -> Result<(Vec<usize>, u64)> {
    let Compiler {
        exits: Exits { ranks, slots },
        draft,
        segment_of,
        arranger,
        groups,
        valued_keys,
        counter,
        cache,
        ..
    } = compiler;
    let Target { stage, last, circuit, window, ids, .. } = *target;
    let (plan, words) = (&mut *target.plan, draft.words);
    let (mut turns, mut lookups, mut gates) = (Vec::new(), None, 0);
    if let Some(Some(distinct)) = &compiler.distinct {
        compiler.shifts.set_shifts(window, u64::MAX)?;
        cache.expect_waits(stage, segments);
        cache.make_room(circuit, last - stage, 32 * outputs_past(segments, 0) as u64)?;
        let own = Arc::new(Turns::new(window.angles.clone(), window.tests.clone(), &[]));
        let course = Course { circuit, stages: &plan.stages, last, points: &[] };
        let counts = |turns: &Turns, entries: &mut [u64]| {
            entries.iter_mut().zip(&turns.window.angles).for_each(|(entry, &angle)| *entry = distinct.counts(angle));
        };
        turns.extend(window.angles.iter().map(|&angle| distinct.find(angle)));
        lookups = Some(Lookups::new(course, cache, &compiler.shifts, (stage, own), counts));
    }
    let (mut next_places, first_sent) = (starts(segments), outputs_past(segments, last - 1));
    while !draft.visits.is_empty() {
        arranger.sort(draft, segment_of, segments.len(), stage)?;
        let (visits, is_large) = (&draft.visits[..], draft.visits.len() > target.large_visits);
        if is_large {
            draft.pairs.release();
        }
        for part in arranger.block.parts() {
            let (order, first) = (&arranger.order[part.visits], *target.inputs);
            let earlier = order[..part.fed].iter().map(|&visit| visits[visit as usize].earlier);
            match stage {
                0 => earlier.map(f64::from_bits).try_for_each(|seed| plan.seeds.push(seed))?,
                _ => target.requests.extend(
                    earlier.enumerate().map(|(place, earlier)| (earlier, User::new(stage, first + place as u64, ids))),
                )?,
            }
            *target.inputs += part.fed as u64;
            let first = next_places[part.segment];
            next_places[part.segment] += order.len();
            if segments[part.segment].stage as usize == last {
                for &visit in order {
                    draft.copy_key(visit, window, valued_keys.extend_by(words)?);
                    if valued_keys.len() >= fewer_if_wide(target.algebra.block_terms(), words) * words {
                        find_worths(valued_keys, words, target.algebra, &mut plan.worths)?;
                    }
                }
            } else if segments[part.segment].stage != 0 {
                let outputs = ranks[first - first_sent..].iter_mut().zip(&mut slots[first - first_sent..]);
                for (&visit, (rank, slot)) in order.iter().zip(outputs) {
                    (*rank, *slot) = visits[visit as usize].user.input(ids);
                }
            }
        }
        gates = arranger.block.runs().fold(gates, |gates, (gate, _)| gates | 1 << gate);
        if let Some(lookups) = &mut lookups {
            arranger.find_groups(draft, groups)?;
            if is_large {
                draft.visits.release();
            }
            counter.count((&mut arranger.block, groups), lookups, (segments, stage), &turns)?;
        } else {
            arranger.find_tree(draft, window)?;
        }
        arranger.block.pack(&arranger.keys, &mut plan.bytes)?;
        if is_large {
            arranger.block.release();
            counter.release();
        }
        draft.clear();
        source(draft, target.requests)?;
    }
    Ok((next_places, gates))
}

//! Writes the groups that a rank is to replay into its plan, a block at a time.

use std::sync::Arc;

use hashferry_core::{Budget, Buffer, Result};
use multiversion::multiversion;

use super::arrange::Arranger;
use super::count::Counter;
use super::draft::Draft;
use super::ends::{Ends, find_worths};
use super::exchange::Exits;
use super::parcel::{self, Context};
use super::requests::Requests;
use crate::limits::STRING_BYTES;
use crate::plan::counts::DistinctAngles;
use crate::plan::masks::{Groups, Lookups, Planes};
use crate::plan::turns::{Course, TurnCache, Turns};
use crate::plan::{Outputs, Plan};
use crate::window::Window;
use crate::{Algebra, Circuit};

/// The stage that is compiled, and where the results go.
pub struct Target<'a> {
    pub context: Context,
    pub circuit: &'a Circuit,
    pub window: &'a Window,
    /// The most in a block of several groups.
    pub block_visits: usize,
    /// A block with more visits frees each array as soon as it is used up.
    pub large_visits: usize,
    pub plan: &'a mut Plan,
    pub inputs: &'a mut u64,
    pub requests: &'a mut Requests,
    pub algebra: &'a mut dyn Algebra,
}

pub struct Compiler {
    /// In the order of the blocks.
    pub exits: Exits,
    /// Those of the stage's blocks so far, if it has any.
    outputs: Option<Outputs>,
    /// The gates that have pairs in them.
    gates: u64,
    draft: Draft,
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
            outputs: None,
            gates: 0,
            draft: Draft::new(budget, words),
            arranger: Arranger::new(budget, words),
            groups: Groups::new(budget, words),
            shifts: Planes::new(budget, words),
            valued_keys: Buffer::new(budget),
            distinct: None,
            counter: Counter::new(budget),
            cache: TurnCache::new(budget),
        }
    }

    pub fn start_stage(&mut self) -> Result<()> {
        (self.outputs, self.gates) = (None, 0);
        self.exits.set_len(0)
    }

    /// Makes blocks of the parcels of one pass.
    pub fn add(&mut self, parcels: &mut Buffer<u8>, target: &mut Target<'_>) -> Result<()> {
        if parcels.is_empty() {
            return Ok(());
        }
        if self.distinct.is_none() {
            self.distinct = Some(DistinctAngles::of(target.circuit)?);
        }
        write_blocks(self, parcels, target)
    }

    pub fn end_stage(&mut self, target: &mut Target<'_>) -> Result<Outputs> {
        let Some(outputs) = self.outputs else { return Ok(Outputs::default()) };
        self.cache.expect_waits(target.context.stage, outputs);
        find_worths(&mut self.valued_keys, self.draft.words, target.algebra, &mut target.plan.worths)?;
        let bytes = target.plan.table();
        match &self.distinct {
            Some(Some(distinct)) => self.counter.pack(distinct, bytes),
            // No path has a gate without pairs.
            _ => self.shifts.set_shifts(target.window, self.gates).and_then(|()| self.shifts.pack(bytes)),
        }?;
        Ok(outputs)
    }

    pub fn release_scratch(&mut self, budget: &Budget) {
        let words = self.draft.words;
        (self.arranger, self.groups) = (Arranger::new(budget, words), Groups::new(budget, words));
        (self.draft, self.counter) = (Draft::new(budget, words), Counter::new(budget));
        self.valued_keys.release();
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_blocks<'a>(compiler: &mut Compiler, parcels: &mut Buffer<u8>, target: &mut Target<'a>) -> Result<()> {
    let Compiler { exits, outputs, gates, draft, arranger, groups, valued_keys, counter, cache, .. } = compiler;
    let Target { context: context @ Context { stage, last, .. }, circuit, window, block_visits, large_visits, .. } =
        *target;
    let Target { plan: Plan { stages, blocks, worths, seeds, .. }, inputs, requests, algebra, .. } = target;
    let outputs = outputs.get_or_insert_default();
    let mut ends =
        Ends { context, window, inputs, requests, seeds, outputs, exits, valued_keys, algebra: *algebra, worths };
    let (mut turns, mut lookups) = (Vec::new(), None);
    if let Some(Some(distinct)) = &compiler.distinct {
        compiler.shifts.set_shifts(window, u64::MAX)?;
        cache.make_room(circuit, last - stage, 4 * parcels.len() as u64)?;
        let own = Arc::new(Turns::new(window.angles.clone(), window.tests.clone(), &[]));
        let course = Course { circuit, stages, last, points: &[] };
        let counts = |turns: &Turns, entries: &mut [u64]| {
            entries.iter_mut().zip(&turns.window.angles).for_each(|(entry, &angle)| *entry = distinct.counts(angle));
        };
        turns.extend(window.angles.iter().map(|&angle| distinct.find(angle)));
        lookups = Some(Lookups::new(course, cache, &compiler.shifts, (stage, own), counts));
    }
    let mut taken = 0;
    while taken < parcels.len() {
        draft.clear();
        taken += parcel::unpack(&parcels[taken..], context, block_visits, draft)?;
        let is_large = draft.visits.len() > large_visits;
        if is_large && taken == parcels.len() {
            parcels.release();
        }
        arranger.sort(draft, context)?;
        if is_large {
            draft.pairs.release();
        }
        ends.connect(draft, arranger)?;
        *gates = arranger.block.runs().fold(*gates, |gates, (gate, _)| gates | 1 << gate);
        if let Some(lookups) = &mut lookups {
            arranger.find_groups(draft, groups)?;
            if is_large {
                draft.visits.release();
            }
            counter.count((&mut arranger.block, groups), lookups, stage, &turns)?;
        } else {
            arranger.find_tree(draft, window)?;
        }
        arranger.block.pack(&arranger.keys, blocks.open())?;
        blocks.seal_from(STRING_BYTES)?;
        if is_large {
            arranger.block.release();
            counter.release();
        }
    }
    Ok(())
}

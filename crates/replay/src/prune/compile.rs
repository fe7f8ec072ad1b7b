//! Writes the groups that a rank is to replay into its plan, a block at a time.

use std::sync::Arc;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::ways::Fork;
use multiversion::multiversion;

use super::arrange::Arranger;
use super::called::Leveller;
use super::count::Counter;
use super::draft::Draft;
use super::ends::{Ends, find_worths};
use super::exchange::Exits;
use super::moving::Parcels;
use super::parcel::{self, Context};
use super::rates::{RateAdder, shares};
use super::requests::Requests;
use super::rules::Rules;
use crate::limits::{MOST_KINDS_OF_RATES, STRING_BYTES};
use crate::plan::counts::DistinctAngles;
use crate::plan::groups::Groups;
use crate::plan::masks::{Lookups, Planes};
use crate::plan::rates::{Kind, stored_kinds};
use crate::plan::turns::{Course, TurnCache, Turns, Wanted};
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
    pub rules: Rules<'a>,
}

pub struct Compiler {
    /// In the order of the blocks.
    pub exits: Exits,
    /// Those of the stage's blocks so far, if it has any.
    outputs: Option<Outputs>,
    /// The gates of their pairs and their paths.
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
    /// The kinds of rates whose sums the plan stores, and the stages' channels for those.
    kinds: Vec<Kind>,
    channels: Vec<TurnCache>,
    adder: RateAdder,
    leveller: Leveller,
}

impl Compiler {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            exits: Exits::new(budget),
            outputs: None,
            gates: 0,
            draft: Draft::new(budget, words),
            arranger: Arranger::new(budget),
            groups: Groups::new(budget, words),
            shifts: Planes::new(budget, words),
            valued_keys: Buffer::new(budget),
            distinct: None,
            counter: Counter::new(budget),
            cache: TurnCache::new(budget),
            kinds: Vec::new(),
            channels: Vec::from_iter((0..MOST_KINDS_OF_RATES).map(|_| TurnCache::new(budget))),
            adder: RateAdder::new(budget),
            leveller: Leveller::new(budget),
        }
    }

    /// Whether a replay finds the masks of the stages that outputs wait through. Call it once a stage has started.
    pub fn has_masks(&self, context: Context) -> bool {
        matches!(self.distinct, Some(None)) && !context.is_called
    }

    pub fn start_stage(&mut self, circuit: &Circuit, context: Context) -> Result<()> {
        if self.distinct.is_none() {
            self.distinct = Some(DistinctAngles::of(circuit)?.filter(|_| !context.is_called));
            self.kinds = stored_kinds(circuit)?;
            self.cache.wanted = if self.kinds.is_empty() { Wanted::All } else { Wanted::Rotations };
            self.channels.iter_mut().for_each(|cache| cache.wanted = Wanted::Channels);
        }
        (self.outputs, self.gates) = (None, 0);
        self.exits.set_len(0)
    }

    /// Makes blocks of the parcels of one pass.
    pub fn add(&mut self, parcels: &mut Parcels, target: &mut Target<'_>) -> Result<()> {
        if parcels.bytes.is_empty() && parcels.drafts.in_use().is_empty() {
            return Ok(());
        }
        write_blocks(self, parcels, target)
    }

    pub fn end_stage(&mut self, target: &mut Target<'_>) -> Result<Outputs> {
        let Some(outputs) = self.outputs else { return Ok(Outputs::default()) };
        self.channels
            .iter_mut()
            .chain([&mut self.cache])
            .for_each(|cache| cache.expect_waits(target.context.stage, outputs));
        if let Rules::OfAlgebra(algebra) = &mut target.rules {
            find_worths(&mut self.valued_keys, self.draft.words, *algebra, &mut target.plan.worths)?;
        }
        let bytes = target.plan.table();
        match &self.distinct {
            Some(Some(distinct)) => self.counter.pack(distinct, bytes),
            _ => self.shifts.set_shifts(target.window, self.gates).and_then(|()| self.shifts.pack(bytes)),
        }?;
        Ok(outputs)
    }

    pub fn release_scratch(&mut self, budget: &Budget) {
        self.draft.release();
        self.arranger.release();
        self.counter.release_all(budget);
        (self.groups, self.adder) = (Groups::new(budget, self.draft.words), RateAdder::new(budget));
        self.valued_keys.release();
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_blocks<'a>(compiler: &mut Compiler, parcels: &mut Parcels, target: &mut Target<'a>) -> Result<()> {
    let Compiler { exits, outputs, gates, draft, arranger, groups, valued_keys, counter, cache, adder, .. } = compiler;
    let Target { context: context @ Context { stage, last, .. }, circuit, window, block_visits, large_visits, .. } =
        *target;
    let Target { plan: Plan { stages, blocks, worths, seeds, .. }, inputs, requests, rules, .. } = target;
    let (algebra, mut called): (Option<&mut dyn Algebra>, _) = match rules {
        Rules::OfAlgebra(algebra) => (Some(*algebra), None),
        Rules::Rotations => (None, None),
        Rules::Called(called) => (None, Some(called)),
    };
    let outputs = outputs.get_or_insert_default();
    let draft_bytes = if parcels.bytes.is_empty() { parcels.draft_bytes } else { 4 * parcels.bytes.len() as u64 };
    let (mut drafts, parcels) = (parcels.drafts.in_use().iter_mut(), &mut parcels.bytes);
    let mut ends = Ends { context, window, inputs, requests, seeds, outputs, exits, valued_keys, algebra, worths };
    let (mut turns, mut lookups) = (Vec::new(), None);
    let (course, mut of_rates) = (Course { circuit, stages, last, points: &[] }, Vec::new());
    let own_turns = |cache: &mut TurnCache| -> Result<_> {
        cache.make_room(circuit, last - stage, draft_bytes)?;
        Ok(Arc::new(cache.wanted.of(window.angles.clone(), window.tests.clone(), &[])))
    };
    if matches!(compiler.distinct, Some(Some(_))) || !compiler.kinds.is_empty() {
        compiler.shifts.set_shifts(window, u64::MAX)?;
    }
    for (&kind, cache) in compiler.kinds.iter().zip(&mut compiler.channels) {
        let own = own_turns(cache)?;
        of_rates.push((kind, Lookups::new(course, cache, &compiler.shifts, (stage, own), shares(kind))));
    }
    if let Some(Some(distinct)) = &compiler.distinct {
        let own = own_turns(cache)?;
        let counts = |turns: &Turns, entries: &mut [u64]| {
            entries.iter_mut().zip(&turns.window.angles).for_each(|(entry, &angle)| *entry = distinct.counts(angle));
        };
        turns.extend(window.angles.iter().map(|&angle| distinct.find(angle)));
        lookups = Some(Lookups::new(course, cache, &compiler.shifts, (stage, own), counts));
    }
    let mut taken = 0;
    loop {
        let draft = match drafts.next() {
            Some(unpacked) => unpacked,
            None if taken < parcels.len() => {
                draft.clear();
                taken += parcel::unpack(&parcels[taken..], context, block_visits, draft)?;
                &mut *draft
            }
            None => break,
        };
        let is_large = Fork::LargeBlock.take(draft.users.len() > large_visits);
        if is_large && taken == parcels.len() {
            parcels.release();
        }
        arranger.sort(draft, context)?;
        if is_large {
            draft.pairs.release();
        }
        arranger.find_groups(draft, groups)?;
        ends.connect(draft, groups, arranger)?;
        if let Some(called) = &mut called {
            compiler.leveller.pack((draft, groups, arranger), window, called, blocks.open())?;
            blocks.seal_from(STRING_BYTES)?;
            continue;
        }
        if is_large {
            draft.earlier.release();
            draft.users.release();
            draft.groups.release();
        }
        *gates = arranger.block.runs().fold(*gates, |gates, (gate, _)| gates | 1 << gate);
        if lookups.is_some() || !of_rates.is_empty() {
            groups.take_keys(&arranger.block, &arranger.keys)?;
        }
        adder.bytes.clear();
        for own in &mut of_rates {
            adder.add((&arranger.block, groups), own, stage, |gate| turns.get(gate).is_some_and(|turn| turn.1))?;
        }
        if let Some(lookups) = &mut lookups {
            arranger.keys.clear();
            counter.count((&mut arranger.block, groups), lookups, stage, &turns)?;
        } else {
            *gates |= groups.store(&mut arranger.block, &mut arranger.keys)?;
        }
        arranger.block.pack(&arranger.keys, &adder.bytes, blocks.open())?;
        blocks.seal_from(STRING_BYTES)?;
        if is_large {
            arranger.block.release();
            counter.release();
        }
    }
    Ok(())
}

//! Turns a solver's layers into the record that the pruning reads, a stage at a time.

use hashferry_circuit::limits::STAGE_GATES;
use hashferry_circuit::window::Window;
use hashferry_core::engine::{bounds, require};
use hashferry_core::{Buffer, Combine, Result, Save, World};
use hashferry_packed::forest::Forest;
use hashferry_packed::ways::Fork;
use hashferry_replay::Prune;
use hashferry_replay::limits::TAG_BITS;
use hashferry_replay::record::Record;

use super::blocks::Blocks;
use super::cut::{Candidates, Cutter, UNPAIRED, first_gates};
use super::latest::{Latest, SlotKeys};
use super::limits::{SAMPLE_STRIDE, passes};
use super::mistake::Mistake;
use super::piles::Piles;
use super::visits::{Outgoing, ReadEnds, Visits};

pub const LATEST: &str = "latest visits";

pub struct Filing {
    pub record: Record,
    pub latest: Latest,
}

/// The gates that come next.
pub struct Unfiled<'a> {
    /// Up to 64 of them.
    pub window: &'a Window,
    pub ends: ReadEnds<'a>,
    /// Whether they are a solver's own arithmetic, and so have tags and no tests.
    pub is_called: bool,
    /// Which of the solver's layers each is, for messages.
    pub layer_of: &'a dyn Fn(usize) -> u64,
}

/// What a stage has taken.
pub struct Filed {
    pub gates: usize,
    /// Over all ranks.
    pub pairs: u64,
}

impl Filing {
    pub fn new(world: &World) -> Self {
        Self { record: Record::new(world), latest: Latest::new(world.budget()) }
    }

    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        if !world.saved().has(LATEST)? {
            return Ok(None);
        }
        Ok(Some(Self { record: Record::restore(world)?, latest: Latest(world.restore(LATEST)?) }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.record.save(save.rewrite(LATEST, &self.latest.0));
    }

    /// Those that are filed.
    pub fn gates(&self) -> usize {
        self.record.last().end_gate as usize
    }

    /// Files stage 0. `seed` gives each of this rank's so many: its slot, and the number that the plan is to have for it.
    pub fn seed(
        &mut self,
        world: &World,
        keys: SlotKeys<'_>,
        count: usize,
        seed: impl Fn(usize) -> (u32, f64),
    ) -> Result<()> {
        self.latest.extend_to(keys)?;
        let (mut blocks, mut forest) = (Blocks::new(world, &mut self.record, false), Forest::new(world.budget()));
        let of_visit = |visit| (keys.of(seed(visit).0), seed(visit).1);
        blocks.push_seeds(count, of_visit, &mut forest, |visit, id| self.latest.set(seed(visit).0, keys, id))?;
        blocks.end(0..0, true)
    }

    /// Files as many of the gates as make a stage. All ranks must call it.
    pub fn file_stage(&mut self, world: &mut World, unfiled: Unfiled<'_>, keys: SlotKeys<'_>) -> Result<Filed> {
        let (Unfiled { window, ends, is_called, layer_of }, budget) = (unfiled, &world.budget().clone());
        let (first, stage) = (self.gates(), self.record.stages.len());
        self.latest.extend_to(keys)?;
        let (pairs, sample) = survey(world, Unfiled { window, ends: &mut *ends, is_called, layer_of }, keys)?;
        let pairing = pairs.iter().rfold(0, |mask, &count| mask << 1 | u64::from(count > 0));
        let mut blocks = Blocks::new(world, &mut self.record, is_called);
        if pairing == 0 {
            return blocks.end(first..first + window.len(), false).map(|()| Filed { gates: window.len(), pairs: 0 });
        }
        let (mut cutter, candidates) =
            (Cutter::new(budget, keys.words)?, Candidates { window, pairing, have_tests: !is_called, stage });
        let (gates, all_visits) = cutter.cut(world, &candidates, (&sample, keys))?;
        let passes = passes(all_visits / u64::from(world.size()), keys.words);
        Fork::FilingInPasses.take(passes > 1);
        let explain = |mistake: Mistake| mistake.explain(layer_of, gates);
        let mut visits = Visits::read(world, ends, [gates, keys.slots()], is_called)?.map_err(explain)?;
        visits.classify((&mut cutter, keys), passes, !is_called)?.map_err(explain)?;
        drop((cutter, sample));

        let (mut outgoing, mut piles, mut forest) =
            (Outgoing::new(budget), Piles::new(budget, keys.words), Forest::new(budget));
        let (mut ids, mut answers, mask) = (Buffer::new(budget), Buffer::new(budget), first_gates(gates));
        for pass in 0..passes as usize {
            piles.clear();
            let records = visits.pack(pass, (&self.latest, keys), &mut outgoing)?;
            let route = world.open_round(records, Combine::No, |new| {
                new.iter().try_for_each(|visit| piles.take(visit, mask, is_called))
            })?;
            piles.record(window, (&mut blocks, &mut forest), &mut ids)?.map_err(explain)?;
            world.backward(&route, 1, &ids, &mut answers)?;
            visits.slots_of(pass).iter().zip(answers.iter()).for_each(|(&slot, &id)| self.latest.set(slot, keys, id));
        }
        blocks
            .end(first..first + gates, pairing & mask != 0)
            .map(|()| Filed { gates, pairs: pairs[..gates].iter().sum() })
    }

    /// Ends the record, given the slots whose values are wanted. All ranks must call it.
    pub fn into_pruning(mut self, world: &mut World, keys: SlotKeys<'_>, outputs: &[u32]) -> Result<Prune> {
        self.latest.extend_to(keys)?;
        let mut visits = Buffer::zeroed(world.budget(), outputs.len())?;
        for (visit, &slot) in visits.iter_mut().zip(outputs) {
            *visit = self.latest.get(slot, keys)?;
        }
        let (Self { record, latest }, mut terms) = (self, [keys.slots() as u64]);
        drop(latest);
        world.release_scratch();
        world.all_reduce(&mut terms, u64::wrapping_add)?;
        Prune::start_at_ports(world, record, visits.iter().copied(), keys.words, terms[0])
    }
}

/// Refuses a list with a slot that has no key, or with one slot twice. `name` is such as "an input".
pub fn check_slots(world: &World, slots: &[u32], keys: SlotKeys<'_>, name: &str) -> Result<()> {
    keys.check_cover(slots_needed(slots))?;
    let mut bits = Buffer::<u64>::zeroed(world.budget(), keys.slots().div_ceil(64))?;
    for &slot in slots {
        let (word, bit) = (&mut bits[slot as usize / 64], 1 << (slot % 64));
        require!(std::mem::replace(word, *word | bit) & bit == 0, "slot {slot} is {name} twice");
    }
    Ok(())
}

fn slots_needed(slots: &[u32]) -> usize {
    if slots.is_empty() { 0 } else { bounds(slots).1 as usize + 1 }
}

/// Checks the gates' ends. Returns the pairs of each on all ranks, and the first gate of each sampled slot.
fn survey(world: &mut World, unfiled: Unfiled<'_>, keys: SlotKeys<'_>) -> Result<([u64; STAGE_GATES], Buffer<u8>)> {
    let (Unfiled { window, ends, is_called, layer_of }, mut sample) = (unfiled, Buffer::new(world.budget()));
    sample.resize(keys.slots().div_ceil(SAMPLE_STRIDE), UNPAIRED)?;
    // For each gate, its first terms and its second ones.
    let (mut counts, mut needed) = ([[0u64; 2]; STAGE_GATES], 0);
    for gate in (0..window.len()).rev() {
        let mut all_marks = 0;
        ends(world, gate, &mut |slots, marks| {
            let seconds = marks.iter().map(|mark| u64::from(mark & 1)).sum::<u64>();
            counts[gate] = [counts[gate][0] + slots.len() as u64 - seconds, counts[gate][1] + seconds];
            (needed, all_marks) =
                (needed.max(slots_needed(slots)), marks.iter().fold(all_marks, |all, mark| all | mark));
            for &slot in slots.iter().filter(|&&slot| (slot as usize).is_multiple_of(SAMPLE_STRIDE)) {
                sample.get_mut(slot as usize / SAMPLE_STRIDE).into_iter().for_each(|first| *first = gate as u8);
            }
        })?;
        require!(
            !is_called || all_marks >> (TAG_BITS + 1) == 0,
            "layer {} has a tag of over {} bits",
            layer_of(gate),
            TAG_BITS + 1
        );
    }
    keys.check_cover(needed)?;
    world.all_reduce(counts.as_flattened_mut(), u64::wrapping_add)?;
    for (gate, &[firsts, seconds]) in counts.iter().enumerate() {
        require!(
            firsts == seconds,
            "layer {} has {firsts} ends with an even tag and {seconds} with an odd one, but each pair needs one of each",
            layer_of(gate)
        );
    }
    Ok((counts.map(|[firsts, _]| firsts), sample))
}

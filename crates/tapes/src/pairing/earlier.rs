//! Reads the tapes of pairs that `6feeafd2` and earlier releases saved, which had an engine of their own.
//!
//! That pruned a tape's layers into a *draft* of ends. It then cut the draft into stages from the last to the first, each with a
//! retained round that took its visits' values to their next uses. All of that becomes a record here, which is pruned as usual.
//!
//! | the commit was cut in | it has | what is done |
//! | --- | --- | --- |
//! | the recording | layers | nothing |
//! | the pruning | the first layers, and the draft of the others | both are filed |
//! | the cutting | the draft of the first layers, and the stages of the others | the draft is filed, and the stages are copied |
//! | or after a pass | all stages, and the values of the inputs | the stages are copied, and an unfinished pass starts again |

use hashferry_circuit::limits::STAGE_GATES;
use hashferry_core::engine::{self, require, versioned_elements};
use hashferry_core::{Buffer, Combine, Direction, Records, Result, Saved, Value, World};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use hashferry_replay::record::Record;
use hashferry_replay::{Port, Prune};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::blocks::Blocks;
use super::called::{KernelPairing, PairCounts};
use super::latest::SlotKeys;
use super::passes::Position;
use super::tape::Terms;
use super::work::{Work, show_ends};
use crate::reel::Reel;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    Recording,
    Pruning,
    /// With the layers that are in no stage yet.
    Cutting {
        layers: u32,
        last_length: usize,
    },
    Compiled,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    form: (usize, bool),
    phase: Phase,
    layers: u32,
    /// The layers that are yet to be pruned, or else the stages' rounds.
    retained: Reel,
    slots: u32,
    /// Until the pruning ends, only this rank's.
    counts: PairCounts,
    ends: [usize; 2],
}

impl Head {
    pub fn holds_work(self) -> bool {
        self.layers > 0 || self.phase != Phase::Recording
    }
}

/// A term in a pair that was kept.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct End {
    slot: u32,
    layer: u32,
    mark: u32,
}

/// Where a term's value is next needed: a hash of the rank, and a place among its values. Those are its outputs, and then the
/// one with which each of its visits begins.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Use {
    hash: u32,
    place: u32,
    layer: u32,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Cursor {
    block: usize,
    visit: usize,
    level: usize,
    link: usize,
    key_byte: usize,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Stage {
    start: Cursor,
    end: Cursor,
    first_layer: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct BlockSize {
    visits: u32,
    levels: u32,
    key_bytes: u64,
}

/// A pair of visits, which count from the start of their block. Its layer counts from the start of its stage.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Link {
    visits: [u32; 2],
    layer: u16,
    tag: u16,
}

versioned_elements!(End, Use, Stage, BlockSize, Link);

pub struct Earlier {
    head: Head,
    ends: Buffer<End>,
    /// By slot.
    uses: Buffer<Use>,
    /// The last comes first. In a compiled tape, the visits of the first are the inputs.
    stages: Buffer<Stage>,
    blocks: Buffer<BlockSize>,
    /// The links of each level of each block.
    levels: Buffer<u32>,
    links: Buffer<Link>,
    /// A packed one for each visit, if the tape has idle terms.
    keys: Buffer<u8>,
}

/// Whether a tape of this name was saved so.
pub fn has_tape(saved: &mut Saved<'_>, name: &str) -> Result<bool> {
    saved.has(&format!("{name} untils"))
}

/// Gives an empty pairing such a tape. If that was being compiled, it returns what [`Earlier::convert`] must finish. All ranks
/// must call it.
pub fn restore<V: Value>(pairing: &mut KernelPairing<V>, name: &str, world: &mut World) -> Result<Option<Earlier>> {
    let (saved, region) = (&mut world.saved(), |part: &str| format!("{name} {part}"));
    let head: Head =
        saved.value(name)?.ok_or_else(|| hashferry_core::Error::Malformed(format!("{name:?} has no head")))?;
    pairing.take_form(name, head.form)?;
    saved.optional_value::<bool>(&region("is salted"))?;
    let position = saved.value(&region("position"))?.unwrap_or_default();
    (pairing.head.layers, pairing.head.ends, pairing.shifts) =
        (head.layers, head.ends, saved.array(&region("shifts"))?);
    if head.phase == Phase::Recording {
        pairing.head.reel = head.retained;
        return Ok(None);
    }
    let earlier = Earlier {
        ends: saved.array(&region("ends"))?,
        uses: saved.array(&region("uses"))?,
        stages: saved.array(&region("stages"))?,
        blocks: saved.array(&region("blocks"))?,
        levels: saved.array(&region("levels"))?,
        links: saved.array(&region("links"))?,
        keys: saved.array(&region("keys"))?,
        head,
    };
    if earlier.head.phase != Phase::Compiled {
        return Ok(Some(earlier));
    }
    // A forward pass left its inputs at the end of the values, and a backward one its adjoints at their start.
    let (passes, [inputs, outputs], values) = (&mut pairing.passes, earlier.head.ends, region("values"));
    (passes.outputs, passes.sums) = (saved.array(&region("outputs"))?, saved.array(&region("sums"))?);
    if position != Position::Unused {
        let first = saved.len::<V>(&values)?.saturating_sub(inputs as u64);
        passes.inputs.set_len(inputs).and_then(|()| saved.read_into(&values, first, &mut passes.inputs))?;
    }
    if let Position::Backward(_) = position {
        passes.adjoints.set_len(outputs).and_then(|()| saved.read_into(&values, 0, &mut passes.adjoints))?;
        passes.sums.fill(0.0);
    }
    (passes.position, passes.redone) = match position {
        Position::Forward(_) => (Position::Forward(0), None),
        Position::Backward(_) => (Position::Backward(0), Some(0)),
        Position::AtOutputs => (position, Some(0)),
        Position::Unused | Position::AtInputs => (position, None),
    };
    let counts = earlier.head.counts;
    earlier.convert(pairing, world, None)?;
    while !pairing.is_planned() {
        pairing.prune_stage(world)?;
    }
    // The solver may have seen them.
    pairing.head.counts = counts;
    Ok(None)
}

impl Earlier {
    /// Leaves the pairing ready to be pruned. It needs the `terms` unless the tape was compiled. All ranks must call it.
    pub fn convert<V: Value>(
        mut self,
        pairing: &mut KernelPairing<V>,
        world: &mut World,
        terms: Option<Terms<'_>>,
    ) -> Result<()> {
        engine::forgo_journal(world);
        let mut pairs = [self.head.counts.pairs];
        match (self.head.phase, terms) {
            (Phase::Pruning, Some(terms)) => {
                world.all_reduce(&mut pairs, u64::wrapping_add)?;
                self.file_draft(pairing, world, terms, self.head.layers)?;
                pairing.finish(world, terms.keys, terms.outputs)?;
            }
            (Phase::Cutting { layers, .. }, Some(terms)) => {
                self.file_draft(pairing, world, terms, layers)?;
                let Work::Filing(filing) = std::mem::replace(&mut pairing.work, Work::Unstarted) else {
                    unreachable!("it was started")
                };
                let (keys, mut ids) = (SlotKeys::new(terms.keys, pairing.options.words)?, self.room_for_ids(world)?);
                let (mut hashes, mut sent) = (Buffer::new(world.budget()), Buffer::<[u64; 2]>::new(world.budget()));
                keys.check_cover(self.uses.len())?;
                for (next, slot) in self.uses.iter().zip(0..).filter(|(next, _)| next.place != u32::MAX) {
                    hashes.push(next.hash).and(sent.push([next.place.into(), filing.latest.get(slot, keys)?]))?;
                }
                world.open_round(Records::fixed(&hashes, sent.as_flattened(), 2), Combine::No, |new| {
                    new.elements::<u64>().as_chunks().0.iter().for_each(|&[place, id]| ids[place as usize] = id);
                    Ok(())
                })?;
                self.copy_stages(pairing, world, filing.record, ids, self.stages.len())?;
            }
            _ => {
                let (mut record, mut ids, first) =
                    (Record::new(world), self.room_for_ids(world)?, self.stages.len() - 1);
                let (keys, words, rank) = (self.keys_of(world, first)?, pairing.options.words, world.rank());
                let (mut blocks, mut forest, places) =
                    (Blocks::new(world, &mut record, false), Forest::new(world.budget()), self.places(first));
                let seed =
                    |index: usize| (&keys[index * words..][..words], Port { rank, index: index as u32 }.number());
                blocks.push_seeds(places.len(), seed, &mut forest, |index, id| ids[places.start + index] = id)?;
                blocks.end(0..0, true)?;
                self.hand_on(world, first, &mut ids)?;
                pairing.shifts = self.find_shifts(world)?;
                self.copy_stages(pairing, world, record, ids, first)?;
            }
        }
        self.head.retained.truncate(world, 0);
        pairing.head.counts.pairs = pairs[0];
        Ok(())
    }

    /// Files the layers before `end`.
    fn file_draft<V: Value>(
        &mut self,
        pairing: &mut KernelPairing<V>,
        world: &mut World,
        terms: Terms<'_>,
        end: u32,
    ) -> Result<()> {
        require!(
            self.head.ends == [terms.inputs.len(), terms.outputs.len()],
            "the inputs or outputs changed while compiling"
        );
        pairing.start(world, terms.keys, terms.inputs)?;
        self.ends.sort_unstable_by_key(|end| (end.layer, end.slot));
        let (unpruned, mut open) = (if self.head.phase == Phase::Pruning { self.head.retained.len() } else { 0 }, None);
        while let first = pairing.unfiled().start
            && first < end as usize
        {
            let ends = &mut |world: &World, gate: usize, show: &mut dyn FnMut(&[u32], &[u32])| {
                let layer = (first + gate) as u32;
                if u64::from(layer) < unpruned {
                    return show_ends(world, self.head.retained.get(layer.into()), &mut open, show);
                }
                let own = self.ends[self.ends.partition_point(|end| end.layer < layer)..].iter();
                own.take_while(|end| end.layer == layer).for_each(|end| show(&[end.slot], &[end.mark]));
                Ok(())
            };
            pairing.file_ends(world, STAGE_GATES.min(end as usize - first), ends, terms.keys)?;
        }
        Ok(())
    }

    /// An id stands in for each value.
    fn room_for_ids(&self, world: &World) -> Result<Buffer<u64>> {
        Buffer::zeroed(world.budget(), self.head.ends[1] + self.stages.last().map_or(0, |stage| stage.end.visit))
    }

    /// Where a stage's visits lie among the values.
    fn places(&self, stage: usize) -> std::ops::Range<usize> {
        self.head.ends[1] + self.stages[stage].start.visit..self.head.ends[1] + self.stages[stage].end.visit
    }

    /// Those of a stage's visits. They are 0 if the tape has none, and nothing will then look at them.
    fn keys_of(&self, world: &World, stage: usize) -> Result<Buffer<u64>> {
        let ((words, has_keys), start) = (self.head.form, self.stages[stage].start.key_byte);
        let mut keys = Buffer::zeroed(world.budget(), self.places(stage).len() * words)?;
        keys.chunks_mut(words).filter(|_| has_keys).fold(start, |at, key| at + key::unpack(&self.keys[at..], key));
        Ok(keys)
    }

    /// A stage's links with their blocks. Their visits count from the start of the stage.
    fn links_of(&self, stage: usize) -> impl Iterator<Item = (u32, Link)> {
        let Stage { start, end, .. } = self.stages[stage];
        let (mut levels, mut links, mut visits) = (&self.levels[start.level..], &self.links[start.link..], 0);
        self.blocks[start.block..end.block].iter().zip(0..).flat_map(move |(size, block)| {
            let count = levels.split_off(..size.levels as usize).expect("a block has its levels").iter().sum::<u32>();
            let (own, first) = (links.split_off(..count as usize).expect("a level has its links"), visits);
            visits += size.visits;
            own.iter().map(move |link| (block, Link { visits: link.visits.map(|visit| first + visit), ..*link }))
        })
    }

    /// A compiled tape has dropped them. Any pair of a layer shows its shift, and a layer without one needs none.
    fn find_shifts(&self, world: &mut World) -> Result<Buffer<u64>> {
        let words = self.head.form.0;
        let mut shifts = Buffer::zeroed(world.budget(), self.head.layers as usize * words)?;
        for stage in 0..self.stages.len() {
            let keys = self.keys_of(world, stage)?;
            for (_, Link { visits, layer, .. }) in self.links_of(stage) {
                let shift =
                    &mut shifts[(self.stages[stage].first_layer as usize + usize::from(layer)) * words..][..words];
                let [first, second] = visits.map(|visit| &keys[visit as usize * words..][..words]);
                shift
                    .iter_mut()
                    .zip(first.iter().zip(second))
                    .for_each(|(word, (first, second))| *word = first ^ second);
            }
        }
        world.all_reduce(&mut shifts, |a, b| a | b).map(|()| shifts)
    }

    /// Takes the ids of a stage's visits to their next uses.
    fn hand_on(&self, world: &mut World, stage: usize, ids: &mut [u64]) -> Result<()> {
        let (layer, own) = (self.head.retained.get(stage as u64), &ids[self.places(stage)]);
        let replay = world.begin(layer, Direction::Forward, |visits, sent| visits.read(1, own, sent))?;
        replay.finish(|uses, arrived| uses.write(arrived, ids))
    }

    /// Adds the last so many stages to the record, and starts its pruning. Their groups are whole, so each stays on its rank.
    fn copy_stages<V: Value>(
        &self,
        pairing: &mut KernelPairing<V>,
        world: &mut World,
        mut record: Record,
        mut ids: Buffer<u64>,
        stages: usize,
    ) -> Result<()> {
        let start_of = |later: usize| {
            later.checked_sub(1).map_or(self.head.layers as usize, |stage| self.stages[stage].first_layer as usize)
        };
        let (budget, words) = (&world.budget().clone(), self.head.form.0);
        let (mut forest, mut pairs) = (Forest::new(budget), Buffer::new(budget));
        for first in (record.last().end_gate as usize..start_of(stages)).step_by(STAGE_GATES) {
            Blocks::new(world, &mut record, true).end(first..start_of(stages).min(first + STAGE_GATES), false)?;
        }
        for stage in (0..stages).rev() {
            let (keys, layers) = (self.keys_of(world, stage)?, start_of(stage + 1)..start_of(stage));
            // Each has the part of its stage and its block, and then the three numbers of a pair.
            let mut links = Buffer::<[u32; 5]>::new(budget);
            for (block, Link { visits: [from, to], layer, tag }) in self.links_of(stage) {
                let (part, gate) = (u32::from(layer) / STAGE_GATES as u32, u32::from(layer) % STAGE_GATES as u32);
                links.push([part, block, gate + STAGE_GATES as u32 * u32::from(tag), from, to])?;
            }
            links.sort_unstable_by_key(|&[part, block, gate, from, _]| (part, block, gate % STAGE_GATES as u32, from));
            let mut runs = links.chunk_by(|a, b| a[..2] == b[..2]).peekable();
            for (first, part) in layers.clone().step_by(STAGE_GATES).zip(0..) {
                let mut blocks = Blocks::new(world, &mut record, true);
                while let Some(run) = runs.next_if(|run| run[0][0] == part) {
                    pairs.clear();
                    run.iter().try_for_each(|&[.., gate, from, to]| pairs.push(Pair { from, to, gate }))?;
                    blocks.push(&mut pairs, &mut ids[self.places(stage)], (&keys, words), &mut forest)?;
                }
                blocks.end(first..layers.end.min(first + STAGE_GATES), true)?;
            }
            self.hand_on(world, stage, &mut ids)?;
        }
        // The number of terms is gone. It only sizes the pruning's work, and the largest stage has most of them.
        let mut terms = [(0..self.stages.len()).map(|stage| self.places(stage).len() as u64).max().unwrap_or(0)];
        world.all_reduce(&mut terms, u64::wrapping_add)?;
        let outputs = ids[..self.head.ends[1]].iter().copied();
        pairing.work = Work::Pruning(Box::new(Prune::start_at_ports(world, record, outputs, words, terms[0])?));
        Ok(())
    }
}

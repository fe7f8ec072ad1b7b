//! What the build leaves of each stage for the pruning.
//!
//! A rank's visits are numbered through all stages, and a visit's *id* is its number times P, plus the rank, plus 1.
//! A stage's record is its blocks, and then for each visit the id of the same term's visit before, if it had one.
//! A block is its pairs, and then the key of each group's root.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::data::bits::{self, Reader, width_of};
use super::data::forest::{Forest, Pair};
use super::data::key;
use super::links::Links;
use super::plan::outline::Outline;
use crate::{Budget, Buffer, Result, Save, World};

/// A run of gates. Stage 0 has none, and its visits are the observable's terms.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stage {
    pub first_gate: u32,
    pub end_gate: u32,
    /// Over all ranks. Only whether it is 0 is sure to be kept.
    pub all_visits: u64,
    /// This rank's.
    pub first_visit: u64,
    pub visits: u64,
    /// Where its blocks start, and where the earlier visits do.
    pub start: u64,
    pub links_start: u64,
}

impl Stage {
    pub fn gates(&self) -> std::ops::Range<usize> {
        self.first_gate as usize..self.end_gate as usize
    }
}

/// The record's table of stages. A rank has a row only for those in which it has visits.
pub struct Stages {
    /// A stage is flagged if any rank has a visit in it.
    outline: Outline,
    rows: Buffer<Stage>,
}

impl Stages {
    fn new(budget: &Budget) -> Self {
        Self { outline: Outline::new(budget), rows: Buffer::new(budget) }
    }

    fn restore(world: &mut World) -> Result<Self> {
        let budget = world.budget().clone();
        if !world.saved().has("own recorded stages")? {
            // Older commits have a row for every stage.
            let mut stages = Self::new(&budget);
            world.restore("recorded stages")?.iter().try_for_each(|&stage| stages.push(stage))?;
            return Ok(stages);
        }
        let outline = Outline::from_bytes(&budget, world.restore("recorded stages")?)?;
        Ok(Self { outline, rows: world.restore("own recorded stages")? })
    }

    /// Of all stages.
    pub fn len(&self) -> usize {
        self.outline.len()
    }

    pub fn push(&mut self, stage: Stage) -> Result<()> {
        self.outline.push(stage.end_gate - stage.first_gate, stage.all_visits > 0)?;
        if stage.visits > 0 { self.rows.push(stage) } else { Ok(()) }
    }

    /// Keeps the first stages.
    pub fn truncate(&mut self, len: usize) {
        self.outline.truncate(len);
        let last = self.len().checked_sub(1).map(|place| self.outline.get(place));
        let is_kept = |row: &Stage| last.is_some_and(|last| row.end_gate <= last.gates_before + last.gates);
        self.rows.truncate(self.rows.partition_point(is_kept));
        self.rows.shrink_to_fit();
    }
}

/// Turns ids into ranks and numbers, and back.
#[derive(Clone, Copy)]
pub struct Ids {
    pub rank: u32,
    pub size: u32,
}

impl Ids {
    pub fn of(world: &World) -> Self {
        Self { rank: world.rank(), size: world.size() }
    }

    #[inline(always)]
    pub fn own(self, number: u64) -> u64 {
        number * u64::from(self.size) + u64::from(self.rank) + 1
    }

    /// A hash that an id's rank owns, and its number there.
    #[inline(always)]
    pub fn split(self, id: u64) -> (u32, u64) {
        let size = u64::from(self.size);
        (crate::first_hash(((id - 1) % size) as u32, self.size) as u32, (id - 1) / size)
    }
}

pub struct Record {
    pub stages: Stages,
    pub bytes: Buffer<u8>,
    pub links: Links,
    /// The coefficients of this rank's visits in stage 0.
    pub seeds: Buffer<f64>,
    /// The most visits and pairs that were pushed at once.
    pub largest_block: usize,
}

impl Record {
    pub fn new(world: &World) -> Self {
        let budget = world.budget();
        Self {
            stages: Stages::new(budget),
            bytes: Buffer::new(budget),
            links: Links::new(budget),
            seeds: Buffer::new(budget),
            largest_block: 0,
        }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(Self {
            stages: Stages::restore(world)?,
            bytes: world.restore("recorded blocks")?,
            links: Links::restore(world)?,
            seeds: world.restore("recorded seeds")?,
            largest_block: 0,
        })
    }

    /// Only its stages, which is all that a propagation afresh needs.
    pub fn restore_outline(world: &mut World) -> Result<Self> {
        Ok(Self { stages: Stages::restore(world)?, ..Self::new(world) })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append("recorded stages", self.stages.outline.bytes())
            .append("own recorded stages", &self.stages.rows)
            .append("recorded blocks", &self.bytes)
            .append("recorded seeds", &self.seeds);
        self.links.save(save);
    }

    /// The latest stage.
    pub fn last(&self) -> Stage {
        let entry = self.stages.outline.get(self.stages.len() - 1);
        let (first_gate, end_gate, end) =
            (entry.gates_before, entry.gates_before + entry.gates, self.bytes.len() as u64);
        self.stages.rows.last().copied().filter(|row| row.end_gate == end_gate).unwrap_or(Stage {
            first_gate,
            end_gate,
            all_visits: entry.is_flagged.into(),
            first_visit: self.visits(),
            visits: 0,
            start: end,
            links_start: end,
        })
    }

    /// The number of the next visit.
    pub fn visits(&self) -> u64 {
        self.stages.rows.last().map_or(0, |stage| stage.first_visit + stage.visits)
    }

    /// Appends a block whose visits are numbered as its pairs first name them, and whose pairs are in order of gates.
    #[inline(always)]
    pub fn push_block<'k>(
        &mut self,
        visits: usize,
        pairs: &[Pair],
        forest: &mut Forest,
        key_of: impl Fn(usize) -> &'k [u64],
    ) -> Result<()> {
        self.largest_block = self.largest_block.max(visits + pairs.len());
        let (start, width) = (self.bytes.len(), width_of(visits as u64));
        bits::append(&mut self.bytes, 128 + pairs.len() * (9 + 2 * width as usize), |writer| {
            writer.put(0, 48);
            writer.put(visits as u64, 32);
            writer.put(pairs.len() as u64, 32);
            let (mut gate, mut named) = (0, 0);
            for pair in pairs {
                writer.put_optional(pair.gate != gate, pair.gate.into(), 6);
                gate = pair.gate;
                for visit in [pair.from, pair.to] {
                    writer.put_optional(visit != named, visit.into(), width);
                    named += u32::from(visit == named);
                }
            }
        })?;
        forest.grow(visits, pairs)?;
        for (visit, _) in forest.roots.iter().enumerate().filter(|&(visit, &root)| root as usize == visit) {
            key::append(key_of(visit), &mut self.bytes)?;
        }
        let length = (self.bytes.len() - start) as u64;
        self.bytes[start..start + 6].copy_from_slice(&length.to_le_bytes()[..6]);
        Ok(())
    }

    /// The last stage's blocks.
    pub fn last_blocks(&self) -> impl Iterator<Item = RecordedBlock<'_>> {
        let stage = self.last();
        let mut rest = &self.bytes[stage.start as usize..stage.links_start as usize];
        std::iter::from_fn(move || {
            let mut reader = Some(rest).filter(|rest| !rest.is_empty()).map(Reader::new)?;
            rest = &rest[reader.take(48) as usize..];
            Some(RecordedBlock { visits: reader.take(32) as usize, pairs: reader.take(32) as usize, reader })
        })
    }

    /// Frees the last stage.
    pub fn pop(&mut self) {
        if self.last().visits > 0 {
            self.links.pop();
        }
        self.bytes.truncate(self.last().start as usize);
        self.bytes.shrink_to_fit();
        self.stages.truncate(self.stages.len() - 1);
    }
}

pub struct RecordedBlock<'a> {
    pub visits: usize,
    pairs: usize,
    reader: Reader<'a>,
}

impl<'a> RecordedBlock<'a> {
    /// Unpacks the pairs, and returns the bytes from the first root's key on.
    #[inline(always)]
    pub fn unpack(mut self, pairs: &mut Buffer<Pair>) -> Result<&'a [u8]> {
        let (width, mut gate, mut named) = (width_of(self.visits as u64), 0, 0);
        pairs.set_len(self.pairs)?;
        for pair in pairs.iter_mut() {
            let (is_other, other) = self.reader.take_optional(6);
            gate = if is_other { other as u32 } else { gate };
            let mut end = || {
                let (is_old, old) = self.reader.take_optional(width);
                named += u32::from(!is_old);
                std::hint::select_unpredictable(is_old, old as u32, named.wrapping_sub(1))
            };
            *pair = Pair { from: end(), to: end(), gate };
        }
        Ok(self.reader.rest())
    }
}

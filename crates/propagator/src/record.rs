//! What the build leaves of each stage for the pruning.
//!
//! A rank's visits are numbered through all stages, and a visit's *id* is its number times P, plus the rank, plus 1.
//! A stage's record is its blocks, and its [`Links`] to the same terms' visits before.
//! A block's visits are numbered as its pairs first name them. So it has the pairs of each gate, a bit for each end that
//! names a new visit, a column of the other ends, and then the key of each group's root.

use hashferry_core::{Budget, Buffer, Result, Save, World};
use hashferry_packed::bits::{self, Reader, set_bits, width_of};
use hashferry_packed::columns::{self, Column};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::limits::STAGE_GATES;
use super::links::Links;
use super::plan::outline::Outline;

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
    /// Where its blocks start and end.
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
    /// 2^63 over the size, rounded up. It divides exactly while an id times the size is below 2^63.
    reciprocal: u64,
}

impl Ids {
    pub fn of(world: &World) -> Self {
        Self::new(world.rank(), world.size())
    }

    pub fn new(rank: u32, size: u32) -> Self {
        Self { rank, size, reciprocal: (1u64 << 63).div_ceil(size.into()) }
    }

    #[inline(always)]
    pub fn own(self, number: u64) -> u64 {
        number * u64::from(self.size) + u64::from(self.rank) + 1
    }

    /// An id's rank, and its number there.
    #[inline(always)]
    pub fn split(self, id: u64) -> (u32, u64) {
        let number = ((u128::from(2 * (id - 1)) * u128::from(self.reciprocal)) >> 64) as u64;
        ((id - 1 - number * u64::from(self.size)) as u32, number)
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
            bytes: world.restore("recorded pairs")?,
            links: Links::restore(world)?,
            seeds: world.restore("recorded seeds")?,
            largest_block: 0,
        })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append("recorded stages", self.stages.outline.bytes())
            .append("own recorded stages", &self.stages.rows)
            .append("recorded pairs", &self.bytes)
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
        let start = self.bytes.len();
        pack_pairs(visits, pairs, forest.scratch(), &mut self.bytes)?;
        for &root in forest.list_roots(visits, pairs)? {
            key::append(key_of(root as usize), &mut self.bytes)?;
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

/// Appends a block up to its keys, with room for its length.
#[inline(always)]
fn pack_pairs(visits: usize, pairs: &[Pair], old_ends: &mut Buffer<u32>, bytes: &mut Buffer<u8>) -> Result<()> {
    let mut run_ends = [0; STAGE_GATES];
    pairs.iter().zip(1..).for_each(|(pair, end)| run_ends[pair.gate as usize % STAGE_GATES] = end);
    let gates = run_ends.iter().rfold(0, |gates, &end| gates << 1 | u64::from(end > 0));
    let width = width_of(pairs.len() as u64);
    bits::append(bytes, 176 + STAGE_GATES * width as usize, |writer| {
        writer.put(0, 48);
        for number in [visits as u32, pairs.len() as u32, gates as u32, (gates >> 32) as u32] {
            writer.put(number.into(), 32);
        }
        set_bits(gates).for_each(|gate| writer.put(run_ends[gate], width));
    })?;
    old_ends.set_len(2 * pairs.len() + 1)?;
    let (olds, mut named, mut count) = (&mut old_ends[..], 0, 0);
    let words = bytes.extend_by(8 * pairs.len().div_ceil(WORD_PAIRS))?.as_chunks_mut().0;
    for (pairs, word) in pairs.chunks(WORD_PAIRS).zip(words) {
        let mut are_new = 0u64;
        for (place, pair) in pairs.iter().enumerate() {
            let [from, to] = [pair.from >= named, pair.to >= named];
            olds[count] = pair.from;
            count += usize::from(!from);
            olds[count] = pair.to;
            count += usize::from(!to);
            are_new |= (u64::from(from) | u64::from(to) << 1) << (2 * place);
            named = named.max(pair.from.max(pair.to) + 1);
        }
        *word = are_new.to_le_bytes();
    }
    columns::append(bytes, &olds[..count])
}

/// The pairs whose bits fill a word.
const WORD_PAIRS: usize = 32;

pub struct RecordedBlock<'a> {
    pub visits: usize,
    pairs: usize,
    reader: Reader<'a>,
}

impl<'a> RecordedBlock<'a> {
    /// Unpacks the pairs and, for each, a bit for each end that names a new visit. Returns the bytes from the first
    /// root's key on.
    #[inline(always)]
    pub fn unpack(
        mut self,
        pairs: &mut Buffer<Pair>,
        are_new: &mut Buffer<u8>,
        old_ends: &mut Buffer<u32>,
    ) -> Result<&'a [u8]> {
        pairs.set_len(self.pairs)?;
        are_new.set_len(self.pairs.next_multiple_of(WORD_PAIRS))?;
        let (gates, width) = (self.reader.take(32) | self.reader.take(32) << 32, width_of(self.pairs as u64));
        let mut runs = self.reader;
        self.reader.skip((gates.count_ones() * width) as usize);
        let (bits, mut rest) = self.reader.rest().split_at(are_new.len() / 4);
        for (&byte, four) in bits.iter().zip(are_new.as_chunks_mut().0) {
            let byte = u32::from(byte);
            *four = ((byte | byte << 6 | byte << 12 | byte << 18) & 0x0303_0303).to_le_bytes();
        }
        Column::take(&mut rest).unpack(old_ends)?;
        // An end that is new reads the next old one in vain.
        old_ends.push(0)?;
        let (olds, mut named, mut taken, mut start) = (&old_ends[..], 0, 0, 0);
        for gate in set_bits(gates) {
            let end = runs.take(width) as usize;
            for (pair, &are_new) in pairs[start..end].iter_mut().zip(&are_new[start..end]) {
                let mut next = |is_new: u8| {
                    let visit = std::hint::select_unpredictable(is_new != 0, named, olds[taken]);
                    (named, taken) = (named + u32::from(is_new), taken + usize::from(is_new ^ 1));
                    visit
                };
                *pair = Pair { from: next(are_new & 1), to: next(are_new >> 1 & 1), gate: gate as u32 };
            }
            start = end;
        }
        Ok(rest)
    }
}

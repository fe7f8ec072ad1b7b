//! What the build leaves of each stage for the pruning.
//!
//! A rank's visits are numbered through all stages, and a visit's *id* is its number times P, plus the rank, plus 1.
//! A stage's record is its blocks, each followed by its [`links`] to the same terms' visits before. In stage 0, the terms'
//! coefficients stand in their place. The strings of a shelf hold whole blocks, of one stage each.
//!
//! A block's visits are numbered as its pairs first name them. So it has the pairs of each gate, a bit for each end that
//! names a new visit, a column of the other ends, and then the key of each group's root.

mod renumbering;
mod resizing;

use hashferry_core::engine::{Shelf, ShelfReader, Shelving};
use hashferry_core::{Budget, Buffer, Result, Save, World};
use hashferry_packed::bits::{self, Reader, set_bits, width_of};
use hashferry_packed::columns::{self, Column};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::renumbering::Renumbering;
pub use self::resizing::Heirs;
use super::limits::{STAGE_GATES, STRING_BYTES};
use super::links::{self, AnswerReader, Links};
use super::plan::outline::Outline;

const BLOCKS: &str = "the record's blocks";
const OUTLINE: &str = "recorded stages";
const ROWS: &str = "own recorded stages";

/// A run of gates. Stage 0 has none, and its visits are the observable's terms.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stage {
    pub first_gate: u32,
    pub end_gate: u32,
    /// Over all ranks. Only whether it is 0 is sure to be kept.
    pub all_visits: u64,
    /// This rank's.
    pub first_visit: u64,
    pub visits: u64,
    /// How many of those wait for an answer.
    questions: u64,
    first_string: u32,
    end_string: u32,
}
hashferry_core::engine::versioned_elements!(Stage);

impl Stage {
    pub fn gates(&self) -> std::ops::Range<usize> {
        self.first_gate as usize..self.end_gate as usize
    }

    fn strings(&self) -> std::ops::Range<usize> {
        self.first_string as usize..self.end_string as usize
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
        let outline = Outline::from_bytes(&budget, world.restore(OUTLINE)?)?;
        Ok(Self { outline, rows: world.restore(ROWS)? })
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

    /// Ids of up to so many bits are split exactly.
    pub fn most_bits(self) -> u32 {
        63 - width_of(u64::from(self.size) - 1)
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
    blocks: Shelf,
    pub links: Links,
    /// Those of the stage that is being built.
    open_questions: u64,
    /// The most visits and pairs that were pushed at once.
    pub largest_block: usize,
    /// No later visit has a lower number. Tests raise it to reach the limits.
    pub least_visit: u64,
}

impl Record {
    pub fn new(world: &World) -> Self {
        Self {
            stages: Stages::new(world.budget()),
            blocks: Shelf::new(world, BLOCKS, Shelving::Disk),
            links: Links::new(world),
            open_questions: 0,
            largest_block: 0,
            least_visit: 0,
        }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(Self {
            stages: Stages::restore(world)?,
            blocks: Shelf::restore(world, BLOCKS, Shelving::Disk)?,
            links: Links::restore(world)?,
            open_questions: 0,
            largest_block: 0,
            least_visit: 0,
        })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append(OUTLINE, self.stages.outline.bytes()).append(ROWS, &self.stages.rows);
        self.blocks.save(save);
        self.links.save(save);
    }

    /// The latest stage.
    pub fn last(&self) -> Stage {
        let entry = self.stages.outline.get(self.stages.len() - 1);
        let (first_gate, end_gate) = (entry.gates_before, entry.gates_before + entry.gates);
        self.stages.rows.last().copied().filter(|row| row.end_gate == end_gate).unwrap_or(Stage {
            first_gate,
            end_gate,
            all_visits: entry.is_flagged.into(),
            first_visit: self.visits(),
            ..Stage::default()
        })
    }

    /// Those of the stages that have ended.
    fn strings(&self) -> u32 {
        self.stages.rows.last().map_or(0, |stage| stage.end_string)
    }

    /// The number of the next visit.
    pub fn visits(&self) -> u64 {
        self.stages.rows.last().map_or(0, |stage| stage.first_visit + stage.visits).max(self.least_visit)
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
        self.blocks.seal_from(STRING_BYTES)?;
        let bytes = self.blocks.open();
        let start = bytes.len();
        pack_pairs(visits, pairs, forest.scratch(), bytes)?;
        for &root in forest.list_roots(visits, pairs)? {
            key::append(key_of(root as usize), bytes)?;
        }
        let length = (bytes.len() - start) as u64;
        bytes[start..start + 6].copy_from_slice(&length.to_le_bytes()[..6]);
        Ok(())
    }

    /// Adds the last block's links. If it has questions, it has one for each visit with no id.
    #[inline(always)]
    pub fn push_links(&mut self, earlier: &[u64], questions: usize) -> Result<()> {
        self.open_questions += questions as u64;
        links::pack_known(earlier, self.blocks.open())
    }

    /// After its links, adds the tag of each of the last block's pairs. Either all blocks after stage 0 have tags, or none.
    pub fn push_tags(&mut self, tags: &[u32]) -> Result<()> {
        columns::append(self.blocks.open(), tags)
    }

    /// In stage 0, adds the coefficients of the last block's visits instead.
    pub fn push_seeds(&mut self, seeds: &[f64]) -> Result<()> {
        self.blocks.open().extend_from_slice(seeds.as_bytes())
    }

    /// Makes a stage of the blocks that were added since the last, given its visits here and on all ranks.
    pub fn end_stage(&mut self, gates: std::ops::Range<usize>, [visits, all_visits]: [u64; 2]) -> Result<()> {
        self.blocks.seal_from(1)?;
        self.stages.push(Stage {
            first_gate: gates.start as u32,
            end_gate: gates.end as u32,
            all_visits,
            first_visit: self.visits(),
            visits,
            questions: std::mem::take(&mut self.open_questions),
            first_string: self.strings(),
            end_string: self.blocks.len() as u32,
        })
    }

    /// Drops those blocks.
    pub fn give_up_stage(&mut self) {
        self.blocks.truncate(self.strings() as usize);
        self.open_questions = 0;
    }

    /// Call when the build has ended.
    pub fn reader(&mut self) -> Result<RecordReader> {
        self.blocks.close()?;
        Ok(RecordReader {
            blocks: self.blocks.reader()?,
            answers: self.links.reader()?,
            stage: Stage::default(),
            has_tags: false,
        })
    }

    /// Frees the last stage.
    pub fn pop(&mut self) {
        self.links.pop(self.last().questions);
        self.stages.truncate(self.stages.len() - 1);
        self.give_up_stage();
    }
}

/// Reads a record's last stage, a block at a time.
pub struct RecordReader {
    blocks: ShelfReader,
    answers: AnswerReader,
    stage: Stage,
    pub has_tags: bool,
}

impl RecordReader {
    pub fn start(&mut self, record: &Record) {
        self.stage = record.last();
        let later_rows = usize::from(self.stage.visits > 0);
        let before = record.stages.rows.iter().nth_back(later_rows).copied().unwrap_or_default();
        self.blocks.start(self.stage.strings(), before.strings());
        self.answers.start(&record.links, [self.stage.questions, before.questions]);
    }

    /// Call after a stage's last block.
    pub fn rest(&mut self) {
        self.blocks.rest();
    }

    /// The next block. It sets `earlier` to its visits' links or, in stage 0, to the bits of their coefficients.
    #[inline(always)]
    pub fn next(&mut self, record: &Record, earlier: &mut Buffer<u64>) -> Result<Option<RecordedBlock<'_>>> {
        let (has_seeds, has_tags) = (self.stage.end_gate == 0, self.has_tags);
        let block = self.blocks.take(|bytes| -> Result<_> {
            let mut reader = Reader::new(bytes);
            *bytes = &bytes[reader.take(48) as usize..];
            let mut block =
                RecordedBlock { visits: reader.take(32) as usize, pairs: reader.take(32) as usize, reader, tags: None };
            earlier.set_len(block.visits)?;
            if has_seeds {
                let seeds = bytes.split_off(..size_of_val(&earlier[..])).expect("each visit has its coefficient");
                earlier.as_mut_bytes().copy_from_slice(seeds);
            } else {
                links::take_known(bytes, earlier);
                block.tags = has_tags.then(|| Column::take(bytes));
            }
            Ok(block)
        })?;
        if self.stage.questions > 0 && matches!(block, Some(Ok(_))) {
            self.answers.fill(&record.links, earlier)?;
        }
        block.transpose()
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
    tags: Option<Column<'a>>,
}

impl<'a> RecordedBlock<'a> {
    /// Unpacks the pairs and, for each, a bit for each end that names a new visit. Returns the bytes from the first
    /// root's key on. A pair's tag is added to its gate, times [`STAGE_GATES`].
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
        if let Some(tags) = self.tags {
            tags.unpack(old_ends)?;
            pairs.iter_mut().zip(old_ends.iter()).for_each(|(pair, tag)| pair.gate += tag * STAGE_GATES as u32);
        }
        Ok(rest)
    }
}

#[cfg(test)]
mod tests {
    use hashferry_core::local;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        /// A stage is its blocks, whether it asks, and how many answers come at a time. A visit is its link, and whether
        /// the block knew that.
        #[test]
        fn links_read_back_from_the_last_stage_to_the_first(
            stages in vec((vec(vec((0..1u64 << 46, 0..48u32, any::<bool>()), 1..9), 0..4), any::<bool>(), 1..9usize), 1..6),
        ) {
            let world = local::worlds(1, local::Options::default()).unwrap().remove(0);
            let (mut record, mut forest, mut expected) = (Record::new(&world), Forest::new(world.budget()), Vec::new());
            let mut push = |record: &mut Record, known: &[u64], questions| {
                record.push_block(known.len(), &[], &mut forest, |_| &[5]).unwrap();
                record.push_links(known, questions).unwrap();
            };
            for (gate, (blocks, asks, at_a_time)) in stages.iter().enumerate() {
                push(&mut record, &[7, 0], 1);
                record.give_up_stage();
                let (mut answers, mut all) = (Vec::new(), Vec::new());
                for block in blocks {
                    let ids = Vec::from_iter(block.iter().map(|&(id, shift, _)| id >> shift));
                    let known = Vec::from_iter(ids.iter().zip(block).map(|(id, visit)| id * u64::from(visit.2 || !asks)));
                    let asked = answers.len();
                    answers.extend(ids.iter().zip(&known).filter(|(_, known)| *asks && **known == 0).map(|(id, _)| *id));
                    push(&mut record, &known, answers.len() - asked);
                    all.push(ids);
                }
                record.end_stage(gate..gate + 1, [all.concat().len() as u64, 1]).unwrap();
                answers.chunks(*at_a_time).for_each(|some| record.links.push_answers(some.iter().copied(), 46).unwrap());
                expected.push(all);
            }
            let (mut reader, mut found) = (record.reader().unwrap(), Buffer::new(world.budget()));
            for blocks in expected.iter().rev() {
                reader.start(&record);
                for ids in blocks {
                    prop_assert!(reader.next(&record, &mut found).unwrap().is_some());
                    prop_assert_eq!(&found[..], ids);
                }
                prop_assert!(reader.next(&record, &mut found).unwrap().is_none());
                record.pop();
            }
            prop_assert!(record.blocks.is_empty());
        }
    }
}

//! For each visit of the record, the id of the same term's visit before, or 0 if it had none.
//!
//! A term that came to its block with a value brings that id along, and it is recorded with the block. One that the block
//! made may have been 0 before, and the answer to that comes a stage or two later. So answers have a shelf of their own,
//! and a visit with no id takes the next of them, if its stage asked.

mod inherited;

use std::ops::Range;

use hashferry_core::engine::{Shelf, ShelfReader, Shelving};
use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::bits::{self, Reader, Writer, low_bits, set_bits, width_of};
use multiversion::multiversion;

pub use self::inherited::OldAnswers;
use super::limits::ANSWERS_PER_RUN;

const ANSWERS: &str = "the record's answers";
const COUNTS: &str = "counts of answers";

/// The ids that share one mask.
const ROW: usize = 56;

/// Appends the width of a block's ids, and then their rows.
#[inline(always)]
pub fn pack_known(earlier: &[u64], bytes: &mut Buffer<u8>) -> Result<()> {
    let width = width_of(earlier.iter().fold(0, |all, id| all | id));
    bits::append(
        bytes,
        8 + earlier.len() * (1 + width as usize),
        #[inline(always)]
        |writer| {
            writer.put(width.into(), 8);
            for ids in earlier.chunks(ROW) {
                put_row(writer, ids, width);
            }
        },
    )
}

/// Takes those off the front of some bytes.
#[inline(always)]
pub fn take_known(bytes: &mut &[u8], earlier: &mut [u64]) {
    let mut known = Reader::new(bytes);
    let width = known.take(8) as u32;
    take_rows(&mut known, earlier, width);
    *bytes = known.rest();
}

/// A row is a mask of the ids that are not 0, and then those. So no id's place waits for the one before it to be read.
#[inline(always)]
fn put_row(writer: &mut Writer<'_>, ids: &[u64], width: u32) {
    let present = mask_of_present(ids);
    writer.put(present, ids.len() as u32);
    for place in set_bits(present) {
        writer.put(ids[place], width);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn take_rows<'a>(reader: &mut Reader<'a>, all: &mut [u64], width: u32) {
    let mut own = *reader;
    all.fill(0);
    for ids in all.chunks_mut(ROW) {
        for place in set_bits(own.take(ids.len() as u32)) {
            ids[place] = own.take(width);
        }
    }
    *reader = own;
}

#[inline(always)]
fn mask_of_present(ids: &[u64]) -> u64 {
    ids.iter().enumerate().fold(0, |mask, (place, &id)| mask | u64::from(id != 0) << place)
}

/// Each string is a *run* of answers for one stage, packed like a block's ids.
pub struct Links {
    runs: Shelf,
    /// How many answers each has.
    counts: Buffer<u32>,
}

impl Links {
    pub fn new(world: &World) -> Self {
        Self { runs: Shelf::new(world, ANSWERS, Shelving::Disk), counts: Buffer::new(world.budget()) }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(Self { runs: Shelf::restore(world, ANSWERS, Shelving::Disk)?, counts: world.restore(COUNTS)? })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.runs.save(save.append(COUNTS, &self.counts));
    }

    /// Adds the next answers, which are all for one stage and have up to `width` bits.
    #[inline(always)]
    pub fn push_answers(&mut self, mut answers: impl ExactSizeIterator<Item = u64>, width: u32) -> Result<()> {
        while let count @ 1.. = answers.len().min(ANSWERS_PER_RUN) {
            bits::append(
                self.runs.open(),
                8 + count * (1 + width as usize),
                #[inline(always)]
                |writer| {
                    writer.put(width.into(), 8);
                    let mut row = [0; ROW];
                    for first in (0..count).step_by(ROW) {
                        let ids = &mut row[..ROW.min(count - first)];
                        for (id, answer) in ids.iter_mut().zip(answers.by_ref()) {
                            *id = answer & low_bits(width);
                        }
                        put_row(writer, ids, width);
                    }
                },
            )?;
            self.counts.push(count as u32)?;
            self.runs.seal()?;
        }
        Ok(())
    }

    /// Call when all questions have their answers.
    pub fn reader(&mut self) -> Result<AnswerReader> {
        self.runs.close()?;
        Ok(AnswerReader { runs: self.runs.reader()?, next_run: 0, run: Run::default(), held: [0; HELD], unused: 0..0 })
    }

    /// The runs of a stage with so many questions, which end before the run `end`.
    fn runs_before(&self, end: usize, mut questions: u64) -> Range<usize> {
        let mut start = end;
        while questions > 0 {
            start -= 1;
            questions -= u64::from(self.counts[start]);
        }
        start..end
    }

    /// Frees the answers to the last so many questions.
    pub fn pop(&mut self, questions: u64) {
        self.runs.truncate(self.runs_before(self.counts.len(), questions).start);
        self.counts.truncate(self.runs.len());
    }
}

/// What is left of a run.
#[derive(Clone, Copy, Default)]
struct Run {
    bytes: usize,
    at_bit: usize,
    answers: u32,
    width: u32,
}

pub struct AnswerReader {
    runs: ShelfReader,
    next_run: usize,
    run: Run,
    /// Some rows of the run, unpacked.
    held: [u64; HELD],
    unused: Range<usize>,
}

const HELD: usize = 4 * ROW;

impl AnswerReader {
    /// Starts on the last stage, given its questions and those of the stage before.
    pub fn start(&mut self, links: &Links, [questions, questions_before]: [u64; 2]) {
        let runs = links.runs_before(links.counts.len(), questions);
        (self.next_run, self.run, self.unused) = (runs.start, Run::default(), 0..0);
        self.runs.start(runs, links.runs_before(self.next_run, questions_before));
    }

    /// Gives the next answers to a block's visits with no id.
    pub fn fill(&mut self, links: &Links, earlier: &mut [u64]) -> Result<()> {
        fill(self, links, earlier)
    }

    /// Unpacks the next answers, and returns how many.
    fn hold_more(&mut self, links: &Links) -> Result<usize> {
        if self.run.answers == 0 {
            let run = self.runs.take(std::mem::take)?.expect("every question has its answer");
            self.run = Run { bytes: run.len(), at_bit: 8, answers: links.counts[self.next_run], width: run[0].into() };
            self.next_run += 1;
        }
        let (mut reader, count) =
            (Reader::new(self.runs.last_bytes(self.run.bytes)), HELD.min(self.run.answers as usize));
        reader.skip(self.run.at_bit);
        take_rows(&mut reader, &mut self.held[..count], self.run.width);
        (self.run.at_bit, self.run.answers) = (reader.bits_read(), self.run.answers - count as u32);
        Ok(count)
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn fill(reader: &mut AnswerReader, links: &Links, earlier: &mut [u64]) -> Result<()> {
    let mut unused = reader.unused.clone();
    for ids in earlier.chunks_mut(ROW) {
        for place in set_bits(mask_of_present(ids) ^ low_bits(ids.len() as u32)) {
            if unused.is_empty() {
                unused = 0..reader.hold_more(links)?;
            }
            (ids[place], unused.start) = (reader.held[unused.start], unused.start + 1);
        }
    }
    reader.unused = unused;
    Ok(())
}

//! For each visit of the record, the id of the same term's visit before, or 0 if it had none.
//!
//! A term that came to its block with a value brings that id along, and it is recorded with the block. One that the block
//! made may have been 0 before, and the answer to that comes a stage or two later. So answers have a shelf of their own,
//! and a visit with no id takes the next of them, if its stage asked.

use std::ops::Range;

use hashferry_core::engine::{Shelf, ShelfReader, Shelving};
use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::bits::{self, Reader, low_bits, width_of};

use super::limits::ANSWERS_PER_RUN;

const ANSWERS: &str = "the record's answers";

/// Appends the width of a block's ids, and then an optional one for each visit.
#[inline(always)]
pub fn pack_known(earlier: &[u64], bytes: &mut Buffer<u8>) -> Result<()> {
    let width = width_of(earlier.iter().fold(0, |all, id| all | id));
    bits::append(
        bytes,
        8 + earlier.len() * (1 + width as usize),
        #[inline(always)]
        |writer| {
            writer.put(width.into(), 8);
            earlier.iter().for_each(|&id| writer.put_optional(id != 0, id, width));
        },
    )
}

/// Takes those off the front of some bytes.
#[inline(always)]
pub fn take_known(bytes: &mut &[u8], earlier: &mut [u64]) {
    let mut known = Reader::new(bytes);
    let width = known.take(8) as u32;
    earlier.iter_mut().for_each(|id| *id = known.take_optional(width).1);
    *bytes = known.rest();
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
        Ok(Self { runs: Shelf::restore(world, ANSWERS, Shelving::Disk)?, counts: world.restore("counts of answers")? })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.runs.save(save.append("counts of answers", &self.counts));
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
                    for id in answers.by_ref().take(count) {
                        writer.put_optional(id != 0, id & low_bits(width), width);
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
        Ok(AnswerReader { runs: self.runs.reader()?, next_run: 0, run: Run::default() })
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
}

impl AnswerReader {
    /// Starts on the last stage, given its questions and those of the stage before.
    pub fn start(&mut self, links: &Links, [questions, questions_before]: [u64; 2]) {
        let runs = links.runs_before(links.counts.len(), questions);
        (self.next_run, self.run) = (runs.start, Run::default());
        self.runs.start(runs, links.runs_before(self.next_run, questions_before));
    }

    /// Gives the next answers to a block's visits with no id.
    #[inline(always)]
    pub fn fill(&mut self, links: &Links, mut earlier: &mut [u64]) -> Result<()> {
        loop {
            let (Run { bytes, mut at_bit, mut answers, width }, mut done) = (self.run, 0);
            let bytes = self.runs.last_bytes(bytes);
            for id in earlier.iter_mut() {
                let is_asked = *id == 0;
                if (answers == 0) & is_asked {
                    break;
                }
                let word = std::hint::select_unpredictable(is_asked, bits::load(bytes, at_bit / 8) >> (at_bit % 8), 0);
                let width = width * (word & 1) as u32;
                *id |= word >> 1 & low_bits(width);
                at_bit += usize::from(is_asked) + width as usize;
                (answers, done) = (answers - u32::from(is_asked), done + 1);
            }
            earlier = &mut earlier[done..];
            if earlier.is_empty() {
                (self.run.at_bit, self.run.answers) = (at_bit, answers);
                return Ok(());
            }
            let run = self.runs.take(std::mem::take)?.expect("every question has its answer");
            self.run = Run { bytes: run.len(), at_bit: 8, answers: links.counts[self.next_run], width: run[0].into() };
            self.next_run += 1;
        }
    }
}

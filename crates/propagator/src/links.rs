//! For each visit of the record, the id of the same term's visit before, or 0 if it had none.
//!
//! A term that came to its block with a value brings that id along. One that the block made may have been 0 before, and
//! the answer to that comes a stage or two later. So there are two streams, and a visit with no id in the first takes
//! the next of the second, if its stage asked.

use hashferry_core::{Budget, Buffer, Result, Save, World};
use hashferry_packed::bits::{self, Reader, low_bits, width_of};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A stage in which this rank has visits.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Row {
    start: u64,
    questions: u64,
}

/// What starts and ends each run of answers, so that runs can be found from either side.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Run {
    answers: u32,
    bytes: u32,
}

pub struct Links {
    rows: Buffer<Row>,
    /// For each block, the width of its ids and then an optional one for each visit.
    known: Buffer<u8>,
    answers: Buffer<u8>,
    /// That of the stage which is being built.
    open: Row,
}

impl Links {
    pub fn new(budget: &Budget) -> Self {
        let (rows, open) = (Buffer::new(budget), Row { start: 0, questions: 0 });
        Self { rows, known: Buffer::new(budget), answers: Buffer::new(budget), open }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        let (rows, known) = (world.restore("linked stages")?, world.restore::<u8>("known links")?);
        let open = Row { start: known.len() as u64, questions: 0 };
        Ok(Self { rows, known, answers: world.restore("answered links")?, open })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("linked stages", &self.rows)
            .rewrite("known links", &self.known)
            .rewrite("answered links", &self.answers);
    }

    /// Adds a block's visits. If it has questions, it has one for each visit with no id.
    #[inline(always)]
    pub fn push_block(&mut self, earlier: &[u64], questions: usize) -> Result<()> {
        self.open.questions += questions as u64;
        let width = width_of(earlier.iter().fold(0, |all, id| all | id));
        bits::append(
            &mut self.known,
            8 + earlier.len() * (1 + width as usize),
            #[inline(always)]
            |writer| {
                writer.put(width.into(), 8);
                earlier.iter().for_each(|&id| writer.put_optional(id != 0, id, width));
            },
        )
    }

    /// Keeps the blocks that were added since the last stage.
    pub fn end_stage(&mut self) -> Result<()> {
        let next = Row { start: self.known.len() as u64, questions: 0 };
        let ended = std::mem::replace(&mut self.open, next);
        if ended.start < next.start { self.rows.push(ended) } else { Ok(()) }
    }

    /// Drops them.
    pub fn give_up_stage(&mut self) {
        self.known.truncate(self.open.start as usize);
        self.open.questions = 0;
    }

    /// Adds the next answers, which are all for one stage and have up to `width` bits.
    #[inline(always)]
    pub fn push_answers(&mut self, answers: impl ExactSizeIterator<Item = u64>, width: u32) -> Result<()> {
        let (start, count) = (self.answers.len(), answers.len());
        if count == 0 {
            return Ok(());
        }
        self.answers.extend_by(size_of::<Run>())?;
        bits::append(
            &mut self.answers,
            8 + count * (1 + width as usize),
            #[inline(always)]
            |writer| {
                writer.put(width.into(), 8);
                for id in answers {
                    writer.put_optional(id != 0, id & low_bits(width), width);
                }
            },
        )?;
        let run = Run { answers: count as u32, bytes: (self.answers.len() + size_of::<Run>() - start) as u32 };
        self.answers[start..][..size_of::<Run>()].copy_from_slice(run.as_bytes());
        self.answers.extend_from_slice(run.as_bytes())
    }

    /// Where the last stage's answers start.
    fn last_answers(&self, row: Row) -> usize {
        let (mut start, mut left) = (self.answers.len(), row.questions);
        while left > 0 {
            let (_, run) = Run::read_from_suffix(&self.answers[..start]).expect("every question has its answer");
            (start, left) = (start - run.bytes as usize, left - u64::from(run.answers));
        }
        start
    }

    /// Those of the last stage in which this rank has visits.
    pub fn last(&self) -> LastLinks<'_> {
        let row = self.rows.last().copied().unwrap_or(self.open);
        let (known, runs) = (&self.known[row.start as usize..], &self.answers[self.last_answers(row)..]);
        LastLinks { known, has_asked: row.questions > 0, runs, run: Reader::new(&[]), left_in_run: 0, width: 0 }
    }

    /// Frees them.
    pub fn pop(&mut self) {
        let Some(&row) = self.rows.last() else { return };
        self.answers.truncate(self.last_answers(row));
        self.known.truncate(row.start as usize);
        self.rows.truncate(self.rows.len() - 1);
        self.open.start = row.start;
        [&mut self.answers, &mut self.known].into_iter().for_each(Buffer::shrink_to_fit);
    }
}

pub struct LastLinks<'a> {
    known: &'a [u8],
    has_asked: bool,
    runs: &'a [u8],
    run: Reader<'a>,
    left_in_run: u32,
    width: u32,
}

impl LastLinks<'_> {
    /// Sets those of the next block's visits.
    #[inline(always)]
    pub fn fill(&mut self, earlier: &mut [u64]) {
        let mut known = Reader::new(self.known);
        let width = known.take(8) as u32;
        earlier.iter_mut().for_each(|id| *id = known.take_optional(width).1);
        self.known = known.rest();
        if !self.has_asked {
            return;
        }
        for id in earlier {
            let is_asked = *id == 0;
            if (self.left_in_run == 0) & is_asked {
                self.next_run();
            }
            let word = std::hint::select_unpredictable(is_asked, self.run.peek(), 0);
            let width = self.width * (word & 1) as u32;
            *id |= word >> 1 & low_bits(width);
            self.run.skip(usize::from(is_asked) + width as usize);
            self.left_in_run -= u32::from(is_asked);
        }
    }

    #[cold]
    fn next_run(&mut self) {
        let (run, body) = Run::read_from_prefix(self.runs).expect("every question has its answer");
        (self.run, self.left_in_run, self.runs) = (Reader::new(body), run.answers, &self.runs[run.bytes as usize..]);
        self.width = self.run.take(8) as u32;
    }
}

#[cfg(test)]
mod tests {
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
            stages in vec((vec(vec((0..1u64 << 38, 0..40u32, any::<bool>()), 1..9), 1..4), any::<bool>(), 1..9usize), 1..6),
        ) {
            let (mut links, mut expected) = (Links::new(&Budget::unlimited()), Vec::new());
            for (blocks, asks, at_a_time) in &stages {
                links.push_block(&[7, 0], 1).unwrap();
                links.give_up_stage();
                let (mut answers, mut all) = (Vec::new(), Vec::new());
                for block in blocks {
                    let ids = Vec::from_iter(block.iter().map(|&(id, shift, _)| id >> shift));
                    let known = Vec::from_iter(ids.iter().zip(block).map(|(id, visit)| id * u64::from(visit.2 || !asks)));
                    let asked = answers.len();
                    answers.extend(ids.iter().zip(&known).filter(|(_, known)| *asks && **known == 0).map(|(id, _)| *id));
                    links.push_block(&known, answers.len() - asked).unwrap();
                    all.push(ids);
                }
                links.end_stage().unwrap();
                answers.chunks(*at_a_time).for_each(|some| links.push_answers(some.iter().copied(), 38).unwrap());
                expected.push(all);
            }
            for blocks in expected.iter().rev() {
                let mut last = links.last();
                for ids in blocks {
                    let mut found = vec![9; ids.len()];
                    last.fill(&mut found);
                    prop_assert_eq!(&found, ids);
                }
                links.pop();
            }
            prop_assert!(links.known.is_empty() && links.answers.is_empty());
        }
    }
}

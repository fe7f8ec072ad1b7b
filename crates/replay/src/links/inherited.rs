//! An old rank's answers, in the order of its questions.

use hashferry_core::engine::{self, OldShelf, ShelfReader};
use hashferry_core::{Buffer, Error, Result, World};
use hashferry_packed::bits::{low_bits, set_bits};

use super::{ANSWERS, COUNTS, Links, ROW, mask_of_present, take_known};

pub struct OldAnswers {
    saved: OldShelf,
    /// Those that were still on their way at the cut, and their shelf.
    late: (ShelfReader, Links),
    /// Of the runs of both.
    counts: Buffer<u32>,
    next_run: usize,
    /// The last run, and how much of it has been given out.
    run: Buffer<u64>,
    used: usize,
}

impl OldAnswers {
    pub fn open(world: &mut World, mut late: Links) -> Result<Self> {
        let mut old = engine::commits_mut(world).own_old_rank()?;
        let (saved, mut counts) = (old.old_shelf(ANSWERS)?, old.array_or_empty(COUNTS)?);
        counts.extend_from_slice(&late.counts)?;
        late.runs.close()?;
        Ok(Self {
            saved,
            late: (late.runs.reader()?, late),
            counts,
            next_run: 0,
            run: Buffer::new(world.budget()),
            used: 0,
        })
    }

    /// Gives the next to a block's visits with no id, and returns how many.
    #[inline(always)]
    pub fn fill(&mut self, earlier: &mut [u64]) -> Result<u64> {
        let mut count = 0;
        for ids in earlier.chunks_mut(ROW) {
            for place in set_bits(mask_of_present(ids) ^ low_bits(ids.len() as u32)) {
                if self.used == self.run.len() {
                    self.unpack_next_run()?;
                }
                (ids[place], self.used, count) = (self.run[self.used], self.used + 1, count + 1);
            }
        }
        Ok(count)
    }

    #[cold]
    fn unpack_next_run(&mut self) -> Result<()> {
        let count = self.counts.get(self.next_run).filter(|&&count| count > 0);
        let count = *count.ok_or_else(|| Error::Malformed("an old rank has more questions than answers".into()))?;
        let mut bytes = match self.next_run.checked_sub(self.saved.len()) {
            None => self.saved.string(self.next_run)?,
            Some(run) => self.late.0.get(run..self.late.1.counts.len(), 0..0)?,
        };
        self.run.set_len(count as usize)?;
        take_known(&mut bytes, &mut self.run);
        (self.next_run, self.used) = (self.next_run + 1, 0);
        Ok(())
    }
}

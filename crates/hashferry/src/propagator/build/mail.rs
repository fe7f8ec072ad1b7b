//! The notices about zeros that a rank has yet to send, the answers that it owes, and those that it awaits.
//!
//! No value depends on an answer. So notices ride with the next stage's terms, and their answers with the pass after.
//! A term has at most one notice in a stage's passes, so their order does not matter.

use super::notice::{Filing, Notice, Packing};
use super::zeros::{LOOKUPS, Zeros};
use crate::propagator::data::bits::{Five, to_five};
use crate::{Budget, Buffer, Result, Save, World};

pub struct Mail {
    pub unsent: Buffer<Notice>,
    /// The rank that was sent each question of the last pass.
    pub asked: Buffer<u32>,
    /// The answers to the questions that came in the last pass, and for each rank that asked, itself and how many.
    pub owed: Buffer<Five>,
    pub askers: Buffer<[u32; 2]>,
    pub zeros: Zeros,
    /// Notices that have arrived, and wait for more to be looked up with.
    inbox: Vec<Notice>,
}

impl Mail {
    pub fn new(budget: &Budget) -> Self {
        let (unsent, asked, owed) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Self { unsent, asked, owed, askers: Buffer::new(budget), zeros: Zeros::new(budget), inbox: Vec::new() }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(Self {
            unsent: world.restore("unsent notices")?,
            asked: world.restore("asked ranks")?,
            owed: world.restore("owed answers")?,
            askers: world.restore("asking ranks")?,
            zeros: Zeros::restore(world)?,
            inbox: Vec::new(),
        })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("unsent notices", &self.unsent)
            .rewrite("asked ranks", &self.asked)
            .rewrite("owed answers", &self.owed)
            .rewrite("asking ranks", &self.askers);
        self.zeros.save(save);
    }

    pub fn free_spare(&mut self) {
        self.unsent.trim();
        self.asked.trim();
        self.owed.trim();
    }

    pub fn age(&mut self) {
        self.unsent.age();
        self.asked.age();
        self.owed.age();
    }

    /// Takes in one rank's notices. The last few wait for [`flush`](Self::flush).
    #[inline(always)]
    pub fn receive(&mut self, source: u32, packing: Packing, notices: &[u8]) -> Result<()> {
        let mut questions = 0;
        for notice in notices.chunks_exact(packing.notice_bytes()).map(|bytes| packing.read(bytes)) {
            questions += u32::from(notice.asks());
            self.inbox.push(notice);
            if self.inbox.len() == LOOKUPS {
                self.flush(packing)?;
            }
        }
        if questions > 0 { self.askers.push([source, questions]) } else { Ok(()) }
    }

    pub fn flush(&mut self, packing: Packing) -> Result<()> {
        if self.inbox.is_empty() {
            return Ok(());
        }
        let (mut earlier, start, mut count) = ([Filing::NONE; LOOKUPS], self.owed.len(), 0);
        self.zeros.apply(packing, &self.inbox, &mut earlier)?;
        let owed = self.owed.extend_by(LOOKUPS)?;
        for (notice, earlier) in self.inbox.drain(..).zip(earlier) {
            owed[count] = to_five(earlier.visit());
            count += usize::from(notice.asks());
        }
        self.owed.truncate(start + count);
        Ok(())
    }
}

//! The notices about zeros that a rank has yet to send, the answers that it owes, and those that it awaits.
//!
//! No value depends on an answer. So notices ride with the next stage's terms, and their answers with the pass after.
//! A term has at most one notice in a stage's passes, so their order does not matter.

use hashferry_core::{Budget, Buffer, Result, Save, World, engine};
use hashferry_packed::bits::{Six, to_six};

use super::exchange::malformed;
use super::fingerprint::{Tail, Width};
use super::homes::Loads;
use super::load::Load;
use super::notice::{Delivered, Notice, Packing};
use super::overflow::Overflow;
use super::zeros::{LOOKUPS, Zeros};

/// Layouts 1 and 2 had shorter notices under another name. Only their terms afresh are used, and those have no mail.
pub const NOTICES: &str = "notices to send";
pub const WIDTH: &str = "width of fingerprints";
pub const TAILS: &str = "unsent tails";
pub const ASKED: &str = "asked ranks";
pub const OWED: &str = "owed answers";
pub const ASKERS: &str = "asking ranks";

/// A survey looks at one notice in so many.
const SAMPLED_ONE_IN: usize = 32;

/// A rank keeps one unsent notice in memory for so many filed terms, and at least two passes' worth.
const FILED_PER_KEPT: usize = 8;
const LEAST_KEPT: usize = 1 << 17;

pub struct Unsent {
    pub width: Width,
    pub notices: Buffer<Notice>,
    /// One for each notice, or none if fingerprints are narrow.
    pub tails: Buffer<Tail>,
    /// Those that come after them.
    overflow: Option<Overflow>,
}

impl Unsent {
    fn new(budget: &Budget, width: Width) -> Self {
        Self { width, notices: Buffer::new(budget), tails: Buffer::new(budget), overflow: None }
    }

    pub fn take(&mut self, budget: &Budget) -> Self {
        std::mem::replace(self, Self::new(budget, self.width))
    }

    pub fn push(&mut self, (notice, tail): (Notice, Tail)) -> Result<()> {
        let (notices, tails) = self.extend_by(1)?;
        notices.fill(notice);
        tails.fill(tail);
        Ok(())
    }

    pub fn sample(&self, loads: &mut Loads) {
        let all = self.len() + self.overflow.as_ref().map_or(0, |overflow| overflow.len);
        for some in self.notices.chunks(SAMPLED_ONE_IN) {
            loads.notices[usize::from(some[0].mark())] += Load::new((some.len() * all / self.len()) as u64);
        }
    }

    /// After a block has added its own.
    pub fn shelve_excess(&mut self) -> Result<()> {
        self.overflow.iter_mut().try_for_each(|overflow| overflow.take_from(&mut self.notices, &mut self.tails))
    }

    /// Takes back shelved ones until more than `wanted` follow the first `sent`. It may drop those, and returns how many are left of them.
    pub fn refill(&mut self, sent: usize, wanted: usize) -> Result<usize> {
        let Some(overflow) =
            self.overflow.as_mut().filter(|overflow| overflow.len > 0 && self.notices.len() - sent <= wanted)
        else {
            return Ok(sent);
        };
        let (left, sent_tails) = (self.notices.len() - sent, sent.min(self.tails.len()));
        self.notices.copy_within(sent.., 0);
        self.tails.copy_within(sent_tails.., 0);
        self.notices.truncate(left);
        self.tails.truncate(left);
        while overflow.len > 0 && self.notices.len() <= wanted {
            overflow.give_back(&mut self.notices, &mut self.tails)?;
        }
        if overflow.len == 0 {
            overflow.clear();
        }
        Ok(0)
    }

    /// Those in memory. There are some if any is shelved.
    pub fn len(&self) -> usize {
        self.notices.len()
    }

    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }

    pub fn clear(&mut self) {
        self.notices.clear();
        self.tails.clear();
        self.overflow.iter_mut().for_each(Overflow::clear);
    }

    #[inline(always)]
    pub fn extend_by(&mut self, count: usize) -> Result<(&mut [Notice], &mut [Tail])> {
        let tails = if self.width == Width::Wide { count } else { 0 };
        Ok((self.notices.extend_by(count)?, self.tails.extend_by(tails)?))
    }
}

pub struct Mail {
    pub unsent: Unsent,
    /// The rank that was sent each question of the last pass.
    pub asked: Buffer<u32>,
    /// The answers to the questions that came in the last pass, and for each rank that asked, itself and how many.
    pub owed: Buffer<Six>,
    pub askers: Buffer<[u32; 2]>,
    pub zeros: Zeros,
    inbox: Box<Inbox>,
}

/// Notices that have arrived, and wait for more to be looked up with.
struct Inbox {
    notices: [Delivered; LOOKUPS],
    asks: [bool; LOOKUPS],
    len: usize,
}

impl Inbox {
    fn new() -> Box<Self> {
        Box::new(Self { notices: [Delivered::default(); LOOKUPS], asks: [false; LOOKUPS], len: 0 })
    }
}

impl Mail {
    pub fn new(world: &World, width: Width) -> Result<Self> {
        let budget = world.budget();
        // Passes land in the notices' memory while that is idle.
        let unsent = Unsent { notices: engine::landing_buffer(world), ..Unsent::new(budget, width) };
        let (asked, owed) = (Buffer::new(budget), Buffer::new(budget));
        Ok(Self { unsent, asked, owed, askers: Buffer::new(budget), zeros: Zeros::new(world)?, inbox: Inbox::new() })
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        let width = world.saved().optional_value(WIDTH)?.unwrap_or_default();
        if !world.saved().has(NOTICES)? {
            return Self::new(world, width);
        }
        let tails = if width == Width::Wide { world.restore(TAILS)? } else { Buffer::new(world.budget()) };
        Ok(Self {
            unsent: Unsent { width, notices: world.restore(NOTICES)?, tails, overflow: Overflow::restore(world)? },
            asked: world.restore(ASKED)?,
            owed: world.restore(OWED)?,
            askers: world.restore(ASKERS)?,
            zeros: Zeros::restore(world)?,
            inbox: Inbox::new(),
        })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value(WIDTH, &self.unsent.width)
            .rewrite(NOTICES, &self.unsent.notices)
            .rewrite(TAILS, &self.unsent.tails)
            .rewrite(ASKED, &self.asked)
            .rewrite(OWED, &self.owed)
            .rewrite(ASKERS, &self.askers);
        self.unsent.overflow.iter().for_each(|overflow| overflow.save(save));
        self.zeros.save(save);
    }

    /// Comes before the blocks of a stage that files.
    pub fn await_blocks(&mut self, world: &World) {
        let kept = LEAST_KEPT.max(self.zeros.len() / FILED_PER_KEPT);
        self.unsent.overflow.get_or_insert_with(|| Overflow::new(world, kept)).renew(world, kept);
    }

    pub fn end_blocks(&mut self) -> Result<()> {
        self.unsent.overflow.iter_mut().try_for_each(Overflow::seal)
    }

    pub fn free_spare(&mut self) {
        self.unsent.notices.trim();
        self.unsent.tails.trim();
        self.asked.trim();
        self.owed.trim();
    }

    pub fn age(&mut self) {
        self.unsent.notices.age();
        self.unsent.tails.age();
        self.asked.age();
        self.owed.age();
    }

    /// Takes so many notices of one rank off the front of its lane. The last few wait for [`flush`](Self::flush).
    #[inline(always)]
    pub fn receive(&mut self, source: u32, packing: Packing, mut count: usize, lane: &mut &[u8]) -> Result<()> {
        let (mut questions, mut rest) = (0, *lane);
        while count > 0 {
            let Inbox { notices, asks, len } = &mut *self.inbox;
            let taken = count.min(LOOKUPS - *len);
            for (notice, asks) in notices[*len..][..taken].iter_mut().zip(&mut asks[*len..]) {
                (*notice, *asks) = packing.take(&mut rest).ok_or_else(malformed)?;
                self.zeros.fetch(notice);
                questions += u32::from(*asks);
            }
            (*len, count) = (*len + taken, count - taken);
            if *len == LOOKUPS {
                self.flush(packing)?;
            }
        }
        *lane = rest;
        if questions > 0 { self.askers.push([source, questions]) } else { Ok(()) }
    }

    pub fn flush(&mut self, packing: Packing) -> Result<()> {
        let len = std::mem::take(&mut self.inbox.len);
        if len == 0 {
            return Ok(());
        }
        let (earlier, start, mut count) = (self.zeros.apply(packing, &self.inbox.notices, len)?, self.owed.len(), 0);
        let owed = self.owed.extend_by(len)?;
        for (&asks, earlier) in self.inbox.asks[..len].iter().zip(&earlier) {
            owed[count] = to_six(earlier.visit());
            count += usize::from(asks);
        }
        self.owed.truncate(start + count);
        Ok(())
    }
}

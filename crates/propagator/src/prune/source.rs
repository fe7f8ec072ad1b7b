//! The kept part of the record's last stage, a block at a time.

use hashferry_core::Result;

use super::piece::{Draft, Pieces};
use super::requests::{Requests, User};
use super::select::Selector;
use crate::limits::SMALL_STAGE;
use crate::record::{Record, RecordedBlock};

pub struct Selection<'a, B, L> {
    blocks: B,
    /// Sets the next block's `earlier`.
    links: L,
    is_first: bool,
    /// Those of the blocks that are left.
    users: &'a [User],
    selector: &'a mut Selector,
    /// The users and the keys of a block that is selected, and in no draft yet.
    pending: Option<(&'a [User], &'a [u8])>,
}

pub fn of_last_stage<'a>(
    record: &'a Record,
    users: &'a [User],
    selector: &'a mut Selector,
) -> Selection<'a, impl Iterator<Item = RecordedBlock<'a>>, impl FnMut(&mut [u64])> {
    let (is_first, mut links, mut seeds) = (record.stages.len() == 1, record.links.last(), record.seeds.iter());
    let links = move |earlier: &mut [u64]| match is_first {
        true => earlier.iter_mut().zip(&mut seeds).for_each(|(bits, seed)| *bits = seed.to_bits()),
        false => links.fill(earlier),
    };
    Selection { blocks: record.last_blocks(), links, is_first, users, selector, pending: None }
}

impl<'a, B: Iterator<Item = RecordedBlock<'a>>, L: FnMut(&mut [u64])> Selection<'a, B, L> {
    /// Adds the next block that keeps anything, unless there is none or the draft has no room for it.
    pub fn add_to(&mut self, draft: &mut Draft, requests: &mut Requests) -> Result<bool> {
        while self.pending.is_none() {
            let Some(block) = self.blocks.next() else { return Ok(false) };
            let users = self.users.split_off(..block.visits).expect("there is a user for each visit");
            self.selector.earlier.set_len(users.len())?;
            (self.links)(&mut self.selector.earlier);
            let keys = self.selector.select(block, users, self.is_first, requests)?;
            self.pending = (self.selector.kept_visits() > 0).then_some((users, keys));
        }
        let has_room = draft.has_room(self.selector.kept_visits());
        let Some((users, keys)) = self.pending.take_if(|_| has_room) else { return Ok(false) };
        self.selector.append(keys, users, draft).map(|()| true)
    }

    /// Makes pieces of the next blocks, until there are none left or the stage is known not to be small.
    pub fn make_pieces(&mut self, pieces: &mut Pieces, draft: &mut Draft, requests: &mut Requests) -> Result<()> {
        draft.clear();
        while pieces.size <= SMALL_STAGE && self.add_to(draft, requests)? {
            pieces.push(draft.as_piece())?;
            draft.clear();
        }
        Ok(())
    }
}

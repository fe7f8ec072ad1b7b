//! The kept part of the record's last stage, a pass at a time.

use std::iter::Peekable;

use hashferry_core::Result;

use super::moving::Parcels;
use super::parcel::Context;
use super::requests::{Requests, User};
use super::select::Selector;
use crate::record::{Record, RecordedBlock};

pub struct Selection<'a, B: Iterator, L> {
    blocks: Peekable<B>,
    /// Sets the next block's `earlier`.
    links: L,
    /// Those of the blocks that are left.
    users: &'a [User],
    selector: &'a mut Selector,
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
    Selection { blocks: record.last_blocks().peekable(), links, users, selector }
}

impl<'a, B: Iterator<Item = RecordedBlock<'a>>, L: FnMut(&mut [u64])> Selection<'a, B, L> {
    /// Packs what the next blocks keep, until there are none left or the parcels take so many bytes.
    pub fn fill(
        &mut self,
        parcels: &mut Parcels,
        bytes: usize,
        context: Context,
        requests: &mut Requests,
    ) -> Result<()> {
        while let Some(block) = self.blocks.next_if(|_| parcels.held_bytes() < bytes) {
            let users = self.users.split_off(..block.visits).expect("there is a user for each visit");
            self.selector.earlier.set_len(users.len())?;
            (self.links)(&mut self.selector.earlier);
            let keys = self.selector.select(block, users, context.stage == 0, requests)?;
            self.selector.pack(keys, users, context, parcels)?;
        }
        parcels.has_more = self.blocks.peek().is_some();
        Ok(())
    }
}

//! The kept part of the record's last stage, a pass at a time.

use hashferry_core::Result;

use super::moving::Parcels;
use super::parcel::Context;
use super::requests::{Requests, User};
use super::select::Selector;
use crate::record::{Record, RecordReader};

pub struct Selection<'a> {
    pub record: &'a Record,
    /// It has started on the last stage.
    pub reader: &'a mut RecordReader,
    /// Those of the blocks that are left.
    pub users: &'a [User],
    pub selector: &'a mut Selector,
}

impl Selection<'_> {
    /// Packs what the next blocks keep, until there are none left or the parcels take so many bytes.
    pub fn fill(
        &mut self,
        parcels: &mut Parcels,
        bytes: usize,
        context: Context,
        requests: &mut Requests,
    ) -> Result<()> {
        while parcels.held_bytes() < bytes
            && let Some(block) = self.reader.next(self.record, &mut self.selector.earlier)?
        {
            let users = self.users.split_off(..block.visits).expect("there is a user for each visit");
            let keys = self.selector.select(block, users, context.stage == 0, requests)?;
            self.selector.pack(keys, users, context, parcels)?;
        }
        parcels.has_more = !self.users.is_empty();
        if !parcels.has_more {
            self.reader.rest();
        }
        Ok(())
    }
}

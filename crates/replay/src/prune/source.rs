//! The kept part of the record's last stage, a pass at a time.

use std::ops::Range;

use hashferry_core::{Buffer, Result};

use super::moving::Parcels;
use super::parcel::Context;
use super::requests::{Requests, User};
use super::select::Selector;
use super::waiting::Waiting;
use crate::record::{Record, RecordReader};

pub struct Selection<'a> {
    pub record: &'a Record,
    /// It has started on the last stage.
    pub reader: &'a mut RecordReader,
    pub waiting: &'a mut Waiting,
    /// Those of some visits in a row, of which the first have been used. The stage's later visits are untaken.
    pub users: &'a mut Buffer<User>,
    pub used: usize,
    pub untaken: Range<usize>,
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
            while self.users.len() < self.used + block.visits && !self.untaken.is_empty() {
                self.users.copy_within(self.used.., 0);
                self.users.truncate(self.users.len() - std::mem::take(&mut self.used));
                self.waiting.take(&mut self.untaken, self.users)?;
            }
            let users = &self.users[self.used..][..block.visits];
            self.used += block.visits;
            let keys = self.selector.select(block, users, context, requests)?;
            self.selector.pack(keys, users, context, parcels)?;
        }
        parcels.has_more = self.used < self.users.len() || !self.untaken.is_empty();
        if !parcels.has_more {
            self.reader.rest();
        }
        Ok(())
    }
}

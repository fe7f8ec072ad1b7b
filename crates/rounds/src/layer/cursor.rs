//! Handing out a packed list in runs, which end at its blocks and wherever the caller stops.

use std::ops::Range;

use super::Entries;
use super::block::Block;
use super::list::EndList;
use crate::limits::BLOCK;

/// Room for two unpacked blocks. Clearing a new one would cost more than a small layer's whole replay.
pub struct Blocks {
    slots: [Block; 2],
    tags: [Block; 2],
}

impl Default for Blocks {
    #[inline]
    fn default() -> Self {
        Self { slots: [[0; BLOCK]; 2], tags: [[0; BLOCK]; 2] }
    }
}

/// A place in a packed list of slots.
///
/// It unpacks one block ahead, so that the next block's values can be fetched while this one's are used.
pub struct Cursor<'a> {
    record: &'a [u8],
    pub(super) list: EndList,
    blocks: &'a mut Blocks,
    /// The block that is being handed out, and its entries that remain.
    current: usize,
    unused: Range<usize>,
    /// The current block was once the next.
    was_announced: bool,
    next_len: usize,
    pub(super) position: usize,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(record: &'a [u8], list: EndList, position: usize, blocks: &'a mut Blocks) -> Self {
        Self { record, list, blocks, current: 0, unused: 0..0, was_announced: false, next_len: 0, position }
    }

    /// Calls `visit` with the next `count` entries, and each run's place among those.
    #[inline]
    pub fn take(&mut self, count: usize, mut visit: impl FnMut(Entries<'_>, Range<usize>)) {
        let mut done = 0;
        while done < count {
            if self.unused.is_empty() {
                self.next_block();
            }
            let (Blocks { slots, tags }, current) = (&*self.blocks, self.current % 2);
            let run = self.unused.start..self.unused.end.min(self.unused.start + count - done);
            let tags = if self.list.has_tags { &tags[current] } else { &NO_TAGS };
            let entries = Entries {
                next: &slots[1 - current][run.start.min(self.next_len)..run.end.min(self.next_len)],
                was_announced: self.was_announced,
                ..Entries::new(&slots[current][run.clone()], &tags[run.clone()], self.position)
            };
            visit(entries, done..done + run.len());
            (self.unused.start, self.position, done) = (run.end, self.position + run.len(), done + run.len());
        }
    }

    #[inline(never)]
    fn next_block(&mut self) {
        self.was_announced = self.next_len > 0;
        if !self.was_announced {
            self.unpack_next();
        }
        (self.current, self.unused, self.next_len) = (1 - self.current, 0..self.next_len, 0);
        if self.list.remaining > 0 {
            self.unpack_next();
        }
    }

    fn unpack_next(&mut self) {
        let (Blocks { slots, tags }, next) = (&mut *self.blocks, 1 - self.current);
        self.next_len = self.list.unpack_block(self.record, &mut slots[next], &mut tags[next]);
    }
}

pub(super) static NO_TAGS: Block = [0; BLOCK];

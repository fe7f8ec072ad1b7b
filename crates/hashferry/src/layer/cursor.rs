//! Handing out a packed list in runs, which end at its blocks and wherever the caller stops.

use std::ops::Range;

use super::Entries;
use super::block::Block;
use super::list::EndList;
use crate::limits::BLOCK;

/// Room for an unpacked block. Clearing a new one would cost more than a small layer's whole replay.
pub(crate) struct Blocks {
    slots: Block,
    tags: Block,
}

impl Blocks {
    pub fn new() -> Self {
        Self { slots: [0; BLOCK], tags: [0; BLOCK] }
    }
}

pub(crate) struct Cursor<'a> {
    record: &'a [u8],
    pub(super) list: EndList,
    blocks: &'a mut Blocks,
    /// The unpacked entries that have not been handed out.
    unused: Range<usize>,
    pub(super) position: usize,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(record: &'a [u8], list: EndList, position: usize, blocks: &'a mut Blocks) -> Self {
        Self { record, list, blocks, unused: 0..0, position }
    }

    /// Calls `visit` with the next `count` entries, and each run's place among those.
    #[inline]
    pub fn take(&mut self, count: usize, mut visit: impl FnMut(Entries<'_>, Range<usize>)) {
        let Blocks { slots, tags } = self.blocks;
        let mut done = 0;
        while done < count {
            if self.unused.is_empty() {
                self.unused = 0..self.list.unpack_block(self.record, slots, tags);
            }
            let run = self.unused.start..self.unused.end.min(self.unused.start + count - done);
            let tags = if self.list.has_tags { &*tags } else { &NO_TAGS };
            visit(Entries::new(&slots[run.clone()], &tags[run.clone()], self.position), done..done + run.len());
            (self.unused.start, self.position, done) = (run.end, self.position + run.len(), done + run.len());
        }
    }
}

pub(crate) static NO_TAGS: Block = [0; BLOCK];

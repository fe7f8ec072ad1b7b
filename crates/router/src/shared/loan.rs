//! A rank's [boxes](super::boxes), as routers see them.
//!
//! Routers read and write them through their file. Mapped, the frames of all ranks would be resident in the agent too.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::fence;
use std::sync::{Arc, Weak};

use rustix::buffer::spare_capacity;

use super::{Bells, Reasons, Tally};
use crate::limits::{BOX_BYTES, BOXES};
use crate::wire::{Span, malformed};

/// Whom to tell when a loan comes back.
pub(crate) struct Owner {
    pub bells: Arc<Bells>,
    pub post: usize,
    /// Of its router.
    pub place: usize,
    pub doorbell: Arc<File>,
}

/// Finds what one rank names of its boxes.
pub(crate) struct Lender {
    owner: Arc<Owner>,
    /// With where the boxes start. `None` if ranks have none.
    file: Option<(Arc<File>, u64)>,
}

impl Lender {
    pub fn new(owner: Owner, file: Option<(Arc<File>, u64)>) -> Self {
        Self { owner: Arc::new(owner), file }
    }

    pub fn tally(&self) -> Tally<'_> {
        self.owner.bells.tally(self.owner.post)
    }

    /// Fails unless the span lies within one of this rank's boxes.
    pub fn stretch(&self, Span { start, bytes }: Span) -> io::Result<Stretch> {
        let is_inside = start / BOX_BYTES < BOXES as u64 && bytes <= BOX_BYTES - start % BOX_BYTES;
        let (file, offset) = self.file.as_ref().filter(|_| is_inside).ok_or_else(malformed)?;
        Ok(Stretch { file: file.clone(), start: offset + start, bytes: bytes as usize })
    }

    /// Stands for one frame that the rank has lent. If it `wakes_router`, that router too hears when it comes back.
    pub fn receipt(&self, wakes_router: bool) -> Arc<Receipt> {
        Arc::new(Receipt { owner: self.owner.clone(), wakes_router })
    }
}

/// Some bytes of a box. Their rank leaves them alone until it is told that routers are done with them.
#[derive(Clone)]
pub(crate) struct Stretch {
    file: Arc<File>,
    start: u64,
    bytes: usize,
}

impl Stretch {
    pub fn len(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn part(&self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.bytes);
        Self { file: self.file.clone(), start: self.start + range.start as u64, bytes: range.len() }
    }

    /// Leaves out the first bytes.
    pub fn skip(&mut self, bytes: usize) {
        assert!(bytes <= self.bytes);
        (self.start, self.bytes) = (self.start + bytes as u64, self.bytes - bytes);
    }

    pub fn read(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, self.place_of(offset, into.len())?)
    }

    /// Appends all of it.
    pub fn append_to(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let (start, end) = (bytes.len(), bytes.len() + self.bytes);
        bytes.reserve_exact(self.bytes);
        // Zeroing the room first would cost half as much as the copy.
        if self.bytes > 0 && bytes.capacity() == end {
            rustix::io::retry_on_intr(|| rustix::io::pread(&self.file, spare_capacity(bytes), self.start))?;
        }
        let filled = bytes.len();
        bytes.resize(end, 0);
        self.read(filled - start, &mut bytes[filled..])
    }

    pub fn write(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.place_of(offset, bytes.len())?)
    }

    fn place_of(&self, offset: usize, bytes: usize) -> io::Result<u64> {
        let is_inside = offset.checked_add(bytes).is_some_and(|end| end <= self.bytes);
        is_inside.then_some(self.start + offset as u64).ok_or_else(malformed)
    }
}

/// The rank has its frame back when the last loan of it is dropped, by whichever router.
pub(crate) struct Receipt {
    owner: Arc<Owner>,
    wakes_router: bool,
}

impl Receipt {
    pub fn is_returned(receipt: &Weak<Self>) -> bool {
        let is_returned = receipt.strong_count() == 0;
        fence(Acquire);
        is_returned
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        let Owner { bells, post, place, doorbell } = &*self.owner;
        bells.tally(*post).note_return();
        fence(SeqCst);
        bells.rank(*post).wake_rank(Reasons::RETURN);
        bells.router(*place).wake_router(Reasons::DATA.only_if(self.wakes_router), doorbell);
    }
}

/// Bytes that stay where they lie until it is their turn to travel.
#[derive(Clone)]
pub(crate) struct LentBytes {
    pub bytes: Stretch,
    /// `None` if nobody waits for them.
    pub receipt: Option<Arc<Receipt>>,
}

impl LentBytes {
    /// Splits off the loan of its first bytes.
    pub fn take(&mut self, bytes: usize) -> Self {
        let first = Self { bytes: self.bytes.part(0..bytes), receipt: self.receipt.clone() };
        self.bytes.skip(bytes);
        first
    }
}

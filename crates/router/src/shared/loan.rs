//! A rank's [boxes](super::boxes), as routers see them.
#![allow(unsafe_code)]

use std::fs::File;
use std::ops::{Deref, Range};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::fence;
use std::sync::{Arc, Weak};
use std::{io, slice};

use hashferry_control::SharedMemory;
use hashferry_control::mapping::{Advice, advise};
use rustix::param::page_size;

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

/// Maps as much of one rank's boxes as that rank has named.
pub(crate) struct Lender {
    owner: Arc<Owner>,
    /// With where the boxes start. `None` if ranks have none.
    file: Option<(Arc<File>, u64)>,
    mapped: [Option<Stretch>; BOXES],
}

impl Lender {
    pub fn new(owner: Owner, file: Option<(Arc<File>, u64)>) -> Self {
        Self { owner: Arc::new(owner), file, mapped: Default::default() }
    }

    pub fn tally(&self) -> Tally<'_> {
        self.owner.bells.tally(self.owner.post)
    }

    /// Fails unless the span lies within one of this rank's boxes.
    pub fn stretch(&mut self, Span { start, bytes }: Span) -> io::Result<Stretch> {
        let (index, start) = (start / BOX_BYTES, start % BOX_BYTES);
        let end = start.checked_add(bytes).filter(|&end| end <= BOX_BYTES).ok_or_else(malformed)? as usize;
        let ((file, offset), mapped) =
            self.file.as_ref().zip(self.mapped.get_mut(index as usize)).ok_or_else(malformed)?;
        let whole = match mapped {
            Some(whole) if end <= whole.len() => whole,
            // The old mapping lasts as long as its loans.
            _ => {
                mapped.insert(Stretch::map(file, offset + index * BOX_BYTES, end.next_power_of_two().max(page_size()))?)
            }
        };
        Ok(whole.part(start as usize..end))
    }

    /// Stands for one frame that the rank has lent. If it `wakes_router`, that router too hears when it comes back.
    pub fn receipt(&self, wakes_router: bool) -> Arc<Receipt> {
        Arc::new(Receipt { owner: self.owner.clone(), wakes_router })
    }
}

/// Some bytes of a box. Their rank leaves them alone until it is told that routers are done with them.
#[derive(Clone)]
pub(crate) struct Stretch {
    memory: Arc<SharedMemory>,
    range: Range<usize>,
}

impl Stretch {
    fn map(file: &File, offset: u64, bytes: usize) -> io::Result<Self> {
        let memory = SharedMemory::map(file, offset, bytes)?;
        // SAFETY: this advice leaves the contents alone.
        let _ = NonNull::new(memory.as_ptr()).map(|start| unsafe { advise(start, bytes, Advice::NotHuge) });
        Ok(Self { memory: Arc::new(memory), range: 0..bytes })
    }

    pub fn part(&self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.len());
        Self { memory: self.memory.clone(), range: self.range.start + range.start..self.range.start + range.end }
    }

    /// Leaves out the first bytes.
    pub fn skip(&mut self, bytes: usize) {
        assert!(bytes <= self.len());
        self.range.start += bytes;
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: the range lies in the mapping, and a rank names no byte for two uses at once.
        unsafe { slice::from_raw_parts_mut(self.memory.as_ptr().add(self.range.start), self.range.len()) }
    }
}

impl Deref for Stretch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: as in `bytes_mut`.
        unsafe { slice::from_raw_parts(self.memory.as_ptr().add(self.range.start), self.range.len()) }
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

/// Bytes that travel from where they lie.
#[derive(Clone)]
pub(crate) struct Loan {
    pub bytes: Stretch,
    /// `None` if nobody waits for them.
    pub receipt: Option<Arc<Receipt>>,
}

impl Loan {
    /// The loan of some of these very bytes.
    pub fn part(&self, bytes: &[u8]) -> Self {
        let start = bytes.as_ptr().addr() - self.bytes.as_ptr().addr();
        Self { bytes: self.bytes.part(start..start + bytes.len()), receipt: self.receipt.clone() }
    }
}

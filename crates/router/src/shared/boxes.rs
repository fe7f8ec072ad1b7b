//! A rank's boxes: buffers that lie in a shared file, so that routers can send from them and receive into them.
//!
//! Each box has a stretch of the file that is far larger than any buffer. Only the pages that are written exist. Each
//! router's ranks have a file of their own, since the kernel lets only one thread write to a file at a time.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use hashferry_control::address_space_bytes;
use hashferry_control::mapping::{Advice, advise, map_shared, remap, unmap};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Resource, getrlimit};

use crate::limits::{BOX_BYTES, BOXES};
use crate::wire::Span;

/// Whether this process's limits allow boxes. Some count the addresses or the length of file that boxes leave unused.
pub fn may_have_boxes() -> bool {
    getrlimit(Resource::Fsize).current.is_none() && address_space_bytes().is_none()
}

/// All the boxes of one rank.
#[derive(Debug)]
pub struct Boxes {
    file: File,
    offset: u64,
    /// A forked child shares the pages, and must not free them.
    process: u32,
    /// A bit for each box that routers may be using.
    lent: AtomicU32,
    /// The addresses of each box that is in use.
    mapped: Mutex<[Option<Range<usize>>; BOXES]>,
}

impl Boxes {
    pub(super) fn new(file: File, offset: u64) -> Arc<Self> {
        const { assert!(BOXES <= u32::BITS as usize) };
        Arc::new(Self { file, offset, process: std::process::id(), lent: 0.into(), mapped: Mutex::default() })
    }

    /// An empty box, unless all are in use.
    pub fn take(self: &Arc<Self>) -> Option<SharedBox> {
        let mut mapped = self.mapped();
        let index = mapped.iter().position(Option::is_none)?;
        mapped[index] = Some(0..0);
        Some(SharedBox { pages: BoxPages { boxes: self.clone(), index }, mapping: None })
    }

    /// How routers know the bytes from this address to the end of its box's mapping. `None` if it lies in no box.
    pub fn span_from(&self, start: *const u8) -> Option<Span> {
        (0..).zip(&*self.mapped()).find_map(|(index, addresses)| {
            let addresses = addresses.as_ref().filter(|addresses| addresses.contains(&start.addr()))?;
            let (before, after) = (start.addr() - addresses.start, addresses.end - start.addr());
            Some(Span { start: index * BOX_BYTES + before as u64, bytes: after as u64 })
        })
    }

    /// Says that routers may be using a span's box. None of its pages is freed meanwhile, or a partner could be sent zeros.
    pub fn lend(&self, span: Span) {
        self.lent.fetch_or(1 << (span.start / BOX_BYTES), Relaxed);
    }

    /// Says that they use none any more.
    pub fn end_loans(&self) {
        self.lent.store(0, Relaxed);
    }

    fn may_free(&self, index: usize) -> bool {
        self.lent.load(Relaxed) >> index & 1 == 0 && self.process == std::process::id()
    }

    fn mapped(&self) -> MutexGuard<'_, [Option<Range<usize>>; BOXES]> {
        self.mapped.lock().expect("nobody panics with it locked")
    }
}

/// The pages of one box, mapped or not.
#[derive(Clone, Debug)]
pub struct BoxPages {
    boxes: Arc<Boxes>,
    index: usize,
}

impl BoxPages {
    /// Frees those of a range, unless routers may be using the box. Returns whether it did.
    pub fn free(&self, bytes: Range<usize>) -> io::Result<bool> {
        let (may_free, hole) =
            (self.boxes.may_free(self.index), FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
        if may_free && !bytes.is_empty() {
            fallocate(&self.boxes.file, hole, self.offset() + bytes.start as u64, bytes.len() as u64)?;
        }
        Ok(may_free)
    }

    fn offset(&self) -> u64 {
        self.boxes.offset + self.index as u64 * BOX_BYTES
    }
}

/// One box, and its mapping.
pub struct SharedBox {
    pages: BoxPages,
    mapping: Option<(NonNull<u8>, usize)>,
}

// SAFETY: the mapping is owned like a `Box`'s contents.
unsafe impl Send for SharedBox {}
// SAFETY: as above.
unsafe impl Sync for SharedBox {}

impl SharedBox {
    /// Maps so many bytes, in whole pages, and returns where they start. Earlier addresses are no longer valid.
    pub fn resize(&mut self, bytes: usize) -> io::Result<Option<NonNull<u8>>> {
        if bytes as u64 > BOX_BYTES {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.free(bytes..usize::MAX)?;
        let start = match (self.mapping, bytes) {
            (None, 0) => None,
            (None, _) => {
                let start = map_shared(self.pages.boxes.file.as_fd(), self.pages.offset(), bytes)?;
                // SAFETY: this advice leaves the contents alone. Some systems would give each box a huge page unasked.
                let _ = unsafe { advise(start, bytes, Advice::NotHuge) };
                Some(start)
            }
            (Some((start, old)), 0) => {
                // SAFETY: this is the whole mapping, and the caller gives up its addresses.
                unsafe { unmap(start, old) };
                None
            }
            // SAFETY: as above.
            (Some((start, old)), _) => Some(unsafe { remap(start, old, bytes) }?),
        };
        self.mapping = start.map(|start| (start, bytes));
        let address = start.map_or(0, |start| start.addr().get());
        self.pages.boxes.mapped()[self.pages.index] = Some(address..address + bytes);
        Ok(start)
    }

    /// Frees the pages of a range, as far as it is mapped. Their addresses stay.
    pub fn free(&mut self, Range { start, end }: Range<usize>) -> io::Result<()> {
        let end = self.mapping.map_or(0, |(_, bytes)| bytes.min(end));
        self.pages.free(start..end).map(drop)
    }

    /// A way to free its pages from elsewhere.
    pub fn pages(&self) -> BoxPages {
        self.pages.clone()
    }

    /// How routers know all of it, mapped or not.
    pub fn span(&self) -> Span {
        Span { start: self.pages.index as u64 * BOX_BYTES, bytes: BOX_BYTES }
    }
}

impl Drop for SharedBox {
    /// A box that routers may still be using is never taken again.
    fn drop(&mut self) {
        if self.resize(0).is_ok() && self.pages.boxes.may_free(self.pages.index) {
            self.pages.boxes.mapped()[self.pages.index] = None;
        }
    }
}

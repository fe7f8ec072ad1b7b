//! A byte stream each way between two ranks, or between a rank and its router.
#![allow(unsafe_code)]

use std::fs::File;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::{io, ptr, slice};

use hashferry_control::SharedMemory;

use crate::limits::RING_PREFETCH_BYTES;

// Each side writes only its own counters, and each counter has a pair of cache lines to itself.
const WRITTEN: usize = 0;
const TAKEN: usize = 128;
const COUNTERS_BYTES: usize = 256;

/// One end. The memory is two halves, each with one side's counters and the bytes that it writes.
pub(crate) struct Ring {
    memory: SharedMemory,
    mine: usize,
    theirs: usize,
    capacity: usize,
    written: u64,
    taken: u64,
    /// How much of my data they had taken when I last looked. Looking costs a cache miss.
    seen_taken: u64,
}

impl Ring {
    pub fn open(file: &File, offset: usize, bytes: usize, is_first: bool) -> io::Result<Self> {
        let half = bytes / 2;
        let capacity = half.checked_sub(COUNTERS_BYTES).ok_or(io::ErrorKind::InvalidData)?;
        let (mine, theirs) = if is_first { (0, half) } else { (half, 0) };
        let memory = SharedMemory::map(file, offset as u64, bytes)?;
        Ok(Self { memory, mine, theirs, capacity, written: 0, taken: 0, seen_taken: 0 })
    }

    /// Writes what fits, and returns how much that was.
    pub fn write(&mut self, pieces: &[&[u8]]) -> usize {
        let room = |ring: &Self| ring.capacity.saturating_sub(ring.written.wrapping_sub(ring.seen_taken) as usize);
        if room(self) < pieces.iter().map(|piece| piece.len()).sum() {
            self.seen_taken = self.memory.word(self.theirs + TAKEN).load(Acquire);
        }
        let mut total = 0;
        for piece in pieces.iter().filter(|piece| !piece.is_empty()) {
            let piece = &piece[..piece.len().min(room(self))];
            for (done, shared, bytes) in self.spans(self.mine, self.written, piece.len()) {
                if bytes == 0 {
                    break;
                }
                // SAFETY: `spans` stays in the ring, and the partner does not touch bytes that are not yet announced.
                unsafe { ptr::copy_nonoverlapping(piece[done..].as_ptr(), shared, bytes) };
            }
            self.written += piece.len() as u64;
            total += piece.len();
        }
        if total > 0 {
            self.memory.word(self.mine + WRITTEN).store(self.written, Release);
        }
        total
    }

    #[inline]
    pub fn is_unread(&self) -> bool {
        self.written != self.seen_taken && self.written != self.memory.word(self.theirs + TAKEN).load(Acquire)
    }

    #[inline]
    pub fn available(&self) -> usize {
        (self.memory.word(self.theirs + WRITTEN).load(Acquire).wrapping_sub(self.taken) as usize).min(self.capacity)
    }

    /// Reads what is there, up to `most` bytes, and returns how much that was.
    pub fn read(&mut self, pieces: &mut [&mut [u8]], most: usize) -> usize {
        let available = self.available().min(most);
        if available == 0 {
            return 0;
        }
        let mut total = 0;
        for piece in pieces.iter_mut().filter(|piece| !piece.is_empty()) {
            let wanted = piece.len().min(available - total);
            for (done, shared, bytes) in self.spans(self.theirs, self.taken + total as u64, wanted) {
                if bytes == 0 {
                    break;
                }
                // SAFETY: `spans` stays in the ring, and the partner does not touch bytes that are not yet taken.
                unsafe { ptr::copy_nonoverlapping(shared, piece[done..].as_mut_ptr(), bytes) };
            }
            total += wanted;
        }
        self.consume(total);
        total
    }

    /// The bytes that are there, as far as they lie in one stretch.
    pub fn peek(&self) -> &[u8] {
        let [(_, start, bytes), _] = self.spans(self.theirs, self.taken, self.available());
        // SAFETY: as in `read`. They are taken only by `consume`, which ends this borrow.
        unsafe { slice::from_raw_parts(start, bytes) }
    }

    pub fn consume(&mut self, bytes: usize) {
        self.taken += bytes as u64;
        self.memory.word(self.mine + TAKEN).store(self.taken, Release);
    }

    /// Lines that the partner has not written yet cost nothing to fetch.
    #[inline]
    pub fn prefetch(&self, bytes: usize, fetch: impl Fn(*const u8)) {
        fetch(self.memory.as_ptr().wrapping_add(self.theirs + WRITTEN));
        let [(_, start, bytes), _] = self.spans(self.theirs, self.taken, bytes.min(RING_PREFETCH_BYTES));
        (0..bytes + 63).step_by(64).for_each(|offset| fetch(start.wrapping_add(offset)));
    }

    /// The two stretches of a half that hold `bytes` from `position` on: offset in the data, address and length.
    fn spans(&self, half: usize, position: u64, bytes: usize) -> [(usize, *mut u8, usize); 2] {
        assert!(bytes <= self.capacity);
        let start = self.memory.as_ptr().wrapping_add(half + COUNTERS_BYTES);
        let at = (position % self.capacity as u64) as usize;
        let first = bytes.min(self.capacity - at);
        [(0, start.wrapping_add(at), first), (first, start, bytes - first)]
    }
}

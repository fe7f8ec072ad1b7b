//! A byte stream each way between two ranks of one machine, in shared memory.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::fence;

use hashferry_control::{SharedMemory, memory_file};
use rustix::param::page_size;

use crate::limits::{MAX_RING_RANKS, RING_PREFETCH_BYTES, RING_TOTAL_BYTES};
use crate::vector::prefetch_address;

// Each side writes only its own counters, and each counter has a cache line to itself.
const WRITTEN: usize = 0;
const TAKEN: usize = 128;
const ASLEEP: usize = 256;
const COUNTERS_BYTES: usize = 384;

/// The most shared memory that a rank's rings take together.
pub(crate) fn ring_total_bytes(processes: u32) -> usize {
    let processes = processes as usize;
    let least = (processes.min(MAX_RING_RANKS) - 1) * page_size();
    if processes == 1 { 0 } else { (RING_TOTAL_BYTES * 16 / processes.max(16)).max(least) }
}

/// The memory for one link, when a rank has `neighbours` others on its machine.
pub(super) fn new_file(processes: u32, neighbours: usize) -> io::Result<File> {
    let pages = ring_total_bytes(processes) / neighbours / page_size();
    memory_file("hashferry-ring", (pages * page_size()) as u64)
}

/// One end of a link. The file is two halves, each with one side's counters and the bytes that it writes.
pub(super) struct Ring {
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
    pub fn open(file: &File, dialled: bool) -> io::Result<Self> {
        let bytes = file.metadata()?.len() as usize;
        let half = bytes / 2;
        let capacity = half.checked_sub(COUNTERS_BYTES).ok_or(io::ErrorKind::InvalidData)?;
        let (mine, theirs) = if dialled { (0, half) } else { (half, 0) };
        Ok(Self {
            memory: SharedMemory::map(file, 0, bytes)?,
            mine,
            theirs,
            capacity,
            written: 0,
            taken: 0,
            seen_taken: 0,
        })
    }

    /// Writes what fits, and returns how much that was.
    pub fn write(&mut self, pieces: &[IoSlice<'_>]) -> usize {
        let room = |ring: &Self| ring.capacity.saturating_sub((ring.written - ring.seen_taken) as usize);
        if room(self) < pieces.iter().map(|piece| piece.len()).sum() {
            self.seen_taken = self.memory.word(self.theirs + TAKEN).load(Acquire);
        }
        let mut total = 0;
        for piece in pieces {
            let piece = &piece[..piece.len().min(room(self))];
            for (done, shared, bytes) in self.spans(self.mine, self.written, piece.len()) {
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

    /// Reads what is there, and returns how much that was.
    pub fn read(&mut self, pieces: &mut [IoSliceMut<'_>]) -> usize {
        let available =
            ((self.memory.word(self.theirs + WRITTEN).load(Acquire) - self.taken) as usize).min(self.capacity);
        if available == 0 {
            return 0;
        }
        let mut total = 0;
        for piece in pieces {
            let wanted = piece.len().min(available - total);
            for (done, shared, bytes) in self.spans(self.theirs, self.taken, wanted) {
                // SAFETY: `spans` stays in the ring, and the partner does not touch bytes that are not yet taken.
                unsafe { ptr::copy_nonoverlapping(shared, piece[done..].as_mut_ptr(), bytes) };
            }
            self.taken += wanted as u64;
            total += wanted;
        }
        self.memory.word(self.mine + TAKEN).store(self.taken, Release);
        total
    }

    /// Starts to fetch what a read of `bytes` will look at. Lines that the partner has not written yet cost nothing.
    pub fn prefetch(&self, bytes: usize) {
        prefetch_address(self.memory.as_ptr().wrapping_add(self.theirs + WRITTEN));
        let [(_, start, bytes), _] = self.spans(self.theirs, self.taken, bytes.min(RING_PREFETCH_BYTES));
        (0..bytes + 63).step_by(64).for_each(|offset| prefetch_address(start.wrapping_add(offset)));
    }

    /// Says that this side is about to sleep, or is awake again. Look at the ring once more before sleeping.
    pub fn set_asleep(&self, asleep: bool) {
        self.memory.word(self.mine + ASLEEP).store(asleep.into(), Relaxed);
        fence(SeqCst);
    }

    /// Whether the partner must be woken to see what this side just did. Says so once for each sleep.
    ///
    /// A `SeqCst` fence must come between, and one serves any number of rings.
    pub fn claim_wake(&self) -> bool {
        let asleep = self.memory.word(self.theirs + ASLEEP);
        asleep.load(Relaxed) != 0 && asleep.swap(0, Relaxed) != 0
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

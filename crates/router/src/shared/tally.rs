//! The words beside a rank's bell, in which it and the routers keep count of its boxes and its core.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use hashferry_control::SharedMemory;

// The words' offsets from the bell. A core and an awaited rank are counted from 1, so that 0 stands for none.
const RETURNED: usize = 8;
const LAST_PARTNER: usize = 12;
const CLAIMED_BYTES: usize = 16;
const ROUTER_NANOS: usize = 24;
const CORE: usize = 32;
const AWAITED: usize = 36;
const WANTED_FRAMES: usize = 40;
const RELEASED_KIB: usize = 44;
const ROUND: usize = 48;
const PEAK_KIB: usize = 56;

/// One rank's words.
#[derive(Clone, Copy)]
pub struct Tally<'a> {
    pub(super) memory: &'a SharedMemory,
    /// Of the rank's bell.
    pub(super) offset: usize,
}

impl<'a> Tally<'a> {
    fn half_word(self, offset: usize) -> &'a AtomicU32 {
        self.memory.half_word(self.offset + offset)
    }

    fn word(self, offset: usize) -> &'a AtomicU64 {
        self.memory.word(self.offset + offset)
    }

    /// The frames that the rank has lent and got back. It wraps around.
    pub fn returned(self) -> u32 {
        self.half_word(RETURNED).load(Acquire)
    }

    pub(crate) fn note_return(self) {
        self.half_word(RETURNED).fetch_add(1, Release);
    }

    /// The receiver of the last frame that the router has begun to send. If credit holds any up, it is that one.
    pub fn last_partner(self) -> u32 {
        self.half_word(LAST_PARTNER).load(Relaxed)
    }

    pub(crate) fn note_partner(self, rank: u32) {
        self.half_word(LAST_PARTNER).store(rank, Relaxed);
    }

    /// The first rank whose frame the rank's sheaves lack.
    pub(crate) fn awaited(self) -> Option<u32> {
        self.half_word(AWAITED).load(Relaxed).checked_sub(1)
    }

    pub(crate) fn note_awaited(self, rank: Option<u32>) {
        self.half_word(AWAITED).store(rank.map_or(0, |rank| rank.wrapping_add(1)), Relaxed);
    }

    /// Asks not to be woken for frames until so many have [ended](crate::wire::Head::ends_frame) in the ring from the
    /// router. The count runs from the attempt's start, and wraps around.
    pub fn want_frames(self, count: u32) {
        self.half_word(WANTED_FRAMES).store(count, Relaxed);
    }

    pub(crate) fn is_content_with(self, frames: u32) -> bool {
        frames.wrapping_sub(self.half_word(WANTED_FRAMES).load(Relaxed)) as i32 >= 0
    }

    /// Tells the router that the rank has taken back so much of its budget, which it had set aside for spreads.
    pub fn note_release(self, bytes: u64) {
        self.half_word(RELEASED_KIB).fetch_add((bytes >> 10) as u32, Relaxed);
    }

    /// In all. It wraps around.
    pub(crate) fn released_kib(self) -> u32 {
        self.half_word(RELEASED_KIB).load(Relaxed)
    }

    /// Shows the router the most that the rank has held, to which it fits its own buffers.
    pub fn show_peak(self, bytes: u64) {
        self.half_word(PEAK_KIB).store((bytes >> 10).try_into().unwrap_or(u32::MAX), Relaxed);
    }

    pub(crate) fn peak_bytes(self) -> usize {
        (self.half_word(PEAK_KIB).load(Relaxed) as usize) << 10
    }

    /// Shows the router which round the next frames belong to.
    pub fn show_round(self, round: u64) {
        self.word(ROUND).store(round, Relaxed);
    }

    pub(crate) fn round(self) -> u64 {
        self.word(ROUND).load(Relaxed)
    }

    /// Shows the router on which core the rank polls, or that it does not.
    pub fn show_polling(self, is_polling: bool) {
        let core = if is_polling { rustix::thread::sched_getcpu() as u32 + 1 } else { 0 };
        if self.half_word(CORE).load(Relaxed) != core {
            self.half_word(CORE).store(core, Relaxed);
        }
    }

    pub(crate) fn polling_core(self) -> Option<usize> {
        (self.half_word(CORE).load(Relaxed) as usize).checked_sub(1)
    }

    /// How long the router has worked on that core in all.
    pub fn router_time(self) -> Duration {
        Duration::from_nanos(self.word(ROUTER_NANOS).load(Relaxed))
    }

    pub(crate) fn add_router_time(self, time: Duration) {
        self.word(ROUTER_NANOS).store((self.router_time() + time).as_nanos() as u64, Relaxed);
    }

    /// Empties the room for frames of unknown size. The rank does that before it asks for them.
    pub fn clear_room(self) {
        self.word(CLAIMED_BYTES).store(0, Relaxed);
    }

    /// Takes the next bytes of that room, if they end within `room_bytes`, and returns their offset. The rank and its
    /// router both do, so the frames lie back to back, whichever way each has come.
    pub fn claim(self, bytes: u64, room_bytes: u64) -> Option<u64> {
        let mut start = self.word(CLAIMED_BYTES).load(Relaxed);
        loop {
            let end = start.checked_add(bytes).filter(|&end| end <= room_bytes)?;
            match self.word(CLAIMED_BYTES).compare_exchange_weak(start, end, Relaxed, Relaxed) {
                Ok(_) => return Some(start),
                Err(found) => start = found,
            }
        }
    }
}

//! The words beside a rank's bell, in which it and the routers keep count of its boxes and its core.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

/// One rank's words.
#[derive(Clone, Copy)]
pub struct Tally<'a> {
    pub(super) returned: &'a AtomicU32,
    pub(super) last_partner: &'a AtomicU32,
    pub(super) claimed_bytes: &'a AtomicU64,
    pub(super) router_nanos: &'a AtomicU64,
    /// Counted from 1.
    pub(super) core: &'a AtomicU32,
}

impl Tally<'_> {
    /// The frames that the rank has lent and got back. It wraps around.
    pub fn returned(self) -> u32 {
        self.returned.load(Acquire)
    }

    pub(crate) fn note_return(self) {
        self.returned.fetch_add(1, Release);
    }

    /// The receiver of the last lent frame that the router has begun to send. If credit holds any up, it is that one.
    pub fn last_partner(self) -> u32 {
        self.last_partner.load(Relaxed)
    }

    pub(crate) fn note_partner(self, rank: u32) {
        self.last_partner.store(rank, Relaxed);
    }

    /// Shows the router on which core the rank polls, or that it does not.
    pub fn show_polling(self, is_polling: bool) {
        let core = if is_polling { rustix::thread::sched_getcpu() as u32 + 1 } else { 0 };
        if self.core.load(Relaxed) != core {
            self.core.store(core, Relaxed);
        }
    }

    pub(crate) fn polling_core(self) -> Option<usize> {
        (self.core.load(Relaxed) as usize).checked_sub(1)
    }

    /// How long the router has worked on that core in all.
    pub fn router_time(self) -> Duration {
        Duration::from_nanos(self.router_nanos.load(Relaxed))
    }

    pub(crate) fn add_router_time(self, time: Duration) {
        self.router_nanos.store((self.router_time() + time).as_nanos() as u64, Relaxed);
    }

    /// Empties the room for frames of unknown size. The rank does that before it asks for them.
    pub fn clear_room(self) {
        self.claimed_bytes.store(0, Relaxed);
    }

    /// Takes the next bytes of that room, if they end within `room_bytes`, and returns their offset. The rank and its
    /// router both do, so the frames lie back to back, whichever way each has come.
    pub fn claim(self, bytes: u64, room_bytes: u64) -> Option<u64> {
        let mut start = self.claimed_bytes.load(Relaxed);
        loop {
            let end = start.checked_add(bytes).filter(|&end| end <= room_bytes)?;
            match self.claimed_bytes.compare_exchange_weak(start, end, Relaxed, Relaxed) {
                Ok(_) => return Some(start),
                Err(found) => start = found,
            }
        }
    }
}

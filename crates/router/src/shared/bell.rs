//! A word in which a rank or a router says what it should be woken for.
//!
//! A sleeper arms its bell, and then looks at its rings once more. A waker touches a ring, and then looks at the bell.
//! Each has a `SeqCst` fence between the two, so one of them sees the other.

use std::fs::File;
use std::io::Write;
use std::ops::BitOr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, fence};
use std::time::Duration;

use rustix::thread::futex;

/// What a sleeper waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reasons(u32);

impl Reasons {
    /// Nothing: it is awake.
    pub const NONE: Self = Self(0);
    /// Something to read.
    pub const DATA: Self = Self(1);
    /// Room to write.
    pub const ROOM: Self = Self(2);
    /// A rank that falls asleep.
    pub(crate) const NAP: Self = Self(4);
    /// A lent frame that comes back.
    pub const RETURN: Self = Self(8);
    pub(crate) const ANY: Self = Self(15);

    /// These reasons if the condition holds, or else none.
    pub fn only_if(self, condition: bool) -> Self {
        if condition { self } else { Self::NONE }
    }
}

impl BitOr for Reasons {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Bell<'a> {
    pub(super) reasons: &'a AtomicU32,
    pub(super) has_left: &'a AtomicU32,
}

impl Bell<'_> {
    pub fn arm(self, reasons: Reasons) {
        self.reasons.store(reasons.0, Relaxed);
        fence(SeqCst);
    }

    pub fn is_armed(self) -> bool {
        self.reasons.load(Relaxed) != 0
    }

    /// Whether the caller must wake the sleeper. It says so once for each sleep.
    fn claim(self, reasons: Reasons) -> bool {
        self.reasons.load(Relaxed) & reasons.0 != 0 && self.reasons.swap(0, Relaxed) != 0
    }

    pub fn wake_rank(self, reasons: Reasons) {
        if self.claim(reasons) {
            // A rank also wakes on a timer, so a failed wake only delays it.
            let _ = futex::wake(self.reasons, futex::Flags::empty(), 1);
        }
    }

    /// A router also waits for sockets, so it sleeps on an eventfd.
    pub fn wake_router(self, reasons: Reasons, mut doorbell: &File) {
        if self.claim(reasons) {
            // It fails only if its count is full, and then it has been rung.
            let _ = doorbell.write(&1u64.to_ne_bytes());
        }
    }

    /// Returns false if the time ran out.
    pub fn sleep(self, reasons: Reasons, most: Duration) -> bool {
        let woken = futex::wait(self.reasons, futex::Flags::empty(), reasons.0, most.try_into().ok().as_ref());
        woken != Err(rustix::io::Errno::TIMEDOUT)
    }

    pub fn leave(self) {
        self.has_left.store(1, Release);
        fence(SeqCst);
    }

    /// All that its owner has written can be read once this is true.
    pub fn has_left(self) -> bool {
        self.has_left.load(Acquire) != 0
    }
}

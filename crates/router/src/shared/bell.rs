//! A word in which a rank or a router says what it should be woken for.
//!
//! A sleeper arms its bell, and then looks at its rings once more. A waker touches a ring, and then looks at the bell.
//! Each has a `SeqCst` fence between the two, so one of them sees the other.
//!
//! Ranks sleep on a word that 32 of them share, the *chime*, so that one system call wakes any of those. Woken one by one,
//! each would take the core from its waker.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroU32;
use std::ops::BitOr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, fence};
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex;
use rustix::time::{ClockId, clock_gettime};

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
    /// Beside other reasons: the rank only yields its core, so clearing its bell is all the waking that it needs.
    pub const YIELDING: Self = Self(16);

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
    pub(super) chime: &'a AtomicU32,
    /// This bell's bit among those of its chime.
    pub(super) bit: NonZeroU32,
}

/// Ranks that are woken together, when this is dropped.
#[derive(Default)]
pub(crate) struct Peal<'a>(Option<(&'a AtomicU32, NonZeroU32)>);

impl<'a> Peal<'a> {
    /// Adds a rank, if it sleeps for one of these reasons. Returns whether it does.
    pub fn add(&mut self, bell: Bell<'a>, reasons: Reasons) -> bool {
        let is_asleep = bell.claim(reasons);
        match &mut self.0 {
            _ if !is_asleep => {}
            Some((chime, bits)) if std::ptr::eq(*chime, bell.chime) => *bits |= bell.bit,
            _ => *self = Self(Some((bell.chime, bell.bit))),
        }
        is_asleep
    }
}

impl Drop for Peal<'_> {
    fn drop(&mut self) {
        if let Some((chime, bits)) = self.0 {
            chime.fetch_add(1, SeqCst);
            // A rank also wakes on a timer, so a failed wake only delays it.
            let _ = futex::wake_bitset(chime, futex::Flags::empty(), bits.get().count_ones(), bits);
        }
    }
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
        let armed = if self.reasons.load(Relaxed) & reasons.0 == 0 { 0 } else { self.reasons.swap(0, Relaxed) };
        armed != 0 && armed & Reasons::YIELDING.0 == 0
    }

    pub fn wake_rank(self, reasons: Reasons) {
        Peal::default().add(self, reasons);
    }

    /// A router also waits for sockets, so it sleeps on an eventfd.
    pub fn wake_router(self, reasons: Reasons, mut doorbell: &File) {
        if self.claim(reasons) {
            // It fails only if its count is full, and then it has been rung.
            let _ = doorbell.write(&1u64.to_ne_bytes());
        }
    }

    /// Returns false if the time ran out.
    pub fn sleep(self, most: Duration) -> bool {
        let end = most.try_into().ok().and_then(|most| clock_gettime(ClockId::Monotonic).checked_add(most));
        loop {
            let rung = self.chime.load(SeqCst);
            if !self.is_armed() {
                return true;
            }
            match futex::wait_bitset(self.chime, futex::Flags::empty(), rung, end.as_ref(), self.bit) {
                Err(Errno::AGAIN) => {}
                woken => return woken != Err(Errno::TIMEDOUT),
            }
        }
    }

    /// A router that has armed only [`Reasons::NAP`] sleeps here, where its sockets cannot wake it.
    pub fn doze(self, most: Duration) {
        let _ = futex::wait(self.reasons, futex::Flags::empty(), Reasons::NAP.0, most.try_into().ok().as_ref());
    }

    /// Tells a router that a core has run out of ranks, in whichever way it sleeps.
    pub fn report_nap(self, mut doorbell: &File) {
        match if self.reasons.load(SeqCst) & Reasons::NAP.0 == 0 { 0 } else { self.reasons.swap(0, Relaxed) } {
            0 => {}
            armed if armed == Reasons::NAP.0 => drop(futex::wake(self.reasons, futex::Flags::empty(), 1)),
            _ => drop(doorbell.write(&1u64.to_ne_bytes())),
        }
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

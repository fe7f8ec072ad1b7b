//! When a router flushes the [exits](crate::exit) to which it has added records.
//!
//! A write costs as much as carrying tens of kilobytes. If a rank has small frames for most rails, the machine's other
//! ranks usually do too. Their routers then *linger*: each writes its own rail once all have added to it, so a machine
//! makes one write for each rail and partner, not one for each pair of ranks.
//!
//! Such frames are a *volley*. Volleys are numbered by their round and their order within it, so a router that comes late,
//! or not at all, does not put the next round out of step.
//!
//! Where other programs want the cores, a router that polled meanwhile would keep the very ones away that it waits for.
//! So there it sleeps, and the last to come writes all rails.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::exit::Exit;
use crate::limits::{BULKY_BYTES, LINGER_PER_WRITE, LONGEST_LINGER};
use crate::machine::Desk;
use crate::switch::Record;

/// An exit, by its rail and the router at its other end.
pub(crate) type Way = (usize, u32);

/// The numbers of one router's last volleys, on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Volleys {
    added: AtomicU64,
    /// That for which it has written its own rail.
    written: AtomicU64,
}

pub(crate) struct Dispatch {
    /// This router's rail and number.
    own: Way,
    rails: usize,
    /// Of all rails.
    exits: usize,
    due: Vec<Way>,
    /// What has been added to those.
    bytes: usize,
    /// Each with its [flushes](Exit::flushes) when the router began to wait.
    lingering: Vec<(Way, u32)>,
    volley: u64,
    deadline: Instant,
    /// The router has its core to itself and its rank.
    pub is_polling: bool,
}

fn exit(desks: &[Desk], (rail, router): Way) -> &Exit {
    desks[rail].exit_to(router)
}

impl Dispatch {
    pub fn new(own: Way, rails: usize, exits: usize) -> Self {
        Self {
            own,
            rails,
            exits,
            due: Vec::new(),
            bytes: 0,
            lingering: Vec::new(),
            volley: 0,
            deadline: Instant::now(),
            is_polling: true,
        }
    }

    pub fn add(&mut self, desks: &[Desk], way: Way, record: Record) {
        self.bytes += record.bytes();
        exit(desks, way).add(record);
        self.note_due(way);
    }

    pub fn note_due(&mut self, way: Way) {
        self.due.extend((self.due.last() != Some(&way)).then_some(way));
    }

    /// How long the router may yet linger.
    pub fn patience(&self) -> Option<Duration> {
        self.is_lingering().then(|| self.deadline - Instant::now())
    }

    pub fn is_lingering(&self) -> bool {
        !self.lingering.is_empty()
    }

    /// Returns whether anything was written. `round` is that of the router's first rank.
    pub fn flush(&mut self, desks: &[Desk], round: u64) -> bool {
        // Each router starts with its own rail, and each machine with another partner.
        let (own_rail, own_router) = self.own;
        self.due.sort_unstable_by_key(|&(rail, next)| (rail.wrapping_sub(own_rail), next.wrapping_sub(own_router)));
        self.due.dedup();
        let (writes, bytes) = (self.due.len(), std::mem::take(&mut self.bytes));
        let has_other_rails = self.due.last().is_some_and(|&(rail, _)| rail != own_rail);
        if has_other_rails && 2 * writes > self.exits && bytes < writes * BULKY_BYTES {
            if self.lingering.is_empty() {
                self.deadline = Instant::now() + LONGEST_LINGER.min(LINGER_PER_WRITE * writes as u32);
            }
            self.lingering.extend(self.due.drain(..).map(|way| (way, exit(desks, way).flushes())));
            self.volley = (self.volley + 1).max(round << 20);
            desks[own_rail].volleys.added.store(self.volley, SeqCst);
        }
        let has_moved = self.due.drain(..).fold(false, |has_moved, way| exit(desks, way).flush() | has_moved);
        (self.is_lingering() && self.linger(&desks[..self.rails])) | has_moved
    }

    fn linger(&mut self, desks: &[Desk]) -> bool {
        let (own_rail, is_late) = (self.own.0, Instant::now() >= self.deadline);
        if !is_late && desks.iter().any(|desk| desk.volleys.added.load(SeqCst) < self.volley) {
            return false;
        }
        let mut has_written = false;
        self.lingering.retain(|&(way @ (rail, _), flushes)| {
            let is_due = is_late
                || !self.is_polling
                || rail == own_rail
                || desks[rail].volleys.written.load(SeqCst) >= self.volley;
            let is_waiting = exit(desks, way).flushes() == flushes;
            has_written |= is_due && is_waiting && exit(desks, way).flush();
            is_waiting && !is_due
        });
        if desks[own_rail].volleys.written.load(SeqCst) < self.volley {
            desks[own_rail].volleys.written.store(self.volley, SeqCst);
            // All have come, and the others are as busy writing as this one was.
            self.deadline = self.deadline.max(Instant::now() + LINGER_PER_WRITE);
        }
        has_written
    }
}

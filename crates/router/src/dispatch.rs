//! When a router flushes the [exits](crate::exit) to which it has added records.
//!
//! A write costs as much as carrying tens of kilobytes. If a rank has small frames for most rails, the machine's other
//! ranks usually do too. Their routers then *linger*: each writes its own rail once all have added to it, so a machine
//! makes one write for each rail and partner, not one for each pair of ranks.

use std::time::Instant;

use crate::exit::Exit;
use crate::limits::{BULKY_BYTES, LINGER_PER_WRITE, LONGEST_LINGER};
use crate::machine::Desk;
use crate::switch::Record;

/// An exit, by its rail and the router at its other end.
pub(crate) type Way = (usize, u32);

pub(crate) struct Dispatch {
    /// This router's rail and number.
    own: Way,
    rails: usize,
    /// Of all rails.
    exits: usize,
    due: Vec<Way>,
    /// What has been added to those.
    bytes: usize,
    /// Each with the [turn](Exit::join) for which it waits.
    lingering: Vec<(Way, u32)>,
    deadline: Instant,
}

fn exit(desks: &[Desk], (rail, router): Way) -> &Exit {
    desks[rail].exit_to(router)
}

impl Dispatch {
    pub fn new(own: Way, rails: usize, exits: usize) -> Self {
        Self { own, rails, exits, due: Vec::new(), bytes: 0, lingering: Vec::new(), deadline: Instant::now() }
    }

    pub fn add(&mut self, desks: &[Desk], way: Way, record: Record) {
        self.bytes += record.bytes();
        exit(desks, way).add(record);
        self.note_due(way);
    }

    pub fn note_due(&mut self, way: Way) {
        self.due.extend((self.due.last() != Some(&way)).then_some(way));
    }

    /// The router must not sleep meanwhile, or give its core away.
    pub fn is_lingering(&self) -> bool {
        !self.lingering.is_empty()
    }

    /// Returns whether anything was written.
    pub fn flush(&mut self, desks: &[Desk]) -> bool {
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
            self.lingering.extend(self.due.drain(..).map(|way| (way, exit(desks, way).join())));
        }
        let mut has_moved = self.due.drain(..).fold(false, |has_moved, way| exit(desks, way).flush() | has_moved);
        let is_late = self.is_lingering() && Instant::now() >= self.deadline;
        let mut has_written = false;
        self.lingering.retain(|&(way, turn)| {
            let Some(joined) = exit(desks, way).joined_in(turn) else { return false };
            let is_due = is_late || (way.0 == own_rail && joined >= self.rails);
            has_written |= is_due && exit(desks, way).flush();
            !is_due
        });
        if has_written {
            // All have come, and the others are as busy writing as this one was.
            self.deadline = self.deadline.max(Instant::now() + LINGER_PER_WRITE);
            has_moved = true;
        }
        has_moved
    }
}

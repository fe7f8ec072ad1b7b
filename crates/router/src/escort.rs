//! How a router polls beside its only rank, on a machine with no core to spare.
//!
//! It stays on the core where that rank polls. The two then take turns, and share a cache. Left to itself, the kernel
//! would as soon put two ranks on one core and two routers on another.

use std::time::Instant;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::limits::{ESCORT_TURN, ESCORT_TURNS};
use crate::shared::{Bells, Tally};
use crate::slice;

pub(crate) struct Escort {
    allowed: CpuSet,
    core: Option<usize>,
    idle_turns: u32,
    /// When this turn began.
    since: Instant,
}

impl Escort {
    pub fn new() -> Option<Self> {
        slice::shorten();
        Some(Self { allowed: sched_getaffinity(None).ok()?, core: None, idle_turns: 0, since: Instant::now() })
    }

    /// Notes that there was something to do. The rank must not take that time for a sign that others want its core.
    pub fn note_work(&mut self, tally: Tally<'_>) {
        let began = std::mem::replace(&mut self.since, Instant::now());
        tally.add_router_time(self.since - began);
        self.idle_turns = 0;
    }

    pub fn note_waking(&mut self) {
        self.since = Instant::now();
    }

    /// Gives the rank a turn if it has anything to do, and returns whether to poll on. It polls only while the rank does,
    /// which knows when other programs want the core.
    pub fn poll_on(&mut self, bells: &Bells, post: usize) -> bool {
        let tally = bells.tally(post);
        let core = tally.polling_core().filter(|&core| core < CpuSet::MAX_CPU);
        if std::mem::replace(&mut self.core, core) != core {
            let mut only = CpuSet::new();
            core.into_iter().for_each(|core| only.set(core));
            // If the kernel refuses, only speed is lost.
            let _ = sched_setaffinity(None, if core.is_some() { &only } else { &self.allowed });
        }
        let goes_on = core.is_some() && self.idle_turns < ESCORT_TURNS;
        if goes_on && (!bells.rank(post).is_armed() || self.since.elapsed() >= ESCORT_TURN) {
            std::thread::yield_now();
            (self.idle_turns, self.since) = (self.idle_turns + 1, Instant::now());
        }
        goes_on
    }
}

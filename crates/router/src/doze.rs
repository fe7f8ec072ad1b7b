//! How a machine's only router keeps off a core for which ranks queue.
//!
//! It has woken them together, and each will write to it and fall asleep again. Were it woken for each of those, and for
//! each packet meanwhile, it would take several times as many turns as they do. So it *dozes*, deaf to rings and sockets,
//! until a core runs out of ranks.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::limits::{LONGEST_HOLD, QUIET_HOLD};
use crate::shared::{Bells, Reasons};

pub(crate) struct Doze {
    cores: usize,
    /// When the router last woke each rank.
    woken: Vec<Option<Instant>>,
}

impl Doze {
    pub fn new(cores: usize, posts: usize) -> Self {
        Self { cores, woken: vec![None; posts] }
    }

    pub fn note_waking(&mut self, post: usize) {
        self.woken[post] = Some(Instant::now());
    }

    /// The ranks that must fall asleep before a core is free. One that was woken long ago may be paused, and does not count.
    fn queue(&self, bells: &Bells) -> usize {
        let now = Instant::now();
        let recent = self.woken.iter().enumerate().filter(|(_, at)| at.is_some_and(|at| now - at < LONGEST_HOLD));
        (recent.filter(|(post, _)| !bells.rank(*post).is_armed()).count() + 1).saturating_sub(self.cores)
    }

    /// Dozes if ranks queue, for no longer than `patience`. Returns whether they did.
    pub fn take(&self, bells: &Bells, patience: Option<Duration>) -> bool {
        let ([naps, goal], bell) = (bells.naps(), bells.router(0));
        let (before, queue) = (naps.load(SeqCst), self.queue(bells));
        if queue > 0 {
            goal.store(before.wrapping_add(queue as u32), SeqCst);
            bell.arm(Reasons::NAP);
            if (naps.load(SeqCst).wrapping_sub(before) as usize) < queue {
                bell.doze(patience.unwrap_or(QUIET_HOLD));
            }
            goal.store(before, SeqCst);
            bell.arm(Reasons::NONE);
        }
        queue > 0
    }
}

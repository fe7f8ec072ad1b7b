//! Ends the ranks' waiting for commits that have proved slower than their price said.

use std::time::Duration;

use crate::bounds::{FIRST_WAIT, LOSS_TARGET, PROMPT_COMMITS, RUN_PER_STALL};

#[derive(Default)]
pub struct Waiver {
    pub is_given: bool,
    /// How many commits in a row have been prompt.
    prompt_commits: u32,
}

/// Whether cuts that hold the ranks up for so long cost over a tenth of the run, if they are to keep the bound.
fn is_dear(stall: Duration) -> bool {
    RUN_PER_STALL * stall > LOSS_TARGET
}

impl Waiver {
    /// Only prompt commits end a waiver. If saved-up time did, a slow disk would cost a tenth for ever and gain nothing.
    pub fn note_commit(&mut self, latency: Duration, stall: Duration) {
        // One cut is under way at a time, so two commits must fit in the bound.
        let is_prompt = 2 * latency <= LOSS_TARGET && !is_dear(stall);
        self.prompt_commits = if is_prompt { self.prompt_commits + 1 } else { 0 };
        self.is_given &= self.prompt_commits < PROMPT_COMMITS;
    }

    /// `cost` is all that commits have held the ranks up in an attempt of this age.
    pub fn weigh(&mut self, cost: Duration, age: Duration, are_ranks_waiting: bool) {
        if !self.is_given && cost > FIRST_WAIT + age / RUN_PER_STALL && are_ranks_waiting {
            (self.is_given, self.prompt_commits) = (true, 0);
        }
    }
}

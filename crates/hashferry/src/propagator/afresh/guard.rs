//! Saves finished points before a larger one can run out of memory.
//!
//! The agents order cuts seconds apart, and terms may outgrow the budget in far less. But a point that is no larger than
//! those before it fits as they did, so only one that outgrows them needs a commit of its own. Slow growth is left to
//! the agents, which cut more often near the budget.

/// A stage with fewer pairs takes less memory than any rank has to spare.
const LEAST_PAIRS: u64 = 1024;

/// All ranks have the same.
#[derive(Default)]
pub struct Guard {
    /// A quarter more than the pairs of a stage that was the largest in this attempt.
    safe_pairs: u64,
    /// Whether a point has been finished since the last commit that this asked for.
    has_new_result: bool,
}

impl Guard {
    pub fn note_result(&mut self) {
        self.has_new_result = true;
    }

    /// Whether to commit after a stage that made `pairs` pairs.
    pub fn is_due(&mut self, pairs: u64) -> bool {
        if pairs <= self.safe_pairs.max(LEAST_PAIRS) {
            return false;
        }
        self.safe_pairs = pairs + pairs / 4;
        std::mem::take(&mut self.has_new_result)
    }
}

//! How long the ranks take from one safe point to the next, which is how long an order waits for its cut.

use std::time::Duration;

#[derive(Default)]
pub struct Steps {
    /// The rearmost rank's safe point, and how long it has run since.
    safe_point: u64,
    current: Duration,
    /// Since the last commit, and in the interval before that.
    longest: [Duration; 2],
    /// The step that began with the last cut, and what that cut took of it.
    with_cut: Duration,
    stall: Duration,
}

impl Steps {
    /// The ranks have run for `time` since the last look.
    pub fn look(&mut self, safe_point: Option<u64>, last_cut: u64, time: Duration) {
        let Some(safe_point) = safe_point else { return };
        let is_same = std::mem::replace(&mut self.safe_point, safe_point) == safe_point;
        // What comes before the first safe point is mostly loading.
        self.current = if is_same && safe_point > 0 { self.current + time } else { Duration::ZERO };
        match safe_point == last_cut {
            true => self.with_cut = self.current,
            false => self.longest[0] = self.longest[0].max(self.current),
        }
    }

    pub fn note_commit(&mut self, stall: Duration) {
        (self.longest, self.stall) = ([Duration::ZERO, self.longest[0]], stall);
    }

    pub fn longest(&self) -> Duration {
        self.longest[0].max(self.longest[1]).max(self.with_cut.saturating_sub(self.stall))
    }
}

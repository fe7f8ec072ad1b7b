//! Tells whether a job that has been asked to stop is still on its way to a commit.

use std::time::Duration;

use crate::message::CrewView;

/// The last sign of life since a signal.
#[derive(Default)]
pub struct Stop {
    /// The safe point that was last proposed, and the first cut beyond it that a rank was seen to make.
    proposed: u64,
    next_cut: Option<u64>,
    stored_bytes: u64,
    last_life: Option<Duration>,
}

impl Stop {
    /// For how long no cut has been proposed, and no byte of the next one stored. Ranks may run on and make further
    /// cuts while a disk hangs, which brings no commit nearer.
    pub fn standstill(&mut self, crews: &[&CrewView], proposed: u64, now: Duration) -> Duration {
        if std::mem::replace(&mut self.proposed, proposed) != proposed {
            (self.next_cut, self.last_life) = (None, None);
        }
        let last_cut = crews.iter().map(|crew| crew.last_cut).max().filter(|cut| *cut > proposed);
        self.next_cut = self.next_cut.or(last_cut);
        let stored_bytes = crews.iter().map(|crew| crew.disk_bytes).sum();
        if std::mem::replace(&mut self.stored_bytes, stored_bytes) != stored_bytes && last_cut == self.next_cut {
            self.last_life = None;
        }
        now - *self.last_life.get_or_insert(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The standstill after a minute in which bytes are stored all the time.
    fn after_a_minute(last_cut: fn(u64) -> u64, proposed: fn(u64) -> u64) -> u64 {
        let (mut stop, mut standstill) = (Stop::default(), Duration::ZERO);
        for seconds in 0..=60 {
            let crew = CrewView { last_cut: last_cut(seconds), disk_bytes: seconds, ..CrewView::default() };
            standstill = stop.standstill(&[&crew], proposed(seconds), Duration::from_secs(seconds));
        }
        standstill.as_secs()
    }

    #[test]
    fn a_large_cut_and_a_backlog_that_commits_are_waited_for() {
        assert_eq!(after_a_minute(|_| 7, |_| 0), 0);
        assert_eq!(after_a_minute(|seconds| 100 + seconds, |seconds| seconds / 5), 0);
    }

    #[test]
    fn further_cuts_that_cannot_commit_are_not() {
        assert_eq!(after_a_minute(|seconds| 7 + seconds, |_| 3), 60);
    }
}

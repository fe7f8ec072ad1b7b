//! Tells whether a job that has been asked to stop is still on its way to a commit.

use std::time::Duration;

use crate::message::{CrewView, Report, Setback};
use crate::{Config, FOLDER_FAILED, Pace};

/// Whether a machine has a local save beyond the last commit. A stop then waits for the ranks to start, and to commit it.
pub fn has_uncopied_work(config: &Config, report: &Report) -> bool {
    let commit = report.standing.record.and_then(|record| record.commit);
    let save = report.standing.save.filter(|_| config.pace != Pace::Never);
    save.is_some_and(|save| Some(save.old) == commit && !save.is_resize() && save.new.processes == config.processes)
}

/// Whether the last failure was that of an only copy. A stop then waits for the survey, which tells whether the job can resume.
pub fn doubts_only_copy(config: &Config, setback: Option<&Setback>) -> bool {
    let has_one_copy = config.machines() == 1 || config.shared_storage;
    has_one_copy && setback.is_some_and(|setback| setback.culprit.detail.starts_with(FOLDER_FAILED))
}

/// The last sign of life since a signal.
#[derive(Default)]
pub struct Stop {
    /// The safe point that was last proposed.
    proposed: u64,
    progress: u64,
    last_life: Option<Duration>,
}

impl Stop {
    /// For how long no cut has been proposed, and no byte of the next one stored.
    pub fn standstill(&mut self, crews: &[&CrewView], proposed: u64, now: Duration) -> Duration {
        let progress = crews.iter().map(|crew| crew.commit_progress).sum();
        if (self.proposed, self.progress) != (proposed, progress) {
            *self = Self { proposed, progress, last_life: None };
        }
        now - *self.last_life.get_or_insert(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The standstill after a minute in which ranks cut all the time.
    fn after_a_minute(progress: fn(u64) -> u64, proposed: fn(u64) -> u64) -> u64 {
        let (mut stop, mut standstill) = (Stop::default(), Duration::ZERO);
        for seconds in 0..=60 {
            let crew = CrewView {
                last_cut: 100 + seconds,
                disk_bytes: seconds,
                commit_progress: progress(seconds),
                ..CrewView::default()
            };
            standstill = stop.standstill(&[&crew], proposed(seconds), Duration::from_secs(seconds));
        }
        standstill.as_secs()
    }

    #[test]
    fn a_large_cut_and_a_backlog_that_commits_are_waited_for() {
        assert_eq!(after_a_minute(|seconds| seconds, |_| 0), 0);
        assert_eq!(after_a_minute(|_| 7, |seconds| seconds / 5), 0);
    }

    #[test]
    fn further_cuts_that_cannot_commit_are_not() {
        assert_eq!(after_a_minute(|_| 7, |_| 3), 60);
    }
}

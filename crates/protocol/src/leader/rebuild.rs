//! When a job gives up a commit that lacks some ranks, and makes its state again from the start.

use std::time::Duration;

use hashferry_store::Recap;

use super::Leader;
use crate::message::{Phase, Report};
use crate::placement::{Sharing, need_bytes, place, tightest_bytes};
use crate::{Config, Rebuild};

impl Config {
    /// Whether the job may build again at all. `age` and `has_run` are what the launch has learnt of it.
    pub(super) fn can_rebuild(&self, age: Option<Duration>, has_run: bool) -> bool {
        let is_known = match self.rebuild {
            Rebuild::Never => false,
            Rebuild::IfQuick => age.is_some(),
            Rebuild::Always => true,
            Rebuild::WithRecap => has_run,
        };
        is_known && self.machines() > 1 && !self.shared_storage
    }
}

impl Leader {
    /// Call it at each beat. Every change of the age is echoed by all machines, so it grows by whole timeouts.
    pub(super) fn note_age(&mut self) {
        if let (Some(age), Phase::Run) = (&mut self.directive.experience.age, &self.directive.phase) {
            self.uncounted_age += self.config.beat();
            if self.uncounted_age >= self.config.timeout {
                *age += std::mem::take(&mut self.uncounted_age);
            }
        }
    }

    /// What these machines would build again from, if they lack ranks and have waited long enough for the others.
    pub(super) fn recap_to_rebuild(&self, here: &[&Report], now: Duration) -> Option<Recap> {
        let config = &*self.config;
        let wait = match config.rebuild {
            _ if !self.directive.lacks_ranks || here.is_empty() => return None,
            Rebuild::IfQuick => self.directive.experience.age?.max(config.timeout),
            _ => config.timeout,
        };
        let means = self.means_of(&Vec::from_iter(here.iter().map(|report| report.from)));
        // A sick machine has been asked for its ranks in vain, and counts as away since then.
        let absence = |machine| match self.membership.entries.get(&machine) {
            Some(entry) if self.membership.cannot_run_ranks(&entry.report, now) => now - self.since.min(entry.heard),
            _ => self.membership.silence(machine, now),
        };
        let is_given_up = |machine| means.contains_key(&machine) || absence(machine) >= wait;
        // A build needs more memory than its result, so the commit is not given up for one that is known not to fit.
        let fits = || tightest_bytes(&place(config, &means, Sharing::ByRoom), &means) >= need_bytes(&means);
        match config.rebuild {
            _ if !((0..config.machines()).all(is_given_up) && fits()) => None,
            // The reader may be left out.
            Rebuild::WithRecap => self.membership.fresh(now, config.lull()).find_map(|report| report.recap.clone()),
            _ => Some(Recap::default()),
        }
    }
}

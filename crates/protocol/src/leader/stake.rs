//! Keeps track of what it would take to build the job again.

use std::time::Duration;

use hashferry_store::{Adoption, Commit, Results, Stake};

use super::Leader;
use crate::message::{CrewView, Directive};
use crate::{Config, Rebuild};

/// What the ledgers say. An earlier release stored no stake, but its line shows any resize. And the releases that named
/// their runs from the start had today's rules of truncation.
pub fn stored(Adoption { stake, record, lineage, run, .. }: &Adoption) -> Stake {
    let is_repeatable = |processes| lineage.is_all_at(processes) && !lineage.has_commit_before(run.counter);
    match record.commit {
        Some(Commit { processes, .. }) if stake.processes == 0 && is_repeatable(processes) => {
            Stake { processes, results: Results::Repeatable, ..*stake }
        }
        _ => *stake,
    }
}

/// The stake of an attempt that goes on from `commit`. `stored` is the ledgers', and `known` that of this launch's last
/// attempt, which may have learnt more since its last record.
pub fn resume(config: &Config, commit: Option<Commit>, stored: Stake, known: Stake) -> Stake {
    let processes = config.processes;
    let new = Stake { processes, results: Results::None, covers_build: true, ..Stake::default() };
    let mut stake = match commit {
        None if stored.processes != processes => new,
        Some(commit) if commit.processes != processes => {
            let has_none = (stored.processes, stored.results) == (commit.processes, Results::None);
            Stake { results: if has_none { Results::None } else { Results::Unique }, ..new }
        }
        Some(_) if stored.processes != processes => Stake { processes, ..Stake::default() },
        _ => stored,
    };
    if known.processes == processes {
        stake.work_time = stake.work_time.max(known.work_time);
    }
    // Ranks that wait for requests make no record of what they have said.
    if known.has_served && known.processes == processes {
        (stake.results, stake.has_served) = (stake.results.min(known.results), true);
        stake.need_bytes = stake.need_bytes.max(known.need_bytes);
        stake.covers_build |= known.covers_build;
        stake.is_admitted |= known.is_admitted;
    }
    if commit.is_none() {
        (stake.results, stake.work_time, stake.has_served) = (Results::None, Duration::ZERO, false);
        (stake.is_admitted, stake.covers_build) = (stake.is_admitted && stake.covers_build, true);
    } else if !stake.is_admitted {
        stake.need_bytes = stake.need_bytes.max(stake.trial_bytes);
    }
    if !config.rebuild.serves() {
        stake.results = stake.results.max(Results::Repeatable);
    }
    stake
}

impl Leader {
    /// Takes in what the ranks have said. Call it after the attempt's step, so that a record which that proposes has it.
    pub(super) fn note_stake(&mut self, is_beat: bool) {
        if let Some(attempt) = self.attempt.as_ref().filter(|_| self.directive.is_running()) {
            let crews: Vec<_> =
                self.membership.works(&attempt.members, attempt.epoch).map(|(_, it)| &it.crew).collect();
            if crews.len() == attempt.members.len() {
                update(&self.config, &mut self.directive, &crews, self.config.beat() * u32::from(is_beat));
                self.patience.is_awaited =
                    crews.iter().any(|crew| crew.longest_request.is_some()) && self.directive.failures_in_a_row() == 0;
            }
        }
    }
}

fn update(config: &Config, directive: &mut Directive, crews: &[&CrewView], time: Duration) {
    let (stake, longest_request) = (&mut directive.stake, crews.iter().find_map(|crew| crew.longest_request));
    stake.has_served |= longest_request.is_some();
    stake.work_time = if stake.has_served {
        stake.work_time.max(longest_request.unwrap_or_default())
    } else {
        stake.work_time + time
    };
    stake.need_bytes = crews.iter().map(|crew| crew.need_bytes).fold(stake.need_bytes, u64::max);
    let admitted_bytes = &mut directive.experience.admitted_bytes;
    *admitted_bytes = crews.iter().find_map(|crew| crew.admitted_bytes).or(*admitted_bytes);
    stake.results = crews.iter().find_map(|crew| crew.results).unwrap_or(stake.results);
    if crews.iter().any(|crew| crew.trial_until == u64::MAX) {
        stake.trial_bytes = stake.trial_bytes.max(directive.progress.rss_bytes);
    } else if directive.commits.proposed.is_some() || longest_request.is_some() {
        // A trial begins before the first safe point and the first request.
        stake.is_admitted = true;
        // Such a job has no build but its terms, which the ranks have read back by now.
        stake.covers_build |= config.rebuild == Rebuild::WithRecap;
    }
}

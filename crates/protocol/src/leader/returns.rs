//! When a machine whose ranks were taken over gets them back.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Attempt, Leader};
use crate::bounds::PROBATION_TIMEOUTS;
use crate::census::Census;
use crate::membership::Membership;
use crate::message::{Ident, Report};
use crate::{Config, Pace, blame};

fn newcomers(config: &Config, reports: &[&Report]) -> Vec<u16> {
    Census::take(config, reports).map_or_else(Vec::new, |census| census.newcomers())
}

impl Leader {
    /// Whether an agent whose disk works again is to start afresh before the next attempt, or is doing so.
    pub(super) fn awaits_fresh_start(&self, now: Duration) -> bool {
        let mut entries = self.membership.entries.values();
        entries.any(|entry| entry.report.wants_fresh_start && now - self.since.min(entry.heard) < self.config.timeout)
    }

    /// Call it as an attempt begins.
    pub(super) fn note_newcomers(&mut self, members: &[Ident], now: Duration) {
        let reports: Vec<_> = members.iter().map(|member| &*self.membership.entries[&member.machine].report).collect();
        let newcomers = newcomers(&self.config, &reports);
        self.membership.enrolled.extend(newcomers.into_iter().map(|machine| (machine, now)));
    }
}

impl Attempt {
    /// Whether such a machine has been back for long enough to be worth a new attempt.
    pub(super) fn has_help_returned(&mut self, membership: &Membership, now: Duration) -> bool {
        if !self.is_takeover() || self.config.pace == Pace::Never {
            return false;
        }
        let mut here: Vec<_> = membership.fresh(now, self.config.lull()).collect();
        here.retain(|report| {
            self.members.binary_search(&report.from).is_ok()
                || (membership.excuse(report, now).is_none() && !self.relief.puts_off_return(report.from, now))
        });
        let cut: BTreeSet<_> = blame::cuts(&here).into_iter().flat_map(|(one, other, _)| [one, other]).collect();
        let can_help = |machine: u16| self.layout.members.binary_search(&machine).is_err() && !cut.contains(&machine);
        let is_back = here.len() > self.members.len() && here.iter().any(|report| can_help(report.from.machine));
        self.returned = is_back.then(|| self.returned.unwrap_or(now));
        let Some(stay) = self.returned.map(|since| now - since) else { return false };
        // One that keeps losing its folder would cost two attempts each time.
        let probation = self.config.timeout.saturating_mul(PROBATION_TIMEOUTS);
        let is_steady = |machine: &u16| membership.enrolled.get(machine).is_none_or(|then| now - *then >= probation);
        let brings_a_vote = || newcomers(&self.config, &here).into_iter().filter(is_steady).any(can_help);
        stay >= self.config.timeout || (stay >= self.config.lull() && self.is_short_of_votes() && brings_a_vote())
    }

    /// Whether the members would be no majority after the loss of one rack of three.
    fn is_short_of_votes(&self) -> bool {
        !self.config.is_majority(self.members.len().saturating_sub(self.config.hosts.len().div_ceil(3)))
    }
}

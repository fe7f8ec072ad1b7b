//! How a leader finds out which machines see the job's [shared storage](crate::storage). No other is a member.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::Leader;
use crate::membership::Membership;
use crate::message::{Ident, Report};
use crate::mutation::Mutation;
use crate::{Culprit, Fault, Witness};

pub const NOT_SHOWN: &str = "it has yet to show that it sees the shared storage";

#[derive(Default)]
pub struct StorageSearch {
    /// When the witness last got another label, and how often it has.
    asked_since: Duration,
    turns: u32,
    /// Since when each agent has been heard without the job's label.
    unshown_since: BTreeMap<Ident, Duration>,
}

fn witness_of(report: &Report) -> Option<Witness> {
    report.sight.map(|sight| Witness { machine: report.from.machine, sight })
}

impl Membership {
    /// Whether an agent may have another storage than the job.
    pub fn lacks_storage(&self, report: &Report) -> bool {
        report.sight.is_some_and(|own| Some(own.label) != self.storage.map(|job| job.sight.label))
            && !Mutation::TrustAnyStorage.is_active()
    }
}

impl Leader {
    /// Call it at each step, before members are chosen.
    pub(super) fn follow_storage(&mut self, now: Duration) {
        if !self.config.shared_storage {
            return;
        }
        let lull = self.config.lull();
        let mut groups = BTreeMap::<u32, (usize, bool, Witness)>::new();
        for report in self.membership.fresh(now, lull) {
            let Some(witness) = witness_of(report) else { continue };
            let (count, has_record, _) = groups.entry(witness.sight.label).or_insert((0, false, witness));
            (*count, *has_record) = (*count + 1, *has_record || report.standing.record.is_some());
        }
        let largest =
            groups.values().max_by_key(|(count, has_record, first)| (*count, *has_record, Reverse(first.machine)));
        self.membership.storage = largest.map(|(.., first)| *first);
        let has_majority = largest.is_some_and(|(count, ..)| self.config.is_majority(*count));
        self.choose_witness(&Vec::from_iter(groups.values().map(|(.., first)| *first)), has_majority, now);
        self.note_unshown(now);
    }

    /// The witness may itself lack the mount, so while no label has a majority, each has its turn. Turns get longer, since a slow
    /// disk may never answer within a short one. If a turn could end at once, two groups could swap their labels for ever.
    fn choose_witness(&mut self, firsts: &[Witness], has_majority: bool, now: Duration) {
        let (search, lull) = (&mut self.storage_search, self.config.lull());
        let asked = self.directive.witness;
        let present = firsts.iter().copied().find(|first| Some(first.sight.label) == asked.map(|it| it.sight.label));
        let turn = lull.saturating_mul(search.turns.saturating_add(1)).min(self.config.timeout);
        let next = || {
            let after = asked.map(|asked| asked.machine);
            firsts.iter().copied().min_by_key(|first| (Some(first.machine) <= after, first.machine))
        };
        self.directive.witness = match asked {
            None => self.membership.storage,
            Some(_) if now - search.asked_since < turn => present.or(asked),
            Some(_) if has_majority => self.membership.storage,
            Some(_) => next(),
        };
        if self.directive.witness.map(|it| it.sight.label) != asked.map(|it| it.sight.label) {
            (search.asked_since, search.turns) = (now, search.turns.saturating_add(asked.is_some().into()));
        }
    }

    /// Names the machines that a running job keeps out for longer than a look takes.
    fn note_unshown(&mut self, now: Duration) {
        let (lull, earlier) = (self.config.lull(), std::mem::take(&mut self.storage_search.unshown_since));
        for report in self.membership.heard_within(now, lull).filter(|it| self.membership.lacks_storage(it)) {
            let since = earlier.get(&report.from).copied().unwrap_or(now);
            self.storage_search.unshown_since.insert(report.from, since);
            let is_member = self.attempt.as_ref().is_some_and(|attempt| attempt.members.contains(&report.from));
            if self.directive.is_running() && !is_member && now - since > lull {
                let why = self.why_unshown(report);
                self.directive.excuses.insert(report.from.machine, why);
            }
        }
    }

    fn why_unshown(&self, report: &Report) -> String {
        let (dir, other) = (&*report.job_dir, self.membership.storage.map_or(self.config.machine, |job| job.machine));
        format!(
            "{NOT_SHOWN}: {dir} on {} does not show the folder of {}. Mount the storage on both. If that is a local disk, leave \
             out --shared-storage",
            self.config.host(report.from.machine),
            self.config.host(other)
        )
    }

    /// The machines that are there, and are left out for their storage.
    pub(super) fn excuse_unshown(&self, now: Duration) -> Vec<(u16, String)> {
        let unshown = self.membership.fresh(now, self.config.lull()).filter(|it| self.membership.lacks_storage(it));
        unshown.map(|report| (report.from.machine, self.why_unshown(report))).collect()
    }

    /// Whether a machine is there, and has had as long to show its storage as a silent one gets to speak.
    pub(super) fn is_unshown_for_long(&self, machine: u16, now: Duration) -> bool {
        let agent = self.membership.entries.get(&machine).map(|entry| entry.report.from);
        let since = agent.and_then(|agent| self.storage_search.unshown_since.get(&agent));
        since.is_some_and(|since| {
            self.missed.contains(&machine) || now - *since >= self.directive.patience(&self.config)
        })
    }

    /// Says so if the job waits for a machine that is there, and has yet to show its storage.
    pub(super) fn name_unshown(&self, mut culprit: Culprit, now: Duration) -> Culprit {
        let mut here = self.membership.fresh(now, self.config.lull());
        match here.find(|report| self.membership.lacks_storage(report)) {
            Some(report) if report.from.machine == culprit.machine => {
                (culprit.fault, culprit.detail) = (Fault::Stalled, self.why_unshown(report));
            }
            Some(report) => {
                culprit.detail +=
                    &format!("; as for {}, {}", self.config.host(report.from.machine), self.why_unshown(report));
            }
            None => {}
        }
        culprit
    }
}

//! When a job may give up a commit that lacks some ranks, and make its state again from the start.

use std::collections::BTreeMap;
use std::time::Duration;

use hashferry_store::{Recap, Results};

use super::Leader;
use super::going_back::RecapFrom;
use crate::message::{Directive, Report};
use crate::mutation::Mutation;
use crate::placement::{need_bytes, tightest_bytes};
use crate::{Config, Means, Rebuild};

impl Rebuild {
    pub(super) fn serves(self) -> bool {
        matches!(self, Self::Always | Self::WithRecap)
    }
}

impl Config {
    /// Whether the job may build again at all, even if the ranks are gone for good.
    pub(super) fn can_rebuild(&self, directive: &Directive) -> bool {
        let is_allowed = match self.rebuild {
            Rebuild::Never => false,
            Rebuild::IfQuick => directive.experience.has_seen_start,
            // A reader names its build in each request, and a client that comes later cannot.
            Rebuild::Always => {
                directive.stake.results < Results::Unique && (directive.has_stored_recap || !self.has_clients)
            }
            // Its steps weigh more than any result. A launcher that has read them has them too.
            Rebuild::WithRecap => directive.has_stored_recap || directive.experience.proven_budget_bytes > 0,
        };
        let has_leave = directive.stake.results != Results::Resized || self.accept_loss;
        // Ranks keep a recap only beside second copies.
        is_allowed && has_leave && (self.has_second_copies() || self.rebuild == Rebuild::IfQuick)
    }

    pub(super) fn has_second_copies(&self) -> bool {
        self.machines() > 1 && !self.shared_storage
    }

    /// What to add to the loss of a commit of so many processes, in a job that does not build again.
    pub(super) fn note_on_rebuilding(&self, processes: u32, directive: &Directive) -> String {
        const RESIZED: &str = ". Its build has gone on after a resize, so a new one would give other last bits";
        const UNKNOWN: &str =
            ". No whole rank says whether a client has ordered a build, so the job does not build again";
        let launch = format!(
            ". Any grown steps and any client's build are still stored, and a launch with -n {processes} and --points"
        );
        let may_rebuild = self.has_second_copies();
        match (directive.stake.results == Results::Resized, directive.has_stored_recap && may_rebuild) {
            (false, false) if may_rebuild && self.has_clients && self.rebuild == Rebuild::Always => UNKNOWN.into(),
            (false, true) if directive.stake.has_served || !self.rebuild.serves() => {
                format!("{launch} builds it again with them")
            }
            (false, _) => String::new(),
            (true, false) => RESIZED.into(),
            (true, true) => format!("{RESIZED}{launch} and --accept-loss builds it again with them"),
        }
    }
}

impl Leader {
    /// What these machines would build again from, if they lack ranks and may give the others up.
    pub(super) fn recap_to_rebuild(&self, here: &[&Report], now: Duration) -> Option<RecapFrom> {
        let config = &*self.config;
        // With nobody to read the points, a new build could answer none.
        if !self.directive.lacks_ranks || here.is_empty() || self.lacks_readers(now) {
            return None;
        }
        let means = self.means_of(&Vec::from_iter(here.iter().map(|report| report.from)));
        // A sick machine has been asked for its ranks in vain, and counts as away since then.
        let absence = |machine| match self.membership.entries.get(&machine) {
            Some(entry) if self.membership.cannot_run_ranks(&entry.report, now) => now - self.since.min(entry.heard),
            _ => self.membership.silence(machine, now),
        };
        let waited = (0..config.machines()).filter(|machine| !means.contains_key(machine)).map(absence).min();
        let is_enough = |waited: Duration| {
            self.wait_before_rebuild().is_some_and(|wait| waited.min(self.membership.majority_time(now)) >= wait)
        };
        match config.rebuild {
            _ if !waited.is_none_or(is_enough) || !self.has_room_to_rebuild(&means) => None,
            // The reader may be left out.
            Rebuild::WithRecap => {
                let given = self.membership.fresh(now, config.lull()).find_map(|report| report.recap.clone());
                given.map(RecapFrom::Launcher).or(self.directive.has_stored_recap.then_some(RecapFrom::Commit))
            }
            Rebuild::Always if self.directive.has_stored_recap && !Mutation::ForgetBuild.is_active() => {
                Some(RecapFrom::Commit)
            }
            _ => Some(RecapFrom::Launcher(Recap::default())),
        }
    }

    /// How long a majority waits for machines that may hold the missing ranks. `None` is for as long as the launch lasts.
    fn wait_before_rebuild(&self) -> Option<Duration> {
        let (stake, timeout) = (self.directive.stake, self.config.timeout);
        // A job that serves would rather build than end, and take its driver with it.
        let last_moment = timeout.saturating_mul(self.restarts_left());
        let wait = match (self.config.rebuild, stake.results) {
            (Rebuild::IfQuick, _) => stake.work_time,
            (_, Results::None) => stake.work_time.min(last_moment),
            (Rebuild::WithRecap, _) => last_moment,
            _ => return None,
        };
        Some(wait.max(timeout))
    }

    /// While the need is unknown, only machines that have lost no memory have the room.
    fn has_room_to_rebuild(&self, means: &BTreeMap<u16, Means>) -> bool {
        let (layout, stake) = (self.by_room(means), self.directive.stake);
        let budget_bytes = tightest_bytes(&layout, means);
        let has_as_much = (1..=budget_bytes).contains(&self.directive.experience.proven_budget_bytes);
        (means.len() == self.config.hosts.len() || (stake.covers_build && (stake.is_admitted || has_as_much)))
            && budget_bytes >= need_bytes(means).max(stake.need_bytes)
            && self.check_disks(&layout, means).is_ok()
    }

    /// What to add to the reason for a wait, if no wait can lead to a new build on these machines.
    pub(super) fn why_no_rebuild(&self, here: &[&Report]) -> Option<&'static str> {
        if !self.directive.lacks_ranks || !self.config.is_majority(here.len()) {
            return None;
        }
        let means = self.means_of(&Vec::from_iter(here.iter().map(|report| report.from)));
        let reasons = [
            (self.wait_before_rebuild().is_none(), "building again would lose the job file's finished points"),
            (!self.has_room_to_rebuild(&means), "a new build is not known to fit on these machines"),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }
}

//! How a leader does without machines that are there: those that are sick, and those that ask to leave.

use std::collections::BTreeMap;
use std::time::Duration;

use super::attempt::TOO_LITTLE_MEMORY;
use super::stop::has_uncopied_work;
use super::{Attempt, Leader};
use crate::health::DamagedLink;
use crate::message::{Directive, Ident, Report};
use crate::mutation::Mutation;
use crate::recovery::{self, Ruling};
use crate::{Culprit, Error, Fault, NO_MAJORITY};

const STILL_COUNTING: &str = "the job is still being counted, and is not known to fit on the others. Try again once it \
                              has committed a round, or end this host's launcher with SIGINT, and they take over for \
                              as long as it fits";

impl Leader {
    /// Whether the attempt has a member that has been turned away, or whose disk has failed.
    pub(super) fn has_unfit_member(&self) -> bool {
        let failed = self.membership.entries.values().filter(|entry| entry.report.disk_failure.is_some());
        let turned_away = self.directive.turned_away.iter().map(|(agent, _)| agent);
        let mut unfit = turned_away.chain(failed.map(|entry| &entry.report.from));
        self.attempt.as_ref().is_some_and(|attempt| unfit.any(|agent| attempt.members.contains(agent)))
    }

    /// `None` while any failed disk works again, since its machine may be all that the job lacks.
    pub(super) fn disk_failure(&self, now: Duration) -> Option<Error> {
        let reports = || self.membership.fresh(now, self.config.lull());
        let has_hope = reports().any(|report| report.disk_works_again) && !Mutation::TrustOldDiskError.is_active();
        reports().find_map(|report| report.disk_failure.clone()).filter(|_| !has_hope)
    }

    pub(super) fn note_failure(&mut self, culprit: &Culprit, now: Duration) {
        if self.directive.failures_in_a_row() == 0 {
            self.membership.health.note_progress();
        }
        let Some(Attempt { members, epoch, .. }) = &self.attempt else { return };
        let agent_of = |machine: u16| members.iter().copied().find(|agent| agent.machine == machine);
        let links = self.membership.works(members, *epoch).flat_map(|(report, work)| {
            let senders = work.crew.damaged_from.iter().copied().filter_map(agent_of);
            senders.map(|sender| DamagedLink { sender, receiver: report.from })
        });
        let (links, health) = (Vec::from_iter(links), &mut self.membership.health);
        health.note_damage(&links, &self.config, now);
        if let Some(agent) = agent_of(culprit.machine)
            && matches!(culprit.fault, Fault::Dead | Fault::Stalled)
            && self.config.why_all_are_needed().is_none()
        {
            health.note_death(culprit.rank, agent, &self.config, now);
        }
    }

    /// Leaves out the machines that have an excuse, and returns them with those that are left out for cuts. If the rest
    /// are too few, the slow ones are taken back in turn, and then all whose disks work.
    pub(super) fn choose_sound_members(
        &self,
        here: &mut Vec<&Report>,
        suspect: Option<u16>,
        now: Duration,
    ) -> (BTreeMap<u16, String>, Vec<u16>) {
        let excuse = |report: &&Report| {
            let why = self.membership.excuse(report, now).filter(|_| !self.must_commit_first(report, now))?;
            Some((report.from.machine, why))
        };
        // A slow machine's answer is not waited for.
        let reports = self.membership.entries.values().map(|entry| &*entry.report);
        let slow: Vec<_> = reports.filter(|report| self.membership.is_slow(report, now)).collect();
        let mut excused: BTreeMap<_, _> = here.iter().chain(&slow).filter_map(excuse).collect();
        while !excused.is_empty() {
            let mut rest = here.iter().copied().filter(|report| !excused.contains_key(&report.from.machine)).collect();
            let cut_off = self.choose_members(&mut rest, suspect, now);
            if matches!(recovery::rule(&self.config, &rest), Ruling::Resume(_))
                && self.why_too_few(&rest).is_none()
                && !(here.iter().any(|report| report.wants_to_leave) && self.are_too_small(&rest))
            {
                *here = rest;
                return (excused, cut_off);
            }
            let is_only_slow = |report: &&&Report| report.disk_failure.is_none() && !report.wants_to_leave;
            if slow.iter().filter(is_only_slow).all(|report| excused.remove(&report.from.machine).is_none()) {
                break;
            }
        }
        // One whose ranks die has no missing rank that it could not lend, and would spoil a new build.
        let stays_out = |report: &Report| {
            report.disk_failure.is_some()
                || (self.directive.lacks_ranks && self.membership.cannot_run_ranks(report, now))
        };
        here.retain(|report| !stays_out(report));
        excused.retain(|machine, _| stays_out(&self.membership.entries[machine].report));
        (excused, self.choose_members(here, suspect, now))
    }

    /// Whether a machine asks to leave, and a failure has come before the commit of its local save.
    fn must_commit_first(&self, report: &Report, now: Duration) -> bool {
        report.wants_to_leave
            && self.restarts() > self.restarts_before
            && has_uncopied_work(&self.config, report)
            && !self.membership.cannot_run_ranks(report, now)
    }

    /// A machine may go once an attempt without it has shown that it carries the job, and could lose another machine.
    pub(super) fn answer_leavers(&mut self, now: Duration) {
        let askers = self.membership.entries.values().filter(|entry| entry.report.wants_to_leave);
        let askers: BTreeMap<_, _> = askers.map(|entry| (entry.report.from, entry.report.standing.promised)).collect();
        self.directive.farewells.retain(|agent, farewell| farewell.is_ok() || askers.contains_key(agent));
        self.leavers_since.retain(|agent, _| askers.contains_key(agent));
        let verdict = (!askers.is_empty()).then(|| self.judge_room_of_the_rest(&askers, now)).flatten();
        self.attempt.iter_mut().for_each(|attempt| attempt.may_let_go = verdict == Some(Ok(())));
        for (&agent, &promised) in &askers {
            // A leader that wakes from a pause may not know that the folder has since been in a later attempt.
            let is_needless = |attempt: &Attempt| {
                attempt.carries_the_job
                    && (attempt.needs_no_others(&self.directive) || Mutation::LetGoUncovered.is_active())
                    && promised < attempt.epoch.counter
                    && !attempt.layout.members.contains(&agent.machine)
            };
            let has_waited = now - *self.leavers_since.entry(agent).or_insert(now) >= self.config.timeout;
            let is_reader = self.config.has_reader && [0, self.directive.roles.reader].contains(&agent.machine);
            let why_needed = is_reader.then_some("it reads the points").or(self.config.why_all_are_needed());
            let farewell = why_needed.map(Err).or(verdict.filter(|verdict| match verdict {
                Ok(()) => self.attempt.as_ref().is_some_and(is_needless),
                Err(why) => *why != STILL_COUNTING || has_waited,
            }));
            if let Some(farewell) = farewell {
                self.directive.farewells.entry(agent).or_insert_with(|| farewell.map_err(Into::into));
            }
        }
        let Directive { farewells, asks_for_room, drained, .. } = &mut self.directive;
        *asks_for_room = askers.keys().any(|agent| !farewells.contains_key(agent));
        drained.extend(farewells.iter().filter(|(_, farewell)| farewell.is_ok()).map(|(agent, _)| agent));
        drained.retain(|agent| self.membership.entries.get(&agent.machine).is_none_or(|it| it.report.from == *agent));
    }

    /// Whether the members that would stay are known to have the memory. `None` until all have said what they have now.
    fn judge_room_of_the_rest(&self, askers: &BTreeMap<Ident, u64>, now: Duration) -> Option<Result<(), &'static str>> {
        let attempt = self.attempt.as_ref().filter(|_| self.directive.is_running())?;
        let works = Vec::from_iter(self.membership.works(&attempt.members, attempt.epoch));
        if works.iter().filter(|(report, _)| report.present_room_bytes.is_some()).count() < attempt.members.len() {
            return None;
        }
        let rest = Vec::from_iter(attempt.members.iter().copied().filter(|agent| !askers.contains_key(agent)));
        let is_counting = works.iter().any(|(_, work)| work.crew.trial_until == u64::MAX);
        let has_left = rest.len() == attempt.members.len();
        let is_useless =
            |agent: &Ident| self.membership.cannot_run_ranks(&self.membership.entries[&agent.machine].report, now);
        Some(match () {
            _ if askers.keys().all(is_useless) => Ok(()),
            _ if is_counting && !self.keep_the_budget(&rest) => Err(STILL_COUNTING),
            // While they are members, the next gathering may find others to help.
            _ if has_left && self.are_too_small(&Vec::from_iter(works.iter().map(|(report, _)| *report))) => {
                Err(TOO_LITTLE_MEMORY)
            }
            _ => Ok(()),
        })
    }

    /// Whether each of these machines has been let go, and has not been started since.
    pub(super) fn are_drained(&self, machines: &[u16]) -> bool {
        machines.iter().all(|machine| self.directive.drained.iter().any(|agent| agent.machine == *machine))
    }

    /// A new attempt takes in those that ask only if it cannot do without them.
    pub(super) fn refuse_leavers_among(&mut self, members: &[Ident], now: Duration) {
        let reports = members.iter().map(|agent| &*self.membership.entries[&agent.machine].report);
        let (askers, rest): (Vec<_>, Vec<_>) = reports.partition(|report| report.wants_to_leave);
        if askers.iter().all(|report| self.must_commit_first(report, now)) {
            return;
        }
        let otherwise = match self.directive.lacks_ranks {
            true => "the others lack some ranks",
            false if self.are_too_small(&rest) => TOO_LITTLE_MEMORY,
            false => NO_MAJORITY,
        };
        let why = self.too_few.last().map_or(otherwise, |(_, why)| why);
        for report in askers {
            self.directive.farewells.entry(report.from).or_insert_with(|| Err(why.into()));
        }
    }
}

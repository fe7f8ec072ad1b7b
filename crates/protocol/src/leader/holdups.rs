//! What a leader does about members that bring the job to a standstill: it charges them that time, in every phase. One
//! that is out of reach may cost little more than a dead one. The others leave as slow ones do.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Attempt, Leader};
use crate::bounds::PROBATION_TIMEOUTS;
use crate::census::Census;
use crate::health::Sickness;
use crate::holdups::{self, Hitch, Holdup};
use crate::message::{Report, Setback};
use crate::mutation::Mutation;
use crate::recovery::{self, Ruling};
use crate::standstills::Look;
use crate::{Culprit, Fault, blame};

impl Leader {
    /// For how long a machine may be out of reach in all, if the others can do without it.
    pub(super) fn allowance(&self, now: Duration) -> Duration {
        let allowance = self.patience.allowance(now).filter(|_| self.directive.experience.patience.is_some());
        allowance.map_or(self.config.timeout, |allowance| allowance.min(self.config.timeout))
    }

    pub(super) fn is_overdrawn(&self, machine: u16, now: Duration) -> bool {
        self.slowness.accounts.get(&machine).is_some_and(|it| it.standstills.is_overdrawn(self.allowance(now)))
    }

    /// The same, in several spells.
    pub(super) fn has_flapped_enough(&self, machine: u16, now: Duration) -> bool {
        self.is_overdrawn(machine, now) && self.slowness.accounts[&machine].standstills.is_flapping
    }

    /// Whether a machine's silences are its own sickness, and say nothing of what is normal. A leader is given up only by
    /// the others, who go by the patience, so its own cuts must not lengthen that.
    pub(super) fn has_sick_silences(&self, report: &Report, now: Duration) -> bool {
        let machine = report.from.machine;
        let has_been_cut_off =
            self.slowness.accounts.get(&machine).is_some_and(|it| it.standstills.has_been_out_of_reach());
        self.membership.is_slow(report, now) || (machine == self.config.machine && has_been_cut_off)
    }

    /// When a machine last ended an attempt by being out of reach.
    pub(super) fn last_given_up(&self, machine: u16) -> Option<Duration> {
        self.slowness.accounts.get(&machine)?.standstills.given_up
    }

    /// When the oldest cut between this machine and another that is heard began.
    pub(super) fn cut_off_at(&self, machine: u16, now: Duration) -> Duration {
        let cuts = blame::cuts(&Vec::from_iter(self.membership.fresh(now, self.config.lull())));
        let own = cuts.into_iter().filter(|cut| cut.0 == machine || cut.1 == machine);
        now.saturating_sub(own.map(|(.., silence)| silence).max().unwrap_or_default())
    }

    /// Returns the holdups that the job could end by leaving members out. A gathering waits for those of the last attempt.
    pub(super) fn note_holdups(&mut self, span: Duration, now: Duration) -> BTreeMap<u16, Holdup> {
        let (config, membership, lull) = (&*self.config, &self.membership, self.config.lull());
        let Some(layout) = &self.last_layout else { return BTreeMap::new() };
        let suspicion = |machine| {
            let account = self.slowness.accounts.get(&machine)?;
            // A choked link starves one connection after another.
            let is_slow =
                self.directive.slow.iter().any(|it| it.machine == machine) && !Mutation::BlameFarEnd.is_active();
            Some(account.standstills.suspicion(&membership.entries[&machine].report, is_slow, lull, now))
        };
        let mut holdups = holdups::find(config, membership, &layout.members, suspicion, now);
        let is_blind = span > lull || !config.is_majority(membership.fresh(now, lull).count());
        if is_blind {
            self.sees_since = now;
        }
        // Nobody waits for a disk while the job has nothing to do.
        let reports = || membership.entries.values().map(|entry| &*entry.report);
        let is_idle = membership.fresh(now, lull).any(|report| report.work.iter().any(|work| work.crew.is_idle));
        holdups.retain(|machine, holdup| {
            // Of its own silence it has the word of the others.
            if (*machine, holdup.hitch) != (config.machine, Hitch::Silent) {
                holdup.age = holdup.age.min(now - self.sees_since);
            }
            holdup.age > lull && !(is_idle && holdup.hitch == Hitch::Disk)
        });
        let look = Look {
            members: &layout.members,
            leader: config.machine,
            is_blind,
            now,
            span,
            lull,
            allowance: self.allowance(now),
        };
        let can_do_without = |all: &[u16]| config.can_do_without(layout, all, self.sound_reserves);
        let holdups = self.slowness.note_holdups(reports(), holdups, can_do_without, &look);
        let is_unsteady = |it: &&Report| self.slowness.is_unsteady(it.from.machine);
        let outsiders = reports().filter(|report| layout.members.binary_search(&report.from.machine).is_err());
        self.membership.unsteady = outsiders.filter(is_unsteady).map(|report| report.from).collect();
        holdups
    }

    /// Between two attempts there is nothing to commit first, and the gathering itself finds out who is needed.
    pub(super) fn give_up_awaited(&mut self, holdups: &BTreeMap<u16, Holdup>, span: Duration, now: Duration) {
        let (hurdle, may_move) = (self.slowness.hurdle(self.slowness.price, span), self.config.may_move_ranks());
        for &machine in holdups.keys().filter(|_| may_move) {
            if let Some(account) = self.slowness.accounts.get_mut(&machine).filter(|it| it.is_worth_a_move(hurdle)) {
                account.begin_move();
                self.put_on_probation(machine, Sickness::Slow, now);
            }
        }
    }

    /// One that has cost that much in several spells, or for a second time, would be taken in again between two of
    /// them, so it goes on probation.
    pub(super) fn give_up_unreachable(
        &mut self,
        attempt: &Attempt,
        holdups: &BTreeMap<u16, Holdup>,
        now: Duration,
    ) -> Option<Setback> {
        // Word of a silent link is a beat or two old.
        let round = self.directive.progress.round;
        let has_moved = std::mem::replace(&mut self.last_round, round) < round;
        // One silence is judged by the patience, which has learnt from earlier ones.
        let is_due = |(machine, holdup): &(&u16, &Holdup)| match holdup.hitch {
            Hitch::Silent => self.has_flapped_enough(**machine, now),
            Hitch::CutFrom(_) => self.is_overdrawn(**machine, now),
            Hitch::Stopped | Hitch::Disk => false,
        };
        let (&machine, holdup) = holdups
            .iter()
            .filter(is_due)
            .find(|(machine, _)| !has_moved && self.gains_by_losing(attempt, **machine, now))?;
        let detail = match holdup.hitch {
            Hitch::CutFrom(partner) => self.config.describe_cut(partner),
            _ => "its machine keeps falling silent".into(),
        };
        let culprit = Culprit { detail, ..self.config.lost_machine(&attempt.layout, machine, round, Fault::CutOff) };
        let last_time = self.slowness.accounts.get_mut(&machine)?.standstills.given_up.replace(now);
        let is_again =
            last_time.is_some_and(|then| now - then < self.config.timeout.saturating_mul(PROBATION_TIMEOUTS));
        if is_again || self.has_flapped_enough(machine, now) {
            self.put_on_probation(machine, Sickness::Slow, now);
        }
        Some(Setback { count: self.restarts() + 1, culprit, is_crash: false })
    }

    fn members_and(&self, attempt: &Attempt, is_helper: impl Fn(&Report) -> bool, now: Duration) -> Vec<&Report> {
        let is_fit = |it: &&Report| attempt.members.binary_search(&it.from).is_ok() || is_helper(it);
        self.membership.fresh(now, self.config.lull()).filter(is_fit).collect()
    }

    /// A machine that is back waits a while to be taken in. Meanwhile its vote lets the job do without another member.
    ///
    /// One on probation is better than a silent member, but no remedy for one that is only slow.
    pub(super) fn count_reserves(&mut self, now: Duration) {
        let Some(attempt) = &self.attempt else { return };
        let is_sound = |report: &Report| self.membership.excuse(report, now).is_none();
        let can_serve = |report: &Report| match Mutation::OverlookProbationers.is_active() {
            true => is_sound(report),
            false => report.disk_failure.is_none() && !report.wants_to_leave,
        };
        (self.directive.reserves, self.sound_reserves) =
            (self.votes_outside(attempt, can_serve, now), self.votes_outside(attempt, is_sound, now));
    }

    fn votes_outside(&self, attempt: &Attempt, is_helper: impl Fn(&Report) -> bool, now: Duration) -> usize {
        let here = if attempt.is_takeover() { self.members_and(attempt, is_helper, now) } else { Vec::new() };
        let is_outside = |machine: u16| attempt.layout.members.binary_search(&machine).is_err();
        let census = here.iter().any(|it| is_outside(it.from.machine)).then(|| Census::take(&self.config, &here));
        census.flatten().map_or(0, |census| census.votes_added_by(is_outside))
    }

    /// If not, ending the attempt would only use up a restart. One that is a member while on probation has proved needed.
    fn gains_by_losing(&self, attempt: &Attempt, machine: u16, now: Duration) -> bool {
        let mut rest = self.members_and(attempt, |report| self.membership.excuse(report, now).is_none(), now);
        rest.retain(|report| report.from.machine != machine);
        self.restarts_left() > 0
            && self.membership.slowness_of(machine, now).is_none()
            && matches!(recovery::rule(&self.config, &rest), Ruling::Resume(_))
            && self.may_leave_out(attempt, machine, now)
    }
}

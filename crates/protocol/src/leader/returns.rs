//! When the members of a running job change by choice, as a machine returns or is drained. Those that gain ranks or copies
//! [catch up](crate::catch_up) first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::attempt::Works;
use super::{Attempt, Leader, joins};
use crate::bounds::{LARGE_CUT_BYTES, LEAST_PATIENCE, LOSS_TARGET, PROBATION_TIMEOUTS};
use crate::catch_up::{CatchUp, Wants, is_crawling};
use crate::census::Census;
use crate::membership::Membership;
use crate::message::{Directive, Ident, Report, Stage};
use crate::mutation::Mutation;
use crate::recovery::{self, Ruling};
use crate::{Config, Layout, Pace, blame};

/// Why the ranks are to be laid out anew, as the log says it on either side of "committing".
pub struct Change {
    pub cause: String,
    pub aim: String,
}

impl Change {
    pub fn to(aim: String) -> Self {
        Self { cause: String::new(), aim }
    }

    pub fn of_return() -> Self {
        Self { cause: "a machine has returned; ".into(), aim: "give it its ranks again".into() }
    }
}

/// What an attempt knows of the machines that join it, or are to join the next.
#[derive(Default)]
pub struct Returns {
    /// Since when a machine that is not a member has been back.
    since: Option<Duration>,
    /// Since when one of those has waited for others to catch up.
    first_ready: Option<Duration>,
    /// Those others, once it has waited enough.
    put_off: Vec<Ident>,
    orders: u32,
    /// Since when all have been ready for the next attempt.
    due_since: Option<Duration>,
    /// An answer has been committed since, and the attempt ends there.
    pub ends_at_answer: bool,
    /// The members that had no part in the last attempt which ran, unless the job is known to need them.
    joiners: Vec<Ident>,
    /// What each had written before it began to fetch.
    written_before: BTreeMap<Ident, u64>,
    /// Since when only they have been fetching.
    awaited_since: Option<Duration>,
}

fn newcomers(config: &Config, reports: &[&Report]) -> Vec<u16> {
    Census::take(config, reports).map_or_else(Vec::new, |census| census.newcomers())
}

/// Whether an agent would have little left to fetch. A member's link is needed anyway, so it only has to have tried.
fn has_caught_up(order: &CatchUp, agent: &Ident, membership: &Membership) -> bool {
    let lag = membership.entries.get(&agent.machine).and_then(|entry| entry.report.lag);
    let lag = lag.filter(|lag| lag.order == order.id);
    !order.wants.contains_key(agent)
        || lag.is_some_and(|lag| lag.is_small || (lag.has_repeated && !order.joiners.contains(agent)))
        || Mutation::ReturnEarly.is_active()
}

/// What a machine keeps in the next layout and not in this one. A rank's runner has its newest bytes, but only a member
/// of the next attempt can send it the rest. Of a save, a machine holds only the ranks that it runs.
fn wants_of(machine: u16, layout: &Layout, next: &Layout, is_save: bool) -> Wants {
    let held_by = if is_save { Layout::ranks_of } else { Layout::kept_by };
    let (held, mut wants) = (held_by(layout, machine), Wants::new());
    for rank in held_by(next, machine).into_iter().filter(|rank| held.binary_search(rank).is_err()) {
        let runner = layout.machine_of[rank as usize];
        let source = if next.members.binary_search(&runner).is_ok() { Some(runner) } else { layout.buddy(runner) };
        source.into_iter().for_each(|source| wants.entry(source).or_default().push(rank));
    }
    wants
}

impl Leader {
    /// Whether an agent whose disk works again is to start afresh before the next attempt, or is doing so.
    pub(super) fn awaits_fresh_start(&self, now: Duration) -> bool {
        let mut entries = self.membership.entries.values();
        entries.any(|entry| entry.report.wants_fresh_start && now - self.since.min(entry.heard) < self.config.timeout)
    }

    /// Call it as an attempt begins.
    pub(super) fn note_newcomers(&mut self, attempt: &mut Attempt, now: Duration) {
        let entries = &self.membership.entries;
        let reports: Vec<_> = attempt.members.iter().map(|member| &*entries[&member.machine].report).collect();
        let (newcomers, last_run) = (newcomers(&self.config, &reports), reports.iter().map(|it| it.last_run).max());
        let joiners = reports.iter().filter(|report| Some(report.last_run) < last_run).map(|report| report.from);
        attempt.returns.joiners = joiners.filter(|agent| !self.directive.behind.contains(agent)).collect();
        self.membership.enrolled.extend(newcomers.into_iter().map(|machine| (machine, now)));
        let is_member = |agent: &Ident| attempt.members.contains(agent);
        // A candidate that a gathering has passed over must not end one attempt after another.
        let joiners = self.directive.catch_up.iter().flat_map(|order| &order.joiners);
        for agent in joiners.filter(|it| it.machine >= self.config.machines() && !self.directive.behind.contains(it)) {
            *self.directive.false_starts.entry(*agent).or_default() += 1;
        }
        let is_in_vain = |order: &CatchUp| !order.joiners.iter().any(is_member) && order.leavers.iter().all(is_member);
        self.directive.catch_up.take_if(|order| is_in_vain(order));
    }

    /// Orders the copying for the next attempt, and notes which of the machines that are back have caught up.
    pub(super) fn follow_returns(&mut self, now: Duration, is_beat: bool) {
        if self.last_counter == 0 {
            let reports = self.membership.entries.values().map(|entry| &entry.report);
            self.directive.behind.extend(reports.filter(|report| report.is_behind).map(|report| report.from));
        }
        let is_due = |attempt: &&mut Attempt| self.directive.is_running() && (is_beat || attempt.may_let_go);
        let Some(attempt) = self.attempt.as_mut().filter(is_due) else { return };
        let (epoch, members, layout) = (attempt.epoch, attempt.members.clone(), attempt.layout.clone());
        let joiners = attempt.choose_joiners(&self.membership, &self.directive, now);
        let leavers = attempt.leavers(&self.membership, &self.directive);
        self.directive.catch_up.take_if(|it| (it.id.0, &it.joiners, &it.leavers) != (epoch, &joiners, &leavers));
        if self.directive.catch_up.is_none() && joiners.len() + leavers.len() > 0 {
            attempt.returns.orders += 1;
            let id = (epoch, attempt.returns.orders);
            let crews: Vec<_> = self.membership.works(&members, epoch).map(|(_, work)| &work.crew).collect();
            let will_commit = !leavers.is_empty() && !crews.iter().any(|crew| crew.lacks_disk);
            let is_save = attempt.makes_saves() && crews.iter().any(|crew| crew.is_building) && !will_commit;
            let mut all = [members.clone(), joiners.clone()].concat();
            all.retain(|agent| !leavers.contains(agent));
            all.sort_unstable();
            // A job's own links bring so little at once, and the drain need not wait for that.
            let is_small = self.membership.works(&members, epoch).all(|(_, it)| it.crew.stored_bytes < LARGE_CUT_BYTES);
            let is_worth_it = self.config.is_majority(all.len()) && !(is_small && joiners.is_empty());
            let next = is_worth_it.then(|| self.foresee_layout(&all, now)).flatten();
            let wants_in = |next, agent: &Ident| (*agent, wants_of(agent.machine, &layout, next, is_save));
            let wants = next.iter().flat_map(|next| all.iter().map(move |agent| wants_in(next, agent)));
            let wants = wants.filter(|(_, wants)| !wants.is_empty()).collect();
            self.directive.catch_up = Some(Arc::new(CatchUp { id, joiners, leavers, wants }));
        }
        let Directive { catch_up, behind, false_starts, notices, .. } = &mut self.directive;
        let is_there =
            |agent: &Ident| self.membership.entries.get(&agent.machine).is_none_or(|it| it.report.from == *agent);
        behind.retain(|agent| is_there(agent) && !members.contains(agent));
        false_starts.retain(|agent, _| is_there(agent) && !members.contains(agent));
        let Some(order) = catch_up else { return };
        for agent in &order.joiners {
            if has_caught_up(order, agent, &self.membership) {
                behind.remove(agent);
                continue;
            }
            behind.insert(*agent);
            let notice = format!("{} is catching up, while the job runs on", self.config.host(agent.machine));
            if !notices.contains(&notice) {
                notices.push(notice);
            }
        }
    }

    /// That of an attempt of these members. If it turns out to be another, more is fetched then.
    fn foresee_layout(&mut self, members: &[Ident], now: Duration) -> Option<Layout> {
        let present = std::mem::take(&mut self.seating);
        self.put_on_trial(members.last().map_or(0, |last| (last.machine + 1).saturating_sub(self.config.machines())));
        self.seat(members, now);
        let layout = self.lay_out(members, now).ok();
        self.put_on_trial(0);
        self.seating = present;
        layout
    }

    /// Like [`Self::choose_sound_members`], but also leaves out those that are still catching up, if that changes nothing else.
    pub(super) fn choose_ready_members(
        &self,
        here: &mut Vec<&Report>,
        suspect: Option<u16>,
        now: Duration,
    ) -> (BTreeMap<u16, String>, Vec<u16>) {
        let (mut excused, cut_off) = self.choose_sound_members(here, suspect, now);
        let (behind, rest): (Vec<&Report>, Vec<_>) =
            here.iter().partition(|report| self.directive.behind.contains(&report.from));
        if !behind.is_empty()
            && !self.directive.lacks_ranks
            && matches!(recovery::rule(&self.config, &rest), Ruling::Resume(_))
            && self.why_too_few(&rest).is_none()
            && !self.are_too_small(&rest)
        {
            excused.extend(behind.iter().map(|report| (report.from.machine, "it is still catching up".into())));
            *here = rest;
        }
        (excused, cut_off)
    }
}

impl Attempt {
    /// The members, and the machines that are back and could help them.
    fn with_helpers<'a>(
        &self,
        membership: &'a Membership,
        directive: &Directive,
        now: Duration,
    ) -> (Vec<&'a Report>, Vec<Ident>) {
        if (!self.is_takeover() && self.config.changes.candidates.is_empty()) || self.config.pace == Pace::Never {
            return Default::default();
        }
        let mut here: Vec<_> = membership.fresh(now, self.config.lull()).collect();
        // One that has been let go is heard once more, and then no longer asks to leave.
        here.retain(|report| !directive.drained.contains(&report.from));
        here.retain(|report| {
            self.members.binary_search(&report.from).is_ok()
                || (membership.excuse(report, now).is_none() && !self.relief.puts_off_return(report.from, now))
        });
        let mut candidates = membership.candidates(self.config.machines(), now, self.config.lull());
        candidates.truncate(candidates.iter().take_while(|it| !self.returns.put_off.contains(&it.from)).count());
        if !candidates.is_empty() {
            candidates.truncate(joins::countable(
                (&self.config, &self.config.host_list()),
                membership,
                &here,
                &candidates,
                now,
            ));
        }
        here.extend(candidates);
        let cut: BTreeSet<_> = blame::cuts(&here).into_iter().flat_map(|(one, other, _)| [one, other]).collect();
        let can_help = |agent: &Ident| {
            self.layout.members.binary_search(&agent.machine).is_err()
                && !cut.contains(&agent.machine)
                && !self.returns.put_off.contains(agent)
        };
        let helpers = here.iter().map(|report| report.from).filter(can_help).collect();
        (here, helpers)
    }

    /// Those that are back join together, unless one has waited a timeout for the others to catch up.
    fn choose_joiners(&mut self, membership: &Membership, directive: &Directive, now: Duration) -> Vec<Ident> {
        let (_, helpers) = self.with_helpers(membership, directive, now);
        let (slow, ready): (Vec<_>, Vec<_>) = helpers.iter().partition(|agent| directive.behind.contains(agent));
        let returns = &mut self.returns;
        returns.first_ready = (!slow.is_empty() && !ready.is_empty()).then(|| returns.first_ready.unwrap_or(now));
        if helpers.is_empty() {
            returns.put_off.clear();
        }
        if returns.first_ready.is_none_or(|since| now - since < self.config.timeout) {
            return helpers;
        }
        returns.put_off.extend(slow);
        ready
    }

    /// The members that ask to leave, once an attempt without them may be tried.
    fn leavers(&self, membership: &Membership, directive: &Directive) -> Vec<Ident> {
        let reports = membership.works(&self.members, self.epoch).map(|(report, _)| report);
        let is_asking = |report: &&Report| report.wants_to_leave && !directive.farewells.contains_key(&report.from);
        reports.filter(|_| self.may_let_go).filter(is_asking).map(|report| report.from).collect()
    }

    /// The first of those, once the members that stay have caught up.
    fn free_leaver(&self, membership: &Membership, directive: &Directive) -> Option<Ident> {
        let order = directive.catch_up.as_ref().filter(|order| order.id.0 == self.epoch)?;
        let mut members = order.wants.keys().filter(|agent| !order.joiners.contains(agent));
        let is_ready = members.all(|agent| has_caught_up(order, agent, membership));
        order.leavers.first().copied().filter(|_| is_ready && order.leavers == self.leavers(membership, directive))
    }

    /// Why to commit now, and go on with other members. `is_answer` says that the ranks have awaited a commit which was made
    /// just now.
    ///
    /// Between two requests, a job has little besides what has been copied ahead. So that is waited for.
    pub(super) fn why_change_members(
        &mut self,
        (membership, works): (&Membership, &Works<'_>),
        directive: &Directive,
        is_answer: bool,
        now: Duration,
    ) -> Option<Change> {
        let leaver = self.free_leaver(membership, directive);
        let is_due = self.has_help_returned(membership, directive, now) || leaver.is_some();
        let (returns, beat) = (&mut self.returns, self.config.beat());
        returns.due_since = is_due.then(|| returns.due_since.unwrap_or(now));
        returns.ends_at_answer &= is_due;
        let wait = now - returns.due_since?;
        if let Some(longest) = works.iter().filter_map(|(_, work)| work.crew.longest_request).max() {
            returns.ends_at_answer |= is_answer;
            // Somebody waits for a drain.
            let patience = if leaver.is_some() {
                LOSS_TARGET.min(self.config.timeout)
            } else {
                self.config.timeout.max(2 * longest)
            };
            let is_idle = self.idle_since.is_some_and(|(since, _)| now - since >= beat);
            if !(returns.ends_at_answer || is_idle || wait >= patience) {
                return None;
            }
        }
        Some(match leaver {
            Some(agent) => {
                let cause = format!("{} asks to leave; ", self.config.host(agent.machine));
                Change { cause, aim: "go on without it".into() }
            }
            None => match directive
                .catch_up
                .iter()
                .flat_map(|order| &order.joiners)
                .find(|it| membership.is_joining(it.machine))
            {
                Some(agent) => Change::to(format!("take in {}", self.config.host(agent.machine))),
                None => Change::of_return(),
            },
        })
    }

    /// Whether such a machine has caught up, and has been back for long enough to be worth a new attempt.
    fn has_help_returned(&mut self, membership: &Membership, directive: &Directive, now: Duration) -> bool {
        let (here, helpers) = self.with_helpers(membership, directive, now);
        let is_back = here.len() > self.members.len() && !helpers.is_empty();
        self.returns.since = is_back.then(|| self.returns.since.unwrap_or(now));
        let Some(stay) = self.returns.since.map(|since| now - since) else { return false };
        let is_ready = directive.catch_up.as_ref().is_some_and(|order| {
            (order.id.0, &order.joiners) == (self.epoch, &helpers)
                && !helpers.iter().any(|agent| directive.behind.contains(agent))
                && order.wants.keys().all(|agent| has_caught_up(order, agent, membership))
        });
        // One that keeps losing its folder would cost two attempts each time.
        let probation = self.config.timeout.saturating_mul(PROBATION_TIMEOUTS);
        let is_steady = |machine: &u16| membership.enrolled.get(machine).is_none_or(|then| now - *then >= probation);
        let can_help = |machine: u16| helpers.iter().any(|agent| agent.machine == machine);
        let brings_a_vote = || newcomers(&self.config, &here).into_iter().filter(is_steady).any(can_help);
        // So does one that seems to have caught up, and then holds up the start.
        let false_starts = helpers.iter().filter_map(|agent| directive.false_starts.get(agent)).min();
        let least_stay =
            false_starts.map_or(self.config.timeout, |count| probation.saturating_mul(1 << (count - 1).min(16)));
        // The user has asked for a host that joins, and it has no faults behind it.
        let is_wanted = || helpers.iter().any(|agent| membership.is_joining(agent.machine));
        is_ready
            && (stay >= least_stay
                || (stay >= self.config.lull()
                    && false_starts.is_none()
                    && (is_wanted() || (self.is_short_of_votes() && brings_a_vote()))))
    }

    /// Whether the members would be no majority after the loss of one rack of three.
    fn is_short_of_votes(&self) -> bool {
        !self.config.is_majority(self.members.len().saturating_sub(self.config.hosts.len().div_ceil(3)))
    }

    /// Call it while the members fetch. A joiner that alone holds them up, and barely moves, gets as long as a silent machine
    /// would. Then this returns true, and it is to catch up behind an attempt of the others.
    pub(super) fn is_held_up_by_joiners(
        &mut self,
        works: &Works<'_>,
        directive: &mut Directive,
        now: Duration,
    ) -> bool {
        let returns = &mut self.returns;
        let fetching = works.iter().filter(|(_, work)| work.stage < Stage::Prepared).map(|(report, work)| {
            let before = *returns.written_before.entry(report.from).or_insert(work.crew.disk_bytes);
            (report.from, work.crew.disk_bytes.saturating_sub(before))
        });
        let fetching: Vec<_> = fetching.collect();
        if !fetching.iter().all(|(agent, _)| returns.joiners.contains(agent)) {
            return false;
        }
        let wait = now - *returns.awaited_since.get_or_insert(now);
        let slow = fetching.into_iter().filter(|(_, bytes)| wait >= LEAST_PATIENCE && is_crawling(*bytes, wait));
        let slow: Vec<_> = slow.map(|(agent, _)| agent).collect();
        directive.behind.extend(&slow);
        slow.iter().for_each(|agent| *directive.false_starts.entry(*agent).or_default() += 1);
        !slow.is_empty()
    }
}

/// Has each stocked rank fetched from where its stock came from, if it is whole there.
pub fn prefer_stocked_sources(sources: &mut [u16], works: &Works<'_>, directive: &Directive) {
    let found: BTreeMap<_, _> =
        works.iter().filter_map(|(report, work)| Some((report.from.machine, &work.found.as_ref()?.1))).collect();
    for (rank, source) in directive.catch_up.iter().flat_map(|order| order.sources()) {
        if let Some(chosen) = sources.get_mut(rank as usize)
            && found.get(&source).is_some_and(|ranks| ranks.binary_search(&rank).is_ok())
        {
            *chosen = source;
        }
    }
}

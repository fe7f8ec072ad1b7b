//! What the one leading machine does: gathers enough machines for an attempt, and gives up when it must.

mod absences;
mod attempt;
mod clients;
mod covers;
mod disks;
mod going_back;
mod holders;
mod holdups;
mod joins;
mod late_copies;
mod leaving;
mod loans;
mod racks;
mod readers;
mod rebuild;
mod returns;
mod room;
mod saves;
mod seating;
mod slow;
mod stake;
mod stop;
mod storage;
mod summary;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use attempt::{Attempt, Turn};
use hashferry_store::Epoch;
use joins::Joins;
pub use loans::Loans;
use seating::Seating;
pub use storage::NOT_SHOWN;
use storage::StorageSearch;

use super::layout::Layout;
use super::membership::{Entry, Membership};
use super::message::{Audience, Commits, Directive, Ident, Phase, Report, Setback, Verdict};
use super::patience::Patience;
use super::placement::homes;
use super::recovery::{self, Ruling};
use super::slowness::Slowness;
use super::{Config, blame, census, strangers};
use crate::bounds::{PROBATION_TIMEOUTS, back_off};
use crate::{Culprit, Error, ErrorKind, Fault, HostList, Roles};

pub struct Leader {
    config: Arc<Config>,
    /// The node takes it up whenever it changes.
    pub list: Arc<HostList>,
    joins: Joins,
    pub membership: Membership,
    /// What it wants. The node sends it out whenever it differs from the last.
    pub directive: Directive,
    attempt: Option<Attempt>,
    /// When this gathering or attempt began.
    since: Duration,
    last_counter: u64,
    /// The groups of agents that have proved too few, one after the other, and why. No attempt starts without others.
    too_few: Vec<(Vec<Ident>, String)>,
    /// While the machines that are here lack a save, and others may hold it.
    wait_for_save: Option<holders::Wait>,
    /// When an attempt first found that, if none has run since.
    lacks_save_since: Option<Duration>,
    /// The request that the last attempt lacked the memory for, and how.
    unmet_request: Option<(u64, String)>,
    /// The agents that those groups could ask for ranks, besides their members.
    lenders: Vec<Ident>,
    /// Whichever end of a cut was left out, the rest have proved too few.
    asks_cut_off: bool,
    /// The other end has been tried, since the sound members lacked the room for a sick one's ranks.
    has_swapped_ends: bool,
    /// The machines that the last attempt did without, or lost.
    missed: Vec<u16>,
    /// Since when each machine has been there but left out for a cut, in this gathering.
    cut_since: BTreeMap<u16, Duration>,
    /// The most members that have had to share out the ranks by room. More may do with equal shares.
    most_crowded: usize,
    /// That of the last attempt which has begun.
    last_layout: Option<Arc<Layout>>,
    /// That of the last attempt which has carried the job.
    proven_layout: Option<Arc<Layout>>,
    seating: Seating,
    storage_search: StorageSearch,
    patience: Patience,
    slowness: Slowness,
    /// When it last judged the members, and since when it has been awake and in a majority.
    last_look: Duration,
    sees_since: Duration,
    /// The round that the job was in at that look.
    last_round: u64,
    /// Those of the directive's reserves that are not on probation.
    sound_reserves: usize,
    /// No attempt begins before then.
    backs_off_until: Duration,
    /// Since when it has heard each agent ask to leave.
    leavers_since: BTreeMap<Ident, Duration>,
    /// When it first heard of a signal.
    stop_asked: Option<Duration>,
    /// The failures that had been forgiven when this attempt began.
    forgiven_before: u32,
    /// All that there had been by then.
    restarts_before: u32,
    /// Since when it has lacked only machines that have refused the job.
    refused_since: Option<Duration>,
    /// When it last woke from a pause, and the serial of its first directive after that.
    waking: Option<(Duration, u64)>,
    /// Since when rank 0 has waited for a reader that does not call, in this attempt or an earlier one.
    reader_missed_since: Option<Duration>,
}

impl Leader {
    pub fn new(config: Arc<Config>, list: Arc<HostList>, me: Ident, now: Duration) -> Self {
        let directive = Directive { leader: me, edition: list.edition(), ..Directive::default() };
        let mut membership = Membership::new(now);
        membership.machines = config.machines();
        Self {
            config,
            list,
            joins: Joins::default(),
            membership,
            directive,
            attempt: None,
            since: now,
            last_counter: 0,
            too_few: Vec::new(),
            wait_for_save: None,
            lacks_save_since: None,
            unmet_request: None,
            lenders: Vec::new(),
            asks_cut_off: false,
            has_swapped_ends: false,
            missed: Vec::new(),
            cut_since: BTreeMap::new(),
            most_crowded: 0,
            last_layout: None,
            proven_layout: None,
            seating: Seating::default(),
            storage_search: StorageSearch::default(),
            patience: Patience::default(),
            slowness: Slowness::default(),
            last_look: now,
            sees_since: now,
            last_round: 0,
            sound_reserves: 0,
            leavers_since: BTreeMap::new(),
            stop_asked: None,
            backs_off_until: now,
            forgiven_before: 0,
            restarts_before: 0,
            refused_since: None,
            waking: None,
            reader_missed_since: None,
        }
    }

    /// Takes the place of the leader of `last`, who was last heard at `heard`, and did without the machines `away`.
    pub fn succeed(&mut self, last: &Directive, heard: Duration, away: Vec<u16>) {
        (self.directive.progress, self.directive.stake) = (last.progress, last.stake);
        self.directive.approval.turn = last.approval.turn;
        self.membership.predecessor = Some((last.leader, heard));
        (self.missed, self.directive.catch_up) = (away, last.catch_up.clone());
        if self.since - heard > self.config.lull() {
            self.slowness.note_silent_leader(last.leader, self.since - heard, self.since);
            // A take-over may come before the first beat.
            self.note_absences(self.since);
        }
        if last.has_resigned || last.is_slow(last.leader.machine) {
            self.directive.slow.clone_from(&last.slow);
            last.probations.iter().for_each(|(case, sentence)| self.membership.health.inherit(*case, *sentence, heard));
        }
    }

    /// `serial` is the one that the directive will carry if it changes.
    pub fn step(&mut self, now: Duration, is_beat: bool, serial: u64) {
        // A step reads every report, so one for each report would cost the square of the number of machines.
        let is_over = matches!(self.directive.phase, Phase::End(_)) || self.directive.has_resigned;
        if is_over || (self.membership.is_quiet && !is_beat) {
            return;
        }
        self.membership.is_quiet = false;
        if self.directive.first_serial == 0 {
            self.directive.first_serial = serial;
        }
        self.follow_clients(is_beat);
        self.turn_away_failed_joiners();
        if self.may_have_been_fenced(now, serial) || !self.screen(now) {
            return;
        }
        self.count_heads(now);
        self.follow_storage(now);
        let must_look = std::mem::take(&mut self.membership.was_missed) || is_beat;
        let sentence = must_look.then(|| self.judge_members(now)).flatten();
        self.learn(now, is_beat);
        if is_beat {
            self.note_absences(now);
        }
        self.answer_leavers(now);
        self.follow_applications(now);
        self.follow_returns(now, is_beat);
        let reports = || self.membership.entries.values().map(|entry| &*entry.report);
        if let Some(error) = reports().find_map(|report| report.fatal.clone()) {
            return self.end(Err(error));
        }
        let wants_stop = reports().any(|report| report.wants_stop);
        let stop_age = wants_stop.then(|| now - *self.stop_asked.get_or_insert(now));
        let setbacks = || reports().map(|report| &report.setback).chain([&self.directive.setback]);
        let may_start_for_stop = wants_stop
            && self.wait_for_save.is_none()
            && stop_age < Some(crate::stop_patience(self.config.timeout) / 2)
            && (reports().any(|report| stop::has_uncopied_work(&self.config, report))
                || setbacks().any(|setback| stop::doubts_only_copy(&self.config, setback.as_ref())));
        let has_unfit_member = self.has_unfit_member();
        let must_wait = self.attempt.is_none() && (now < self.backs_off_until || self.awaits_fresh_start(now));
        let carried_the_job = self.carries_the_job();
        let turn = match &mut self.attempt {
            Some(_) if has_unfit_member => Turn::Regroup,
            Some(attempt) => sentence
                .unwrap_or_else(|| attempt.step(&self.membership, &mut self.directive, wants_stop, now, is_beat)),
            None if wants_stop && !may_start_for_stop => {
                Turn::End(Err(self.disk_failure(now).unwrap_or_else(|| self.stopped())))
            }
            None if must_wait => Turn::Stay,
            None => self.gather(now, is_beat),
        };
        let turn = if matches!(turn, Turn::Stay) && !wants_stop { self.watch_reader(is_beat, now) } else { turn };
        let turn = self.suspect_joiners(turn);
        self.note_phase(now);
        self.note_stake(is_beat);
        self.lacks_save_since.take_if(|_| self.directive.is_running());
        if self.carries_the_job() && !carried_the_job {
            self.note_proven_layout();
            (self.asks_cut_off, self.has_swapped_ends) = (false, false);
        }
        self.directive.lacks_ranks |= matches!(turn, Turn::LacksRanks(_));
        match self.look_for_room(turn, now) {
            Some(Turn::Stay) => return self.membership.is_quiet = is_beat && self.is_idle_and_well(now),
            Some(Turn::End(verdict)) => return self.end(verdict),
            Some(Turn::Stop) => return self.end(Err(self.stopped())),
            Some(Turn::Begin(attempt)) => return self.begin(*attempt, serial, now),
            Some(Turn::Fail(setback)) => {
                self.too_few.clear();
                if self.suffer(setback, now) {
                    return;
                }
            }
            Some(Turn::TooFew(why) | Turn::Crowded(why) | Turn::LacksRanks(why)) => {
                self.too_few.extend(self.attempt.as_ref().map(|attempt| (attempt.members.clone(), why)));
                self.forget_silent_lenders(now);
            }
            Some(Turn::AwaitHolders(wait)) => {
                (self.wait_for_save, self.lacks_save_since) = (Some(*wait), self.lacks_save_since.or(Some(now)));
            }
            Some(Turn::Regroup) => self.too_few.clear(),
            Some(Turn::StandAside(machine, why)) => {
                self.seating.needs_all = !self.seating.stand_aside(&self.config, machine, why);
            }
            None => {}
        }
        self.gather_anew(serial, now);
    }

    fn gather_anew(&mut self, serial: u64, now: Duration) {
        if let Some(attempt) = self.attempt.take() {
            attempt.sick.iter().for_each(|agent| _ = self.seating.bystanders.remove(&agent.machine));
            // Machines that have fallen silent together are given up together, unless it is this one that is cut off.
            let silent = self.membership.silent(&attempt.layout, now, self.config.lull());
            let are_lost = self.config.can_do_without(&attempt.layout, &silent, self.directive.reserves);
            self.missed = [attempt.away(), if are_lost { silent } else { Vec::new() }].concat();
        }
        (self.directive.first_serial, self.since, self.cut_since) = (serial, now, BTreeMap::new());
        let directive = &mut self.directive;
        (directive.epoch, directive.phase, directive.commits) = (None, Phase::Gather, Commits::default());
        (directive.waiting, directive.notices, directive.waits) = (None, Vec::new(), Vec::new());
        (directive.list, directive.rebuilds, directive.late_ranks) = Default::default();
        self.put_on_trial(0);
    }

    fn count_heads(&mut self, now: Duration) {
        let heard = self.membership.fresh(now, self.config.lull()).count();
        self.directive.has_quorum = 2 * heard >= self.config.hosts.len();
        if self.config.is_majority(heard) {
            return self.membership.note_majority(now);
        }
        let has_run = self.last_counter > 0 || self.membership.predecessor.is_some();
        self.membership.note_minority(has_run && self.is_surely_in_a_minority(now));
    }

    /// A leader that wakes may have been taken over, and what fails behind the fence must not end the job. So a failure
    /// waits until a majority has answered a new directive, or the reports that had queued up count for no quorum.
    fn may_have_been_fenced(&mut self, now: Duration, serial: u64) -> bool {
        let Some(woke) = self.membership.woke.filter(|woke| now - *woke <= 2 * self.config.lull()) else {
            return false;
        };
        self.waking.take_if(|(earlier, _)| *earlier != woke);
        let (_, first_serial) = *self.waking.get_or_insert((woke, serial));
        let reports = || self.membership.entries.values().map(|entry| &*entry.report);
        let has_failed =
            |report: &Report| report.fatal.is_some() || report.work.iter().any(|work| work.crew.failure.is_some());
        let answers =
            reports().filter(|it| it.heard.1 >= first_serial && it.from.machine < self.config.machines()).count();
        !self.config.is_majority(answers) && reports().any(has_failed)
    }

    /// Looks at the machines outside the attempt, and turns away those with another history, before anything that they
    /// say is heeded. Returns whether this machine itself may stay.
    fn screen(&mut self, now: Duration) -> bool {
        let (directive, entries) = (&mut self.directive, &self.membership.entries);
        directive.run = entries.get(&self.config.machine).and_then(|own| own.report.standing.running());
        let is_outside = |report: &&Report| report.work.as_ref().is_none_or(|work| Some(work.epoch) != directive.epoch);
        let mustering = directive.epoch.filter(|_| matches!(directive.phase, Phase::Muster(..)));
        if mustering.is_some() || entries.values().any(|entry| is_outside(&&*entry.report)) {
            let reports: Vec<_> = self.membership.heard_within(now, self.config.lull()).collect();
            for (machine, why) in strangers::intruders(&self.config, &reports, mustering) {
                let agent = entries[&machine].report.from;
                directive.turned_away.retain(|(other, _)| other.machine != machine || *other == agent);
                if directive.turned_away.iter().all(|(other, _)| *other != agent) {
                    directive.turned_away.push((agent, why));
                }
            }
        }
        // They are heard until they have ended.
        for (agent, _) in &directive.turned_away {
            let entries = &mut self.membership.entries;
            if entries.get(&agent.machine).is_some_and(|entry| entry.report.from == *agent) {
                entries.remove(&agent.machine);
            }
        }
        let members = self.attempt.as_ref().map(|attempt| &attempt.members);
        let heard = self.membership.heard_within(now, self.config.timeout).map(|report| report.from);
        let onlookers = heard.filter(|agent| members.is_some_and(|members| members.binary_search(agent).is_err()));
        directive.audience = Audience { agents: onlookers.collect(), is_open: false };
        directive.turned_away.iter().all(|(agent, _)| *agent != directive.leader)
    }

    /// If so, no deadline can pass before the next beat.
    fn is_idle_and_well(&self, now: Duration) -> bool {
        let Some(attempt) = &self.attempt else { return false };

        let is_well = |member: &Ident| {
            self.membership.entries.get(&member.machine).is_some_and(|Entry { report, heard, .. }| {
                now - *heard + self.config.beat() <= self.config.lull()
                    && report.unreachable.is_empty()
                    && report.work.iter().all(|work| {
                        work.crew.symptom.is_none() && work.crew.stopped.is_none() && work.crew.failure.is_none()
                    })
            })
        };
        self.directive.phase == Phase::Run
            && self.directive.waiting.is_none()
            && self.membership.works(&attempt.members, attempt.epoch).any(|(_, work)| work.crew.is_idle)
            && !self.membership.entries.values().any(|entry| entry.report.wants_stop || entry.report.wants_to_leave)
            && attempt.members.iter().all(is_well)
    }

    fn carries_the_job(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.carries_the_job)
    }

    fn restarts(&self) -> u32 {
        self.directive.setback.as_ref().map_or(0, |setback| setback.count)
    }

    fn restarts_left(&self) -> u32 {
        self.config.max_restarts.saturating_sub(self.directive.failures_in_a_row())
    }

    fn learn(&mut self, now: Duration, is_beat: bool) {
        if self.directive.failures_in_a_row() == 0 {
            self.membership.health.pardon(now);
        }
        self.directive.probations = self.membership.health.sentences(now);
        let experience = &mut self.directive.experience;
        let answered = [self.directive.roles.reader, self.directive.roles.desk]
            .map(|machine| self.membership.entries.get(&machine).map_or(0, |entry| entry.report.failures_before_reply));
        experience.forgiven = answered.into_iter().fold(experience.forgiven, u32::max);
        if self.last_counter == 0 {
            self.directive.drained.extend(self.membership.entries.values().flat_map(|entry| &entry.report.drained));
            for earlier in self.membership.entries.values().map(|entry| entry.report.experience) {
                experience.forgiven = experience.forgiven.max(earlier.forgiven);
                experience.blamed |= earlier.blamed;
                experience.respite = experience.respite.max(earlier.respite);
                experience.proven_budget_bytes = experience.proven_budget_bytes.max(earlier.proven_budget_bytes);
                experience.has_seen_start |= earlier.has_seen_start;
                experience.has_saved_build |= earlier.has_saved_build;
                experience.refused = experience.refused.or(earlier.refused);
                experience.admitted_bytes = experience.admitted_bytes.max(earlier.admitted_bytes);
                if earlier.has_committed {
                    (experience.has_committed, experience.prices) = (true, earlier.prices);
                }
                earlier.patience.inspect(|limit| self.patience.inherit(*limit, now));
            }
        }
        if let Some((attempt, cost)) = self.attempt.as_ref().and_then(|it| Some((it, it.restart_cost()?))) {
            let silent = self.membership.silent(&attempt.layout, now, self.config.lull());
            let saved_time = attempt.loss_without(&silent, &self.directive).wait(&self.config);
            self.patience
                .note_restart_cost(cost + saved_time, self.directive.commits.is_waived || !saved_time.is_zero());
        }
        for (machine, silence) in std::mem::take(&mut self.membership.lapses) {
            // If it has missed most machines at once, the silence was its own.
            let is_own = self.membership.majority_time(now) < silence;
            self.patience.note_lapse(if is_own { self.config.machine } else { machine }, silence, now);
        }
        let is_sick = |machine: &u16| {
            self.membership.entries.get(machine).is_some_and(|it| self.has_sick_silences(&it.report, now))
        };
        let sick = Vec::from_iter(self.patience.teachers().filter(is_sick));
        self.patience.forget(&sick, now);
        // With no restart left, ending an attempt ends the job.
        let may_act = self.attempt.is_none() || self.restarts_left() > 0;
        let limit = self.patience.limit(now).filter(|limit| may_act && *limit < self.config.timeout);
        // Each change floods every link, and is echoed by every machine.
        if is_beat || self.directive.experience.patience.is_none() {
            let rounded = |limit: Duration| Duration::from_millis(limit.as_millis().next_multiple_of(100) as u64);
            self.directive.experience.patience = limit.map(|limit| rounded(limit).min(self.config.timeout));
        }
    }

    /// Counts a failed attempt, and returns whether it was the last.
    #[inline(never)]
    fn suffer(&mut self, setback: Setback, now: Duration) -> bool {
        let last_commit = self.attempt.as_ref().zip(self.directive.commits.committed);
        let may_repeat = setback.is_crash && last_commit.is_some_and(|(attempt, point)| !attempt.is_surely_new(point));
        if may_repeat {
            self.directive.experience.forgiven = self.forgiven_before;
        }
        self.note_failure(&setback.culprit, now);
        self.directive.excuse_first_fault(&setback);
        let is_last = setback.count.saturating_sub(self.directive.experience.forgiven) > self.config.max_restarts;
        if is_last {
            let kind = if setback.is_crash { ErrorKind::Failed } else { ErrorKind::Resumable };
            let message = match self.config.max_restarts {
                0 => setback.culprit.to_string(),
                1 => format!("giving up after 1 restart: {}", setback.culprit),
                restarts => format!("giving up after {restarts} restarts: {}", setback.culprit),
            };
            self.end(Err(Error::new(kind, message)));
        }
        self.directive.setback = Some(setback);
        // On one machine the cause is most often the solver's own, and its author is waiting.
        if self.config.machines() > 1 {
            self.backs_off_until = self.since + back_off(self.directive.failures_in_a_row(), self.config.timeout);
        }
        is_last
    }

    fn end(&mut self, verdict: Verdict) {
        let reports = || self.membership.entries.values().map(|entry| &entry.report);
        self.directive.audience = Audience {
            agents: reports().map(|report| report.from).collect(),
            is_open: reports().all(|report| report.last_epoch == 0),
        };
        (self.directive.phase, self.directive.waiting) = (Phase::End(Arc::new(verdict)), None);
    }

    fn stopped(&self) -> Error {
        let mut message = match self.directive.progress.committed_round {
            0 => "stopped on a signal".to_owned(),
            round if self.directive.commits.is_count => {
                format!("stopped on a signal, with the count saved at round {round}")
            }
            round => format!("stopped on a signal, with round {round} committed"),
        };
        message.extend(self.name_last_save().map(|save| format!(", and {save}")));
        message.extend(self.directive.waiting.iter().map(|culprit| format!("; {culprit}")));
        Error::new(ErrorKind::Resumable, message)
    }

    #[inline(never)]
    fn begin(&mut self, mut attempt: Attempt, serial: u64, now: Duration) {
        self.refuse_leavers_among(&attempt.members, now);
        (self.restarts_before, self.unmet_request) = (self.restarts(), None);
        self.last_layout = Some(attempt.layout.clone());
        self.note_slow_members(&mut attempt, now);
        self.note_newcomers(&mut attempt, now);
        attempt.lenders = self.lenders_to(&attempt.members, now);
        let roles = Roles { desk: attempt.layout.machine_of[0], reader: self.choose_reader(None, now) };
        let directive = &mut self.directive;
        if std::mem::replace(&mut directive.roles, roles).reader != roles.reader {
            self.reader_missed_since = None;
        }
        directive.excuses.extend(self.seating.bystanders.clone().into_iter().filter(|(_, why)| !why.is_empty()));
        if attempt.away().is_empty()
            && attempt.relief.lightened.is_empty()
            && self.seating.bystanders.is_empty()
            && attempt.layout.machine_of != homes(&self.config)
        {
            directive.notices.push("a host is too small for an equal share, so the ranks go by free memory".into());
        }
        (directive.epoch, directive.waiting, directive.lacks_ranks) = (Some(attempt.epoch), None, false);
        directive.shortage = None;
        directive.phase = Phase::Muster(attempt.members.clone(), attempt.layout.clone());
        (self.last_counter, self.forgiven_before) = (attempt.epoch.counter, directive.experience.forgiven);
        (self.attempt, self.directive.first_serial, self.since) = (Some(attempt), serial, now);
    }

    fn gather(&mut self, now: Duration, is_beat: bool) -> Turn {
        self.choose_candidates(now);
        self.learn_racks();
        self.note_lenders(now);
        let config = &*self.config;
        let mut here: Vec<_> = self
            .membership
            .fresh(now, config.lull())
            .filter(|report| report.heard.1 >= self.directive.first_serial)
            // One that has been let go is heard once more, and then no longer asks to leave.
            .filter(|report| !self.directive.drained.contains(&report.from))
            .filter(|report| !self.membership.lacks_storage(report))
            .collect();
        // When a leader is lost, the others notice within a beat of each other. Only then is it clear who is left.
        let has_settled = now - self.since > config.lull();
        if !has_settled && !config.is_majority(here.len()) {
            return Turn::Stay;
        }
        if let Some(setback) = self.unannounced_setback(&here) {
            return if self.directive.has_quorum || self.is_surely_in_a_minority(now) {
                Turn::Fail(setback)
            } else {
                Turn::Stay
            };
        }
        let suspect = self.directive.setback.as_ref().map(|setback| setback.culprit.machine);
        let (excused, cut_off) = self.choose_ready_members(&mut here, suspect, now);
        let teller = census::line_teller(&here);
        self.directive.line_teller = teller.map(|report| report.from.machine);
        if teller.is_some_and(|report| report.whole_line.is_none()) {
            return Turn::Stay;
        }
        let machines: Vec<_> = here.iter().map(|report| report.from.machine).collect();
        let away: Vec<_> = (0..config.machines()).filter(|machine| machines.binary_search(machine).is_err()).collect();
        // The links of a machine that comes back need a moment too.
        let first_seen = |machine: u16| if has_settled { now } else { self.since.min(self.cut_off_at(machine, now)) };
        let first_seen = Vec::from_iter(cut_off.iter().map(|&machine| (machine, first_seen(machine))));
        // An outage heals pair by pair, so a wait counts only while the rest are a majority.
        self.cut_since.retain(|machine, _| config.is_majority(here.len()) && away.binary_search(machine).is_ok());
        first_seen.into_iter().for_each(|(machine, since)| _ = self.cut_since.entry(machine).or_insert(since));
        let has_waited = away.iter().all(|machine| match cut_off.contains(machine) {
            true => now - self.cut_since[machine] >= self.allowance(now) || self.is_overdrawn(*machine, now),
            false => excused.contains_key(machine) || self.is_given_up(*machine, suspect, has_settled, now),
        });
        let recap = self.recap_to_rebuild(&here, now);
        let is_stuck = !cut_off.is_empty() && self.why_too_few(&here).is_some();
        if recap.is_some() || (is_stuck && !std::mem::replace(&mut self.asks_cut_off, true)) {
            self.too_few.clear();
        }
        let too_few = self.why_too_few(&here);
        if has_waited && let Err(error) = strangers::check(config, &here) {
            return Turn::End(Err(error));
        }
        if away.is_empty()
            && let Err(error) = self.check_all(&here, too_few, now)
        {
            return Turn::End(Err(error));
        }
        let ruling = recovery::rule(config, &here);
        match &ruling {
            Ruling::Lost(error) => return Turn::End(Err(error.clone())),
            Ruling::Found | Ruling::Resume(_) if too_few.is_none() && has_waited => {
                if self.should_resign(&machines, now) {
                    self.directive.has_resigned = true;
                    self.directive.probations = self.membership.health.exact_sentences(now);
                    return Turn::Stay;
                }
                self.directive.excuses = excused.into_iter().chain(self.excuse_unshown(now)).collect();
                let counter =
                    here.iter().map(|it| it.standing.promised.max(it.last_epoch)).fold(self.last_counter, u64::max);
                let members = Vec::from_iter(here.iter().map(|report| report.from));
                let wait = self.await_holders(&members, &away, is_beat, now);
                return wait.unwrap_or_else(|| self.plan(members, counter + 1, recap, now));
            }
            _ => {}
        }
        // Waiting mends no disk. But a machine that is away gets some time to come back, since that may be enough. Its links
        // may heal only after it is heard. And a job that lacks ranks may yet build again.
        let is_awaited = |machine: &u16| !excused.contains_key(machine);
        let may_be_helped = (away.iter().any(is_awaited) || self.directive.lacks_ranks)
            && now - self.since < config.timeout.saturating_mul(PROBATION_TIMEOUTS.min(self.restarts_left()));
        if let Some(error) =
            self.disk_failure(now).filter(|_| has_waited && self.directive.has_quorum && !may_be_helped)
        {
            return Turn::End(Err(error));
        }
        // Each change floods every link, so who is away is said at a beat, and not at each arrival.
        if !has_settled || !is_beat {
            return Turn::Stay;
        }
        let why = too_few.cloned().or_else(|| recovery::why_wait(config, &here));
        let mut culprit = self.name_unshown(self.first_away(&away, why.as_ref()), now);
        culprit.detail.extend(self.why_no_rebuild(&here).map(|why| format!("; {why}")));
        let refusal_of =
            |machine: &u16| Some((*machine, here.iter().find_map(|report| report.refusals.get(machine))?.clone()));
        let is_new_launch = here.iter().all(|report| report.last_epoch == 0);
        let is_refused = matches!(ruling, Ruling::Wait) && away.iter().all(|away| refusal_of(away).is_some());
        self.refused_since = (is_new_launch && is_refused).then(|| self.refused_since.unwrap_or(now));
        let refusal = away.iter().find_map(refusal_of);
        match self.wait_for(culprit, refusal, now) {
            // The user has chosen to do without these machines, so a request that needs them costs only itself.
            Turn::End(_) if self.unmet_request.is_some() && self.are_drained(&away) => {
                self.directive.refused_request = self.unmet_request.take();
                Turn::Regroup
            }
            turn => turn,
        }
    }

    /// Says whom the job waits for, or gives up. `refusal` is that of a machine which is away.
    fn wait_for(&mut self, mut culprit: Culprit, refusal: Option<(u16, Error)>, now: Duration) -> Turn {
        let config = &*self.config;
        // Each timeout spent waiting stands for a restart that is not made.
        let patience = config.timeout.saturating_mul(self.restarts_left().saturating_add(1));
        let since =
            self.membership.woke.into_iter().chain(self.membership.outage_end()).fold(self.since, Duration::max);
        let is_outgrown = self.directive.shortage.is_some() && self.directive.has_quorum;
        let is_overdue = now - since >= config.wait_for_hosts.filter(|_| is_outgrown).unwrap_or(patience);
        if let Some((machine, refusal)) = refusal {
            // A script may try again there with more memory. A job that has committed never stops for memory.
            let (host, is_final) =
                (config.host(machine), self.refused_since.is_some_and(|since| now - since >= config.timeout));
            if is_final || (is_overdue && !self.directive.experience.has_committed) {
                return Turn::End(Err(Error::new(refusal.kind, format!("on {host}, {refusal}"))));
            }
            culprit.detail += &format!("; on {host}, {}", refusal.message.lines().next().unwrap_or_default());
        }
        culprit.detail.extend(self.disk_failure(now).map(|error| format!("; {error}")));
        if is_overdue {
            let given_up = || Error::new(ErrorKind::Resumable, format!("giving up waiting: {culprit}"));
            return Turn::End(Err(self.directive.shortage.clone().filter(|_| is_outgrown).unwrap_or_else(given_up)));
        }
        self.directive.waiting = Some(culprit);
        Turn::Stay
    }

    /// Whether the others have waited long enough to take over from a machine that is not here.
    fn is_given_up(&self, machine: u16, suspect: Option<u16>, has_settled: bool, now: Duration) -> bool {
        let (entry, was_missed) = (self.membership.entries.get(&machine), self.missed.contains(&machine));
        // After an outage, its link may only be the last to come back.
        let outage_end = self.membership.outage_end().filter(|_| !was_missed && entry.is_none_or(|it| !it.is_gone));
        let silence = self.membership.silence(machine, now).min(outage_end.map_or(Duration::MAX, |end| now - end));
        let may_judge = has_settled || was_missed || Some(machine) == suspect;
        let has_cost_enough = silence >= self.directive.patience(&self.config) || self.has_flapped_enough(machine, now);
        (was_missed && entry.is_none())
            || self.are_drained(&[machine])
            || self.is_unshown_for_long(machine, now)
            || (may_judge && has_cost_enough)
    }

    /// With every machine here, waiting mends neither another job nor a lost commit that the job has not built again.
    fn check_all(&self, here: &[&Report], too_few: Option<&String>, now: Duration) -> Result<(), Error> {
        recovery::check_same_job(&self.config, here, None)?;
        let lost = too_few.filter(|_| self.directive.lacks_ranks && now - self.since >= self.config.timeout);
        let why = || self.why_no_rebuild(here).map_or(String::new(), |why| format!("; {why}"));
        lost.map_or(Ok(()), |what| Err(recovery::loss(&format!("{what}{}", why()))))
    }

    fn why_too_few(&self, here: &[&Report]) -> Option<&String> {
        let group =
            self.too_few.iter().rfind(|(tried, _)| here.iter().all(|report| tried.binary_search(&report.from).is_ok()));
        group.map(|(_, why)| why)
    }

    /// Leaves out machines for cuts, and returns them. If the rest lack the votes to resume, it looks for a better choice.
    fn choose_members(&self, here: &mut Vec<&Report>, suspect: Option<u16>, now: Duration) -> Vec<u16> {
        let (config, all_heard) = (&*self.config, here.clone());
        let cut_off = self.leave_out_for_cuts(here, suspect, now);
        let can_resume = |reports: &[&Report]| matches!(recovery::rule(config, reports), Ruling::Resume(_));
        if cut_off.is_empty() || !config.is_majority(here.len()) || can_resume(here) {
            return cut_off;
        }
        let cuts = blame::cuts(&all_heard);
        let mut ends: BTreeSet<_> = cuts.iter().flat_map(|&(one, other, _)| [one, other]).collect();
        let is_one_pair = ends.len() == 2;
        ends.retain(|end| !cut_off.contains(end));
        if let Some(other_end) = ends.pop_first().filter(|_| is_one_pair) {
            let rest: Vec<_> = all_heard.iter().copied().filter(|report| report.from.machine != other_end).collect();
            if can_resume(&rest) && self.why_too_few(&rest).is_none() {
                *here = rest;
                return vec![other_end];
            }
        }
        // A majority may lack only the warmth that an attempt of all would give it, before that meets the cut. But a cut
        // that has lasted a timeout ends it just then, so to try again would only use up the restarts.
        let is_warm = |report: &&Report| report.standing.seats.iter().any(|seat| seat.is_warm);
        let is_futile = all_heard.iter().all(is_warm) && cuts.iter().any(|&(.., silence)| silence >= config.timeout);
        if is_futile || !can_resume(&all_heard) {
            return cut_off;
        }
        *here = all_heard;
        Vec::new()
    }

    /// Removes machines until the rest all reach each other, and returns them. If the job could not do without one end
    /// of a cut, it tries without the other.
    fn leave_out_for_cuts(&self, here: &mut Vec<&Report>, suspect: Option<u16>, now: Duration) -> Vec<u16> {
        let mut left_out = Vec::new();
        let blame = |machine: u16, partners: usize| {
            let was_missed =
                self.too_few.last().is_some_and(|(tried, _)| tried.iter().all(|agent| agent.machine != machine));
            let report = &self.membership.entries[&machine].report;
            let is_warm = report.standing.seats.iter().any(|seat| seat.is_warm);
            let is_sick = self.membership.cannot_run_ranks(report, now) || self.is_in_doubt(report.from, now);
            // A rank may have died on the sound end.
            let record = (self.last_given_up(machine), Some(machine) == suspect);
            (!was_missed, partners, is_sick, !is_warm, record)
        };
        while let Some(machine) = blame::most_cut(&blame::cuts(here), blame) {
            here.retain(|report| report.from.machine != machine);
            left_out.push(machine);
        }
        left_out
    }

    /// On a large cluster it can take seconds for all to hear of a new leader.
    fn is_surely_in_a_minority(&self, now: Duration) -> bool {
        let has_waited = self.membership.predecessor.is_none_or(|(_, heard)| now - heard >= self.config.timeout);
        has_waited && now - self.membership.last_arrival > self.config.lull()
    }

    /// A failure that some machine counted while it had no leader, or another one.
    fn unannounced_setback(&self, here: &[&Report]) -> Option<Setback> {
        let setbacks = here.iter().filter_map(|report| report.setback.as_ref());
        // A death is surer knowledge than a silence.
        let newest = setbacks.max_by_key(|setback| (setback.count, setback.culprit.fault == Fault::Dead));
        let mut setback = newest.filter(|setback| setback.count > self.restarts())?.clone();
        if setback.culprit.fault == Fault::CutOff && !self.directive.has_quorum {
            setback.culprit = self.config.isolated(&Layout::home(&self.config), here.len(), setback.culprit.round);
        }
        Some(setback)
    }

    fn first_away(&self, away: &[u16], why: Option<&String>) -> Culprit {
        let config = &*self.config;
        // A machine that has found itself cut off has no reason to call the others absent.
        let is_isolated = |culprit: &Culprit| {
            (culprit.machine, culprit.fault) == (config.machine, Fault::CutOff) && !self.directive.has_quorum
        };
        let last = self.directive.setback.as_ref().map(|setback| &setback.culprit);
        let known = last.filter(|culprit| away.contains(&culprit.machine) || is_isolated(culprit));
        let round = self.directive.progress.round;
        // If all are here and still too few, the job waits for a larger machine in place of its smallest.
        let smallest = self.membership.entries.iter().min_by_key(|(_, entry)| entry.report.means.room_bytes);
        let smallest = smallest.map(|(machine, _)| machine).filter(|_| !self.too_few.is_empty());
        let machine = away.first().or(smallest).copied().unwrap_or(config.machine);
        let mut culprit =
            known.cloned().unwrap_or_else(|| config.lost_machine(&Layout::home(config), machine, round, Fault::Absent));
        if away.is_empty() && smallest.is_some() {
            (culprit.fault, culprit.detail) =
                (Fault::Stalled, "all machines are there, and its own is the smallest".into());
        }
        if known.is_none() && self.cut_since.contains_key(&machine) {
            (culprit.fault, culprit.detail) =
                (Fault::CutOff, "its machine has joined, but cannot reach some others".into());
        }
        if away.len() > 1 {
            culprit.detail += &format!("; the machines away are {}", config.name_hosts(away));
        }
        culprit.detail.extend(why.map(|why| format!("; {why}")));
        culprit
    }

    fn plan(&mut self, members: Vec<Ident>, counter: u64, recap: Option<going_back::RecapFrom>, now: Duration) -> Turn {
        // This agent's life is random, and it never uses a counter twice.
        let epoch = Epoch { counter, id: self.directive.leader.life.wrapping_add(self.directive.serial) };
        let sick = self.seat(&members, now);
        let mut attempt = match self.lay_out(&members, now) {
            Ok(layout) => Attempt::new(self.config.clone(), epoch, members, layout, recap, now),
            Err(refusal) => {
                let why = (refusal.kind == ErrorKind::Budget).then(|| self.wait_for_hosts(&refusal)).flatten();
                let Some(why) = why else { return Turn::End(Err(refusal)) };
                self.too_few.push((members, why));
                return Turn::Stay;
            }
        };
        attempt.is_move = self.proven_layout.as_ref().is_some_and(|proven| *proven != attempt.layout);
        (attempt.sick, attempt.may_stand_aside) = (sick, !self.seating.needs_all);
        attempt.lacks_save_since = self.lacks_save_since;
        Turn::Begin(Box::new(attempt))
    }
}

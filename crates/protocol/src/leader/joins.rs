//! How a leader gives places to hosts that ask to join, and when those count.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{Leader, Turn};
use crate::census::Census;
use crate::host_list::{Application, Candidate, HostList, Role};
use crate::membership::Membership;
use crate::message::{Phase, Report};
use crate::mutation::Mutation;
use crate::recovery::{self, Ruling};
use crate::{Config, Error, ErrorKind, blame};

const AWAITS_LEFTOVER: &str =
    "its folder is left from a launch on more hosts, and the job needs that until its next commit";

#[derive(Default)]
pub struct Joins {
    /// When it first heard of each host that asks for a place.
    asked_since: BTreeMap<String, Duration>,
    /// When each place last got another name.
    given: BTreeMap<u16, Duration>,
    /// The machines without which the last attempt has found every rank. Empty if it did not get so far.
    spared: Vec<u16>,
}

/// How many of these candidates an attempt can count beside the listed machines, on a majority of both lists. That must
/// not rest on a machine which may be left out.
pub fn countable(
    (config, list): (&Config, &HostList),
    membership: &Membership,
    listed: &[&Report],
    candidates: &[&Report],
    now: Duration,
) -> usize {
    let cuts = blame::cuts(&[listed, candidates].concat());
    let is_linked = |report: &&Report| cuts.iter().all(|&(one, other, _)| ![one, other].contains(&report.from.machine));
    let sound =
        Vec::from_iter(listed.iter().copied().filter(is_linked).filter(|it| membership.excuse(it, now).is_none()));
    let can_go_on = |count: &usize| {
        let ruling =
            recovery::rule(&config.on(list.counting(*count as u16)), &[&sound, &candidates[..*count]].concat());
        matches!(ruling, Ruling::Found | Ruling::Resume(_))
    };
    (1..=candidates.iter().copied().take_while(is_linked).count()).rev().find(can_go_on).unwrap_or(0)
}

impl Leader {
    /// Takes a list that another leader has made, which may have taken a member's place.
    pub fn hear_list(&mut self, list: Arc<HostList>, serial: u64, now: Duration) {
        if !matches!(self.directive.phase, Phase::End(_)) {
            self.gather_anew(serial, now);
            self.change_list(list, now);
        }
    }

    fn change_list(&mut self, list: Arc<HostList>, now: Duration) {
        let added = self.list.places() as u16..list.places() as u16;
        for place in self.list.places_lost_in(&list).into_iter().chain(added) {
            self.membership.forget(place);
            self.slowness.accounts.remove(&place);
            self.joins.given.insert(place, now);
        }
        (self.directive.edition, self.list) = (list.edition(), list);
        self.configure();
    }

    fn configure(&mut self) {
        self.config = Arc::new(self.config.on(self.list.counting(self.directive.on_trial)));
        (self.membership.machines, self.membership.is_quiet) = (self.config.machines(), false);
        self.attempt.iter_mut().for_each(|attempt| attempt.config = self.config.clone());
    }

    /// Has the next attempt count so many candidates. Call it only between attempts, or to foresee one.
    pub(super) fn put_on_trial(&mut self, candidates: u16) {
        if std::mem::replace(&mut self.directive.on_trial, candidates) != candidates {
            self.configure();
        }
    }

    /// Call it at each step of a gathering. Candidates count if they have caught up, or if the job cannot go on without them.
    pub(super) fn choose_candidates(&mut self, now: Duration) {
        if self.list.changes.candidates.is_empty() {
            return;
        }
        let (membership, directive, lull) = (&self.membership, &self.directive, self.config.lull());
        let machines = self.list.names.len() as u16;
        let listed = Vec::from_iter(membership.fresh(now, lull).filter(|report| report.from.machine < machines));
        // Hosts that are started together should cost one move.
        let are_needed = self.why_too_few(&listed).is_some() && now - membership.last_arrival > lull;
        let has_caught_up = |report: &Report| {
            directive.catch_up.as_ref().is_some_and(|order| order.joiners.contains(&report.from))
                && !directive.behind.contains(&report.from)
        };
        let mut ready = membership.candidates(machines, now, lull);
        ready.truncate(ready.iter().take_while(|report| are_needed || has_caught_up(report)).count());
        let count = countable((&self.config, &self.list), membership, &listed, &ready, now);
        self.put_on_trial(count as u16);
    }

    /// Call it after each step of an attempt.
    pub(super) fn note_phase(&mut self, now: Duration) {
        match (&self.directive.phase, &self.attempt) {
            (Phase::Muster(..), _) => self.joins.spared.clear(),
            (Phase::Adopt(_), Some(attempt)) => self.joins.spared = attempt.away(),
            (Phase::Survey { .. }, Some(attempt)) if attempt.has_every_rank => self.joins.spared = attempt.away(),
            // The candidates have enrolled, or are about to as founders. Each member stores the longer list before any commit.
            (Phase::Welcome { .. } | Phase::Promise { founding: true, .. }, _) if self.directive.on_trial > 0 => {
                let list = self.list.admitting(std::mem::take(&mut self.directive.on_trial));
                self.change_list(Arc::new(list), now);
            }
            _ => {}
        }
    }

    /// Gives places, to one host at a time.
    pub(super) fn follow_applications(&mut self, now: Duration) {
        self.drop_lost_candidates(now);
        let reports = self.membership.heard_within(now, self.config.lull());
        let applications = Vec::from_iter(reports.flat_map(|report| report.applications.iter().cloned()));
        self.joins.asked_since.retain(|name, _| applications.iter().any(|application| application.name == *name));
        self.directive.hindrances.clear();
        for application in applications {
            if self.list.place_of(&application.name).is_some() {
                continue;
            }
            let since = *self.joins.asked_since.entry(application.name.clone()).or_insert(now);
            match self.find_place(&application, since, now) {
                Ok(list) if self.needs_leftover_folder(&list) => {
                    let (is_running, commits) = (self.directive.is_running(), &mut self.directive.commits);
                    let is_paid = commits.committed.is_some_and(|point| commits.kind_of(point).has_record());
                    commits.is_owed |= is_running && !is_paid;
                    self.directive.hindrances.insert(application.name, AWAITS_LEFTOVER.into());
                }
                Ok(list) => self.change_list(Arc::new(list), now),
                Err(why) => self.directive.hindrances.extend(why.map(|why| (application.name, why))),
            }
        }
    }

    /// Whether a new place's folder is left from a launch on more hosts. Its heir holds that until the next commit.
    fn needs_leftover_folder(&self, list: &HostList) -> bool {
        let mut leftovers = self.membership.entries.values().flat_map(|entry| &entry.report.standing.inherited);
        self.config.shared_storage
            && leftovers.any(|place| (self.list.places()..list.places()).contains(&usize::from(*place)))
            && !Mutation::SkipCommitOfList.is_active()
    }

    /// The list with a place for this host, or else any reason for a long wait.
    fn find_place(
        &self,
        application: &Application,
        since: Duration,
        now: Duration,
    ) -> Result<HostList, Option<String>> {
        let (Application { name, role }, config) = (application, &*self.config);
        if let Role::InPlaceOf(old) = role {
            let place =
                self.list.place_of(old).filter(|place| usize::from(*place) < self.list.names.len()).ok_or(None)?;
            let why = || Some(format!("{old} is not lost. Drain it, or end its launcher"));
            // The host that it has replaced may have what the job lacks.
            let is_of_no_use =
                self.membership.is_joining(place) && self.attempt.is_none() && self.directive.waiting.is_some();
            return if is_of_no_use || self.is_lost(place, now) {
                Ok(self.list.replacing(place, name))
            } else {
                Err(why())
            };
        }
        let machines = 0..self.list.names.len() as u16;
        let (lost, rest): (Vec<_>, Vec<_>) = machines.partition(|machine| self.is_lost(*machine, now));
        // A host that was destroyed a moment before its replacement came has not been missed yet, and its last report may
        // still be on its way.
        let is_there = |machine: &u16| {
            self.membership.entries.get(machine).is_some_and(|entry| entry.heard > since + config.beat())
        };
        let here = Vec::from_iter(self.membership.fresh(now, config.lull()));
        // Its successor's points would take the place of its own.
        let is_reader = |place: u16| config.has_reader && place == 0;
        let vouch = |place| format!("If {} is gone for good, say so with --in-place-of", config.host(place));
        match lost.iter().min_by_key(|place| is_reader(**place)).filter(|_| *role == Role::Any) {
            _ if !rest.iter().all(is_there) => Err(None),
            Some(&place) if is_reader(place) => {
                Err(Some(format!("{} reads the points, and is away. {}", config.host(place), vouch(place))))
            }
            Some(&place) if self.can_do_without(place, &here) => Ok(self.list.replacing(place, name)),
            Some(_) if self.attempt.is_some() || self.directive.waiting.is_none() => Err(None),
            Some(&place) => Err(Some(format!(
                "the job waits for {}, and the hosts away may hold what the others lack. Start them with their folders. {}",
                config.name_hosts(&lost),
                vouch(place)
            ))),
            None if !config.is_majority(here.len()) => {
                Err(Some(format!("the job waits for {}", config.name_hosts(&lost))))
            }
            None => config.why_no_growth().map_or(Ok(()), |why| Err(Some(why.into()))).map(|()| {
                let candidate = Candidate { name: name.clone(), is_spare: *role == Role::Spare };
                self.list.with_candidates(|candidates| candidates.push(candidate))
            }),
        }
    }

    /// With no place left vacant, the job would take it that what is not here is gone. So unless the user says that, the
    /// others must have shown that they have the votes and every rank.
    fn can_do_without(&self, place: u16, here: &[&Report]) -> bool {
        let lacks_only_room = self.attempt.is_none() && !self.directive.lacks_ranks && self.why_too_few(here).is_some();
        let is_proved = self.joins.spared.contains(&place) && (self.directive.is_running() || lacks_only_room);
        (is_proved && Census::take(&self.config, here).is_some_and(|census| census.is_quorum()))
            || Mutation::ReplaceAnyHost.is_active()
    }

    /// A host that has just been given its place gets a timeout to start.
    fn is_lost(&self, place: u16, now: Duration) -> bool {
        let is_member = self.attempt.as_ref().is_some_and(|attempt| attempt.layout.members.contains(&place));
        let is_awaited = |since: &Duration| now - *since < self.config.timeout;
        !is_member
            && match self.membership.entries.get(&place) {
                None if self.joins.given.get(&place).is_some_and(is_awaited) => false,
                entry => {
                    entry.is_some_and(|entry| entry.is_gone && now - entry.heard > self.config.lull())
                        || self.membership.silence(place, now) >= self.directive.patience(&self.config)
                }
            }
    }

    /// Those behind one that is dropped move up, so that it holds up nobody.
    fn drop_lost_candidates(&mut self, now: Duration) {
        let has_failed = |place: &u16| {
            self.is_lost(*place, now)
                || self.membership.entries.get(place).is_some_and(|entry| entry.report.disk_failure.is_some())
        };
        let failed = (self.config.machines()..self.list.places() as u16).find(has_failed);
        if let Some(place) = failed.filter(|_| !self.membership.majority_time(now).is_zero()) {
            let place = usize::from(place) - self.list.names.len();
            self.change_list(Arc::new(self.list.with_candidates(|candidates| drop(candidates.remove(place)))), now);
        }
    }

    /// A host that joins must not end the job by what is wrong with itself.
    pub(super) fn turn_away_failed_joiners(&mut self) {
        let reports = self.membership.entries.values().map(|entry| &entry.report);
        let failed = reports.filter(|it| it.is_joining).filter_map(|it| Some((it.from.machine, it.fatal.clone()?)));
        Vec::from_iter(failed).into_iter().for_each(|(machine, error)| self.turn_away(machine, &error));
    }

    /// The same for an attempt that finds other files or code. If those were not the joiners', the next finds them too.
    pub(super) fn suspect_joiners(&mut self, turn: Turn) -> Turn {
        let (Turn::End(Err(error @ Error { kind: ErrorKind::Usage, .. })), Some(attempt)) = (&turn, &self.attempt)
        else {
            return turn;
        };
        let joiners =
            Vec::from_iter(attempt.layout.members.iter().copied().filter(|it| self.membership.is_joining(*it)));
        joiners.iter().for_each(|machine| self.turn_away(*machine, error));
        if joiners.is_empty() { turn } else { Turn::Regroup }
    }

    fn turn_away(&mut self, machine: u16, error: &Error) {
        let agent = self.membership.entries[&machine].report.from;
        if self.directive.turned_away.iter().all(|(other, _)| *other != agent) {
            self.directive.turned_away.retain(|(other, _)| other.machine != machine);
            self.directive.turned_away.push((agent, format!("{} cannot join: {error}", self.config.host(machine))));
        }
    }
}

//! An agent's part in changing the list of hosts: it takes applications to the leader, and passes on each later list.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::bounds::{LONGEST_HOST_NAME, MOST_APPLICATIONS};
use crate::host_list::{Application, Decision, HostList, LastUse, Role};
use crate::message::{Directive, Gossip, Phase};
use crate::mutation::Mutation;
use crate::recovery::lone_host;
use crate::{Action, Config, Error, ErrorKind, Event, Pace};

impl Node {
    /// The latest that it knows.
    pub fn host_list(&self) -> &Arc<HostList> {
        &self.list
    }

    /// This launch has seen the job at round 0, as whoever started this agent knows.
    pub fn recall_start(&mut self, has_seen_start: bool) {
        self.member.report.experience.has_seen_start = has_seen_start;
    }

    /// That of the directive.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// For a host that has proved the secret and the job. It must ask again within a lull, until it is placed or refused.
    pub fn apply(&mut self, application: Application, now: Duration) -> Decision {
        if self.list.place_of(&application.name).is_some() {
            return Decision::Placed(self.list.clone());
        }
        if let Some(why) = lone_host::why_wait(&self.config.on((*self.list).clone()), self.standing()) {
            return Decision::NoJob(why);
        }
        let refusal = match &application.role {
            _ if self.config.pace == Pace::Never => Some("the job commits nothing, so its ranks cannot move".into()),
            _ if !(1..=LONGEST_HOST_NAME).contains(&application.name.len()) => {
                Some(format!("a host's name must have 1 to {LONGEST_HOST_NAME} bytes"))
            }
            Role::InPlaceOf(old) if !self.list.names.contains(old) => {
                let all = Vec::from_iter(0..self.list.names.len() as u16);
                Some(format!(
                    "the host to replace is not on the job's list, which has {}",
                    self.config.name_hosts(&all)
                ))
            }
            Role::Worker | Role::Spare => self.config.why_no_growth().map(Into::into),
            Role::InPlaceOf(_) | Role::Any => None,
        };
        if let Some(why) = refusal {
            return Decision::Refused(why);
        }
        let why = self.directive.hindrances.get(&application.name).cloned();
        if self.applications.len() < MOST_APPLICATIONS || self.applications.contains_key(&application.name) {
            self.applications.insert(application.name.clone(), (application, now));
        }
        Decision::Pending(why)
    }

    pub(super) fn report_applications(&mut self, now: Duration) {
        let is_open =
            |name: &str, asked: Duration| now - asked <= self.config.lull() && self.list.place_of(name).is_none();
        self.applications.retain(|name, (_, asked)| is_open(name, *asked));
        let open = || self.applications.values().map(|(application, _)| application);
        if !open().eq(&self.member.report.applications) {
            self.member.report.applications = open().cloned().collect();
        }
    }

    /// Whether a message is of another list, whose places may be other hosts'. A verdict holds for all who have had a part in it.
    pub(super) fn is_of_another_list(&self, gossip: &Gossip) -> bool {
        let edition = match gossip {
            Gossip::Directive(directive) if !matches!(directive.phase, Phase::End(_)) => directive.edition,
            Gossip::Report(report) => report.edition,
            _ => return false,
        };
        edition != self.member.report.edition && !Mutation::HeedAnyList.is_active()
    }

    /// `None` in an agent that has neither a commit nor news of an attempt. A folder has its list before any commit on it.
    pub fn last_use(&self) -> Option<LastUse> {
        let seat = self.standing().seats.first().filter(|seat| seat.has_history());
        let own = seat.map(|seat| LastUse {
            run: seat.settled_run(),
            counter: seat.commit().map_or(0, |commit| commit.epoch.counter),
            is_running: seat.is_warm,
        });
        match (own, self.heard_use) {
            (Some(own), Some(heard)) if heard.run.is_none() || heard.run == own.run => {
                Some(LastUse { counter: own.counter.max(heard.counter), ..own })
            }
            (own, heard) => own.or(heard),
        }
    }

    /// For a directive of this agent's list.
    pub(super) fn note_use(&mut self, directive: &Directive) {
        if let Some(epoch) = directive.epoch {
            let counter = self.heard_use.map_or(0, |heard| heard.counter).max(epoch.counter);
            self.heard_use = Some(LastUse { run: directive.run, counter, is_running: false });
        }
    }

    /// Takes a list if it displaces its own. Returns whether the sender needs this agent's.
    pub fn hear_list(&mut self, list: Arc<HostList>, last_use: Option<LastUse>, now: Duration) -> bool {
        if !list.is_sound() || !list.displaces(last_use, &self.list, self.last_use()) {
            return self.list.displaces(self.last_use(), &list, last_use);
        }
        self.heard_use = last_use.map(|heard| LastUse { is_running: false, ..heard }).or(self.heard_use);
        if self.take_list(list.clone()) {
            self.leader.iter_mut().for_each(|leader| leader.hear_list(list.clone(), self.serial + 1, now));
        }
        false
    }

    /// Returns whether this agent keeps its place. If not, it must never speak under that list.
    pub(super) fn take_list(&mut self, list: Arc<HostList>) -> bool {
        self.flood(&Gossip::Hosts(list.clone(), self.last_use()), None);
        let (place, name) = (self.me.machine, self.config.host(self.me.machine));
        if list.name(place).is_some_and(|listed| listed == name) {
            self.actions.extend(self.list.news_of(&list).into_iter().map(|news| Action::Tell(Event::Notice(news))));
            self.actions.push(Action::Hosts(list.clone()));
            (self.member.report.edition, self.list) = (list.edition(), list);
            return true;
        }
        let was_candidate = usize::from(place) >= self.list.names.len();
        let refusal = list.refusal_of(name, place).filter(|_| !was_candidate);
        let dropped =
            || Error::new(ErrorKind::Resumable, format!("{name} has lost its place before it had joined the job"));
        match list.place_of(name).filter(|_| was_candidate) {
            Some(place) => self.member.renumber(list, place, &mut self.actions),
            None => self.member.quit(refusal.unwrap_or_else(dropped), &mut self.actions),
        }
        false
    }

    /// Takes up the list that a directive is of, or that it leads on.
    pub(super) fn configure(&mut self, on_trial: u16) {
        let wanted = (self.member.report.edition, on_trial);
        if std::mem::replace(&mut self.configured, wanted) != wanted {
            self.config = Arc::new(self.config.on(self.list.counting(on_trial)));
            self.member.configure(self.config.clone(), self.list.clone());
            self.actions.push(Action::Configure(self.config.clone()));
        }
    }
}

//! Stands in for the launchers of hosts that join, and for the links that know who has each place.
//!
//! The world numbers hosts, and `hostN` is the name of each. Until one joins, those numbers are their places.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::Folder;

use super::disk::Restore;
use super::world::{Checked, Due, World};
use crate::{Application, Config, Decision, Gossip, HostList, Role, neighbours};

#[derive(Default)]
pub struct Joining {
    /// Of the hosts that have been launched with `--join`.
    pub places: BTreeMap<u16, u16>,
    /// Those that wait for a place, and the last reason that each was given.
    pub applicants: BTreeMap<u16, (Role, Option<String>)>,
    pub refusals: Vec<String>,
    /// The list with which each is about to start.
    placed: BTreeMap<u16, Arc<HostList>>,
    /// Those that have had to wait for that place.
    joiners: BTreeSet<u16>,
    /// The lists in the hosts' folders.
    pub stored: BTreeMap<u16, Arc<HostList>>,
}

pub fn name_of(host: u16) -> String {
    format!("host{host}")
}

pub fn host_named(name: &str) -> u16 {
    name.trim_start_matches("host").parse().expect("the world has named it")
}

impl World {
    pub fn place_of(&self, host: u16) -> u16 {
        self.joining.places.get(&host).copied().unwrap_or(host)
    }

    /// Whom a host reaches that calls this place.
    pub fn host_at(&self, caller: u16, place: u16) -> u16 {
        let agent = self.agents[usize::from(caller)].as_ref();
        let list = agent.map(|agent| agent.node.host_list()).filter(|_| self.agents.len() > self.config.hosts.len());
        list.map_or(place, |list| list.name(place).map_or(u16::MAX, |name| host_named(name)))
    }

    pub fn job_dir(&self, host: u16) -> PathBuf {
        let is_shared = self.config.shared_storage && !self.mounting.bare.contains(&host);
        if is_shared || (host < self.config.machines() && !self.config.shared_storage) {
            "job".into()
        } else {
            format!("job-of-{host}").into()
        }
    }

    pub fn folder(&self, host: u16) -> PathBuf {
        Folder::path_of(&self.job_dir(host), self.place_of(host))
    }

    /// The list that the host has just been told, or else the one in its folder, or else the one on its command line.
    pub fn config_to_boot(&mut self, host: u16) -> Config {
        let given = Config {
            machine: self.place_of(host),
            is_joiner: self.joining.joiners.remove(&host),
            ..self.config_of(host)
        };
        let list = self.joining.placed.remove(&host).or_else(|| self.joining.stored.get(&host).cloned());
        list.map_or(given.clone(), |list| given.on((*list).clone()))
    }

    pub fn store_hosts(&mut self, host: u16, list: Arc<HostList>) {
        match list.edition() {
            0 => self.joining.stored.remove(&host),
            _ => self.joining.stored.insert(host, list),
        };
    }

    /// Two agents that differ on who has a place only show each other their lists.
    pub fn hear(&mut self, host: u16, sender: u16, gossip: Gossip) {
        let place = self.place_of(sender);
        let (now, is_listed) = (self.now, self.host_at(host, place) == sender);
        let senders_list = self.agent(sender).map(|agent| (agent.node.host_list().clone(), agent.node.last_use()));
        let agent = self.agent(host).expect("it lives");
        let list = match gossip {
            gossip if is_listed => return agent.node.hear(place, gossip, now),
            Gossip::Hosts(list, last_use) => Some((list, last_use)),
            _ => senders_list,
        };
        if list.is_some_and(|(list, last_use)| agent.node.hear_list(list, last_use, now)) {
            let own = Gossip::Hosts(agent.node.host_list().clone(), agent.node.last_use());
            if !self.cuts.contains(&(host, sender)) {
                self.deliver(sender, Due::Gossip(host, own));
            }
        }
    }

    pub fn link_to(&mut self, host: u16, list: &HostList) {
        let (now, agent) = (self.now, self.agent(host).expect("it lives"));
        neighbours(agent.ident.machine, list.places() as u16)
            .into_iter()
            .for_each(|place| agent.node.link_up(place, now));
    }

    pub fn renumber(&mut self, host: u16, list: Arc<HostList>, place: u16) {
        self.agents[usize::from(host)] = None;
        self.joining.joiners.insert(host);
        self.boot_in_place(host, list, place);
    }

    /// Its folder gets the new number.
    pub fn boot_in_place(&mut self, host: u16, list: Arc<HostList>, place: u16) {
        let old = self.folder(host);
        self.joining.places.insert(host, place);
        if self.folder(host) != old && !self.config.shared_storage {
            let mut files = self.files.lock().unwrap();
            let (content, was_harmed) = (files.back_up(&old), files.is_harmed);
            files.wipe(&old);
            files.put_back(&self.folder(host), &content, Restore::Snapshot);
            files.is_harmed = was_harmed;
        }
        self.joining.placed.insert(host, list);
        self.boot(host);
    }

    /// Launches a new host with `--join`, and returns its number.
    pub fn join(&mut self, role: Role) -> u16 {
        self.agents.push(None);
        let host = self.agents.len() as u16 - 1;
        self.joining.applicants.insert(host, (role, None));
        host
    }

    /// Gives a host the command that it last had.
    pub fn launch_again(&mut self, host: u16) {
        let is_original = host < self.config.machines() && !self.joining.places.contains_key(&host);
        match self.agent(host) {
            Some(_) => {}
            None if is_original => self.boot(host),
            None => _ = self.joining.applicants.entry(host).or_insert((Role::Any, None)),
        }
    }

    /// Each applicant calls some host that it reaches. If there is none, one that has joined before goes by its folder.
    fn apply(&mut self) {
        for (host, (role, _)) in self.joining.applicants.clone() {
            let answers = |other: &u16| {
                self.are_joined(host, *other)
                    && self.agents[usize::from(*other)].iter().any(|it| it.paused_until <= self.now)
            };
            let contacts = Vec::from_iter((0..self.agents.len() as u16).filter(answers));
            let (now, application) = (self.now, Application { name: name_of(host), role: role.clone() });
            let contact = self.rng.choice(contacts);
            let decision = match contact.map(|it| self.agent(it).expect("it answers").node.apply(application, now)) {
                Some(decision) if !matches!(decision, Decision::NoJob(_)) => decision,
                _ => self.joining.stored.get(&host).cloned().map_or(Decision::Pending(None), Decision::Placed),
            };
            self.joining.applicants.remove(&host);
            match decision {
                Decision::Refused(why) | Decision::NoJob(why) => self.joining.refusals.push(why),
                Decision::Pending(why) => {
                    self.joining.joiners.insert(host);
                    self.joining.applicants.insert(host, (role, why));
                }
                Decision::Placed(list) => {
                    let place = list.place_of(&name_of(host)).expect("it has been placed");
                    self.boot_in_place(host, list, place);
                }
            }
        }
    }

    /// Like [`Self::run_until`], while hosts apply.
    pub fn pass_until(&mut self, most: Duration, is_there: impl Fn(&Self) -> bool) -> Checked<bool> {
        let deadline = self.now + most;
        while self.now < deadline {
            self.apply();
            if self.run_until(self.config.beat().min(deadline - self.now), &is_there)? {
                return Ok(true);
            }
        }
        Ok(is_there(self))
    }

    pub fn pass(&mut self, time: Duration) -> Checked {
        self.pass_until(time, |_| false).map(drop)
    }
}

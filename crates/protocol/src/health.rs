//! Finds the machine that is to blame when attempts keep failing, and keeps it out for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Config;
use super::message::Ident;
use crate::bounds::{FAILURES_OF_A_SICK_MACHINE, PROBATION_TIMEOUTS, machines_of_a_solvers_crash};

/// It goes by an agent's life, so a machine whose launcher is started anew has a clean record.
#[derive(Default)]
pub struct Health {
    /// The ranks that have died since the job last made progress, and where.
    deaths: Vec<(u32, Ident)>,
    /// The attempts that damaged bytes have ended since then, and the links that brought those.
    damaged_attempts: usize,
    damaged_links: BTreeSet<DamagedLink>,
    probations: BTreeMap<(Ident, Sickness), Probation>,
    /// The machines that were let off, and when their probations would have ended.
    pardons: BTreeMap<Ident, Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub enum Sickness {
    Deaths,
    Damage,
    Slow,
    /// It stays a member, and runs only the ranks that cannot leave it.
    SlowButNeeded,
}

struct Probation {
    until: Duration,
    length: Duration,
}

/// A probation as other machines know it, whose clocks differ.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sentence {
    length: Duration,
    /// What is left of it, at most.
    rest: Duration,
}

impl Sentence {
    pub fn is_served(&self) -> bool {
        self.rest.is_zero()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DamagedLink {
    pub sender: Ident,
    pub receiver: Ident,
}

impl DamagedLink {
    fn ends(&self) -> [Ident; 2] {
        [self.sender, self.receiver]
    }
}

impl Health {
    pub fn note_progress(&mut self) {
        let Self { probations, pardons, .. } = std::mem::take(self);
        *self = Self { probations, pardons, ..Self::default() };
    }

    /// Call it once the job has made progress. A machine whose rank has since died elsewhere gets its ranks back. But both
    /// may be sick, so it is let off only once in the time of a probation.
    pub fn pardon(&mut self, now: Duration) {
        self.pardons.retain(|_, until| now < *until);
        for &(rank, agent) in &self.deaths {
            if self.probation((agent, Sickness::Deaths), now).is_some()
                && !self.pardons.contains_key(&agent)
                && self.deaths.iter().rfind(|(dead, _)| *dead == rank).is_some_and(|(_, last)| *last != agent)
            {
                self.pardons.extend(self.probations.remove(&(agent, Sickness::Deaths)).map(|it| (agent, it.until)));
            }
        }
    }

    pub fn note_death(&mut self, rank: u32, agent: Ident, config: &Config, now: Duration) {
        self.deaths.push((rank, agent));
        let elsewhere = |rank| self.deaths.iter().filter(move |death| death.0 == rank && death.1 != agent);
        let is_solvers = |rank| self.places_of_death(rank).len() >= machines_of_a_solvers_crash(config.hosts.len());
        let own = self.deaths.iter().filter(|(rank, place)| *place == agent && !is_solvers(*rank)).count();
        if is_solvers(rank) {
            elsewhere(rank).for_each(|(_, other)| _ = self.probations.remove(&(*other, Sickness::Deaths)));
        }
        if own >= FAILURES_OF_A_SICK_MACHINE {
            self.put_on_probation((agent, Sickness::Deaths), config.timeout, now);
        }
    }

    fn places_of_death(&self, rank: u32) -> BTreeSet<Ident> {
        self.deaths.iter().filter(|(dead, _)| *dead == rank).map(|(_, agent)| *agent).collect()
    }

    /// Whether a sick machine's rank has died there too, but on too few machines to show that the crash is the solver's.
    pub fn is_in_doubt(&self, agent: Ident, config: &Config, now: Duration) -> bool {
        let few = 2..machines_of_a_solvers_crash(config.hosts.len());
        let is_sick = |place: &Ident| self.probation((*place, Sickness::Deaths), now).is_some();
        let ranks = self.deaths.iter().filter(|(_, place)| *place == agent).map(|(rank, _)| *rank);
        ranks.map(|rank| self.places_of_death(rank)).any(|all| few.contains(&all.len()) && all.iter().any(is_sick))
    }

    /// Notes the links that have ended one attempt. If the wrong end was blamed, the other now has a new partner.
    pub fn note_damage(&mut self, links: &[DamagedLink], config: &Config, now: Duration) {
        self.damaged_links.extend(links);
        self.damaged_attempts += usize::from(!links.is_empty());
        if links.is_empty() || self.damaged_attempts < FAILURES_OF_A_SICK_MACHINE {
            return;
        }
        let guilty = blame(self.damaged_links.clone(), config);
        let cleared = self.damaged_links.iter().flat_map(DamagedLink::ends).filter(|end| !guilty.contains(end));
        cleared.for_each(|agent| _ = self.probations.remove(&(agent, Sickness::Damage)));
        guilty.into_iter().for_each(|agent| self.put_on_probation((agent, Sickness::Damage), config.timeout, now));
    }

    pub fn put_on_probation(&mut self, case: (Ident, Sickness), timeout: Duration, now: Duration) {
        if self.probation(case, now).is_none() {
            let doubled = self.probations.get(&case).map(|last| last.length.saturating_mul(2));
            let length = doubled.unwrap_or(timeout.saturating_mul(PROBATION_TIMEOUTS));
            self.probations.insert(case, Probation { until: now.saturating_add(length), length });
        }
    }

    /// Its length, while it lasts.
    pub fn probation(&self, case: (Ident, Sickness), now: Duration) -> Option<Duration> {
        let Probation { until, length } = *self.probations.get(&case)?;
        (now < until).then_some(length)
    }

    /// One that is not yet served is given whole, or every beat would bring news.
    pub fn sentences(&self, now: Duration) -> BTreeMap<(Ident, Sickness), Sentence> {
        let mut sentences = self.exact_sentences(now);
        sentences.values_mut().filter(|it| !it.is_served()).for_each(|sentence| sentence.rest = sentence.length);
        sentences
    }

    pub fn exact_sentences(&self, now: Duration) -> BTreeMap<(Ident, Sickness), Sentence> {
        let sentence = |&Probation { until, length }| Sentence { length, rest: until.saturating_sub(now) };
        self.probations.iter().map(|(case, probation)| (*case, sentence(probation))).collect()
    }

    /// Takes on an earlier leader's sentence.
    pub fn inherit(&mut self, case: (Ident, Sickness), Sentence { length, rest }: Sentence, now: Duration) {
        self.probations.entry(case).or_insert(Probation { until: now.saturating_add(rest), length });
    }

    /// Why a machine is on probation, if it is.
    pub fn excuse(&self, agent: Ident, now: Duration) -> Option<String> {
        let reasons = [
            (Sickness::Deaths, "its ranks keep dying"),
            (Sickness::Damage, "bytes to or from it keep arriving damaged"),
            (Sickness::Slow, "it keeps the others waiting"),
        ];
        reasons.into_iter().find_map(|(sickness, why)| {
            Some(format!("{why}. It is tried again after {:?}", self.probation((agent, sickness), now)?))
        })
    }
}

/// Enough agents to explain all of the links: each time the one that has most, and of equals a sender.
fn blame(mut links: BTreeSet<DamagedLink>, config: &Config) -> Vec<Ident> {
    let next = || {
        let mut counts = BTreeMap::<Ident, (usize, bool)>::new();
        for (end, is_sender) in links.iter().flat_map(|link| [(link.sender, true), (link.receiver, false)]) {
            let (count, has_sent) = counts.entry(end).or_default();
            (*count, *has_sent) = (*count + 1, *has_sent || is_sender);
        }
        let (agent, _) =
            counts.into_iter().max_by_key(|(_, count)| *count).filter(|_| config.why_all_are_needed().is_none())?;
        links.retain(|link| !link.ends().contains(&agent));
        Some(agent)
    };
    std::iter::from_fn(next).collect()
}

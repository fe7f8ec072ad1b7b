//! Tells a machine on which ranks keep dying from a solver that crashes, and keeps that machine out for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::Ident;
use crate::bounds::{DEATHS_OF_A_SICK_MACHINE, PROBATION_TIMEOUTS};

/// It goes by an agent's life, so a machine whose launcher is started anew has a clean record.
#[derive(Default)]
pub struct Health {
    /// The ranks that have died since the job last made progress, and where.
    deaths: Vec<(u32, Ident)>,
    probations: BTreeMap<Ident, Probation>,
}

struct Probation {
    since: Duration,
    length: Duration,
}

impl Health {
    pub fn note_progress(&mut self) {
        self.deaths.clear();
    }

    pub fn note_death(&mut self, rank: u32, agent: Ident, timeout: Duration, now: Duration) {
        self.deaths.push((rank, agent));
        let elsewhere = |rank| self.deaths.iter().filter(move |death| death.0 == rank && death.1 != agent);
        // A crash that follows its rank is the solver's.
        elsewhere(rank).for_each(|(_, other)| _ = self.probations.remove(other));
        let own = self.deaths.iter().filter(|(rank, place)| *place == agent && elsewhere(*rank).next().is_none());
        if own.count() >= DEATHS_OF_A_SICK_MACHINE && self.probation(agent, now).is_none() {
            let doubled = self.probations.get(&agent).map(|last| last.length.saturating_mul(2));
            let length = doubled.unwrap_or(timeout.saturating_mul(PROBATION_TIMEOUTS));
            self.probations.insert(agent, Probation { since: now, length });
        }
    }

    /// The length of the one that a machine is on.
    pub fn probation(&self, agent: Ident, now: Duration) -> Option<Duration> {
        let Probation { since, length } = *self.probations.get(&agent)?;
        (now - since < length).then_some(length)
    }
}

//! What a leader has learnt from earlier attempts about where ranks may go, and the layout that follows from it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::{Attempt, Leader};
use crate::health::Sickness;
use crate::membership::Membership;
use crate::message::Ident;
use crate::placement::{Sharing, place};
use crate::{Config, Layout, Means};

/// It holds for one group of members, and is forgotten when they change.
#[derive(Default)]
pub struct Seating {
    members: Vec<Ident>,
    /// When the first of them lacked disk or files, if none of their attempts has carried the job since.
    pub search_began: Option<Duration>,
    /// The members that vote, but neither run nor copy any rank, and why, unless that is only to try their ranks elsewhere.
    pub bystanders: BTreeMap<u16, String>,
    /// The others lack the room for the ranks of those where they keep dying.
    pub needs_sick: bool,
    /// The job has outgrown its workers, and would stop if the spares stayed idle.
    pub uses_spares: bool,
    /// Too many members are cut from a lender, or lack the disk for a save, for all to stand aside.
    pub needs_all: bool,
}

impl Seating {
    pub fn place(&self, config: &Config, members: &BTreeMap<u16, Means>, sharing: Sharing) -> Layout {
        let mut able = members.clone();
        able.retain(|machine, _| !self.bystanders.contains_key(machine));
        if sharing == Sharing::ByRoom && !self.uses_spares {
            let workers = config.arrangement.workers(config.machines());
            let lost = usize::from(workers) - able.range(..workers).count();
            let mut spares: Vec<_> = able.range_mut(workers..).map(|(_, means)| means).collect();
            spares.sort_by_key(|means| Reverse(means.room_bytes));
            spares.into_iter().skip(lost).for_each(|means| means.room_bytes = 0);
        }
        Layout { members: members.keys().copied().collect(), ..place(config, &able, sharing) }
    }

    /// Takes a member's ranks and copies away. Returns false if it has none, or if the job cannot do without them.
    pub fn stand_aside(&mut self, config: &Config, machine: u16, why: String) -> bool {
        // If rank 0 alone is anchored and does read its standard input, its new machine says so.
        let may_go = config.anchored_ranks < config.processes
            && self.bystanders.len() + 2 < self.members.len()
            && !self.bystanders.contains_key(&machine);
        if may_go {
            self.bystanders.insert(machine, why);
        }
        may_go
    }
}

impl Leader {
    /// Call it before laying out an attempt. A machine whose ranks keep dying is a member only for its vote.
    pub(super) fn seat(&mut self, members: &[Ident], now: Duration) -> Vec<Ident> {
        if self.seating.members != members {
            self.seating = Seating { members: members.to_vec(), ..Seating::default() };
        }
        let mut sick = members.to_vec();
        sick.retain(|&agent| {
            let health = &self.membership.health;
            let why = health.probation((agent, Sickness::Deaths), now).and_then(|_| health.excuse(agent, now));
            let is_in_doubt = self.is_in_doubt(agent, now);
            why.or(is_in_doubt.then(String::new)).is_some_and(|why| {
                !self.seating.needs_sick && self.seating.stand_aside(&self.config, agent.machine, why)
            })
        });
        sick
    }

    /// Whether a sick machine's rank has died there too, and the job has made no progress since.
    pub(super) fn is_in_doubt(&self, agent: Ident, now: Duration) -> bool {
        self.directive.failures_in_a_row() > 0 && self.membership.health.is_in_doubt(agent, &self.config, now)
    }
}

impl Attempt {
    pub(super) fn has_sick_member_recovered(&self, membership: &Membership, now: Duration) -> bool {
        self.carries_the_job
            && self.sick.iter().any(|agent| membership.health.probation((*agent, Sickness::Deaths), now).is_none())
    }
}

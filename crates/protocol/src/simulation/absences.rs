//! Holds each new build against what has truly befallen the machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::Epoch;

use super::world::{Checked, World};
use crate::Rebuild;

/// A job that serves takes requests once it has committed this safe point.
pub const LAST_OF_A_BUILD: u64 = 4;

#[derive(Default)]
pub struct Absences {
    last_look: Duration,
    /// For how long a majority has done without each machine, since it last resumed.
    missed: BTreeMap<u16, Duration>,
    /// The last attempt that began at round 0, and when.
    start: Option<(Epoch, Duration)>,
    /// What that took for the work which a new build would do again.
    work_time: Duration,
    checked: BTreeSet<Epoch>,
}

impl World {
    /// The machines that run and reach each other, if need be through others, if they are a majority.
    fn majority(&self) -> Option<Vec<u16>> {
        let runs = |machine: &u16| self.agents[usize::from(*machine)].iter().any(|it| it.paused_until <= self.now);
        let mut groups = Vec::<Vec<u16>>::new();
        for machine in self.all().filter(runs) {
            let joined = groups.extract_if(.., |group| group.iter().any(|other| self.are_joined(machine, *other)));
            let group = joined.flatten().chain([machine]).collect();
            groups.push(group);
        }
        groups.into_iter().find(|group| self.config.is_majority(group.len()))
    }

    pub fn note_absences(&mut self) {
        let time = self.now - self.absences.last_look;
        if self.config.rebuild == Rebuild::Never || time < self.config.beat() / 4 {
            return;
        }
        self.absences.last_look = self.now;
        let Some(majority) = self.majority() else { return };
        for machine in self.all().filter(|machine| !majority.contains(machine)) {
            *self.absences.missed.entry(machine).or_default() += time.min(self.config.beat());
        }
    }

    pub fn note_resume(&mut self, machine: u16, epoch: Epoch, is_start: bool) {
        self.absences.missed.remove(&machine);
        if is_start {
            (self.absences.start, self.absences.work_time) = (Some((epoch, self.now)), Duration::ZERO);
        }
    }

    /// Each commit that the first machine hears of answers another step.
    pub fn note_commit(&mut self, machine: u16, epoch: Epoch, safe_point: u64) {
        let is_redone = self.config.rebuild == Rebuild::IfQuick || safe_point < LAST_OF_A_BUILD;
        if let Some((_, began)) = self.absences.start.filter(|(starter, _)| *starter == epoch && is_redone) {
            self.absences.work_time = self.now - began;
        }
        if let Some(recap) = self.recap.as_mut().filter(|_| machine == 0 && !self.ranks_keep_recap) {
            Arc::make_mut(recap).push(format!("step {safe_point} of {epoch:?}").into_bytes());
        }
    }

    /// Judges the first word that an attempt builds again, which is its leader's.
    pub fn check_rebuild(&mut self, leader: u16, epoch: Epoch) -> Checked {
        let may_be_damaged = self.config.rebuild == Rebuild::IfQuick && self.files.lock().unwrap().is_harmed;
        if self.config.rebuild == Rebuild::Never || (self.config.shared_storage && !may_be_damaged) {
            return Err(format!("{epoch:?} builds again, though it must keep its commit"));
        }
        if !self.absences.checked.insert(epoch) {
            return Ok(());
        }
        let (agent, config) = (self.agents[usize::from(leader)].as_ref().expect("it speaks"), &self.config);
        let mut crews = self.agents.iter().flatten().filter_map(|agent| agent.crew.as_ref());
        let crew = crews.find(|crew| crew.epoch == epoch).ok_or(format!("{epoch:?} builds again with no member"))?;
        let (layout, directive) = (&crew.layout, agent.node.directive());
        let most = if config.rebuild == Rebuild::IfQuick {
            u32::MAX
        } else {
            config.max_restarts - directive.failures_in_a_row()
        };
        let wait = self.absences.work_time.min(config.timeout * most).max(config.timeout);
        // The leader knows of each change a little late, and much later if messages are held up.
        let slack = config.lull() * if self.loss_percent > 0 { 5 } else { 1 };
        let is_late = |machine: &u16| {
            let missed = self.absences.missed.get(machine).copied().unwrap_or_default();
            missed + slack < wait && !directive.excuses.contains_key(machine)
        };
        let room_bytes: u64 = layout.members.iter().map(|machine| self.config_of(*machine).means.room_bytes).sum();
        let faults = [
            (room_bytes < config.processes.into(), "it cannot fit"),
            (layout.away(config.machines()).iter().any(is_late), "no majority has waited as long as the work took"),
        ];
        faults
            .into_iter()
            .find(|(holds, _)| *holds)
            .map_or(Ok(()), |(_, why)| Err(format!("{epoch:?} builds again, though {why}")))
    }
}

//! A member's part in naming saves, in making their parity, and in rebuilding ranks from it.

use std::sync::Arc;

use hashferry_store::{Epoch, Exchange, Job, Rebuild, SaveNote};

use super::{Attempt, Member};
use crate::bounds::NOTED_NEIGHBOURS;
use crate::message::{Commits, Work};
use crate::parity::Parity;
use crate::{Action, Config};

impl Member {
    pub fn rebuilt(&mut self, epoch: Epoch, is_whole: bool, actions: &mut Vec<Action>) {
        let Some((attempt, work)) = self.current(epoch) else { return };
        work.has_bad_rebuild |= !is_whole;
        if is_whole && attempt.rebuilds.pop().is_some() {
            attempt.seal_if_whole(epoch, actions);
        }
    }

    pub fn exchanged(&mut self, epoch: Epoch, number: u64, is_whole: bool, actions: &mut Vec<Action>) {
        match self.current(epoch).filter(|(attempt, _)| attempt.cover == Some(number)) {
            Some(_) if is_whole => actions.push(Action::Disk(epoch, Job::SealCover(number))),
            Some((_, work)) => work.cover = Some((number, false)),
            None => {}
        }
    }
}

impl Attempt {
    /// Takes on the ranks of these that it is to run. If it is a helper itself, it stands first, which spares a link.
    pub(super) fn plan_rebuilds(&mut self, config: &Config, rebuilds: &[Rebuild]) {
        for mut rebuild in rebuilds.iter().cloned() {
            rebuild.ranks.retain(|rank| self.layout.machine_of[(rank % config.processes) as usize] == config.machine);
            rebuild.helpers.sort_by_key(|helper| *helper != config.machine);
            self.rebuilds.extend(Some(rebuild).filter(|rebuild| !rebuild.ranks.is_empty()));
        }
    }

    pub(super) fn save_note(&self, config: &Config, commits: &Commits) -> SaveNote {
        let members = &self.layout.members;
        let (before, after) = members.split_at(members.partition_point(|member| *member <= config.machine));
        let neighbours = after.iter().chain(before).take(NOTED_NEIGHBOURS).map(|member| config.host(*member).into());
        SaveNote { work: commits.work, holders: members.len() as u16, neighbours: neighbours.collect() }
    }

    fn own_set(&self, machine: u16) -> Option<(Vec<u16>, usize)> {
        let with_place = |set: Vec<u16>| set.iter().position(|other| *other == machine).map(|place| (set, place));
        self.layout.parity_sets().into_iter().find_map(with_place)
    }

    /// Call it after the last cut has been settled, and before the next is recorded.
    pub(super) fn cover(&mut self, config: &Config, work: &mut Work, parity: Parity, actions: &mut Vec<Action>) {
        let wanted = parity.order.map(|order| order.number);
        if let Some(number) = self.cover.take_if(|number| Some(*number) != wanted) {
            let is_whole = parity.settled.is_some_and(|order| order.number == number);
            actions.extend([Action::EndExchange(number), Action::Disk(work.epoch, Job::EndCover { number, is_whole })]);
        }
        let Some(order) = parity.order.filter(|order| self.cover.replace(order.number).is_none()) else { return };
        match self.own_set(config.machine) {
            Some((machines, place)) => {
                let (number, set) = (order.number, self.layout.ranks_in(&machines));
                let job = Job::BeginCover { number, save: order.save, base: order.base, set, place };
                actions.push(Action::Disk(work.epoch, job));
            }
            None => work.cover = Some((order.number, true)),
        }
    }

    pub(super) fn exchange(
        &self,
        machine: u16,
        work: &mut Work,
        number: u64,
        exchange: Option<Arc<Exchange>>,
    ) -> Option<Action> {
        let begun = exchange.zip(self.own_set(machine)).filter(|_| self.cover == Some(number));
        work.cover = begun.is_none().then_some((number, false));
        begun.map(|(exchange, (machines, _))| Action::Exchange { epoch: work.epoch, number, machines, exchange })
    }
}

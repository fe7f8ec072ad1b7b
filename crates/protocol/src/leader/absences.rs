//! The machines that the job does without or waits for, so that every host can tell the user.

use std::time::Duration;

use super::Leader;
use crate::Absence;

impl Leader {
    pub(super) fn note_absences(&mut self, now: Duration) {
        let (lull, members) = (self.config.lull(), self.attempt.as_ref().map(|attempt| &attempt.members));
        let absence = |machine: u16| {
            let entry = self.membership.entries.get(&machine);
            let is_silent = entry.is_some_and(|entry| entry.is_gone) || self.membership.silence(machine, now) > lull;
            let is_member = |members: &Vec<_>| entry.is_some_and(|it| members.binary_search(&it.report.from).is_ok());
            match is_silent {
                true if self.directive.drained.iter().any(|agent| agent.machine == machine) => Some(Absence::Drained),
                true => Some(Absence::Silent),
                false => members.is_some_and(|members| !is_member(members)).then_some(Absence::LeftOut),
            }
        };
        self.directive.absences = (0..self.config.machines()).filter_map(|it| Some((it, absence(it)?))).collect();
    }
}

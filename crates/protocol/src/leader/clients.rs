//! What the directive says for the job's clients.

use super::Leader;
use crate::mutation::Mutation;
use crate::{Run, Turn};

impl Leader {
    pub(super) fn follow_clients(&mut self, is_beat: bool) {
        let (directive, entries) = (&mut self.directive, &self.membership.entries);
        let run_of = |machine| Run::taken_part_in(&entries.get(&machine)?.report.standing);
        // Members know it themselves, so it is worth no directive of its own.
        if is_beat {
            directive.served_run = run_of(directive.roles.desk).or_else(|| run_of(self.config.machine));
        }
        if !directive.is_running() && Mutation::ForgetTurn.is_active() {
            directive.turn = Turn::Unknown;
        }
        let work = entries.get(&directive.roles.desk).and_then(|desk| desk.report.work.as_ref());
        let decided = work.filter(|work| Some(work.epoch) == directive.epoch).and_then(|work| work.crew.turn);
        directive.turn = decided.unwrap_or(directive.turn);
        if let Some(holder) = directive.turn.holder()
            && entries.values().any(|entry| entry.report.finished_client == Some(holder))
        {
            directive.turn = Turn::Finished(holder);
        }
    }
}

//! What the directive says for the job's clients.

use hashferry_store::Epoch;

use super::{Attempt, Leader};
use crate::message::{Ident, Report};
use crate::mutation::Mutation;
use crate::serving::SeatCount;
use crate::{Approval, DeskView, Run, Turn};

impl Leader {
    pub(super) fn follow_clients(&mut self, is_beat: bool) {
        let (directive, entries) = (&mut self.directive, &self.membership.entries);
        let run_of = |machine| Run::taken_part_in(&entries.get(&machine)?.report.standing);
        // Members know it themselves, so it is worth no directive of its own.
        if is_beat {
            directive.served_run = run_of(directive.roles.desk).or_else(|| run_of(self.config.machine));
        }
        if !directive.is_running() && Mutation::ForgetTurn.is_active() {
            directive.approval.turn = Turn::Unknown;
        }
        let epoch = directive.epoch;
        let report_of = |machine| Some(&*entries.get(&machine)?.report).filter(|it| is_in(it, epoch));
        let desk = report_of(directive.roles.desk).and_then(|report| report.work.as_ref()).map(|work| work.crew.desk);
        let DeskView { turn, seats } = desk.unwrap_or_default();
        let Approval { turn: named, seats: repeated } = &mut directive.approval;
        *named = turn.unwrap_or(*named);
        if let Some(holder) = named.holder()
            && entries.values().any(|entry| entry.report.finished_client == Some(holder))
        {
            *named = Turn::Finished(holder);
        }
        if let (Some(Epoch { counter: attempt, .. }), Some(Attempt { members, .. })) = (epoch, &self.attempt)
            && seats > repeated.of(attempt)
        {
            directive.taken_seats = SeatCount { attempt, seats };
            let heard = |member: &Ident| report_of(member.machine).map_or(0, |report| report.taken_seats.of(attempt));
            *repeated = SeatCount { attempt, seats: members.iter().map(heard).min().unwrap_or(0) };
        }
    }
}

fn is_in(report: &Report, epoch: Option<Epoch>) -> bool {
    report.work.as_ref().is_some_and(|work| Some(work.epoch) == epoch)
}

//! What a node knows that concerns the job's clients.

use super::Node;
use crate::{Approval, Run};

impl Node {
    /// A host that is in no attempt, and has taken part in no settled run, goes by its leader, and failing that by its folder.
    pub fn served_run(&self) -> Option<Run> {
        let standing = &self.member.report.standing;
        let own = Run::taken_part_in(standing);
        let named =
            own.filter(|own| own.is_settled || self.running_layout().is_some()).or(self.directive.served_run).or(own);
        named.or_else(|| Run::of(standing.seats.first()?))
    }

    /// Whether the job is known to be between attempts, or to wait for a host. A client's own way to it is then not at fault.
    pub fn is_interrupted(&self) -> bool {
        !self.directive.is_running() || self.directive.waiting.is_some() || self.is_leader_late
    }

    /// A client needs no more. Any host takes that word, since no desk may be open.
    pub fn note_finished_client(&mut self, client: u64) {
        if self.directive.approval.turn.holder() == Some(client) {
            self.member.report.finished_client = Some(client);
        }
    }

    pub fn approval(&self) -> Approval {
        self.directive.approval
    }

    pub(super) fn repeat_taken_seats(&mut self) {
        // Writing to a state that reports share would copy it.
        if self.member.report.taken_seats != self.directive.taken_seats {
            self.member.report.taken_seats = self.directive.taken_seats;
        }
    }
}

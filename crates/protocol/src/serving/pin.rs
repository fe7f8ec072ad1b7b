//! Which run a client belongs to. Other runs may have the same job file, secret and addresses.

use hashferry_store::{Epoch, Seat, Standing};
use serde::{Deserialize, Serialize};

use crate::mutation::Mutation;

/// The run that a host serves. Copies of a run's folders that go on without their originals are another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The attempt that founded it.
    name: Epoch,
    /// Until then, a later attempt may choose another name.
    pub(crate) is_settled: bool,
}

impl Run {
    /// A folder that has yet to meet the others may be turned away, or turn out to be a copy.
    pub(crate) fn of(seat: &Seat) -> Option<Self> {
        let name = seat.tenure.branch.filter(|_| !Mutation::FollowCopies.is_active()).or(seat.tenure.run)?;
        Some(Self { name, is_settled: seat.is_warm && seat.tenure.has_history_since(seat.record, name) })
    }

    pub(crate) fn taken_part_in(standing: &Standing) -> Option<Self> {
        Self::of(standing.seats.iter().find(|seat| seat.is_warm)?)
    }
}

/// A client's own run. To the client, the hosts of any other are absent.
#[derive(Clone, Copy, Default)]
pub struct Pin(pub Option<Run>);

impl Pin {
    /// Whether to heed a host that names this run, or none yet.
    pub fn admits(self, claim: Option<Run>) -> bool {
        let is_own = match (self.0, claim) {
            (Some(own), Some(claim)) => own.name == claim.name,
            (Some(own), None) => !own.is_settled,
            (None, claim) => claim.is_none(),
        };
        is_own || Mutation::FollowAnyRun.is_active()
    }

    /// Takes a host's word, unless the run is settled. Only a host that the user has named, or one that has been heeded
    /// so far, `may_rename` the run: any other is only in a list, and may have been given other work since.
    pub fn hear(&mut self, claim: Option<Run>, may_rename: bool) {
        if self.0.is_none_or(|own| !own.is_settled) && (may_rename || self.admits(claim)) {
            self.0 = claim.or(self.0);
        }
    }

    /// The client has had a reply, so all later ones must follow from it.
    pub fn settle(&mut self) {
        self.0.iter_mut().for_each(|own| own.is_settled = true);
    }
}

//! What a desk reports to the leader, and what it waits for in the directive.
//!
//! A host that is cut off may not know that it has been replaced, and its ranks can answer some requests with no commit.
//! So a client is served only once all members have been heard in this attempt, after it has taken its seat. No later
//! attempt can have begun before that. A request that only reads takes the seat anew.

use serde::{Deserialize, Serialize};

use super::Turn;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeskView {
    /// If the job takes one client at a time.
    pub turn: Option<Turn>,
    /// How many seats have been taken so far, unless the job has a reader.
    pub seats: u64,
}

/// So many seats have been taken in the attempt with this counter. Each member repeats that in its report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeatCount {
    pub attempt: u64,
    pub seats: u64,
}

impl SeatCount {
    pub(crate) fn of(self, attempt: u64) -> u64 {
        if self.attempt == attempt { self.seats } else { 0 }
    }
}

/// The directive's part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Approval {
    pub turn: Turn,
    /// What all members have repeated.
    pub seats: SeatCount,
}

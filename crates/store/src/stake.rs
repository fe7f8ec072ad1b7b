//! What a job would lose and need if it gave up its commit to build again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The ledger's eighth frame. Earlier releases wrote none, which reads as the default: nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stake {
    /// The P that it speaks of, or 0.
    pub processes: u32,
    pub results: Results,
    /// How long the ranks have run before they took requests, or the longest that a request has taken.
    pub work_time: Duration,
    pub has_served: bool,
    /// The most memory that a rank was admitted on, or has charged for a request.
    pub need_bytes: u64,
    /// That was watched from the job's start at this P, and so covers its build.
    pub covers_build: bool,
    /// Its trial is over, so the rest of its own work needs no more.
    pub is_admitted: bool,
    /// The largest that a rank was seen to be in the trial. One that resumes counts only what is left.
    pub trial_bytes: u64,
}

/// The finished points of the job file that a commit holds. No recap has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Results {
    None,
    /// They were all made at this P, under today's rules.
    Repeatable,
    /// They may be of another P, or follow earlier rules.
    #[default]
    Unique,
    /// Whatever they are, its build has gone on after a resize. A new one would give other last bits to later answers too.
    Resized,
}

//! What agents tell each other.

mod directive;
mod report;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::directive::{Audience, Commits, Directive, Phase};
pub use self::report::{
    CrewStage, CrewState, CrewView, HeldBack, Loan, MachineState, Report, Stage, Stuck, Surveyed, Unserved, Work,
};
use super::price::Prices;
use crate::host_list::HostList;
use crate::{Culprit, Error, Outcome};

/// One life of one machine's agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ident {
    pub machine: u16,
    /// Random. An agent that starts again may have lost its disk, so nothing that it said before holds for it.
    pub life: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gossip {
    /// Only shows that the link works.
    Beat,
    /// Flooded.
    Directive(Arc<Directive>),
    /// Passed toward the leader.
    Report(Arc<Report>),
    /// Flooded: to this machine, it looks as if that agent's process had ended.
    Gone(Ident, u16),
    /// Flooded: this agent ends, for a reason that completes a [`Culprit`].
    Parting(Ident, String),
    /// The last word on a link that has brought damaged bytes. Its sender calls again.
    Garbled,
    /// A long message is on its way, from the sender or to it. It passes down the leader's tree.
    Coming,
    /// The sender's host will not join, since the job does not fit there.
    Refusal(Error),
    /// Asks for an echo, to time the link. It has the sender's time.
    Ping(Duration),
    /// That time, plus the time for which the ping lay on the host that answers.
    Echo(Duration),
    /// A directive without its phase, which is that of the last one on the same link. See [`LastPhase`](crate::LastPhase).
    Abridged(Arc<Directive>),
    /// Flooded when it changes, and sent to an agent that speaks under another.
    Hosts(Arc<HostList>, Option<crate::LastUse>),
}

/// How a launch ends.
pub type Verdict = Result<Box<Outcome>, Error>;

/// A verdict, and whether it is that of at least half of the machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub verdict: Verdict,
    pub has_quorum: bool,
}

/// Lets a machine go that has asked to leave, or says why it must stay.
pub type Farewell = Result<(), String>;

/// The last attempt that failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setback {
    /// How many have, in this launch.
    pub count: u32,
    pub culprit: Culprit,
    /// The solver ended itself, so giving up is an error and not a pause.
    pub is_crash: bool,
}

/// What a launch has learnt. Reports echo it, so that it outlives a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Experience {
    /// How many attempts had failed when the job last made progress.
    pub forgiven: u32,
    /// The machines that have been blamed since then, by their numbers modulo 128.
    pub blamed: u128,
    /// How long a machine may be silent if the others can do without it. `None` stands for the timeout.
    pub patience: Option<Duration>,
    /// How soon after a failure the first cut should come. Zero if nothing is known.
    pub respite: Duration,
    /// The safe points that recent attempts have committed in their first seconds.
    pub gain: u64,
    pub prices: Prices,
    /// The user has been told what local saves mean.
    pub has_saved_locally: bool,
    /// Saves have stood in for the commits of a build.
    pub has_saved_build: bool,
    /// The job has run with this much memory for each rank. If it fails with less, it waits for better machines.
    pub proven_budget_bytes: u64,
    pub has_committed: bool,
    /// The ranks have begun at round 0 in this launch.
    pub has_seen_start: bool,
    /// The request that has outgrown the budget since the last commit, which may hold a part of what it built.
    pub refused: Option<u64>,
    /// The need on which the ranks were last admitted.
    pub admitted_bytes: Option<u64>,
    /// The first host's [`Report::points_file`], once that host has been heard.
    pub first_points_file: Option<Option<u64>>,
}

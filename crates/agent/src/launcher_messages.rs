//! What an agent and its launcher tell each other.

use std::sync::Arc;

use hashferry_protocol::{Ask, Ending, Run, ToClient, Whereabouts};
use serde::{Deserialize, Serialize};

use crate::Event;

/// From an agent to its launcher.
#[derive(Serialize, Deserialize)]
pub enum ToLauncher {
    Event(Event),
    /// Rank 0 runs here, and the launcher is its client.
    Desk(ToClient),
    /// An attempt has begun. If the launcher is its reader, and rank 0 runs on another host, this is where, and in which run.
    MustCall(Option<Whereabouts>, Option<Run>),
    /// The job may build again. It says so at each beat, until it has the recap.
    WantsRecap {
        origin: u64,
    },
    /// It waits to hear that the lines before this mark are printed.
    AwaitsLines(u64),
    /// The job is watched.
    WantsOutlook,
    /// So many of the failures are behind the job.
    Forgiven(u32),
    /// It has been asked to stop, and takes part in the last commit. It says so at each beat.
    Stopping,
    /// It has moved up to this place.
    Renumbered(u16),
    /// The last that it says.
    End(Ending),
}

/// From a launcher to its agent.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromLauncher {
    Asks(Vec<Ask>),
    /// Whether it has requests that wait for a desk to open.
    HasRequests(bool),
    Recap(hashferry_store::Recap),
    Outlook(Option<hashferry_protocol::Outlook>),
    /// A line of the input has been answered since so many attempts failed.
    Replied {
        restarts: u32,
    },
    /// The answer to [`ToLauncher::AwaitsLines`].
    HasPrinted(u64),
    /// Commit, then stop, on every machine.
    Stop,
    /// Stop now, on this machine.
    Interrupt,
    /// The same, and leave no word of it: the job has finished without this agent.
    Dismiss,
}

/// Takes what an agent says. It may block.
pub type Sink = Arc<dyn Fn(ToLauncher) + Send + Sync>;

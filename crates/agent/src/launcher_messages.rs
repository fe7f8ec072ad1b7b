//! What an agent and its launcher tell each other.

use std::sync::Arc;

use hashferry_protocol::Ending;
use serde::{Deserialize, Serialize};

use crate::Event;

/// From an agent to its launcher.
#[derive(Serialize, Deserialize)]
pub enum ToLauncher {
    Event(Event),
    /// Rank 0 is here, and waits for a request. Attempts go by their counters, and `origin` made the state that this one resumed.
    WantsRequest {
        attempt: u64,
        origin: u64,
        /// The digest of the recap that it has built again from, if any.
        recap: Option<[u8; 32]>,
    },
    /// It wants to know at once whether any waits.
    PeeksAtRequests {
        attempt: u64,
    },
    Answer(u64, Vec<u8>),
    /// The job may build again. It says so at each beat, until it has the recap.
    WantsRecap {
        origin: u64,
    },
    /// So many of the failures are behind the job.
    Forgiven(u32),
    /// It has been asked to stop, and takes part in the last commit. It says so at each beat.
    Stopping,
    /// The last that it says.
    End(Ending),
}

/// From a launcher to its agent.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromLauncher {
    Request(Option<hashferry_control::Requests>),
    HasRequests {
        attempt: u64,
        has_any: bool,
    },
    Recap(hashferry_store::Recap),
    /// A line of the input has been answered since so many attempts failed.
    Replied {
        restarts: u32,
    },
    /// Commit, then stop, on every machine.
    Stop,
    /// Stop now, on this machine.
    Interrupt,
    /// The same, and leave no word of it: the job has finished without this agent.
    Dismiss,
}

/// Takes what an agent says. It may block.
pub type Sink = Arc<dyn Fn(ToLauncher) + Send + Sync>;

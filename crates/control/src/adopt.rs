//! How a rank that another launcher has started, such as `mpirun`, starts the agent of its machine.
//!
//! The agent's standard input is a socket. The rank sends a byte that carries no files, its
//! [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION) and an [`Adoption`]. The agent answers with a `Result` of a
//! [`AgentAddress`] or a message. Once the ranks have gathered those, it gets every agent's address, in a `Vec`.
//! An empty message follows when the rank has joined. If the socket closes before that, the agent ends.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Listing, Secret};

/// The options of `hashferry run`, for a job that it does not start.
///
/// All ranks must give the same, but for `host`, `interface`, `memory_bytes`, `dir` and `program`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Where commits go, so that launching again resumes. `None` makes a new folder, which is removed on success.
    pub dir: Option<PathBuf>,
    /// Each process's budget. `None` shares out the machine's free memory.
    pub memory_bytes: Option<u64>,
    /// How long a partner may be unreachable before the attempt fails. `None` is 30 s.
    pub timeout: Option<Duration>,
    /// Commit at the first safe point after every so many rounds. `None` commits every few seconds.
    pub commit_every: Option<u64>,
    /// Or commit after each such stretch of running time.
    pub commit_interval: Option<Duration>,
    /// This machine's name or address, which picks the network. `None` is its host name.
    pub host: Option<String>,
    /// The network interfaces for the job's traffic, with commas between. `None` is the one that `host` is on.
    pub interface: Option<String>,
    /// The `hashferry` command, which runs the agents. `None` is the one on the `PATH`.
    pub program: Option<PathBuf>,
    /// Act as so many machines on this one.
    pub machines: Option<u16>,
    /// Store nothing.
    pub no_commit: bool,
    /// `dir` is one folder that every machine sees and that outlives them, so no second copies are made.
    pub shared_storage: bool,
    /// Send all traffic through routers that talk TCP, also within a machine.
    pub tcp_only: bool,
    /// If both copies of part of the last commit are lost, go further back, to the start if need be.
    pub accept_loss: bool,
    /// Carry on from a folder that was committed at another P.
    pub resize: bool,
    /// Carry on though the program or an input has changed since the folder's commits.
    pub accept_changes: bool,
    /// The job's further inputs, and its outputs.
    pub listing: Listing,
}

/// What the ranks have agreed on among themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    /// Those of the rank that starts the agent.
    pub settings: Settings,
    /// Names the job.
    pub identity: [u8; 32],
    /// Made at random by rank 0, for this launch.
    pub secret: Secret,
    /// Each machine's name.
    pub hosts: Vec<String>,
    /// Each rank's machine.
    pub machine_of: Vec<u16>,
    /// The agent's own.
    pub machine: u16,
}

/// Where a new agent listens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentAddress {
    /// For the other agents.
    pub address: SocketAddr,
    /// For its ranks, as in [`env::AGENT`](crate::env::AGENT).
    pub agent: String,
    /// What they must show, as in [`env::TOKEN`](crate::env::TOKEN).
    pub token: String,
}

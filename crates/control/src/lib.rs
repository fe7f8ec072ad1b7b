//! The contract between a rank and the agent of its machine.
//!
//! They share a Unix socket, which carries [`ToAgent`] and [`ToRank`] messages, and a [`Board`] in shared memory,
//! which carries what changes in every round. Solver traffic uses neither: see `hashferry-router`.
//! Routers and agents share the [`seal`] on all that passes between machines.

mod address_space;
mod adopt;
pub mod allocator;
mod board;
pub mod code;
mod deposits;
mod exposure;
pub mod heap;
mod identity;
mod limit;
pub mod mapping;
mod message;
pub mod seal;
mod secret;
mod shared;
mod step;
mod streams;
pub mod trace;
pub mod wire;
mod written;

pub use address_space::address_space_bytes;
pub use adopt::{Adoption, AgentAddress, Settings};
pub use board::{Board, BoardEntry, Forecast, Level, Order, Reading, Wait};
pub use deposits::{BLOCK_BYTES, Caching, deposit_allowance};
pub use exposure::{Exposure, MAX_EXPOSURE};
pub use identity::{Hint, Listing, Stamp, path_from};
pub use limit::limit_behind;
pub use message::{Budgets, Cut, Edit, Failure, Piece, Places, Resume, Sizing, Stats, ToAgent, ToRank, Welcome};
pub use secret::{Secret, random_bytes};
pub use shared::{SharedMemory, memory_file};
pub use step::{Step, Task};
pub use streams::{Blocking, make_durable, write_whole};
pub use written::{WrittenFile, is_local};

/// Changes whenever a message or the board does, so that a rank and an agent of different builds refuse each other.
pub const PROTOCOL_VERSION: u32 = 18;

/// The stream in which a few ranks keep the requests that a new build would need, each as postcard's bytes. An empty one means nothing.
pub const RECAP_STREAM: &str = "recap";

/// Only a rank whose engine owns its safe points has this stream. After a resize it reads the old ranks before any cut.
pub const ENGINE_STREAM: &str = "region propagator's circuit";

/// The most processes in one job.
pub const MAX_PROCESSES: u32 = 1 << 20;

/// The file that rank 0 makes in the folder of [`env::REHEARSAL`] when the solver stops to be resumed.
pub const REHEARSAL_STOP: &str = "stopped";

/// The environment that an agent gives each rank.
pub mod env {
    /// The process's rank.
    pub const RANK: &str = "HASHFERRY_RANK";
    /// The number of its machine.
    pub const MACHINE: &str = "HASHFERRY_MACHINE";
    /// The name of the agent's socket, in the abstract Unix namespace.
    pub const AGENT: &str = "HASHFERRY_AGENT";
    /// What the rank shows in its hello. It is new for each attempt, which shuts out ranks of older ones.
    pub const TOKEN: &str = "HASHFERRY_TOKEN";
    /// Set by `hashferry test-resume`: the safe points after which to stop or 0, a space, and a folder for traces.
    pub const REHEARSAL: &str = "HASHFERRY_REHEARSAL";
    /// Set by tests: a named pipe, from which rank 0 must read a byte at each safe point for as long as it has a writer.
    pub const LEASH: &str = "HASHFERRY_TEST_LEASH";
    /// A user sets it to 1 to vouch that nothing has changed which the builds of 94b79f1 or earlier have read.
    pub const TRUST_BUILDS: &str = "HASHFERRY_TRUST_BUILDS";
    /// A user sets it to 1 to vouch that a job's options name all that it reads. Its ranks are then not traced.
    pub const INPUTS_NAMED: &str = "HASHFERRY_INPUTS_NAMED";
    /// Inside MPI, a user sets it to the token that a refusal has printed. It stands for `--take-over=TOKEN`.
    pub const TAKE_OVER: &str = "HASHFERRY_TAKE_OVER";
    /// Where a user may put the job's secret. Ranks do not inherit it, since a solver may log its environment.
    pub const SECRET: &str = "HASHFERRY_SECRET";
}

//! Starts, watches and restarts the ranks of a job, and keeps their commits.
//!
//! [`run`] is the launcher. It starts one *agent* for each machine that it stands for. An agent's loop (`agent`)
//! joins the `protocol`, which has no I/O of its own, to the machine's `ranks`, its `store` and the `net`.

mod agent;
mod any_path;
mod bounds;
mod disk_watch;
mod drain;
mod folder;
mod frames;
mod identity;
mod launch;
mod launcher;
mod launcher_messages;
mod lock;
mod mailbox;
mod mutation;
mod net;
mod outbox;
mod protocol;
mod ranks;
mod renumber;
mod report;
mod room;
#[cfg(test)]
mod simulation;
mod site;
mod stderr;
mod store;
mod system;
mod trace;

pub use bounds::open_files_needed;
pub use disk_watch::DiskWatch;
pub use drain::drain;
pub use folder::{glance, status};
pub use hashferry_control::{Blocking, make_durable, write_whole};
pub use identity::Inputs;
pub use launch::{Arrangement, Hosts, Launch, Pace, Placement, Reckoning};
pub use launcher::{DefaultFolder, exit_on_early_signals, make_room_for_files, run, serve_child, tell_refusal};
pub use net::{is_own, resolve_all};
pub use report::{Culprit, Error, ErrorKind, Event, Fault, Outcome, Progress, State, Status};
pub use room::Room;
pub use system::{OWN_PROGRAM, blame, prepare_for_limits, stop_signals};
pub use system::{default_parent_dir, free_memory_bytes, mappable_bytes};
pub use trace::check_trace_file;

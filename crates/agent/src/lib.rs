//! Starts, watches and restarts the ranks of a job, and keeps their commits.
//!
//! [`run`] is the launcher. It starts one *agent* for each machine that it stands for. An agent's loop (`agent`)
//! joins `hashferry-protocol`, which has no I/O of its own, to the machine's `ranks`, the `net` and `hashferry-store`.
//!
//! | exports | what they are |
//! | --- | --- |
//! | [`Launch`], [`Inputs`], [`run`], [`serve_child`] | what to run and where, and the calls that run it |
//! | [`Application`], [`settle_hosts`] | a host that joins a running job, and the list that it gets |
//! | [`watch`], [`serve_tracer`] | a solver whose opens are recorded, and its tracer |
//! | [`Entrance`], [`Service`], [`ask`] | a job that takes clients, and one of those |
//! | [`Event`], [`Outcome`], [`Error`] | what a launch tells its caller |
//! | [`status`], [`Inquirer`], [`glance`], [`committed_size`], [`drain`], [`init`] | calls about a job, from outside it |
//! | [`Room`], [`DiskWatch`], [`blame`] | what a host has room for, and which of its limits has been reached |

mod agent;
mod any_path;
mod bounds;
mod clients;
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
mod net;
mod outbox;
mod ranks;
mod recap;
mod renumber;
mod room;
mod site;
mod stderr;
mod stored_hosts;
mod system;
mod trace;

pub use bounds::{SERVING_FILES, open_files_needed};
pub use clients::{Inquirer, Service, ask, desk_bytes};
pub use disk_watch::DiskWatch;
pub use drain::drain;
pub use folder::{committed_size, glance, status};
pub use hashferry_control::{Blocking, make_durable, write_whole};
pub use hashferry_protocol::{
    Absence, Activity, Answers, Application, Arrangement, AwayHost, Busyness, Changes, Culprit, Error, ErrorKind,
    Event, Fault, Fill, HostList, HostView, Intake, Outcome, Outlook, Overview, Pace, Progress, Rebuild, Role, Shares,
    State, Status,
};
pub use identity::{Inputs, TRACER_ROLE, repeated_stdin, serve_tracer, watch};
pub use launch::{Entrance, Hosts, Launch, Placement, Reckoning, SharedOutlook};
pub use launcher::{
    Barrier, DefaultFolder, exit_on_early_signals, init, make_room_for_files, run, serve_child, settle_hosts,
    tell_refusal,
};
pub use net::{is_own, resolve_all};
pub use recap::RecapSource;
pub use room::{Room, has_room_for, read_ahead_bytes, shelf_folder};
pub use system::{
    OWN_PROGRAM, blame, default_parent_dir, free_memory_bytes, mappable_bytes, prepare_for_limits, return_freed_memory,
    stay_small, stop_signals, take_small_caches,
};
pub use trace::check_trace_file;

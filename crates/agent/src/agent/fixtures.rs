//! What an agent is given, and what it keeps from one life to the next.

use std::collections::HashMap;
use std::net::TcpListener;
use std::os::unix::net::UnixListener;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use super::disk_thread::Legacy;
use super::failed_disk::DiskFailures;
use super::input::Input;
use crate::identity;
use crate::mailbox::Mailbox;
use crate::outbox::Outbox;
use crate::site::Site;

/// The sockets that are opened for an agent, so that others can call before it runs.
#[derive(Default)]
pub struct Listeners {
    /// For other agents, if there are any: one for each of this host's addresses, all at one port.
    pub agents: Vec<TcpListener>,
    /// For ranks that another launcher has started.
    pub ranks: Option<UnixListener>,
}

/// What lasts when an agent starts afresh within its process.
pub struct Fixtures {
    pub site: Site,
    pub listeners: Listeners,
    pub inbox: Mailbox<Input>,
    pub outbox: Outbox,
    pub payload: Arc<std::fs::File>,
    pub written_bytes: Arc<AtomicU64>,
    /// Of the disk that holds the folder, as of a moment ago.
    pub free_bytes: Arc<AtomicU64>,
    /// That and what the store's files took at the same moment.
    pub capacity_bytes: Arc<AtomicU64>,
    pub identity: Arc<identity::Memory>,
    /// With the number of the crew that has published it. A later crew gets from its commit all that counts.
    pub result: Option<(u64, Arc<Vec<u8>>)>,
    pub legacy: Arc<Mutex<Legacy>>,
    pub crews_made: u64,
    pub disk_failures: DiskFailures,
    /// The ranks' warnings, each with the number of the last crew that gave it.
    pub warnings: HashMap<String, u64>,
    pub is_stopping: bool,
}

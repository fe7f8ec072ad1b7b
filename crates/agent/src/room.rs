//! How much of a host's memory the ranks of a launch may take.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread::available_parallelism;

use hashferry_router::MAX_ROUTERS;

use crate::bounds::{WAITING_REQUEST_BYTES, WAITING_REQUEST_PARTS};
use crate::system::{default_parent_dir, free_memory_bytes, is_in_memory, private_bytes};
use crate::{Launch, Pace, Placement};

/// An agent's own size, with its code and its buffers for cuts and second copies.
const AGENT_BYTES: u64 = 4 << 20;

/// What may wait in its routers on the smallest host. On a larger one, more comes out of the kernel's part.
const WAITING_BYTES: u64 = 8 << 20;

/// A router's stack, rings and cache. There is at most one for each rank that has a core.
const ROUTER_BYTES: u64 = 256 << 10;

/// What an agent keeps of each machine of the job, if it comes to lead.
const BYTES_PER_MACHINE: u64 = 3 << 10;

/// One part in so many is left for page tables, and for the pages of a commit on their way to the disk.
const KERNEL_PARTS: u64 = 32;

/// What a folder holds for each copy, in ranks' memories: the last commit, the next, and data that waits to be deleted.
const STATES_IN_A_FOLDER: u64 = 3;

/// What a host has for the ranks of one launch.
#[derive(Clone, Copy)]
pub struct Room {
    /// See [`free_memory_bytes`].
    pub free_bytes: u64,
    /// What is left for all of its ranks together.
    pub ranks_bytes: u64,
    /// The state folder is held in memory, and takes its part of what is free.
    pub holds_folder: bool,
}

impl Room {
    /// For a host that stands for `agents` of a job's machines. They store so many copies of their ranks' state in `dir`, or
    /// in the default folder.
    pub fn measure([processes, machines, agents]: [u32; 3], copies: u64, dir: Option<&Path>) -> Self {
        let cores = available_parallelism().map_or(1, |cores| cores.get() as u32);
        let routers = processes.div_ceil(machines).min(cores.div_ceil(agents)).min(MAX_ROUTERS as u32);
        let agent_bytes =
            AGENT_BYTES + WAITING_BYTES + ROUTER_BYTES * u64::from(routers) + BYTES_PER_MACHINE * u64::from(machines);
        let free_bytes = free_memory_bytes();
        let holds_folder = copies > 0 && is_in_memory(&dir.map_or_else(default_parent_dir, PathBuf::from));
        // What an earlier launch stored is no longer free, and is part of the folder's share.
        let stored = dir.filter(|_| holds_folder).and_then(|dir| crate::glance(dir).ok());
        let all_bytes = free_bytes.saturating_add(stored.map_or(0, |status| status.disk_bytes));
        let job_bytes = (all_bytes - all_bytes / KERNEL_PARTS).saturating_sub(agent_bytes * u64::from(agents));
        let states = 1 + if holds_folder { STATES_IN_A_FOLDER * copies } else { 0 };
        Self { free_bytes, ranks_bytes: (job_bytes / states).min(free_bytes), holds_folder }
    }

    pub(crate) fn of(launch: &Launch) -> Self {
        let (agents, machines) = match &launch.placement {
            Placement::OneMachine => (1, 1),
            Placement::Machines { count, .. } => ((*count).max(1).into(), (*count).into()),
            Placement::Hosts(hosts) => (1, hosts.names.len()),
        };
        let copies = u64::from(launch.pace != Pace::Never) << u8::from(machines > 1 && !launch.shared_storage);
        let _watch = crate::DiskWatch::over_folder(launch);
        Self::measure([launch.processes, machines.max(1) as u32, agents], copies, launch.dir.as_deref())
    }
}

/// How far a launcher reads ahead of its answers. It is measured once.
pub fn read_ahead_bytes() -> usize {
    static BYTES: OnceLock<u64> = OnceLock::new();
    *BYTES.get_or_init(|| WAITING_REQUEST_BYTES.min(free_memory_bytes() / WAITING_REQUEST_PARTS)) as usize
}

/// Whether this process may take so much more. It must keep room to encode what it holds, and for its lists to grow.
pub fn has_room_for(bytes: u64) -> bool {
    free_memory_bytes() > bytes + private_bytes(std::process::id()) / 2
}

/// Where ranks keep their shelves, given the state folder if there is one: in it, or in the nearest folder above it that
/// exists. There is none if that is held in memory.
pub fn shelf_folder(dir: Option<&Path>) -> Option<PathBuf> {
    let dir = std::path::absolute(dir.map_or_else(default_parent_dir, PathBuf::from)).ok()?;
    let is_writable = |folder: &&Path| rustix::fs::access(*folder, rustix::fs::Access::WRITE_OK).is_ok();
    let folder = dir.ancestors().find(|folder| folder.is_dir()).filter(is_writable)?;
    (!is_in_memory(folder)).then(|| folder.into())
}

//! What to run, and where.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use hashferry_control::Secret;
use serde::{Deserialize, Serialize};

use crate::{Arrangement, Changes, Inputs, Inquirer, Intake, Outlook, Pace, Rebuild, RecapSource};

/// One launch of a job. With [`Placement::Hosts`], every host must give the same, but for `machine` and paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// What each rank runs: the program, then its arguments.
    pub command: Vec<OsString>,
    /// P.
    pub processes: u32,
    /// Names the job. A folder that holds another is refused.
    pub identity: [u8; 32],
    /// What else the caller gives the ranks that they must all have alike. It may differ between launches.
    pub settings: Vec<u8>,
    /// The files that the job's commits come from. A folder whose commits come from others is refused. With them,
    /// rank 0 gets this process's standard input. `None` if `identity` says all.
    pub inputs: Option<Arc<Inputs>>,
    /// Carry on all the same.
    pub accept_changes: bool,
    /// Bytes that every rank gets as a memory file.
    pub payload: Vec<u8>,
    /// Where commits go. `None` makes a new folder, which is removed on success. Several hosts need one.
    #[serde(with = "crate::any_path")]
    pub dir: Option<PathBuf>,
    /// Stands for the whole command. With no `dir`, a launch goes on in the folder in which an equal one was stopped.
    pub invocation: Option<[u8; 32]>,
    /// Failing that, it is refused if a stopped job has left a [`Barrier`](crate::Barrier) with this key.
    pub barred_by: Option<[u8; 32]>,
    /// Each rank's budget. `None` shares out the host's [`Room`](crate::Room).
    pub memory_bytes: Option<u64>,
    /// The user's `--memory`, from which the caller may have lowered that.
    pub given_bytes: Option<u64>,
    /// What the caller has worked out about memory. With it, no rank's budget is more than its share of the host.
    pub reckoning: Option<Reckoning>,
    /// If the disk is known to be too small for the cuts of a whole build: how many thousandths of it the job can spare for them.
    pub spare_disk_permille: Option<u64>,
    /// How long a rank or a machine may be unreachable before the attempt fails.
    pub timeout: Duration,
    /// How often to resume before giving up.
    pub max_restarts: u32,
    /// How long to wait for hosts to join, if the job outgrows the memory of those that it has.
    pub wait_for_hosts: Option<Duration>,
    /// When to commit.
    pub pace: Pace,
    /// Which machines run the ranks.
    pub placement: Placement,
    /// Their racks and spares.
    pub arrangement: Arrangement,
    /// What has become of the list of hosts. [`settle_hosts`](crate::settle_hosts) sets this and the next.
    pub changes: Arc<Changes>,
    /// A scheduler has chosen the hosts, so no others may be had.
    pub is_allotted: bool,
    /// Other hosts' launchers write to the same log, as under `mpirun`.
    pub shares_log: bool,
    /// This host has just been given its place.
    pub is_joiner: bool,
    /// `dir` is one folder that all machines see and that outlives them, so no second copies are made.
    pub shared_storage: bool,
    /// Use `dir` though its group can write it. That then holds for all launches of this process.
    pub trusts_group: bool,
    /// Use TCP even between the ranks of one machine.
    pub tcp_only: bool,
    /// The network interfaces for routers and copies. With none, those go by the hosts' names.
    pub interfaces: Vec<String>,
    /// The physical cores for each rank, if the solver has threads of its own.
    pub cores_per_rank: Option<NonZero<u16>>,
    /// Keep each rank on cores of its own.
    pub bind: bool,
    /// If part of the newest commit is lost for good, go back to what is whole, or to the start.
    pub accept_loss: bool,
    /// Let a bare majority of folders resume without the rest, though they are copies or have just been opened.
    pub take_over: bool,
    /// What a refusal has printed for those two. Without it, they count only beside most of the job's votes.
    pub token: Option<String>,
    /// Carry on from a folder that was committed at another P, or on fewer machines.
    pub resize: bool,
    /// Whether the job makes its state again if both copies of a rank are lost.
    pub rebuild: Rebuild,
    /// With this, the job answers [clients](crate::ask) until it is signalled.
    pub entrance: Option<Entrance>,
    /// A digest of this host's requests, if they come from a file. A host with the first one's may stand in for that.
    pub points_file: Option<u64>,
    /// Kept up to date by whoever makes the requests.
    #[serde(skip)]
    pub recap: RecapSource,
    /// Set by them once they have read their input to its end.
    #[serde(skip)]
    pub intake: Arc<OnceLock<Intake>>,
    /// Kept up to date by whoever shows the job's progress.
    #[serde(skip)]
    pub outlook: SharedOutlook,
    /// If there is one, it is filled in once this launch's agents listen. They then do so even on one machine.
    #[serde(skip)]
    pub inquirer: Option<Arc<OnceLock<Inquirer>>>,
    /// Where the machine of rank 0 writes a timeline of the exchanges, once the job has finished.
    #[serde(with = "crate::any_path")]
    pub trace: Option<PathBuf>,
}

impl Launch {
    /// The default of [`Launch::timeout`].
    pub const TIMEOUT: Duration = Duration::from_secs(30);

    /// A launch on this machine, with default settings.
    pub fn new(command: Vec<OsString>, processes: u32, identity: [u8; 32]) -> Self {
        Self {
            command,
            processes,
            identity,
            inputs: None,
            accept_changes: false,
            payload: Vec::new(),
            dir: None,
            settings: Vec::new(),
            invocation: None,
            barred_by: None,
            memory_bytes: None,
            given_bytes: None,
            reckoning: None,
            spare_disk_permille: None,
            timeout: Self::TIMEOUT,
            max_restarts: 10,
            wait_for_hosts: None,
            pace: Pace::Timed,
            placement: Placement::OneMachine,
            arrangement: Arrangement::default(),
            changes: Arc::default(),
            is_allotted: false,
            shares_log: false,
            is_joiner: false,
            shared_storage: false,
            trusts_group: false,
            tcp_only: false,
            interfaces: Vec::new(),
            cores_per_rank: None,
            bind: false,
            accept_loss: false,
            take_over: false,
            token: None,
            resize: false,
            rebuild: Rebuild::Never,
            entrance: None,
            points_file: None,
            recap: RecapSource::default(),
            intake: Arc::default(),
            outlook: SharedOutlook::default(),
            inquirer: None,
            trace: None,
        }
    }

    /// Whether it commits, and names no folder for that.
    pub fn needs_default_folder(&self) -> bool {
        self.dir.is_none() && self.pace != Pace::Never
    }
}

/// Passes a launcher's outlook on to those who watch the job.
#[derive(Clone, Debug, Default)]
pub struct SharedOutlook(Arc<Mutex<Option<Outlook>>>);

impl SharedOutlook {
    /// `None` while nothing is known.
    pub fn set(&self, outlook: Option<Outlook>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = outlook;
    }

    pub(crate) fn get(&self) -> Option<Outlook> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Where a job's clients call. Unless it is placed on [`Hosts`], which have their own, that is on loopback.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entrance {
    /// The port on which every agent listens.
    pub port: u16,
    /// What every client must prove that it knows.
    pub secret: Secret,
}

/// One host's part in the verdict on a job's memory and disk, which takes the room of all hosts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reckoning {
    /// What this host's ranks may take together.
    pub room_bytes: u64,
    /// What a rank needs, at least.
    pub need_bytes: u64,
    /// Whether this host's state folder is held in memory.
    pub holds_folder: bool,
    /// How many ranks this host's own disk can hold, with second copies.
    pub most_ranks_kept: Option<u64>,
}

/// Which machines run the ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Placement {
    /// This one alone. The agent runs inside the caller's process.
    OneMachine,
    /// This machine acts as several, each with an agent process, a loopback address and a folder `machine-K`.
    Machines {
        /// How many.
        count: u16,
        /// A program and its arguments, which call [`serve_child`](crate::serve_child).
        agent_command: Vec<OsString>,
    },
    /// This is one of several hosts, which all get the same launch. The agent runs inside the caller's process.
    Hosts(Hosts),
}

/// A cluster, as one of its hosts sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hosts {
    /// Each machine's name or address, and then those of the candidates in [`Launch::changes`].
    pub names: Vec<String>,
    /// Which of them this is.
    pub machine: u16,
    /// The port on which every agent listens.
    pub port: u16,
    /// Where this host listens, if its name and that port lead there only through a gateway.
    pub listen: Option<SocketAddr>,
    /// What every link must prove that it knows.
    pub secret: Secret,
    /// A number for this host's rack, if the hosts each know only their own.
    pub rack: Option<u16>,
}

//! What wakes the agent's loop, besides its sockets and its clock.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use hashferry_protocol::{Application, Decision, Entry, Surveyed};
use hashferry_store::{Done, Epoch, Inventory, Job, Standing};

use crate::Error;
use crate::identity::Check;
use crate::launcher_messages::FromLauncher;
use crate::net::CopyNews;
use crate::ranks::News;

/// What the agent's other threads tell its loop.
pub enum Input {
    Launcher(FromLauncher),
    /// A host asks for a place, and waits for the answer.
    Application(Application, Sender<Decision>),
    /// From the disk thread of one life of the agent.
    Disk {
        life: u64,
        result: io::Result<(Epoch, Done, Standing)>,
    },
    Rank {
        crew: u64,
        local_rank: usize,
        news: News,
    },
    /// The disk thread has found that the job must not go on.
    Refused(Error),
    /// The same for the check of an attempt's files.
    FilesRefused(Epoch, Error),
    /// It gives this job back, until the ranks' code has passed this check.
    Preview(Epoch, Job, Arc<Check>),
    /// It has read this machine's part of the commit's list of files.
    Listed(Epoch, Vec<Entry>),
    /// It has listed the inputs of this machine, which has no ranks.
    ListedWithoutRanks(Epoch, Vec<Entry>),
    /// It has found that the disk takes so many bytes a second.
    WriteSpeed(u64),
    /// It has taken this look at an attempt's files.
    LookedAtFiles(Epoch, u64),
    LookedForMark {
        life: u64,
        found: Option<hashferry_protocol::Witness>,
    },
    /// It has surveyed the folder for an attempt of other machines.
    Lent(Epoch, Surveyed, Arc<Inventory>),
    Checked(Epoch, io::Result<()>),
    /// A pass over the stock has ended, with what it has brought.
    Passed {
        life: u64,
        number: u64,
        result: io::Result<hashferry_protocol::Brought>,
    },
    CutsAreReady(Epoch),
    Fetched(Epoch, u16),
    Rebuilt(Epoch, bool),
    /// The parity of this order has been made, with the bytes that were sent and the time that it took.
    Exchanged(Epoch, u64, io::Result<(u64, Duration)>),
    CopyFailed(Epoch, u16, io::Error),
}

impl From<CopyNews> for Input {
    fn from(news: CopyNews) -> Self {
        match news {
            CopyNews::CutsAreReady(epoch) => Self::CutsAreReady(epoch),
            CopyNews::Fetched(epoch, from) => Self::Fetched(epoch, from),
            CopyNews::Rebuilt(epoch, is_whole) => Self::Rebuilt(epoch, is_whole),
            CopyNews::Failed(epoch, machine, error) => Self::CopyFailed(epoch, machine, error),
        }
    }
}

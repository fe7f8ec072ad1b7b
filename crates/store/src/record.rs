//! The names of attempts and commits, and the record that says which commit counts.

use serde::{Deserialize, Serialize};

/// Names an attempt. The random id tells apart two leaders that chose the same counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub counter: u64,
    pub id: u64,
}

/// A cut of all ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Commit {
    /// The attempt that made it.
    pub epoch: Epoch,
    pub safe_point: u64,
    pub round: u64,
    pub processes: u32,
}

/// Says which commit a job carries on from. Records are ordered by epoch, then by commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    /// The attempt that made the commit, or adopted it from an earlier one.
    pub epoch: Epoch,
    /// `None` stands for the job's start.
    pub commit: Option<Commit>,
    /// The size of the cluster, of which a majority was needed.
    pub machines: u16,
    pub fingerprint: [u8; 32],
}

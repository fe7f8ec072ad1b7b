//! Which run of a job a folder belongs to, and on what terms it votes there.

use serde::{Deserialize, Serialize};

use super::lineage::Lineage;
use super::recap::Recap;
use super::record::{Commit, Epoch, Record};
use super::stake::Stake;

/// The ledger's last six frames. Earlier releases wrote none, which reads as the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tenure {
    /// The attempt that founded the run, or first gave it a name. Its random id tells runs of one job apart.
    pub run: Option<Epoch>,
    /// The counter of the last attempt that changed which folders vote. One that has missed it may have been replaced.
    pub fence: u64,
    /// How many members that attempt had, if this folder knows itself to be one of them. Otherwise 0.
    pub fence_members: u16,
    /// The last fence that all members of its attempt are known to have stored. Others may have overlooked a later one.
    pub whole_fence: u64,
    /// The length of the longer list that the folder was added to, until it has seen a commit there. Otherwise 0.
    pub added_to: u16,
    /// The last attempt that went on from copies of the run's folders, and left their originals behind.
    pub branch: Option<Epoch>,
    /// The last branch before that one which had a commit.
    pub parent_branch: Option<Epoch>,
    /// The counter of the last attempt that gave up all earlier commits to build again, or 0.
    pub rebuilt: u64,
    /// As of the record.
    pub stake: Stake,
    /// The work of a resize that the record's attempt went on from.
    pub provisional: Option<Commit>,
}

impl Tenure {
    /// How far the history of a folder with this record has come, if it has any: the counter of the attempt that made its
    /// commit, and that commit. A folder that builds again has none, yet holds all that is left of the earlier ones.
    pub fn history(&self, record: Option<Record>) -> Option<(u64, Option<Commit>)> {
        match record?.commit {
            Some(commit) => Some((commit.epoch.counter, Some(commit))),
            None => (self.rebuilt > 0).then_some((self.rebuilt, None)),
        }
    }

    /// Whether every member of `attempt` is known to have adopted its record.
    pub fn has_history_since(&self, record: Option<Record>, attempt: Epoch) -> bool {
        self.history(record) > Some((attempt.counter, None))
    }
}

/// What an attempt starts from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub record: Record,
    pub lineage: Lineage,
    pub run: Epoch,
    pub branch: Option<Epoch>,
    pub parent_branch: Option<Epoch>,
    pub rebuilt: u64,
    pub stake: Stake,
    pub provisional: Option<Commit>,
    /// Present if the job has built again, and has no commit since.
    pub recap: Option<Recap>,
    /// The highest fence that its members knew.
    pub fence: u64,
    pub whole_fence: u64,
    /// It changes which folders vote, so its own counter becomes the fence, once every member has adopted it.
    pub moves_fence: bool,
    pub members: u16,
    /// The members whose folders give no vote, in order. They get one when every member has stored the fence.
    pub newcomers: Vec<u16>,
}

/// What one folder's ledger says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    /// The number in the folder's name, unless that is its reader's own. So machines that agree have equal seats.
    pub inherited: Option<u16>,
    /// The highest epoch counter promised.
    pub promised: u64,
    pub record: Option<Record>,
    /// The record's.
    pub lineage: Lineage,
    /// The newest commit that it knows to have been reported.
    pub reported: Option<Commit>,
    pub tenure: Tenure,
    pub has_caught_up: bool,
    pub is_copy: bool,
    /// Why a part of the ledger could not be read, which may hold a newer record. The folder then has no vote.
    pub unread: Option<String>,
    /// The agent that reads it has itself adopted a record there, so it cannot have gone back unseen.
    pub is_warm: bool,
}

impl Seat {
    pub fn commit(&self) -> Option<Commit> {
        self.record?.commit
    }

    /// Whether it holds anything that must not be lost.
    pub fn has_history(&self) -> bool {
        self.tenure.history(self.record).is_some()
    }

    /// Its `line`, carried on to a commit. One that builds again keeps the line of the commit that it has given up.
    pub fn line_to(&self, line: Lineage, commit: Option<Commit>) -> Lineage {
        if self.has_history() && self.commit().or(commit).is_none() { line } else { line.then(commit) }
    }

    /// Its run, once that has history under its name. Until then a later attempt may choose another.
    pub fn settled_run(&self) -> Option<Epoch> {
        self.tenure.run.filter(|run| self.tenure.has_history_since(self.record, *run))
    }

    /// The last of its branches that has history.
    pub fn settled_branch(&self) -> Option<Epoch> {
        let is_settled = |branch: &Epoch| self.tenure.has_history_since(self.record, *branch);
        self.tenure.branch.filter(is_settled).or(self.tenure.parent_branch)
    }
}

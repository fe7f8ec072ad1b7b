//! The line of history that leads to a record, by which a returning machine's commit is known to lie off it.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::disk::Folder;
use super::record::Commit;
use crate::bounds::MAX_LINEAGE;

/// Holds the whole line, once that is too long for the ledger.
pub const LINEAGE: &str = "lineage";

/// The commits that attempts have resumed from, oldest first, as far back as they are known. `None` stands for the
/// job's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Arc<Vec<Option<Commit>>>);

impl Lineage {
    /// This line, carried on to `commit`.
    pub fn then(&self, commit: Option<Commit>) -> Self {
        let earlier = self.0.iter().copied().filter(|earlier| *earlier < commit);
        Self(Arc::new(earlier.chain([commit]).collect()))
    }

    /// As much of its end as a ledger holds.
    pub(crate) fn recent(&self) -> Self {
        Self(Arc::new(self.0[self.excess()..].to_vec()))
    }

    /// How many of its commits a ledger has no room for.
    pub fn excess(&self) -> usize {
        self.0.len().saturating_sub(MAX_LINEAGE)
    }

    /// This line, with what `other` knows to have come before its first commit. An attempt has only one past.
    pub fn with_past(&self, other: &Self) -> Self {
        let attempt = |commit: &Option<Commit>| commit.map(|commit| commit.epoch);
        match other.0.iter().position(|commit| Some(attempt(commit)) == self.0.first().map(attempt)) {
            Some(shared @ 1..) => Self(Arc::new([&other.0[..shared], &self.0[..]].concat())),
            _ => self.clone(),
        }
    }

    /// Without the file, a folder is still judged by its ledger, and gets the whole line from the others.
    pub(crate) fn read(folder: &Folder) -> Self {
        folder.read_frame(LINEAGE).ok().flatten().unwrap_or_default()
    }

    pub(crate) fn write(&self, folder: &Folder) -> io::Result<()> {
        folder.write_frame(LINEAGE, self)
    }

    /// Whether the line goes back far enough to say anything of a commit.
    pub fn reaches(&self, commit: Commit) -> bool {
        self.0.first().is_some_and(|first| first.is_none_or(|first| first.epoch.counter <= commit.epoch.counter))
    }

    /// Whether it goes back to the job's start, and has no commit of another P.
    pub fn is_all_at(&self, processes: u32) -> bool {
        self.0.first() == Some(&None) && self.0.iter().flatten().all(|commit| commit.processes == processes)
    }

    /// Whether it has a commit of any attempt before this one.
    pub fn has_commit_before(&self, counter: u64) -> bool {
        self.0.iter().flatten().next().is_some_and(|first| first.epoch.counter < counter)
    }

    /// Whether the line is known to have left out a commit.
    pub fn bypasses(&self, commit: Commit) -> bool {
        let covers = |later: &Commit| later.epoch == commit.epoch && later.safe_point >= commit.safe_point;
        self.reaches(commit) && !self.0.iter().rev().flatten().any(covers)
    }
}

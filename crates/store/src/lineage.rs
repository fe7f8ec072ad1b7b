//! The line of history that leads to a record, by which a returning machine's commit is known to lie off it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::record::Commit;
use crate::bounds::MAX_LINEAGE;

/// The commits that attempts have resumed from, oldest first, as far back as there is room. `None` stands for the
/// job's start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(Arc<Vec<Option<Commit>>>);

impl Lineage {
    /// This line, carried on to `commit`.
    pub fn then(&self, commit: Option<Commit>) -> Self {
        let earlier = self.0.iter().copied().filter(|earlier| *earlier < commit);
        let mut line: Vec<_> = earlier.chain([commit]).collect();
        Self(Arc::new(line.split_off(line.len().saturating_sub(MAX_LINEAGE))))
    }

    /// Whether the line goes back far enough to say anything of a commit.
    pub fn reaches(&self, commit: Commit) -> bool {
        self.0.first().is_some_and(|first| first.is_none_or(|first| first.epoch.counter <= commit.epoch.counter))
    }

    /// Whether the line is known to have left out a commit.
    pub fn bypasses(&self, commit: Commit) -> bool {
        let covers = |later: &Commit| later.epoch == commit.epoch && later.safe_point >= commit.safe_point;
        self.reaches(commit) && !self.0.iter().rev().flatten().any(covers)
    }
}

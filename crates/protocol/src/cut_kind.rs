//! How a cut is kept, and so what it outlasts.

use hashferry_control::Level;
use hashferry_store::Point;

use crate::message::Commits;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CutKind {
    /// It has two copies, and a record names it.
    Commit,
    /// A resize's, which has two copies and leaves the record of the old P in place.
    Provisional,
    /// It has one copy, and parity in the sets of this attempt.
    CoveredSave,
    /// It has one copy.
    LocalSave,
}

impl CutKind {
    pub fn has_record(self) -> bool {
        self == Self::Commit
    }

    pub fn has_two_copies(self) -> bool {
        match self {
            Self::Commit | Self::Provisional => true,
            Self::CoveredSave | Self::LocalSave => false,
        }
    }

    pub fn outlasts_a_host(self) -> bool {
        self != Self::LocalSave
    }
}

impl Commits {
    pub fn kind_of(&self, Point { level, safe_point, .. }: Point) -> CutKind {
        match level {
            Level::Commit if safe_point <= self.provisional_until => CutKind::Provisional,
            Level::Commit => CutKind::Commit,
            Level::LocalSave if self.parity.covers(safe_point) => CutKind::CoveredSave,
            Level::LocalSave => CutKind::LocalSave,
        }
    }
}

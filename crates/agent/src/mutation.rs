//! Deliberate bugs, which show that the simulation can fail. Only test builds can switch one on.

/// A safeguard to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Vote for a cut without syncing its data.
    SkipSync,
    /// Have the disk ignore the syncs of the files of this name. With none, those of folders.
    #[cfg(test)]
    IgnoreSyncs(Option<&'static str>),
    /// Vote for a cut before its second copies have arrived.
    VoteEarly,
    /// Take promises, records and cuts from any epoch.
    SkipEpochCheck,
    /// Count a machine with an empty disk toward a majority.
    TrustBlank,
    /// Count a folder that was put back from a backup toward a majority.
    TrustCopy,
    /// Take it that no folder has gone back between launches.
    TrustCold,
    /// Count a folder that another has replaced.
    SkipFence,
    /// Compare the records of different runs.
    TrustStranger,
    /// Leave their votes to the folders that a launch on fewer machines inherits.
    SpareOrphans,
    /// Keep second copies on the next machine, as releases up to `30f970d` did.
    PairNeighbours,
    /// Make no cut only because it costs next to nothing.
    SkipTrifles,
    /// Take it that the file system keeps no times of birth.
    HideBirths,
    /// Take it that it has no lasting handles either.
    HideHandles,
}

#[cfg(test)]
thread_local! {
    pub static ACTIVE: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

impl Mutation {
    #[cfg(test)]
    pub fn is_active(self) -> bool {
        ACTIVE.get() == Some(self)
    }

    #[cfg(not(test))]
    pub const fn is_active(self) -> bool {
        false
    }
}

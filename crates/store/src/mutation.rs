//! Deliberate bugs, which show that the tests can fail. Only tests and the feature `simulation` can switch one on.

/// A safeguard to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Vote for a cut without syncing its data.
    SkipSync,
    /// Vote for a cut before its second copies have arrived.
    VoteEarly,
    /// Take promises, records and cuts from any epoch.
    SkipEpochCheck,
    /// Leave their votes to the folders that a launch on fewer machines inherits.
    SpareOrphans,
    /// Take a block of the stock for any other of the same length.
    TrustStock,
    /// Give up a rank of a save as soon as another machine is to run it.
    DropMovedSave,
    /// Leave out of the index the old ranks' save that a resize goes on from.
    DropInheritedSave,
    /// Keep the parity of the first row that has changed.
    KeepStaleParity,
    /// The same, and take what is rebuilt from it unchecked.
    TrustParity,
    /// Give up a cover before the other machines have stored the next.
    DropCoverEarly,
    /// Make holes in a file while a thread reads or fills it.
    FreeBusyFiles,
    /// Make holes of all that the newest save does without.
    FreeOlderStates,
    /// Take it that the file system keeps no times of birth.
    HideBirths,
    /// Take it that it has no lasting handles either.
    HideHandles,
}

#[cfg(any(test, feature = "simulation"))]
thread_local! {
    pub static ACTIVE: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

impl Mutation {
    #[cfg(any(test, feature = "simulation"))]
    pub fn is_active(self) -> bool {
        ACTIVE.get() == Some(self)
    }

    #[cfg(not(any(test, feature = "simulation")))]
    pub const fn is_active(self) -> bool {
        false
    }
}

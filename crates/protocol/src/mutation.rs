//! Deliberate bugs, which show that the simulation can fail. Only test builds can switch one on.

#[cfg(test)]
pub use hashferry_store::simulation::Mutation as StoreMutation;

/// A safeguard to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Have the disk ignore the syncs of the files of this name. With none, those of folders.
    #[cfg(test)]
    IgnoreSyncs(Option<&'static str>),
    /// Count a machine with an empty disk toward a majority.
    TrustBlank,
    /// Count a folder that was put back from a backup toward a majority.
    TrustCopy,
    /// Take it that no folder has gone back between launches.
    TrustCold,
    /// Let half of the folders go on beside empty ones unasked.
    TrustHalf,
    /// Wait for a silent member as if the machines on probation had no votes.
    OverlookProbationers,
    /// Put a silent link down to either end, even if one is known to be slow.
    BlameFarEnd,
    /// Count a folder that another has replaced.
    SkipFence,
    /// End the job for a disk's error, whatever a later look has found.
    TrustOldDiskError,
    /// Have each machine's first fault use up a restart too.
    CountEveryFault,
    /// Compare the records of different runs.
    TrustStranger,
    /// Keep second copies on the next machine, as releases up to `30f970d` did.
    PairNeighbours,
    /// Take in a machine that returns before it has caught up.
    ReturnEarly,
    /// Start on a longer list though some rank has only one copy.
    CopyOnlyCopiesLate,
    /// Resume before the copies that were taken on trust have been read.
    ResumeUnchecked,
    /// Go on without a save whose holders are only away.
    GiveUpSaves,
    /// Let a drained machine go while the only parity is that of its own set.
    LetGoUncovered,
    /// Make no cut only because it costs next to nothing.
    SkipTrifles,
    /// Clear a machine's account whenever its cut heals.
    ForgetHealedCuts,
    /// Keep all of each machine's report apart.
    ShareNothing,
    /// Take a request that is sent again for a new one.
    TakeRepeats,
    /// Do not send replies again on a client's new link.
    DeliverOnce,
    /// Have a client heed the hosts of any run.
    FollowAnyRun,
    /// Take copies of a run's folders for the run itself.
    FollowCopies,
    /// Grant every client its own allowance, whatever the others hold.
    KeepNoAccount,
    /// Leave a client its room at the desk however long it stalls.
    WaitForStalled,
    /// Forget between attempts whose turn it is.
    ForgetTurn,
    /// Serve a new client though the attempt may have been replaced.
    ServeUnheard,
    /// Let a host stand in for the reader, though its file differs.
    ReadAnyFile,
    /// Give a silent host's place away, whatever the rest know and hold.
    ReplaceAnyHost,
    /// Heed the agents of another list of hosts.
    HeedAnyList,
    /// Leave an idle job's record on the shorter list.
    SkipCommitOfList,
    /// Build a job with a gradient again from its job file alone.
    ForgetBuild,
    /// Take the hosts that a shorter list leaves out for lost.
    LoseUnlisted,
    /// Take the user's word for any folders, and for any commit.
    SkipToken,
    /// Let a lone host with an empty folder start a job that others could have joined.
    FoundUnasked,
    /// Take in a machine that has not shown that it sees the shared storage.
    TrustAnyStorage,
    /// Resize from the commit, whatever an earlier resize has saved beside it.
    DropEarlierResize,
    /// Take the most edited list of hosts, though the job has left it behind.
    HeedStaleList,
    /// One of the store's.
    #[cfg(test)]
    Store(StoreMutation),
}

#[cfg(test)]
thread_local! {
    static ACTIVE: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

/// Switches this thread's one bug on, or off.
#[cfg(test)]
pub fn plant(mutation: Option<Mutation>) {
    ACTIVE.set(mutation);
    hashferry_store::simulation::ACTIVE.set(match mutation {
        Some(Mutation::Store(mutation)) => Some(mutation),
        _ => None,
    });
}

#[cfg(test)]
pub fn planted() -> Option<Mutation> {
    ACTIVE.get()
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

//! What an attempt has left in the job's own files.
//!
//! While a rank lives, it may write through any descriptor or map, unseen. Once all have ended, a file can change only
//! by a new open of the job's, which is logged, or by somebody else.

use std::path::Path;

use super::changes::Doer;
use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::notes::{Fact, Left, Mark, mark};
use crate::identity::opens::{HASHED_BYTES, Seen, is_code};
use crate::identity::{Digest, Name};

/// A stop or a restart waits for this work. Past this limit, files go by their sizes and times.
const MOST_HASHED_BYTES: u64 = 64 << 20;

/// Among a host's writes, this mark is gone only if its last attempt has ended with all of them recorded.
pub const RUNNING: Mark = Mark::MAX / 3;

impl State {
    /// The job has put something at this path.
    pub(super) fn expect_anything(&mut self, path: &Path) {
        self.removed.remove(&mark(path));
        if self.left(path).is_some() {
            self.note_left(mark(path), Left::Unknown);
        }
    }

    fn left(&self, path: &Path) -> Option<&Left> {
        self.writes.get(&mark(path)).map(|write| &write.left).filter(|left| !matches!(left, Left::Unknown))
    }
}

impl Check {
    /// A rank has ended, with all that it has started. After the host's last, this notes what they have left.
    pub fn note_end(&self) {
        let state = &mut *self.state();
        state.ended_ranks += 1;
        if state.ended_ranks < self.ranks.len() || !self.commits {
            return;
        }
        let _ = self.catch_up(state);
        state.removed.extend(state.has_started.then_some(RUNNING));
        std::mem::take(&mut state.removed).into_iter().for_each(|mark| state.note_left(mark, Left::Gone));
        let mut budget_bytes = MOST_HASHED_BYTES;
        for path in std::mem::take(&mut state.left_paths).into_iter().filter(|path| !self.inputs.is_output(path)) {
            let (Some(write), Ok(Some(stamp))) = (state.writes.get_mut(&mark(&path)), self.stamp_of(&path)) else {
                continue;
            };
            let is_hashed = stamp.bytes <= HASHED_BYTES.min(budget_bytes);
            budget_bytes -= if is_hashed { stamp.bytes } else { 0 };
            let digest = is_hashed.then(|| self.own_digest(&path, Some(stamp)).ok().flatten()).flatten();
            write.left = Left::File(Box::new((stamp, digest)));
            state.unsaved_writes.insert(mark(&path));
        }
        self.keep_writes(state);
    }

    /// False only if it is known what each host that wrote it has left, and it is none of that.
    pub(super) fn is_as_left(&self, state: &State, path: &Path, seen: &Seen) -> bool {
        self.may_be_as_left(state, path, seen.digest, |old| seen.stamp.may_be_copy_of(old))
    }

    /// `has_times` decides for a file that was left with no digest.
    fn may_be_as_left(
        &self,
        state: &State,
        path: &Path,
        digest: Option<Digest>,
        has_times: impl Fn(&hashferry_control::Stamp) -> bool,
    ) -> bool {
        let own = state.writes.get(&mark(path)).map(|write| match &write.left {
            _ if state.made.contains_key(&mark(path)) => true,
            Left::Unknown => true,
            Left::File(left) => left.1.map_or_else(|| has_times(&left.0), |old| Some(old) == digest),
            Left::Gone => false,
        });
        let others = self.other_writers(state, mark(path));
        let others =
            others.map(|writer| self.committed().get(&Name::Left(writer)).is_none_or(|old| Some(*old) == digest));
        let mut verdicts = own.into_iter().chain(others).peekable();
        // A preview has not heard what other hosts have written since the commit.
        verdicts.peek().is_none() || verdicts.any(|is_same| is_same) || (self.is_preview && self.config.machines() > 1)
    }

    /// A rank reads a file of the job's own.
    pub(super) fn check_left(&self, state: &mut State, rank: &Rank, path: &Path, seen: &Seen) -> Result<(), Error> {
        // No log is read of a start that has failed, and word of another host's write may be on its way.
        let may_be_unlogged = (rank.is_starting() || self.config.machines() > 1) && self.is_fresh(seen.stamp);
        let is_sound = !state.spoiled.contains(path) && (may_be_unlogged || self.is_as_left(state, path, seen));
        if !is_sound && !self.may_differ(state, path) {
            return Err(self.refuse().own_file(path));
        }
        if !is_sound {
            state.expect_anything(path);
        }
        // Another host may have left it otherwise than this one.
        state.left_paths.extend(state.writes.contains_key(&mark(path)).then(|| path.into()));
        Ok(())
    }

    /// Whether the job has only made it empty, as Fortran does with a deck that is missing, and the user has filled it.
    pub(super) fn is_filled_by_user(&self, state: &State, path: &Path, seen: &Seen) -> bool {
        let was_empty = matches!(state.left(path), Some(Left::File(left)) if left.0.bytes == 0);
        was_empty && self.may_differ(state, path) && !self.is_fresh(seen.stamp) && !self.is_as_left(state, path, seen)
    }

    /// The job opens a file of its own to add to it, so an edit stays there. That matters only if the job reads it.
    pub(super) fn note_addition(
        &self,
        state: &mut State,
        doer: Doer,
        path: &Path,
        bytes: u64,
        digest: Option<Digest>,
    ) -> Result<(), Error> {
        let is_held = matches!(state.fact(path), Some(Fact::Held { .. }));
        let held = digest.filter(|_| is_code(path)).map_or(Ok(()), |digest| self.check_held(state, path, digest, None));
        // Each attempt's first log may be one that is never read, and other hosts may have added to it already.
        let is_sure = state.has_started && self.config.machines() == 1 && !self.may_differ(state, path);
        let is_edited = is_sure && !self.may_be_as_left(state, path, digest, |old| old.bytes == bytes);
        let was_spoiled = state.spoiled.contains(path);
        if held.is_err() || (is_edited && is_held) {
            return Err(self.refuse().own_file(path));
        }
        self.note_write(state, doer, path);
        state.spoiled.extend((is_edited || was_spoiled).then(|| path.into()));
        Ok(())
    }

    fn may_differ(&self, state: &State, path: &Path) -> bool {
        state.accepted.is_some() || !self.is_resuming() || self.inputs.is_output(path)
    }
}

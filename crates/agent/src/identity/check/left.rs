//! What an attempt has left in the job's own files.
//!
//! While a rank lives, it may write through any descriptor or map, unseen. Once all have ended, a file can change only
//! by a new open of the job's, which is logged, or by somebody else.

use std::path::Path;

use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::notes::{Left, Mark, mark};
use crate::identity::opens::{HASHED_BYTES, Seen};

/// A stop or a restart waits for this work. Past the second limit, files go by their sizes and times.
const MOST_FILES: usize = 1 << 12;
const MOST_HASHED_BYTES: u64 = 64 << 20;

/// Says that this machine has written the file with that mark.
pub fn mark_of_writer(mark: Mark, machine: u16) -> Mark {
    mark ^ (u64::from(machine) + 1)
}

impl State {
    pub(super) fn look_at_the_end(&mut self, path: &Path) {
        if self.left_paths.len() < MOST_FILES {
            self.left_paths.insert(path.into());
        }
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
        let mut budget_bytes = MOST_HASHED_BYTES;
        for path in std::mem::take(&mut state.left_paths).into_iter().filter(|path| !self.inputs.is_output(path)) {
            let (Some(write), Ok(Some(stamp))) = (state.writes.get_mut(&mark(&path)), self.stamp_of(&path)) else {
                continue;
            };
            let is_hashed = stamp.bytes <= HASHED_BYTES.min(budget_bytes);
            budget_bytes -= if is_hashed { stamp.bytes } else { 0 };
            let digest = is_hashed.then(|| self.own_digest(&path, Some(stamp)).ok().flatten()).flatten();
            write.left = Some(Left { stamp, digest });
            state.has_new_writes = true;
        }
        self.keep_writes(state);
    }

    /// A rank reads a file of the job's own.
    pub(super) fn check_left(&self, state: &mut State, rank: &Rank, path: &Path, seen: &Seen) -> Result<(), Error> {
        let Some(left) = state.writes.get(&mark(path)).and_then(|write| write.left) else { return Ok(()) };
        let is_same = match left.digest {
            Some(_) => left.digest == seen.digest,
            None => seen.stamp.may_be_copy_of(&left.stamp),
        };
        // No log is read of a start that has failed, and word of another host's write may be on its way.
        let may_be_unlogged = (rank.is_starting() || self.config.machines() > 1) && self.is_fresh(seen.stamp);
        if is_same || may_be_unlogged || self.inputs.is_output(path) {
            Ok(())
        } else if state.accepted.is_some() || !self.is_resuming() || self.has_other_writer(state, mark(path)) {
            state.look_at_the_end(path);
            Ok(())
        } else {
            Err(self.refuse().own_file(path))
        }
    }

    fn has_other_writer(&self, state: &State, mark: Mark) -> bool {
        // An earlier launch had no more machines than ranks, but for its spares.
        let machines = self.config.hosts.len().max(state.committed_processes as usize);
        let mut others = (0..=u16::MAX).take(machines).filter(|machine| *machine != self.config.machine);
        // A preview has not heard what they have written since the commit.
        (self.is_preview && self.config.machines() > 1)
            || others.any(|machine| self.is_marked(state, mark_of_writer(mark, machine)))
    }
}

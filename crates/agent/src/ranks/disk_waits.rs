//! Finds a rank that a disk holds up in a call of its own, as when it writes the operator or a solver's output.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::Wait;
use hashferry_store::Folder;

use super::crew::Crew;
use crate::system::{FileCall, file_call};

/// Each look tries so many ranks, in turn. A disk that hangs seldom holds up only one.
const RANKS_TRIED: usize = 2;

#[derive(Default)]
pub struct DiskWaits {
    next_local_rank: usize,
    /// The local rank that is followed for as long as it stays in one call, and since when.
    followed: Option<(usize, FileCall, Duration)>,
}

impl DiskWaits {
    /// A rank that has been in one call since an earlier look, that call, and for how long.
    pub fn look(&mut self, crew: &Crew, now: Duration) -> Option<(u32, FileCall, Duration)> {
        let shared = &*crew.shared;
        let busy_thread = |local_rank: usize| {
            let (reading, pid) = (shared.board.read(local_rank as u32), shared.pids[local_rank].load(Relaxed));
            (reading.wait == Wait::Busy && pid != 0).then_some((local_rank, pid, reading.thread))
        };
        let call_of = |(local_rank, pid, thread)| Some((local_rank, file_call(pid, thread)?, now));
        if let Some((local_rank, call, since)) = &self.followed
            && busy_thread(*local_rank).and_then(call_of).is_some_and(|(_, current, _)| current == *call)
        {
            return Some((shared.ranks[*local_rank], call.clone(), now - *since));
        }
        let (first, local_ranks) = (self.next_local_rank, shared.ranks.len());
        let mut tried = (first..local_ranks).chain(0..first).filter_map(busy_thread).take(RANKS_TRIED);
        self.followed = tried.find_map(|thread| {
            self.next_local_rank = thread.0 + 1;
            call_of(thread)
        });
        None
    }
}

impl FileCall {
    /// Whether another machine would make it on another disk, as it would not a call on a solver's own file. Only shelves
    /// queue their reads. To resolve the folder's path would touch its disk, so its name has to do.
    pub fn is_on_folder_of(&self, machine: u16) -> bool {
        let name = Folder::path_of(Path::new(""), machine);
        self.is_on_queue || self.path.iter().flat_map(|path| path.ancestors().skip(1)).any(|it| it.ends_with(&name))
    }
}

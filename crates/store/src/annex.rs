//! A stream that the agent adds to a rank's own, which the rank does not see. It is copied and moves as they do.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hashferry_control::{Cut, Edit};

use super::data_file::{Extent, read_all};
use super::disk::Folder;
use super::history::{History, Moment};
use super::live::Store;
use super::record::Commit;
use super::save::number_beside;

/// No stream of the library begins with a zero byte.
pub const ANNEX: &str = "\0annex";

/// Makes a cut append to so many bytes of its rank's annex. The new bytes then come before the rank's.
pub fn extend_annex(cut: &mut Cut, kept_bytes: u64, bytes: &[u8]) {
    cut.edits.insert(0, Edit { stream: ANNEX.into(), keep: 0..kept_bytes, append_bytes: bytes.len() as u64 });
}

/// That of one rank, at the commit that an attempt goes on from.
pub struct Annex {
    pub rank: u32,
    extents: Box<[Extent]>,
}

impl Annex {
    /// Those that a folder's index names, with no survey.
    pub fn all_in(folder: &Folder, commit: Commit) -> Vec<Self> {
        let mut annexes = BTreeMap::new();
        History::toward(folder, commit, |moment| {
            if let Ok(Moment { rank, at, streams }) = moment
                && at == commit
            {
                annexes.insert(rank, Self { rank, extents: streams.get(ANNEX).cloned().unwrap_or_default() });
            }
        });
        annexes.into_values().collect()
    }

    /// The Unix time at which its files were last written.
    pub fn written_at(&self) -> Option<Duration> {
        self.extents.iter().filter_map(|extent| extent.data_file.file.times().ok()).map(|times| times.modified).max()
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        read_all(&self.extents)
    }
}

impl Store {
    /// That commit, and the annexes of the ranks that are kept here. Call between the fetches and the seal.
    pub(super) fn annexes(&self) -> (Option<Commit>, Vec<Annex>) {
        let Some(old) = self.started_from else { return (None, Vec::new()) };
        let (commit, first) = self.save.as_ref().map_or((old, 0), |save| (save.at, number_beside(old, 0)));
        let state = self.state();
        let ranks = state.origin.range(first..first + commit.processes);
        let annexes = ranks.map(|(number, streams)| Annex {
            rank: number - first,
            extents: streams.get(ANNEX).cloned().unwrap_or_default(),
        });
        (Some(commit), annexes.collect())
    }
}

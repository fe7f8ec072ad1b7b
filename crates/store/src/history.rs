//! Replays a folder's index, to find each rank's state at a commit and on the way there.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::data_file::{self, DataFile, DataFileId, Extent, Streams};
use super::disk::{Folder, INDEX};
use super::index::{Entry, IndexReader, Places};
use super::names;
use super::record::Commit;

/// A rank's state at a commit, or at a cut that led to one. Its bytes have not been checked.
pub struct Moment<'a> {
    pub rank: u32,
    pub at: Commit,
    pub streams: &'a Streams,
}

pub struct History<'a, Visit> {
    folder: &'a Folder,
    visit: Visit,
    data_files: DataFiles<'a>,
}

/// Opens each file that an index names, once.
pub struct DataFiles<'a> {
    folder: &'a Folder,
    open: BTreeMap<DataFileId, Arc<DataFile>>,
    /// A file could not be opened. Later cuts may have replaced all that it held.
    lacks_a_file: bool,
}

impl<'a> DataFiles<'a> {
    pub fn new(folder: &'a Folder) -> Self {
        Self { folder, open: BTreeMap::new(), lacks_a_file: false }
    }

    fn extents(&mut self, places: Places, mut note: impl FnMut(io::Error)) -> Vec<Extent> {
        let extent = |(id, block)| {
            let lost = |error| {
                note(error);
                self.lacks_a_file = true;
                DataFile::lost(self.folder, id)
            };
            let open = || Arc::new(DataFile::open(self.folder, id).unwrap_or_else(lost));
            Extent { data_file: self.open.entry(id).or_insert_with(open).clone(), block }
        };
        places.into_iter().map(extent).collect()
    }

    pub fn streams(&mut self, streams: Vec<(String, Places)>, mut note: impl FnMut(io::Error)) -> Streams {
        streams
            .into_iter()
            .map(|(name, places)| (names::shared(&name), self.extents(places, &mut note).into()))
            .collect()
    }
}

impl<'a, Visit: FnMut(io::Result<Moment<'_>>)> History<'a, Visit> {
    /// Shows `visit` each rank's states up to `commit`, oldest first, and every error.
    pub fn toward(folder: &'a Folder, commit: Commit, visit: Visit) {
        let mut history = Self { folder, visit, data_files: DataFiles::new(folder) };
        if let Err(error) = history.replay(commit) {
            (history.visit)(Err(error));
        }
    }

    fn replay(&mut self, commit: Commit) -> io::Result<()> {
        if self.folder.find(INDEX)?.is_none() {
            return Ok(());
        }
        let (mut index, label) = IndexReader::open(self.folder)?;
        // The ranks whose cuts may yet lead to the commit.
        let (mut under_way, mut has_arrived) = (BTreeMap::new(), false);
        while let Some(entry) = index.next()? {
            let (rank, at, streams, is_continued) = match entry {
                Entry::Whole { rank, at, continued, streams } => {
                    let leads_there = continued && label.epoch == commit.epoch;
                    if !leads_there && at.is_none_or(|at| at > commit) {
                        continue;
                    }
                    let streams = self.data_files.streams(streams, |error| (self.visit)(Err(error)));
                    (rank, at, streams, leads_there)
                }
                Entry::Cut { rank, processes, cut, appended } => {
                    let Some(mut streams) = under_way.remove(&rank) else { continue };
                    let appended = self.data_files.extents(appended, |error| (self.visit)(Err(error)));
                    let at = Commit { epoch: label.epoch, safe_point: cut.safe_point, round: cut.round, processes };
                    data_file::apply(&mut streams, cut, appended);
                    (rank, Some(at), streams, true)
                }
                Entry::Covered { .. } | Entry::Parity { .. } => continue,
            };
            if let Some(at) =
                at.filter(|_| !(self.data_files.lacks_a_file && streams.values().flatten().any(Extent::is_lost)))
            {
                (self.visit)(Ok(Moment { rank, at, streams: &streams }));
            }
            has_arrived |= at == Some(commit);
            if is_continued && at < Some(commit) {
                under_way.insert(rank, streams);
            }
        }
        // A torn tail beyond the commit is what any crash may leave.
        match index.unreadable_from() {
            Some(offset) if !under_way.is_empty() || !has_arrived || label.epoch != commit.epoch => {
                Err(index.file.damage(format_args!("it is unreadable from byte {offset}")))
            }
            _ => Ok(()),
        }
    }
}

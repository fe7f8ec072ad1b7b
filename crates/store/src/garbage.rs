//! Which of a folder's files may go. Whatever the store has not made stays, and nothing goes because it was not seen.

use std::collections::BTreeMap;
use std::io;

use super::data_file::{DataFileId, Streams};
use super::disk::{Folder, INDEX, LEDGER};
use super::format::{Chain, LABEL_BYTES, Label};
use super::index::{Entry, IndexReader, Places, places};
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::lineage::LINEAGE;
use super::recap::RECAP;
use super::save::{LOCAL_SAVE, PROVISIONAL};
use super::stock::is_stock_file;
use super::write_count;
use crate::bounds::TIDY_SLACK_BYTES;
use crate::write_speed::SCRATCH;

/// The files with fixed names, besides the ledger. Only earlier releases write `sources` and `shards`.
const OTHER_FILES: [&str; 14] = [
    INDEX,
    LINEAGE,
    LOCAL_SAVE,
    PROVISIONAL,
    RECAP,
    SCRATCH,
    "origin",
    "host",
    "accepted",
    "written",
    "sources",
    "shards",
    "status.json",
    "lock",
];

/// Whether a file with a data file's name is one of this job, or what a crash has left of one.
pub fn is_own_data_file(folder: &Folder, name: &str) -> bool {
    let start = || -> io::Result<_> {
        let file = folder.open(name, false)?;
        let mut start = vec![0; file.bytes()?.min(LABEL_BYTES) as usize];
        file.read_at(&mut start, 0).map(|()| start)
    };
    start().is_ok_and(|start| {
        let label = Chain::default().pop::<Label>(&mut &start[..]);
        label.map_or(start.iter().all(|byte| *byte == 0), |label| label.identity == folder.identity)
    })
}

/// Whether the store has a file of this name, other than a draft.
pub fn is_store_file(name: &str) -> bool {
    name == LEDGER
        || OTHER_FILES.contains(&name)
        || DataFileId::from_name(name).is_some()
        || is_stock_file(name)
        || write_count::count_in(name).is_some()
}

fn is_draft(name: &str) -> bool {
    let is_tag = |tag: &str| tag.is_empty() || tag.strip_prefix('-').is_some_and(|tag| tag.parse::<u32>().is_ok());
    name.split_once(".new").is_some_and(|(name, tag)| is_store_file(name) && is_tag(tag))
}

/// Frees what a failed attempt has left, without taking any room: the data files that the index does not name, and
/// the ends of those that it does. No machine has voted for a cut before its index had it.
///
/// The caller must hold the folder, and make no more cuts in a store that is open.
pub fn sweep(folder: &Folder) -> io::Result<()> {
    if folder.find(INDEX)?.is_some() {
        return named_ends(folder).map_or(Ok(()), |ends| free_beyond(folder, &ends, |_| true));
    }
    // Either the folder has never had an index, or that is away.
    let Some(ledger) = Ledger::read(folder, &mut Vec::new())?.filter(|ledger| ledger.unread.is_none()) else {
        return Ok(());
    };
    let commit = ledger.record.and_then(|record| record.commit);
    let is_of_first_fetch =
        |id: DataFileId| !ledger.caught_up && commit.is_some_and(|commit| id.epoch > commit.epoch.counter);
    free_beyond(folder, &Ends::new(), |id| commit.is_none() || is_of_first_fetch(id))
}

/// The same once the commit has proved whole, with these ranks here and the others elsewhere. Returns the data files that the
/// index names.
#[inline(never)]
pub(super) fn sweep_surveyed(folder: &Folder, surveyed: &Inventory) -> io::Result<Vec<DataFileId>> {
    let ends = if matches!(folder.find(INDEX), Ok(None)) { Ok(Ends::new()) } else { named_ends(folder) };
    let Ok(mut ends) = ends else { return Ok(Vec::new()) };
    surveyed.parts.values().flat_map(Streams::values).for_each(|extents| extend(&mut ends, places(extents)));
    free_beyond(folder, &ends, |_| true).map(|()| ends.into_keys().collect())
}

/// Where the last block ends that is needed, in each data file.
type Ends = BTreeMap<DataFileId, u64>;

fn extend(ends: &mut Ends, places: Places) {
    for (id, block) in places {
        let end = ends.entry(id).or_default();
        *end = (*end).max(block.offset + u64::from(block.bytes));
    }
}

fn free_beyond(folder: &Folder, ends: &Ends, may_go: impl Fn(DataFileId) -> bool) -> io::Result<()> {
    let names = folder.list()?;
    let data_files =
        names.iter().filter_map(|name| Some((name, DataFileId::from_name(name).filter(|id| may_go(*id))?)));
    let sizes: Vec<_> =
        data_files.filter_map(|(name, id)| Some((name, id, folder.open(name, false).ok()?.bytes().ok()?))).collect();
    let has_spare_end = |id, bytes| ends.get(id).is_none_or(|end| bytes >= end + TIDY_SLACK_BYTES);
    let spare: Vec<_> = sizes.iter().filter(|(_, id, bytes)| has_spare_end(id, *bytes)).collect();
    if !spare.is_empty() {
        // A crash may have come between the index's rename and this.
        folder.sync()?;
    }
    spare.into_iter().try_for_each(|(name, id, _)| match ends.get(id) {
        Some(end) => folder.open(name, true)?.shorten(*end),
        None if is_own_data_file(folder, name) => folder.remove(name),
        None => Ok(()),
    })
}

/// Fails unless the index was read to its end, since the rest may name anything.
fn named_ends(folder: &Folder) -> io::Result<Ends> {
    let ((mut index, _), mut ends) = (IndexReader::open(folder)?, Ends::new());
    while let Some(entry) = index.next()? {
        match entry {
            Entry::Whole { streams, .. } | Entry::Covered { streams, .. } | Entry::Parity { streams, .. } => {
                streams.into_iter().for_each(|(_, places)| extend(&mut ends, places))
            }
            Entry::Cut { appended, .. } => extend(&mut ends, appended),
        }
    }
    if index.has_run_out()? { Ok(ends) } else { Err(index.file.damage("a frame fails its checksum")) }
}

/// Removes all that the job has in a folder.
pub fn empty(folder: &Folder) -> io::Result<()> {
    let mut names = folder.list()?;
    // An index that outlived its data files would pass for damage.
    if let Some(place) = names.iter().position(|name| name == INDEX) {
        folder.remove(&names.swap_remove(place))?;
        folder.sync()?;
    }
    names.retain(|name| match DataFileId::from_name(name) {
        Some(_) => is_own_data_file(folder, name),
        None => is_store_file(name) || is_draft(name),
    });
    // The ledger goes last, so that a crash leaves the rest to the next launch.
    names.sort_by_key(|name| name == LEDGER);
    names.iter().try_for_each(|name| folder.remove(name))
}

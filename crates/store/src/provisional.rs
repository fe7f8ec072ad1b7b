//! Commits that a resized job makes before it is known to fit.
//!
//! No record names them. The ledger stays at the commit of the old P, whose ranks stay in the store, so a launch at any
//! other P goes on from that. A file beside the ledger says where a launch at the same P may go on instead. If that file
//! or any of those ranks is lost, so is only their work.

use std::io;

use serde::{Deserialize, Serialize};

use super::disk::Folder;
use super::error::proves_damage;
use super::format::Chain;
use super::index::{Entry, IndexReader};
use super::record::Commit;

pub const PROVISIONAL: &str = "provisional";

/// A file of the same form, which names a local save.
pub const LOCAL_SAVE: &str = "local-save";

/// More than the file ever takes.
const MOST_BYTES: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provisional {
    /// The recorded commit that it stands beside.
    pub old: Commit,
    /// Every member of its attempt has voted for it.
    pub new: Commit,
}

impl Provisional {
    /// `None` if the file is missing or damaged. One that merely cannot be read may be the only name of saved work.
    pub(super) fn read(folder: &Folder, name: &str) -> io::Result<Option<Self>> {
        let read = || {
            let Some(file) = folder.find(name)? else { return Ok(None) };
            let mut bytes = vec![0; file.bytes()?.min(MOST_BYTES) as usize];
            file.read_at(&mut bytes, 0)?;
            Chain::default().pop(&mut &bytes[..]).map(Some).ok_or_else(|| file.damage("it fails its checksum"))
        };
        let unless_damaged = |error| if proves_damage(&error) { Ok(None) } else { Err(error) };
        read().or_else(|error| unless_damaged(error).and_then(|_| read())).or_else(unless_damaged)
    }

    pub(super) fn write(&self, folder: &Folder, name: &str) -> io::Result<()> {
        let mut bytes = Vec::new();
        Chain::default().push(&mut bytes, self);
        folder.replace(name, |file| file.write_at(&bytes, 0)).map(drop)
    }
}

/// Whether the folder's index is of a later attempt than the one that made a provisional commit, and its ranks go on from
/// something else. That attempt has passed the commit over, or has replaced it with one of its own.
pub(super) fn has_dropped(folder: &Folder, provisional: Commit) -> io::Result<bool> {
    let (mut index, label) = IndexReader::open(folder)?;
    if label.epoch.counter > provisional.epoch.counter {
        while let Some(entry) = index.next()? {
            if let Entry::Whole { at, continued: true, .. } = entry {
                return Ok(at != Some(provisional));
            }
        }
    }
    Ok(false)
}

/// In surveys and fetches, the ranks of a provisional commit are numbered on from those of the old one.
pub fn number_beside(old: Commit, rank: u32) -> u32 {
    old.processes + rank
}

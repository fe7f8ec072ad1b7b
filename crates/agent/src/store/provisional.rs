//! Commits that a resized job makes before it is known to fit.
//!
//! No record names them. The ledger stays at the commit of the old P, whose ranks stay in the store, so a launch at any
//! other P goes on from that. A file beside the ledger says where a launch at the same P may go on instead. If that file
//! or any of those ranks is lost, so is only their work.

use std::io;

use serde::{Deserialize, Serialize};

use super::disk::Folder;
use super::format::Chain;
use super::record::Commit;

pub const PROVISIONAL: &str = "provisional";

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
    pub(super) fn read(folder: &Folder) -> Option<Self> {
        let file = folder.open(PROVISIONAL, false).ok()?;
        let mut bytes = vec![0; file.bytes().ok()?.min(MOST_BYTES) as usize];
        file.read_at(&mut bytes, 0).ok()?;
        Chain::default().pop(&mut &bytes[..])
    }

    pub(super) fn write(&self, folder: &Folder) -> io::Result<()> {
        let mut bytes = Vec::new();
        Chain::default().push(&mut bytes, self);
        folder.replace(PROVISIONAL, |file| file.write_at(&bytes, 0)).map(drop)
    }
}

/// In surveys and fetches, the ranks of a provisional commit are numbered on from those of the old one.
pub fn number_beside(old: Commit, rank: u32) -> u32 {
    old.processes + rank
}

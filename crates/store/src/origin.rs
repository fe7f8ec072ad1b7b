//! Tells the folder that a machine wrote from a copy of it, which may be a backup that lacks later commits.
//!
//! No tool can set a file's time of last change. One that copies everything changes that of `origin`, an empty file
//! which is never touched again, and whose time the ledger holds. One that copies only what differs sets the ledger's
//! time of modification back, where a write leaves both of its times equal. A snapshot of a whole file system does
//! neither, and is left to [`Lineage`](super::Lineage). Harmless changes move those times too, so the [`WriteCount`] has
//! the last word where it can tell.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::disk::{Folder, LEDGER};
use super::write_count::WriteCount;

pub const ORIGIN: &str = "origin";

/// What a ledger knows of the folder that it lies in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    Unmarked,
    /// When the file `origin` was made.
    Marked(Duration),
    /// The folder is a copy, and has not caught up since.
    Copied,
}

impl Origin {
    /// Marks the folder as the machine's own. That is durable with the folder's next sync.
    pub fn mark(folder: &Folder) -> io::Result<Self> {
        if folder.open(ORIGIN, false).is_ok_and(|old| old.is_linked()) {
            folder.remove(ORIGIN)?;
        }
        Ok(Self::Marked(folder.create(ORIGIN)?.times()?.changed))
    }

    /// Holds what the folder's ledger says against its files.
    pub fn check(self, folder: &Folder, writes: u64, count: &WriteCount) -> io::Result<Self> {
        let ledger = folder.open(LEDGER, false)?.times()?;
        let is_mark_intact = match self {
            Self::Marked(made) => match folder.open(ORIGIN, false) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => false,
                file => file?.times()?.changed == made,
            },
            _ => true,
        };
        let is_sound = (is_mark_intact && ledger.changed <= ledger.modified) || count.vouches_for(writes, self, folder);
        Ok(if is_sound && !count.is_beyond(writes) && !count.is_put_back(folder) { self } else { Self::Copied })
    }
}

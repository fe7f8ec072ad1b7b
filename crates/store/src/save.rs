//! Cuts that no record names.
//!
//! A *save* stands beside the last commit, which stays whole in both of its copies. A small file in each folder names the newest.
//!
//! | a save | is made | copies |
//! | --- | --- | --- |
//! | at the commit's P | where second copies would cost too much | one, on the machine that runs the rank |
//! | at another P | by a resize, until the job is known to fit | two |
//!
//! A resize of an engine's job inherits from a save of either kind, and keeps it until its own first cut is settled.

use std::io;

use serde::{Deserialize, Serialize};

use super::disk::Folder;
use super::error::proves_damage;
use super::format::Chain;
use super::index::{Entry, IndexReader};
use super::inventory::Unread;
use super::record::Commit;
use super::saved_work::SaveNote;

/// The files that name a save at another P, and one at the same.
pub const PROVISIONAL: &str = "provisional";
pub const LOCAL_SAVE: &str = "local-save";

/// More than the file ever takes.
const MOST_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Save {
    /// The recorded commit that it stands beside.
    pub old: Commit,
    /// Every member of its attempt has voted for it.
    pub new: Commit,
}

/// The save that an attempt goes on from.
#[derive(Clone, Debug, PartialEq)]
pub struct Resumed {
    pub at: Commit,
    /// Those of its ranks that this machine is to hold, in order.
    pub ranks: Vec<u32>,
    /// Those that it keeps of which no machine has the commit any more, in order.
    pub uncommitted: Vec<u32>,
    /// For a folder that does not name the save yet.
    pub note: SaveNote,
    /// The newest save whose parity the members have in full. Any other cover is of no more use, but one of `at` itself.
    pub whole_cover: Option<Commit>,
    /// The folder has none of the ranks, and has the room for them only without its older saves and their parity.
    pub must_make_way: bool,
}

/// What a folder's files say of its newest save.
#[derive(Clone, Default)]
pub(super) struct Named {
    pub save: Option<Save>,
    pub note: Option<SaveNote>,
    /// Why one of them could not be read.
    pub unread: Option<Unread>,
}

impl Resumed {
    /// While no cover is known to be whole, any may be the one that the machines away have too.
    pub(super) fn needs_cover_of(&self, save: Commit) -> bool {
        save == self.at || (self.whole_cover.is_none_or(|whole| save == whole) && !self.must_make_way)
    }
}

impl Save {
    pub fn is_resize(&self) -> bool {
        self.old.processes != self.new.processes
    }

    pub(super) fn file_name(&self) -> &'static str {
        if self.is_resize() { PROVISIONAL } else { LOCAL_SAVE }
    }

    /// The newest that a folder names, since making one drops all others.
    pub(super) fn newest_in(folder: &Folder) -> Named {
        let files = [PROVISIONAL, LOCAL_SAVE].map(|name| Self::read(folder, name));
        let unread = files.iter().find_map(|file| file.as_ref().err()).map(Unread::from);
        let (save, note) = files.into_iter().flatten().flatten().max_by_key(|(save, _)| save.new).unzip();
        Named { save, note: note.flatten(), unread }
    }

    /// `None` if the file is missing or damaged. One that merely cannot be read may be the only name of saved work.
    fn read(folder: &Folder, name: &str) -> io::Result<Option<(Self, Option<SaveNote>)>> {
        let read = || {
            let Some(file) = folder.find(name)? else { return Ok(None) };
            let mut bytes = vec![0; file.bytes()?.min(MOST_BYTES) as usize];
            file.read_at(&mut bytes, 0)?;
            let (mut chain, mut rest) = (Chain::default(), &bytes[..]);
            let save = chain.pop(&mut rest).ok_or_else(|| file.damage("it fails its checksum"))?;
            Ok(Some((save, chain.pop(&mut rest))))
        };
        let unless_damaged = |error| if proves_damage(&error) { Ok(None) } else { Err(error) };
        read().or_else(|error| unless_damaged(error).and_then(|_| read())).or_else(unless_damaged)
    }

    pub(super) fn write(&self, folder: &Folder, note: Option<&SaveNote>) -> io::Result<()> {
        let (mut chain, mut bytes) = (Chain::default(), Vec::new());
        chain.push(&mut bytes, self);
        note.inspect(|note| chain.push(&mut bytes, note));
        folder.replace(self.file_name(), |file| file.write_at(&bytes, 0)).map(drop)
    }
}

/// What a folder's index shows of an attempt after the one that made a save. The greatest of all folders' is the truth, since
/// one that holds only second copies shows the commit in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaterAttempt {
    counter: u64,
    /// Some rank here goes on from that save, or inherits from it. If none does anywhere, it was passed over or has been replaced.
    pub has_kept_save: bool,
}

impl LaterAttempt {
    pub(super) fn find(folder: &Folder, save: Commit) -> io::Result<Option<Self>> {
        let (mut index, label) = IndexReader::open(folder)?;
        let (counter, mut found) = (label.epoch.counter, None::<Self>);
        while counter > save.epoch.counter
            && found.is_none_or(|it| !it.has_kept_save)
            && let Some(entry) = index.next()?
        {
            if let Entry::Whole { at, continued, .. } = entry
                && (continued || at == Some(save))
            {
                found = Some(Self { counter, has_kept_save: at == Some(save) });
            }
        }
        Ok(found)
    }
}

/// In surveys and fetches, the ranks of a save are numbered on from those of its commit.
pub fn number_beside(old: Commit, rank: u32) -> u32 {
    old.processes + rank
}

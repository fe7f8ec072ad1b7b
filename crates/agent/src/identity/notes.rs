//! What a host's cuts hold beside the list. Hosts do not compare it.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use hashferry_control::Stamp;
use serde::{Deserialize, Serialize};

use super::{Digest, GONE};

/// A short hash, which tells only whether two texts are the same.
pub type Mark = u64;

pub fn mark(text: impl AsRef<OsStr>) -> Mark {
    let hash = blake3::hash(text.as_ref().as_bytes());
    Mark::from_le_bytes(std::array::from_fn(|place| hash.as_bytes()[place]))
}

/// About a file that is not on the list. Of all notes of one path, the latest counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// A Unix time.
    pub time: Duration,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// The job has written it, and then read these bytes on this machine.
    Held {
        digest: Digest,
        machine: u16,
    },
    /// The job has only looked at it. With the mark of its real path.
    Size {
        /// `None` if it was not there.
        bytes: Option<u64>,
        real: Mark,
        /// The first rank to look, if none has done so twice, or before it joined. The job then does not poll for it.
        once_by: Option<u32>,
    },
    /// The path ends in a pattern, which these names have fitted on this machine. A link's text counts as such a name.
    Names {
        /// Of each name and of its real path, sorted.
        marks: Vec<(Mark, Mark)>,
        machine: u16,
    },
    Free,
}

/// This host's last write to a file of the job's own.
#[derive(Clone, Serialize, Deserialize)]
pub struct Write {
    /// A Unix time.
    pub time: Duration,
    pub left: Left,
}

/// What was at its path when all ranks of the host had ended. 0.3.0 stored the first two alike, as an `Option`.
#[derive(Clone, Serialize, Deserialize)]
pub enum Left {
    /// Until that attempt has ended, and for good if its agent was killed.
    Unknown,
    File(Box<(Stamp, Option<Digest>)>),
    /// The job has removed it.
    Gone,
}

impl Left {
    pub fn digest(&self) -> Option<Digest> {
        match self {
            Self::Unknown => None,
            Self::File(left) => left.1,
            Self::Gone => Some(GONE),
        }
    }
}

/// What one rank has been handed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Handed {
    pub processes: u32,
    /// `None` if an earlier release has made the commit. It then has no words, and only the decks of wrappers.
    pub machine: Option<u16>,
    /// The solver's arguments.
    pub words: Vec<Mark>,
    pub decks: Vec<Deck>,
    pub roots: Option<Roots>,
}

/// What a rank was started with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// The arguments of its command.
    pub words: Vec<Mark>,
    /// Whether its launch accepted changes.
    pub accepts: bool,
    /// Only rank 0 has these.
    pub variables: Vec<(OsString, Mark)>,
}

/// The folders from which a rank finds files by short names, as it joins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    pub folder: OsString,
    /// Those of each variable that is searched.
    pub searched: Vec<Vec<OsString>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deck {
    pub path: OsString,
    pub digest: Digest,
    pub bytes: u64,
    pub need: Need,
    /// By an argument, or as standard input. Otherwise the solver has found a wrapper's file by itself.
    pub is_named: bool,
}

/// What must be the same when the rank resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// A wrapper has made these three, and the solver has used so much of it.
    Nothing,
    Size,
    Bytes,
    /// It is older than the job, and on the list.
    Input,
}

impl Handed {
    /// Through an accepted change, since a finished step will not read its deck again.
    pub fn inherit_needs(&mut self, old: &Self) {
        for (place, deck) in self.decks.iter_mut().enumerate() {
            let same = old.decks.iter().find(|old| old.path == deck.path).or(old.decks.get(place));
            deck.need = deck.need.max(same.map_or(Need::Bytes, |same| same.need.min(Need::Bytes)));
        }
    }
}

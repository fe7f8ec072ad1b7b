//! The files that belong to one rank: those that its wrapper has made for it, and those that it has written.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

use serde::{Deserialize, Serialize};

use super::Digest;
use super::sight::Mark;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Given {
    pub processes: u32,
    /// How many arguments a wrapper has added, and how many files they name.
    pub words: usize,
    pub files: usize,
    /// How many of those are on the job's list, and the hash of their digests in order.
    pub listed: (usize, Digest),
    /// The others, in order.
    pub decks: Vec<Deck>,
    /// The paths that the rank's Python has written from their start.
    pub made: BTreeSet<Mark>,
    /// Those that it has run since a rank last wrote them, such as default settings, which the user may edit.
    pub scripts: BTreeMap<OsString, Digest>,
}

/// A file that a wrapper has made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deck {
    pub path: OsString,
    pub digest: Digest,
    pub reading: Reading,
}

/// What a file's time of access shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reading {
    Unread,
    Unknown,
    Read,
}

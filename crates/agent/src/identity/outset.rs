//! What a rank has started from. If that is as before, then other code at its start is the solver's own choice.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io::{self, BufRead};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::env;
use serde::{Deserialize, Serialize};

use super::sight::{Mark, Sight, mark};

/// Variables that begin so tell the loader or Python where code is.
const LOADER_VARIABLES: [&str; 3] = ["LD_", "PYTHONPATH", "PYTHONHOME"];

/// No variable's name is taken to be longer.
const WORD_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outset {
    /// The Unix time at which the launch looked at its files.
    pub launch: Duration,
    pub machine: u16,
    /// Of the host's name and the rank's working folder.
    pub host: Mark,
    /// Of the folders of installed packages and their times, which any installation changes.
    pub packages: Mark,
    pub arguments: Mark,
    pub variables: Variables,
    pub sight: Arc<Sight>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variables {
    pub of_loaders: Mark,
    /// Each name with its value, sorted.
    all: Vec<(Mark, Mark)>,
}

impl Variables {
    pub fn new(mut variables: Vec<(OsString, OsString)>) -> Self {
        // The others of hashferry's own are new in each attempt, and so is a shell's `_`.
        variables
            .retain(|(name, _)| name == env::MACHINE || !(name.as_bytes().starts_with(b"HASHFERRY_") || name == "_"));
        variables.sort_by_cached_key(|(name, _)| mark(name));
        let is_loaders =
            |name: &OsStr| LOADER_VARIABLES.iter().any(|start| name.as_bytes().starts_with(start.as_bytes()));
        let of_loaders = variables.iter().filter(|(name, _)| is_loaders(name));
        let of_loaders: Vec<_> = of_loaders.flat_map(|(name, value)| [name.as_os_str(), value]).collect();
        Self {
            of_loaders: mark(of_loaders.join(OsStr::new("\0"))),
            all: variables.iter().map(|(name, value)| (mark(name), mark(value))).collect(),
        }
    }

    /// The names of those that have come, gone or changed.
    pub fn changed_since(&self, old: &Self) -> BTreeSet<Mark> {
        let [new, old] = [self, old].map(|variables| BTreeSet::from_iter(&variables.all));
        new.symmetric_difference(&old).map(|(name, _)| *name).collect()
    }
}

/// Whether a source or a program holds one of these names as a word.
pub fn mentions(text: impl BufRead, names: &BTreeSet<Mark>) -> io::Result<bool> {
    let mut word = Vec::new();
    for byte in text.bytes().chain([Ok(0)]) {
        match byte? {
            letter if letter.is_ascii_alphanumeric() || letter == b'_' => {
                word.extend((word.len() < WORD_BYTES).then_some(letter));
            }
            _ if !word.is_empty() && names.contains(&mark(OsStr::from_bytes(&word))) => return Ok(true),
            _ => word.clear(),
        }
    }
    Ok(false)
}

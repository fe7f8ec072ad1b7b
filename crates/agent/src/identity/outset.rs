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
    /// Each name and its prefix, with its value, sorted.
    all: Vec<([Mark; 2], Mark)>,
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
            all: variables
                .iter()
                .map(|(name, value)| ([mark(name), mark_of_prefix(name.as_bytes())], mark(value)))
                .collect(),
        }
    }

    /// The names and prefixes of those that have come, gone or changed.
    pub fn changed_since(&self, old: &Self) -> BTreeSet<Mark> {
        let [new, old] = [self, old].map(|variables| BTreeSet::from_iter(&variables.all));
        new.symmetric_difference(&old).flat_map(|(name, _)| *name).collect()
    }
}

/// Up to the first underscore, and with it.
fn mark_of_prefix(name: &[u8]) -> Mark {
    mark(OsStr::from_bytes(name.split_inclusive(|byte| *byte == b'_').next().unwrap_or_default()))
}

/// Whether a source or a program holds one of these names as a word, or what it may make one from: a prefix such as `SIM_`,
/// or a quoted word in small letters.
pub fn mentions(text: impl BufRead, names: &BTreeSet<Mark>) -> io::Result<bool> {
    let is_name = |word: &[u8], end: u8| {
        names.contains(&mark(OsStr::from_bytes(word)))
            || (word.ends_with(b"_") && word[0] != b'_' && names.contains(&mark_of_prefix(word)))
            || (b"\"'".contains(&end) && names.contains(&mark(OsStr::from_bytes(word).to_ascii_uppercase())))
    };
    let mut word = Vec::new();
    for byte in text.bytes().chain([Ok(0)]) {
        match byte? {
            letter if letter.is_ascii_alphanumeric() || letter == b'_' => {
                word.extend((word.len() < WORD_BYTES).then_some(letter));
            }
            end if !word.is_empty() && is_name(&word, end) => return Ok(true),
            _ => word.clear(),
        }
    }
    Ok(false)
}

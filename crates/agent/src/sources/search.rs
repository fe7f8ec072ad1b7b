//! Tells a later phase's own module or library from one that the user has put in the place of the first.
//!
//! The program and its arguments are checked. So if a rank searches as it did before, among files that were there before,
//! it finds another file of a name only because the program asks for that.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::content::Stamp;

/// How a file of code came to be found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// A hash of the name that the rank was run by, and of the variables that loaders go by.
    setting: u64,
    /// For a module, a hash of the interpreter's list of folders at its import.
    pub folders: Option<u64>,
    /// When the rank was started.
    started: Option<SystemTime>,
}

impl Search {
    pub fn of(pid: u32, started: SystemTime) -> Self {
        let read = |name| fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
        let (command, variables) = (read("cmdline"), read("environ"));
        let guides_loaders = |variable: &&[u8]| {
            let name = variable.split(|byte| *byte == b'=').next().unwrap_or_default();
            name.ends_with(b"PATH") || name.starts_with(b"LD_") || name.starts_with(b"PYTHON")
        };
        let mut words: Vec<_> = variables.split(|byte| *byte == 0).filter(guides_loaders).collect();
        words.sort_unstable();
        words.extend(command.split(|byte| *byte == 0).next());
        let setting = blake3::hash(&words.join(&0)).as_bytes().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let is_possible = !command.is_empty() && started > SystemTime::UNIX_EPOCH;
        Self { setting, folders: None, started: is_possible.then_some(started) }
    }

    /// Whether the program itself has chosen `path`, where the search `first` had found `first_path`.
    pub fn is_programs_choice(&self, path: &Path, first: &Self, first_path: &Path) -> bool {
        let was_there = Stamp::of(path).zip(first.started).is_some_and(|(file, time)| file.is_untouched_since(time));
        // With the same folders, only the files in them can have made the difference.
        let has_moved_on = self.folders.is_none() || self.folders != first.folders;
        let is_installed = [path, first_path].iter().any(|path| path.to_string_lossy().contains("-packages/"));
        self.setting == first.setting && was_there && has_moved_on && !is_installed && !is_linked(path, first_path)
    }
}

/// Whether a link in the working folder, or in a folder above either file, leads toward `path` alone. It may have been turned.
fn is_linked(path: &Path, other: &Path) -> bool {
    let (Ok(path), Ok(other)) = (path.canonicalize(), other.canonicalize()) else { return true };
    let folders = path.ancestors().chain(other.ancestors()).chain([Path::new(".")]);
    let entries = folders.flat_map(|folder| fs::read_dir(folder).into_iter().flatten().flatten());
    let links = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_symlink())).map(|link| link.path());
    // A library's links to its own version lie beside it.
    let mut targets = links.filter(|link| link.parent() != path.parent()).filter_map(|link| link.canonicalize().ok());
    targets.any(|target| path.starts_with(&target) && !other.starts_with(&target))
}

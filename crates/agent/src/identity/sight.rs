//! The names of the code that lies around a rank, whether it loads that or not.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, DirEntry};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::hashing::is_newer;
use super::inputs::BYTECODE;

/// Each rank's cuts hold these, at five bytes each.
const MOST_MARKS: usize = 1024;
/// A working folder may be a whole home, on a file server that every host asks at once.
const MOST_FOLDERS: usize = 64;
const MOST_NAMES: usize = 8192;

/// A short hash, which tells only whether two texts are the same.
pub type Mark = u32;

pub fn mark(text: impl AsRef<OsStr>) -> Mark {
    let [a, b, c, d, ..] = *blake3::hash(text.as_ref().as_bytes()).as_bytes();
    Mark::from_le_bytes([a, b, c, d])
}

/// Where a rank finds code. All paths are absolute.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Surroundings {
    /// Its working folder and its search path. Another host may have these elsewhere.
    pub bases: Vec<PathBuf>,
    /// Those that are looked into, the first first.
    pub folders: Vec<PathBuf>,
}

impl Surroundings {
    /// The same on every host.
    fn mark_of(&self, file: &Path) -> Mark {
        let ends = self.bases.iter().filter_map(|base| file.strip_prefix(base).ok());
        mark(ends.min_by_key(|end| end.as_os_str().len()).unwrap_or(file))
    }
}

/// Sorted marks: of each folder's and each file's path, of each file's end, and of each folder that was read to its end.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sight(Vec<Mark>);

impl Sight {
    /// Of the files that were there at the Unix time `since`. `reach` turns a rank's path into the agent's.
    pub fn take(around: &Surroundings, since: Duration, reach: impl Fn(&Path) -> PathBuf) -> Self {
        let (mut marks, mut names) = (BTreeSet::new(), 0);
        let mut folders = VecDeque::from(around.folders.clone());
        for _ in 0..MOST_FOLDERS {
            let Some(folder) = folders.pop_front() else { break };
            let mut note = |entry: io::Result<DirEntry>| {
                names += 1;
                let entry = entry.ok().filter(|_| names <= MOST_NAMES && marks.len() < MOST_MARKS)?;
                let (path, kind) = (folder.join(entry.file_name()), entry.file_type().ok()?);
                if is_code(&path) && !kind.is_dir() {
                    let is_old = !is_newer(entry.metadata().ok()?.into(), since);
                    marks.extend(is_old.then(|| [mark(&path), around.mark_of(&path)]).into_iter().flatten());
                } else if !kind.is_file() {
                    marks.insert(mark(&path));
                    let is_skipped = entry.file_name().as_bytes().starts_with(b".") || path.ends_with(BYTECODE);
                    folders.extend((kind.is_dir() && !is_skipped && !around.folders.contains(&path)).then_some(path));
                }
                Some(())
            };
            if fs::read_dir(reach(&folder)).is_ok_and(|mut entries| entries.try_for_each(&mut note).is_some()) {
                marks.insert(mark(folder.join("")));
            }
        }
        Self(marks.into_iter().collect())
    }

    /// Whether it had the like of a file that a rank now finds in these surroundings.
    pub fn had(&self, around: &Surroundings, file: &Path) -> bool {
        self.has(around.mark_of(file))
    }

    /// Whether it shows that this very path led to no file.
    pub fn lacked(&self, file: &Path) -> bool {
        let mut steps = file.ancestors().zip(file.ancestors().skip(1)).skip(usize::from(!is_code(file)));
        steps.any(|(step, folder)| !step.ends_with("..") && self.has(mark(folder.join(""))) && !self.has(mark(step)))
    }

    fn has(&self, mark: Mark) -> bool {
        self.0.binary_search(&mark).is_ok()
    }
}

fn is_code(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    name.ends_with(".py") || name.ends_with(".so") || name.contains(".so.")
}

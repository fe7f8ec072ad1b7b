//! What a user and a rank say of the files that a job comes from.

use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a user adds to the list of a job's files, or takes out of it. A folder stands for all that is in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Variables of the environment that the job's answer depends on.
    pub env: Vec<OsString>,
    /// Files that the job reads.
    pub inputs: Vec<OsString>,
    /// Files that it reads, and that may differ between hosts. Ranks then stay on theirs.
    pub host_inputs: Vec<OsString>,
    /// Files that it writes, which are not checked.
    pub outputs: Vec<OsString>,
}

/// Changes whenever a file is written or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    inode: (u64, u64),
    bytes: u64,
    modified: (i64, i64),
    /// The file's `ctime`, in Unix time. No program can set it.
    pub changed: Duration,
}

impl From<Metadata> for Stamp {
    fn from(file: Metadata) -> Self {
        Self {
            inode: (file.dev(), file.ino()),
            bytes: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
            changed: Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32),
        }
    }
}

/// A path to the same file from a folder, which passes through none above the two.
pub fn path_from(folder: &Path, path: &Path) -> PathBuf {
    let climb = |(ups, above)| Some(Path::new(&"../".repeat(ups)).join(path.strip_prefix(above).ok()?));
    folder.ancestors().enumerate().find_map(climb).unwrap_or_else(|| path.into())
}

/// How a rank has come by a file of code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CodeKind {
    /// It is the process's executable, or its interpreter's main script.
    Program,
    /// A shared library.
    Library,
    /// A module of its interpreter.
    Module,
    /// No file, but the next folder in which that looks for modules.
    SearchFolder,
}

/// A file of code that a rank has loaded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Code {
    /// What it is to the rank.
    pub kind: CodeKind,
    /// The same wherever a host keeps the file.
    pub name: String,
    /// As the rank sees it.
    pub path: OsString,
    /// What is at that path now, or the number of the system's error.
    pub stamp: Result<Stamp, i32>,
}

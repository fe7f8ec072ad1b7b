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
    /// Its size.
    pub bytes: u64,
    modified: (i64, i64),
    /// The file's `ctime`, in Unix time. No program can set it.
    pub changed: Duration,
}

impl From<Metadata> for Stamp {
    fn from(file: Metadata) -> Self {
        let [modified, changed] = [(file.mtime(), file.mtime_nsec()), (file.ctime(), file.ctime_nsec())];
        Self::new((file.dev(), file.ino()), file.len(), modified, changed)
    }
}

impl Stamp {
    /// An inode goes by its disk and its number, and a time by seconds and nanoseconds.
    pub fn new(inode: (u64, u64), bytes: u64, modified: (i64, i64), changed: (i64, i64)) -> Self {
        Self { inode, bytes, modified, changed: Duration::new(changed.0.max(0) as u64, changed.1 as u32) }
    }

    /// Whether the two are of one inode.
    pub fn has_inode_of(&self, other: &Self) -> bool {
        self.inode == other.inode
    }

    /// Whether the two differ at most in the numbers of their disks and inodes, which a new mount may change.
    pub fn has_times_of(&self, other: &Self) -> bool {
        *self == Self { inode: self.inode, ..*other }
    }

    /// Whether the two differ at most in their times.
    pub fn is_of_same_file(&self, other: &Self) -> bool {
        (self.inode, self.bytes) == (other.inode, other.bytes)
    }

    /// Whether it has the other's size and time of writing. `tar` and some disks keep only the seconds of that.
    pub fn may_be_copy_of(&self, other: &Self) -> bool {
        self.bytes == other.bytes && [other.modified, (other.modified.0, 0)].contains(&self.modified)
    }
}

/// A path to the same file from a folder, which passes through none above the two.
pub fn path_from(folder: &Path, path: &Path) -> PathBuf {
    let climb = |(ups, above)| Some(Path::new(&"../".repeat(ups)).join(path.strip_prefix(above).ok()?));
    folder.ancestors().enumerate().find_map(climb).unwrap_or_else(|| path.into())
}

/// What a process tells its tracer, by looking for a path that cannot be there. With no tracer, that does nothing.
#[derive(Debug, PartialEq)]
pub enum Hint {
    /// The next folder in which its interpreter looks for modules, before it joins.
    Searches(PathBuf),
    /// Its interpreter has found no module of this name.
    Misses(String),
    /// Its interpreter runs this file.
    Runs(PathBuf),
    /// Its interpreter compiles a text.
    Compiles {
        /// The text's length.
        bytes: u64,
        /// That of the text as one number, without its line ends, by the prime that `python/startup` has.
        remainder: u64,
    },
    /// It lists a folder, for the names that fit the pattern at the end of this path.
    Lists(PathBuf),
    /// Its interpreter lists this folder only to find modules there.
    Seeks(PathBuf),
    /// The names of its interpreter's compiled modules end so.
    Suffix(String),
    /// It will put a file at this absolute path after a commit, which must know that the file is the job's own.
    Writes(PathBuf),
    /// All that it has opened so far belongs to its start.
    Joins,
    /// It is no part of the solver, though a rank has started it.
    IsAgent,
}

/// `python/startup` knows this too.
const HINTS: &str = "/dev/null/hashferry";

impl Hint {
    /// From the calling thread.
    pub fn give(&self) {
        let whole = |kind: &str, path: &Path| Path::new(kind).join(path.strip_prefix("/").unwrap_or(path));
        let end = match self {
            Self::Searches(folder) => whole("searches", folder),
            Self::Writes(file) => whole("writes", file),
            Self::Runs(file) => whole("runs", file),
            Self::Lists(pattern) => whole("lists", pattern),
            Self::Seeks(folder) => whole("seeks", folder),
            Self::Compiles { bytes, remainder } => format!("compiles/{bytes}/{remainder}").into(),
            Self::Suffix(suffix) => Path::new("suffix").join(suffix),
            Self::Misses(name) => Path::new("misses").join(name),
            Self::Joins => "joins".into(),
            Self::IsAgent => "agent".into(),
        };
        let _ = rustix::fs::access(Path::new(HINTS).join(end), rustix::fs::Access::EXISTS);
    }

    /// `None` for an ordinary path.
    pub fn in_path(path: &Path) -> Option<Self> {
        let mut steps = path.strip_prefix(HINTS).ok()?.iter();
        match steps.next()?.to_str()? {
            "searches" => Some(Self::Searches(Path::new("/").join(steps.as_path()))),
            "writes" => Some(Self::Writes(Path::new("/").join(steps.as_path()))),
            "misses" => Some(Self::Misses(steps.as_path().to_string_lossy().into())),
            "runs" => Some(Self::Runs(Path::new("/").join(steps.as_path()))),
            "lists" => Some(Self::Lists(Path::new("/").join(steps.as_path()))),
            "seeks" => Some(Self::Seeks(Path::new("/").join(steps.as_path()))),
            "compiles" => {
                let mut number = || steps.next()?.to_str()?.parse().ok();
                Some(Self::Compiles { bytes: number()?, remainder: number()? })
            }
            "suffix" => Some(Self::Suffix(steps.as_path().to_string_lossy().into())),
            "joins" => Some(Self::Joins),
            "agent" => Some(Self::IsAgent),
            _ => None,
        }
    }
}

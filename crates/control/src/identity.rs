//! What a user and a rank say of the files that a job comes from.

use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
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
    /// A file that its interpreter has run and not kept as a module, or that a child's has run.
    Script,
    /// No file, but the name of a library that is the system's.
    NoLibrary,
    /// No file, but the name of a module that is the interpreter's own, or was not found.
    NoModule,
    /// No file, but the time at which the library was loaded. A wrapper's `exec` keeps the process's own time of start.
    Start,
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

impl Code {
    /// Looks at the file now.
    pub fn new(kind: CodeKind, name: String, path: &Path) -> Self {
        // The working folder may lie below one that the user cannot search, as after `sudo -u`.
        let from_here = || path_from(&std::env::current_dir().ok()?, path).metadata().ok();
        let number = |error: std::io::Error| error.raw_os_error().unwrap_or(Errno::INVAL.raw_os_error());
        let stamp = path.metadata().or_else(|error| from_here().ok_or(number(error))).map(Stamp::from);
        Self { kind, name, stamp, path: path.components().collect::<PathBuf>().into() }
    }

    /// It goes by its file's name.
    pub fn program(path: &Path) -> Self {
        Self::new(CodeKind::Program, path.file_name().unwrap_or_default().to_string_lossy().into(), path)
    }

    /// Only the name of one of the system's counts. Those change with every update, which no job should have to be told of.
    pub fn library(path: &Path) -> Self {
        match ["/lib", "/lib64", "/usr/lib", "/usr/lib64"].iter().any(|folder| path.starts_with(folder)) {
            true => Self::name_only(CodeKind::NoLibrary, Self::library_name(path)),
            false => Self::new(CodeKind::Library, Self::library_name(path), path),
        }
    }

    /// It goes by its name without its version, so that a new one is a change. One that is installed with a package has
    /// that folder too.
    pub fn library_name(path: &Path) -> String {
        let text = path.to_string_lossy();
        let name = text.rsplit_once("-packages/").or(text.rsplit_once('/')).map_or(&*text, |(_, name)| name);
        name.rfind(".so").map_or(name, |start| &name[..start + ".so".len()]).into()
    }

    /// For the kinds that have no file.
    pub fn name_only(kind: CodeKind, name: String) -> Self {
        Self { kind, name, path: OsString::new(), stamp: Err(0) }
    }

    /// At that Unix time.
    pub fn start(changed: Duration) -> Self {
        let stamp = Ok(Stamp { inode: (0, 0), bytes: 0, modified: (0, 0), changed });
        Self { stamp, ..Self::name_only(CodeKind::Start, String::new()) }
    }

    /// The file at its path is not the one that was loaded.
    pub fn outdated(self) -> Self {
        Self { stamp: Err(Errno::NOENT.raw_os_error()), ..self }
    }
}

//! Keeps a launch that names no folder from starting anew beside work that it may be meant to continue.
//!
//! A solver may have read anything, and a stream may send its old steps again or only new ones. So such a launch can
//! neither resume nor start anew by itself. The stopped job's folder has a file that says which launches it bars.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hashferry_store::at;

use super::signpost;

const PREFIX: &str = "bars-";

/// It bars nothing while this lives, so equal commands can run side by side.
#[derive(Debug)]
pub struct Barrier {
    path: PathBuf,
    locked: File,
    _signpost: Option<File>,
}

impl Barrier {
    /// Stands for a job in this working folder, whatever its options and its points: a script that goes on may change those.
    pub fn key(identity: &[u8; 32]) -> [u8; 32] {
        blake3::keyed_hash(identity, std::env::current_dir().unwrap_or_default().as_os_str().as_encoded_bytes()).into()
    }

    /// Once this process has ended, launches with that [`barred_by`](crate::Launch::barred_by) are refused for as long
    /// as the default folder `dir` is left.
    pub fn put_in(dir: &Path, key: &[u8; 32]) -> io::Result<Self> {
        let path = path_in(dir, key);
        let put = || {
            // It gets its name only once it is locked. Where files have no locks, it bars at once.
            let draft = tempfile::NamedTempFile::new_in(dir)?;
            let _ = draft.as_file().try_lock();
            let file = draft.persist(&path)?;
            File::open(dir)?.sync_all().map(|()| file)
        };
        put().map_err(at(dir)).map(|file| Self { path, locked: file, _signpost: None })
    }

    /// The same for launches on any host and under any `$TMPDIR`, if the working folder can be written to.
    pub fn put_in_and_signpost(dir: &Path, key: &[u8; 32]) -> io::Result<Self> {
        let mut barrier = Self::put_in(dir, key)?;
        let Ok((path, file)) = signpost::put_up(dir, key) else { return Ok(barrier) };
        barrier.locked.write_all(path.as_os_str().as_bytes()).map_err(at(dir))?;
        Ok(Self { _signpost: Some(file), ..barrier })
    }

    /// Call it before a barrier's file is removed, which has the path of any signpost.
    pub(super) fn take_down_signpost(barrier: &Path) {
        signpost::take_down(OsStr::from_bytes(&fs::read(barrier).unwrap_or_default()).as_ref());
    }

    /// For a job that nobody would take to have only paused.
    pub(super) fn remove(self) {
        let _ = fs::remove_file(self.path);
    }

    pub(super) fn stands_in(dir: &Path, key: &[u8; 32]) -> bool {
        File::open(path_in(dir, key)).is_ok_and(|file| !matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    pub(super) fn is_name(name: &[u8]) -> bool {
        name.starts_with(PREFIX.as_bytes())
    }

    /// Whether the folder bars any launch, or will.
    pub fn is_any_in(dir: &Path) -> bool {
        let mut entries = fs::read_dir(dir).into_iter().flatten().flatten();
        entries.any(|entry| Self::is_name(entry.file_name().as_encoded_bytes()))
    }
}

fn path_in(dir: &Path, key: &[u8; 32]) -> PathBuf {
    dir.join(format!("{PREFIX}{}", &blake3::Hash::from(*key).to_hex()[..32]))
}

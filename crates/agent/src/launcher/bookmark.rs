//! Lets a command that names no folder find the one in which it was stopped.
//!
//! The folder has an empty file that is named after the command. Its launcher holds a lock on that, so equal commands can run
//! side by side.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use hashferry_store::DiskFile;

use crate::Launch;

const PREFIX: &str = "resumed-by-";

/// Dropping it leaves the file for the next launch.
#[derive(Debug)]
pub(super) struct Bookmark {
    path: PathBuf,
    _locked: File,
}

impl Bookmark {
    /// `None` for a launch that always starts anew.
    pub fn name(launch: &Launch) -> Option<String> {
        let digest = blake3::keyed_hash(&launch.invocation?, &launch.identity);
        Some(format!("{PREFIX}{}", &digest.to_hex()[..32]))
    }

    /// That of a job which was refused. No command has this name.
    pub fn name_of_refused(job: &[u8; 32]) -> String {
        format!("{PREFIX}none-{}", &blake3::Hash::from(*job).to_hex()[..32])
    }

    /// `None` where files cannot be locked.
    pub fn put_in(folder: &Path, name: &str) -> Option<Self> {
        // It gets its name only once it is locked.
        let (draft, path) = (tempfile::NamedTempFile::new_in(folder).ok()?, folder.join(name));
        draft.as_file().try_lock().ok()?;
        Some(Self { _locked: draft.persist(&path).ok()?, path })
    }

    /// Takes that of a launch which has ended, if the folder has one.
    pub fn find_in(folder: &Path, name: &str) -> Option<Self> {
        let path = folder.join(name);
        let file = File::options().write(true).open(&path).ok()?;
        (file.try_lock().is_ok() && file.is_at(&path).ok()?).then_some(Self { path, _locked: file })
    }

    pub fn remove(self) {
        let _ = fs::remove_file(self.path);
    }

    pub fn is_name(name: &[u8]) -> bool {
        name.starts_with(PREFIX.as_bytes())
    }
}

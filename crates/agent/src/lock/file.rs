//! A lock that the kernel keeps, with `flock`.

use std::fs::{File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Instant;

use hashferry_store::at;

use crate::DiskWatch;
use crate::bounds::LOCK_PATIENCE;

pub const LOCK: &str = "lock";

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct InUse(String);

pub fn in_use(folder: &Path, whereabouts: &str) -> io::Error {
    let message = format!("{} is in use by another launch{whereabouts}", folder.display());
    io::Error::new(io::ErrorKind::InvalidInput, InUse(message))
}

pub fn is_in_use(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<InUse>())
}

/// A folder's lock file, which is locked if the file system can do that.
pub struct LockedFile(File);

impl LockedFile {
    pub fn take(folder: &Path) -> io::Result<Self> {
        let path = folder.join(LOCK);
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&path).map_err(at(&path))?;
        Self::lock(file, folder)
    }

    /// Locks the folder itself, which only a local disk can.
    pub fn take_folder(folder: &Path) -> io::Result<Self> {
        Self::lock(File::open(folder).map_err(at(folder))?, folder)
    }

    /// Takes a turn among the hosts that see a job's folder, if that can be had soon. Turns that change no machine's
    /// folder's name can be taken together.
    pub fn take_turn(dir: &Path, may_rename: bool) -> Option<Self> {
        // A network disk locks only files, and a launch on one host has left one.
        let file = OpenOptions::new().read(true).write(true).open(dir.join(LOCK)).or_else(|_| File::open(dir)).ok()?;
        let began = Instant::now();
        let try_lock = || if may_rename { file.try_lock() } else { file.try_lock_shared() };
        while matches!(try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < 2 * LOCK_PATIENCE {
            DiskWatch::note_life();
            std::thread::sleep(LOCK_PATIENCE / 200);
        }
        try_lock().ok().map(|()| Self(file))
    }

    fn lock(file: File, folder: &Path) -> io::Result<Self> {
        let deadline = Instant::now() + LOCK_PATIENCE;
        // File systems refuse with many errors, some of them their own. The lease then stands in.
        while let Err(TryLockError::WouldBlock) = file.try_lock() {
            if Instant::now() >= deadline {
                return Err(in_use(folder, ""));
            }
            DiskWatch::note_life();
            std::thread::sleep(LOCK_PATIENCE / 50);
        }
        DiskWatch::note_life();
        Ok(Self(file))
    }
}

impl Drop for LockedFile {
    /// Closing is not enough: a process that another thread is just starting shares the file until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

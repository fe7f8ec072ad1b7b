//! Waits for a disk that has filled or failed to work, so that its machine can join the job again.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use hashferry_store::{BLOCK_BYTES, LEDGER};

use crate::lock::LOCK;
use crate::{folder, mailbox};

/// It looks on a thread of its own, since a disk can hang.
pub struct FailedDisk {
    findings: Receiver<bool>,
    has_worked: bool,
}

impl FailedDisk {
    /// Looks at the folder after each such interval.
    pub fn watch(folder: PathBuf, interval: Duration) -> io::Result<Self> {
        let (sender, findings) = sync_channel(0);
        let look = move || {
            sleep(interval);
            lets_an_agent_start(&folder) && has_room(&folder).unwrap_or(false)
        };
        mailbox::spawn("full-disk", move || while sender.send(look()).is_ok() {})
            .map(|()| Self { findings, has_worked: false })
    }

    pub fn works(&mut self) -> bool {
        self.has_worked = self.findings.try_recv().unwrap_or(self.has_worked);
        self.has_worked
    }
}

/// An agent that cannot read its ledger, or write that and its lock, would start afresh in vain.
fn lets_an_agent_start(folder: &Path) -> bool {
    let write = |name| rustix::fs::access(folder.join(name), rustix::fs::Access::WRITE_OK).map_err(io::Error::from);
    let tries = [std::fs::read(folder.join(LEDGER)).map(drop), write(LEDGER), write(LOCK)];
    std::fs::read_dir(folder).is_ok()
        && tries.into_iter().filter_map(Result::err).all(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Whether the folder could double, as it does while it catches up. Only a write shows a quota.
fn has_room(folder: &Path) -> io::Result<bool> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![1; BLOCK_BYTES]).and_then(|()| file.sync_data())?;
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize) >= folder::bytes_in(folder))
}

#[test]
fn a_disk_that_takes_new_files_but_not_the_lock_has_not_recovered() {
    let folder = tempfile::tempdir().unwrap();
    assert!(lets_an_agent_start(folder.path()));
    // Root may write any file, but cannot follow this link.
    std::os::unix::fs::symlink(LOCK, folder.path().join(LOCK)).unwrap();
    assert!(!lets_an_agent_start(folder.path()));
}

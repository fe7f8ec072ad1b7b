//! Waits for a disk that has filled or failed to work, so that its machine can join the job again.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use hashferry_store::{BLOCK_BYTES, LEDGER};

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
            is_readable(&folder) && has_room(&folder).unwrap_or(false)
        };
        mailbox::spawn("full-disk", move || while sender.send(look()).is_ok() {})
            .map(|()| Self { findings, has_worked: false })
    }

    pub fn works(&mut self) -> bool {
        self.has_worked |= self.findings.try_recv() == Ok(true);
        self.has_worked
    }
}

/// An agent that cannot read its ledger does not start, and its launcher ends.
fn is_readable(folder: &Path) -> bool {
    let ledger = std::fs::read(folder.join(LEDGER));
    std::fs::read_dir(folder).is_ok() && ledger.err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Whether the folder could double, as it does while it catches up. Only a write shows a quota.
fn has_room(folder: &Path) -> io::Result<bool> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![1; BLOCK_BYTES]).and_then(|()| file.sync_data())?;
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize) >= folder::bytes_in(folder))
}

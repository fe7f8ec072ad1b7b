//! Waits for room on a disk that has filled, so that its machine can join the job again.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use hashferry_store::BLOCK_BYTES;

use crate::{folder, mailbox};

/// It looks on a thread of its own, since a disk can hang.
pub struct FullDisk(Receiver<bool>);

impl FullDisk {
    /// Looks at the folder after each such interval.
    pub fn watch(folder: PathBuf, interval: Duration) -> io::Result<Self> {
        let (sender, findings) = sync_channel(0);
        let look = move || {
            sleep(interval);
            has_room(&folder).unwrap_or(false)
        };
        mailbox::spawn("full-disk", move || while sender.send(look()).is_ok() {}).map(|()| Self(findings))
    }

    pub fn has_room(&self) -> bool {
        self.0.try_recv() == Ok(true)
    }
}

/// Whether the folder could double, as it does while it catches up. Only a write shows a quota.
fn has_room(folder: &Path) -> io::Result<bool> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![1; BLOCK_BYTES]).and_then(|()| file.sync_data())?;
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize) >= folder::bytes_in(folder))
}

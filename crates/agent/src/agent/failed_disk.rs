//! Waits for a disk that has filled or failed to work, so that its machine can join the job again.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use hashferry_protocol::PROBATION_TIMEOUTS;
use hashferry_store::{BLOCK_BYTES, LEDGER};

use crate::bounds::FAILED_DISK_LOOK_INTERVAL;
use crate::lock::LOCK;
use crate::{folder, mailbox};

/// How often a machine's disk has filled or failed in this launch.
#[derive(Default)]
pub struct DiskFailures {
    all: u32,
    /// Those since the job last committed, and the round of that commit.
    in_a_row: u32,
    round: u64,
}

impl DiskFailures {
    /// Counts one more. Returns for how long it stands whatever a look finds, and for how long the machine stays out of a
    /// job that can do without it. A disk may pass every look and fail every commit, so both double.
    fn add(&mut self, committed_round: u64, timeout: Duration) -> [Duration; 2] {
        if committed_round > self.round {
            (self.round, self.in_a_row) = (committed_round, 0);
        }
        let doubled = |time: Duration, count: u32| time.saturating_mul(2_u32.saturating_pow(count));
        let probation = doubled(timeout.saturating_mul(PROBATION_TIMEOUTS), self.all);
        let standing = doubled(FAILED_DISK_LOOK_INTERVAL, self.in_a_row).min(probation);
        (self.all, self.in_a_row) = (self.all + 1, self.in_a_row + 1);
        [standing, probation]
    }
}

/// It looks on a thread of its own, since a disk can hang.
pub struct FailedDisk {
    findings: Receiver<bool>,
    has_worked: bool,
    pub probation_end: Duration,
}

impl FailedDisk {
    /// Keeps looking at the folder, so that no decision rests on an old error.
    pub fn watch(
        folder: PathBuf,
        failures: &mut DiskFailures,
        committed_round: u64,
        (timeout, now): (Duration, Duration),
    ) -> io::Result<Self> {
        let ((sender, findings), [standing, probation]) = (sync_channel(0), failures.add(committed_round, timeout));
        let look = move || {
            sleep(standing);
            while sender.send(lets_an_agent_start(&folder) && has_room(&folder).unwrap_or(false)).is_ok() {
                sleep(FAILED_DISK_LOOK_INTERVAL);
            }
        };
        let probation_end = now.saturating_add(probation);
        mailbox::spawn("full-disk", look).map(|()| Self { findings, has_worked: false, probation_end })
    }

    /// What the last look has found.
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

#[test]
fn an_error_stands_ever_longer_only_while_the_job_gets_nowhere() {
    let mut failures = DiskFailures::default();
    let times = [5, 5, 0, 6].map(|round| failures.add(round, Duration::from_secs(30)).map(|time| time.as_secs()));
    assert_eq!(times, [[1, 300], [2, 600], [4, 1200], [1, 2400]]);
}

//! A job's folder as people and other launches meet it: whose it is, and its status file.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::bounds::SIBLINGS_READ;
use crate::store::{Folder, Ledger, RealDisk};
use crate::{Error, ErrorKind, State, Status, lock};

pub const STATUS: &str = "status.json";

/// The machines' folders within a job's.
fn machine_folders(dir: &Path, identity: [u8; 32]) -> io::Result<Vec<Folder>> {
    let machines = Folder::machines_in(&RealDisk, dir)?;
    Ok(machines.into_iter().map(|machine| Folder::new(Arc::new(RealDisk), dir, machine, identity)).collect())
}

/// Refuses a folder of another job, before anything is made in it. Returns whether it holds this one.
pub fn check_job(dir: &Path, identity: [u8; 32]) -> io::Result<bool> {
    let folders = if dir.exists() { machine_folders(dir, identity)? } else { Vec::new() };
    let mut ledgers =
        folders.iter().take(SIBLINGS_READ).filter_map(|folder| Ledger::read(folder, &mut Vec::new()).transpose());
    Ok(ledgers.next().transpose()?.is_some())
}

/// The content of the status file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StatusFile {
    /// The culprit as a sentence, for whoever opens the file.
    pub message: Option<String>,
    pub status: Status,
    pub identity: [u8; 32],
}

/// Looks at a state folder, and changes nothing.
pub fn status(dir: &Path) -> Result<Status, Error> {
    read_status(dir, usize::MAX)
}

/// The same from the first few machines' parts, with the disk's use scaled up. Every machine of a launch may call it.
pub fn glance(dir: &Path) -> Result<Status, Error> {
    read_status(dir, SIBLINGS_READ)
}

fn read_status(dir: &Path, most_parts: usize) -> Result<Status, Error> {
    let unknown = |why: String| Error::new(ErrorKind::Usage, why);
    let mut folders = machine_folders(dir, [0; 32]).map_err(|error| unknown(error.to_string()))?;
    let parts = folders.len() as u64;
    folders.truncate(most_parts);
    let read = |folder: &Folder| {
        let path = folder.path.join(STATUS);
        Some((
            path.metadata().ok()?.modified().ok()?,
            serde_json::from_slice::<StatusFile>(&fs::read(path).ok()?).ok()?,
        ))
    };
    let mut files: Vec<_> = folders.iter().filter_map(read).collect();
    // A leader that was taken over writes once more when it wakes. A launch that has no attempt yet has the epoch 0.
    let epoch = files.iter().map(|(_, file)| file.status.epoch).max().unwrap_or(0);
    files.retain(|(_, file)| [0, epoch].contains(&file.status.epoch));
    let newest = files.into_iter().max_by_key(|(modified, _)| *modified);
    let StatusFile { mut status, identity, .. } =
        newest.ok_or_else(|| unknown(format!("{} holds no job", dir.display())))?.1;

    let paths: Vec<_> = folders.iter().map(|folder| folder.path.clone()).collect();
    status.state = match (lock::is_any_held(&paths), status.state) {
        (true, State::Stopped | State::Finished) => State::Running,
        (false, State::Running | State::Waiting) => State::Stopped,
        (_, state) => state,
    };
    for mut folder in folders {
        // The status file lags, and a launch that was killed never brought it up to date.
        folder.identity = identity;
        let commit = || Ledger::read(&folder, &mut Vec::new()).ok()??.record?.commit;
        if let Some(commit) = (status.state == State::Stopped).then(commit).flatten() {
            status.progress.committed_round = status.progress.committed_round.max(commit.round);
            status.progress.round = status.progress.round.max(commit.round);
        }
        let files = fs::read_dir(&folder.path).into_iter().flatten().flatten();
        status.disk_bytes += files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum::<u64>();
    }
    status.disk_bytes = (u128::from(status.disk_bytes) * u128::from(parts) / paths.len() as u128) as u64;
    Ok(status)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_leader_that_was_taken_over_does_not_have_the_last_word() {
        let dir = tempfile::tempdir().unwrap();
        let write_last = |machine: u16, state, epoch| {
            let (progress, waits, culprit, stopped_because) = Default::default();
            let (processes, machines, restarts, disk_bytes) = (3, 3, 0, 0);
            let status = Status {
                state,
                processes,
                machines,
                epoch,
                restarts,
                progress,
                waits,
                culprit,
                stopped_because,
                disk_bytes,
            };
            let folder = Folder::path_of(dir.path(), machine);
            fs::create_dir(&folder).unwrap();
            let file = fs::File::create(folder.join(STATUS)).unwrap();
            serde_json::to_writer(&file, &StatusFile { message: None, status, identity: [0; 32] }).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(machine.into())).unwrap();
            super::status(dir.path()).unwrap().state
        };
        assert_eq!(write_last(0, State::Finished, 2), State::Finished);
        assert_eq!(write_last(1, State::Running, 1), State::Finished);
        assert_eq!(write_last(2, State::Stopped, 0), State::Stopped);
    }
}

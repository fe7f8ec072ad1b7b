//! A job's folder as people and other launches meet it: whose it is, and its status file.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use hashferry_store::{Chain, Folder, LEDGER, Ledger, RealDisk, Record, SIBLINGS_READ, is_limit};
use serde::{Deserialize, Serialize};

use crate::{Error, ErrorKind, Progress, State, Status, lock};

pub const STATUS: &str = "status.json";

/// How a launch ends on an error in taking or reading its folder: at a limit, as a mistake in the command, or else to
/// be resumed.
pub fn folder_error(error: &io::Error) -> Error {
    use io::ErrorKind::{
        AlreadyExists, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotFound, PermissionDenied,
        ReadOnlyFilesystem,
    };
    let kind = match error.kind() {
        _ if is_limit(error) => ErrorKind::Limit,
        AlreadyExists | InvalidFilename | InvalidInput | IsADirectory | NotADirectory | NotFound => ErrorKind::Usage,
        PermissionDenied | ReadOnlyFilesystem => ErrorKind::Usage,
        _ => ErrorKind::Resumable,
    };
    Error::new(kind, error.to_string())
}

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
    /// The epoch that the writer's folder had promised when its agent started.
    #[serde(default)]
    pub promised: u64,
    /// How many of a finished job's last epochs it has not promised, since its host was left out.
    #[serde(default)]
    pub missed_epochs: u64,
}

/// Looks at a state folder, and changes nothing.
pub fn status(dir: &Path) -> Result<Status, Error> {
    read_status(dir, usize::MAX)
}

/// The same from the first few machines' parts, with the disk's use scaled up. Every machine of a launch may call it.
pub fn glance(dir: &Path) -> Result<Status, Error> {
    read_status(dir, SIBLINGS_READ)
}

/// The processes and the machines of the last commit, going by the same parts. The status may be that of an unfinished resize.
pub fn committed_size(dir: &Path) -> Option<(u32, u16)> {
    let folders = machine_folders(dir, [0; 32]).ok()?;
    let record = folders.iter().take(SIBLINGS_READ).filter_map(|folder| ledger_of(folder)?.record).max()?;
    Some((record.commit?.processes, record.machines))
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
    let ledgers: Vec<_> = folders.iter().filter_map(ledger_of).collect();
    // A later leader's file outlives a restore, if the backup has none of that host.
    if let Some(promised) = ledgers.iter().map(|ledger| ledger.promised.counter).max() {
        let has_promised = |file: &StatusFile| {
            if file.status.state == State::Finished {
                file.status.epoch.saturating_sub(file.missed_epochs)
            } else {
                file.promised
            }
        };
        files.retain(|(_, file)| has_promised(file) <= promised);
    }
    // A machine may lead for a moment while the leader's agent restarts, and write after that has ended the launch.
    let has_ended = |file: &StatusFile| matches!(file.status.state, State::Stopped | State::Finished);
    let ended = files.iter().filter(|(_, file)| has_ended(file)).map(|(_, file)| file.promised).max().unwrap_or(0);
    files.retain(|(_, file)| has_ended(file) || !(1..=ended).contains(&file.status.epoch));
    // A leader that was taken over writes once more when it wakes. A launch that has no attempt yet has the epoch 0.
    let epoch = files.iter().map(|(_, file)| file.status.epoch).max().unwrap_or(0);
    files.retain(|(_, file)| [0, epoch].contains(&file.status.epoch));
    // A power cut may empty the status file, and a launch that was killed never brought it up to date.
    let (record, reported) =
        ledgers.iter().fold((None, None), |all, one| (one.record.max(all.0), one.reported.max(all.1)));
    // An end from before the last commit is that of an earlier launch.
    let committed = record.and_then(|record| record.commit).map_or(0, |commit| commit.epoch.counter);
    files.retain(|(_, file)| !(has_ended(file) && (1..committed).contains(&file.status.epoch)));
    let newest = files.into_iter().max_by_key(|(modified, _)| *modified);
    let status = newest.map(|(_, file)| file.status).or(record.map(|record| Status::stopped(0, record.machines)));
    let no_job = || first_read_error(&folders).unwrap_or_else(|| unknown(format!("{} holds no job", dir.display())));
    let mut status = status.ok_or_else(no_job)?;

    let paths: Vec<_> = folders.iter().map(|folder| folder.path.clone()).collect();
    status.state = match (lock::is_any_held(&paths), status.state) {
        // A host that was frozen before the end still holds its part. A glance does not wait to see that.
        (true, ended @ (State::Stopped | State::Finished))
            if most_parts == usize::MAX && lock::are_all_frozen(&paths) =>
        {
            ended
        }
        (true, State::Stopped | State::Finished) => State::Running,
        (false, State::Running | State::Waiting) => State::Stopped,
        (_, state) => state,
    };
    if matches!(status.state, State::Stopped | State::Finished) {
        status.away.clear();
    }
    record.into_iter().for_each(|record| show_record(&mut status, record));
    // The file is written once a second at best.
    if let Some(commit) = reported.filter(|commit| commit.epoch.counter == status.epoch) {
        let progress = &mut status.progress;
        progress.committed_round = progress.committed_round.max(commit.round);
        progress.round = progress.round.max(commit.round);
    }
    let bytes: u64 = paths.iter().map(|path| bytes_in(path)).sum();
    status.disk_bytes = (u128::from(bytes) * u128::from(parts) / paths.len() as u128) as u64;
    Ok(status)
}

/// A folder that cannot be read is not empty.
fn first_read_error(folders: &[Folder]) -> Option<Error> {
    folders.iter().flat_map(|folder| [LEDGER, STATUS].map(|name| folder.path.join(name))).find_map(|path| {
        let error = fs::read(&path).err().filter(|error| error.kind() != io::ErrorKind::NotFound)?;
        Some(Error::new(ErrorKind::Failed, format!("{} could not be read: {error}", path.display())))
    })
}

/// Each file counts with all of its blocks. Otherwise a disk would seem to shrink as the job stores files there.
pub fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|file| file.metadata().ok());
    // Data files have holes, and some file systems count no blocks.
    files.map(|file| if file.blocks() == 0 { file.len() } else { 512 * file.blocks() }).sum()
}

/// The ledger in a folder of any job.
pub fn ledger_of(folder: &Folder) -> Option<Ledger> {
    let ledger = fs::read(folder.path.join(LEDGER)).ok()?;
    // Each copy begins with a label of version and job, whose layout never changes.
    let identity = |mut copy| Chain::default().pop::<(u32, [u8; 32])>(&mut copy).map(|(_, identity)| identity);
    let mut folder = folder.clone();
    folder.identity = ledger.chunks(ledger.len().div_ceil(4).max(1)).find_map(identity)?;
    Ledger::read(&folder, &mut Vec::new()).ok()?
}

/// Unless an attempt runs, it is the ledgers that know what would survive.
fn show_record(status: &mut Status, record: Record) {
    status.safe_point = record.commit.map_or(0, |commit| commit.safe_point);
    let has_run_on = status.state != State::Stopped && status.progress.round > 0;
    let Some(commit) = record.commit.filter(|_| !has_run_on) else { return };
    let progress = &mut status.progress;
    if commit.processes == status.processes {
        progress.committed_round = progress.committed_round.max(commit.round);
    } else if progress.committed_round == 0 && status.state != State::Running {
        // Rounds count anew at another P, and a resize that has made no commit has not happened.
        (status.processes, *progress) =
            (commit.processes, Progress { committed_round: commit.round, ..Progress::default() });
    }
    progress.round = progress.round.max(progress.committed_round);
    status.epoch = status.epoch.max(record.epoch.counter);
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_short_file_counts_with_its_whole_block() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("data"), [1; 1000]).unwrap();
        let taken_bytes = 512 * fs::metadata(dir.path().join("data")).unwrap().blocks();
        assert!((taken_bytes.max(1000)..1 << 22).contains(&bytes_in(dir.path())));
    }

    #[test]
    fn a_leader_that_was_taken_over_does_not_have_the_last_word() {
        let dir = tempfile::tempdir().unwrap();
        let write_last = |machine: u16, state, epoch, promised| {
            let status = Status { state, epoch, ..Status::stopped(3, 3) };
            let folder = Folder::path_of(dir.path(), machine);
            fs::create_dir(&folder).unwrap();
            let file = fs::File::create(folder.join(STATUS)).unwrap();
            serde_json::to_writer(
                &file,
                &StatusFile { message: None, status, identity: [0; 32], promised, missed_epochs: 0 },
            )
            .unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(machine.into())).unwrap();
            super::status(dir.path()).unwrap().state
        };
        assert_eq!(write_last(0, State::Finished, 2, 0), State::Finished);
        assert_eq!(write_last(1, State::Running, 1, 0), State::Finished);
        assert_eq!(write_last(2, State::Stopped, 0, 0), State::Stopped);
        // An agent that has started again ends the launch, and one that led meanwhile writes late.
        assert_eq!(write_last(3, State::Finished, 0, 3), State::Finished);
        assert_eq!(write_last(4, State::Running, 3, 0), State::Finished);
        assert_eq!(write_last(5, State::Running, 4, 0), State::Stopped);
    }
}

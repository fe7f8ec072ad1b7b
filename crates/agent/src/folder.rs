//! A job's folder as people and other launches meet it: its locks and its status file.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::agent::Site;
use crate::bounds::{LOCK_PATIENCE, STATUS_INTERVAL};
use crate::protocol::{Ending, Node};
use crate::store::{Disk, Folder, Ledger, RealDisk, at};
use crate::{Error, ErrorKind, Progress, State, Status};

const LOCK: &str = "lock";
const STATUS: &str = "status.json";

/// Makes a private folder if there is none, and locks it for as long as the file stays open.
///
/// # Errors
/// `InvalidInput` if another launch holds it.
pub fn lock(folder: &Path) -> io::Result<Lock> {
    RealDisk::make_folder(folder).map_err(at(folder))?;
    // A launch on several hosts holds only its machines' parts, and perhaps not the first.
    let parts = Folder::machines_in(&RealDisk, folder)?;
    parts.into_iter().try_for_each(|machine| take_lock(&Folder::path_of(folder, machine)).map(drop))?;
    take_lock(folder)
}

/// The same for a machine's part of a job's folder, and for the parts that it inherits from a launch on more machines.
/// The caller must sync the job's before it relies on that part.
pub fn lock_parts(dir: &Path, machine: u16, machines: u16) -> io::Result<Vec<Lock>> {
    RealDisk::make_folder(dir).map_err(at(dir))?;
    let mut inherited = Folder::machines_in(&RealDisk, dir)?;
    inherited.retain(|other| Folder::inherits(machine, machines, *other));
    let locks = inherited.into_iter().map(|other| take_lock(&Folder::path_of(dir, other)));
    let mut locks = locks.collect::<io::Result<Vec<_>>>()?;
    let part = Folder::path_of(dir, machine);
    DirBuilder::new().mode(0o700).recursive(true).create(&part).map_err(at(&part))?;
    locks.push(take_lock(&part)?);
    Ok(locks)
}

fn take_lock(folder: &Path) -> io::Result<Lock> {
    let (path, deadline) = (folder.join(LOCK), Instant::now() + LOCK_PATIENCE);
    let file =
        OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&path).map_err(at(&path))?;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(Lock(file)),
            Err(TryLockError::Error(error)) => return Err(at(&path)(error)),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_PATIENCE / 50),
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidInput,
                    format!("{} is in use by another launch", folder.display()),
                ));
            }
        }
    }
}

/// Held until it is dropped.
pub struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a process that another thread is just starting shares the file until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// The machines' folders within a job's.
fn machine_folders(dir: &Path, identity: [u8; 32]) -> io::Result<Vec<Folder>> {
    let machines = Folder::machines_in(&RealDisk, dir)?;
    Ok(machines.into_iter().map(|machine| Folder::new(Arc::new(RealDisk), dir, machine, identity)).collect())
}

/// Refuses a folder of another job, before anything is made in it. Returns whether it holds this one.
pub fn check_job(dir: &Path, identity: [u8; 32]) -> io::Result<bool> {
    let folders = if dir.exists() { machine_folders(dir, identity)? } else { Vec::new() };
    let mut ledgers = folders.iter().filter_map(|folder| Ledger::read(folder, &mut Vec::new()).transpose());
    Ok(ledgers.next().transpose()?.is_some())
}

/// The content of the status file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Sheet {
    /// The culprit as a sentence, for whoever opens the file.
    message: Option<String>,
    status: Status,
    identity: [u8; 32],
}

/// Keeps the status file up to date, on a thread of its own. Nothing depends on that file, so errors are dropped.
pub struct Scribe {
    /// The second closes when the thread has ended.
    writer: Option<(Sender<Sheet>, Receiver<()>)>,
    sheet: Sheet,
    /// Nobody else's status file can be seen from here.
    is_alone: bool,
    is_new_job: bool,
    next_due: Duration,
}

impl Scribe {
    pub fn start(site: &Site, is_new_job: bool) -> io::Result<Self> {
        let writer = |dir: &PathBuf| {
            let (folder, (sender, sheets)) = (Folder::path_of(dir, site.machine), channel::<Sheet>());
            let (present, presence) = channel();
            let write = move || {
                let _present = present;
                while let Ok(sheet) = sheets.recv() {
                    let text =
                        serde_json::to_string(&sheets.try_iter().last().unwrap_or(sheet)).expect("a status serialises");
                    let draft = folder.join(format!("{STATUS}.new"));
                    let written = RealDisk.create(&draft).and_then(|file| file.write_at((text + "\n").as_bytes(), 0));
                    let _ = written.and_then(|()| fs::rename(&draft, folder.join(STATUS)));
                }
            };
            crate::mailbox::spawn("status", write).map(|()| (sender, presence))
        };
        let status = Status {
            state: State::Stopped,
            processes: site.launch.processes,
            machines: site.hosts.len() as u16,
            epoch: 0,
            restarts: 0,
            progress: Progress::default(),
            waits: Vec::new(),
            culprit: None,
            stopped_because: None,
            disk_bytes: 0,
        };
        Ok(Self {
            writer: site.dir.as_ref().map(writer).transpose()?,
            sheet: Sheet { message: None, status, identity: site.launch.identity },
            is_alone: !site.shares_launcher() && !site.launch.shared_storage,
            is_new_job,
            next_due: Duration::ZERO,
        })
    }

    fn update(&mut self, node: &Node) -> bool {
        let (directive, status) = (node.directive(), &mut self.sheet.status);
        let state = if directive.waiting.is_some() { State::Waiting } else { State::Running };
        let culprit = directive.waiting.as_ref().or(directive.setback.as_ref().map(|setback| &setback.culprit));
        let is_news = (state, culprit) != (status.state, status.culprit.as_ref());
        (status.state, status.culprit, status.progress) = (state, culprit.cloned(), directive.progress);
        status.epoch = directive.epoch.map_or(status.epoch, |epoch| epoch.counter);
        status.restarts = directive.setback.as_ref().map_or(0, |setback| setback.count);
        status.waits.clone_from(&directive.waits);
        self.sheet.message = culprit.map(ToString::to_string);
        is_news
    }

    fn write(&self) {
        self.writer.iter().for_each(|(sender, _)| drop(sender.send(self.sheet.clone())));
    }

    pub fn note(&mut self, node: &Node, now: Duration) {
        // Until an attempt has been let into the folder, the launch may yet be refused, and must leave no trace.
        let directive = node.directive();
        let may_write = self.is_new_job || directive.authority > 0 || directive.waiting.is_some();
        if may_write && (self.is_alone || node.is_in_charge()) && (self.update(node) || now >= self.next_due) {
            self.next_due = now + STATUS_INTERVAL;
            self.write();
        }
    }

    /// Writes how the launch ended, and waits for that for at most `patience`.
    pub fn finish(&mut self, node: &Node, ending: &Ending, patience: Duration) {
        let error = ending.verdict.as_ref().err();
        if error.is_none_or(|error| error.kind != ErrorKind::Usage) && (self.is_alone || node.is_in_charge()) {
            self.update(node);
            self.sheet.status.state = if error.is_some() { State::Stopped } else { State::Finished };
            self.sheet.status.stopped_because = error.map(ToString::to_string);
            self.write();
        }
        if let Some((sender, presence)) = self.writer.take() {
            drop(sender);
            let _ = presence.recv_timeout(patience);
        }
    }
}

/// Looks at a state folder, and changes nothing.
pub fn status(dir: &Path) -> Result<Status, Error> {
    let unknown = |why: String| Error::new(ErrorKind::Usage, why);
    let folders = machine_folders(dir, [0; 32]).map_err(|error| unknown(error.to_string()))?;
    let read = |folder: &Folder| {
        let path = folder.path.join(STATUS);
        Some((path.metadata().ok()?.modified().ok()?, serde_json::from_slice::<Sheet>(&fs::read(path).ok()?).ok()?))
    };
    let newest = folders.iter().filter_map(read).max_by_key(|(modified, _)| *modified);
    let Sheet { mut status, identity, .. } =
        newest.ok_or_else(|| unknown(format!("{} holds no job", dir.display())))?.1;

    let is_locked = |folder: &Folder| {
        File::open(folder.path.join(LOCK))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    };
    status.state = match (folders.iter().any(is_locked), status.state) {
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
    Ok(status)
}

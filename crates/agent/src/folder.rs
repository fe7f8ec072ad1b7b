//! A job's folder as people and other launches meet it: whose it is, and its status file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::agent::Site;
use crate::bounds::{SIBLINGS_READ, STATUS_INTERVAL};
use crate::protocol::{Ending, Node};
use crate::store::{Disk, Folder, Ledger, RealDisk};
use crate::{Error, ErrorKind, Progress, State, Status, lock};

const STATUS: &str = "status.json";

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
        Some((path.metadata().ok()?.modified().ok()?, serde_json::from_slice::<Sheet>(&fs::read(path).ok()?).ok()?))
    };
    let newest = folders.iter().filter_map(read).max_by_key(|(modified, _)| *modified);
    let Sheet { mut status, identity, .. } =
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

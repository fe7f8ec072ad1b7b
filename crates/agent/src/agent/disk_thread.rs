//! The thread that does an agent's disk work, so that a slow disk delays commits and never heartbeats.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::Builder;
use std::time::{Duration, Instant};

use hashferry_protocol::{CrewView, HostList, Surveyed, Witness, stop_patience};
use hashferry_store::{
    BLOCK_BYTES, Disk, Done, Epoch, Folder, Inventory, Job, JobRunner, NoDisk, RealDisk, Seat, StallDetector, Standing,
    Stock, is_full, measure_write_speed,
};

use super::fixtures::Fixtures;
use super::input::Input;
use super::scrubbing::Scrubbing;
use crate::bounds::{FLUSH_INTERVAL, FREE_SPACE_INTERVAL, disk_patience};
use crate::identity::{Check, forget_accepted_after};
use crate::launcher_messages::ToLauncher;
use crate::lock::{self, Lock};
use crate::mailbox::Mailbox;
use crate::renumber::NewerFolders;
use crate::site::Site;
use crate::{DiskWatch, Error, Event, renumber, stored_hosts};

enum Task {
    /// With its attempt and that attempt's check of the solver's files.
    Job(Epoch, Job, Option<Arc<Check>>),
    ListWithoutRanks(Epoch, Arc<Check>),
    MeasureWriteSpeed,
    LookAtFiles(Epoch, u64),
    LookForMark(Witness),
    Lend(Epoch, Surveyed),
    DropStock,
    StoreHosts(Arc<HostList>),
    /// The job has so many places now, and so many of them write to this disk.
    NoteHosts(u16, u64),
    MeasureFolder,
}

/// What the thread leaves to the next, if its agent starts afresh.
#[derive(Default)]
pub struct Legacy {
    /// What the machine's own ledger said after the last job.
    seat: Option<Seat>,
    /// It has the files open.
    runner: Option<JobRunner>,
    /// It could not put them back, since the folder's claim had gone.
    is_stranded: bool,
}

impl Legacy {
    fn take(Fixtures { site, legacy, .. }: &Fixtures) -> Self {
        let mut legacy = legacy.lock().map(|mut legacy| std::mem::take(&mut *legacy)).unwrap_or_default();
        // Whoever removes the folder itself means the job to lose it.
        legacy.runner.take_if(|_| site.dir.as_ref().is_none_or(|dir| !Folder::path_of(dir, site.machine).is_dir()));
        legacy
    }

    /// The thread looks at the files as it ends, which is after the leader's verdict.
    pub fn damage(fixtures: &Fixtures) -> Option<String> {
        let legacy = fixtures.legacy.lock().ok()?;
        Some(crate::Outcome::damage_in(&legacy.runner.as_ref()?.damaged_folder()?.display().to_string()))
    }

    /// Call when no agent follows. A cleaner may have emptied the folder just before the end.
    pub fn put_back(fixtures: &Fixtures) -> io::Result<()> {
        let (site, is_stranded) = (&fixtures.site, fixtures.legacy.lock().is_ok_and(|legacy| legacy.is_stranded));
        let Some(dir) = site.dir.as_deref().filter(|_| is_stranded) else { return Ok(()) };
        let _watch = DiskWatch::over(Some(dir), site.launch.timeout);
        let Some(mut runner) = Self::take(fixtures).runner else { return Ok(()) };
        let lock = lock::parts(dir, site.machine, site.hosts.len() as u16)?;
        runner.refill(&Folder::new(lock.disk(), dir, site.machine, site.launch.identity)).map(drop)
    }
}

pub struct DiskThread {
    jobs: Sender<Task>,
    /// Closes when the thread has ended.
    presence: Receiver<()>,
    pub stall_detector: StallDetector,
    pub folder: Folder,
    pub stock: Arc<Stock>,
    /// What the folder's files took at the last survey, or when they were last measured.
    pub folder_bytes: Arc<AtomicU64>,
    pub write_speed: Option<u64>,
    /// That of the folder's lock.
    pub mark: Option<u32>,
}

fn free_bytes_at(folder: &Folder) -> u64 {
    let disk = folder.counted(|| rustix::fs::statvfs(&folder.path));
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// How many of the job's machines write to this one's disk.
pub fn disk_sharers(site: &Site) -> u64 {
    if site.launch.shared_storage || site.shares_launcher() { site.hosts.len() as u64 } else { 1 }
}

impl DiskThread {
    /// Locks and reads this machine's folder. The caller's thread must be the agent's loop.
    pub fn start(fixtures: &Fixtures, life: u64) -> io::Result<(Self, Standing)> {
        let _watch = DiskWatch::over(fixtures.site.dir.as_deref(), fixtures.site.launch.timeout);
        let mut left = Legacy::take(fixtures);
        let started = Self::start_with(fixtures, life, &mut left);
        started.inspect_err(|_| _ = fixtures.legacy.lock().map(|mut legacy| *legacy = left))
    }

    /// In place of one that a failed disk has kept from starting. It only lends, as any does after a failure.
    pub fn failed(Fixtures { site, inbox, .. }: &Fixtures) -> io::Result<Self> {
        let dir = site.dir.as_deref().unwrap_or(Path::new(""));
        let folder = Folder::new(Arc::new(RealDisk), dir, site.machine, site.launch.identity);
        folder.calls.spare_this_thread();
        let ((jobs, queue), (present, presence), lent, inbox) = (channel(), channel(), folder.clone(), inbox.clone());
        Builder::new().name("disk".into()).spawn(move || {
            let _present = present;
            only_lend(&queue, &lent, &inbox);
        })?;
        let stall_detector = StallDetector::new(folder.calls.clone());
        let stock = Stock::new(folder.clone(), Arc::default());
        Ok(Self {
            jobs,
            presence,
            stall_detector,
            folder,
            stock,
            folder_bytes: Arc::default(),
            write_speed: None,
            mark: None,
        })
    }

    fn start_with(fixtures: &Fixtures, life: u64, left: &mut Legacy) -> io::Result<(Self, Standing)> {
        let (site, outbox) = (&fixtures.site, fixtures.outbox.clone());
        let host = site.hosts[usize::from(site.machine)].clone();
        let (seat, last_runner, is_stranded) = (left.seat.clone(), &mut left.runner, left.is_stranded);
        let turn = renumber::take_turn(site);
        let renumbered = renumber::reclaim_folder(site, turn.is_some())?;
        let lock =
            site.dir.as_deref().map(|dir| lock::parts(dir, site.machine, site.hosts.len() as u16)).transpose()?;
        drop(turn);
        let disk = lock.as_ref().map_or(Arc::new(NoDisk) as Arc<dyn Disk>, Lock::disk);
        let folder =
            Folder::new(disk, site.dir.as_deref().unwrap_or(Path::new("")), site.machine, site.launch.identity);
        let refilled = last_runner.as_mut().filter(|_| is_stranded).and_then(|runner| match runner.refill(&folder) {
            Ok(is_refilled) => {
                is_refilled.then(|| format!("{} was emptied, and has been put back", folder.path.display()))
            }
            Err(error) => Some(format!("an emptied folder cannot be filled again: {error}")),
        });
        let (mut runner, damage) =
            JobRunner::open(folder.clone(), site.machine, site.hosts.len() as u16, fixtures.written_bytes.clone())?;
        last_runner.take().into_iter().for_each(|last| runner.take_files_of(last));
        // A launch that was killed could not free what had filled the disk.
        if lock.as_ref().is_some_and(|lock| lock.is_cramped() || free_bytes_at(&folder) < BLOCK_BYTES as u64) {
            runner.sweep()?;
        }
        if site.has_committed {
            runner.expect_history();
        }
        seat.iter().for_each(|seat| runner.remember(seat));
        let standing = runner.standing();
        if site.launch.inputs.is_some() {
            forget_accepted_after(&folder, standing.promised)?;
        }
        let stall_detector = StallDetector::new(folder.calls.clone());
        let worker = Worker {
            life,
            folder: folder.clone(),
            runner,
            inbox: fixtures.inbox.clone(),
            tell: Box::new(move |what| _ = outbox.send(ToLauncher::Event(Event::Notice(format!("on {host}, {what}"))))),
            note_host: Box::new(renumber::note_host(site)),
            newer_folders: NewerFolders::beside(site)?,
            free_bytes: site.dir.is_some().then(|| fixtures.free_bytes.clone()),
            capacity_bytes: fixtures.capacity_bytes.clone(),
            folder_bytes: Arc::default(),
            disk_sharers: disk_sharers(site),
            next_look: Instant::now(),
            scrubbing: Scrubbing::after_a_check(),
            is_storage_shared: site.launch.shared_storage,
            seat,
            patience: disk_patience(site.launch.timeout),
        };
        renumbered.into_iter().chain(refilled).chain(damage).for_each(&worker.tell);
        folder.calls.spare_this_thread();
        let (folder_bytes, stock) = (worker.folder_bytes.clone(), worker.runner.stock.clone());
        let ((jobs, queue), (present, presence)) = (channel(), channel());
        let (legacy, mark) = (fixtures.legacy.clone(), lock.as_ref().and_then(Lock::mark));
        Builder::new().name("disk".into()).spawn(move || {
            let _held = (lock, present);
            let left = worker.run(&queue);
            let _ = legacy.lock().map(|mut legacy| *legacy = left);
        })?;
        Ok((Self { jobs, presence, stall_detector, folder, stock, folder_bytes, write_speed: None, mark }, standing))
    }

    /// After a failure, which has been reported, jobs are dropped.
    pub fn send(&self, epoch: Epoch, job: Job, check: Option<Arc<Check>>) {
        let _ = self.jobs.send(Task::Job(epoch, job, check));
    }

    pub fn list_without_ranks(&self, epoch: Epoch, check: Arc<Check>) {
        let _ = self.jobs.send(Task::ListWithoutRanks(epoch, check));
    }

    pub fn look_at_files(&self, epoch: Epoch, look: u64) {
        let _ = self.jobs.send(Task::LookAtFiles(epoch, look));
    }

    pub fn look_for_mark(&self, witness: Witness) {
        let _ = self.jobs.send(Task::LookForMark(witness));
    }

    /// This only reads, so it is done even after a failure.
    pub fn lend(&self, epoch: Epoch, commits: Surveyed) {
        let _ = self.jobs.send(Task::Lend(epoch, commits));
    }

    pub fn store_hosts(&self, list: Arc<HostList>) {
        let _ = self.jobs.send(Task::StoreHosts(list));
    }

    pub fn note_hosts(&self, site: &Site) {
        let _ = self.jobs.send(Task::NoteHosts(site.hosts.len() as u16, disk_sharers(site)));
    }

    /// Brings `folder_bytes` up to date.
    pub fn measure_folder(&self) {
        let _ = self.jobs.send(Task::MeasureFolder);
    }

    pub fn drop_stock(&self) {
        let _ = self.jobs.send(Task::DropStock);
    }

    /// Shows the disk's speed in the view, and has it measured when that is first needed.
    pub fn show_write_speed(&self, view: &mut CrewView) {
        view.write_speed = self.write_speed;
        view.is_measuring_write_speed &= self.write_speed.is_none();
        if view.needs_write_speed() {
            view.is_measuring_write_speed = self.jobs.send(Task::MeasureWriteSpeed).is_ok();
        }
    }

    /// Waits for the jobs in hand, which unlocks the folder, unless the disk hangs. The stall detector counts from `born`.
    pub fn finish(mut self, timeout: Duration, born: Instant) {
        drop(self.jobs);
        while self.stall_detector.silence(born.elapsed()) < stop_patience(timeout)
            && self.presence.recv_timeout(FLUSH_INTERVAL) == Err(RecvTimeoutError::Timeout)
        {}
    }
}

fn lend(folder: &Folder, inbox: &Mailbox<Input>, epoch: Epoch, commits: Surveyed) {
    inbox.send(Input::Lent(epoch, commits, Arc::new(Inventory::to_lend(folder, commits))));
}

/// Drops all other tasks, until the agent ends.
fn only_lend(queue: &Receiver<Task>, folder: &Folder, inbox: &Mailbox<Input>) {
    for task in queue {
        if let Task::Lend(epoch, commits) = task {
            folder.calls.close_files();
            lend(folder, inbox, epoch, commits);
        }
    }
}

/// What the thread works with. Each of its calls is counted, or a disk could hang unnamed.
struct Worker {
    life: u64,
    folder: Folder,
    runner: JobRunner,
    inbox: Mailbox<Input>,
    tell: Box<dyn Fn(String) + Send>,
    note_host: Box<dyn Fn() + Send>,
    newer_folders: Option<NewerFolders>,
    /// `None` if nothing is stored.
    free_bytes: Option<Arc<AtomicU64>>,
    capacity_bytes: Arc<AtomicU64>,
    folder_bytes: Arc<AtomicU64>,
    disk_sharers: u64,
    next_look: Instant,
    scrubbing: Scrubbing,
    is_storage_shared: bool,
    /// For how long deleted files wait for room.
    patience: Duration,
    seat: Option<Seat>,
}

impl Worker {
    fn run(mut self, queue: &Receiver<Task>) -> Legacy {
        if let Err(error) = self.work(queue) {
            let error = self.check_files().err().unwrap_or(error);
            self.inbox.send(Input::Disk { life: self.life, result: Err(error) });
        }
        // The folder stays locked until the agent has written its status.
        only_lend(queue, &self.folder, &self.inbox);
        self.runner.stock.clear();
        // This is the last chance for files that a purger has taken.
        let checked = self.check_files();
        // After a full disk, the next launch might have no room even for its claim.
        if checked.is_ok() && self.folder.calls.has_found_disk_full() {
            let _ = self.runner.sweep();
        }
        self.folder.calls.close_files();
        let is_stranded = checked.is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        Legacy { seat: self.seat, runner: Some(self.runner), is_stranded }
    }

    /// Fails if a file cannot be put back or is damaged. Any other error is left for the next commit to meet.
    fn check_files(&mut self) -> io::Result<()> {
        let mut deadline = None;
        while let Some(Err(error)) = self.free_bytes.is_some().then(|| self.runner.check_all_files()) {
            if !is_full(&error) {
                return if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) {
                    Err(error)
                } else {
                    Ok(())
                };
            }
            let deadline = deadline.get_or_insert_with(|| {
                let seconds = self.patience.as_secs();
                (self.tell)(format!(
                    "deleted files of the last commit are lost unless you make room within {seconds} s: {error}"
                ));
                Instant::now() + std::mem::take(&mut self.patience)
            });
            if Instant::now() >= *deadline {
                return Err(error);
            }
            std::thread::sleep(FREE_SPACE_INTERVAL);
        }
        Ok(())
    }

    fn work(&mut self, queue: &Receiver<Task>) -> io::Result<()> {
        // Here it takes place while the ranks start.
        self.folder.sync_name()?;
        loop {
            match queue.recv_timeout(FLUSH_INTERVAL) {
                Ok(Task::Job(epoch, job, check)) => self.execute(epoch, job, check.as_deref())?,
                Ok(Task::ListWithoutRanks(epoch, check)) => self.inbox.send(match check.list_without_ranks() {
                    Ok(entries) => Input::ListedWithoutRanks(epoch, entries),
                    Err(error) => Input::FilesRefused(epoch, error),
                }),
                // If the disk is full or has failed, the next cut will say so.
                Ok(Task::MeasureWriteSpeed) => {
                    self.inbox.send(Input::WriteSpeed(measure_write_speed(&self.folder).unwrap_or(u64::MAX)));
                }
                Ok(Task::LookAtFiles(epoch, look)) => {
                    self.check_files()?;
                    self.inbox.send(Input::LookedAtFiles(epoch, look));
                }
                Ok(Task::LookForMark(witness)) => self.look_for_mark(witness)?,
                Ok(Task::Lend(epoch, commits)) => lend(&self.folder, &self.inbox, epoch, commits),
                Ok(Task::StoreHosts(list)) if self.free_bytes.is_some() => stored_hosts::store(&self.folder, &list)?,
                Ok(Task::StoreHosts(_)) => {}
                Ok(Task::NoteHosts(places, sharers)) => (self.runner.machines, self.disk_sharers) = (places, sharers),
                Ok(Task::MeasureFolder) => self.folder.routinely(|| self.measure_folder()),
                Ok(Task::DropStock) => self.runner.stock.clear(),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.runner.look_after()?;
            // An only copy has nothing to be mended from.
            if self.runner.machines > 1
                && !self.is_storage_shared
                && let Some((epoch, error)) = self.folder.routinely(|| self.scrubbing.step(&mut self.runner))
            {
                self.inbox.send(Input::Checked(epoch, Err(error)));
            }
            self.folder.calls.close_files();
            if self.free_bytes.is_some() && Instant::now() >= self.next_look {
                self.folder.clone().routinely(|| self.check_files())?;
            }
            self.runner.take_notices().into_iter().for_each(&self.tell);
            self.look_at_space();
        }
    }

    fn execute(&mut self, epoch: Epoch, mut job: Job, check: Option<&Check>) -> io::Result<()> {
        if self.pass_on(self.newer_folders.as_ref().and_then(|folders| folders.refuse(&job))) {
            return Ok(());
        }
        if let (&Job::Promise { newest: Some(commit), .. }, Some(check)) = (&job, check)
            && let Some(preview) = check.preview(commit).transpose()
        {
            self.inbox.send(match preview {
                Ok(preview) => Input::Preview(epoch, job, preview.into()),
                Err(error) => Input::FilesRefused(epoch, error),
            });
            return Ok(());
        }
        if let (Job::Seal { .. }, Some(check)) = (&job, check) {
            let (commit, annexes) = self.runner.annexes();
            let listed =
                check.inherit(epoch, commit, &annexes)?.map(|entries| self.inbox.send(Input::Listed(epoch, entries)));
            if self.pass_on(listed.err()) {
                return Ok(());
            }
        }
        if matches!(job, Job::Open { .. }) {
            self.folder.counted(&self.note_host);
        }
        if let Job::Survey { absent, .. } = &job {
            // One that cannot be looked at is left to the survey.
            let check =
                |machine: &u16| self.folder.counted(|| lock::check_owner(&self.folder.sibling(*machine).path)).err();
            let refusal = absent.iter().filter_map(check).find(|error| error.kind() == io::ErrorKind::InvalidInput);
            if self.pass_on(refusal.map(|error| crate::folder::folder_error(&error))) {
                return Ok(());
            }
            self.next_look = Instant::now();
            self.look_at_space();
            self.runner.free_bytes = free_bytes_at(&self.folder) / self.disk_sharers;
            self.measure_folder();
            self.runner.folder_bytes = self.folder_bytes.load(Relaxed);
        }
        if let (Job::Survey { absent, looks_back: true, .. }, Some(folders)) = (&mut job, &self.newer_folders) {
            absent.extend(self.folder.counted(|| folders.set_aside()));
        }
        let done = self.runner.execute(epoch, job)?;
        if matches!(done, Done::Sealed { .. }) {
            self.scrubbing = Scrubbing::after_a_check();
        }
        if matches!(done, Done::Settled(_)) {
            self.runner.make_room(|| free_bytes_at(&self.folder) / self.disk_sharers)?;
        }
        // A vote covers every cut that has arrived by now, so the inputs are looked at last.
        if matches!(done, Done::Synced(_))
            && let Some(Err(error)) = check.map(Check::check_inputs)
        {
            self.inbox.send(Input::FilesRefused(epoch, error));
            return Ok(());
        }
        // What a successor may have missed must not be reported.
        self.folder.check_held()?;
        let standing = self.runner.standing();
        self.seat = standing.seats.first().cloned();
        self.inbox.send(Input::Disk { life: self.life, result: Ok((epoch, done, standing)) });
        Ok(())
    }

    fn look_for_mark(&self, witness: Witness) -> io::Result<()> {
        let theirs = self.folder.sibling(witness.machine).path;
        let is_found = self.folder.counted(|| lock::has_mark(&theirs, witness.sight.mark));
        // A mount that has just come shows the mark, and hides this machine's own folder.
        self.folder.check_held()?;
        self.inbox.send(Input::LookedForMark { life: self.life, found: is_found.then_some(witness) });
        Ok(())
    }

    /// Tells the loop of a refusal, and returns whether there is one.
    fn pass_on(&self, refusal: Option<Error>) -> bool {
        refusal.map(|error| self.inbox.send(Input::Refused(error))).is_some()
    }

    fn measure_folder(&self) {
        if self.free_bytes.is_some() {
            self.folder_bytes.store(self.folder.counted(|| crate::folder::bytes_in(&self.folder.path)), Relaxed);
        }
    }

    fn look_at_space(&mut self) {
        if let Some(free_bytes) = self.free_bytes.as_ref().filter(|_| Instant::now() >= self.next_look) {
            let bytes = free_bytes_at(&self.folder);
            free_bytes.store(bytes, Relaxed);
            if let Some(occupied_bytes) = self.runner.occupied_bytes() {
                self.capacity_bytes.store(bytes.saturating_add(occupied_bytes), Relaxed);
            }
            self.next_look = Instant::now() + FREE_SPACE_INTERVAL;
        }
    }
}

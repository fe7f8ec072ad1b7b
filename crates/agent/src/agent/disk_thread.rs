//! The thread that does an agent's disk work, so that a slow disk delays commits and never heartbeats.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::Builder;
use std::time::{Duration, Instant};

use super::fixtures::Fixtures;
use super::input::Input;
use crate::bounds::{FLUSH_INTERVAL, FREE_SPACE_INTERVAL, stop_patience};
use crate::launcher_messages::ToLauncher;
use crate::site::Site;
use crate::sources::{Guard, GuardSettings, Watch};
use crate::store::{Disk, Epoch, Folder, Job, JobRunner, NoDisk, RealDisk, StallDetector, Standing};
use crate::{Event, Pace, renumber};

pub struct DiskThread {
    jobs: Sender<(Epoch, Job)>,
    /// Closes when the thread has ended.
    presence: Receiver<()>,
    pub stall_detector: StallDetector,
    pub watch: Arc<Watch>,
}

/// What to say if no other machine's folder shows. It is no error, since a network file system may be slow to show one.
fn not_shared_warning(site: &Site) -> Option<String> {
    let dir = site.dir.as_ref().filter(|_| site.launch.shared_storage && site.hosts.len() > 1)?;
    Some(format!(
        "on {}, {} shows no other machine's folder. If it is on a local disk, leave out --shared-storage, \
         or commits have no second copy",
        site.hosts[usize::from(site.machine)],
        dir.display()
    ))
}

impl DiskThread {
    /// Locks and reads this machine's folder.
    pub fn start(fixtures: &Fixtures, life: u64) -> io::Result<(Self, Standing)> {
        let site = &fixtures.site;
        let (renumbered, note_host) = (renumber::reclaim_folder(site)?, renumber::note_host(site));
        let lock = site.dir.as_deref().map(|dir| crate::lock::parts(dir, site.machine, site.hosts.len() as u16));
        let lock = lock.transpose()?;
        let disk: Arc<dyn Disk> = if site.launch.pace == Pace::Never { Arc::new(NoDisk) } else { Arc::new(RealDisk) };
        let folder =
            Folder::new(disk, site.dir.as_deref().unwrap_or(Path::new("")), site.machine, site.launch.identity);
        let (mut runner, damage) =
            JobRunner::open(folder.clone(), site.machine, site.hosts.len() as u16, fixtures.written_bytes.clone())?;
        if site.has_committed {
            runner.expect_history();
        }
        for what in renumbered.into_iter().chain(damage) {
            let _ = fixtures.outbox.send(ToLauncher::Event(Event::Notice(format!(
                "on {}, {what}",
                site.hosts[usize::from(site.machine)]
            ))));
        }
        let (standing, inbox, (jobs, queue)) = (runner.standing(), fixtures.inbox.clone(), channel());
        let settings = GuardSettings {
            sources: &site.launch.sources,
            host: &site.hosts[usize::from(site.machine)],
            accepts_changes: site.launch.accept_changes,
            is_adopted: site.placed.is_some(),
            has_other_hosts: site.hosts.len() > 1 && !site.shares_launcher(),
        };
        let mut guard = Guard::open(settings, folder.clone(), &standing)?;
        let (watch, host) = (guard.watch.clone(), site.hosts[usize::from(site.machine)].clone());
        let stall_detector = StallDetector::new(folder.calls.clone());
        let (outbox, mut not_shared) = (fixtures.outbox.clone(), not_shared_warning(site));
        let (dir, free_bytes, mut next_look) = (
            site.dir.as_ref().map(|dir| Folder::path_of(dir, site.machine)),
            fixtures.free_bytes.clone(),
            Instant::now(),
        );
        let mut look_at_space = move || {
            if Instant::now() >= next_look {
                let disk = dir.as_deref().and_then(|dir| rustix::fs::statvfs(dir).ok());
                free_bytes.store(disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize)), Relaxed);
                next_look = Instant::now() + FREE_SPACE_INTERVAL;
            }
        };
        let mut work = move || -> io::Result<()> {
            // Here it takes place while the ranks start.
            folder.sync_name()?;
            loop {
                match queue.recv_timeout(FLUSH_INTERVAL) {
                    Ok((epoch, job)) => {
                        if let Some(refusal) = guard.before(&job, &runner.standing())? {
                            inbox.send(Input::Refused(refusal));
                            continue;
                        }
                        // By now the other members have made their folders.
                        if let Some(warning) = not_shared.take_if(|_| matches!(job, Job::Open { .. }))
                            && folder.visible_machines()?.len() == 1
                        {
                            let _ = outbox.send(ToLauncher::Event(Event::Notice(warning)));
                        }
                        if matches!(job, Job::Open { .. }) {
                            note_host();
                        }
                        let done = runner.execute(epoch, job)?;
                        inbox.send(Input::Disk { life, result: Ok((epoch, done, runner.standing())) });
                    }
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return guard.look_closely(),
                }
                guard.look()?;
                for notice in guard.notices.drain(..) {
                    let _ = outbox.send(ToLauncher::Event(Event::Notice(format!("on {host}, {notice}"))));
                }
                runner.look_after()?;
                look_at_space();
            }
        };
        let (inbox, (present, presence)) = (fixtures.inbox.clone(), channel());
        Builder::new().name("disk".into()).spawn(move || {
            let _held = (lock, present);
            let _ = work().map_err(|error| inbox.send(Input::Disk { life, result: Err(error) }));
        })?;
        Ok((Self { jobs, presence, stall_detector, watch }, standing))
    }

    /// After a failure, which has been reported, jobs are dropped.
    pub fn send(&self, epoch: Epoch, job: Job) {
        let _ = self.jobs.send((epoch, job));
    }

    /// Waits for the jobs in hand, which unlocks the folder, unless the disk hangs. The stall detector counts from `born`.
    pub fn finish(mut self, timeout: Duration, born: Instant) {
        drop(self.jobs);
        while self.stall_detector.silence(born.elapsed()) < stop_patience(timeout)
            && self.presence.recv_timeout(FLUSH_INTERVAL) == Err(RecvTimeoutError::Timeout)
        {}
    }
}

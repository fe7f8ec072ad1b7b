//! The ways in which a process comes to read points: as the first host, in its place, or as a client.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock, PoisonError};
use std::thread;
use std::time::Duration;

use hashferry_agent::{Intake, Pace, RecapSource, blame};
use hashferry_workloads::Job;
use hashferry_workloads::job::{Method, PauliJob};

use super::kept::KeptAnswers;
use super::lines::Source;
use super::stand_in::{Spool, digest_of};
use super::{Server, spawn};
use crate::args::Solve;
use crate::cluster::Cluster;
use crate::display::{is_unread, say};
use crate::error::{ErrorKind, Result, usage};
use crate::fit::program_key;
use crate::launch::{self, Launcher};
use crate::{input, limits};

/// All that reading takes, but for the job.
struct Reading {
    source: Source,
    ranks: SyncSender<Vec<u8>>,
    recap: RecapSource,
    has_commits: bool,
}

/// A host that may have to stand in for the first. It reads the job again then, and holds none of it meanwhile.
pub struct Understudy {
    reading: Reading,
    job: PathBuf,
    /// Names the job with its settings, the program and P.
    key: [u8; 32],
    processes: u32,
    dir: PathBuf,
}

fn open(path: &Path, timeout: Duration, intake: Arc<OnceLock<Intake>>) -> Result<Source> {
    let _watch = input::watch(path, timeout);
    let file = input::open(path)?;
    let first = file.metadata().map_err(|error| input::unreadable(path, &error))?;
    Ok(Source { file, path: path.into(), timeout, first, intake })
}

fn key_of_answers(job: &Job, processes: u32) -> [u8; 32] {
    blake3::keyed_hash(&program_key("hashferry answers 2", job), &processes.to_le_bytes()).into()
}

impl Server {
    /// Starts to read the job's points, if it has any and this is machine 0. The receiver feeds them to rank 0.
    pub fn start(
        arguments: &Solve,
        whole_job: &Job,
        cluster: &Cluster<'_>,
        &mut Launcher { ref mut launch, machine, .. }: &mut Launcher,
    ) -> Result<Option<(Self, Receiver<Vec<u8>>)>> {
        let (Some(path), Job::Pauli(job)) = (arguments.points.as_deref(), whole_job) else { return Ok(None) };
        if path == Path::new("-") && arguments.job == path {
            return Err(usage("the job and the points cannot both come from standard input"));
        }
        let (server, (ranks, requests), has_commits) =
            (Self::default(), mpsc::sync_channel(0), launch.pace != Pace::Never);
        // Each answer replaces an operator's files, and only one host can know which came last.
        if cluster.hosts() > 2
            && has_commits
            && job.additions.operator.is_none()
            && input::is_named_file(&arguments.job, launch.timeout)
        {
            launch.points_file = digest_of(path, launch.timeout);
        }
        if machine > 0 && launch.points_file.is_none() {
            return Ok(Some((server, requests)));
        }
        if let Some(why) = cluster.why_no_input().filter(|_| input::is_standard(path)) {
            return Err(usage(format!("the points come from standard input, but {why}, or give the points as a file")));
        }
        let source = open(path, launch.timeout, launch.intake.clone())?;
        let (is_kept, processes) = (has_commits && source.first.is_file(), launch.processes);
        let reading = Reading { source, ranks, recap: launch.recap.clone(), has_commits };
        if machine > 0 {
            let (job, key, dir) = (arguments.job.clone(), key_of_answers(whole_job, processes), launch.dir.clone());
            let understudy = dir.map(|dir| Understudy { reading, job, key, processes, dir });
            return Ok(Some((Self { understudy: Arc::new(understudy.into()), ..server }, requests)));
        }
        let kept = || KeptAnswers::open(launch.dir.as_deref(), key_of_answers(whole_job, processes), launch.timeout);
        server.replies().kept = is_kept.then(kept);
        server.replies().barrier_key = launch.barred_by.filter(|_| launch.needs_default_folder());
        server.read(job.clone(), reading).map(|()| Some((server, requests)))
    }

    /// Starts to read standard input, for a job that other clients may share.
    pub fn share(job: PauliJob, timeout: Duration, recap: RecapSource) -> Result<(Self, Receiver<Vec<u8>>)> {
        let (server, (ranks, requests)) = (Self { is_shared: true, ..Self::default() }, mpsc::sync_channel(0));
        server.replies().has_committed = true;
        let source = open(Path::new("-"), timeout, Arc::default())?;
        let reading = Reading { source, ranks, recap, has_commits: true };
        server.read(job, reading).map(|()| (server, requests))
    }

    /// Starts to read this host's copy of the points, unless it has before.
    pub(super) fn stand_in(&self) -> Result<()> {
        let understudy = self.understudy.lock().unwrap_or_else(PoisonError::into_inner).take();
        let Some(Understudy { reading, job: path, key, processes, dir }) = understudy else { return Ok(()) };
        let timeout = reading.source.timeout;
        let job = Some(input::job(&path, Some(timeout))?).filter(|job| key_of_answers(job, processes) == key);
        let Some(Job::Pauli(job)) = job else {
            return Err(usage(format!(
                "this host cannot read the points for the first, since {} has changed",
                path.display()
            )));
        };
        say("this host reads the points in place of the first, and prints all replies once it has the last");
        let mut kept = KeptAnswers::open(Some(&dir), key, timeout);
        kept.use_folder(&dir);
        self.replies().kept = Some(kept);
        self.replies().spool = Some(Spool::new(&dir)?);
        self.read(job, reading)
    }

    fn read(&self, mut job: PauliJob, Reading { source, ranks, recap, has_commits }: Reading) -> Result<()> {
        let cannot_start = |error| blame("cannot read the points", &error, ErrorKind::Failed);
        let mut replies = self.replies();
        (replies.is_reading, replies.error_seconds) = (true, job.additions.errors.are_wanted.then_some(0.0));
        if job.additions.method != Method::Afresh {
            replies.unannounced = (!self.is_shared).then(|| job.parameters.clone());
            // Points are checked against the gates alone.
            if !job.additions.takes_gates {
                job.observable = Vec::new();
            }
        }
        drop(replies);
        if source.path == Path::new("-") {
            spawn("driver", stop_when_driver_dies).map_err(cannot_start)?;
        }
        let (server, what) = (self.clone(), format!("cannot read {}", source.path.display()));
        let read = move || {
            if let Err(error) = server.serve(source, job, &ranks, &recap) {
                server.replies().broken.get_or_insert(blame(&what, &error, ErrorKind::Usage));
            }
            server.replies().is_reading = false;
            let last_request = server.replies().last_request.take().filter(|_| !has_commits);
            let _ = last_request.map(|request| ranks.send(request));
        };
        spawn("points", read).map_err(cannot_start)
    }
}

/// The end of the input alone would let a build run on for nobody.
fn stop_when_driver_dies() {
    loop {
        thread::sleep(limits::DRIVER_CHECK);
        if is_unread() {
            launch::interrupt();
        }
    }
}

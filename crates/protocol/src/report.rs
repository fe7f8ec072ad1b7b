//! What a job tells its user, while it runs and when it ends.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_control::{Stats, Step};
use serde::{Deserialize, Serialize};

/// Something that happened. With several hosts, each launcher gets all of them but the other hosts' `Output`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// Where this launch's commits go. It comes first, and the folder may yet refuse the launch.
    Folder(PathBuf),
    /// The attempt that is about to start goes on from a commit, which may be of round 0.
    Resuming,
    /// Every rank has joined an attempt.
    Started {
        /// The round of the commit that it resumes from, or 0.
        round: u64,
    },
    /// Where the job is. Comes a few times a second.
    Progress(Progress),
    /// All rounds up to this one will survive any crash.
    Committed {
        /// The rounds that the commit covers.
        round: u64,
        /// The job was still being counted, and is not known to fit.
        is_count: bool,
    },
    /// Ranks have waited so long for the commit that follows, or a crash would have lost over 10 s of work.
    HeldBack(Duration),
    /// The job is held up by a fault that may yet pass. Comes when the cause changes.
    Waiting(Culprit),
    /// The job has run out of memory, and waits for hosts to join.
    Outgrown {
        /// What it ends with if none does.
        cause: String,
        /// For how long.
        wait: Duration,
        /// The hosts that run ranks.
        workers: u16,
    },
    /// An attempt failed, and another follows.
    Restarting {
        /// Why.
        culprit: Culprit,
        /// The restarts so far, with this one.
        restarts: u32,
    },
    /// Something that the user should know, such as a repaired copy or a take-over, as a sentence.
    Notice(String),
    /// The same for something that only this machine knows, so that it must be told even in a shared log.
    LocalNotice(String),
    /// Of the hosts that share a log, the two lowest that take part from now on.
    Speakers(Vec<u16>),
    /// A line that a rank wrote, without its newline.
    Output {
        /// Who wrote it.
        rank: u32,
        /// Whether it went to standard error, not standard output.
        is_stderr: bool,
        /// The bytes.
        line: Vec<u8>,
    },
    /// What a trial on this host's rank 0 has counted, in the solver's own form.
    Counted(Vec<u8>),
    /// Part of the answer, from this host's rank 0 and in the solver's own form. It may come again after a restart.
    Interim(Vec<u8>),
    /// What rank 0 has published. It may come again after a restart.
    Published(Vec<u8>),
    /// Rank 0's answer to the oldest request without one. Each request is answered once.
    Answer(Vec<u8>),
    /// In place of that answer: the request has outgrown the budget. The job goes on from its last commit.
    TooLarge {
        /// The one that the ranks knew it by.
        id: u64,
        /// What ran out.
        cause: String,
    },
    /// An attempt is about to take its first request, with so much memory.
    Serving(hashferry_control::Budgets),
    /// Whether this host makes the requests from now on. The first does, unless it is away.
    Reading(bool),
}

/// Where the job is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The round that the slowest rank is in.
    pub round: u64,
    /// The rounds that the newest commit covers.
    pub committed_round: u64,
    /// The keys of all ranks.
    pub terms: u64,
    /// How far the slowest rank says that it is, out of `work_total`.
    pub work_done: u64,
    /// 0 if the solver has not said.
    pub work_total: u64,
    /// The largest resident size seen in a sample of the ranks.
    pub rss_bytes: u64,
    /// What the solver's propagator is at, if it has one.
    #[serde(default)]
    pub step: Option<Step>,
}

impl Progress {
    /// The progress of two groups of ranks together.
    pub fn merge(self, other: Self) -> Self {
        let slower = if other.work_done < self.work_done { other } else { self };
        Self {
            round: self.round.min(other.round),
            terms: self.terms.saturating_add(other.terms),
            rss_bytes: self.rss_bytes.max(other.rss_bytes),
            step: self.step.into_iter().chain(other.step).reduce(Step::merge),
            ..slower
        }
    }
}

/// Who holds the job up, or ended an attempt. It displays as one sentence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Culprit {
    /// The rank at fault. When a whole machine is, its first rank.
    pub rank: u32,
    /// That rank's machine.
    pub machine: u16,
    /// That machine's name.
    pub host: String,
    /// The last round that the rank was seen in.
    pub round: u64,
    /// What is wrong with it.
    pub fault: Fault,
    /// How it is known.
    pub detail: String,
}

/// What is wrong with a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Its process, or its agent, has ended.
    Dead,
    /// Its process is suspended.
    Stopped,
    /// Its machine is silent, or cannot be reached from another.
    CutOff,
    /// It has not joined the job.
    Absent,
    /// It is part of a cycle of ranks that wait for each other.
    Deadlocked,
    /// Its machine's disk does not answer. The job waits for it.
    Stalled,
    /// Its machine is short of CPU, or has a bad link or a slow disk. The job runs on.
    Slow,
}

impl fmt::Display for Culprit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rank, host, round, detail, .. } = self;
        let fault = match self.fault {
            Fault::Dead => "dead",
            Fault::Stopped => "stopped",
            Fault::CutOff => "cut off",
            Fault::Absent => "absent",
            Fault::Deadlocked => "deadlocked",
            Fault::Stalled => "stalled",
            Fault::Slow => "slow",
        };
        write!(f, "rank {rank} on {host} is {fault} in round {round}: {detail}")
    }
}

/// A job that ran to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// What rank 0 published last.
    pub result: Option<Vec<u8>>,
    /// Of the hosts that share a log, the lowest that took part to the end. It prints the result.
    pub first_machine: Option<u16>,
    /// How many the job has, with any that have joined.
    pub machines: u16,
    /// Each field's largest value over the ranks.
    pub max: Stats,
    /// Each field's [median](crate::Totals::median).
    pub median: Stats,
    /// Each field's sum.
    pub sum: Stats,
    /// The attempts that failed in this launch.
    pub restarts: u32,
    /// The commit that the last attempt started from, or 0.
    pub resumed_from_round: u64,
    /// Written in this launch by all agents, second copies included.
    pub disk_bytes: u64,
    /// The largest `VmHWM` of an agent's process.
    pub agent_peak_rss_bytes: u64,
    /// What the job has read of the first host's points, or of its standard input.
    pub intake: Option<Intake>,
    /// Why the last commit cannot be resumed. The result is still good: show it, and then fail with this.
    pub damage: Option<String>,
}

impl Outcome {
    /// The text for [`Self::damage`].
    pub fn damage_in(folder: &str) -> String {
        format!(
            "the job has finished, but its only copy has lost bytes in {folder}, so its folder cannot be resumed. Its \
             result does not depend on those. To run it again, give a new --dir"
        )
    }
}

/// The start of an input, or all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// Its length.
    pub bytes: u64,
    /// Whether the input ends there.
    pub has_ended: bool,
    /// The start of its BLAKE3 hash.
    pub digest: [u8; 16],
}

/// Why a job did not run to its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What the user can do about it.
    pub kind: ErrorKind,
    /// The cause, in full.
    pub message: String,
    /// The state folder, if it holds anything to resume from or to look at.
    pub dir: Option<PathBuf>,
}

/// The kinds of [`Error`]. Each has an exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// A bad job or bad usage, such as a folder that holds another job.
    Usage,
    /// Too little memory.
    Budget,
    /// The job stopped, and the same command will resume it.
    Resumable,
    /// Anything else.
    Failed,
    /// A limit of the system's that is not one of memory, as on open files or processes.
    Limit,
    /// This host has left a job that goes on.
    Drained,
}

impl Error {
    /// An error that names no folder.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), dir: None }
    }

    /// What to tell the user of a job that has stopped with its state in this folder.
    pub fn how_to_resume(dir: &Path) -> String {
        format!("to resume, run the same command with --dir {}", dir.display())
    }

    /// The exit status that stands for this error.
    pub fn exit_status(&self) -> u8 {
        match self.kind {
            ErrorKind::Usage => 2,
            ErrorKind::Budget | ErrorKind::Limit => 3,
            ErrorKind::Resumable | ErrorKind::Drained => 75,
            ErrorKind::Failed => 1,
        }
    }
}

/// What a state folder shows of its job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it runs.
    pub state: State,
    /// P.
    pub processes: u32,
    /// How many machines it was launched on.
    pub machines: u16,
    /// The attempts over the folder's life.
    pub epoch: u64,
    /// The restarts of the last launch.
    pub restarts: u32,
    /// Where it is, or was last seen.
    pub progress: Progress,
    /// Its last commit only saved the count of a job that is not yet known to fit.
    #[serde(default)]
    pub is_count: bool,
    /// That of the last commit. It comes from the ledgers, and not from the status file.
    #[serde(skip)]
    pub safe_point: u64,
    /// Some of the ranks that have waited for a while, each with the rank that it waits for.
    pub waits: Vec<(u32, u32)>,
    /// Who holds the job up or slows it down now, or else who ended the last attempt that failed.
    pub culprit: Option<Culprit>,
    /// The hosts that a running job does without or waits for.
    #[serde(default)]
    pub away: Vec<AwayHost>,
    /// Why the last launch stopped, if it said.
    pub stopped_because: Option<String>,
    /// The size of the folder.
    pub disk_bytes: u64,
}

/// Whether a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// An agent holds the folder, and nothing is known to be wrong.
    Running,
    /// An agent holds the folder, and waits for the culprit.
    Waiting,
    /// No agent holds the folder, and the job has not finished.
    Stopped,
    /// The last launch ran to its end.
    Finished,
}

/// A host that has no part in a running job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwayHost {
    /// Its place in the list.
    pub machine: u16,
    /// Its name.
    pub host: String,
    /// How it is away.
    pub absence: Absence,
    /// Why it is left out, unless it has only just come back.
    pub why: Option<String>,
}

/// How a host is away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// It is dead, paused or cut off.
    Silent,
    /// The user has taken it out.
    Drained,
    /// It is heard, but is sick or has yet to catch up.
    LeftOut,
}

impl Status {
    /// That of a job of which nothing more is known.
    pub fn stopped(processes: u32, machines: u16) -> Self {
        let (epoch, restarts, progress, is_count, waits, culprit, stopped_because, disk_bytes) = Default::default();
        let state = State::Stopped;
        Self {
            state,
            processes,
            machines,
            epoch,
            restarts,
            progress,
            is_count,
            safe_point: 0,
            waits,
            culprit,
            away: Vec::new(),
            stopped_because,
            disk_bytes,
        }
    }
}

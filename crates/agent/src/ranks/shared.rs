//! What the threads that serve a machine's ranks share, and what they report.

use std::fs::File;
use std::io;
use std::process::ExitStatus;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hashferry_control::{Board, Failure, Sizing, Stats};
use hashferry_router::Routers;

use crate::Error;
use crate::trace::Trace;

/// What the crew's threads tell the agent about a rank.
pub enum News {
    Joined([u8; 32]),
    Ready,
    Done(Stats),
    Failed(Failure),
    /// Its router has had damaged bytes from the router of this rank.
    Damaged(u32),
    HungUp,
    /// With the end of its standard error.
    Exited(ExitStatus, String),
    Fatal(Error),
    /// The agent could not serve it.
    Broke(io::Error),
    /// Its code has passed the preview.
    Previewed,
    /// A file is not what that list says.
    Refused(Error),
    Published(Vec<u8>),
    Notice(String),
    Sizing(Sizing),
    HasSteps,
    CallsRoll,
    WantsRequest,
    WantsRecap,
    PeeksAtRequests,
    Answered(u64, Vec<u8>),
    CutsAreReady,
    /// The ranks' lines are in the outbox, up to this mark.
    LinesTaken(u64),
    /// Files that its steps have written on other hosts, and that this one lacks.
    LacksFiles(Vec<hashferry_control::WrittenFile>),
}

/// What those threads share.
pub struct Shared {
    /// Tells this crew's news from that of earlier ones.
    pub number: u64,
    /// Takes the news of a local rank.
    pub take_news: Box<dyn Fn(usize, News) + Send + Sync>,
    /// By local rank, in order.
    pub ranks: Vec<u32>,
    pub pids: Vec<AtomicU32>,
    pub has_joined: Vec<AtomicBool>,
    /// The safe point that must be committed before each is served again, or 0.
    pub awaited_cuts: Vec<AtomicU64>,
    pub token: String,
    pub board: Board,
    pub routers: Arc<Routers>,
    pub trace: Option<Mutex<Trace>>,
    pub payload: Arc<File>,
    /// Has those that rank 0 was last shown. On its machine the agent writes them, and elsewhere the first rank.
    pub requests: File,
    /// The safe point of the last cut that each has begun to hand over, or 0.
    pub last_cuts: Vec<AtomicU64>,
    pub stall_nanos: AtomicU64,
    /// What the threads have spent in writing cuts.
    pub writing_nanos: AtomicU64,
    pub cut_bytes: AtomicU64,
    /// The most that drain cuts at once, and at least 1.
    pub io_threads: u64,
    /// Closes with the last reference, which is when all the threads have ended and all the ranks are reaped.
    pub _presence: Sender<()>,
}

impl Shared {
    pub fn trace(&self) -> Option<MutexGuard<'_, Trace>> {
        self.trace.as_ref().map(|trace| trace.lock().expect("nobody panics with it locked"))
    }

    /// Does some of the disk's work on a deposit. Each thread holds up its share of the ranks meanwhile.
    pub fn time_deposit<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        self.board.add_deposit_time(began.elapsed() / self.io_threads as u32);
        outcome
    }

    /// A rank has taken so long to write a deposit by itself. The others write theirs at the same time.
    pub fn note_plotting(&self, time: Duration) {
        self.board.add_deposit_time(time / self.ranks.len() as u32);
    }

    /// Writes a part of a cut.
    pub fn time_cut<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        self.writing_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
        outcome
    }

    pub fn tell(&self, local_rank: usize, news: News) {
        (self.take_news)(local_rank, news);
    }
}

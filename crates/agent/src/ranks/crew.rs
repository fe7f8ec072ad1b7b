//! Starts, addresses and dismisses the ranks of one machine in one attempt.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hashferry_control::seal::Damaged;
use hashferry_control::{Board, Failure, Order, ToRank, wire};
use hashferry_router::{Call as RouterCall, Loss, Placement, Routers};

use super::output::Output;
use super::rank_io::{self, IoThreads, Task};
use super::rank_listener::RankListener;
use super::session::{Call, Session, Terms};
use super::shared::{News, Shared};
use super::spawner::{Children, Spawner, StdioSlots};
use crate::bounds::starters;
use crate::identity::Check;
use crate::mailbox::{self, Mailbox};
use crate::outbox::Outbox;
use crate::system::{self, Cpus, Lifeline};
use crate::trace::Trace;
use crate::{ErrorKind, Launch};

/// Waits for a dismissed crew to be gone.
pub struct Teardown(Receiver<()>);

impl Teardown {
    pub fn wait(&self, most: Duration) {
        // Nothing is ever sent.
        let _ = self.0.recv_timeout(most);
    }
}

pub struct Crew {
    pub(super) shared: Arc<Shared>,
    pub rank_listener: RankListener,
    pub(super) rank_io: Mailbox<Task>,
    /// `None` if another launcher has started the ranks.
    pub(super) spawner: Option<Arc<Spawner>>,
    output: Option<Arc<Output>>,
    held_votes: u64,
    teardown: Teardown,
}

impl Crew {
    /// Gets ready for these ranks to call at the listener.
    pub fn new(
        number: u64,
        (ranks, routers, trace): (Vec<u32>, Arc<Routers>, Option<Trace>),
        io_threads: IoThreads,
        rank_listener: RankListener,
        payload: Arc<File>,
        take_news: impl Fn(usize, News) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (_presence, teardown) = channel();
        let shared = Arc::new(Shared {
            number,
            take_news: Box::new(take_news),
            pids: ranks.iter().map(|_| 0.into()).collect(),
            has_joined: ranks.iter().map(|_| false.into()).collect(),
            awaited_cuts: ranks.iter().map(|_| 0.into()).collect(),
            last_cuts: ranks.iter().map(|_| 0.into()).collect(),
            token: rank_listener.token.clone(),
            board: Board::new(ranks.len() as u32)?,
            routers,
            trace: trace.map(Mutex::new),
            payload,
            requests: hashferry_control::memory_file("hashferry-requests", 0)?,
            stall_nanos: 0.into(),
            writing_nanos: 0.into(),
            cut_bytes: 0.into(),
            io_threads: ranks.len().min(io_threads.most).max(1) as u64,
            ranks,
            _presence,
        });
        let rank_io = rank_io::start(IoThreads { most: shared.io_threads as usize, ..io_threads })?;
        Ok(Self {
            shared,
            rank_listener,
            rank_io,
            spawner: None,
            output: None,
            held_votes: 0,
            teardown: Teardown(teardown),
        })
    }

    /// Starts the ranks, once the last crew has given back its memory and descriptors.
    pub fn spawn(
        &mut self,
        launch: &Launch,
        machine: u16,
        bindings: Vec<Cpus>,
        check: Option<Arc<Check>>,
        last: Option<Teardown>,
        outbox: Outbox,
    ) -> io::Result<()> {
        let (lifeline, _keeps_them_alive) = Lifeline::new()?;
        let (local_ranks, timeout) = (self.shared.ranks.len(), launch.timeout);
        let workers = starters(local_ranks);
        let children = Mutex::new(Some(Children { _keeps_them_alive, unreaped: vec![0; local_ranks], successes: 0 }));
        let spawner = Spawner {
            command: launch.command.clone(),
            machine,
            bindings,
            threads: launch.cores_per_rank.map(|cores| cores.to_string()),
            listener_name: self.rank_listener.name.clone(),
            lifeline,
            check,
            children,
        };
        let spawner = self.spawner.insert(Arc::new(spawner));
        let output = self.output.insert(Arc::new(Output::start(&self.shared, outbox, self.rank_io.clone())?));
        let last = Arc::new(Mutex::new(last));
        let all_slots = (0..workers).map(|_| StdioSlots::new()).collect::<io::Result<Vec<_>>>()?;
        all_slots.into_iter().enumerate().try_for_each(|(first, slots)| {
            let (spawner, shared, output, last) = (spawner.clone(), self.shared.clone(), output.clone(), last.clone());
            mailbox::spawn("spawner", move || {
                let _ = last.lock().map(|mut last| last.take().inspect(|last| last.wait(timeout)));
                spawner.run(&shared, slots, (first..local_ranks).step_by(workers), &output);
            })
        })
    }

    /// Given each rank's machine, and the place of its router there. Returns the links to other machines to open.
    #[inline(never)]
    pub fn start_routers(&self, machine_of: &[u16], places: &[u16], machine: u16) -> io::Result<Vec<RouterCall>> {
        let placement =
            Placement::new(machine_of.iter().copied().zip(places.iter().copied().chain(std::iter::repeat(0))));
        let shared = Arc::downgrade(&self.shared);
        let legs = self.shared.trace().map(|trace| trace.legs.clone());
        self.shared.routers.start(Arc::new(placement), machine, legs, move |Loss { rank, partner, error }| {
            let Some(shared) = shared.upgrade() else { return };
            let news = match partner {
                Some(partner) if Damaged::caused(&error) => News::Damaged(partner),
                Some(partner) => News::Failed(Failure::LinkLost { partner, detail: error.to_string() }),
                None => News::Failed(Failure::Fatal(format!("its router has failed: {error}"))),
            };
            shared.tell(shared.ranks.partition_point(|&other| other < rank), news);
        })
    }

    pub fn give_up_routing(&self, error: &io::Error) {
        self.shared.tell(0, News::Fatal(system::blame("its router cannot start", error, ErrorKind::Failed)));
    }

    pub fn number(&self) -> u64 {
        self.shared.number
    }

    pub fn ranks(&self) -> &[u32] {
        &self.shared.ranks
    }

    pub fn accept_ranks(&mut self) -> io::Result<()> {
        while let Some((socket, pid)) = self.rank_listener.accept()? {
            self.rank_io.send(Task::Serve(Box::new(Session::new(self.shared.clone(), socket, pid))));
        }
        Ok(())
    }

    fn call(&self, call: Call) {
        self.rank_io.send(Task::Call(call));
    }

    pub fn preview(&self, check: Arc<Check>) {
        self.call(Call::Preview(check));
    }

    pub fn welcome(&self, terms: Terms) {
        self.call(Call::Welcome(Arc::new(terms)));
    }

    /// The ranks of all hosts have finished, with this list of the job's files.
    pub fn conclude(&self, list: Vec<hashferry_protocol::Entry>) {
        self.call(Call::Conclude(list.into()));
    }

    /// To every rank.
    pub fn say(&self, message: &ToRank) {
        self.call(Call::Say(wire::encode(message).into()));
    }

    pub fn request(&self, request: Option<(u64, &[hashferry_protocol::Bytes])>) {
        let written = request.iter().flat_map(|(_, waiting)| *waiting).try_fold(0, |start, bytes| {
            self.shared.requests.write_all_at(bytes, start).map(|()| start + bytes.len() as u64)
        });
        let lengths = request.map(|(id, waiting)| (id, waiting.iter().map(|bytes| bytes.len() as u64).collect()));
        match written {
            Ok(_) => self.call(Call::Request(wire::encode(&ToRank::Request(lengths)).into())),
            Err(error) => self.shared.tell(0, News::Broke(error)),
        }
    }

    /// What has been traced so far, if anything.
    pub fn timeline(&self) -> Option<Vec<u8>> {
        self.shared.trace()?.so_far()
    }

    pub fn answer_peek(&self, has_requests: bool) {
        self.call(Call::Request(wire::encode(&ToRank::HasRequests(has_requests)).into()));
    }

    pub fn committed(&self, safe_point: u64) {
        self.shared.board.show_committed(safe_point);
        self.call(Call::Committed(safe_point));
    }

    /// Does so each time that the store has held back a vote.
    pub fn ask_for_lost_streams(&mut self, held_votes: u64) {
        if std::mem::replace(&mut self.held_votes, held_votes) < held_votes {
            self.call(Call::AskForLostStreams);
        }
    }

    pub fn end_roll_call(&self) {
        self.call(Call::Request(wire::encode(&ToRank::Current).into()));
    }

    pub fn show_waiver(&self, is_given: bool) {
        self.shared.board.show_waiver(is_given);
    }

    pub fn show_dear(&self, is_dear: bool) {
        self.shared.board.show_dear(is_dear);
    }

    pub fn show_idle_time(&self, time: Duration) {
        self.shared.board.show_idle_time(time);
    }

    pub fn hold(&self) -> u64 {
        self.shared.board.hold()
    }

    /// The leader counts bytes for each thread that drains the ranks.
    pub fn release(&self, order: Order) {
        let for_a_rank =
            |bytes: u64| bytes.saturating_mul(self.io_threads()).div_ceil(self.ranks().len().max(1) as u64);
        self.shared.board.release(Order { most_bytes: order.most_bytes.map(for_a_rank), ..order });
    }

    /// The furthest safe point at which a rank has begun to cut.
    pub fn last_cut(&self) -> u64 {
        self.shared.last_cuts.iter().map(|cut| cut.load(Relaxed)).max().unwrap_or(0)
    }

    /// How long the mean rank has spent handing over cuts. Ranks that cut in turn also wait for each other's writes.
    pub fn stall(&self) -> Duration {
        let mean_nanos = self.shared.stall_nanos.load(Relaxed) / self.shared.ranks.len().max(1) as u64;
        Duration::from_nanos(mean_nanos.max(self.shared.writing_nanos.load(Relaxed) / self.io_threads()))
    }

    /// See [`hashferry_control::BoardEntry::show_building`]. The ranks keep in step, so one speaks for all.
    pub fn is_building(&self) -> bool {
        !self.shared.ranks.is_empty() && self.shared.board.is_building(0)
    }

    /// The memory of all ranks that have joined, as it is now.
    pub fn private_bytes(&self) -> u64 {
        let joined = self.shared.pids.iter().zip(&self.shared.has_joined).filter(|(_, joined)| joined.load(Relaxed));
        joined.map(|(pid, _)| crate::system::private_bytes(pid.load(Relaxed))).sum()
    }

    /// Lets the agent's threads go before the ranks, for the rest of the attempt.
    pub fn give_way(&self, niceness: i32) {
        self.shared.pids.iter().for_each(|pid| system::make_nicer(pid.load(Relaxed), niceness));
    }

    pub fn deposit_time(&self) -> Duration {
        self.shared.board.deposit_time()
    }

    pub fn io_threads(&self) -> u64 {
        self.shared.io_threads
    }

    /// What the cuts so far have come to, for each thread that drains them.
    pub fn cut_bytes(&self) -> u64 {
        self.shared.cut_bytes.load(Relaxed) / self.shared.io_threads
    }

    /// Returns whether [`News::LinesTaken`] will follow.
    pub fn take_lines(&self) -> bool {
        self.output.as_ref().map(|output| output.take_lines()).is_some()
    }

    pub fn dismiss(self, reason: String) -> Teardown {
        self.spawner.iter().for_each(|spawner| spawner.kill_all());
        self.output.iter().for_each(|output| output.empty_all());
        self.call(Call::Abort(reason));
        self.shared.routers.stop();
        self.teardown
    }
}

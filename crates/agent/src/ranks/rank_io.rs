//! The threads that serve the ranks' sockets. None waits for a rank, so a suspended one holds up no other.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Interest, Token};

use super::buffers::Buffers;
use super::session::{Call, Session};
use crate::bounds::BUSY_TURNS;
use crate::mailbox::{self, EventQueue, Mailbox};
use crate::system::private_bytes;

pub enum Task {
    Serve(Box<Session>),
    Call(Call),
    /// This local rank has ended. The function reports that, once what the rank had sent has been heard.
    HearOut(usize, Box<dyn FnOnce() + Send>),
}

/// How many threads may drain a machine's ranks.
#[derive(Clone, Copy, Default)]
pub struct IoThreads {
    pub most: usize,
    /// Smaller ranks stay with the first.
    pub least_rank_bytes: u64,
}

struct IoThread {
    queue: EventQueue<Task>,
    /// Each with the turns in which it has had more to move.
    sessions: BTreeMap<usize, (Box<Session>, u32)>,
    ready: BTreeSet<usize>,
    taken: usize,
    /// The first thread passes on every call, so it has a buffer that it never waits for.
    buffers: Arc<Buffers>,
    helpers_buffers: Arc<Buffers>,
    /// Further I/O threads, started as ranks prove busy and large. A job that moves little never pays for them.
    helpers: Vec<Mailbox<Task>>,
    limits: IoThreads,
    /// The helper of each local rank that has one.
    handed_on: BTreeMap<usize, usize>,
}

/// Starts an I/O thread, which ends at [`Call::Abort`].
pub fn start(limits: IoThreads) -> io::Result<Mailbox<Task>> {
    start_with(Arc::default(), limits)
}

fn start_with(buffers: Arc<Buffers>, limits: IoThreads) -> io::Result<Mailbox<Task>> {
    let (mailbox, queue) = Mailbox::new()?;
    let (sessions, ready, helpers_buffers, helpers, handed_on) = Default::default();
    let rank_io = IoThread { queue, sessions, ready, taken: 0, buffers, helpers_buffers, helpers, limits, handed_on };
    mailbox::spawn("rank-io", move || rank_io.run()).map(|()| mailbox)
}

/// One that cannot be seen, as from another PID namespace, may have any size.
fn rank_bytes(pid: u32) -> u64 {
    Some(private_bytes(pid)).filter(|bytes| *bytes > 0).unwrap_or(u64::MAX)
}

impl IoThread {
    fn run(mut self) {
        loop {
            self.ready.extend(self.queue.wait((!self.ready.is_empty()).then_some(Duration::ZERO)));
            while let Ok(task) = self.queue.mail.try_recv() {
                let call = match task {
                    Task::Serve(session) => {
                        self.take(session);
                        continue;
                    }
                    Task::HearOut(local_rank, report) => {
                        self.hear_out(local_rank, report);
                        continue;
                    }
                    Task::Call(call) => call,
                };
                // Passing through here, a call cannot overtake a session on its way to a helper.
                self.helpers.iter().for_each(|helper| helper.send(Task::Call(call.clone())));
                if let Call::Abort(reason) = &call {
                    return self.sessions.into_values().for_each(|(session, _)| session.abort(reason));
                }
                let sessions = self.sessions.iter_mut();
                self.ready.extend(sessions.filter_map(|(key, (session, _))| session.take(&call).then_some(*key)));
            }
            // One block for each in turn.
            for key in std::mem::take(&mut self.ready) {
                self.serve(key);
            }
        }
    }

    fn take(&mut self, mut session: Box<Session>) {
        self.taken += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        match self.queue.registry().register(&mut session.socket, Token(self.taken), interest) {
            Ok(()) => {
                self.sessions.insert(self.taken, (session, 0));
                self.ready.insert(self.taken);
            }
            Err(error) => session.give_up(error),
        }
    }

    fn serve(&mut self, key: usize) {
        let Some((session, turns)) = self.sessions.get_mut(&key) else { return };
        let pid = session.pid;
        match self.buffers.lend(|| rank_bytes(pid), |buffer| session.serve(buffer)) {
            None => drop(self.sessions.remove(&key)),
            Some(false) => {}
            Some(true) => {
                *turns = (*turns + 1) % BUSY_TURNS;
                self.ready.insert(key);
                let IoThreads { most, least_rank_bytes } = self.limits;
                if *turns == 0 && most > 1 && (least_rank_bytes == 0 || rank_bytes(pid) >= least_rank_bytes) {
                    self.hand_on(key);
                }
            }
        }
    }

    fn hear_out(&mut self, local_rank: usize, report: Box<dyn FnOnce() + Send>) {
        if let Some(&place) = self.handed_on.get(&local_rank) {
            return self.helpers[place].send(Task::HearOut(local_rank, report));
        }
        let goes_on = |session: &mut Session| self.buffers.lend(|| 0, |buffer| session.hear_out(buffer)).is_some();
        self.sessions.retain(|_, (session, _)| session.local_rank() != Some(local_rank) || goes_on(session));
        report();
    }

    /// If no helper can be started, the rank stays here.
    fn hand_on(&mut self, key: usize) {
        if self.helpers.len() < self.limits.most {
            self.helpers.extend(start_with(self.helpers_buffers.clone(), IoThreads::default()));
        }
        if let Some(place) = self.handed_on.len().checked_rem(self.helpers.len())
            && let btree_map::Entry::Occupied(mut entry) = self.sessions.entry(key)
            && let Some(local_rank) = entry.get().0.local_rank()
            && self.queue.registry().deregister(&mut entry.get_mut().0.socket).is_ok()
        {
            self.helpers[place].send(Task::Serve(entry.remove().0));
            self.handed_on.insert(local_rank, place);
        }
    }
}

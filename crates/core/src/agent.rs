//! This rank's line to the agent of its machine.

use std::fs::File;
use std::io::{self, IoSlice, Read};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use hashferry_control::trace::Exchange;
use hashferry_control::{
    BoardEntry, Failure, Hint, Order, PROTOCOL_VERSION, Task, ToAgent, ToRank, Wait, Welcome, wire,
};
use hashferry_router::Port;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};

use crate::limits::HOLD_CHECK;
use crate::link::Supervisor;
use crate::{Error, Result, signals};

/// Where a commit keeps its journal.
pub(crate) const JOURNAL_STREAM: &str = "journal";

const NO_REQUEST: u64 = u64::MAX;

/// Fails if an interpreter has run other code than its files show.
pub(crate) type CodeCheck = Box<dyn FnMut() -> Result<()> + Send + Sync>;

/// Makes one for each job that this process joins.
pub(crate) static NEW_CODE_CHECK: OnceLock<fn() -> CodeCheck> = OnceLock::new();

/// The parts of a world share it. They take turns, since each is reached only through the world.
pub(crate) struct Agent {
    pub board_entry: BoardEntry,
    pub requests: RequestFile,
    rank: u32,
    pub is_first_on_machine: bool,
    pub accepts_loss: bool,
    /// If this rank has started the agent's process.
    pub has_process_failed: OnceLock<Arc<AtomicBool>>,
    /// The request that is refused, in place of the job, if memory runs out.
    refusable: AtomicU64,
    line: Arc<Line>,
    /// `None` unless the agent lists an interpreter's code.
    code: Option<Mutex<CodeCheck>>,
    /// Why the attempt ended, once it has.
    ended: OnceLock<String>,
    /// It comes after the socket, which must close first.
    held: OnceLock<Box<dyn Send + Sync>>,
}

/// Has the latest requests, for all ranks of a machine.
pub(crate) struct RequestFile {
    pub file: Arc<File>,
    /// On rank 0's machine the agent writes it.
    pub is_own_to_write: bool,
}

/// Ends the job with an error while another thread has the world.
#[doc(hidden)]
pub struct Alarm(Weak<Line>);

impl Alarm {
    /// The agent may kill this process at any time afterwards.
    pub fn raise(&self, error: &Error) {
        // If this fails the agent has gone, which the other thread will find.
        let _ = self.0.upgrade().map(|line| line.write(&[&wire::encode(&ToAgent::Failed(error.into()))]));
    }
}

/// Takes the next bytes of a message.
pub type Writer<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

struct Line {
    socket: UnixStream,
    /// Held for the whole of a message.
    writing: Mutex<()>,
}

impl Line {
    fn write(&self, pieces: &[&[u8]]) -> io::Result<()> {
        let _writing = self.writing.lock();
        write_all(&self.socket, pieces)
    }
}

impl Agent {
    /// Says hello. Returns the terms of the attempt, the job's payload and the rank's port.
    pub fn connect(name: &str, token: &str, rank: u32, fingerprint: [u8; 32]) -> Result<(Self, Welcome, File, Port)> {
        Hint::Joins.give();
        let socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?).map_err(out_of_reach)?;
        signals::pass_cpu_warnings_to(&socket);
        let hello = ToAgent::Hello { version: PROTOCOL_VERSION, token: token.to_owned(), rank, fingerprint };
        write_all(&socket, &[&wire::encode(&hello)]).map_err(out_of_reach)?;
        let files = wire::receive_files(&socket).map_err(out_of_reach)?;
        let mut message = wire::receive(&socket).map_err(gone)?;
        if matches!(message, ToRank::ShowCode) {
            // If the agent has refused the rank, its next message says why.
            let _ = write_all(&socket, &[&wire::encode(&ToAgent::Ready)]);
            message = wire::receive(&socket).map_err(gone)?;
        }
        match (message, <[File; 6]>::try_from(files)) {
            (ToRank::Welcome(welcome), Ok([board, payload, requests, rings, doorbell, boxes])) => {
                let (board_entry, port) = (
                    BoardEntry::open(&board, welcome.local_rank)?,
                    Port::open([rings, doorbell, boxes], welcome.local_rank as usize)?,
                );
                let requests =
                    RequestFile { file: Arc::new(requests), is_own_to_write: welcome.local_rank == 0 && rank > 0 };
                let line = Arc::new(Line { socket, writing: Mutex::default() });
                let code = NEW_CODE_CHECK.get().filter(|_| welcome.lists_code).map(|new| Mutex::new(new()));
                let (refusable, ended, held) = (NO_REQUEST.into(), OnceLock::new(), OnceLock::new());
                let (is_first_on_machine, accepts_loss) = (welcome.local_rank == 0, welcome.accepts_loss);
                Ok((
                    Self {
                        board_entry,
                        requests,
                        rank,
                        is_first_on_machine,
                        accepts_loss,
                        has_process_failed: OnceLock::new(),
                        refusable,
                        line,
                        code,
                        ended,
                        held,
                    },
                    welcome,
                    payload,
                    port,
                ))
            }
            (ToRank::Abort(reason), _) => Err(Error::Aborted(reason)),
            _ => Err(out_of_turn()),
        }
    }

    /// Sends a message, followed by raw bytes.
    pub fn tell(&self, message: &ToAgent, raw: &[&[u8]]) -> Result<()> {
        if matches!(message, ToAgent::Ready | ToAgent::Cut(_) | ToAgent::LocalSave(_) | ToAgent::Done(_)) {
            self.check_code()?;
        }
        let frame = wire::encode(message);
        let pieces: Vec<&[u8]> = [&frame[..]].into_iter().chain(raw.iter().copied()).collect();
        self.waiting(|agent| agent.line.write(&pieces).map_err(|_| agent.verdict()))
    }

    /// The same, followed by the bytes that `more` writes. If that fails, no message can follow. So the rank says why in its
    /// own output and hangs up, and the job goes back to its last commit.
    pub fn tell_at_length(
        &self,
        message: &ToAgent,
        raw: &[&[u8]],
        more: &mut dyn FnMut(Writer<'_>) -> Result<()>,
    ) -> Result<()> {
        self.check_code()?;
        let (frame, line) = (wire::encode(message), self.line.clone());
        let pieces: Vec<&[u8]> = [&frame[..]].into_iter().chain(raw.iter().copied()).collect();
        let _writing = line.writing.lock();
        let write =
            |pieces: &[&[u8]]| self.waiting(|agent| write_all(&line.socket, pieces).map_err(|_| agent.verdict()));
        let outcome = write(&pieces).and_then(|()| more(&mut |piece| write(&[piece])));
        if let Err(Error::Damaged(why)) = &outcome {
            let _ = hashferry_control::write_whole(io::stderr(), format!("error: {why}\n").as_bytes());
            let _ = line.socket.shutdown(Shutdown::Both);
        }
        outcome
    }

    /// The files that the agent lists must be the code behind whatever it lets start, commit or finish.
    fn check_code(&self) -> Result<()> {
        let verdict = self.code.iter().try_for_each(|check| check.lock().unwrap_or_else(PoisonError::into_inner)());
        verdict.as_ref().err().map(|error| self.tell(&ToAgent::Failed(error.into()), &[])).transpose()?;
        verdict
    }

    /// Waits for the answer to the last message. `pick` takes it apart, if it is of the right kind.
    pub fn answer<T>(&self, pick: impl FnOnce(ToRank) -> Option<T>) -> Result<T> {
        let message = self.waiting(Self::receive)?;
        pick(message).ok_or_else(out_of_turn)
    }

    /// Waits for an answer that carries nothing.
    pub fn expect(&self, wanted: &ToRank) -> Result<()> {
        self.answer(|message| (message == *wanted).then_some(()))
    }

    /// Reads part of a committed stream.
    pub fn read(&self, inherited_rank: Option<u32>, stream: &str, from: u64, into: &mut [u8]) -> Result<()> {
        if into.is_empty() {
            return Ok(());
        }
        let range: Range<u64> = from..from + into.len() as u64;
        self.fetch(&ToAgent::Read { inherited_rank, stream: stream.to_owned(), range }, into)
    }

    /// Sends a message that has no answer. If the agent has gone, the next call will find that.
    pub fn mention(&self, message: &ToAgent) {
        let _ = self.line.write(&[&wire::encode(message)]);
    }

    /// Asks for bytes, and takes them.
    pub fn fetch(&self, question: &ToAgent, into: &mut [u8]) -> Result<()> {
        self.tell(question, &[])?;
        self.expect(&ToRank::Data)?;
        self.waiting(|agent| (&agent.line.socket).read_exact(into).map_err(gone))
    }

    /// Waits at a safe point until no hold is on and `must_wait` lets the rank go, given its entry and the
    /// order in force. Returns that order.
    #[cold]
    pub fn wait_at(&self, safe_point: u64, must_wait: &mut dyn FnMut(&BoardEntry, Order) -> bool) -> Result<Order> {
        self.waiting(|agent| {
            loop {
                let (seen, committed) = (agent.board_entry.changes(), agent.board_entry.committed());
                match agent.board_entry.reach(safe_point) {
                    Some(order) if !must_wait(&agent.board_entry, order) => return Ok(order),
                    Some(_) => agent.board_entry.show_wait(Wait::Commit, committed),
                    None => {}
                }
                agent.board_entry.await_change(seen, HOLD_CHECK);
                agent.check()?;
            }
        })
    }

    /// Sends a message for the whole job, if this is rank 0.
    pub fn tell_if_first(&self, message: &ToAgent) -> Result<()> {
        if self.rank == 0 { self.tell(message, &[]) } else { Ok(()) }
    }

    pub fn refusable(&self) -> Option<u64> {
        Some(self.refusable.load(Relaxed)).filter(|&id| id != NO_REQUEST)
    }

    pub fn set_refusable(&self, id: Option<u64>) {
        self.refusable.store(id.unwrap_or(NO_REQUEST), Relaxed);
    }

    /// Keeps one thing until the socket has closed, such as the agent's process if this rank started it.
    pub fn hold_until_closed(&self, held: impl Send + Sync + 'static) {
        self.held.get_or_init(|| Box::new(held));
    }

    pub fn alarm(&self) -> Alarm {
        Alarm(Arc::downgrade(&self.line))
    }

    pub fn has_ended(&self) -> bool {
        self.ended.get().is_some()
    }

    fn receive(&self) -> Result<ToRank> {
        let reason = match wire::receive(&self.line.socket) {
            Ok(ToRank::Abort(reason)) => reason,
            Ok(message) => return Ok(message),
            Err(error) => gone(error).to_string(),
        };
        Err(Error::Aborted(self.ended.get_or_init(|| reason).clone()))
    }

    fn waiting<T>(&self, wait: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        if let Some(reason) = self.ended.get() {
            return Err(Error::Aborted(reason.clone()));
        }
        self.board_entry.show_wait(Wait::Agent, 0);
        let result = wait(self);
        self.board_entry.show_wait(Wait::Busy, 0);
        result
    }
}

impl Supervisor for Agent {
    fn show_round(&self, round: u64) {
        self.board_entry.show_round(round);
    }

    fn show_wait(&self, wait: Wait, steps: u64) {
        self.board_entry.show_wait(wait, steps);
    }

    fn check(&self) -> Result<()> {
        match poll(&mut [PollFd::new(&self.line.socket, PollFlags::IN)], Some(&Timespec::default())) {
            Ok(1) => Err(self.verdict()),
            _ => Ok(()),
        }
    }

    fn verdict(&self) -> Error {
        self.waiting(Self::receive).err().unwrap_or_else(out_of_turn)
    }

    fn fail(&self, error: Error) -> Error {
        if !self.has_ended() {
            let failure = match (Failure::from(&error), self.refusable()) {
                (Failure::Budget(message), Some(id)) => Failure::RequestTooLarge { id, message },
                (failure, _) => failure,
            };
            // If this fails the agent has gone, which the verdict will say.
            let _ = self.line.write(&[&wire::encode(&ToAgent::Failed(failure))]);
        }
        self.verdict()
    }

    fn read_journal(&self, from: u64, into: &mut [u8]) -> Result<()> {
        self.read(None, JOURNAL_STREAM, from, into)
    }

    fn task(&self) -> Option<Task> {
        self.board_entry.task()
    }

    fn take_exchanges(&self, exchanges: Vec<Exchange>) -> Result<()> {
        self.tell(&ToAgent::Exchanges(exchanges), &[])
    }
}

impl AsFd for Agent {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.line.socket.as_fd()
    }
}

/// One system call for all pieces when they fit, and no SIGPIPE, which a C or Python host may not ignore.
pub(crate) fn write_all(socket: &UnixStream, pieces: &[&[u8]]) -> io::Result<()> {
    const MOST_PIECES: usize = 1024;
    let mut slices: Vec<IoSlice<'_>> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let batch = &rest[..rest.len().min(MOST_PIECES)];
        let sent = retry_on_intr(|| sendmsg(socket, batch, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL))?;
        IoSlice::advance_slices(&mut rest, sent);
    }
    Ok(())
}

/// No agent has heard of this rank, so the rank itself must tell the user.
fn out_of_reach(error: io::Error) -> Error {
    Error::Usage(format!(
        "cannot reach this machine's agent: {error}. A rank must run in its launcher's network namespace, and as the \
         same user"
    ))
}

fn gone(error: io::Error) -> Error {
    Error::Aborted(format!("this machine's agent has gone: {error}"))
}

fn out_of_turn() -> Error {
    Error::Malformed("the agent spoke out of turn".to_owned())
}

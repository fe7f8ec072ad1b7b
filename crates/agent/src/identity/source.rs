//! The launcher's standard input, which can be read from its start any number of times.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use hashferry_control::Stamp;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, tee};

use super::spool::Spool;
use crate::{mailbox, system};

/// A thread that waits for input looks at the spool this often, since another may have taken what came.
pub const SPOOL_CHECK: Duration = Duration::from_millis(200);

/// A signal for a whole pipeline or batch job is taken to reach all its processes within this time.
const SIGNAL_SPREAD: Duration = Duration::from_millis(250);

static SOURCE: OnceLock<Source> = OnceLock::new();

/// Makes this process's standard input that of rank 0.
pub fn keep_stdin() -> io::Result<()> {
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let kind = input.metadata()?.file_type();
    let spool = || tempfile::tempfile_in(system::default_parent_dir());
    let spool = (kind.is_fifo() || kind.is_socket())
        .then(|| spool().or_else(|_| hashferry_control::memory_file("hashferry-stdin", 0)));
    adopt_stdin([input].into_iter().chain(spool.transpose()?));
    Ok(())
}

/// What an agent in another process needs for [`adopt_stdin`].
pub fn stdin_files<'a>() -> impl Iterator<Item = BorrowedFd<'a>> {
    SOURCE
        .get()
        .into_iter()
        .flat_map(|source| [&source.input].into_iter().chain(source.spool.as_ref().map(|spool| &spool.0)))
        .map(File::as_fd)
}

/// A signal has asked the job to stop. It may have ended the input's producer too.
pub fn note_stop() {
    SOURCE.get().inspect(|source| _ = source.stopped.set(Instant::now()));
}

pub fn adopt_stdin(mut files: impl Iterator<Item = File>) {
    if let Some(input) = files.next() {
        let start = (&input).stream_position().unwrap_or(0);
        let (spool, (turn, closed, stopped)) = (files.next().map(Spool), Default::default());
        SOURCE.get_or_init(|| Source { input, start, spool, turn, closed, stopped }).await_closing();
    }
}

pub struct Source {
    pub input: File,
    /// Where a file stood at the launch. It is left there.
    start: u64,
    /// For a pipe or a socket.
    spool: Option<Spool>,
    turn: Mutex<()>,
    /// Until when a stop may be what has closed its other end, once that has closed.
    closed: OnceLock<Instant>,
    stopped: OnceLock<Instant>,
}

/// Whether bytes that are not yet spooled leave the launcher's input.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Peek,
    Take,
}

impl Source {
    /// `None` unless the launcher keeps its input for rank 0.
    pub fn get() -> Option<&'static Self> {
        SOURCE.get()
    }

    pub fn is_piped(&self) -> bool {
        self.spool.is_some()
    }

    /// The rank may read the last bytes long after their producer has gone.
    fn await_closing(&'static self) {
        let is_closed = move |patience| wait(&mut [PollFd::new(&self.input, PollFlags::RDHUP)], patience);
        if is_closed(Some(Duration::ZERO)).unwrap_or(false) || !self.is_piped() {
            self.closed.get_or_init(Instant::now);
        } else {
            // Without the thread, it counts as closed when its end is read.
            let _ = mailbox::spawn("producer", move || _ = is_closed(None).map(|_| self.doubted_until()));
        }
    }

    fn doubted_until(&self) -> Instant {
        *self.closed.get_or_init(|| Instant::now() + SIGNAL_SPREAD)
    }

    /// Call at the end, which a producer that was killed leaves too. It may wait for a signal that is on its way.
    pub fn is_end_true(&self) -> bool {
        std::thread::sleep(self.doubted_until().saturating_duration_since(Instant::now()));
        self.stopped.get().is_none_or(|stopped| *stopped > self.doubted_until())
    }

    /// Gives 0 at the end, and `None` if nothing has come yet. Only the start can be peeked at.
    pub fn read_at(&self, page: &mut [u8], offset: u64, access: Access) -> io::Result<Option<usize>> {
        let Some(spool) = &self.spool else {
            return match self.input.read_at(page, self.start + offset) {
                // `nohup` leaves one that is open only for writing.
                Err(error) if error.raw_os_error() == Some(libc::EBADF) => Ok(Some(0)),
                count => count.map(Some),
            };
        };
        let _turn = self.turn.lock();
        while spool.bytes()? <= offset {
            if !wait(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(Duration::ZERO))? {
                return Ok(None);
            }
            if access == Access::Peek {
                return self.peek(page).map(Some);
            }
            if spool.append(|room| Ok(retry_on_intr(|| rustix::io::read(&self.input, &mut *room))?))? == 0 {
                break;
            }
        }
        spool.read_at(page, offset).map(Some)
    }

    fn peek(&self, page: &mut [u8]) -> io::Result<usize> {
        if self.input.metadata()?.file_type().is_socket() {
            return Ok(recv(&self.input, page, RecvFlags::PEEK)?.0);
        }
        let (mut copy, writer) = io::pipe()?;
        tee(&self.input, writer, page.len(), SpliceFlags::empty())?;
        copy.read(page)
    }

    pub fn take_within(&self, page: &mut [u8], offset: u64, patience: Duration) -> io::Result<Option<usize>> {
        let began = Instant::now();
        loop {
            let count = self.read_at(page, offset, Access::Take)?;
            if count.is_some() || began.elapsed() >= patience {
                return Ok(count);
            }
            wait(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(SPOOL_CHECK))?;
        }
    }

    /// Whether it is known by now to give nothing.
    pub fn is_empty(&self) -> io::Result<bool> {
        let has_bytes = self.input.metadata().map(|file| file.is_file() && file.len() > self.start)?;
        Ok(!has_bytes && matches!(self.read_at(&mut [0], 0, Access::Peek), Ok(Some(0))))
    }

    /// Only a file has one.
    pub fn stamp(&self) -> io::Result<Option<Stamp>> {
        self.input.metadata().map(|file| file.is_file().then(|| file.into()))
    }
}

/// Returns whether any is ready.
pub fn wait(files: &mut [PollFd<'_>], patience: Option<Duration>) -> io::Result<bool> {
    let patience = patience.and_then(|time| time.try_into().ok());
    Ok(retry_on_intr(|| poll(files, patience.as_ref()))? > 0)
}

//! Gives rank 0 the launcher's standard input, from its start in every attempt.
//!
//! An idle pipe cannot be told from a slow one, so nothing waits for input that the rank has not asked for. The rank
//! gets a pipe that holds one page, and what is left in that shows whether it has read any. Until it has, the launcher's
//! own input is only peeked at, since it may be the rest of a shell's script. Reading an empty pipe leaves no trace, so
//! no input at all is given as an empty file, whose time of access does.

use std::fs::{File, FileTimes};
use std::io::{self, IsTerminal, PipeWriter, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use hashferry_control::Stamp;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, tee};
use serde::{Deserialize, Serialize};

use super::hashing::shorten;
use super::{Digest, lock};
use crate::{mailbox, system};

/// Any pipe takes this much in one piece.
const PAGE_BYTES: usize = 4096;

/// Stands in the pipe for an input that cannot be given, so that only a rank which reads is refused.
const NO_INPUT: &[u8] = b"\n";

/// A thread that waits for input looks at the spool this often, since another may have taken what came.
const SPOOL_CHECK: Duration = Duration::from_millis(200);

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
    SOURCE.get().into_iter().flat_map(|source| [&source.input].into_iter().chain(&source.spool)).map(File::as_fd)
}

pub fn adopt_stdin(mut files: impl Iterator<Item = File>) {
    if let Some(input) = files.next() {
        let start = (&input).stream_position().unwrap_or(0);
        SOURCE.get_or_init(|| Source { input, start, spool: files.next(), turn: Mutex::default() });
    }
}

struct Source {
    input: File,
    /// Where a file stood at the launch. It is left there.
    start: u64,
    /// All that has been taken from a pipe or a socket, in a file with no name.
    spool: Option<File>,
    turn: Mutex<()>,
}

/// Whether bytes that are not yet spooled leave the launcher's input.
#[derive(Clone, Copy, PartialEq)]
enum Access {
    Peek,
    Take,
}

impl Source {
    /// Gives 0 at the end, and `None` if nothing has come yet. Only the start can be peeked at.
    fn read_at(&self, page: &mut [u8], offset: u64, access: Access) -> io::Result<Option<usize>> {
        let Some(spool) = &self.spool else {
            return match self.input.read_at(page, self.start + offset) {
                // `nohup` leaves one that is open only for writing.
                Err(error) if error.raw_os_error() == Some(libc::EBADF) => Ok(Some(0)),
                count => count.map(Some),
            };
        };
        let _turn = self.turn.lock();
        while let (end, true) = spool.metadata().map(|file| (file.len(), file.len() <= offset))? {
            if !wait(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(Duration::ZERO))? {
                return Ok(None);
            }
            if access == Access::Peek {
                return self.peek(page).map(Some);
            }
            // The agents of one launcher share the spool's position. It is 0 unless one of them has a page in hand.
            if (&*spool).seek(SeekFrom::Current(1))? != 1 {
                return Err(io::Error::other("part of it was lost with an agent"));
            }
            let count = retry_on_intr(|| rustix::io::read(&self.input, &mut *page))?;
            spool.write_all_at(&page[..count], end)?;
            (&*spool).rewind()?;
            if count == 0 {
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

    fn take_within(&self, page: &mut [u8], offset: u64, patience: Duration) -> io::Result<Option<usize>> {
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
    fn is_empty(&self) -> io::Result<bool> {
        let has_bytes = self.input.metadata().map(|file| file.is_file() && file.len() > self.start)?;
        Ok(!has_bytes && matches!(self.read_at(&mut [0], 0, Access::Peek), Ok(Some(0))))
    }

    /// Only a file has one.
    fn stamp(&self) -> io::Result<Option<Stamp>> {
        self.input.metadata().map(|file| file.is_file().then(|| file.into()))
    }
}

/// Returns whether any is ready.
fn wait(files: &mut [PollFd<'_>], patience: Option<Duration>) -> io::Result<bool> {
    let patience = patience.and_then(|time| time.try_into().ok());
    Ok(retry_on_intr(|| poll(files, patience.as_ref()))? > 0)
}

/// As much of the input as rank 0 may have read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Taken {
    bytes: u64,
    has_ended: bool,
    digest: Digest,
}

#[derive(Default)]
struct Given {
    hasher: blake3::Hasher,
    has_ended: bool,
    failure: Option<io::Error>,
}

/// Why what rank 0 has read must not count.
pub enum BadStdin {
    Changed,
    Terminal,
    /// It has paused for too long to be compared with a commit.
    Silent,
    /// It has proved empty after the rank had started. The next attempt can give that.
    Late,
    /// The rank has been taken over, and its input is with the launcher of another host.
    Elsewhere,
    Failed(io::Error),
}

impl From<io::Error> for BadStdin {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

/// Rank 0's standard input in one attempt.
pub struct Feed {
    pub file: File,
    source: &'static Source,
    stamp: Option<Stamp>,
    supply: Supply,
}

/// What a feed's file is.
enum Supply {
    Pipe(Arc<Mutex<Given>>),
    Empty,
    /// These two are pipes with `NO_INPUT`.
    Terminal,
    Elsewhere,
}

/// Its time of access stays at the epoch until it is read. Where reads do not set that, it counts as read.
fn empty_file() -> io::Result<File> {
    let file = hashferry_control::memory_file("hashferry-stdin", 0)?;
    let set = |time| file.set_times(FileTimes::new().set_accessed(time));
    set(UNIX_EPOCH)?;
    file.read_at(&mut [0], 0)?;
    set(if is_read(&file)? { UNIX_EPOCH } else { file.metadata()?.modified()? })?;
    Ok(file)
}

fn is_read(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.accessed()? != UNIX_EPOCH)
}

impl Feed {
    /// `None` unless the launcher keeps its input for rank 0.
    pub fn start(is_elsewhere: bool) -> io::Result<Option<Self>> {
        let Some(source) = SOURCE.get() else { return Ok(None) };
        let stamp = source.stamp()?;
        let supply = if is_elsewhere {
            Supply::Elsewhere
        } else if source.input.is_terminal() {
            Supply::Terminal
        } else if source.is_empty()? {
            return Ok(Some(Self { file: empty_file()?, source, stamp, supply: Supply::Empty }));
        } else {
            Supply::Pipe(Arc::default())
        };
        let (pipe, mut writer) = io::pipe()?;
        fcntl_setpipe_size(&writer, PAGE_BYTES)?;
        if let Supply::Pipe(given) = &supply {
            let given = given.clone();
            mailbox::spawn("stdin", move || {
                if let Err(error) = feed(source, &writer, &given) {
                    let mut given = lock(&given);
                    given.failure = Some(error);
                    let _ = writer.write_all(NO_INPUT);
                }
            })?;
        } else {
            writer.write_all(NO_INPUT)?;
        }
        Ok(Some(Self { file: OwnedFd::from(pipe).into(), source, stamp, supply }))
    }

    /// Fails unless the input begins with what a commit has taken.
    pub fn compare(&self, committed: Taken, patience: Duration) -> Result<(), BadStdin> {
        if matches!(self.supply, Supply::Terminal | Supply::Elsewhere) {
            return Ok(());
        }
        let take = |page: &mut [u8], offset| self.source.take_within(page, offset, patience)?.ok_or(BadStdin::Silent);
        let (mut hasher, mut page) = (blake3::Hasher::new(), [0; PAGE_BYTES]);
        while hasher.count() < committed.bytes {
            let page = &mut page[..(committed.bytes - hasher.count()).min(PAGE_BYTES as u64) as usize];
            let count @ 1.. = take(page, hasher.count())? else { break };
            hasher.update(&page[..count]);
        }
        let is_same = shorten(hasher.finalize()) == committed.digest
            && (!committed.has_ended || take(&mut page, committed.bytes)? == 0);
        if is_same { Ok(()) } else { Err(BadStdin::Changed) }
    }

    /// What the job has taken by now, in this attempt or before its commit.
    pub fn taken(&self, committed: Option<Taken>) -> Result<Option<Taken>, BadStdin> {
        let unread_bytes = || ioctl_fionread(&self.file).map_err(io::Error::from);
        let given = match &self.supply {
            Supply::Pipe(given) => lock(given),
            Supply::Empty => {
                let nothing = Taken { bytes: 0, has_ended: true, digest: shorten(blake3::hash(&[])) };
                return Ok(committed.max(is_read(&self.file)?.then_some(nothing)));
            }
            Supply::Terminal | Supply::Elsewhere if unread_bytes()? > 0 => return Ok(committed),
            Supply::Terminal => return Err(BadStdin::Terminal),
            Supply::Elsewhere => return Err(BadStdin::Elsewhere),
        };
        let unread_bytes = unread_bytes()?;
        if let Some(error) = &given.failure {
            let is_untouched = unread_bytes > 0 && given.hasher.count() == 0;
            return if is_untouched { Ok(committed) } else { Err(io::Error::other(error.to_string()).into()) };
        }
        let (bytes, has_ended) = (given.hasher.count(), given.has_ended);
        if has_ended && bytes == 0 {
            return if unread_bytes > 0 { Ok(committed) } else { Err(BadStdin::Late) };
        }
        if unread_bytes == bytes && !has_ended {
            return Ok(committed);
        }
        if committed.is_some_and(|old| old.has_ended && bytes > old.bytes) || self.source.stamp()? != self.stamp {
            return Err(BadStdin::Changed);
        }
        Ok(committed.max(Some(Taken { bytes, has_ended, digest: shorten(given.hasher.finalize()) })))
    }
}

/// Ends with the input, or once the pipe has no reader.
fn feed(source: &Source, mut pipe: &PipeWriter, given: &Mutex<Given>) -> io::Result<()> {
    let (mut page, mut offset) = ([0; PAGE_BYTES], 0);
    loop {
        let access = if offset == 0 { Access::Peek } else { Access::Take };
        let Some(count) = source.read_at(&mut page, offset, access)? else {
            let mut files = [PollFd::new(&source.input, PollFlags::IN), PollFd::new(pipe, PollFlags::empty())];
            if wait(&mut files, Some(SPOOL_CHECK))? && !files[1].revents().is_empty() {
                return Ok(());
            }
            continue;
        };
        let mut given = lock(given);
        given.has_ended = count == 0;
        given.hasher.update(&page[..count]);
        pipe.write_all(if (offset, count) == (0, 0) { NO_INPUT } else { &page[..count] })?;
        drop(given);
        let mut room = [PollFd::new(pipe, PollFlags::OUT)];
        if count == 0 || (wait(&mut room, None)? && room[0].revents() != PollFlags::OUT) {
            return Ok(());
        }
        offset += count as u64;
    }
}

//! Gives rank 0 the launcher's standard input, from its start in every attempt.
//!
//! An idle pipe cannot be told from a slow one, so nothing waits for input that the rank has not asked for. The rank
//! gets a pipe that holds one page, and what is left in that shows whether it has read any. Until it has, the launcher's
//! own input is only peeked at, since it may be the rest of a shell's script. Reading an empty pipe leaves no trace, so
//! no input at all is given as an empty file, whose time of access does.

use std::fs::{File, FileTimes};
use std::io::{self, IsTerminal, PipeWriter, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use hashferry_control::Stamp;
use rustix::event::{PollFd, PollFlags};
use rustix::io::ioctl_fionread;
use rustix::pipe::fcntl_setpipe_size;
use serde::{Deserialize, Serialize};

use super::hashing::shorten;
use super::source::{Access, SPOOL_CHECK, Source, wait};
use super::spool::PAGE_BYTES;
use super::{Digest, lock};
use crate::mailbox;

/// Stands in the pipe for an input that cannot be given, so that only a rank which reads is refused.
const NO_INPUT: &[u8] = b"\n";

/// As much of the input as rank 0 may have read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Taken {
    bytes: u64,
    has_ended: bool,
    digest: Digest,
}

impl From<Taken> for crate::Intake {
    fn from(Taken { bytes, has_ended, digest }: Taken) -> Self {
        Self { bytes, has_ended, digest }
    }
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
    /// A pipe goes on after all the bytes with which it ended before.
    Longer(u64),
    /// The launcher's own starter gives it none, for this reason.
    Withheld(String),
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
    /// These three are pipes with `NO_INPUT`.
    Withheld(String),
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
    pub fn start(is_elsewhere: bool, withheld: Option<String>) -> io::Result<Option<Self>> {
        let Some(source) = Source::get() else { return Ok(None) };
        let stamp = source.stamp()?;
        let supply = if is_elsewhere {
            Supply::Elsewhere
        } else if let Some(why) = withheld {
            Supply::Withheld(why)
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

    /// It has bytes, or has been read. An idle pipe, such as `ssh` leaves, has neither.
    pub fn may_be_needed(&self) -> bool {
        match &self.supply {
            Supply::Pipe(given) => lock(given).hasher.count() > 0,
            Supply::Empty => is_read(&self.file).unwrap_or(true),
            _ => false,
        }
    }

    pub fn is_elsewhere(&self) -> bool {
        matches!(self.supply, Supply::Elsewhere)
    }

    /// Reads as far as a commit has, and gives what is there now. That must be the same, unless a change is accepted.
    pub fn compare(&self, committed: Taken, is_accepted: bool, patience: Duration) -> Result<Taken, BadStdin> {
        match &self.supply {
            Supply::Terminal | Supply::Elsewhere => return Ok(committed),
            Supply::Withheld(why) => return Err(BadStdin::Withheld(why.clone())),
            Supply::Pipe(_) | Supply::Empty => {}
        }
        let (mut hasher, mut page) = (blake3::Hasher::new(), [0; PAGE_BYTES]);
        let mut take = |bytes: u64| {
            while hasher.count() < bytes {
                let page = &mut page[..(bytes - hasher.count()).min(PAGE_BYTES as u64) as usize];
                let count = self.source.take_within(page, hasher.count(), patience)?.ok_or(BadStdin::Silent)?;
                if count == 0 {
                    check_end(self.source)?;
                    break;
                }
                hasher.update(&page[..count]);
            }
            let (has_ended, digest) = (committed.has_ended || hasher.count() < bytes, shorten(hasher.finalize()));
            Ok::<_, BadStdin>(Taken { bytes: hasher.count(), has_ended, digest })
        };
        let mut now = take(committed.bytes)?;
        if committed.has_ended {
            let begins_alike = now == committed;
            now = take(if is_accepted { u64::MAX } else { committed.bytes + 1 })?;
            if begins_alike && self.source.is_piped() && (1..now.bytes).contains(&committed.bytes) {
                return Err(BadStdin::Longer(committed.bytes));
            }
        }
        if is_accepted || now == committed { Ok(now) } else { Err(BadStdin::Changed) }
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
            _ if unread_bytes()? > 0 => return Ok(committed),
            Supply::Withheld(why) => return Err(BadStdin::Withheld(why.clone())),
            Supply::Terminal => return Err(BadStdin::Terminal),
            Supply::Elsewhere => return Err(BadStdin::Elsewhere),
        };
        // A failure counts once the rank has read the mark that stands for it.
        let unread_bytes = match (unread_bytes()?, &given.failure) {
            (0, Some(error)) => return Err(io::Error::other(error.to_string()).into()),
            (bytes, Some(_)) => bytes - NO_INPUT.len() as u64,
            (bytes, None) => bytes,
        };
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

fn check_end(source: &Source) -> io::Result<()> {
    let why = "it has ended as the job was told to stop, so the signal may have cut it short";
    if source.is_end_true() { Ok(()) } else { Err(io::Error::other(why)) }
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
        if count == 0 {
            check_end(source)?;
        }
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

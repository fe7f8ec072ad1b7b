//! A tracer's log: a file in memory, which grows by its records of each call before the thread goes on.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::{Stamp, memory_file, wire};
use hashferry_protocol::CodeKind;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::identity::Digest;
use crate::identity::notes::Mark;
use crate::system::ptrace::tracer_of;

/// It has the release's protocol in its name, since a wrapper may be of another release than the agent.
fn name() -> String {
    format!("hashferry-answers-{}", hashferry_control::PROTOCOL_VERSION)
}

/// The first that a tracer opens.
const DESCRIPTOR: u32 = 3;

/// The agent has this much of each rank's log in hand.
const BUFFER_BYTES: usize = 1024;

/// The clock that orders the records of one host.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub time: Duration,
    /// Counts the programs that the rank has run. Threads and forks share their parent's number until an `exec`.
    pub program: u32,
    pub what: What,
}

/// Paths are absolute.
#[derive(Debug, Serialize, Deserialize)]
pub enum What {
    Read(Seen),
    /// It has asked for the file's size, or has not found it. Only the first two looks that find the same are logged.
    Looked {
        file: Named,
        bytes: Option<u64>,
        is_again: bool,
    },
    /// It has opened an empty file to read and to write.
    Blank(Named),
    /// Its path is a folder's, and ends in a pattern, which these names fit.
    Listed(Named, Vec<OsString>),
    /// The marks of the arguments that `hashferry watch` was given for its program.
    Command(Vec<Mark>),
    /// A thread is about to make these changes, which will show in what is at this name.
    Tries {
        thread: u32,
        name: OsString,
        old: Option<Stamp>,
        changes: Vec<Change>,
    },
    /// This thread has made them. There are none if its call has failed.
    Did(u32, Vec<Change>),
    /// The name of a library or a module has led to the system's code, or to none.
    Missed(CodeKind, String),
    /// The next folder in which its interpreter looks for modules.
    Searches(OsString),
    /// The next end that the names of that interpreter's compiled modules may have.
    Suffix(String),
    /// It is about to join a job.
    Joins,
    /// An agent has freed the log from here up to that place.
    Freed(u64),
    /// The tracer could not look at a file or, with no path, at a call. With the number of the system's error.
    Failed(Option<OsString>, i32),
    /// It has asked where this link leads. The real path is that of the link itself.
    ReadLink(Named),
}

/// Paths have no link on their way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// A file is new, or has lost all its old bytes.
    Wrote(OsString),
    /// One has been opened only to be written, and still had this stamp and digest.
    Kept(OsString, Stamp, Option<Digest>),
    /// From the first path to the second.
    Moved(OsString, OsString),
    /// Its times or its mode have been set.
    Touched(OsString),
    /// This symbolic link is new.
    Linked(OsString),
    /// So is this name of any other kind.
    Named(OsString),
    Removed(OsString),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Named {
    pub path: OsString,
    pub is_relative: bool,
    /// With no link on the way.
    pub real: OsString,
    /// The path leads elsewhere outside the rank's container. Only looks, listings and links say so.
    pub is_inside: bool,
}

/// A file as it was when it had just been opened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    pub file: Named,
    pub how: Use,
    /// Its full name, if it is one of Python's.
    pub module: Option<String>,
    pub stamp: Stamp,
    pub links: u64,
    /// A large file is left to the agent, which hashes it once for all ranks.
    pub digest: Option<Digest>,
    /// It had been written so lately that another write may have left its stamp as it was.
    pub is_unsettled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum Use {
    Read,
    /// Python has imported it, perhaps from its cache.
    Import,
    Run,
    Update,
}

pub struct Writer(File);

impl Writer {
    pub fn new() -> io::Result<Self> {
        memory_file(&name(), 0).map(Self)
    }

    pub fn add(&mut self, program: u32, what: What) -> io::Result<()> {
        self.0.write_all(&wire::encode(&Record { time: now(), program, what }))
    }
}

/// A place in a rank's log.
#[derive(Clone)]
pub struct Log {
    pub tracer: u32,
    file: Arc<File>,
    read_bytes: u64,
    /// Where the part that has been freed begins.
    freed_from: Option<u64>,
}

impl Log {
    /// `None` unless a tracer of ours watches this process.
    pub fn of(pid: u32) -> io::Result<Option<Self>> {
        let Some(tracer) = tracer_of(pid) else { return Ok(None) };
        let link = format!("/proc/{tracer}/fd/{DESCRIPTOR}");
        let is_ours =
            |file: &std::path::Path| file.as_os_str().as_bytes().starts_with(format!("/memfd:{} ", name()).as_bytes());
        if !fs::read_link(&link).is_ok_and(|file| is_ours(&file)) {
            return Ok(None);
        }
        Ok(Some(Self {
            tracer,
            file: File::options().read(true).write(true).open(link)?.into(),
            read_bytes: 0,
            freed_from: None,
        }))
    }

    pub fn has_news(&self) -> bool {
        self.file.metadata().is_ok_and(|file| file.len() > self.read_bytes)
    }

    /// The records from here on, each with the place that follows it.
    pub fn records(&self) -> impl Iterator<Item = (Record, u64)> + use<> {
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, self.clone());
        // The last one may be half written.
        std::iter::from_fn(move || {
            let record: Record = wire::receive(&mut reader).ok()?;
            if let What::Freed(end) = record.what {
                reader.consume(reader.buffer().len());
                reader.get_mut().skip_to(end);
            }
            Some((record, reader.get_ref().read_bytes - reader.buffer().len() as u64))
        })
    }

    pub fn skip_to(&mut self, place: u64) {
        self.read_bytes = place;
    }

    /// Gives back the memory of what has been read, but for so many bytes at the start.
    pub fn free(&mut self, kept_bytes: u64) {
        if self.read_bytes < kept_bytes {
            return;
        }
        let sign_at = *self.freed_from.get_or_insert(if kept_bytes == 0 { 0 } else { self.read_bytes });
        let sign = wire::encode(&Record { time: Duration::ZERO, program: 0, what: What::Freed(self.read_bytes) });
        let (start, end) = (sign_at + sign.len() as u64, self.read_bytes);
        if start < end && self.file.write_all_at(&sign, sign_at).is_ok() {
            let _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
        }
    }
}

impl Read for Log {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(into, self.read_bytes).inspect(|bytes| self.read_bytes += *bytes as u64)
    }
}

#[test]
fn a_later_reader_gets_the_start_of_a_log_and_all_that_was_not_freed() {
    let mut writer = Writer::new().unwrap();
    let whole = Log { tracer: 0, file: writer.0.try_clone().unwrap().into(), read_bytes: 0, freed_from: None };
    let mut log = whole.clone();
    for program in 1..=10_000 {
        writer.add(program, What::Joins).unwrap();
        if program < 10_000 {
            log.skip_to(log.records().last().unwrap().1);
            log.free(1);
        }
    }
    assert_eq!(Vec::from_iter(whole.records().map(|(record, _)| record.program)), [1, 0, 10_000]);
    assert!(std::os::unix::fs::MetadataExt::blocks(&writer.0.metadata().unwrap()) * 512 < log.read_bytes);
}

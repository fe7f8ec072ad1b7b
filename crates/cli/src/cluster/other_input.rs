//! The points or the standard input of a host other than the first.
//!
//! A job reads only the first host's. Tasks that were meant as jobs of their own would lose theirs unseen, so each
//! host holds what it was given against what the job has read. It must be the same, or nothing.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hashferry_agent::{Blocking, DiskWatch, Intake};
use rustix::fs::{Mode, OFlags};

use crate::display::say;
use crate::error::{Error, Result, usage};
use crate::{input, limits};

pub struct OtherInput {
    /// As messages call it.
    name: String,
    /// The job reads these to their end, while a solver need not read its standard input at all.
    is_points: bool,
    path: PathBuf,
    timeout: Duration,
    /// If it is a regular file, with where it stood at the launch.
    file: Option<(File, u64)>,
    stream: Option<Stream>,
}

enum Finding {
    /// It is empty, or the same.
    Sound,
    Differs,
    /// A program is still making points for it.
    Unfinished,
    Unknown,
}

impl OtherInput {
    /// `points` is `None` for a solver's standard input. A pipe is left alone while the job runs, since the first host
    /// may share it. But one that `is_copy` of the starter's input stops for all tasks if it is not read.
    pub fn open(points: Option<&Path>, is_copy: bool, timeout: Duration) -> io::Result<Self> {
        let path = points.unwrap_or("-".as_ref());
        let _watch = input::watch(path, timeout);
        let is_standard = input::is_standard(path);
        let name = if is_standard { "standard input".into() } else { path.display().to_string() };
        let file = (is_standard || path.is_file()).then(|| open_at_once(path).ok()).flatten();
        let file = file.filter(|file| file.metadata().is_ok_and(|found| found.is_file()));
        let file = file.map(|file| (&file).stream_position().map(|start| (file, start))).transpose()?;
        let stream = if is_copy && is_standard { Stream::start(path)? } else { None };
        Ok(Self { name, is_points: points.is_some(), path: path.into(), timeout, file, stream })
    }

    /// Call once the job has finished, with what it has read.
    pub fn check(self, read: Option<Intake>) -> Result<()> {
        if read.is_none() && !self.is_points {
            return Ok(());
        }
        let (name, is_points) = (self.name.clone(), self.is_points);
        let doubt = match self.compare(read) {
            Ok(Finding::Sound) => return Ok(()),
            Ok(Finding::Differs) => {
                return Err(usage(format!(
                    "this host's input was not used: the job has read the first host's, and {name} differs here. If \
                     each task is a job of its own, say --machines 1, and give each a new --dir. If not, give the \
                     other hosts the same input, or none"
                )));
            }
            Ok(Finding::Unfinished) => return Err(unanswered(&format!("a program still writes to {name} here"))),
            Ok(Finding::Unknown) => "it may differ".into(),
            Err(error) if is_points => return Err(unanswered(&format!("{name} cannot be read here: {error}"))),
            Err(error) => error.to_string(),
        };
        say(format_args!("warning: only the first host's input was used, and not {name} on this one: {doubt}"));
        Ok(())
    }

    fn compare(self, read: Option<Intake>) -> io::Result<Finding> {
        let most_bytes = read.filter(|read| !read.has_ended).map_or(u64::MAX, |read| read.bytes);
        if let Some((file, start)) = &self.file {
            let _watch = DiskWatch::over(Some(&self.path), self.timeout);
            let from = |offset| {
                let mut hasher = blake3::Hasher::new();
                io::copy(&mut DiskWatch::noting_life(FileFrom(file, offset)).take(most_bytes), &mut hasher)?;
                Ok(judge(&hasher, true, read))
            };
            // The first host may share the file's position, and have moved it by then.
            return match from(*start)? {
                Finding::Differs if *start > 0 => from(0),
                finding => Ok(finding),
            };
        }
        let Some(stream) = self.stream.map_or_else(|| Stream::start(&self.path), |stream| Ok(Some(stream)))? else {
            return Ok(Finding::Sound);
        };
        if stream.pauses(read, limits::OTHER_INPUT_PAUSE) && self.is_points {
            // Any further byte is a point that has no answer, however slow its producer is.
            say(format_args!("the job has finished; waiting for the end of {} on this host", self.name));
            let has_producer = stream.is_output_of_a_program();
            let patience = if has_producer { self.timeout } else { self.timeout.min(limits::LEFT_OPEN_PAUSE) };
            if stream.pauses(read, patience) && has_producer {
                return Ok(Finding::Unfinished);
            }
        }
        stream.compare(read)
    }
}

fn unanswered(why: &str) -> Error {
    usage(format!(
        "only the first host's points were answered, and {why}. If each task is a job of its own, say --machines 1, and \
         give each a new --dir. If not, give the other hosts the same input, or none"
    ))
}

/// What has been hashed, as the [`Intake`] of a whole input.
pub fn whole_intake(hasher: &blake3::Hasher) -> Intake {
    let hash = hasher.finalize();
    Intake { bytes: hasher.count(), has_ended: true, digest: std::array::from_fn(|place| hash.as_bytes()[place]) }
}

fn judge(hasher: &blake3::Hasher, has_ended: bool, read: Option<Intake>) -> Finding {
    let own = whole_intake(hasher);
    match read {
        _ if own.bytes == 0 && has_ended => Finding::Sound,
        Some(read) if own.digest == read.digest => Finding::Sound,
        // A stream's hash cannot be cut back to the part that the solver has read.
        Some(read) if own.bytes > read.bytes && !read.has_ended => Finding::Unknown,
        Some(read) if own.bytes >= read.bytes || has_ended => Finding::Differs,
        _ => Finding::Unknown,
    }
}

/// It does not wait for the writer of a named pipe.
fn open_at_once(path: &Path) -> io::Result<File> {
    let descriptor = match input::is_standard(path) {
        true => io::stdin().as_fd().try_clone_to_owned()?,
        false => rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?,
    };
    Ok(descriptor.into())
}

/// Reads on from an offset, and leaves the file's position alone.
struct FileFrom<'a>(&'a File, u64);

impl Read for FileFrom<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|count| self.1 += *count as u64)
    }
}

/// A pipe or a socket that a thread hashes as it comes.
struct Stream {
    /// As /proc names it.
    name: Option<PathBuf>,
    hasher: Arc<Mutex<blake3::Hasher>>,
    reader: JoinHandle<io::Result<()>>,
}

impl Stream {
    /// `None` if there is no such thing at `path`.
    fn start(path: &Path) -> io::Result<Option<Self>> {
        let is_stream = |file: &File| {
            file.metadata().is_ok_and(|found| found.file_type().is_fifo() || found.file_type().is_socket())
        };
        let Some(file) = open_at_once(path).ok().filter(is_stream) else { return Ok(None) };
        let name = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
        let hasher = Arc::<Mutex<blake3::Hasher>>::default();
        let filled = hasher.clone();
        let reader = thread::Builder::new().name("other-input".into()).spawn(move || {
            let mut buffer = vec![0; 64 << 10];
            loop {
                match Blocking(&file).read(&mut buffer)? {
                    0 => return Ok(()),
                    count => _ = lock(&filled).update(&buffer[..count]),
                }
            }
        })?;
        Ok(Some(Self { name, hasher, reader }))
    }

    /// As in a shell's pipeline, which would hide that program's failure to write. A starter or a driver that has merely
    /// left a pipe open has it at another descriptor, and gets an error if it writes after this process has ended.
    fn is_output_of_a_program(&self) -> bool {
        let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let mut outputs = processes.filter_map(|entry| std::fs::read_link(entry.path().join("fd/1")).ok());
        // One socket may be both the input and the output of this process and of its shell.
        std::fs::read_link("/proc/self/fd/1").ok() != self.name && outputs.any(|output| Some(output) == self.name)
    }

    /// A copy may lag, so it reads on until the stream ends, outgrows what the job has read, or pauses for so long.
    fn pauses(&self, read: Option<Intake>, pause: Duration) -> bool {
        let (mut count, mut last_news) = (0, Instant::now());
        while !self.reader.is_finished() && count <= read.map_or(0, |read| read.bytes) {
            if last_news.elapsed() >= pause {
                return true;
            }
            thread::sleep(limits::OTHER_INPUT_PAUSE / 100);
            let now = lock(&self.hasher).count();
            if std::mem::replace(&mut count, now) != now {
                last_news = Instant::now();
            }
        }
        false
    }

    fn compare(self, read: Option<Intake>) -> io::Result<Finding> {
        let has_ended = self.reader.is_finished();
        if has_ended {
            self.reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(judge(&lock(&self.hasher), has_ended, read))
    }
}

fn lock(hasher: &Mutex<blake3::Hasher>) -> MutexGuard<'_, blake3::Hasher> {
    hasher.lock().unwrap_or_else(PoisonError::into_inner)
}

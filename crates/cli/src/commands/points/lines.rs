//! The lines of `--points`, and a look at those that have come already.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hashferry_agent::{DiskWatch, Intake};
use hashferry_workloads::job::limits::FILE_BYTES;
use hashferry_workloads::pauli::Input;

use super::feed::{Feed, Share};
use crate::cluster::whole_intake;
use crate::limits::POINTS_AHEAD;

/// One that is not blank.
pub struct Line {
    pub text: Vec<u8>,
    pub ticket: Ticket,
}

/// What is kept of a line until its reply is printed.
#[derive(Default)]
pub struct Ticket {
    /// From 1.
    pub number: usize,
    /// The hash of its request, if its answer is to be kept.
    pub request: Option<blake3::Hash>,
    _share: Option<Share>,
}

/// Each read of a regular file takes a thread to watch it, so it reads this much.
const WATCHED_READ_BYTES: usize = 64 << 10;

/// What the lines come from.
pub struct Source {
    pub file: File,
    pub path: PathBuf,
    /// After which a disk that hangs is named.
    pub timeout: Duration,
    /// As it was opened.
    pub first: Metadata,
    /// Set at the end of the lines.
    pub intake: Arc<OnceLock<Intake>>,
}

impl Source {
    /// A file that is moved or removed keeps its bytes, so its `ctime` does not count.
    fn is_unchanged(&self) -> io::Result<bool> {
        let now = self.file.metadata()?;
        Ok((self.first.len(), self.first.modified()?) == (now.len(), now.modified()?))
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let _watch = DiskWatch::over(Some(&self.path), self.timeout);
        let is_read_through = (1..=self.file.stream_position()?).contains(&self.first.len());
        let count = DiskWatch::noting_life(&self.file).read(buffer)?;
        if is_read_through {
            return Ok(0);
        }
        if self.is_unchanged()? {
            return Ok(count);
        }
        Err(io::Error::other("it has changed while the job ran, so only the old one's first lines have been answered"))
    }
}

pub struct Lines {
    input: BufReader<Box<dyn Read + Send>>,
    /// Unless they come from a regular file.
    feed: Option<Feed>,
    count: usize,
    hasher: blake3::Hasher,
    intake: Arc<OnceLock<Intake>>,
}

impl Lines {
    pub fn new(source: Source) -> io::Result<Self> {
        let intake = source.intake.clone();
        let (input, feed): (BufReader<Box<dyn Read + Send>>, _) = if source.file.metadata()?.is_file() {
            (BufReader::with_capacity(WATCHED_READ_BYTES, Box::new(source)), None)
        } else {
            let feed = Feed::start(source.file)?;
            (BufReader::new(Box::new(feed.clone())), Some(feed))
        };
        Ok(Self { input, feed, count: 0, hasher: blake3::Hasher::new(), intake })
    }

    /// Reads a regular file through, and goes back. A line that is too long is met again in its turn. A read that
    /// fails may work the next time, and the file would then have made its steps under the name of a part of it.
    pub fn survey(source: &Source) -> io::Result<Input> {
        let mut file = &source.file;
        if !file.metadata()?.is_file() {
            return Ok(Input::default());
        }
        let start = file.stream_position()?;
        let copy = Source {
            file: file.try_clone()?,
            path: source.path.clone(),
            first: source.first.clone(),
            intake: Arc::default(),
            ..*source
        };
        let mut failure = None;
        let lines = Self::new(copy)?.map_while(|line| line.map_err(|error| failure = Some(error)).ok());
        let input = Input::of_file(lines.map(|line| line.text));
        match failure {
            Some(error) if error.raw_os_error().is_some() => Err(error),
            _ => file.seek(SeekFrom::Start(start)).map(|_| input),
        }
    }

    /// Reads on in a thread of its own.
    pub fn read_ahead(mut self) -> io::Result<Ahead> {
        let (sender, lines) = mpsc::sync_channel(POINTS_AHEAD);
        super::spawn("lines", move || drop(self.try_for_each(|line| sender.send(line))))?;
        Ok(Ahead { lines, seen: None })
    }

    fn read(&mut self) -> io::Result<Option<Line>> {
        loop {
            let mut text = Vec::new();
            self.count += 1;
            let bytes = self.input.by_ref().take(FILE_BYTES + 1).read_until(b'\n', &mut text)?;
            let ticket =
                Ticket { number: self.count, request: None, _share: self.feed.as_ref().map(|feed| feed.share(bytes)) };
            self.hasher.update(&text);
            match bytes as u64 {
                0 => {
                    self.intake.get_or_init(|| whole_intake(&self.hasher));
                    return Ok(None);
                }
                1..=FILE_BYTES => text.truncate(text.trim_ascii_end().len()),
                _ => return Err(io::Error::other(format!("line {} is longer than a job file may be", self.count))),
            }
            if !text.is_empty() {
                return Ok(Some(Line { text, ticket }));
            }
        }
    }
}

impl Iterator for Lines {
    type Item = io::Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

pub struct Ahead {
    lines: Receiver<io::Result<Line>>,
    seen: Option<io::Result<Line>>,
}

impl Ahead {
    /// The next line, if it has come.
    pub fn peek(&mut self) -> Option<&Line> {
        self.seen = self.seen.take().or_else(|| self.lines.try_recv().ok());
        self.seen.as_ref()?.as_ref().ok()
    }
}

impl Iterator for Ahead {
    type Item = io::Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        self.seen.take().or_else(|| self.lines.recv().ok())
    }
}

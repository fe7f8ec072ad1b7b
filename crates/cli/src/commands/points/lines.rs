//! The lines of `--points`, and a look at those that have come already.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use hashferry_workloads::job::limits::FILE_BYTES;

use crate::limits::POINTS_AHEAD;

/// A driver that sends its input in one go has sent the next line by then. One that waits for each answer pays it once.
const PIPE_PATIENCE: Duration = Duration::from_millis(200);

/// The most that is held in search of a line.
const SEARCH_BYTES: usize = 16 << 20;

/// One that is not blank.
pub struct Line {
    /// From 1.
    pub number: usize,
    pub text: Vec<u8>,
}

pub struct Lines {
    input: Box<dyn BufRead + Send>,
    count: usize,
}

impl Lines {
    pub fn new(input: impl BufRead + Send + 'static) -> Self {
        Self { input: Box::new(input), count: 0 }
    }

    /// Reads on in a thread of its own. `path` is where the lines come from.
    pub fn read_ahead(mut self, path: &Path) -> Ahead {
        let (sender, lines) = mpsc::sync_channel(POINTS_AHEAD);
        thread::spawn(move || self.try_for_each(|line| sender.send(line)));
        let is_file = if path == "-" { Path::new("/dev/stdin") } else { path }.is_file();
        Ahead { lines, seen: VecDeque::new(), patience: if is_file { Duration::MAX } else { PIPE_PATIENCE } }
    }

    fn read(&mut self) -> io::Result<Option<Line>> {
        loop {
            let mut text = Vec::new();
            self.count += 1;
            match self.input.by_ref().take(FILE_BYTES + 1).read_until(b'\n', &mut text)? as u64 {
                0 => return Ok(None),
                1..=FILE_BYTES => text.truncate(text.trim_ascii_end().len()),
                _ => return Err(io::Error::other(format!("line {} is longer than a job file may be", self.count))),
            }
            if !text.is_empty() {
                return Ok(Some(Line { number: self.count, text }));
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
    seen: VecDeque<io::Result<Line>>,
    patience: Duration,
}

impl Ahead {
    /// Waits for a line. Returns the first from there on that is wanted, if it has come too, and the lines before it.
    pub fn search(&mut self, is_wanted: impl Fn(&[u8]) -> bool) -> Option<(usize, &Line)> {
        let (mut bytes, mut patience) = (0, Duration::MAX);
        while bytes < SEARCH_BYTES {
            self.seen.push_back(self.lines.recv_timeout(patience).ok()?);
            let line = self.seen.back()?.as_ref().ok()?;
            if is_wanted(&line.text) {
                return Some((self.seen.len() - 1, self.seen.back()?.as_ref().ok()?));
            }
            (bytes, patience) = (bytes + size_of::<Line>() + line.text.len(), self.patience);
        }
        None
    }

    /// The next line, if it has come.
    pub fn peek(&mut self) -> Option<&Line> {
        if self.seen.is_empty() {
            self.seen.extend(self.lines.try_recv());
        }
        self.seen.front()?.as_ref().ok()
    }
}

impl Iterator for Ahead {
    type Item = io::Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        self.seen.pop_front().or_else(|| self.lines.recv().ok())
    }
}

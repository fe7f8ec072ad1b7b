//! Standard output and standard error. After a write has failed, a stream takes no more results, so what it holds is
//! always the start of what was due.

use std::fmt::Display;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hashferry_agent::{make_durable, write_whole};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use serde::Serialize;

use crate::error::{Result, failed};

/// The first error of each.
static OUTPUT: Stream = Stream { name: "standard output", failure: OnceLock::new() };
static ERRORS: Stream = Stream { name: "standard error", failure: OnceLock::new() };

static HAS_PRINTED: AtomicBool = AtomicBool::new(false);

struct Stream {
    name: &'static str,
    failure: OnceLock<io::Error>,
}

impl Stream {
    fn attempt(&self, action: impl FnOnce() -> io::Result<()>) -> Result<()> {
        if self.failure.get().is_none() {
            let _ = action().map_err(|error| self.failure.set(error));
        }
        match self.failure.get() {
            None => Ok(()),
            // As after `| head`, which is no news.
            Some(_) if self.is_forsaken() => Err(failed("")),
            Some(error) => Err(failed(format!("cannot write to {}: {error}", self.name))),
        }
    }

    /// `file` is locked, so that lines stay whole.
    fn write(&self, file: impl AsFd, bytes: &[u8]) -> Result<()> {
        self.attempt(|| write_whole(&file, bytes))
    }

    fn is_forsaken(&self) -> bool {
        self.failure.get().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
    }

    /// A reader that has gone away has asked for no more.
    fn forgive_forsaking(&self, written: Result<()>) -> Result<()> {
        written.or_else(|error| if self.is_forsaken() { Ok(()) } else { Err(error) })
    }
}

/// A line on standard error, in one write so that lines from several hosts stay whole.
pub fn say(line: impl Display) {
    // With nowhere to report to, the job is still worth finishing. But a network disk tells of a write that it has refused at
    // the file's next one, and only then.
    if let Err(error) = write_whole(io::stderr().lock(), format!("hashferry: {line}\n").as_bytes())
        && HAS_PRINTED.load(Relaxed)
        && are_streams_one_file()
    {
        let _ = OUTPUT.failure.set(error);
    }
}

fn are_streams_one_file() -> bool {
    let Ok((output, errors)) = fstat(io::stdout()).and_then(|output| Ok((output, fstat(io::stderr())?))) else {
        return true;
    };
    FileType::from_raw_mode(output.st_mode).is_file()
        && (output.st_dev, output.st_ino) == (errors.st_dev, errors.st_ino)
}

fn output() -> io::StdoutLock<'static> {
    HAS_PRINTED.store(true, Relaxed);
    io::stdout().lock()
}

/// Writes to standard output at once.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    OUTPUT.write(output(), bytes)
}

pub fn print(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// The same for a line of JSON, whose text is never held whole.
pub fn print_json(report: &impl Serialize) -> Result<()> {
    struct Output(io::StdoutLock<'static>);
    impl Write for Output {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            OUTPUT.write(&self.0, bytes).map(|()| bytes.len()).map_err(io::Error::other)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    OUTPUT.attempt(|| {
        let mut to = BufWriter::with_capacity(64 << 10, Output(output()));
        serde_json::to_writer(&mut to, report)?;
        writeln!(to).and_then(|()| to.flush())
    })
}

/// Writes a line of a solver's own.
pub fn pass_on(line: &[u8], is_stderr: bool) -> Result<()> {
    match is_stderr {
        true => ERRORS.forgive_forsaking(ERRORS.write(io::stderr().lock(), line)),
        false => OUTPUT.forgive_forsaking(print_bytes(line)),
    }
}

/// Waits until what was printed to a file is on its disk.
pub fn finish_printing() -> Result<()> {
    OUTPUT.forgive_forsaking(OUTPUT.attempt(|| make_durable(io::stdout())))
}

/// Whether standard output and standard error are both pipes that have lost their readers.
pub fn is_unread() -> bool {
    let (output, errors) = (io::stdout(), io::stderr());
    let mut pipes = [PollFd::new(&output, PollFlags::empty()), PollFd::new(&errors, PollFlags::empty())];
    poll(&mut pipes, Some(&Timespec::default())).is_ok() && pipes.iter().all(|pipe| pipe.revents() == PollFlags::ERR)
}

//! A deadline for work on a folder that no agent's loop watches, as when a launch first reads and locks it.

use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use crate::bounds::disk_patience;
use crate::stderr::say;
use crate::{Error, ErrorKind, Launch, Pace, mailbox};

/// The most that is read between two signs of life. Even a slow disk gives it in a moment.
const PIECE_BYTES: usize = 256 << 10;

static SIGNS_OF_LIFE: AtomicU64 = AtomicU64::new(0);

/// While it lives, its folder's disk is named after each `timeout` of silence, and the process ends when an agent
/// would give that disk up. A thread that hangs in a call cannot be brought back.
pub struct DiskWatch {
    _ends_it: Sender<()>,
}

impl DiskWatch {
    /// A process at its limit of threads does without. The launch goes on to name that limit.
    pub fn over(dir: Option<&Path>, timeout: Duration) -> Option<Self> {
        let (dir, (sender, dropped)) = (dir?.display().to_string(), channel());
        let watch = move || {
            let (mut signs, mut silence) = (SIGNS_OF_LIFE.load(Relaxed), Duration::ZERO);
            while dropped.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
                let is_silent = std::mem::replace(&mut signs, SIGNS_OF_LIFE.load(Relaxed)) == signs;
                silence = if is_silent { silence + timeout } else { Duration::ZERO };
                let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
                let message = format!("on {host}, the disk of {dir} has not answered for {} s", silence.as_secs_f32());
                if silence >= disk_patience(timeout) {
                    exit_to_resume(&message);
                } else if silence == timeout {
                    say(format_args!("{message}; waiting for it"));
                }
            }
        };
        mailbox::spawn("disk-watch", watch).ok().map(|()| Self { _ends_it: sender })
    }

    /// Over the launch's state folder, or wherever its default one may go.
    pub fn over_folder(launch: &Launch) -> Option<Self> {
        let default = (launch.pace != Pace::Never).then_some("the temporary folder".as_ref());
        Self::over(launch.dir.as_deref().or(default), launch.timeout)
    }

    /// While a solver's program and inputs are looked at.
    pub fn over_inputs(timeout: Duration) -> Option<Self> {
        Self::over(Some("the solver's program or inputs".as_ref()), timeout)
    }

    /// For a file that may be long. Each piece that arrives shows that its disk still answers.
    pub fn noting_life(file: impl Read) -> impl Read {
        NotingLife(file)
    }

    /// The disk has answered, though the work is not over.
    pub(crate) fn note_life() {
        SIGNS_OF_LIFE.fetch_add(1, Relaxed);
    }
}

struct NotingLife<R>(R);

impl<R: Read> Read for NotingLife<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let piece = buffer.len().min(PIECE_BYTES);
        self.0.read(&mut buffer[..piece]).inspect(|_| DiskWatch::note_life())
    }
}

/// Ends the process at once. What is committed is safe, and the ranks die with it.
pub fn exit_to_resume(why: &str) -> ! {
    let error = Error::new(ErrorKind::Resumable, why);
    say(format_args!("{error}"));
    signal_hook::low_level::exit(error.exit_status().into())
}

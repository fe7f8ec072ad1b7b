//! Ends the process when a signal has asked for that and nothing acts on it: the launcher may be stuck on its output,
//! the resolver or a lock, and its agent on a disk. What is committed is safe, and the ranks die with the process.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hashferry_protocol::stop_patience;
use signal_hook::iterator::Signals;

use crate::bounds::FAREWELL;
use crate::{Error, ErrorKind, mailbox, system, write_whole};

struct State {
    is_armed: bool,
    patience: Duration,
    /// `None` until there are agents to pass a signal to.
    last_life: Option<Instant>,
    folder: Option<PathBuf>,
}

/// Signals belong to the whole process, and so does this.
fn state() -> MutexGuard<'static, State> {
    static STATE: Mutex<State> =
        Mutex::new(State { is_armed: false, patience: Duration::ZERO, last_life: None, folder: None });
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Set until [`arm`] listens for signals, so that none falls between the two.
static IS_EARLY: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Set by the handler itself, since the thread that watches may be slow to get a core.
static IS_SIGNALLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Until a launch has begun there is nothing to commit, so a stop signal ends the process at once, with the status of
/// a job that can be resumed. It starts no thread.
pub fn exit_on_early_signals() -> io::Result<()> {
    let status = Error::new(ErrorKind::Resumable, "").exit_status().into();
    system::stop_signals().into_iter().try_for_each(|signal| {
        signal_hook::flag::register_conditional_shutdown(signal, status, IS_EARLY.clone()).map(drop)
    })
}

/// Watches from now until the process ends, since a signal that has had a handler never gets its default back.
pub fn arm(timeout: Duration) -> io::Result<()> {
    let mut state = state();
    state.patience = stop_patience(timeout);
    if std::mem::replace(&mut state.is_armed, true) {
        return Ok(());
    }
    let mut signals = Signals::new(system::stop_signals())?;
    for signal in system::stop_signals() {
        signal_hook::flag::register(signal, IS_SIGNALLED.clone())?;
    }
    IS_EARLY.store(false, Ordering::SeqCst);
    mailbox::spawn("last-resort", move || {
        if signals.forever().next().is_some() {
            exit_once_stuck(Instant::now())
        }
    })
}

/// The launcher listens for signals from now on. It has not heard one that came before, so that ends the process here.
pub fn hand_over() {
    let is_first = state().last_life.is_none();
    if is_first && IS_SIGNALLED.load(Ordering::SeqCst) {
        // The thread that watches does so, as no agent shows life.
        loop {
            std::thread::park();
        }
    }
    note_life();
}

/// An agent is acting on a signal, or the reader has taken a line.
pub fn note_life() {
    state().last_life = Some(Instant::now());
}

/// Where the job can be resumed from. The user may not know.
pub fn note_folder(folder: Option<PathBuf>) {
    state().folder = folder;
}

fn exit_once_stuck(signalled: Instant) -> ! {
    let error = loop {
        let State { patience, last_life, .. } = *state();
        match last_life.map(|life| patience.saturating_sub(life.max(signalled).elapsed())) {
            None => break "stopped on a signal".into(),
            Some(Duration::ZERO) => {
                break format!(
                    "stopped on a signal, after {patience:?} of waiting for this host's output, its disk or the other \
                     hosts; any lines that were still to be printed are lost"
                );
            }
            Some(left) => std::thread::sleep(left),
        }
    };
    let error = Error::new(ErrorKind::Resumable, error);
    let advice = state().folder.as_deref().map(|dir| format!("hashferry: {}\n", Error::how_to_resume(dir)));
    let line = format!("hashferry: {error}\n{}", advice.unwrap_or_default());
    let (said, has_said) = std::sync::mpsc::channel();
    // Standard error may be what is blocked.
    let _ = mailbox::spawn("last-words", move || drop(said.send(write_whole(io::stderr(), line.as_bytes()))));
    let _ = has_said.recv_timeout(FAREWELL);
    signal_hook::low_level::exit(error.exit_status().into())
}

//! What wakes the launcher's loop: its agents, requests and signals.

use std::io;
use std::process::ExitStatus;

use signal_hook::consts::SIGINT;
use signal_hook::iterator::{Handle, Signals};

use crate::clients::Heard;
use crate::launcher_messages::{FromLauncher, ToLauncher};
use crate::{mailbox, system};

pub enum Message {
    /// From the agent at this place in the list.
    Agent(usize, ToLauncher),
    /// It is no more. One in this process, or one that could not be started, has no exit status.
    Ended(usize, Option<ExitStatus>),
    /// `None` when no more will come.
    Request(Option<Vec<u8>>),
    /// From the caller with this number.
    Called(u64, Heard),
    /// A line that took several requests has its reply.
    Replied,
    Signal(FromLauncher),
    /// Something waits in the channel for signals, which go ahead of all else.
    Wake,
}

/// Passes on this process's signals until the handle is closed. `explain` hears of the first that asks for a commit.
pub fn watch_signals(
    explain: impl FnOnce(i32) + Send + 'static,
    pass_on: impl Fn(FromLauncher) + Send + 'static,
) -> io::Result<Handle> {
    let (mut signals, mut explain) = (Signals::new(system::stop_signals())?, Some(explain));
    let handle = signals.handle();
    let meaning = move |signal| {
        if signal == SIGINT {
            return FromLauncher::Interrupt;
        }
        explain.take().into_iter().for_each(|explain| explain(signal));
        FromLauncher::Stop
    };
    mailbox::spawn("signals", move || signals.forever().map(meaning).for_each(pass_on)).map(|()| handle)
}

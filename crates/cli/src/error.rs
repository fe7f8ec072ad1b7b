//! The command line ends with the agent's kinds of error, since each stands for an exit status.

pub use hashferry_agent::{Error, ErrorKind};

use crate::display::say;

pub type Result<T> = std::result::Result<T, Error>;

/// Exit status 2.
pub fn usage(message: impl Into<String>) -> Error {
    Error { kind: ErrorKind::Usage, message: message.into(), dir: None }
}

/// Exit status 3.
pub fn budget(message: impl Into<String>) -> Error {
    Error { kind: ErrorKind::Budget, message: message.into(), dir: None }
}

/// Exit status 1.
pub fn failed(message: impl Into<String>) -> Error {
    Error { kind: ErrorKind::Failed, message: message.into(), dir: None }
}

/// Tells the user. An empty message means that they know the cause already.
pub fn report(error: &Error) {
    if !error.message.is_empty() {
        say(format_args!("error: {error}"));
    }
    match (&error.dir, error.kind) {
        (Some(dir), ErrorKind::Resumable) => say(Error::how_to_resume(dir)),
        (Some(dir), ErrorKind::Budget | ErrorKind::Limit) => {
            say(format_args!("the job's state is kept in {0}; given more, it goes on with --dir {0}", dir.display()));
        }
        (Some(dir), ErrorKind::Failed | ErrorKind::Usage) => {
            say(format_args!("the job's state is kept in {}", dir.display()));
        }
        (None, _) | (_, ErrorKind::Drained) => {}
    }
}

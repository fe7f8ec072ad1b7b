//! Tells a call that has failed at a limit of the system's from other failures.

use std::io;

use hashferry_control::limit_behind;

use crate::{Error, ErrorKind};

/// The error of an agent that could not do `what`. It is of the kind `otherwise` if no limit is to blame.
pub fn blame(what: &str, error: &io::Error, otherwise: ErrorKind) -> Error {
    // The agent's own checks have named the limit already.
    let is_named = matches!(error.kind(), io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge);
    match limit_behind(error) {
        Some(limit) => Error::new(ErrorKind::Limit, format!("{what}: {error}; {limit}")),
        None => Error::new(if is_named { ErrorKind::Limit } else { otherwise }, format!("{what}: {error}")),
    }
}

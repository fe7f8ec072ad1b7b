//! Errors that are about a file, and what they prove.

use std::io;
use std::path::Path;

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct DiskError {
    message: String,
    /// A limit such as `ulimit -n` has caused it.
    is_limit: bool,
}

/// Puts a path into an error, with any limit that has caused it, and keeps its kind.
pub fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        if is_disk_error(&error) {
            return error;
        }
        let limit = hashferry_control::limit_behind(&error).map_or(String::new(), |limit| format!("; {limit}"));
        let message = format!("{}: {error}{limit}", path.display());
        io::Error::new(error.kind(), DiskError { message, is_limit: !limit.is_empty() })
    }
}

/// The error for bytes that are not what was written.
pub fn damaged(path: &Path, how: impl std::fmt::Display) -> io::Error {
    let message = format!("{} is damaged: {how}", path.display());
    io::Error::new(io::ErrorKind::InvalidData, DiskError { message, is_limit: false })
}

/// Whether an error is about a file, and not about the socket whose bytes were bound to or from it.
pub fn is_disk_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<DiskError>())
}

/// Whether a file is missing, cut short or fails a checksum. Any other error leaves open that the file is whole.
pub fn proves_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
}

/// Whether a limit such as `ulimit -n` has caused an error about a file.
pub fn is_limit(error: &io::Error) -> bool {
    error.get_ref().and_then(|inner| inner.downcast_ref::<DiskError>()).is_some_and(|error| error.is_limit)
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

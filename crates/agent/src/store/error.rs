//! Errors that are about a file.

use std::io;
use std::path::Path;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

/// Puts a path into an error, with any limit that has caused it, and keeps its kind.
pub fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let limit = crate::system::limit_behind(&error).map_or(String::new(), |limit| format!("; {limit}"));
        io::Error::new(error.kind(), DiskError(format!("{}: {error}{limit}", path.display())))
    }
}

/// Whether an error is about a file, and not about the socket whose bytes were bound to or from it.
pub fn is_disk_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<DiskError>())
}

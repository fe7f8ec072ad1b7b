//! A look at a file that has failed, which is no proof that the file is absent.
//!
//! The code that looks takes such a file for absent. The failure is kept for its thread, and the guard asks for it
//! before it writes or answers anything.

use std::cell::RefCell;
use std::io;
use std::path::Path;

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Whether the error shows that the path leads a rank to no file either. Most words of a command are no paths.
pub fn shows_absence(error: &io::Error) -> bool {
    use libc::{EACCES, EILSEQ, EINVAL, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, EPERM, ESRCH};
    let absences = [ENOENT, ENOTDIR, ENAMETOOLONG, ELOOP, EINVAL, EILSEQ, EACCES, EPERM, ESRCH];
    error.raw_os_error().is_none_or(|number| absences.contains(&number))
}

/// Like `result.ok()`, but it keeps any error that does not show absence.
pub fn noted<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    if let Some(error) = result.as_ref().err().filter(|error| !shows_absence(error)) {
        let text = || format!("{} could not be checked for changes: {error}", path.display());
        FIRST.with_borrow_mut(|first| _ = first.get_or_insert_with(text));
    }
    result.ok()
}

/// The first of this thread since the last call.
pub fn take() -> Option<String> {
    FIRST.take()
}

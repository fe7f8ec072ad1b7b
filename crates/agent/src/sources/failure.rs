//! A look at a file that has failed, which is no proof that the file is absent.
//!
//! The code that looks takes such a file for absent. The failure is kept for its thread, and the guard asks for it
//! before it writes or answers anything.

use std::cell::{Cell, RefCell};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

use crate::bounds::{READ_RETRY_PAUSES, SINGLE_LOOKS_FOR};

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
    /// When a look last failed in all its tries.
    static GAVE_UP: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes a call on a job's file, and tries again if it fails without showing absence.
pub fn patiently<T>(path: &Path, call: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    let has_failed = |result: &io::Result<T>| result.as_ref().is_err_and(|error| !shows_absence(error));
    let mut result = by_either_path(path, &call);
    if !has_failed(&result) || GAVE_UP.get().is_some_and(|time| time.elapsed() < SINGLE_LOOKS_FOR) {
        return result;
    }
    for pause in READ_RETRY_PAUSES {
        std::thread::sleep(pause);
        result = by_either_path(path, &call);
        if !has_failed(&result) {
            return result;
        }
    }
    GAVE_UP.set(Some(Instant::now()));
    result
}

/// The working folder may lie below one that the user cannot search, as after `sudo -u`. Ranks then reach their files by
/// relative paths, but the kernel and Python name them by absolute ones.
pub fn by_either_path<T>(path: &Path, call: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    match call(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied && path.is_absolute() => {
            std::env::current_dir().map_or(Err(error), |here| call(&relative(path, &here)))
        }
        result => result,
    }
}

/// The way to `path` from `folder`, which has no links in it.
fn relative(path: &Path, folder: &Path) -> PathBuf {
    let shared = path.components().zip(folder.components()).take_while(|(one, other)| one == other).count();
    folder.components().skip(shared).map(|_| Component::ParentDir).chain(path.components().skip(shared)).collect()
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

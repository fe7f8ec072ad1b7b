//! Reading the files that a user names.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use hashferry_agent::{Blocking, DiskWatch, has_room_for};
use hashferry_workloads::{Job, job};

use crate::error::{Error, Result, budget, usage};
use crate::limits;

/// `-` is standard input.
pub fn open(path: &Path) -> Result<File> {
    let is_dash = path == Path::new("-");
    let file = if is_dash { io::stdin().as_fd().try_clone_to_owned().map(File::from) } else { File::open(path) };
    file.map_err(|error| unreadable(path, &error))
}

/// While it lives, a disk that hangs under this file is named. A pipe or a terminal may take as long as it likes.
pub fn watch(path: &Path, timeout: Duration) -> Option<DiskWatch> {
    let watch = DiskWatch::over(Some(path).filter(|path| !is_standard(path)), timeout)?;
    path.is_file().then_some(watch)
}

/// Whether it is a regular file that can be opened again for the same bytes.
pub fn is_named_file(path: &Path, timeout: Duration) -> bool {
    let _watch = watch(path, timeout);
    !is_standard(path) && path.is_file()
}

/// Whether this is one of the names of standard input.
pub fn is_standard(path: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"].map(Path::new).contains(&path)
}

pub fn unreadable(path: &Path, error: &io::Error) -> Error {
    usage(format!("cannot read {}: {error}", path.display()))
}

fn read(path: &Path, most_bytes: u64, timeout: Option<Duration>) -> Result<Vec<u8>> {
    let (mut bytes, _watch) = (Vec::new(), timeout.and_then(|timeout| watch(path, timeout)));
    DiskWatch::noting_life(Blocking(open(path)?))
        .take(most_bytes + 1)
        .read_to_end(&mut bytes)
        .map_err(|error| unreadable(path, &error))?;
    if bytes.len() as u64 > most_bytes {
        return Err(usage(format!("{} is longer than the limit of {}", path.display(), ByteSize(most_bytes))));
    }
    Ok(bytes)
}

/// A launch gives its `timeout`, after which a disk that hangs is named.
pub fn job(path: &Path, timeout: Option<Duration>) -> Result<Job> {
    let has_room = || has_room_for(2 * job::limits::BYTES_BETWEEN_LOOKS as u64);
    Job::parse_while(&read(path, job::limits::FILE_BYTES, timeout)?, has_room).map_err(|error| {
        let message = format!("{}: {error}", path.display());
        if error.is_for_memory() { budget(message) } else { usage(message) }
    })
}

/// A short file, without its byte-order mark.
pub fn small_file(path: &Path, timeout: Duration) -> Result<Vec<u8>> {
    let bytes = read(path, limits::SMALL_FILE_BYTES, Some(timeout))?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).into())
}

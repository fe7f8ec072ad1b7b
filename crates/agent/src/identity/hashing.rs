//! Stamps and digests of files.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use hashferry_control::Stamp;
use hashferry_store::{BLOCK_BYTES, Folder, retry_unless};
use rustix::time::{ClockId, clock_gettime};

use super::Digest;
use crate::bounds::FILE_CLOCK_LEAD;

/// The longest tick of the clock by which Linux stamps files.
pub const KERNEL_TICK: Duration = Duration::from_millis(10);

/// That of a disk which keeps only seconds.
pub const COARSE_TICK: Duration = KERNEL_TICK.saturating_add(Duration::from_secs(1));

pub fn shorten(hash: blake3::Hash) -> Digest {
    std::array::from_fn(|place| hash.as_bytes()[place])
}

/// Whether the error shows that the path leads a rank to no file either. Most words of a command are no paths.
pub fn shows_absence(error: &io::Error) -> bool {
    use libc::{EACCES, EILSEQ, EINVAL, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, EPERM};
    matches!(error.raw_os_error(), Some(ENOENT | ENOTDIR | ENAMETOOLONG | ELOOP | EINVAL | EILSEQ | EACCES | EPERM))
}

/// Looks again after a failure that may pass, as on a busy file server.
pub fn patiently<T>(look: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    retry_unless(shows_absence, look)
}

/// `None` unless it is a file or a folder. It opens that, since NFS may answer a plain `stat` from its cache.
pub fn stamp_of(path: &Path) -> io::Result<Option<Stamp>> {
    let cached = match patiently(|| path.metadata()) {
        Ok(file) if file.is_file() || file.is_dir() => file,
        Err(error) if !shows_absence(&error) => return Err(error),
        _ => return Ok(None),
    };
    match patiently(|| File::open(path)?.metadata()) {
        Err(error) if shows_absence(&error) => Ok(Some(cached.into())),
        file => Ok(Some(file?.into())),
    }
}

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Whether the file has changed since that Unix time.
pub fn is_newer(stamp: Stamp, time: Duration) -> bool {
    time < stamp.changed && stamp.changed < unix_time() + FILE_CLOCK_LEAD
}

/// The time that a file would get now, at the earliest.
pub fn file_time() -> Duration {
    clock_gettime(ClockId::RealtimeCoarse).try_into().unwrap_or_default()
}

/// Whether the file can have changed since that Unix time.
pub fn may_be_newer(stamp: Stamp, time: Duration) -> bool {
    let time = if tick_of(stamp) == COARSE_TICK { Duration::from_secs(time.as_secs()) } else { time };
    time == stamp.changed || is_newer(stamp, time)
}

/// A write within this time of the last one may leave the file's times as they are.
pub fn tick_of(stamp: Stamp) -> Duration {
    if stamp.changed.subsec_nanos() == 0 { COARSE_TICK } else { KERNEL_TICK }
}

/// Whether its tick may not be over, by its server's clock.
pub fn is_recent(stamp: Stamp) -> bool {
    stamp.changed.abs_diff(unix_time()) < FILE_CLOCK_LEAD
}

/// A file's time of access is to show only the job's reads. Its owner alone may ask for that.
fn open_unnoticed(path: &Path) -> io::Result<File> {
    match File::options().read(true).custom_flags(libc::O_NOATIME).open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => File::open(path),
        file => file,
    }
}

/// The digests that a launch has worked out, so that it reads each file once for all its ranks and attempts.
#[derive(Default)]
pub struct Digests(HashMap<Stamp, Digest>);

impl Digests {
    /// `None` unless the file has this stamp until it is read to its end. The folder's watch names a read that hangs.
    pub fn of(&mut self, path: &Path, stamp: Stamp, folder: &Folder) -> io::Result<Option<Digest>> {
        if let Some(digest) = self.0.get(&stamp) {
            return Ok(Some(*digest));
        }
        let (file, mut hasher) = (folder.counted(|| open_unnoticed(path))?, blake3::Hasher::new());
        let is_unchanged = || folder.counted(|| file.metadata()).map(|now| stamp == now.into());
        let mut hashed_bytes = None;
        while is_unchanged()? {
            if hashed_bytes.replace(hasher.count()) == Some(hasher.count()) {
                return Ok(Some(*self.0.entry(stamp).or_insert(shorten(hasher.finalize()))));
            }
            folder.counted(|| hasher.update_reader((&file).take(BLOCK_BYTES as u64)).map(drop))?;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether code that is written so many seconds after its rank's start is refused, where its server's clock leads ours.
    fn is_refused(written: i64, lead: i64) -> bool {
        let start = unix_time();
        let changed = Duration::from_secs(start.as_secs().saturating_add_signed(written + lead));
        is_newer(hashferry_control::Code::start(changed).stamp.unwrap(), start)
    }

    #[test]
    #[should_panic = "it is refused"]
    fn known_issue_fresh_code_may_lie_on_a_server_whose_clock_is_ahead() {
        assert!(!is_refused(-5, 0));
        assert!(!is_refused(-5, 60), "it is refused");
    }

    #[test]
    #[should_panic = "it goes unseen"]
    fn known_issue_an_early_edit_is_seen_on_a_server_whose_clock_is_behind() {
        assert!(is_refused(5, 0));
        assert!(is_refused(5, -60), "it goes unseen");
    }
}

//! Stamps and digests of files.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

use hashferry_control::Stamp;
use hashferry_store::{BLOCK_BYTES, Folder, retry_unless};

use super::Digest;
use super::facts::Facts;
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
    let cached = match patiently(|| Facts::at(path)) {
        Ok(file) if file.is_file() || file.kind().is_dir() => file.stamp,
        Err(error) if !shows_absence(&error) => return Err(error),
        _ => return Ok(None),
    };
    match patiently(|| Facts::of(&File::open(path)?)) {
        Err(error) if shows_absence(&error) => Ok(Some(cached)),
        file => Ok(Some(file?.stamp)),
    }
}

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Whether the file has changed since that Unix time.
pub fn is_newer(stamp: Stamp, time: Duration) -> bool {
    time < stamp.changed && stamp.changed < unix_time() + FILE_CLOCK_LEAD
}

/// A write within this time of the last one may leave the file's times as they are.
pub fn tick_of(stamp: Stamp) -> Duration {
    if stamp.changed.subsec_nanos() == 0 { COARSE_TICK } else { KERNEL_TICK }
}

/// Whether its tick may not be over, by its server's clock.
pub fn is_recent(stamp: Stamp) -> bool {
    stamp.changed.abs_diff(unix_time()) < FILE_CLOCK_LEAD
}

/// Whether a write now might leave its stamp as it is. A disk that keeps only seconds may have a server's clock.
pub fn is_unsettled(stamp: Stamp) -> bool {
    if tick_of(stamp) == COARSE_TICK { is_recent(stamp) } else { stamp.changed.abs_diff(unix_time()) < 2 * KERNEL_TICK }
}

/// Stands for the digest of a file that is not hashed.
pub fn digest_of_size(bytes: u64) -> Digest {
    u128::from(bytes).to_le_bytes()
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
        let digest = digest_while(path, folder, |now| now == stamp)?;
        Ok(digest.inspect(|digest| _ = self.0.insert(stamp, *digest)))
    }
}

/// `None` unless the file's stamp passes the test until it is read to its end.
pub fn digest_while(path: &Path, folder: &Folder, is_same: impl Fn(Stamp) -> bool) -> io::Result<Option<Digest>> {
    let (file, mut hasher) = (folder.counted(|| File::open(path))?, blake3::Hasher::new());
    let mut hashed_bytes = None;
    while is_same(folder.counted(|| Facts::of(&file))?.stamp) {
        if hashed_bytes.replace(hasher.count()) == Some(hasher.count()) {
            return Ok(Some(shorten(hasher.finalize())));
        }
        folder.counted(|| hasher.update_reader((&file).take(BLOCK_BYTES as u64)).map(drop))?;
    }
    Ok(None)
}

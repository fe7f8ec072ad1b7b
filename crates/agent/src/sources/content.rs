//! What a file holds, in few enough bytes to keep.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::failure;

/// What shows that a file has been written or replaced, without reading it. Times are in nanoseconds of Unix time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub inode: (u64, u64),
    pub bytes: u64,
    modified: i128,
    /// Unlike `modified`, no program can set this. It also moves with the file's mode and links.
    changed: i128,
}

impl Stamp {
    /// `None` unless it is a regular file. Reading a pipe or a device would take its data from the job.
    /// A look that fails is [noted](failure::noted), and stops the job.
    pub fn of(path: &Path) -> Option<Self> {
        failure::noted(path, Self::look(path))?
    }

    /// The same, for a caller that can do without the answer.
    pub fn look(path: &Path) -> io::Result<Option<Self>> {
        let file = failure::patiently(path, Path::metadata)?;
        let nanos = |seconds, nanos| i128::from(seconds) * 1_000_000_000 + i128::from(nanos);
        Ok(file.is_file().then(|| Self {
            inode: (file.dev(), file.ino()),
            bytes: file.len(),
            modified: nanos(file.mtime(), file.mtime_nsec()),
            changed: nanos(file.ctime(), file.ctime_nsec()),
        }))
    }

    /// What the stamp was when its size and its two times were those in `text`.
    pub fn as_listed(self, text: &[u8]) -> Option<Self> {
        let mut numbers = std::str::from_utf8(text).ok()?.split(' ').map(|number| number.parse::<i128>().ok());
        let bytes = numbers.next()??.try_into().ok()?;
        Some(Self { bytes, modified: numbers.next()??, changed: numbers.next()??, ..self })
    }

    /// Whether the file has been neither written nor replaced between the two.
    pub fn is_same_data(self, other: Self) -> bool {
        Self { changed: other.changed, ..self } == other
    }

    /// The stamp as other machines are told it. Hosts that were made from one image number their devices and inodes
    /// alike. So in place of the device, one half is a digest of the host's name, and the other of this boot's device.
    pub fn for_others(self) -> Self {
        static DIGESTS: LazyLock<[u64; 2]> = LazyLock::new(|| {
            let read = |name| fs::read(Path::new("/proc/sys/kernel").join(name)).unwrap_or_default();
            let fold = |folded: u64, byte: &u8| folded << 8 | u64::from(*byte);
            ["hostname", "random/boot_id"].map(|name| blake3::hash(&read(name)).as_bytes()[..4].iter().fold(0, fold))
        });
        let ([host, boot], device) = (*DIGESTS, self.inode.0);
        Self { inode: (host << 32 | u64::from((boot ^ device ^ device >> 32) as u32), self.inode.1), ..self }
    }

    /// Whether it is the file that another machine has `told` of, written since. Hosts that share a file give its device
    /// different numbers. One that `is_local` is shared only within a host, which may have rebooted, or by its containers.
    pub fn is_rewrite_of(self, told: Self, is_local: bool) -> bool {
        let difference = self.for_others().inode.0 ^ told.inode.0;
        let is_same_disk = !is_local || difference >> 32 == 0 || difference as u32 == 0;
        is_same_disk && self.inode.1 == told.inode.1 && self.modified > told.modified
    }

    pub fn is_after(self, time: SystemTime) -> bool {
        let nanos = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or(Duration::ZERO).as_nanos();
        self.modified.min(self.changed) >= nanos as i128
    }
}

/// Stands for the digest of bytes that nobody has seen. No file has it.
const UNKNOWN_DIGEST: [u8; 32] = [0; 32];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Content {
    pub stamp: Stamp,
    /// `None` if it is too large to read at every launch, or may not be read.
    digest: Option<[u8; 32]>,
}

impl Content {
    /// Hashes the file if the allowance covers it, and takes its size off that.
    pub fn read(path: &Path, allowance_bytes: &mut u64) -> Option<Self> {
        let stamp = Stamp::of(path)?;
        let digest = allowance_bytes.checked_sub(stamp.bytes).and_then(|left_bytes| {
            *allowance_bytes = left_bytes;
            let hash = |file| Ok(blake3::Hasher::new().update_reader(file)?.finalize().into());
            let tries = std::cell::Cell::new(0);
            let read = |path: &Path| {
                tries.set(tries.get() + 1);
                File::open(path).map(crate::DiskWatch::noting_life).and_then(hash)
            };
            // A later try may have read the file that has replaced this one.
            let is_same = || tries.get() == 1 || Stamp::of(path).is_some_and(|now| now.is_same_data(stamp));
            failure::noted(path, failure::patiently(path, read)).filter(|_| is_same())
        });
        Some(Self { stamp, digest })
    }

    /// Bytes that have since been overwritten.
    pub fn bygone(stamp: Stamp) -> Self {
        Self { stamp, digest: None }
    }

    /// The bytes of this stamp, or any that the file had before.
    pub fn unknown(stamp: Stamp) -> Self {
        Self { stamp, digest: Some(UNKNOWN_DIGEST) }
    }

    pub fn is_unknown(&self) -> bool {
        self.digest == Some(UNKNOWN_DIGEST)
    }

    /// The same bytes, as they were before they were written again.
    pub fn as_of(self, stamp: Stamp) -> Self {
        Self { stamp, ..self }
    }

    pub fn is_hashed(&self) -> bool {
        self.digest.is_some()
    }

    /// What is at the path now. The file is read only if its stamp has changed.
    pub fn refreshed(self, path: &Path) -> Option<Self> {
        if Stamp::of(path)? == self.stamp && !self.is_unknown() {
            return Some(self);
        }
        // A file of another size is another file, whatever its digest.
        Self::read(path, &mut if self.digest.is_some() { self.stamp.bytes } else { 0 })
    }

    /// The same on any host that has the same bytes. A file that is not hashed goes by its size.
    pub fn fingerprint(&self) -> u64 {
        self.digest.and_then(|digest| digest.first_chunk().copied()).map_or(self.stamp.bytes, u64::from_le_bytes)
    }

    /// Whether it differs from what another host has seen. Times say nothing of two copies that are too large to hash.
    pub fn differs_across_hosts(&self, other: &Self) -> bool {
        let is_comparable = (self.is_hashed() && other.is_hashed()) || self.stamp.inode.1 == other.stamp.inode.1;
        self.stamp.bytes != other.stamp.bytes || (is_comparable && self.change_from(other).is_some())
    }

    /// The same, without trusting the numbers of inodes, which hosts that were set up alike may share.
    pub fn has_other_bytes(&self, other: &Self) -> bool {
        self.stamp.bytes != other.stamp.bytes || self.digest.zip(other.digest).is_some_and(|(own, other)| own != other)
    }

    /// How this differs from an earlier content, as the end of a sentence.
    pub fn change_from(&self, old: &Self) -> Option<String> {
        let (old_bytes, bytes) = (old.stamp.bytes, self.stamp.bytes);
        match old.digest.zip(self.digest) {
            _ if old.is_unknown() || self.is_unknown() => Some(
                "was written while the ranks started, so they may have loaded an older one (if the job generates it, \
                 import hashferry before it, or install the package)"
                    .into(),
            ),
            _ if bytes != old_bytes => Some(format!("has changed, from {old_bytes} to {bytes} bytes")),
            Some((old, new)) => (old != new).then(|| "has changed".into()),
            None => (old.stamp.modified != self.stamp.modified)
                .then(|| "has another time of change (its content is not compared)".into()),
        }
    }
}

/// Whether a file had not been read since it was written, going by its time of access. That counts only if this reading
/// then moves the time, as any earlier one would have.
pub fn is_first_reading<T>(path: &Path, read: impl FnOnce() -> T) -> (T, bool) {
    let times = || fs::metadata(path).and_then(|file| Ok((file.accessed()?, file.modified()?))).ok();
    let (before, result) = (times(), read());
    let is_first = before.filter(|(accessed, modified)| accessed <= modified);
    (result, is_first.is_some_and(|(accessed, _)| times().is_some_and(|(now, _)| now > accessed)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_numbers_on_another_host_show_one_file_only_on_a_shared_disk() {
        let old = Stamp { inode: (8, 12), bytes: 1, modified: 1, changed: 1 };
        let (new, own) = (Stamp { modified: 2, ..old }, old.for_others());
        let [rebooted, container, other] =
            [1, 1 << 32, 1 << 32 | 1].map(|bits| Stamp { inode: (own.inode.0 ^ bits, 12), ..own });
        assert_eq!(
            [own, rebooted, container, other].map(|told| new.is_rewrite_of(told, true)),
            [true, true, true, false]
        );
        assert!(new.is_rewrite_of(other, false) && !old.is_rewrite_of(own, true));
    }

    #[test]
    fn only_the_first_reading_after_a_write_passes_for_that() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "0.98").unwrap();
        let written = SystemTime::now() - Duration::from_secs(60);
        file.as_file().set_times(fs::FileTimes::new().set_accessed(written).set_modified(written)).unwrap();
        // As on a disk that keeps no such times.
        assert!(!is_first_reading(file.path(), || ()).1);
        let [first, second] = [(); 2].map(|()| is_first_reading(file.path(), || fs::read(&file)).1);
        assert_eq!([first, second], [file.path().metadata().unwrap().accessed().unwrap() > written, false]);
    }

    #[test]
    fn a_file_within_the_allowance_is_known_by_its_bytes_and_a_larger_one_by_its_time() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let written = |text: &str, second, mut allowance_bytes| {
            fs::write(&file, text).unwrap();
            file.as_file().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(second)).unwrap();
            Content::read(file.path(), &mut allowance_bytes).unwrap()
        };
        let (small, large) = (written("0.98", 1, 4), written("0.98", 1, 3));
        assert_eq!(written("0.98", 2, 4).change_from(&small), None);
        assert_eq!(written("0.90", 1, 4).change_from(&small).unwrap(), "has changed");
        assert_eq!(written("0.98", 1, 3).change_from(&large), None);
        assert!(written("0.90", 2, 3).change_from(&large).unwrap().contains("another time"));
        assert_eq!(written("0.9", 1, 0).change_from(&large).unwrap(), "has changed, from 4 to 3 bytes");
    }
}

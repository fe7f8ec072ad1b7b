//! The operating system's files, and none at all.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatfs};

use super::disk::{Disk, DiskFile, FileTimes};
use crate::bounds::LEAST_HOLE_BYTES;
use crate::file_handle::file_handle;
use crate::is_local;
use crate::mutation::Mutation;
use crate::remote::RemoteFile;

/// The operating system's.
pub struct RealDisk;

impl RealDisk {
    /// Makes a private folder and its parents, durably.
    pub fn make_folder(path: &Path) -> io::Result<()> {
        if path.is_dir() {
            return Ok(());
        }
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        Self::make_folder(parent)?;
        DirBuilder::new().mode(0o700).recursive(true).create(path).map_err(|error| {
            // A folder that a sick disk cannot look at seems to be some other file in the way.
            let is_in_the_way = error.kind() == io::ErrorKind::AlreadyExists;
            path.symlink_metadata().err().filter(|_| is_in_the_way).unwrap_or(error)
        })?;
        Self::sync_if_allowed(parent)
    }

    /// A folder may let others make or reach files in it, and not read it. It cannot be opened for a sync then.
    fn sync_if_allowed(folder: &Path) -> io::Result<()> {
        Self.sync_folder(folder).or_else(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => Ok(()),
            _ => Err(error),
        })
    }

    fn new_file() -> OpenOptions {
        let mut options = OpenOptions::new();
        options.read(true).write(true).mode(0o600);
        options
    }
}

fn is_on_local_disk(file: &File) -> bool {
    fstatfs(file).is_ok_and(is_local)
}

fn for_writing(file: File) -> Box<dyn DiskFile> {
    if is_on_local_disk(&file) { Box::new(file) } else { Box::new(RemoteFile::new(file)) }
}

impl Disk for RealDisk {
    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        Self::new_file().create(true).truncate(true).open(path).map(for_writing)
    }

    fn create_new(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        Self::new_file().create_new(true).open(path).map(for_writing)
    }

    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>> {
        let file = OpenOptions::new().read(true).write(writable).open(path)?;
        Ok(if writable { for_writing(file) } else { Box::new(file) })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        // Some network and FUSE file systems cannot sync a folder, since their server has each name already.
        File::open(folder)?.sync_all().or_else(|error| match error.raw_os_error() {
            Some(libc::EINVAL | libc::EOPNOTSUPP | libc::ENOSYS) => Ok(()),
            _ => Err(error),
        })
    }

    fn sync_parents(&self, folder: &Path) -> io::Result<()> {
        let folder = match folder.canonicalize() {
            // The working folder may lie below one that this user cannot search.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Path::new(".").join(folder),
            whole => whole?,
        };
        let device = folder.metadata()?.dev();
        for parent in folder.ancestors().skip(1).filter(|parent| !parent.as_os_str().is_empty()) {
            if parent.metadata()?.dev() != device {
                break;
            }
            Self::sync_if_allowed(parent)?;
        }
        Ok(())
    }
}

impl DiskFile for File {
    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        match path.metadata().and_then(|named| Ok(identity(named) == identity(self.metadata()?))) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle) => {
                Ok(false)
            }
            result => result,
        }
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn times(&self) -> io::Result<FileTimes> {
        let (file, time) = (self.metadata()?, |seconds: i64, nanos| Duration::new(seconds.max(0) as u64, nanos as u32));
        Ok(FileTimes {
            modified: time(file.mtime(), file.mtime_nsec()),
            changed: time(file.ctime(), file.ctime_nsec()),
        })
    }

    fn birth(&self) -> Option<u64> {
        let file = self.metadata().ok().filter(|file| file.is_dir() || file.nlink() == 1)?;
        if Mutation::HideHandles.is_active() {
            return None;
        }
        // Some file systems give a zero for want of the time.
        let time = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        match time.filter(|time| !time.is_zero() && !Mutation::HideBirths.is_active()) {
            Some(time) => Some(time.as_nanos() as u64),
            None => blake3::hash(&file_handle(self)?).as_bytes().first_chunk().copied().map(u64::from_le_bytes),
        }
    }

    fn is_linked(&self) -> bool {
        self.metadata().is_ok_and(|file| file.nlink() > 1)
    }

    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(into, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn shorten(&self, bytes: u64) -> io::Result<()> {
        // After `cp -al`, the rest of the file may be part of another folder's commit.
        if self.metadata()?.nlink() == 1 { self.set_len(bytes) } else { Ok(()) }
    }

    fn least_hole_bytes(&self) -> Option<u64> {
        // On a network disk, a second descriptor could take an error that the first one's sync must see.
        (is_on_local_disk(self) && !self.is_linked()).then_some(LEAST_HOLE_BYTES)
    }

    fn make_hole(&self, range: Range<u64>) -> io::Result<()> {
        // After `cp -al`, the range may be part of another folder's commit.
        if self.metadata()?.nlink() != 1 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(self, flags, range.start, range.end - range.start)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        let _ = fadvise(self, range.start, NonZero::new(range.end - range.start), advice);
    }

    fn share(&self) -> Option<BorrowedFd<'_>> {
        is_on_local_disk(self).then(|| self.as_fd())
    }
}

/// For a job that stores nothing: writes vanish, and no file is there to read.
pub struct NoDisk;

impl Disk for NoDisk {
    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn create(&self, _: &Path) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Self))
    }

    fn create_new(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        self.create(path)
    }

    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>> {
        if writable { self.create(path) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_parents(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for NoDisk {
    fn is_at(&self, _: &Path) -> io::Result<bool> {
        Ok(true)
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn times(&self) -> io::Result<FileTimes> {
        Ok(FileTimes::default())
    }

    fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Ok(())
    }

    fn shorten(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

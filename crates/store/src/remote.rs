//! Files on network disks, whose writes can fail after they have returned.
//!
//! Such a disk may give the error once, to whichever process next writes or closes the file. So no rank gets these files. And
//! a new process, which cannot help closing its copies of them, hands back what those calls have said. An error that
//! any thread's write has taken fails every later sync.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::{OnceLock, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use rustix::fs::Advice;

use crate::disk::{DiskFile, FileTimes};

/// Each that is open for writing, with the number of any error that a new process has taken.
type Errors = BTreeMap<RawFd, OnceLock<i32>>;

static OPEN: RwLock<Errors> = RwLock::new(BTreeMap::new());

/// Waits until no process is being started.
fn settled() -> RwLockWriteGuard<'static, Errors> {
    OPEN.write().unwrap_or_else(PoisonError::into_inner)
}

/// All of this process's. Hold it while starting another process.
pub struct RemoteFiles(RwLockReadGuard<'static, Errors>);

impl RemoteFiles {
    pub fn hold() -> Self {
        Self(OPEN.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// The new process must close these before its `exec`, which would drop their errors.
    pub fn descriptors(&self) -> Vec<RawFd> {
        self.0.keys().copied().collect()
    }

    /// One of those calls has failed, and so will each sync from now on.
    pub fn fail(&self, error: &io::Error) {
        self.0.values().for_each(|number| _ = number.set(error.raw_os_error().unwrap_or(libc::EIO)));
    }
}

/// One that is open for writing.
pub(crate) struct RemoteFile {
    file: File,
    /// The number of the first error of a change. Each change holds the lock for reading, until it has noted its own.
    error: RwLock<OnceLock<i32>>,
}

impl RemoteFile {
    pub fn new(file: File) -> Self {
        settled().insert(file.as_raw_fd(), OnceLock::new());
        Self { file, error: RwLock::default() }
    }

    fn change(&self, call: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let first = self.error.read().unwrap_or_else(PoisonError::into_inner);
        call(&self.file).inspect_err(|error| _ = first.set(error.raw_os_error().unwrap_or(libc::EIO)))
    }
}

impl Drop for RemoteFile {
    fn drop(&mut self) {
        settled().remove(&self.file.as_raw_fd());
    }
}

impl DiskFile for RemoteFile {
    fn is_at(&self, path: &Path) -> io::Result<bool> {
        self.file.is_at(path)
    }

    fn bytes(&self) -> io::Result<u64> {
        DiskFile::bytes(&self.file)
    }

    fn times(&self) -> io::Result<FileTimes> {
        self.file.times()
    }

    fn birth(&self) -> Option<u64> {
        self.file.birth()
    }

    fn is_linked(&self) -> bool {
        self.file.is_linked()
    }

    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(into, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.change(|file| file.write_at(bytes, offset))
    }

    fn shorten(&self, bytes: u64) -> io::Result<()> {
        self.change(|file| file.shorten(bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(DiskFile::sync)?;
        let own = self.error.write().unwrap_or_else(PoisonError::into_inner).get().copied();
        let taken = own.or_else(|| settled()[&self.file.as_raw_fd()].get().copied());
        taken.map_or(Ok(()), |number| Err(io::Error::from_raw_os_error(number)))
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        self.file.advise(range, advice);
    }
}

#[test]
fn an_error_that_a_new_process_has_taken_fails_the_next_sync() {
    let file = RemoteFile::new(tempfile::tempfile().unwrap());
    assert!(file.sync().is_ok() && file.share().is_none());
    let files = RemoteFiles::hold();
    assert!(files.descriptors().contains(&file.file.as_raw_fd()));
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| file.sync());
        files.fail(&io::Error::from_raw_os_error(libc::EDQUOT));
        drop(files);
        assert_eq!(sync.join().unwrap().unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
    });
}

#[test]
fn so_does_one_that_a_write_has_taken() {
    let named = tempfile::NamedTempFile::new().unwrap();
    let file = RemoteFile::new(File::open(&named).unwrap());
    assert!(file.write_at(b"refused", 0).is_err() && file.file.sync().is_ok() && file.sync().is_err());
}

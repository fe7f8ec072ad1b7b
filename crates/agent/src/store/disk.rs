//! The few things that the store asks of a file system, so that the simulation can supply a treacherous one.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::error::{DiskError, at};
use super::shares::in_shares;
use super::stall_detector::DiskCalls;
use crate::bounds::{MAX_IO_THREADS, SLOW_REMOVAL_BYTES};

/// The files by which a folder is known to hold a job.
pub const LEDGER: &str = "ledger";
pub const INDEX: &str = "index";

/// A file system. Nothing is durable until it is synced: a file's bytes with the file, its name with its folder.
pub trait Disk: Send + Sync {
    /// The names in a folder.
    fn list(&self, folder: &Path) -> io::Result<Vec<String>>;
    /// A new, empty file, in place of any other of that name.
    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>>;
    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
}

/// An open file.
pub trait DiskFile: Send + Sync {
    fn bytes(&self) -> io::Result<u64>;
    fn times(&self) -> io::Result<FileTimes>;
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A file's `mtime` and `ctime`.
#[derive(Clone, Copy, Default)]
pub struct FileTimes {
    pub modified: Duration,
    pub changed: Duration,
}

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
        DirBuilder::new().mode(0o700).recursive(true).create(path)?;
        Self.sync_folder(parent)
    }
}

impl Disk for RealDisk {
    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(OpenOptions::new().read(true).write(true).create(true).truncate(true).mode(0o600).open(path)?))
    }

    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(OpenOptions::new().read(true).write(writable).open(path)?))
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
}

impl DiskFile for File {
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

    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(into, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// For a job that stores nothing: writes vanish, and every file is empty.
pub struct NoDisk;

impl Disk for NoDisk {
    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn create(&self, _: &Path) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Self))
    }

    fn open(&self, path: &Path, _: bool) -> io::Result<Box<dyn DiskFile>> {
        self.create(path)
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
}

impl DiskFile for NoDisk {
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

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// One machine's folder, `machine-K`, within a job's.
#[derive(Clone)]
pub struct Folder {
    disk: Arc<dyn Disk>,
    job_dir: PathBuf,
    pub path: PathBuf,
    /// The job that it is for.
    pub identity: [u8; 32],
    pub calls: Arc<DiskCalls>,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, job_dir: &Path, machine: u16, identity: [u8; 32]) -> Self {
        Self { disk, job_dir: job_dir.into(), path: Self::path_of(job_dir, machine), identity, calls: Arc::default() }
    }

    pub fn path_of(job_dir: &Path, machine: u16) -> PathBuf {
        job_dir.join(format!("machine-{machine}"))
    }

    /// The machines that have a folder in a job's, in order.
    pub fn machines_in(disk: &dyn Disk, job_dir: &Path) -> io::Result<Vec<u16>> {
        let names = disk.list(job_dir).map_err(at(job_dir))?;
        let mut machines: Vec<_> =
            names.iter().filter_map(|name| name.strip_prefix("machine-")?.parse().ok()).collect();
        machines.sort_unstable();
        Ok(machines)
    }

    /// The machines whose folders can be seen from here.
    pub fn visible_machines(&self) -> io::Result<Vec<u16>> {
        Self::machines_in(&*self.disk, &self.job_dir)
    }

    /// Whether `machine`, as one of so many, answers for the folder that `other` left in a launch on more.
    pub fn inherits(machine: u16, machines: u16, other: u16) -> bool {
        other >= machines && other % machines == machine
    }

    pub fn sibling(&self, machine: u16) -> Self {
        Self { path: Self::path_of(&self.job_dir, machine), ..self.clone() }
    }

    /// A folder that does not exist is empty.
    pub fn list(&self) -> io::Result<Vec<String>> {
        match self.calls.others.call(&self.path, || self.disk.list(&self.path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names,
        }
    }

    /// Whether a machine has ever given its word here.
    pub fn has_history(&self) -> io::Result<bool> {
        Ok(self.list()?.iter().any(|name| name == LEDGER || name == INDEX))
    }

    pub fn create(&self, name: &str) -> io::Result<NamedFile> {
        let path = self.path.join(name);
        Ok(NamedFile {
            file: self.calls.others.call(&path, || self.disk.create(&path))?,
            path,
            calls: self.calls.clone(),
        })
    }

    pub fn open(&self, name: &str, writable: bool) -> io::Result<NamedFile> {
        let path = self.path.join(name);
        Ok(NamedFile {
            file: self.calls.others.call(&path, || self.disk.open(&path, writable))?,
            path,
            calls: self.calls.clone(),
        })
    }

    /// Fills a new file and gives it the name. A crash leaves the old file or the whole new one.
    pub fn replace(&self, name: &str, fill: impl FnOnce(&NamedFile) -> io::Result<()>) -> io::Result<NamedFile> {
        let draft = self.create(&format!("{name}.new"))?;
        fill(&draft)?;
        draft.sync()?;
        let path = self.path.join(name);
        self.calls.others.call(&path, || self.disk.rename(&draft.path, &path))?;
        self.sync()?;
        Ok(NamedFile { path, ..draft })
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        self.calls.others.call(&path, || self.disk.remove(&path))
    }

    /// Removes files that hold about so many bytes together.
    pub fn remove_all(&self, names: &[&String], bytes: u64) -> io::Result<()> {
        let remove = |names: &[&String]| names.iter().try_for_each(|name| self.remove(name));
        if bytes < SLOW_REMOVAL_BYTES {
            return remove(names);
        }
        in_shares(names, MAX_IO_THREADS, remove).into_iter().collect()
    }

    /// Makes this folder's own name durable.
    pub fn sync_name(&self) -> io::Result<()> {
        self.calls.syncs.call(&self.job_dir, || self.disk.sync_folder(&self.job_dir))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.calls.syncs.call(&self.path, || self.disk.sync_folder(&self.path))
    }
}

/// A file whose errors name it.
pub struct NamedFile {
    file: Box<dyn DiskFile>,
    pub path: PathBuf,
    calls: Arc<DiskCalls>,
}

impl NamedFile {
    pub fn bytes(&self) -> io::Result<u64> {
        self.calls.others.call(&self.path, || self.file.bytes())
    }

    pub fn times(&self) -> io::Result<FileTimes> {
        self.calls.others.call(&self.path, || self.file.times())
    }

    /// A file that ends too soon is damaged.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.calls.others.call(&self.path, || self.file.read_at(into, offset)).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.damage("it is cut short"),
            _ => error,
        })
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.calls.others.call(&self.path, || self.file.write_at(bytes, offset))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.calls
            .syncs
            .call(&self.path, || self.file.sync().map_err(|error| io::Error::other(format!("a sync failed: {error}"))))
    }

    /// The error for bytes that are not what was written.
    pub fn damage(&self, how: impl std::fmt::Display) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, DiskError(format!("{} is damaged: {how}", self.path.display())))
    }
}

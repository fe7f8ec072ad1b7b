//! The few things that the store asks of a file system, so that the simulation can supply a treacherous one.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock};
use std::time::Duration;

use rustix::fs::Advice;

use super::error::{at, damaged, is_full, is_limit, proves_damage};
use super::real_disk::NoDisk;
use super::shrinkage::Shrinkage;
use super::stall_detector::DiskCalls;
use crate::bounds::BLOCK_BYTES;

/// The files by which a folder is known to hold a job.
pub const LEDGER: &str = "ledger";
pub const INDEX: &str = "index";

/// A file system. Nothing is durable until it is synced: a file's bytes with the file, its name with its folder.
pub trait Disk: Send + Sync {
    /// The names in a folder.
    fn list(&self, folder: &Path) -> io::Result<Vec<String>>;
    /// A new, empty file, in place of any other of that name.
    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>>;
    /// The same, but `AlreadyExists` if there is one.
    fn create_new(&self, path: &Path) -> io::Result<Box<dyn DiskFile>>;
    fn open(&self, path: &Path, writable: bool) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
    /// Makes durable every name that leads to a folder.
    fn sync_parents(&self, folder: &Path) -> io::Result<()>;

    /// The name under which a file is written before it takes the place of `name`.
    fn draft_name(&self, name: &str) -> String {
        format!("{name}.new")
    }

    /// Fails if another launch may have been let into the folder.
    fn check_held(&self, _folder: &Path) -> io::Result<()> {
        Ok(())
    }
    /// Lets others have an inherited folder that has been emptied.
    fn let_go(&self, _folder: &Path) {}
}

/// An open file.
pub trait DiskFile: Send + Sync {
    /// Whether the path leads to this very file.
    fn is_at(&self, path: &Path) -> io::Result<bool>;
    fn bytes(&self) -> io::Result<u64>;
    fn times(&self) -> io::Result<FileTimes>;
    /// What no copy can keep: when it was made, or else a digest of its handle. `None` if the file system has neither, or
    /// another folder shares it by a hard link.
    fn birth(&self) -> Option<u64> {
        None
    }
    /// Whether another folder shares it by a hard link.
    fn is_linked(&self) -> bool {
        false
    }
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn shorten(&self, bytes: u64) -> io::Result<()>;
    /// The least that is worth making a hole of. `None` if it is to have none.
    fn least_hole_bytes(&self) -> Option<u64> {
        None
    }
    /// Gives back the room of a range, which reads as zeros from then on.
    fn make_hole(&self, _range: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn sync(&self) -> io::Result<()>;
    /// A hint for the page cache.
    fn advise(&self, _range: Range<u64>, _advice: Advice) {}
    /// For another process to read or write. `None` if that could take an error which this one needs.
    fn share(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// A file's `mtime` and `ctime`.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct FileTimes {
    pub modified: Duration,
    pub changed: Duration,
}

/// Makes a call that only reads, and makes it again if it fails for no lasting reason, as on a busy file server.
pub fn retry_unless<T>(is_lasting: fn(&io::Error) -> bool, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for pause in crate::bounds::READ_RETRY_PAUSES {
        match call() {
            Err(error) if !is_lasting(&error) => std::thread::sleep(pause),
            result => return result,
        }
    }
    call()
}

fn patiently<T>(call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    retry_unless(|error| proves_damage(error) || is_limit(error), call)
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
        let names = patiently(|| disk.list(job_dir).map_err(at(job_dir)))?;
        let number =
            |name: &String| name.strip_prefix("machine-")?.parse().ok().filter(|k| format!("machine-{k}") == *name);
        let mut machines: Vec<_> = names.iter().filter_map(number).collect();
        machines.sort_unstable();
        Ok(machines)
    }

    /// The machines whose folders can be seen from here.
    pub fn visible_machines(&self) -> io::Result<Vec<u16>> {
        self.calls.others().call(&self.job_dir, || Self::machines_in(&*self.disk, &self.job_dir))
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
        match patiently(|| self.calls.others().call(&self.path, || self.disk.list(&self.path))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names,
        }
    }

    /// Whether a machine has ever given its word here.
    pub fn has_history(&self) -> io::Result<bool> {
        Ok(self.find(LEDGER)?.is_some() || self.find(INDEX)?.is_some())
    }

    /// Whether a file is absent or empty.
    pub fn lacks(&self, name: &str) -> io::Result<bool> {
        self.find(name)?.map_or(Ok(true), |file| Ok(file.bytes()? == 0))
    }

    /// Opens a file for reading, unless it is absent.
    pub fn find(&self, name: &str) -> io::Result<Option<NamedFile>> {
        match self.open(name, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    fn file(&self, name: &str, open: impl FnOnce(&Path) -> io::Result<Box<dyn DiskFile>>) -> io::Result<NamedFile> {
        let path = self.path.join(name);
        let file = self.calls.others().call(&path, || open(&path))?;
        Ok(self.named(file, path))
    }

    fn named(&self, file: Box<dyn DiskFile>, path: PathBuf) -> NamedFile {
        NamedFile {
            file: Mutex::new(file.into()),
            writing: RwLock::default(),
            path,
            calls: self.calls.clone(),
            is_failing: false.into(),
            failed_sync: OnceLock::new(),
            loss: OnceLock::new(),
            shrinkage: Shrinkage::default(),
        }
    }

    /// Stands for a file that could not be opened.
    pub(super) fn lost_file(&self, name: &str) -> NamedFile {
        let file = self.named(Box::new(NoDisk), self.path.join(name));
        file.lose("it could not be opened");
        file
    }

    pub fn create(&self, name: &str) -> io::Result<NamedFile> {
        self.file(name, |path| self.disk.create(path))
    }

    pub fn create_new(&self, name: &str) -> io::Result<NamedFile> {
        self.file(name, |path| self.disk.create_new(path))
    }

    /// A file is absent only if the listing lacks it too. A file system that is spread over servers may hide it from either call.
    pub fn open(&self, name: &str, writable: bool) -> io::Result<NamedFile> {
        let open = || patiently(|| self.file(name, |path| self.disk.open(path, writable)));
        match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.list()?.iter().any(|other| other == name) => {
                open()
            }
            file => file,
        }
    }

    /// Fills a new file and gives it the name. A crash leaves the old file or the whole new one.
    pub fn replace(&self, name: &str, fill: impl FnOnce(&NamedFile) -> io::Result<()>) -> io::Result<NamedFile> {
        let mut draft = self.create(&self.disk.draft_name(name))?;
        let path = self.path.join(name);
        let written = fill(&draft).and_then(|()| draft.sync());
        // Only its own launch knows a draft's name.
        written.and_then(|()| self.calls.others().call(&path, || self.disk.rename(&draft.path, &path))).inspect_err(
            |_| {
                let _ = self.calls.others().call(&draft.path, || self.disk.remove(&draft.path));
            },
        )?;
        self.sync()?;
        draft.path = path;
        Ok(draft)
    }

    /// Replaces a file of text on which nothing depends, with no sync and no deadline.
    pub fn jot(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = self.path.join(self.disk.draft_name(name));
        let written = self.disk.create(&draft).and_then(|file| file.write_at(bytes, 0));
        let Err(error) = written.and_then(|()| self.disk.rename(&draft, &self.path.join(name))) else { return Ok(()) };
        drop(self.disk.remove(&draft));
        if !is_full(&error) {
            return Err(error);
        }
        // The old file has a block already. Spaces cover the rest of its text.
        let (file, mut bytes) = (self.disk.open(&self.path.join(name), true)?, bytes.to_vec());
        bytes.resize(bytes.len().max(file.bytes()? as usize), b' ');
        file.write_at(&bytes, 0)
    }

    /// Fails if another launch may have been let in.
    pub fn check_held(&self) -> io::Result<()> {
        self.calls.others().call(&self.path, || self.disk.check_held(&self.path))
    }

    pub(super) fn let_go(&self) {
        self.counted(|| self.disk.let_go(&self.path));
    }

    /// Does other work that may hang on a disk, so that it has the deadline of the folder's own calls.
    pub fn counted<T>(&self, work: impl FnOnce() -> T) -> T {
        self.calls.looks.count(work)
    }

    /// Does work that recurs by itself, so that its calls hide none that hangs.
    pub fn routinely<T>(&self, work: impl FnOnce() -> T) -> T {
        self.calls.as_looks(work)
    }

    /// If a file has lost its name, moves it to a copy under that name. Returns whether it did.
    pub(super) fn put_back(&self, file: &NamedFile) -> io::Result<bool> {
        if file.is_lost() || file.has_name()? {
            return Ok(false);
        }
        let _no_writes = file.writing.write().unwrap_or_else(PoisonError::into_inner);
        // The copy's sync would not tell of an earlier write that has failed.
        if let Err(error) = self.calls.syncs.count(|| file.current().sync()) {
            file.failed_sync.get_or_init(|| error);
        }
        match self.replace(&file.name(), |draft| file.copy_to(draft)) {
            Ok(copy) => self.calls.close(file.swap(copy.current())),
            Err(_) if file.is_lost() => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        self.calls.others().call(&path, || self.disk.remove(&path))
    }

    /// With no sync.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.path.join(to);
        self.calls.others().call(&path, || self.disk.rename(&self.path.join(from), &path))
    }

    /// Makes this folder's own name durable, and those above it. Whoever copied it here may not have.
    pub fn sync_name(&self) -> io::Result<()> {
        self.calls.syncs.call(&self.job_dir, || self.disk.sync_parents(&self.path))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.calls.syncs.call(&self.path, || self.disk.sync_folder(&self.path))
    }
}

/// A file whose errors name it.
pub struct NamedFile {
    file: Mutex<Arc<dyn DiskFile>>,
    /// Each write holds it for reading, so that none falls between a copy and the move to it.
    writing: RwLock<()>,
    pub path: PathBuf,
    calls: Arc<DiskCalls>,
    /// A read has failed in all its tries, so later ones get only one.
    is_failing: AtomicBool,
    /// That of the file which it was copied from.
    failed_sync: OnceLock<io::Error>,
    /// How its bytes have gone.
    loss: OnceLock<&'static str>,
    pub(super) shrinkage: Shrinkage,
}

impl NamedFile {
    /// Whether its path still leads to it.
    pub fn has_name(&self) -> io::Result<bool> {
        self.look(|| self.current().is_at(&self.path))
    }

    /// The open file, which is another once it has been put back.
    pub(super) fn current(&self) -> Arc<dyn DiskFile> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn swap(&self, other: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        std::mem::replace(&mut self.file.lock().unwrap_or_else(PoisonError::into_inner), other)
    }

    fn copy_to(&self, other: &Self) -> io::Result<()> {
        let note = |error: &io::Error| _ = self.is_lost_by(error);
        let (bytes, mut buffer) = (self.bytes().inspect_err(note)?, Vec::new());
        (0..bytes).step_by(BLOCK_BYTES).try_for_each(|offset| {
            buffer.resize((bytes - offset).min(BLOCK_BYTES as u64) as usize, 0);
            self.read_at(&mut buffer, offset).inspect_err(note)?;
            other.write_at(&buffer, offset)
        })
    }

    /// Another process has written a range of `shared`, which was this file when it got it.
    pub(super) fn take_write(&self, shared: &Arc<dyn DiskFile>, range: Range<u64>) -> io::Result<()> {
        let _writing = self.writing.read().unwrap_or_else(PoisonError::into_inner);
        let (file, mut buffer) = (self.current(), Vec::new());
        for offset in range.clone().step_by(BLOCK_BYTES).take_while(|_| !Arc::ptr_eq(&file, shared)) {
            buffer.resize((range.end - offset).min(BLOCK_BYTES as u64) as usize, 0);
            let copy = || shared.read_at(&mut buffer, offset).and_then(|()| file.write_at(&buffer, offset));
            self.calls.others().call(&self.path, copy)?;
        }
        self.shrinkage.note_write(range.end);
        Ok(())
    }

    pub(super) fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into()
    }

    pub(super) fn lose(&self, how: &'static str) {
        self.loss.get_or_init(|| how);
    }

    pub(super) fn is_lost(&self) -> bool {
        self.loss.get().is_some()
    }

    pub(super) fn loss(&self) -> Option<io::Error> {
        self.loss.get().map(|how| self.damage(how))
    }

    /// A file that fails and has no name is gone, as on NFS once another host has removed it.
    pub(super) fn is_lost_by(&self, error: &io::Error) -> bool {
        let is_gone = error.kind() == io::ErrorKind::StaleNetworkFileHandle || proves_damage(error);
        if is_gone && !self.is_lost() && matches!(self.has_name(), Ok(false)) {
            self.lose("it was removed while in use, and cannot be read any more");
        }
        self.is_lost()
    }

    pub fn bytes(&self) -> io::Result<u64> {
        self.look(|| self.current().bytes())
    }

    pub fn times(&self) -> io::Result<FileTimes> {
        self.look(|| self.current().times())
    }

    pub fn birth(&self) -> Option<u64> {
        self.calls.others().count(|| self.current().birth())
    }

    pub fn is_linked(&self) -> bool {
        self.calls.others().count(|| self.current().is_linked())
    }

    /// A file that ends too soon is damaged.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.look(|| {
            self.current().read_at(into, offset).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => self.damage("it is cut short"),
                _ => error,
            })
        })
    }

    /// Reads from the start in parts, so that a bad sector takes only its own. A part that fails is left as zeros,
    /// and its error is returned inside, unless a limit has caused it.
    pub fn read_parts(&self, into: &mut [u8], part_bytes: usize) -> io::Result<Option<io::Error>> {
        let mut unread = None;
        for (offset, part) in (0..).step_by(part_bytes).zip(into.chunks_mut(part_bytes)) {
            match self.read_at(part, offset) {
                Err(error) if is_limit(&error) => return Err(error),
                Err(error) => {
                    part.fill(0);
                    unread = Some(error);
                }
                Ok(()) => {}
            }
        }
        Ok(unread)
    }

    fn look<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut call = || self.calls.others().call(&self.path, &mut call);
        let result = if self.is_failing.load(Relaxed) { call() } else { patiently(call) };
        result.inspect_err(|_| self.is_failing.store(true, Relaxed))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let _writing = self.writing.read().unwrap_or_else(PoisonError::into_inner);
        self.calls.others().call(&self.path, || self.current().write_at(bytes, offset))?;
        self.shrinkage.note_write(offset + bytes.len() as u64);
        Ok(())
    }

    pub fn advise(&self, range: Range<u64>, advice: Advice) {
        self.calls.others().count(|| self.current().advise(range, advice));
    }

    /// The open file, if another process [may have it](DiskFile::share).
    pub fn share(&self) -> Option<Arc<dyn DiskFile>> {
        Some(self.current()).filter(|file| self.calls.others().count(|| file.share().is_some()))
    }

    pub fn shorten(&self, bytes: u64) -> io::Result<()> {
        self.calls.others().call(&self.path, || self.current().shorten(bytes))
    }

    pub(super) fn least_hole_bytes(&self) -> Option<u64> {
        self.calls.others().count(|| self.current().least_hole_bytes())
    }

    pub(super) fn make_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.calls.others().call(&self.path, || self.current().make_hole(range))
    }

    pub fn sync(&self) -> io::Result<()> {
        // Its other kinds say nothing about the file.
        let is_telling = |error: &io::Error| is_full(error) || error.kind() == io::ErrorKind::StaleNetworkFileHandle;
        let kind = |error: &io::Error| if is_telling(error) { error.kind() } else { io::ErrorKind::Other };
        let failed = |error: &io::Error| io::Error::new(kind(error), format!("a sync failed: {error}"));
        self.calls.syncs.call(&self.path, || match self.failed_sync.get() {
            Some(error) => Err(failed(error)),
            None => self.current().sync().map_err(|error| failed(&error)),
        })
    }

    /// The error for bytes that are not what was written.
    pub fn damage(&self, how: impl std::fmt::Display) -> io::Error {
        damaged(&self.path, how)
    }
}

impl Drop for NamedFile {
    /// On a network disk, closing a file waits for the server.
    fn drop(&mut self) {
        self.calls.close(self.swap(Arc::new(NoDisk)));
    }
}

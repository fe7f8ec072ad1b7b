//! A file system in memory that keeps no promise beyond those of POSIX.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;
use hashferry_store::{Disk, DiskFile, FileTimes};

use super::glitches::Glitch;
use crate::mutation::{Mutation, planted};

#[derive(Clone, Default, PartialEq)]
struct Inode {
    times: FileTimes,
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    failing_reads: u32,
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

/// The files of all machines.
#[derive(Default)]
pub struct Files {
    inodes: Vec<Inode>,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    /// Moves on with every change.
    clock: Duration,
    /// With the number of calls that go well before it.
    pub glitch: Option<(Glitch, u64)>,
    pub glitched_call: Option<&'static str>,
    /// A folder has been wiped or replaced, or its bytes changed, which no crash does.
    pub is_harmed: bool,
    /// How many have been made, and the one after which its machine's fuse blows.
    pub holes: u64,
    pub last_hole: Option<u64>,
}

/// A folder's files as they were at one moment, by their paths within it.
#[derive(PartialEq)]
pub struct Backup(BTreeMap<PathBuf, Inode>);

/// The ways to put a backup back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restore {
    /// Every file is written anew, as by `cp`.
    CopyAll,
    /// Files that differ are written and given their old times, as by `rsync -a`.
    CopyChanged,
    /// The disk itself goes back, which leaves no trace.
    Snapshot,
}

impl Files {
    fn tick(&mut self) -> FileTimes {
        self.clock += Duration::from_nanos(1);
        FileTimes { modified: self.clock, changed: self.clock }
    }

    pub fn back_up(&self, folder: &Path) -> Backup {
        let files = self.names.iter().filter_map(|(path, &number)| Some((path.strip_prefix(folder).ok()?, number)));
        Backup(files.map(|(name, number)| (name.into(), self.inodes[number].clone())).collect())
    }

    pub fn put_back(&mut self, folder: &Path, backup: &Backup, how: Restore) {
        let present = self.back_up(folder).0;
        self.wipe(folder);
        for (name, old) in &backup.0 {
            let path: PathBuf = folder.join(name).components().collect();
            let (now, same) = (self.tick(), present.get(name).filter(|new| new.times.modified == old.times.modified));
            let times = match how {
                Restore::CopyAll => now,
                Restore::CopyChanged => same.map_or(FileTimes { changed: now.changed, ..old.times }, |new| new.times),
                Restore::Snapshot => old.times,
            };
            self.names.insert(path.clone(), self.inodes.len());
            self.inodes.push(Inode {
                times,
                cached: old.cached.clone(),
                durable: old.cached.clone(),
                ..Inode::default()
            });
            self.make_name_durable(path.clone());
        }
    }

    fn names_in(&self, folder: &Path) -> BTreeSet<PathBuf> {
        self.names.keys().chain(self.durable_names.keys()).filter(|path| path.starts_with(folder)).cloned().collect()
    }

    fn make_name_durable(&mut self, path: PathBuf) {
        match self.names.get(&path) {
            Some(&inode) => self.durable_names.insert(path, inode),
            None => self.durable_names.remove(&path),
        };
    }

    /// Each name and each write that was not synced survives, is lost, or is torn, in no order.
    pub fn lose_power(&mut self, folder: &Path, rng: &mut Rng) {
        for path in self.names_in(folder) {
            if rng.bool() {
                self.make_name_durable(path.clone());
            }
            self.names.remove(&path);
            let Some(&number) = self.durable_names.get(&path) else { continue };
            self.names.insert(path, number);
            let inode = &mut self.inodes[number];
            for (offset, bytes) in inode.unsynced.drain(..) {
                let kept = [0, bytes.len(), rng.usize(..=bytes.len())][rng.usize(..3)];
                put(&mut inode.durable, offset, &bytes[..kept]);
            }
            inode.cached.clone_from(&inode.durable);
        }
    }

    pub fn wipe(&mut self, folder: &Path) {
        self.is_harmed = true;
        self.names.retain(|path, _| !path.starts_with(folder));
        self.durable_names.retain(|path, _| !path.starts_with(folder));
    }

    /// Flips one bit of each file whose path starts with the text.
    pub fn flip_bits(&mut self, start: &str, rng: &mut Rng) {
        self.is_harmed = true;
        for (_, &number) in self.names.iter().filter(|(path, _)| path.to_string_lossy().starts_with(start)) {
            let inode = &mut self.inodes[number];
            if !inode.durable.is_empty() {
                let (byte, bit) = (rng.usize(..inode.durable.len()), 1 << rng.u8(..8));
                inode.durable[byte] ^= bit;
                inode.cached[byte] ^= bit;
            }
        }
    }

    /// Ruins every byte of each file whose path starts with the text.
    pub fn ruin(&mut self, start: &str) {
        self.is_harmed = true;
        for (_, &number) in self.names.iter().filter(|(path, _)| path.to_string_lossy().starts_with(start)) {
            let inode = &mut self.inodes[number];
            inode.durable.iter_mut().chain(&mut inode.cached).for_each(|byte| *byte ^= 1);
        }
    }

    /// Flips a bit in each of a folder's files that has this byte a hundred times in a row, there.
    pub fn spoil_run(&mut self, folder: &Path, byte: u8) {
        for (_, &number) in self.names.iter().filter(|(path, _)| path.starts_with(folder)) {
            let inode = &mut self.inodes[number];
            if let Some(start) = inode.durable.windows(100).position(|run| run == [byte; 100]) {
                inode.durable[start + 50] ^= 1;
                inode.cached[start + 50] ^= 1;
            }
        }
    }

    /// Lets the next `count` reads fail, of each file whose path starts with the text.
    pub fn fail_reads(&mut self, start: &str, count: u32) {
        for (_, &number) in self.names.iter().filter(|(path, _)| path.to_string_lossy().starts_with(start)) {
            self.inodes[number].failing_reads = count;
        }
    }

    /// Leaves a folder as `cp` does: all there, and nothing synced.
    pub fn forget_syncs(&mut self, folder: &Path) {
        for (_, &number) in self.names.iter().filter(|(path, _)| path.starts_with(folder)) {
            let inode = &mut self.inodes[number];
            (inode.durable, inode.unsynced) = (Vec::new(), vec![(0, inode.cached.clone())]);
        }
        self.durable_names.retain(|path, _| !path.starts_with(folder));
    }

    /// Removes each name that starts with the text.
    pub fn purge(&mut self, start: &str) {
        self.names.retain(|path, _| !path.to_string_lossy().starts_with(start));
        self.durable_names.retain(|path, _| !path.to_string_lossy().starts_with(start));
    }

    /// Flips the last bit of a file.
    pub fn spoil_end(&mut self, path: &Path) {
        let inode = &mut self.inodes[self.names[path]];
        inode.durable.last_mut().into_iter().chain(inode.cached.last_mut()).for_each(|byte| *byte ^= 1);
    }

    pub fn contents(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        self.names.iter().map(|(path, inode)| (path.clone(), self.inodes[*inode].cached.clone())).collect()
    }
}

/// One agent's access to the files.
#[derive(Clone)]
pub struct MemoryDisk {
    pub files: Arc<Mutex<Files>>,
    /// The only folder that it sees, unless storage is shared.
    pub only: Option<PathBuf>,
    /// How many more changes succeed. All fail from then on.
    pub fuse: Arc<Mutex<u64>>,
}

impl MemoryDisk {
    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().unwrap()
    }

    /// Counts a call. Returns what is to be false in its answer.
    fn call(&self, name: &'static str) -> io::Result<Option<Glitch>> {
        let files = &mut *self.files();
        let Some((glitch, calls_before)) = files.glitch else { return Ok(None) };
        files.glitch = calls_before.checked_sub(1).map(|calls_before| (glitch, calls_before));
        if calls_before > 0 {
            return Ok(None);
        }
        files.glitched_call = Some(name);
        if glitch == Glitch::Fails { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(Some(glitch)) }
    }

    fn change<T>(&self, name: &'static str, change: impl FnOnce(&mut Files) -> io::Result<T>) -> io::Result<T> {
        let mut fuse = self.fuse.lock().unwrap();
        *fuse = fuse.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        let (glitch, outcome) = (self.call(name)?, change(&mut self.files()));
        if glitch == Some(Glitch::Denies) { Err(io::ErrorKind::NotFound.into()) } else { outcome }
    }
}

impl Disk for MemoryDisk {
    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        let (glitch, files) = (self.call("list")?, self.files());
        let visible = files.names.keys().filter(|path| self.only.as_ref().is_none_or(|only| path.starts_with(only)));
        let names: BTreeSet<_> =
            visible.filter_map(|path| path.strip_prefix(folder).ok()?.iter().next()?.to_str()).collect();
        let is_shown =
            |name: &&str| glitch.is_none_or(|glitch| glitch == Glitch::Garbles && !["index", "ledger"].contains(name));
        Ok(names.into_iter().filter(is_shown).map(String::from).collect())
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        self.change("create", |files| {
            let (inode, times) = (files.inodes.len(), files.tick());
            files.inodes.push(Inode { times, ..Inode::default() });
            files.names.insert(path.into(), inode);
            Ok(Box::new(MemoryFile(self.clone(), inode)) as _)
        })
    }

    fn create_new(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        let is_taken = self.files().names.contains_key(path);
        if is_taken { Err(io::ErrorKind::AlreadyExists.into()) } else { self.create(path) }
    }

    fn open(&self, path: &Path, _: bool) -> io::Result<Box<dyn DiskFile>> {
        let is_shown = self.call("open")?.is_none();
        let inode = *self.files().names.get(path).filter(|_| is_shown).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile(self.clone(), inode)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change("rename", |files| {
            let inode = files.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
            files.names.insert(to.into(), inode);
            files.inodes[inode].times.changed = files.tick().changed;
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change("remove", |files| files.names.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into()))
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.change("sync", |files| {
            if !Mutation::IgnoreSyncs(None).is_active() {
                files.names_in(folder).into_iter().for_each(|path| files.make_name_durable(path));
            }
            Ok(())
        })
    }

    fn sync_parents(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

struct MemoryFile(MemoryDisk, usize);

impl DiskFile for MemoryFile {
    fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(self.0.call("stat")?.is_none() && self.0.files().names.get(path) == Some(&self.1))
    }

    fn bytes(&self) -> io::Result<u64> {
        let (glitch, bytes) = (self.0.call("length")?, self.0.files().inodes[self.1].cached.len() as u64);
        Ok(glitch.map_or(bytes, |glitch| if glitch == Glitch::Denies { 0 } else { bytes / 2 }))
    }

    fn times(&self) -> io::Result<FileTimes> {
        Ok(self.0.files().inodes[self.1].times)
    }

    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        let (glitch, mut files) = (self.0.call("read")?, self.0.files());
        if let Some(failures) = files.inodes[self.1].failing_reads.checked_sub(1) {
            files.inodes[self.1].failing_reads = failures;
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let bytes = files.inodes[self.1].cached.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        match glitch {
            Some(Glitch::Denies) => into.fill(0),
            Some(_) if !into.is_empty() => into[into.len() / 2] ^= 1,
            _ => {}
        }
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.change("write", |files| {
            let (times, inode) = (files.tick(), &mut files.inodes[self.1]);
            inode.times = times;
            put(&mut inode.cached, offset as usize, bytes);
            inode.unsynced.push((offset as usize, bytes.into()));
            Ok(())
        })
    }

    fn shorten(&self, bytes: u64) -> io::Result<()> {
        self.0.change("shorten", |files| {
            let inode = &mut files.inodes[self.1];
            inode.cached.truncate(bytes as usize);
            inode.durable.truncate(bytes as usize);
            Ok(())
        })
    }

    fn least_hole_bytes(&self) -> Option<u64> {
        Some(1)
    }

    /// It reaches the disk ahead of all that is unsynced, which is the worst order.
    fn make_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.0
            .change("hole", |files| {
                files.holes += 1;
                let (times, inode) = (files.tick(), &mut files.inodes[self.1]);
                inode.times = times;
                for bytes in [&mut inode.cached, &mut inode.durable] {
                    bytes.iter_mut().take(range.end as usize).skip(range.start as usize).for_each(|byte| *byte = 0);
                }
                Ok(files.last_hole == Some(files.holes))
            })?
            .then(|| *self.0.fuse.lock().unwrap() = 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let synced = self.0.change("sync", |files| {
            if let Some(Mutation::IgnoreSyncs(Some(name))) = planted()
                && files.names.iter().any(|(path, inode)| *inode == self.1 && path.ends_with(name))
            {
                return Ok(());
            }
            let inode = &mut files.inodes[self.1];
            for (offset, bytes) in inode.unsynced.drain(..) {
                put(&mut inode.durable, offset, &bytes);
            }
            Ok(())
        });
        if synced.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::EIO)) {
            self.0.files().inodes[self.1].unsynced.clear();
        }
        synced
    }
}

//! A shelf's file, in a job that commits nothing. It has no name, so it goes with its process however that ends.
//!
//! Its pages may stay in the kernel's cache only while the rank has room for all of its shelves. Otherwise they leave as
//! soon as they are written or read, so that no more than a *window* of them takes the machine's memory.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Advice, fadvise};
use rustix::param::page_size;
use rustix::process::{Resource, getrlimit};

use crate::Budget;
use crate::bounds::{ROOM_PER_SHELF_WINDOW, SHELF_WINDOW_BYTES};

/// What may be on its way to the disk or from it, for one shelf.
pub fn window_bytes(budget: &Budget) -> u64 {
    (budget.room_bytes() / ROOM_PER_SHELF_WINDOW).min(SHELF_WINDOW_BYTES)
}

pub struct ShelfFile {
    folder: Arc<Path>,
    /// It is made at the first write.
    file: Option<File>,
    has_failed: bool,
    /// All that may be in the cache because there was room lies before this.
    cached_end: u64,
    /// What the disk has been told to write, oldest first.
    leaving: VecDeque<Range<u64>>,
    budget: Budget,
}

impl ShelfFile {
    pub fn new(folder: Arc<Path>, budget: &Budget) -> Self {
        Self { folder, file: None, has_failed: false, cached_end: 0, leaving: VecDeque::new(), budget: budget.clone() }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Whether a write has.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.try_write(offset, bytes).inspect_err(|_| self.has_failed = true)
    }

    fn try_write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let range = pages(offset, bytes.len());
        check_size_limit(range.end)?;
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.folder).inspect(|file| {
                // The kernel's own guesses would read megabytes ahead, and in the wrong direction.
                advise(file, 0..0, Advice::Random);
            })?),
        };
        file.write_all_at(bytes, offset)?;
        if self.budget.has_room_for_shelves() {
            self.cached_end = self.cached_end.max(range.end);
            return Ok(());
        }
        write_back(file, &range, libc::SYNC_FILE_RANGE_WRITE)?;
        self.leaving.push_back(range);
        self.empty_cache(window_bytes(&self.budget))
    }

    /// Waits until the disk has all but the last so many bytes that were written, and drops those from the cache.
    fn empty_cache(&mut self, kept_bytes: u64) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        if self.cached_end > 0 {
            self.leaving.push_front(0..std::mem::take(&mut self.cached_end));
        }
        let mut bytes: u64 = self.leaving.iter().map(|range| range.end - range.start).sum();
        while bytes > kept_bytes
            && let Some(range) = self.leaving.pop_front()
        {
            bytes -= range.end - range.start;
            let waits = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            write_back(file, &range, libc::SYNC_FILE_RANGE_WRITE | waits)?;
            advise(file, range, Advice::DontNeed);
        }
        Ok(())
    }

    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let has_room = self.budget.has_room_for_shelves();
        if !has_room {
            self.empty_cache(0)?;
        }
        let file = self.file.as_ref().ok_or(io::ErrorKind::UnexpectedEof)?;
        file.read_exact_at(into, offset)?;
        if !has_room {
            advise(file, pages(offset, into.len()), Advice::DontNeed);
        }
        Ok(())
    }

    pub fn file(&self) -> Option<&File> {
        self.file.as_ref()
    }

    pub fn truncate(&mut self, bytes: u64) {
        // A file that cannot be shortened only takes more of the disk.
        let is_longer = |file: &&File| file.metadata().is_ok_and(|file| file.len() > bytes);
        self.file.iter().filter(is_longer).for_each(|file| _ = file.set_len(bytes));
    }
}

/// The kernel would answer a write past it with a signal that ends the process.
pub fn check_size_limit(end: u64) -> io::Result<()> {
    match getrlimit(Resource::Fsize).current.is_some_and(|most_bytes| end > most_bytes) {
        true => Err(io::Error::new(io::ErrorKind::FileTooLarge, "it would be larger than ulimit -f allows")),
        false => Ok(()),
    }
}

fn pages(offset: u64, bytes: usize) -> Range<u64> {
    let page_bytes = page_size() as u64;
    offset / page_bytes * page_bytes..(offset + bytes as u64).next_multiple_of(page_bytes)
}

/// Returns without waiting for the disk.
pub fn read_ahead(file: &File, range: Range<u64>) {
    /// The kernel cuts longer advice short, at this size on a disk with default settings.
    const ADVICE_BYTES: u64 = 128 << 10;
    for start in range.clone().step_by(ADVICE_BYTES as usize) {
        advise(file, start..range.end.min(start + ADVICE_BYTES), Advice::WillNeed);
    }
}

/// An empty range stands for the whole file. Advice that is refused changes no result.
pub fn advise(file: &File, range: Range<u64>, advice: Advice) {
    let _ = fadvise(file, range.start, NonZero::new(range.end - range.start), advice);
}

fn write_back(file: &File, range: &Range<u64>, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and the descriptor is open.
    let status =
        unsafe { libc::sync_file_range(file.as_raw_fd(), range.start as _, (range.end - range.start) as _, flags) };
    match (status, io::Error::last_os_error()) {
        (0, _) => Ok(()),
        // Some sandboxes lack the call. The kernel then writes the pages when it needs their room.
        (_, error) if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM | libc::EOPNOTSUPP)) => Ok(()),
        (_, error) => Err(error),
    }
}

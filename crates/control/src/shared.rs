//! Memory that several processes map.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::mapping::{map_shared, unmap};

/// A zeroed file with no path, which vanishes with its last user.
pub fn memory_file(name: &str, bytes: u64) -> io::Result<File> {
    let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
    file.set_len(bytes)?;
    Ok(file)
}

/// A shared, writable mapping of part of a file.
pub struct SharedMemory {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: the mapping belongs to no thread, and safe access to it is through atomics alone.
unsafe impl Send for SharedMemory {}
// SAFETY: as above.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Maps `bytes` from `offset`, which is a multiple of the page size.
    pub fn map(file: impl AsFd, offset: u64, bytes: usize) -> io::Result<Self> {
        Ok(Self { start: map_shared(file.as_fd(), offset, bytes)?, bytes })
    }

    /// The 64-bit word at a byte offset.
    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8) && offset / 8 < self.bytes / 8);
        // SAFETY: in bounds and aligned, and any bits are a valid atomic.
        unsafe { self.start.add(offset).cast().as_ref() }
    }

    /// The 32-bit word at a byte offset, which is the size that a futex takes.
    #[inline]
    pub fn half_word(&self, offset: usize) -> &AtomicU32 {
        assert!(offset.is_multiple_of(4) && offset / 4 < self.bytes / 4);
        // SAFETY: as in `word`.
        unsafe { self.start.add(offset).cast().as_ref() }
    }

    /// The first byte, for bulk copies that the caller orders with atomics.
    pub fn as_ptr(&self) -> *mut u8 {
        self.start.as_ptr()
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and no borrow of it outlives `self`.
        unsafe { unmap(self.start, self.bytes) };
    }
}

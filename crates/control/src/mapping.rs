//! Calls that change the process's mappings, made through the C library.
//!
//! UCX, libfabric and Open MPI remember which pages they have pinned for the network card, and forget them when their
//! hooks in the C library see the pages go. After a raw system call, such as `rustix` makes, the card would send the
//! old pages. So every mapping whose contents a solver can see must be changed here.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::{self, NonNull};

/// What the kernel is told about some pages.
#[derive(Clone, Copy)]
#[repr(i32)]
pub enum Advice {
    /// Free them. Private pages then read as zero.
    Discard = libc::MADV_DONTNEED,
    /// Map them now, for writing. Linux has this from 5.14 on.
    Populate = libc::MADV_POPULATE_WRITE,
    /// The same for reading. Pages of a file that exist are then mapped many at a time.
    PopulateRead = libc::MADV_POPULATE_READ,
    /// Use huge pages.
    Huge = libc::MADV_HUGEPAGE,
    /// Use none.
    NotHuge = libc::MADV_NOHUGEPAGE,
}

/// New pages of this process's own, which read as zero.
pub fn map_private(bytes: usize) -> io::Result<NonNull<u8>> {
    map(bytes, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0)
}

/// Part of a file, shared with all who map it.
pub fn map_shared(file: BorrowedFd<'_>, offset: u64, bytes: usize) -> io::Result<NonNull<u8>> {
    map(bytes, libc::MAP_SHARED, file.as_raw_fd(), offset.try_into().map_err(io::Error::other)?)
}

fn map(bytes: usize, flags: c_int, file: c_int, offset: libc::off_t) -> io::Result<NonNull<u8>> {
    // SAFETY: the kernel picks the address, so no existing memory is replaced.
    start_of(unsafe { libc::mmap(ptr::null_mut(), bytes, libc::PROT_READ | libc::PROT_WRITE, flags, file, offset) })
}

/// Gives a mapping another size, and returns where it now starts.
///
/// # Safety
/// The range must be a whole mapping, which nothing borrows.
pub unsafe fn remap(start: NonNull<u8>, bytes: usize, new_bytes: usize) -> io::Result<NonNull<u8>> {
    // Hooks read the optional new address whatever the flags say.
    let anywhere = ptr::null_mut::<c_void>();
    // SAFETY: the caller vouches for the old range, and the kernel picks a free one.
    start_of(unsafe { libc::mremap(start.as_ptr().cast(), bytes, new_bytes, libc::MREMAP_MAYMOVE, anywhere) })
}

/// Advises the kernel on a range.
///
/// # Safety
/// The range must lie in a mapping, and nothing may borrow it.
pub unsafe fn advise(start: NonNull<u8>, bytes: usize, advice: Advice) -> io::Result<()> {
    // SAFETY: the caller vouches for the range.
    match unsafe { libc::madvise(start.as_ptr().cast(), bytes, advice as c_int) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Ends a mapping.
///
/// # Safety
/// The range must be a whole mapping, which is never used again.
pub unsafe fn unmap(start: NonNull<u8>, bytes: usize) {
    // SAFETY: the caller vouches for the range.
    unsafe { libc::munmap(start.as_ptr().cast(), bytes) };
}

fn start_of(returned: *mut c_void) -> io::Result<NonNull<u8>> {
    NonNull::new(returned.cast()).filter(|_| returned != libc::MAP_FAILED).ok_or_else(io::Error::last_os_error)
}

/// Returns freed pages to the kernel. By itself, glibc keeps all that lie below anything in use.
pub fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's lock, and touches only what is free.
    let _ = unsafe { libc::malloc_trim(0) };
}

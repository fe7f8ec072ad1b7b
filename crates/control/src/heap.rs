//! When an agent's freed memory goes back to the kernel.
//!
//! glibc gives each thread a heap of its own, and hands that to any new thread once the first has ended. So what one
//! attempt's routers have freed would be of no use to the next attempt's, and must not outlive them.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Freeing a block of this size makes glibc look at the top of its heap.
const LARGE_BLOCK_BYTES: usize = 64 << 10;

/// What glibc leaves at the top of a heap when it grows or trims it, by default.
const SPARE_BYTES: i32 = 128 << 10;

/// All of a thread's heap.
const KEPT_BYTES: i32 = 64 << 20;

/// Whether this process keeps freed memory. The lock also guards the allocator's settings.
fn is_keeping() -> MutexGuard<'static, bool> {
    static IS_KEEPING: Mutex<bool> = Mutex::new(false);
    IS_KEEPING.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Routers free all of their buffers in every round. By default glibc hands those pages back to the kernel at once, and
/// faulting them in again costs more than all of the copying.
pub fn keep_freed_memory() {
    let mut is_keeping = is_keeping();
    set_trimming(KEPT_BYTES, SPARE_BYTES);
    *is_keeping = true;
}

#[cfg(target_env = "gnu")]
fn set_trimming(kept_bytes: i32, spare_bytes: i32) {
    use libc::{M_MMAP_THRESHOLD, M_TOP_PAD, M_TRIM_THRESHOLD};
    for (setting, bytes) in [(M_MMAP_THRESHOLD, 4 << 20), (M_TRIM_THRESHOLD, kept_bytes), (M_TOP_PAD, spare_bytes)] {
        // SAFETY: it takes the allocator's lock, and changes only when pages are returned.
        unsafe { libc::mallopt(setting, bytes) };
    }
}

#[cfg(not(target_env = "gnu"))]
fn set_trimming(_kept_bytes: i32, _spare_bytes: i32) {}

/// The most that this process has had resident. The kernel's `VmHWM` can miss megabytes of a peak that has passed, so
/// the exact size is also read whenever free pages are about to go back.
pub fn peak_rss_bytes() -> u64 {
    static PEAK_KIB: AtomicU64 = AtomicU64::new(0);
    let status = std::fs::read("/proc/self/status").unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let kib = status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
    PEAK_KIB.fetch_max(kib.unwrap_or(0), Relaxed);
    PEAK_KIB.load(Relaxed) << 10
}

/// One thread's heap, whose free pages go back to the kernel when this is dropped, on any thread.
pub struct ThreadHeap {
    block: Vec<u8>,
}

impl ThreadHeap {
    /// That of the calling thread.
    pub fn own() -> Self {
        let mut block = Vec::new();
        // A heap with no room for it has nothing to give back.
        let _ = block.try_reserve_exact(LARGE_BLOCK_BYTES);
        Self { block: std::hint::black_box(block) }
    }
}

impl Drop for ThreadHeap {
    fn drop(&mut self) {
        let is_keeping = is_keeping();
        if *is_keeping {
            peak_rss_bytes();
            // `malloc_trim` spares the top of every heap but the first thread's. Only a free there reaches it.
            set_trimming(0, 0);
            self.block = Vec::new();
            set_trimming(KEPT_BYTES, SPARE_BYTES);
            crate::mapping::return_freed_memory();
        }
    }
}

//! When an agent's freed memory goes back to the kernel.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Routers free all of their buffers in every round. By default glibc hands those pages back to the kernel at once, and
/// faulting them in again costs more than all of the copying.
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (setting, bytes) in [(libc::M_MMAP_THRESHOLD, 4 << 20), (libc::M_TRIM_THRESHOLD, 64 << 20)] {
        // SAFETY: it takes the allocator's lock, and changes only when pages are returned.
        unsafe { libc::mallopt(setting, bytes) };
    }
}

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

/// Gives back what has been kept.
pub fn return_free_pages() {
    peak_rss_bytes();
    crate::mapping::return_freed_memory();
}

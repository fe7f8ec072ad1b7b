//! Keeping the routers' buffers between rounds.
#![allow(unsafe_code)]

/// Routers free all of their buffers in every round. By default glibc hands those pages back to the kernel at once, and
/// faulting them in again costs more than all of the copying.
pub fn keep_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (setting, bytes) in [(libc::M_MMAP_THRESHOLD, 4 << 20), (libc::M_TRIM_THRESHOLD, 64 << 20)] {
        // SAFETY: it takes the allocator's lock, and changes only when pages are returned.
        unsafe { libc::mallopt(setting, bytes) };
    }
}

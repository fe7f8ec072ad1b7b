//! Settings of the C library's allocator.
#![allow(unsafe_code)]

/// glibc sets 64 MiB of addresses aside for each thread that allocates, until `ulimit -v` has none left for a stack or
/// a ring. Call this before starting threads.
pub fn spare_addresses() {
    #[cfg(target_env = "gnu")]
    if hashferry_control::address_space_bytes().is_some() {
        // SAFETY: it takes the allocator's lock, and changes only which heap a new thread gets.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    }
}

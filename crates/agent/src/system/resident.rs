//! Keeps an agent or a launcher as small as a rank: see `journal/a-small-agent.md`.
#![allow(unsafe_code)]

use std::sync::OnceLock;

use hashferry_control::code::{self, Trimmed};
use hashferry_control::heap::peak_rss_bytes;
use hashferry_control::mapping::return_freed_memory;

static TRIMMED: OnceLock<Trimmed> = OnceLock::new();

/// Has this process map only the code that it runs, and shed that between the stages of a job. It suits a program that
/// does nothing but launch, and comes first in its `main`.
pub fn stay_small() {
    TRIMMED.get_or_init(Trimmed::now);
}

/// glibc gives each thread a heap of its own, where what it has freed is of no use to the others. Each also takes 64 MiB
/// of addresses, until `ulimit -v` has none left for a stack or a ring. Call this before starting threads.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's lock, and changes only which heap a new thread gets.
    let _ = unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

/// Gives back the code and the heap of a stage that is over. Starting ranks, running them and ending have little code
/// in common. `scripts/order-code.py` tells the stages apart by the calls of this function.
#[inline(never)]
pub fn shed_last_stage() {
    if TRIMMED.get().is_some() {
        // The kernel's own peak can miss pages that are about to go.
        peak_rss_bytes();
        return_freed_memory();
        code::shed();
    }
}

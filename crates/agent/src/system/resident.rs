//! Keeps an agent or a launcher as small as a rank: see `journal/a-small-agent.md`.
#![allow(unsafe_code)]

use std::env;
use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::null_mut;
use std::sync::OnceLock;

use hashferry_control::code::{self, Trimmed};
use hashferry_control::heap::{peak_rss_bytes, return_free_pages};
use rustix::param::page_size;

use super::field;
use super::spawn::{OWN_PROGRAM, program};

/// Each thread of glibc keeps seven freed blocks of each of 64 small sizes. With the holes that they keep apart, those
/// take half a MiB of an agent. Only the environment can confine that to the smallest, which are the most frequent.
/// Its fast bins keep more holes apart, and it keeps 20 KiB of the stack of each thread that has ended.
pub const SMALL_CACHES: (&str, &str) =
    ("GLIBC_TUNABLES", "glibc.malloc.tcache_max=128:glibc.malloc.mxfast=0:glibc.pthread.stack_cache_size=0");

static TRIMMED: OnceLock<Trimmed> = OnceLock::new();

/// Has this process map only the code that it runs, and shed that between the stages of a job. It suits a program that
/// does nothing but launch, and comes first in its `main`.
pub fn stay_small() {
    TRIMMED.get_or_init(Trimmed::now);
}

/// Starts this program again with small caches of freed blocks, unless the user has settings of their own for glibc. It
/// returns in the second life, or if there can be none. It does nothing once there are other threads.
pub fn take_small_caches() {
    if field("/proc/self/status", "Threads:") != Some(1) {
        return;
    }
    let (name, value) = SMALL_CACHES;
    // SAFETY: it only reads what the kernel has passed.
    let is_heeded = cfg!(target_env = "gnu") && unsafe { libc::getauxval(libc::AT_SECURE) } == 0;
    match env::var_os(name) {
        // SAFETY: no other thread can read the environment. A user's solver is not to inherit this.
        Some(given) if given == value => unsafe { env::remove_var(name) },
        None if is_heeded => {
            let (mut again, mut arguments) = (Command::new(program(&OWN_PROGRAM.into())), env::args_os());
            let _ = again.arg0(arguments.next().unwrap_or_default()).args(arguments).env(name, value).exec();
        }
        _ => {}
    }
}

/// glibc gives each thread a heap of its own, where what it has freed is of no use to the others. Each also takes 64 MiB
/// of addresses, until `ulimit -v` has none left for a stack or a ring. Call this before starting threads.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's lock, and changes only which heap a new thread gets.
    let _ = unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

/// Gives back the code, the stack and the heap of a stage that is over. Starting ranks, running them and ending have little
/// code in common. `scripts/order-code.py` tells the stages apart by the calls of this function.
#[inline(never)]
pub fn shed_last_stage() {
    return_free_pages();
    if TRIMMED.get().is_some() {
        shed_dead_frames();
        code::shed();
    }
}

/// Gives back only the code.
pub fn shed_code() {
    if TRIMMED.get().is_some() {
        // The kernel's own figure could miss the size that is about to fall.
        peak_rss_bytes();
        code::shed();
    }
}

/// Frees what deeper calls have left on this thread's stack.
#[inline(never)]
fn shed_dead_frames() {
    let (mut attributes, mut lowest, mut bytes) = (MaybeUninit::uninit(), null_mut(), 0);
    // SAFETY: the attributes are read only once they are filled in. The range lies in this thread's own stack, and ends a
    // page below this frame, which is more than the call itself takes.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0 {
            libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut lowest, &raw mut bytes);
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
            let below = (&raw const bytes).addr().checked_sub(lowest.addr()).filter(|below| *below < bytes);
            let pages = (below.unwrap_or(0) / page_size()).saturating_sub(1);
            libc::madvise(lowest, pages * page_size(), libc::MADV_DONTNEED);
        }
    }
}

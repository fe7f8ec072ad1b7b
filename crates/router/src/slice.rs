//! Short time slices for threads that poll.
//!
//! A yield gives up the rest of a slice, which the kernel then owes to the core's other tasks. Even one of idle priority
//! is soon owed a whole tick, and all ranks wait for that.
#![allow(unsafe_code)]

use crate::limits::POLLING_SLICE;

/// Shortens the calling thread's slices, if it is of the ordinary class. Kernels before 6.12 ignore that.
#[cold]
pub(crate) fn shorten() {
    if let Some(mut settings) = settings().filter(|settings| settings.sched_policy == libc::SCHED_OTHER as u32) {
        settings.sched_runtime = POLLING_SLICE.as_nanos() as u64;
        // SAFETY: the kernel only reads the settings, whose size they state. If it refuses, only speed is lost.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0) };
    }
}

fn settings() -> Option<libc::sched_attr> {
    // SAFETY: they are all numbers, and the call is given their address and their size.
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        let status = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, size_of_val(&settings), 0);
        (status == 0).then_some(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_keeps_its_priority() {
        let in_thread = || {
            let nice = rustix::process::nice(1).unwrap();
            let has_slices = settings().unwrap().sched_runtime > 0;
            shorten();
            let after = settings().unwrap();
            assert_eq!(after.sched_nice, nice);
            assert_eq!(after.sched_runtime, if has_slices { POLLING_SLICE.as_nanos() as u64 } else { 0 });
        };
        std::thread::spawn(in_thread).join().unwrap();
    }
}

//! The signals and limits with which batch systems end a job.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::{mem, ptr};

use libc::{SIGALRM, SIGCHLD, SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::Event;
use crate::bounds::CPU_WARNING_SECONDS;

/// A rank starts with these ignored, since batch systems send them to every process. SIGTERM is not among them: its
/// children would inherit that, and could not be ended. The library catches SIGTERM instead.
pub(super) const IGNORED_BY_RANKS: [c_int; 4] = [SIGUSR1, SIGUSR2, SIGHUP, SIGXCPU];

/// The signals that stop a job. SIGINT does so at once, and the others after a commit.
pub fn stop_signals() -> Vec<c_int> {
    let mut signals = vec![SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, SIGALRM];
    // Under `nohup`, the user has asked to carry on.
    signals.extend((!is_ignored(SIGHUP)).then_some(SIGHUP));
    signals
}

/// What the user is told when a signal asks for a commit and a stop.
pub fn explain_signal(signal: c_int) -> Event {
    let name = signal_hook::low_level::signal_name(signal).unwrap_or("a signal");
    let cause = if signal == SIGXCPU { ", as when a process nears its limit of CPU time (ulimit -t)" } else { "" };
    Event::Notice(format!("got {name}{cause}, so the job commits and stops"))
}

fn is_ignored(signal: c_int) -> bool {
    // SAFETY: any bits are a valid `sigaction`, and the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Undoes what this process may have inherited that would keep it from stopping in good order. Call it before starting
/// threads or children.
pub fn prepare_for_limits() {
    // SAFETY: the handler does nothing, and the rest are plain system calls.
    unsafe {
        // If it is ignored, the kernel reaps children by itself, and nobody learns that a rank has ended.
        libc::signal(SIGCHLD, libc::SIG_DFL);
        // A write past `ulimit -f` then fails as on a full disk. Unlike ignoring it, this does not pass to children.
        extern "C" fn carry_on(_: c_int) {}
        libc::signal(SIGXFSZ, carry_on as *const () as libc::sighandler_t);
        libc::pthread_sigmask(libc::SIG_SETMASK, &mem::zeroed(), ptr::null_mut());
    }
    super::resident::share_one_heap();
    // The hard limit of CPU time kills without warning, and `ulimit -t` sets the soft one no lower.
    if let Rlimit { current: Some(soft), maximum: Some(hard @ 2..) } = getrlimit(Resource::Cpu) {
        let warning = hard - (hard / 4).clamp(1, CPU_WARNING_SECONDS);
        let _ = setrlimit(Resource::Cpu, Rlimit { current: Some(soft.min(warning)), maximum: Some(hard) });
    }
}

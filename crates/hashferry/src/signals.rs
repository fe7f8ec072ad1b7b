//! Keeps a rank alive through a batch system's signals, so that its agent can commit, and leaves its children mortal.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

static RANK_PID: AtomicI32 = AtomicI32::new(0);
static AGENT_PID: AtomicI32 = AtomicI32::new(0);

/// Catches SIGTERM and SIGXCPU, unless the solver has handlers of its own.
pub(crate) fn outlive_warnings() {
    // SAFETY: any bits are a valid `sigaction`, and the handler makes only calls that are safe in one.
    unsafe {
        RANK_PID.store(libc::getpid(), Relaxed);
        for (signal, as_started) in [(libc::SIGTERM, libc::SIG_DFL), (libc::SIGXCPU, libc::SIG_IGN)] {
            let mut action: libc::sigaction = mem::zeroed();
            if libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == as_started {
                (action.sa_sigaction, action.sa_flags) = (on_warning as *const () as usize, libc::SA_RESTART);
                libc::sigaction(signal, &action, ptr::null_mut());
            }
        }
    }
}

/// The kernel tells only the process itself that its CPU time is running out, so the rank passes that on.
pub(crate) fn pass_cpu_warnings_to(agent: &UnixStream) {
    // It stays 0 if the agent is outside this process's namespace, which `rustix` could not represent.
    let (mut peer, mut bytes) = (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: the pointer and the length describe `peer`.
    unsafe {
        libc::getsockopt(agent.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut bytes)
    };
    AGENT_PID.store(peer.pid, Relaxed);
}

extern "C" fn on_warning(signal: c_int) {
    // SAFETY: these calls are all safe in a handler, and the interrupted code gets its `errno` back.
    unsafe {
        let errno = *libc::__errno_location();
        if libc::getpid() != RANK_PID.load(Relaxed) {
            // This is a fork of the rank, such as a worker of a pool, whose parent counts on being able to end it.
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        } else if let (libc::SIGXCPU, agent @ 1..) = (signal, AGENT_PID.load(Relaxed)) {
            libc::kill(agent, signal);
        }
        *libc::__errno_location() = errno;
    }
}

//! Keeps a rank alive through a batch system's signals, so that its agent can commit, and leaves its children mortal.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::{mem, ptr};

static RANK_PID: AtomicI32 = AtomicI32::new(0);
static AGENT_PID: AtomicI32 = AtomicI32::new(0);
/// Another launcher has started this rank, and signals only its own processes.
static IS_ADOPTED: AtomicBool = AtomicBool::new(false);
/// The worlds of such a rank that have an agent.
static PASSING_ON: AtomicI32 = AtomicI32::new(0);

/// Catches SIGTERM and SIGXCPU, unless the solver has handlers of its own.
pub(crate) fn outlive_warnings() {
    catch(libc::SIGTERM, libc::SIG_DFL);
    catch(libc::SIGXCPU, libc::SIG_IGN);
}

/// While this lives, SIGTERM is passed on to the agent, unless the solver has a handler of its own.
pub(crate) struct PassingOn(());

impl PassingOn {
    pub fn begin() -> Self {
        IS_ADOPTED.store(true, Relaxed);
        PASSING_ON.fetch_add(1, Relaxed);
        catch(libc::SIGTERM, libc::SIG_DFL);
        Self(())
    }
}

impl Drop for PassingOn {
    fn drop(&mut self) {
        PASSING_ON.fetch_sub(1, Relaxed);
    }
}

fn catch(signal: c_int, as_started: libc::sighandler_t) {
    // SAFETY: any bits are a valid `sigaction`, and the handler makes only calls that are safe in one.
    unsafe {
        RANK_PID.store(libc::getpid(), Relaxed);
        let mut action: libc::sigaction = mem::zeroed();
        if libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == as_started {
            (action.sa_sigaction, action.sa_flags) = (on_warning as *const () as usize, libc::SA_RESTART);
            libc::sigaction(signal, &action, ptr::null_mut());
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

/// The signal may end them, and the rank would take what they had given so far for all. So it ends with them, as it
/// would with no handler, and the job keeps its last commit.
fn has_children() -> bool {
    // The agent of an adopted rank is its child too, but in a group of its own.
    // SAFETY: any bits are a valid `siginfo_t`, and these calls are safe in a handler. No child is reaped.
    unsafe {
        let (among, id) = if IS_ADOPTED.load(Relaxed) { (libc::P_PGID, libc::getpgrp()) } else { (libc::P_ALL, 0) };
        libc::waitid(among, id as libc::id_t, &mut mem::zeroed(), libc::WEXITED | libc::WNOHANG | libc::WNOWAIT) == 0
    }
}

extern "C" fn on_warning(signal: c_int) {
    // SAFETY: these calls are all safe in a handler, and the interrupted code gets its `errno` back.
    unsafe {
        let errno = *libc::__errno_location();
        let agent = AGENT_PID.load(Relaxed);
        let pass_on = || agent > 0 && libc::kill(agent, signal) == 0;
        let lives_on = match signal {
            // This is a fork of the rank, such as a worker of a pool, whose parent counts on being able to end it.
            _ if libc::getpid() != RANK_PID.load(Relaxed) => false,
            libc::SIGXCPU => {
                pass_on();
                true
            }
            _ => (!IS_ADOPTED.load(Relaxed) || (PASSING_ON.load(Relaxed) > 0 && pass_on())) && !has_children(),
        };
        if !lives_on {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        *libc::__errno_location() = errno;
    }
}

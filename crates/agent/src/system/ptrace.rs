//! Stops a process and its descendants at chosen system calls, with no privilege and only what Linux 4.18 has.
//!
//! A seccomp filter picks the calls, so all others run at full speed. Seccomp's own notification would leave debuggers
//! free, but a signal can make the notified call fail: see `journal/the-files-that-a-job-opens.md`.
#![allow(unsafe_code)]

mod registers;
mod signals;

use std::ffi::{OsString, c_int, c_long};
use std::fs;
use std::io;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{mem, ptr};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};

pub use self::registers::Registers;
pub use self::signals::{Remainder, undo_wake_up};
use super::proc_file::field;

/// No page is smaller, and no path is longer.
const PAGE_BYTES: usize = 4096;

/// The first argument of a tracer's process.
pub const TRACER_ROLE: &str = "tracer";

/// A system call to stop at.
#[derive(Clone, Copy)]
pub struct Trap {
    pub number: c_long,
    /// It passes if the argument at this place has `AT_EMPTY_PATH`, as `fstat` does in some C libraries.
    pub flags: Option<usize>,
}

/// Why a thread waits for its tracer.
#[derive(Clone, Copy)]
pub enum Stop {
    /// It is about to make a chosen call.
    Call,
    /// It enters or leaves a call, and was told to stop there.
    Step,
    /// It has started this thread or process.
    Started(u32),
    /// It runs another program now.
    Exec,
    /// It is about to get this signal.
    Signal(c_int),
    /// A signal has stopped its process.
    Suspended,
    /// It is new, or has been woken.
    Idle,
    Ended,
}

fn check(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// The type of a request differs between C libraries.
fn request(request: impl Into<i64>, thread: u32, data: usize) -> io::Result<()> {
    // SAFETY: `data` is a number, or for `GETEVENTMSG` the address of the caller's own `c_ulong`.
    check(unsafe { libc::ptrace(request.into() as _, thread as libc::pid_t, ptr::null_mut::<u8>(), data) }).map(drop)
}

/// Starts a tracer that is nobody's child, so that no program meets it in a `wait`, and no signal to a group ends it.
pub fn start_apart(command: &mut Command) -> io::Result<()> {
    // SAFETY: this runs after `fork` in a process with one thread, and makes only system calls.
    unsafe {
        command.pre_exec(|| match check(libc::fork().into())? {
            0 => check(libc::setsid().into()).map(drop),
            _ => libc::_exit(0),
        })
    };
    command.spawn()?.wait().map(drop)
}

/// A tracer outlives whatever a batch system sends to all processes, and holds no pipe of its tracee open.
pub fn stand_apart() -> io::Result<()> {
    let inherited = fs::read_dir("/proc/self/fd")?.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok());
    let inherited: Vec<RawFd> = inherited.filter(|file| *file > 2).collect();
    // SAFETY: the process has just started, so nothing in it owns those descriptors.
    unsafe {
        inherited.into_iter().for_each(|file| _ = libc::close(file));
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        check(libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut()).into()).map(drop)
    }
}

/// Where Yama lets only ancestors trace. Other kernels refuse the call, and need none.
pub fn admit_tracer(tracer: u32) {
    // SAFETY: it takes only numbers.
    unsafe { libc::prctl(libc::PR_SET_PTRACER, libc::c_ulong::from(tracer), 0, 0, 0) };
}

/// All that is traced dies with this process, since its chosen calls would fail without it.
pub fn seize(pid: u32) -> io::Result<()> {
    use libc::{PTRACE_O_TRACECLONE, PTRACE_O_TRACEEXEC, PTRACE_O_TRACEFORK, PTRACE_O_TRACEVFORK};
    let family = PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK;
    let calls = libc::PTRACE_O_TRACESECCOMP | libc::PTRACE_O_TRACESYSGOOD;
    request(libc::PTRACE_SEIZE, pid, (family | calls | libc::PTRACE_O_EXITKILL) as usize)
}

/// From now on this thread and all its descendants stop at these calls. It must have been seized.
pub fn set_traps(traps: impl Iterator<Item = Trap>) -> io::Result<()> {
    let step = |code: u32, k: u32, [jt, jf]: [u8; 2]| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, [0, 0]);
    let [stop, pass] = [libc::SECCOMP_RET_TRACE, libc::SECCOMP_RET_ALLOW].map(|end| step(BPF_RET | BPF_K, end, [0, 0]));
    let low_half = if cfg!(target_endian = "big") { 4 } else { 0 };
    // A ring opens files with no call, so programs must do without one, as on Linux 4.18.
    let mut steps = vec![
        load(mem::offset_of!(seccomp_data, nr)),
        step(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_io_uring_setup as u32, [0, 1]),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, [0, 0]),
    ];
    for Trap { number, flags } in traps {
        let unless_empty = |place: usize| {
            let is_empty = step(BPF_JMP | BPF_JSET | BPF_K, libc::AT_EMPTY_PATH as u32, [0, 1]);
            vec![load(mem::offset_of!(seccomp_data, args) + 8 * place + low_half), is_empty, pass, stop]
        };
        let verdict = flags.map_or(vec![stop], unless_empty);
        steps.push(step(BPF_JMP | BPF_JEQ | BPF_K, number as u32, [0, verdict.len() as u8]));
        steps.extend(verdict);
    }
    steps.push(pass);
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    // Without the flag, kernels before 5.16 turn off speculative stores, which slows all of a solver's work.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel copies the steps, which outlive the call.
    check(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const filter) })
        .map(drop)
}

/// The next thread that waits for this tracer, if any does. Fails with `ECHILD` once nothing is traced any more.
pub fn next_stop() -> io::Result<Option<(u32, Stop)>> {
    let wait = |kind, id, flags| {
        // SAFETY: any bits are a valid `siginfo_t`, and `waitid` fills in the fields of a child or leaves them 0.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            let flags = flags | libc::WEXITED | libc::WSTOPPED | libc::WNOHANG | libc::__WALL;
            check(libc::waitid(kind, id, &mut info, flags).into())
                .map(|_| (info.si_pid() as u32, info.si_code == libc::CLD_TRAPPED, info.si_status()))
        }
    };
    let (thread, is_trapped, status) = wait(libc::P_ALL, 0, libc::WNOWAIT)?;
    if thread == 0 {
        return Ok(None);
    } else if is_trapped && is_group_stop(status) {
        // This stop is left unreaped, so that `/proc` goes on showing it.
        return Ok(Some((thread, Stop::Suspended)));
    }
    // The thread may have been killed since the first look.
    let (1.., is_trapped, status) = wait(libc::P_PID, thread, 0)? else { return next_stop() };
    let mut other: libc::c_ulong = 0;
    let stop = match status >> 8 {
        _ if !is_trapped => Stop::Ended,
        0 if status == libc::SIGTRAP | 0x80 => Stop::Step,
        0 => Stop::Signal(status),
        libc::PTRACE_EVENT_SECCOMP => Stop::Call,
        libc::PTRACE_EVENT_EXEC => Stop::Exec,
        libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE
            if request(libc::PTRACE_GETEVENTMSG, thread, (&raw mut other).expose_provenance()).is_ok() =>
        {
            Stop::Started(other as u32)
        }
        _ => Stop::Idle,
    };
    Ok(Some((thread, stop)))
}

fn is_group_stop(status: c_int) -> bool {
    status >> 8 == libc::PTRACE_EVENT_STOP && status & 0xff != libc::SIGTRAP
}

/// Lets a thread leave its stop. If `is_stepped`, it stops again when it next enters or leaves a call.
pub fn go_on(thread: u32, stop: Stop, is_stepped: bool) {
    let next = if is_stepped { libc::PTRACE_SYSCALL } else { libc::PTRACE_CONT };
    // It fails only if the thread has been killed, which the next wait shows.
    let _ = match stop {
        Stop::Suspended => request(libc::PTRACE_LISTEN, thread, 0),
        Stop::Signal(signal) => request(next, thread, signal as usize),
        _ => request(next, thread, 0),
    };
}

/// Sleeps until a thread has stopped, or [`wake`] has been called, since the last return. Call [`stand_apart`] first.
pub fn sleep() {
    // SAFETY: the set is this function's own, and any bits are a valid one.
    unsafe {
        let mut awaited = mem::zeroed();
        libc::sigaddset(&mut awaited, libc::SIGCHLD);
        libc::sigwaitinfo(&awaited, ptr::null_mut());
    }
}

pub fn wake() {
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::CHILD);
}

/// The tracer of ours for which a traced thread waits. `None` if a signal or a debugger holds it.
pub(super) fn awaited_tracer(pid: u32, stop_code: c_int) -> Option<u32> {
    let is_ours = |tracer: &u32| super::arguments_of(*tracer).first().is_some_and(|role| role == TRACER_ROLE);
    tracer_of(pid).filter(|tracer| !is_group_stop(stop_code) && is_ours(tracer))
}

/// Returns how many bytes it has read. It stops early where the thread's memory ends.
pub fn read_memory(thread: u32, address: u64, into: &mut [u8]) -> io::Result<usize> {
    let part = |start: *mut u8| libc::iovec { iov_base: start.cast(), iov_len: into.len() };
    let there = part(ptr::without_provenance_mut(address as usize));
    let here = libc::iovec { iov_base: into.as_mut_ptr().cast(), ..there };
    // SAFETY: the kernel writes only to `into`, and checks the other address itself.
    check(unsafe { libc::process_vm_readv(thread as libc::pid_t, &here, 1, &there, 1, 0) } as c_long)
        .map(|bytes| bytes as usize)
}

/// A C string in a stopped thread's memory.
pub fn text_at(thread: u32, address: u64) -> io::Result<OsString> {
    let (mut text, mut page) = (Vec::new(), [0; PAGE_BYTES]);
    while text.len() < PAGE_BYTES {
        let next = address.wrapping_add(text.len() as u64);
        let bytes = read_memory(thread, next, &mut page[next as usize % PAGE_BYTES..])?;
        let part = &page[PAGE_BYTES - bytes..];
        let end = part.iter().position(|byte| *byte == 0);
        text.extend(&part[..end.unwrap_or(bytes)]);
        if end.is_some() {
            break;
        }
    }
    Ok(OsString::from_vec(text))
}

/// The process that a new thread belongs to, or else the one that has started it.
pub fn origin_of(thread: u32) -> Option<u32> {
    let number = |name| field(format!("/proc/{thread}/status"), name).map(|pid| pid as u32);
    number("Tgid:").filter(|process| *process != thread).or_else(|| number("PPid:"))
}

pub fn tracer_of(pid: u32) -> Option<u32> {
    field(format!("/proc/{pid}/status"), "TracerPid:").map(|pid| pid as u32).filter(|pid| *pid != 0)
}

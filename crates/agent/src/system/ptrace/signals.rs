//! Makes a signal that a program ignores as harmless as it is with no tracer.
//!
//! The kernel drops such a signal unless the thread is traced. A traced thread is woken, so its wait fails with `EINTR`
//! and its long write is cut short. Only on x86-64 does a tracer get to see that before the kernel has acted on it.

use std::ffi::{c_int, c_long};

use super::Registers;
use crate::system::proc_file::text;

/// With this result the kernel makes the call again, unless a handler runs.
const ERESTARTNOHAND: i64 = -514;

/// The place of the instruction pointer among the registers, and the length of the instruction that makes a call.
const POINTER: usize = 16;
const CALL_BYTES: u64 = 2;

/// A thread has been sent back to move the rest of its bytes. It must be stepped until that call has ended.
pub struct Remainder {
    /// As they were when the first part had been moved.
    registers: Registers,
    has_begun: bool,
}

/// Call at a signal's stop. If there is a remainder, the signal is an ignored one, and must be dropped.
pub fn undo_wake_up(thread: u32, signal: c_int) -> Option<Remainder> {
    let first = Registers::of(thread).ok().filter(|_| cfg!(target_arch = "x86_64"))?;
    let ((number, [_, start, bytes, flags, ..]), moved, mut next) = (first.call(), first.result(), first);
    // A `close` that has failed has still closed its descriptor.
    if number >= 0 && number != libc::SYS_close && !has_deadline(first.call()) && moved == -i64::from(libc::EINTR) {
        next.set_result(ERESTARTNOHAND);
        next.give_to(thread);
    }
    let moves_all = [libc::SYS_write, libc::SYS_sendto].contains(&number)
        || (number == libc::SYS_recvfrom && flags as c_int & (libc::MSG_WAITALL | libc::MSG_PEEK) == libc::MSG_WAITALL);
    // These two come from the write itself.
    let is_from_outside = ![libc::SIGPIPE, libc::SIGXFSZ].contains(&signal);
    if !(moves_all && (1..bytes as i64).contains(&moved) && is_from_outside && is_ignored(thread, signal)) {
        return None;
    }
    next.set_argument(1, start + moved as u64);
    next.set_argument(2, bytes - moved as u64);
    // The register of the result is also the one from which a call's number is taken.
    next.set_result(number);
    next.0[POINTER] -= CALL_BYTES;
    next.give_to(thread);
    Some(Remainder { registers: first, has_begun: false })
}

impl Remainder {
    /// Call at the thread's next stop. Returns itself if the call is under way. Otherwise the program gets the sum.
    pub fn follow(mut self, thread: u32, is_step: bool) -> Option<Self> {
        if is_step && !self.has_begun {
            return Some(Self { has_begun: true, ..self });
        }
        let more = Registers::of(thread).ok().filter(|_| is_step).map_or(0, |now| now.result().max(0));
        self.registers.set_result(self.registers.result() + more);
        self.registers.give_to(thread);
        None
    }
}

/// Such a call would wait for all of its time again, which would hold up the timers of an event loop.
fn has_deadline((number, arguments): (c_long, [u64; 6])) -> bool {
    const EPOLL_WAIT: c_long = 232;
    match number {
        EPOLL_WAIT | libc::SYS_epoll_pwait => arguments[3] as c_int >= 0,
        libc::SYS_rt_sigtimedwait => arguments[2] != 0,
        libc::SYS_epoll_pwait2 | libc::SYS_semtimedop => arguments[3] != 0,
        libc::SYS_io_getevents => arguments[4] != 0,
        _ => false,
    }
}

fn is_ignored(thread: u32, signal: c_int) -> bool {
    let status = text(format!("/proc/{thread}/status"));
    let is_in = |name| {
        let set = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok());
        set.is_some_and(|set| set >> (signal - 1) & 1 == 1)
    };
    is_in("SigIgn:") || ([libc::SIGCHLD, libc::SIGURG, libc::SIGWINCH].contains(&signal) && !is_in("SigCgt:"))
}

//! What a stopped thread's registers say of its system call.

use std::ffi::c_long;
use std::io;

use super::check;

/// The places of a call's number, of its arguments and of its result, among the general registers.
struct Layout {
    number: usize,
    arguments: [usize; 6],
    result: usize,
    /// How many the kernel shows of a 64-bit program, at least. Those of a 32-bit one take fewer bytes.
    count: usize,
}

#[cfg(target_arch = "x86_64")]
const LAYOUT: Layout = Layout { number: 15, arguments: [14, 13, 12, 7, 9, 8], result: 10, count: 27 };
#[cfg(target_arch = "aarch64")]
const LAYOUT: Layout = Layout { number: 8, arguments: [0, 1, 2, 3, 4, 5], result: 0, count: 34 };
#[cfg(target_arch = "powerpc64")]
const LAYOUT: Layout = Layout { number: 0, arguments: [3, 4, 5, 6, 7, 8], result: 43, count: 44 };
#[cfg(target_arch = "riscv64")]
const LAYOUT: Layout = Layout { number: 17, arguments: [10, 11, 12, 13, 14, 15], result: 10, count: 32 };
/// No program's calls can be read on any other processor.
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64", target_arch = "powerpc64", target_arch = "riscv64")))]
const LAYOUT: Layout = Layout { number: 0, arguments: [0; 6], result: 0, count: MOST + 1 };

const MOST: usize = 48;

#[derive(Clone, Copy)]
pub struct Registers(pub(super) [u64; MOST]);

impl Registers {
    /// Fails with `ENOEXEC` for a 32-bit program, whose calls have other numbers.
    pub fn of(thread: u32) -> io::Result<Self> {
        let mut own = Self([0; MOST]);
        let bytes = own.exchange(libc::PTRACE_GETREGSET, thread)?;
        if bytes < LAYOUT.count * 8 { Err(io::Error::from_raw_os_error(libc::ENOEXEC)) } else { Ok(own) }
    }

    /// Call before the kernel has answered, which may overwrite some.
    pub fn call(&self) -> (c_long, [u64; 6]) {
        (self.0[LAYOUT.number] as c_long, LAYOUT.arguments.map(|place| self.0[place]))
    }

    /// An error is negative.
    pub fn result(&self) -> i64 {
        self.0[LAYOUT.result] as i64
    }

    pub(super) fn set_result(&mut self, result: i64) {
        self.0[LAYOUT.result] = result as u64;
    }

    pub(super) fn set_argument(&mut self, place: usize, value: u64) {
        self.0[LAYOUT.arguments[place]] = value;
    }

    /// It fails only if the thread has been killed.
    pub(super) fn give_to(mut self, thread: u32) {
        let _ = self.exchange(libc::PTRACE_SETREGSET, thread);
    }

    /// Returns how many bytes the kernel has taken or given.
    fn exchange(&mut self, request: impl Into<i64>, thread: u32) -> io::Result<usize> {
        let mut part = libc::iovec { iov_base: self.0.as_mut_ptr().cast(), iov_len: size_of_val(&self.0) };
        let (request, set) = (request.into() as _, libc::NT_PRSTATUS as usize);
        // SAFETY: the kernel touches no more of the array than `part` gives.
        check(unsafe { libc::ptrace(request, thread as libc::pid_t, set, &raw mut part) }).map(|_| part.iov_len)
    }
}

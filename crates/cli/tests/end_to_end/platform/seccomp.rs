//! Makes system calls fail in a program and all that it starts. It needs no privilege.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

pub enum Calls {
    Only(c_long),
    /// Linux numbers its calls in the order in which it got them.
    From(c_long),
}

pub fn fail_calls(command: &mut Command, calls: Calls, errno: c_int) -> &mut Command {
    let step = |code: u32, k: u32, jf: u8| sock_filter { code: code as u16, jt: 0, jf, k };
    let (test, number) = match calls {
        Calls::Only(number) => (BPF_JEQ, number),
        Calls::From(number) => (BPF_JGE, number),
    };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | test | BPF_K, number as u32, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | errno as u32, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
    ];
    // SAFETY: between `fork` and `exec` this makes only system calls, on data that it owns.
    unsafe {
        command.pre_exec(move || {
            let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
            let has_failed = libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0
                || libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) != 0;
            if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
        })
    }
}

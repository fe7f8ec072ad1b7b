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
    /// `setsockopt` with this option, at any level.
    SetOption(u32),
}

pub fn fail_calls(command: &mut Command, calls: Calls, errno: c_int) -> &mut Command {
    let step = |code: u32, k: u32, jf: u8| sock_filter { code: code as u16, jt: 0, jf, k };
    // Where `seccomp_data` has the call's number, and the low half of its third argument.
    let (number_at, option_at) = (0, if cfg!(target_endian = "little") { 32 } else { 36 });
    let [(test, number), (option_test, option)] = match calls {
        Calls::Only(number) => [(BPF_JEQ, number), (BPF_JGE, 0)],
        Calls::From(number) => [(BPF_JGE, number), (BPF_JGE, 0)],
        Calls::SetOption(option) => [(BPF_JEQ, libc::SYS_setsockopt), (BPF_JEQ, option.into())],
    };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, number_at, 0),
        step(BPF_JMP | test | BPF_K, number as u32, 3),
        step(BPF_LD | BPF_W | BPF_ABS, option_at, 0),
        step(BPF_JMP | option_test | BPF_K, option as u32, 1),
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

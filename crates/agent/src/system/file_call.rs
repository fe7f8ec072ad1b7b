//! Whether another process sleeps in a call on a file.

use std::ffi::c_long;
use std::fs;
use std::path::PathBuf;

use super::proc_file::{field, text};

/// Their first argument is the file's descriptor.
const ON_DESCRIPTORS: &[c_long] = &[
    libc::SYS_read,
    libc::SYS_write,
    libc::SYS_readv,
    libc::SYS_writev,
    libc::SYS_pread64,
    libc::SYS_pwrite64,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_ftruncate,
    libc::SYS_fstat,
    libc::SYS_getdents64,
];

/// These go by a path or a queue, or have given up their descriptor.
const ON_NAMES: &[c_long] = &[
    libc::SYS_openat,
    libc::SYS_close,
    libc::SYS_statx,
    libc::SYS_newfstatat,
    libc::SYS_mkdirat,
    libc::SYS_unlinkat,
    libc::SYS_renameat2,
    libc::SYS_io_getevents,
];

#[cfg(target_arch = "x86_64")]
const OLDER_ON_NAMES: &[c_long] = &[
    libc::SYS_open,
    libc::SYS_stat,
    libc::SYS_lstat,
    libc::SYS_mkdir,
    libc::SYS_rmdir,
    libc::SYS_unlink,
    libc::SYS_rename,
    libc::SYS_renameat,
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER_ON_NAMES: &[c_long] = &[];

/// Two looks find the same one only if the thread has not woken in between.
#[derive(Clone, PartialEq)]
pub struct FileCall {
    sleeps: u64,
    pub path: Option<PathBuf>,
    /// It waits for reads that it has queued.
    pub is_on_queue: bool,
}

/// `None` also if the kernel does not show it. Nothing here touches the file's disk.
pub fn file_call(pid: u32, thread: u32) -> Option<FileCall> {
    let task = PathBuf::from(format!("/proc/{pid}/task/{thread}"));
    let task = if task.exists() { task } else { format!("/proc/{pid}").into() };
    let call = text(task.join("syscall"));
    let mut words = call.split_whitespace();
    let number = words.next()?.parse().ok()?;
    let path = if ON_DESCRIPTORS.contains(&number) {
        let descriptor = u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
        let is_on_disk = |path: &PathBuf| path.is_absolute() && !path.starts_with("/dev") && !path.starts_with("/proc");
        Some(fs::read_link(format!("/proc/{pid}/fd/{descriptor}")).ok().filter(is_on_disk)?)
    } else if ON_NAMES.contains(&number) || OLDER_ON_NAMES.contains(&number) {
        None
    } else {
        return None;
    };
    // A named pipe has a path too, and waits for a process.
    let place = text(task.join("wchan"));
    let is_pipe = ["pipe", "fifo", "partner"].iter().any(|word| place.contains(word));
    // Closing a socket can linger too, but in a sleep that a signal would end.
    let is_socket = number == libc::SYS_close && !text(task.join("status")).contains("State:\tD");
    let sleeps = field(task.join("status"), "voluntary_ctxt_switches:").filter(|_| !is_pipe && !is_socket)?;
    Some(FileCall { sleeps, path, is_on_queue: number == libc::SYS_io_getevents })
}

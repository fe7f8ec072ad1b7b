//! What the agent asks of Linux about processes and memory.

mod arrival;
mod cgroup;
pub mod container;
mod cores;
mod cpu_time;
mod file_call;
mod file_times;
mod interfaces;
mod limits;
mod lookup;
mod memory;
mod priority;
mod proc_file;
mod process;
pub mod ptrace;
mod resident;
mod signals;
mod spawn;
mod tcp;

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

pub use arrival::{read_stamped, stamp_arrivals, wall_time};
pub use cgroup::is_frozen;
pub use cores::{Cores, Cpus, while_bound};
pub use cpu_time::{CpuTime, cpu_time, own_cpu_times, own_runnable_time, worked_and_stolen_ticks};
pub use file_call::{FileCall, file_call};
pub use file_times::{clean_pages, is_in_overlay};
pub use hashferry_control::mapping::return_freed_memory;
pub use interfaces::{Interface, interfaces};
pub use limits::blame;
pub use lookup::addresses_of;
pub use memory::{KernelKills, default_parent_dir, free_memory_bytes, is_in_memory, mappable_bytes};
pub use priority::make_nicer;
use proc_file::field;
pub use process::{Invocation, arguments_of, is_open_for_writing, start_time, variable_of, variables_of};
pub use resident::{SMALL_CACHES, shed_code, shed_last_stage, stay_small, take_small_caches};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit, test_kill_process};
pub use signals::{explain_signal, prepare_for_limits, stop_signals};
pub use spawn::{Lifeline, OWN_PROGRAM, kill_group, next_ended_child, reap};
pub use tcp::{can_limit_back_off, limit_back_off, sent_and_resent};

/// Says how a process ended, as in "was killed by SIGKILL".
pub fn describe_exit(status: ExitStatus) -> String {
    match (status.code(), status.signal().and_then(signal_hook::low_level::signal_name)) {
        (Some(code), _) => format!("exited with status {code}"),
        (None, Some(signal)) => format!("was killed by {signal}"),
        (None, None) => format!("ended with {status}"),
    }
}

/// What the kernel says that a process is doing.
#[derive(PartialEq)]
pub enum Activity {
    /// It runs, or waits only for a core or a disk.
    Working,
    /// By a signal or a debugger.
    Suspended,
    Asleep,
    Ended,
}

/// The process's first thread stands in if it has no such thread, as when it numbers them in a namespace of its own.
pub fn activity(pid: u32, thread: u32) -> Activity {
    match stat_field(pid, thread, STATE).and_then(|state| state.bytes().next()) {
        Some(b'R' | b'D') => Activity::Working,
        Some(b't') if is_served(pid, thread) => Activity::Working,
        Some(b'T' | b't') => Activity::Suspended,
        Some(b'Z' | b'X') | None if has_ended(pid) => Activity::Ended,
        _ => Activity::Asleep,
    }
}

/// Whether a thread waits only for its tracer, which is at work.
fn is_served(pid: u32, thread: u32) -> bool {
    let tracer = stat_field(pid, thread, STOP_CODE).and_then(|code| ptrace::awaited_tracer(pid, code.parse().ok()?));
    tracer.is_some_and(|tracer| activity(tracer, tracer) != Activity::Suspended)
}

/// `/proc` may hide a process, and shows one as a zombie whose first thread alone has ended.
fn has_ended(pid: u32) -> bool {
    let is_gone = Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH));
    is_gone || stat_field(pid, pid, THREADS).is_some_and(|threads| threads == "1" && birth(pid).is_none())
}

/// That is the first sign of a process's end, before the kernel calls it ended.
pub fn has_lost_its_program(pid: u32) -> bool {
    fs::read_link(format!("/proc/{pid}/exe")).is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
}

/// Whether this process, or one that its first thread has started, and so on, is suspended.
pub fn is_any_suspended(pid: u32) -> bool {
    let children = || fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    activity(pid, pid) == Activity::Suspended
        || children().split_whitespace().flat_map(str::parse).any(is_any_suspended)
}

/// When a process started, which tells it from a later one with its id. `None` once it has ended.
pub fn birth(pid: u32) -> Option<u64> {
    stat_field(pid, pid, STATE).filter(|state| state != "Z" && state != "X")?;
    stat_field(pid, pid, START_TIME)?.parse().ok()
}

// The fields of `/proc/PID/stat`, counted from after the program's name.
const STATE: usize = 0;
const THREADS: usize = 17;
const START_TIME: usize = 19;
const STOP_CODE: usize = 49;

fn stat_field(pid: u32, thread: u32, index: usize) -> Option<String> {
    let stat_of = |thread: u32| fs::read(format!("/proc/{pid}/task/{thread}/stat"));
    let stat = stat_of(thread).or_else(|_| stat_of(pid)).unwrap_or_default();
    // The program's name may itself hold brackets and any bytes.
    String::from_utf8_lossy(&stat).rsplit(')').next()?.split_whitespace().nth(index).map(String::from)
}

pub fn peak_rss_bytes(pid: u32) -> u64 {
    if pid == std::process::id() {
        return hashferry_control::heap::peak_rss_bytes();
    }
    field(format!("/proc/{pid}/status"), "VmHWM:").unwrap_or(0) << 10
}

pub fn private_bytes(pid: u32) -> u64 {
    field(format!("/proc/{pid}/status"), "RssAnon:").unwrap_or(0) << 10
}

/// That, and the shared memory that it maps.
pub fn held_bytes(pid: u32) -> u64 {
    private_bytes(pid) + (field(format!("/proc/{pid}/status"), "RssShmem:").unwrap_or(0) << 10)
}

/// Raises the soft limit on open files to the hard one, for this process and its ranks, and returns it.
pub fn raise_file_limit() -> u64 {
    let most = getrlimit(Resource::Nofile).maximum;
    // If this fails, the limit that is returned says so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Raises the limit on open files, and grows their table to hold so many. Call it before starting threads: with them,
/// each doubling of the table waits for every core, for tens of milliseconds.
pub fn make_room_for_files(count: u64) {
    let highest = count.min(raise_file_limit()).saturating_sub(1);
    // If this fails, the table grows as it is used.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest.try_into().unwrap_or(i32::MAX)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_wants_a_core_is_working_though_another_sleeps() {
        let (pid, own_id) = (std::process::id(), || rustix::thread::gettid().as_raw_pid() as u32);
        let sleeper = own_id();
        let worker = std::thread::spawn(move || {
            while activity(pid, sleeper) != Activity::Asleep {
                std::thread::yield_now();
            }
            activity(pid, own_id())
        });
        assert!(worker.join().unwrap() == Activity::Working);
    }

    #[test]
    fn room_for_files_is_made_at_once_and_within_the_limit() {
        make_room_for_files(3000);
        assert!(field("/proc/self/status", "FDSize:").unwrap() >= raise_file_limit().min(3000));
    }
}

//! What the kernel shows of another process's start.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Without the program's name.
pub fn arguments_of(pid: u32) -> Vec<OsString> {
    let line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    line.split(|byte| *byte == 0).skip(1).map(|word| OsStr::from_bytes(word).into()).collect()
}

/// In Unix time, rounded up to a tick of 10 ms, so that a file which was written just before is older.
pub fn start_time(pid: u32) -> Option<Duration> {
    let ticks = super::birth(pid).filter(|ticks| *ticks > 0)? + 1;
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    let boot = SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(uptime)?;
    Some(boot + Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

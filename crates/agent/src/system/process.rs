//! What the kernel shows of another process's start.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// What a process was given. Paths are `None` where the kernel does not show them.
pub struct Invocation {
    pub arguments: Vec<OsString>,
    pub folder: Option<PathBuf>,
    /// The one in which it started, if a shell or `mpirun` started it.
    pub first_folder: Option<PathBuf>,
    pub stdin: Option<PathBuf>,
}

impl Invocation {
    pub fn of(pid: u32) -> Self {
        let [folder, stdin] = ["cwd", "fd/0"].map(|link| fs::read_link(format!("/proc/{pid}/{link}")).ok());
        Self { arguments: arguments_of(pid), folder, first_folder: variable_of(pid, "PWD").map(Into::into), stdin }
    }
}

/// As it was when the process started.
pub fn variable_of(pid: u32, name: &str) -> Option<OsString> {
    variables_of(pid).into_iter().find(|(other, _)| other == name).map(|(_, value)| value)
}

/// All names and values, as they were then.
pub fn variables_of(pid: u32) -> Vec<(OsString, OsString)> {
    let split = |entry: &[u8]| {
        let mut parts = entry.splitn(2, |byte| *byte == b'=').map(|part| OsStr::from_bytes(part).to_owned());
        parts.next().zip(parts.next())
    };
    fs::read(format!("/proc/{pid}/environ")).unwrap_or_default().split(|byte| *byte == 0).filter_map(split).collect()
}

/// Whether a descriptor is open only to write. Its link has its mode.
pub fn is_open_for_writing(link: &Path) -> bool {
    link.symlink_metadata().is_ok_and(|link| link.mode() & (libc::S_IRUSR | libc::S_IWUSR) == libc::S_IWUSR)
}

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

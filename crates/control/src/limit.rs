//! Names the limit behind a call that has failed, since the system's own words do not.

use std::io;

use rustix::process::{Resource, getrlimit};

/// Which settings could have caused an error.
pub fn limit_behind(error: &io::Error) -> Option<String> {
    let limit = |resource| getrlimit(resource).current;
    let mappable =
        |(resource, flag)| Some(format!("a process may map {} KiB (ulimit -{flag})", limit(resource)? >> 10));
    let addresses = [(Resource::As, 'v'), (Resource::Data, 'd')].into_iter().find_map(mappable);
    Some(match error.raw_os_error()? {
        libc::EFBIG => format!("a file may have {} bytes (ulimit -f)", limit(Resource::Fsize)?),
        libc::EMFILE => format!("a process may have {} files open (ulimit -n)", limit(Resource::Nofile)?),
        libc::ETOOMANYREFS => {
            format!("a user may have {} files on their way to other processes (ulimit -n)", limit(Resource::Nofile)?)
        }
        libc::ENFILE => "the system has all the open files that fs.file-max allows".into(),
        // A thread that gets no room for its stack fails in the same way.
        libc::EAGAIN => {
            let processes = "ulimit -u or a cgroup's pids.max allows no more processes and threads";
            addresses.map_or(processes.into(), |addresses| format!("{processes}, or else {addresses}"))
        }
        libc::ENOMEM => {
            addresses.unwrap_or("the system has no more memory to give, or vm.max_map_count is reached".into())
        }
        _ => return None,
    })
}

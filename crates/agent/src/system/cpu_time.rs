//! How long threads have run, and have queued for a core.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

#[derive(Clone, Copy)]
pub struct CpuTime {
    pub run: Duration,
    /// It includes the time for which a cgroup's quota held it back.
    pub queued: Duration,
}

/// The numbers with which a file starts.
fn first_numbers<const COUNT: usize>(path: &str) -> Option<[u64; COUNT]> {
    let mut start = [0; 256];
    let bytes = File::open(path).ok()?.read(&mut start).ok()?;
    let numbers = str::from_utf8(&start[..bytes]).ok()?.split_whitespace().flat_map(str::parse);
    numbers.take(COUNT).collect::<Vec<_>>().try_into().ok()
}

/// The process's first thread stands in if it has no such thread.
pub fn cpu_time(pid: u32, thread: u32) -> Option<CpuTime> {
    let of = |thread: u32| first_numbers(&format!("/proc/{pid}/task/{thread}/schedstat"));
    let [run, queued] = of(thread).or_else(|| of(pid))?.map(Duration::from_nanos);
    Some(CpuTime { run, queued })
}

/// For how long this thread has run or queued.
pub fn own_runnable_time() -> Option<Duration> {
    first_numbers("/proc/thread-self/schedstat").map(|[run, queued]| Duration::from_nanos(run + queued))
}

/// That of each thread of this process, by its id.
pub fn own_cpu_times() -> impl Iterator<Item = (u32, CpuTime)> {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        let thread = thread.file_name().to_str()?.parse().ok()?;
        Some((thread, cpu_time(std::process::id(), thread)?))
    })
}

/// The ticks in which this host's cores have worked, and those in which a hypervisor has kept them from it.
pub fn worked_and_stolen_ticks() -> [u64; 2] {
    let [user, nice, system, _, _, interrupts, soft_interrupts, stolen] =
        first_numbers("/proc/stat").unwrap_or_default();
    [user + nice + system + interrupts + soft_interrupts, stolen]
}

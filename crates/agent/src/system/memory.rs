//! How much memory this machine has free, and whether its kernel has killed for lack of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use hashferry_control::address_space_bytes;

use super::proc_file::field;

/// `statfs`'s types for tmpfs and ramfs.
const FILE_SYSTEMS_IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// The memory that new processes can take on this machine, within its cgroups' limits.
pub fn free_memory_bytes() -> u64 {
    let available = field("/proc/meminfo", "MemAvailable:").map_or(u64::MAX, |kib| kib << 10);
    Cgroup::own().iter().filter_map(Cgroup::room_bytes).fold(available, u64::min)
}

/// The most that a rank can hold under `ulimit -v` and `ulimit -d`, if either is set.
pub fn mappable_bytes() -> Option<u64> {
    /// The code, the stack and the libraries of a rank are mapped whole, and little of them is resident.
    const UNUSED_BYTES: u64 = 16 << 20;
    // Under such a limit, a rank's arrays map a sixteenth more than they hold.
    address_space_bytes().map(|bytes| bytes.saturating_sub(UNUSED_BYTES) / 17 * 16)
}

/// Where a launch without a folder makes one: the first of `$TMPDIR`, `/var/tmp` and the working directory that is on
/// a disk. If all are held in memory, it is the first.
pub fn default_parent_dir() -> PathBuf {
    let given = std::env::var_os("TMPDIR").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    let first = given.unwrap_or_else(|| "/var/tmp".into());
    let is_writable = |dir: &PathBuf| rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok();
    let others = ["/var/tmp".into()].into_iter().chain(std::env::current_dir()).filter(is_writable);
    [first.clone()].into_iter().chain(others).find(|dir| !is_in_memory(dir)).unwrap_or(first)
}

/// The folder need not exist yet.
pub fn is_in_memory(dir: &Path) -> bool {
    let system =
        std::path::absolute(dir).ok().and_then(|dir| dir.ancestors().find_map(|at| rustix::fs::statfs(at).ok()));
    system.is_some_and(|system| FILE_SYSTEMS_IN_MEMORY.contains(&(system.f_type as u32)))
}

/// Watches one attempt for processes that the kernel kills for lack of memory.
pub struct KernelKills {
    before: u64,
    is_counted: bool,
}

impl KernelKills {
    pub fn watch() -> Self {
        Self { before: Self::so_far(), is_counted: false }
    }

    /// If there has been such a kill in this attempt: how many of this agent's attempts have had one.
    pub fn attempts_hit(&mut self) -> Option<u32> {
        static ATTEMPTS_HIT: AtomicU32 = AtomicU32::new(0);
        (Self::so_far() > self.before).then(|| {
            let news = u32::from(!std::mem::replace(&mut self.is_counted, true));
            ATTEMPTS_HIT.fetch_add(news, Relaxed) + news
        })
    }

    /// The kernel counts a kill before it sends the signal. The cgroup's count leaves out other jobs' processes.
    fn so_far() -> u64 {
        let in_cgroup = Cgroup::own().iter().find_map(Cgroup::kills);
        in_cgroup.or_else(|| field("/proc/vmstat", "oom_kill ")).unwrap_or(0)
    }
}

/// A process's place in a hierarchy that may limit its memory.
struct Cgroup {
    mount: PathBuf,
    /// Below the mount.
    group: PathBuf,
    is_version_1: bool,
}

impl Cgroup {
    fn own() -> Vec<Self> {
        let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
        Self::find(&read("/proc/self/cgroup"), &read("/proc/self/mountinfo"))
    }

    fn find(groups: &str, mounts: &str) -> Vec<Self> {
        let has_memory = |list: &str| list.split(',').any(|name| name == "memory");
        let of_line = |line: &str| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            let is_version_1 = has_memory(controllers);
            mounts.lines().rev().find_map(|line| {
                let (place, system) = line.split_once(" - ")?;
                let is_match = match system.split(' ').collect::<Vec<_>>()[..] {
                    ["cgroup2", ..] => controllers.is_empty(),
                    ["cgroup", _, options] => is_version_1 && has_memory(options),
                    _ => false,
                };
                // A container may have only its own part of the hierarchy mounted.
                let [_, _, _, root, mount, ..] = place.split(' ').collect::<Vec<_>>()[..] else { return None };
                let group = Path::new(path).strip_prefix(root).unwrap_or(Path::new("")).to_owned();
                is_match.then(|| Self { mount: mount.into(), group, is_version_1 })
            })
        };
        groups.lines().filter_map(of_line).collect()
    }

    /// Its own folder, and those above it.
    fn folders(&self) -> impl Iterator<Item = PathBuf> {
        self.group.ancestors().map(|group| self.mount.join(group))
    }

    /// The least room under a limit. The cache of files on a disk gives way, and that of files in memory does not.
    /// Above `memory.high` the kernel kills nothing, but all but stops the job.
    fn room_bytes(&self) -> Option<u64> {
        let (limits, uses): (&[(&str, &str)], &[&str]) = match self.is_version_1 {
            true => (
                &[("memory.limit_in_bytes", ""), ("memory.stat", "hierarchical_memory_limit ")],
                &["total_rss ", "total_shmem "],
            ),
            false => (
                &[("memory.max", ""), ("memory.high", "")],
                &["anon ", "shmem ", "kernel_stack ", "pagetables ", "sock ", "slab_unreclaimable "],
            ),
        };
        let room = |folder: PathBuf| {
            let limit = limits.iter().filter_map(|(file, name)| field(folder.join(file), name)).min();
            // Version 1 writes "no limit" as a number near the largest.
            let limit = limit.filter(|bytes| *bytes < 1 << 62)?;
            Some(limit.saturating_sub(uses.iter().filter_map(|name| field(folder.join("memory.stat"), name)).sum()))
        };
        self.folders().filter_map(room).min()
    }

    fn kills(&self) -> Option<u64> {
        let file = if self.is_version_1 { "memory.oom_control" } else { "memory.events" };
        self.folders().find_map(|folder| field(folder.join(file), "oom_kill "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room and the kills of a process in `group`, with these files under a mount of `root`.
    fn read(group: &str, root: &str, system: &str, files: &[(&str, &str)]) -> (Option<u64>, Option<u64>) {
        let mount = tempfile::tempdir().unwrap();
        fs::create_dir_all(mount.path().join("job/step")).unwrap();
        files.iter().for_each(|(file, text)| fs::write(mount.path().join(file), text).unwrap());
        let mounts =
            format!("1 0 0:1 / / rw - ext4 /dev/a rw\n9 1 0:9 {root} {} rw - {system}", mount.path().display());
        let found = Cgroup::find(&format!("3:cpu:/job\n{group}\n"), &mounts);
        assert_eq!(found.len(), 1);
        (found[0].room_bytes(), found[0].kills())
    }

    #[test]
    fn the_tightest_limit_above_a_process_holds_and_shared_memory_is_not_free() {
        let mut files = vec![
            ("job/memory.max", "1000\n"),
            ("job/memory.stat", "anon 100\nfile 800\nshmem 300\nshmem_thp 7\n"),
            ("job/memory.events", "oom 9\noom_kill 2\n"),
            ("job/step/memory.max", "max\n"),
        ];
        assert_eq!(read("0::/job/step", "/", "cgroup2 cgroup2 rw", &files), (Some(600), Some(2)));
        assert_eq!(read("0::/", "/", "cgroup2 cgroup2 rw", &files), (None, None));
        files.push(("job/step/memory.high", "450\n"));
        assert_eq!(read("0::/job/step", "/", "cgroup2 cgroup2 rw", &files).0, Some(450));
    }

    #[test]
    fn version_1_is_read_where_a_container_has_mounted_its_part() {
        let files = [
            ("job/memory.limit_in_bytes", "9223372036854771712\n"),
            ("job/memory.stat", "hierarchical_memory_limit 1000\ntotal_cache 700\ntotal_rss 100\ntotal_shmem 250\n"),
            ("job/memory.oom_control", "oom_kill_disable 0\noom_kill 5\n"),
        ];
        assert_eq!(read("4:io,memory:/box/job", "/box", "cgroup cgroup rw,io,memory", &files), (Some(650), Some(5)));
    }
}

//! How much memory this machine has free, and whether its kernel has killed for lack of it.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use hashferry_control::address_space_bytes;
use rustix::fs::StatFs;

use super::cgroup::Cgroup;
use super::proc_file::{field, text};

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
    [first.clone()].into_iter().chain(others).find(|dir| !is_found_in_memory(dir)).unwrap_or(first)
}

/// The devices of the overlays that have been tried, and whether each writes to memory.
static TRIED_OVERLAYS: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());

fn tried_overlays() -> MutexGuard<'static, BTreeMap<u64, bool>> {
    TRIED_OVERLAYS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// In a container, only a write shows what lies under an overlay. So this is for folders that are to get the job's files.
fn is_found_in_memory(dir: &Path) -> bool {
    if let Some((_, device)) = file_system_of(dir).filter(|(system, _)| is_overlay(system)) {
        tried_overlays().entry(device).or_insert_with(|| writes_to_no_disk(dir) == Some(true));
    }
    is_in_memory(dir)
}

/// The kernel counts the bytes that a thread has written, and those of them that are bound for a disk.
fn writes_to_no_disk(dir: &Path) -> Option<bool> {
    let counts = || ["wchar:", "write_bytes:"].map(|name| field("/proc/thread-self/io", name));
    let (mut file, [written, for_disk]) = (tempfile::tempfile_in(dir).ok()?, counts());
    file.write_all(&[1; 4096]).and_then(|()| file.sync_data()).ok()?;
    let [written_now, for_disk_now] = counts();
    Some(written_now? > written? && for_disk_now? == for_disk?)
}

/// With its device. The folder need not exist yet.
fn file_system_of(dir: &Path) -> Option<(StatFs, u64)> {
    let look = |at: &Path| Some((rustix::fs::statfs(at).ok()?, rustix::fs::stat(at).ok()?.st_dev));
    std::path::absolute(dir).ok()?.ancestors().find_map(look)
}

fn is_overlay(system: &StatFs) -> bool {
    system.f_type as u32 == libc::OVERLAYFS_SUPER_MAGIC as u32
}

/// The folder need not exist yet.
pub fn is_in_memory(dir: &Path) -> bool {
    let is_memory = |system: &StatFs| FILE_SYSTEMS_IN_MEMORY.contains(&(system.f_type as u32));
    file_system_of(dir).is_some_and(|(system, device)| {
        is_memory(&system)
            || tried_overlays().get(&device) == Some(&true)
            || layers_under(&system).iter().any(is_memory)
    })
}

/// An overlay gives the size of the file system that it writes to, whose path may be out of sight.
fn layers_under(overlay: &StatFs) -> Vec<StatFs> {
    if !is_overlay(overlay) {
        return Vec::new();
    }
    let mounts = text("/proc/self/mounts");
    // Only these are asked, since a network disk may hang.
    let in_memory = mounts.lines().filter_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, path, "tmpfs", ..] => rustix::fs::statfs(path).ok(),
        _ => None,
    });
    in_memory.filter(|layer| (layer.f_blocks, layer.f_files) == (overlay.f_blocks, overlay.f_files)).collect()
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

//! What it takes for a file's times to show each write.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::statfs;

use crate::DiskWatch;

/// Any disk that works takes this much well within a timeout.
const FLUSHED_BYTES: u64 = 16 << 20;

/// Whether the path may lie in a container's overlay.
fn is_layered(path: &Path) -> bool {
    let kinds = [libc::OVERLAYFS_SUPER_MAGIC, libc::FUSE_SUPER_MAGIC];
    statfs(path).is_ok_and(|disk| kinds.iter().any(|kind| *kind as u32 == disk.f_type as u32))
}

/// Whether it surely does. Only the table of mounts tells `fuse-overlayfs` from other users of FUSE.
pub fn is_in_overlay(path: &Path) -> bool {
    let (Ok(real), Ok(mounts)) = (path.canonicalize(), std::fs::read("/proc/self/mounts")) else { return false };
    let mounts = String::from_utf8_lossy(&mounts);
    let places_and_kinds = mounts.lines().filter_map(|line| line.split(' ').nth(1).zip(line.split(' ').nth(2)));
    let nearest = places_and_kinds.filter(|(place, _)| real.starts_with(place)).max_by_key(|(place, _)| place.len());
    nearest.is_some_and(|(_, kind)| kind.contains("overlay"))
}

/// A write through a map sets a file's times only if its page was clean. This cleans them all, where a disk can.
pub fn clean_pages(path: &Path, bytes: u64) {
    let Ok(file) = File::open(path) else { return };
    if is_layered(path) {
        // An overlay does not pass on the cheaper call.
        return drop(file.sync_data());
    }
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for start in (0..bytes).step_by(FLUSHED_BYTES as usize) {
        // SAFETY: the call takes no pointer, and the file is open.
        unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, FLUSHED_BYTES as _, flags) };
        DiskWatch::note_life();
    }
}

//! Follows a path as another process would, which may have other mounts and another root.

use std::ffi::OsString;
use std::fs::read_link;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::fs::{Mode, OFlags};

/// The kernel follows no more in one path.
pub const MOST_LINKS: usize = 40;

/// Whether paths may lead that process or thread to other files than this one.
pub fn is_contained(pid: u32) -> bool {
    static OWN: LazyLock<Option<PathBuf>> = LazyLock::new(|| read_link("/proc/self/ns/mnt").ok());
    read_link(format!("/proc/{pid}/ns/mnt")).ok() != *OWN
        || read_link(format!("/proc/{pid}/root")).is_ok_and(|root| root != Path::new("/"))
}

pub fn root_of(pid: u32) -> PathBuf {
    format!("/proc/{pid}/root").into()
}

/// A path that leads this process to what `path` leads that one to, from the folder that `start` leads to.
///
/// The kernel would start an absolute link from this process's root, so the links are followed here.
pub fn follow(pid: u32, start: &Path, path: &Path) -> PathBuf {
    let (mut reach, mut links) = (start.to_owned(), 0);
    let mut steps = Vec::from_iter(path.iter().rev().map(OsString::from));
    let follows_links = !steps.is_empty() && is_contained(pid);
    while let Some(step) = steps.pop() {
        if step == "/" {
            reach = root_of(pid);
            continue;
        }
        reach.push(step);
        if follows_links
            && links < MOST_LINKS
            && let Ok(text) = read_link(&reach)
        {
            reach.pop();
            steps.extend(text.iter().rev().map(OsString::from));
            links += 1;
        }
    }
    reach
}

/// With no link on the way, as the process within would spell it. `canonicalize` does not do that.
pub fn real_path(reach: &Path) -> io::Result<PathBuf> {
    read_link(own_link(&rustix::fs::open(reach, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?))
}

pub fn own_link(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

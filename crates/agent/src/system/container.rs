//! Follows a path as another process would, which may have other mounts and another root.

use std::ffi::OsString;
use std::fs::read_link;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::fs::{Access, Mode, OFlags, access};
use rustix::io::Errno;

use super::proc_file::text;

/// The kernel follows no more in one path.
pub const MOST_LINKS: usize = 40;

/// Whether paths may lead that process or thread to other files than this one.
pub fn is_contained(pid: u32) -> bool {
    static OWN: LazyLock<Option<PathBuf>> = LazyLock::new(|| read_link("/proc/self/ns/mnt").ok());
    read_link(format!("/proc/{pid}/ns/mnt")).ok() != *OWN
        || read_link(format!("/proc/{pid}/root")).is_ok_and(|root| root != Path::new("/"))
}

/// Whether its root is a mount that lets no process outside its container in, as Apptainer's overlays are.
pub fn is_closed(pid: u32) -> bool {
    access(root_of(pid).join("."), Access::EXISTS) == Err(Errno::ACCESS)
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
    if follows_links
        && (path.is_absolute() || start == root_of(pid))
        && is_closed(pid)
        && let Some(outside) = by_mounts(pid, &Path::new("/").join(path))
    {
        return outside;
    }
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

/// Where this process has what is mounted at that one's path.
fn by_mounts(pid: u32, path: &Path) -> Option<PathBuf> {
    // Each has its disk, the folder of that disk which it shows, and its place. A later one hides an earlier.
    let mounts = |process: String| {
        let mount = |line: &str| {
            let mut fields = line.split(' ').skip(2).map(|field| PathBuf::from(field.replace("\\040", " ")));
            Some([fields.next()?, fields.next()?, fields.next()?])
        };
        Vec::from_iter(text(format!("/proc/{process}/mountinfo")).lines().filter_map(mount))
    };
    let above = mounts(pid.to_string()).into_iter().filter(|[.., place]| path.starts_with(place));
    let [disk, folder, place] = above.max_by_key(|[.., place]| place.iter().count())?;
    let on_disk = folder.join(path.strip_prefix(place).ok()?);
    let mut own = mounts("self".into()).into_iter().filter(|[other, ..]| *other == disk);
    own.find_map(|[_, folder, place]| Some(place.join(on_disk.strip_prefix(folder).ok()?).components().collect()))
}

/// With no link on the way, as the process within would spell it. `canonicalize` does not do that.
pub fn real_path(reach: &Path) -> io::Result<PathBuf> {
    read_link(own_link(&rustix::fs::open(reach, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?))
}

pub fn own_link(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

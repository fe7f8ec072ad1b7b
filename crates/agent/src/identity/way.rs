//! The folders and links on the way to a file. Moving one changes what a path leads to, and no file's own stamp.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hashferry_control::Stamp;

/// The kernel follows no more in one path.
const MOST_LINKS: usize = 40;

/// A rename stamps a folder and its parent within this time of each other.
const RENAME_TIME: Duration = Duration::from_millis(20);

/// Links are followed. The file itself is included, since it may be one.
pub fn way_to(path: &Path) -> BTreeSet<PathBuf> {
    let (mut way, mut paths) = (BTreeSet::new(), vec![path.to_owned()]);
    for _ in 0..=MOST_LINKS {
        let Some(path) = paths.pop() else { break };
        for step in path.ancestors().filter(|step| step.file_name().is_some() && way.insert(step.to_path_buf())) {
            paths.extend(step.read_link().map(|target| step.with_file_name(target)));
        }
    }
    way
}

/// The stamp of a link or a folder itself.
pub fn own_stamp(step: &Path) -> Option<Stamp> {
    step.symlink_metadata().ok().filter(|own| !own.is_file()).map(Stamp::from)
}

/// The stamps of the links alone.
pub fn links_to(path: &Path) -> impl Iterator<Item = Stamp> {
    way_to(path).into_iter().filter(|step| step.is_symlink()).filter_map(|step| own_stamp(&step))
}

/// Whether it has been away since it had the stamp `old`. Any change of a link shows that. A new file in a folder sets
/// both of that folder's times, but a rename sets only its `ctime`, and that of its parent.
pub fn has_moved(step: &Path, old: Stamp) -> bool {
    let Ok(own) = step.symlink_metadata() else { return false };
    let now = Stamp::from(own.clone());
    if now == old || own.is_symlink() {
        return now != old;
    }
    // A container's overlay makes a folder anew, with its old `mtime`, when anything below it is first written.
    let is_made_anew = own.created().is_ok_and(|birth| birth > SystemTime::UNIX_EPOCH + old.changed);
    let has_one_time = (own.ctime(), own.ctime_nsec()) == (own.mtime(), own.mtime_nsec());
    let has_parent_changed = || own_stamp(&step.join("..")).is_some_and(|up| up.changed + RENAME_TIME >= now.changed);
    // The first look may have come between the kernel's setting of the two times.
    !is_made_anew && !has_one_time && has_parent_changed() && own_stamp(step) == Some(now)
}

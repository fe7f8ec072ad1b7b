//! The folders and links on the way to a file. Moving one changes what a path leads to, and no file's own stamp.
//!
//! Only a job with no tracer needs this. A tracer sees which file each open finds.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hashferry_control::Stamp;

use super::hashing::{patiently, shows_absence};
use crate::system::{self, container::MOST_LINKS};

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

/// A link or a folder itself.
fn look(step: &Path) -> io::Result<Option<Metadata>> {
    match patiently(|| step.symlink_metadata()) {
        Err(error) if shows_absence(&error) => Ok(None),
        own => Ok(Some(own?).filter(|own| !own.is_file())),
    }
}

pub fn own_stamp(step: &Path) -> io::Result<Option<Stamp>> {
    Ok(look(step)?.map(Stamp::from))
}

/// Whether its times show that it has been away since it had the stamp `old`.
pub fn has_moved(step: &Path, old: Stamp) -> io::Result<bool> {
    look(step)?.filter(|own| old != own.clone().into()).map_or(Ok(false), |own| shows_move(step, own, old.changed))
}

/// Whether a change since that Unix time was a move. That of a link always is. A new file in a folder sets both of that
/// folder's times, but a rename sets only its `ctime`, and that of its parent.
fn shows_move(step: &Path, own: Metadata, since: Duration) -> io::Result<bool> {
    if own.is_symlink() {
        return Ok(true);
    }
    // A container's overlay makes a folder anew, with its old `mtime`, when anything below it is first written.
    let is_made_anew =
        || own.created().map_or_else(|_| system::is_in_overlay(step), |birth| birth > SystemTime::UNIX_EPOCH + since);
    if (own.ctime(), own.ctime_nsec()) == (own.mtime(), own.mtime_nsec()) || is_made_anew() {
        return Ok(false);
    }
    let now = Stamp::from(own);
    let has_parent_changed = own_stamp(&step.join(".."))?.is_some_and(|up| up.changed + RENAME_TIME >= now.changed);
    // The first look may have come between the kernel's setting of the two times.
    Ok(has_parent_changed && own_stamp(step)? == Some(now))
}

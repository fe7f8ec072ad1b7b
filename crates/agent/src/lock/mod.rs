//! Keeps a second launch out of a folder, and a launch that has lost its folder from changing it.
//!
//! `flock` may be missing, or stop at the edge of the host without saying so, and a local disk may be exported to
//! other hosts. So an agent also holds a `lease`. It writes through a `fence`, which rests on that.

mod claim;
mod fence;
mod file;
mod lease;
mod owner;

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;

pub use claim::{are_all_frozen, has_mark};
use fence::FencedDisk;
pub use file::{LOCK, LockedFile, is_in_use};
use hashferry_store::{Disk, Folder, RealDisk, at};
use lease::Lease;
pub use owner::{check as check_owner, trust_group};

use crate::bounds::LEASE;
use crate::mailbox;

/// Held until it is dropped.
pub struct Lock {
    lease: Option<Lease>,
    files: Vec<LockedFile>,
}

impl Lock {
    /// Whether the disk was too full for an empty file.
    pub fn is_cramped(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.is_cramped)
    }

    /// The random number in the names of its claims, by which other hosts can [find them](has_mark).
    pub fn mark(&self) -> Option<u32> {
        self.lease.as_ref().map(|lease| lease.tenure.nonce)
    }

    /// The disk, for as long as the folder is this launch's.
    pub fn disk(&self) -> Arc<dyn Disk> {
        match &self.lease {
            Some(lease) => Arc::new(FencedDisk::new(lease.tenure.clone())),
            None => Arc::new(RealDisk),
        }
    }
}

impl Drop for Lock {
    /// The disk may hang. After a whole lease, the claim is void anyway.
    fn drop(&mut self) {
        let (present, presence) = channel::<()>();
        let held = (self.lease.take(), std::mem::take(&mut self.files), present);
        let _ = mailbox::spawn("unlock", move || drop(held));
        let _ = presence.recv_timeout(LEASE);
    }
}

/// Makes a private folder if there is none, and locks it.
///
/// # Errors
/// `InvalidInput` if another launch holds it.
pub fn whole(dir: &Path) -> io::Result<Lock> {
    RealDisk::make_folder(dir).map_err(at(dir))?;
    // A launch on several hosts holds only its machines' parts, and perhaps not the first.
    let parts: Vec<_> =
        Folder::machines_in(&RealDisk, dir)?.into_iter().map(|part| Folder::path_of(dir, part)).collect();
    parts.iter().try_for_each(|part| owner::check(part).and_then(|()| LockedFile::take(part).map(drop)))?;
    let files = vec![LockedFile::take(dir)?];
    // On a local disk, other hosts see the claims of the agents, and the job's folder is spared one.
    let lease = match is_local_and_flocked(dir) {
        true => claim::clear(&[&[dir.to_owned()], &parts[..]].concat(), &[], true).map(|_| None)?,
        false => Some(Lease::take(dir, &[], &parts, false)?),
    };
    Ok(Lock { lease, files })
}

/// The same for a machine's part of a job's folder, and for the parts that it inherits from a launch on more machines.
/// The caller must sync the job's before it relies on that part.
pub fn parts(dir: &Path, machine: u16, machines: u16) -> io::Result<Lock> {
    RealDisk::make_folder(dir).map_err(at(dir))?;
    let others = Folder::machines_in(&RealDisk, dir)?.into_iter();
    let inherited = others.filter(|other| Folder::inherits(machine, machines, *other));
    let inherited: Vec<_> = inherited.map(|other| Folder::path_of(dir, other)).collect();
    let lock = |folder: &PathBuf| owner::check(folder).and_then(|()| LockedFile::take(folder));
    let mut files = inherited.iter().map(lock).collect::<io::Result<Vec<_>>>()?;
    let own = Folder::path_of(dir, machine);
    DirBuilder::new().mode(0o700).recursive(true).create(&own).map_err(at(&own))?;
    files.push(lock(&own)?);
    let is_local = is_local_and_flocked(&own);
    if is_local {
        // A purger may take the file `lock`.
        files.push(LockedFile::take_folder(&own)?);
    }
    Ok(Lock { lease: Some(Lease::take(&own, &inherited, &[], is_local)?), files })
}

/// Whether a launch holds any of these folders. If it is on another host, this waits for its next sign of life.
pub fn is_any_held(folders: &[PathBuf]) -> bool {
    let is_local = folders.iter().all(|folder| is_local_disk(folder));
    folders.iter().any(|folder| is_flocked(&folder.join(LOCK)) || is_flocked(folder))
        || claim::is_any_alive(folders, is_local)
}

fn is_local_and_flocked(folder: &Path) -> bool {
    is_local_disk(folder) && is_flocked(&folder.join(LOCK))
}

fn is_flocked(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Whether the file system is one that only this kernel can have mounted.
pub fn is_local_disk(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(hashferry_store::is_local)
}

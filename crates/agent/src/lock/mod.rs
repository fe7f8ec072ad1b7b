//! Keeps a second launch out of a folder.
//!
//! On a local disk, `flock` is enough. Elsewhere it may be missing, or stop at the edge of the host without saying so,
//! and a lease is taken as well.

mod file;
mod lease;

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use file::{LOCK, LockedFile};
use lease::Lease;

use crate::store::{Folder, RealDisk, at};

/// Held until it is dropped.
pub struct Lock {
    _lease: Option<Lease>,
    _files: Vec<LockedFile>,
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
    parts.iter().try_for_each(|part| LockedFile::take(part).map(drop))?;
    take(dir, &[], &parts)
}

/// The same for a machine's part of a job's folder, and for the parts that it inherits from a launch on more machines.
/// The caller must sync the job's before it relies on that part.
pub fn parts(dir: &Path, machine: u16, machines: u16) -> io::Result<Lock> {
    RealDisk::make_folder(dir).map_err(at(dir))?;
    let others = Folder::machines_in(&RealDisk, dir)?.into_iter();
    let inherited = others.filter(|other| Folder::inherits(machine, machines, *other));
    take(&Folder::path_of(dir, machine), &inherited.map(|other| Folder::path_of(dir, other)).collect::<Vec<_>>(), &[])
}

/// Locks a folder, made if need be, and those that it inherits. Nobody may hold a lease on the `unheld` ones either.
fn take(own: &Path, inherited: &[PathBuf], unheld: &[PathBuf]) -> io::Result<Lock> {
    let mut files = inherited.iter().map(|folder| LockedFile::take(folder)).collect::<io::Result<Vec<_>>>()?;
    DirBuilder::new().mode(0o700).recursive(true).create(own).map_err(at(own))?;
    files.push(LockedFile::take(own)?);
    let is_enough = is_local_disk(own) && is_flocked(own);
    let lease = (!is_enough).then(|| Lease::take(own, inherited, unheld)).transpose()?;
    Ok(Lock { _lease: lease, _files: files })
}

/// Whether a launch holds any of these folders. If it is on another host, this waits for its next sign of life.
pub fn is_any_held(folders: &[PathBuf]) -> bool {
    folders.iter().any(|folder| is_flocked(folder)) || lease::is_any_held(folders)
}

fn is_flocked(folder: &Path) -> bool {
    File::open(folder.join(LOCK)).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Whether the file system is one that only this kernel can have mounted.
fn is_local_disk(folder: &Path) -> bool {
    use libc::{
        BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC,
    };
    const ZFS_SUPER_MAGIC: libc::c_long = 0x2FC1_2FC1;
    let local = [
        EXT4_SUPER_MAGIC,
        XFS_SUPER_MAGIC,
        BTRFS_SUPER_MAGIC,
        F2FS_SUPER_MAGIC,
        ZFS_SUPER_MAGIC,
        TMPFS_MAGIC,
        OVERLAYFS_SUPER_MAGIC,
    ];
    rustix::fs::statfs(folder).is_ok_and(|disk| local.contains(&disk.f_type))
}

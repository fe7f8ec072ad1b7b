//! Files that a solver has written to a host's own disk, which no other host has.

use libc::{
    BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC,
};
use rustix::fs::StatFs;
use serde::{Deserialize, Serialize};

const ZFS_SUPER_MAGIC: libc::c_long = 0x2FC1_2FC1;

/// Commits hold it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrittenFile {
    /// The [`Welcome::disk`](crate::Welcome::disk) of the machine that wrote it.
    pub disk: u64,
    /// The bytes of its absolute path.
    pub path: Vec<u8>,
}

impl WrittenFile {
    /// How many a list keeps for one disk. They stand for all that are there.
    const MOST_OF_A_DISK: usize = 8;

    /// Adds it to a list, in place of any with its path. The list keeps the first and the last few of each disk.
    pub fn add_to(self, files: &mut Vec<Self>) {
        files.retain(|file| file.path != self.path);
        let of_disk = Vec::from_iter((0..files.len()).filter(|place| files[*place].disk == self.disk));
        if of_disk.len() >= Self::MOST_OF_A_DISK {
            files.remove(of_disk[Self::MOST_OF_A_DISK / 2]);
        }
        files.push(self);
    }
}

/// Whether only this kernel can have mounted a file system. Such a one keeps a late error for the writer's next sync.
pub fn is_local(disk: StatFs) -> bool {
    [
        EXT4_SUPER_MAGIC,
        XFS_SUPER_MAGIC,
        BTRFS_SUPER_MAGIC,
        F2FS_SUPER_MAGIC,
        ZFS_SUPER_MAGIC,
        TMPFS_MAGIC,
        OVERLAYFS_SUPER_MAGIC,
    ]
    .contains(&disk.f_type)
}

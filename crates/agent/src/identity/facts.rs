//! What a look at a rank's file finds.
//!
//! The standard library's look also asks for the time of birth. A file server with libfuse 3.17.4 never answers that.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use hashferry_control::Stamp;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};
use rustix::io::Errno;

use crate::system::container::own_link;

#[derive(Clone, Copy)]
pub struct Facts {
    pub stamp: Stamp,
    pub links: u64,
    pub mode: u32,
}

impl Facts {
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::ask(CWD, path, AtFlags::empty(), || path.metadata())
    }

    /// Of a link itself.
    pub fn of_name(path: &Path) -> io::Result<Self> {
        Self::ask(CWD, path, AtFlags::SYMLINK_NOFOLLOW, || path.symlink_metadata())
    }

    pub fn of(file: &File) -> io::Result<Self> {
        Self::ask(file.as_fd(), "".as_ref(), AtFlags::EMPTY_PATH, || own_link(file).metadata())
    }

    /// `otherwise` serves where a container bars the call.
    fn ask(
        from: BorrowedFd<'_>,
        path: &Path,
        flags: AtFlags,
        otherwise: impl FnOnce() -> io::Result<std::fs::Metadata>,
    ) -> io::Result<Self> {
        let file = match statx(from, path, flags, StatxFlags::BASIC_STATS) {
            Err(Errno::NOSYS) => {
                return otherwise().map(|file| Self { links: file.nlink(), mode: file.mode(), stamp: file.into() });
            }
            file => file?,
        };
        let [modified, changed] = [file.stx_mtime, file.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec.into()));
        let inode = (makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino);
        let stamp = Stamp::new(inode, file.stx_size, modified, changed);
        Ok(Self { stamp, links: file.stx_nlink.into(), mode: file.stx_mode.into() })
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    pub fn is_file(&self) -> bool {
        self.kind().is_file()
    }
}

pub fn is_file(path: &Path) -> bool {
    Facts::at(path).is_ok_and(|file| file.is_file())
}

pub fn is_folder(path: &Path) -> bool {
    Facts::at(path).is_ok_and(|file| file.kind().is_dir())
}

/// All of a file's bytes, with no look at its size.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut io::Read::take(File::open(path)?, u64::MAX), &mut bytes).map(|_| bytes)
}

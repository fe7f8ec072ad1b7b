//! The handle by which a file system knows a file. Unlike an inode's number, it is not given to a later file.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;

#[repr(C)]
struct Handle {
    byte_count: u32,
    kind: i32,
    bytes: [u8; libc::MAX_HANDLE_SZ as usize],
}

/// `None` if the file system has none that outlast a mount.
pub fn file_handle(file: &File) -> Option<Vec<u8>> {
    // FUSE may number its files anew at each mount.
    rustix::fs::fstatfs(file).ok().filter(|disk| disk.f_type != libc::FUSE_SUPER_MAGIC)?;
    let (mut handle, mut mount) = (Handle { byte_count: libc::MAX_HANDLE_SZ as u32, kind: 0, bytes: [0; _] }, 0);
    // SAFETY: `handle` is laid out as the kernel's, and has room for as many bytes as it says.
    let status = unsafe {
        libc::name_to_handle_at(
            file.as_raw_fd(),
            c"".as_ptr(),
            (&raw mut handle).cast(),
            &mut mount,
            libc::AT_EMPTY_PATH,
        )
    };
    handle.bytes.get(..handle.byte_count as usize).filter(|_| status == 0).map(<[u8]>::to_vec)
}

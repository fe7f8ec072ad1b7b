//! When bytes reached this host, by the kernel's stamp. That does not depend on when their reader gets a core.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, UNIX_EPOCH};

/// The clock of the stamps.
pub fn wall_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// If the kernel cannot, reads have no stamps.
pub fn stamp_arrivals(socket: &impl AsRawFd) {
    let (on, bytes): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the pointer and the length describe `on`.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, (&raw const on).cast(), bytes)
    };
}

/// Returns how many bytes were read, and when the last of them arrived.
pub fn read_stamped(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Option<Duration>)> {
    #[repr(C)]
    struct Stamp(libc::cmsghdr, libc::timespec);
    // SAFETY: both hold only integers and pointers.
    let (mut message, mut stamp): (libc::msghdr, Stamp) = unsafe { std::mem::zeroed() };
    let mut part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut part, 1);
    (message.msg_control, message.msg_controllen) = ((&raw mut stamp).cast(), size_of::<Stamp>() as _);
    // SAFETY: the pointers and lengths describe `buffer` and `stamp`, and any bits are valid there.
    let count = unsafe { libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0) };
    let (count, Stamp(header, time)) = (usize::try_from(count).map_err(|_| io::Error::last_os_error())?, stamp);
    let is_stamped = (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS);
    Ok((count, is_stamped.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))))
}

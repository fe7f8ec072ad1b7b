//! What the kernel has counted on a connection.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;

// Places in `tcp_info`, in words. The `libc` crate's ends before the second.
const TOTAL_RETRANS: usize = 25;
const DATA_SEGS_OUT: usize = 39;

/// The packets with data that have been sent, and those of them that were sent again. Zeros if that is not known.
pub fn sent_and_resent(socket: &impl AsRawFd) -> [u32; 2] {
    let mut words = [0_u32; DATA_SEGS_OUT + 1];
    let mut bytes = size_of_val(&words) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `words`, and any bits are valid there.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &raw mut bytes,
        )
    };
    [words[DATA_SEGS_OUT], words[TOTAL_RETRANS]]
}

//! What the kernel has counted on a connection, and how long it waits before it resends.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

/// From Linux 6.15. The `libc` crate does not have it yet.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// The least that the kernel takes.
const LONGEST_BACK_OFF: Duration = Duration::from_secs(1);

/// What 15 resends take by default. It also bounds how long a closed socket goes on resending.
const USUAL_TCP_PATIENCE: Duration = Duration::from_secs(925);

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

/// Has the kernel resend at least once a second, where it would wait twice as long each time. Returns whether it can.
pub fn limit_back_off(socket: &impl AsRawFd) -> bool {
    let set = |name, time: Duration| {
        let millis = time.as_millis() as libc::c_int;
        // SAFETY: the pointer and the length describe `millis`, which the kernel only reads.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, name, (&raw const millis).cast(), 4) == 0 }
    };
    // The kernel gives up after 15 resends, which would now take as many seconds.
    set(TCP_RTO_MAX_MS, LONGEST_BACK_OFF) && set(libc::TCP_USER_TIMEOUT, USUAL_TCP_PATIENCE)
}

/// Whether [`limit_back_off`] works here.
pub fn can_limit_back_off() -> bool {
    static CAN: LazyLock<bool> = LazyLock::new(|| {
        let sockets = [Domain::IPV4, Domain::IPV6].map(|domain| Socket::new(domain, Type::STREAM, None));
        sockets.iter().flatten().any(limit_back_off)
    });
    *CAN
}

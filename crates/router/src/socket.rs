//! The sockets between routers, and the options of theirs that `socket2` lacks.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::Socket;

use crate::limits::{IDLE_SOCKET_BYTES, LOSSY_RESEND_AFTER, PACKETS_PER_LOSS, RESEND_AFTER};

/// From Linux 6.15. The `libc` crate does not have it yet.
const TCP_RTO_MIN_US: c_int = 45;

/// Two connected sockets, for routers of one process.
pub(crate) fn pair() -> io::Result<(Socket, Socket)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    loop {
        // Any user may call a port.
        let (far, caller) = listener.accept()?;
        if caller == near.local_addr()? {
            return Ok((near.into(), far.into()));
        }
    }
}

/// Buffer sizes are left to the kernel, which grows them past what a process may ask for.
pub(crate) fn prepare(socket: &Socket) -> io::Result<()> {
    let _ = socket.set_tcp_nodelay(true);
    resend_after(socket, resend_time([]));
    socket.set_nonblocking(true)
}

/// A message is often one packet, whose loss only a timer can show.
pub(crate) fn resend_after(socket: &Socket, time: Duration) {
    let micros = time.as_micros() as c_int;
    // SAFETY: the pointer and the length describe `micros`, which the kernel only reads.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, (&raw const micros).cast(), 4) };
}

/// The packets with data that a socket has sent.
#[derive(Clone, Copy)]
pub(crate) struct Packets {
    sent: u64,
    /// Sent again, and not reported as duplicates.
    lost: u64,
}

pub(crate) fn packets(socket: &Socket) -> Packets {
    // These words of `tcp_info` are `total_retrans`, `data_segs_out` and `dsack_dups`.
    let info = get::<55>(socket, libc::IPPROTO_TCP, libc::TCP_INFO);
    let [resent, sent, duplicates] = [25, 39, 54].map(|word| u64::from(info[word]));
    Packets { sent, lost: resent.saturating_sub(duplicates) }
}

/// The wait that suits a machine with these links. A round waits for a loss at any of the machines that they lead to.
pub(crate) fn resend_time(links: impl IntoIterator<Item = Packets>) -> Duration {
    let add = |[count, sent, lost]: [u64; 3], link: Packets| [count + 1, sent + link.sent, lost + link.lost];
    let [count, sent, lost] = links.into_iter().fold([0; 3], add);
    if lost * count * PACKETS_PER_LOSS > sent { LOSSY_RESEND_AFTER } else { RESEND_AFTER }
}

/// BBR spaces packets out at the rate that it has seen so far. A link that is idle between short bursts shows it far less
/// than the network can do, so each burst is held back. Any other choice of the system's stays.
pub(crate) fn avoid_pacing(socket: &Socket) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // Every user may choose Reno.
        let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
}

/// Whether the kernel has sent the same data again, and still has no acknowledgement.
pub(crate) fn is_resending(socket: &Socket) -> bool {
    // `tcp_info` starts with the bytes `state`, `ca_state` and `retransmits`.
    get::<1>(socket, libc::IPPROTO_TCP, libc::TCP_INFO)[0].to_ne_bytes()[2] > 0
}

/// What the kernel holds for a socket now.
pub(crate) fn kernel_bytes(socket: &Socket) -> u64 {
    let [received, _, in_flight, _, set_aside, queued] = get(socket, libc::SOL_SOCKET, libc::SO_MEMINFO).map(u64::from);
    IDLE_SOCKET_BYTES + received + set_aside + queued.max(in_flight)
}

/// The first words of an option, or zeros if the socket has none such.
fn get<const WORDS: usize>(socket: &Socket, level: c_int, name: c_int) -> [u32; WORDS] {
    let (mut words, mut bytes) = ([0; WORDS], 4 * WORDS as libc::socklen_t);
    // SAFETY: the pointer and the length describe `words`, and any bits are valid there.
    unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, words.as_mut_ptr().cast(), &raw mut bytes) };
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resends_are_hurried_only_where_losses_cost_more_than_acknowledgements() {
        let with_losses = |lost| {
            resend_time([Packets { sent: 10_000, lost: 0 }; 30].into_iter().chain([Packets { sent: 10_000, lost }]))
        };
        assert_eq!([0, 10, 11].map(with_losses), [RESEND_AFTER, RESEND_AFTER, LOSSY_RESEND_AFTER]);
    }

    #[test]
    fn the_kernel_counts_the_packets() {
        let (near, _far) = pair().unwrap();
        prepare(&near).unwrap();
        near.send(b"one").unwrap();
        assert!(matches!(packets(&near), Packets { sent: 1, lost: 0 }));
    }
}

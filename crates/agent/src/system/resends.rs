//! Finds the TCP connections on which the kernel keeps sending the same data, for want of an acknowledgement.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

/// Both ends of each such connection of this network namespace. The kernel lists every socket for it, which is slow.
pub fn resending_ends() -> BTreeSet<SocketAddr> {
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().filter_map(|path| File::open(path).ok());
    let rows = tables.flat_map(|table| BufReader::new(table).lines().map_while(Result::ok));
    rows.filter_map(|row| ends_if_resending(&row)).flatten().collect()
}

/// A partner that merely does not read is probed on another timer.
fn ends_if_resending(row: &str) -> Option<[SocketAddr; 2]> {
    const ESTABLISHED: &str = "01";
    const RESEND_TIMER: &str = "01:";
    let [_, near, far, state, _, timer, resends, ..] = row.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let is_resending = state == ESTABLISHED && timer.starts_with(RESEND_TIMER) && resends != "00000000";
    is_resending.then(|| Some([address(near)?, address(far)?]))?
}

/// The kernel prints an address as 32-bit words in the machine's byte order.
fn address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let word = |start: usize| Some(u32::from_str_radix(words.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip = <[u8; 16]>::try_from(&bytes[..]).map_or(IpAddr::from(word(0)?), IpAddr::from);
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_data_that_has_been_sent_again_counts() {
        let [near, far] = [1, 2].map(|last| u32::from_ne_bytes([127, 0, 0, last]));
        let row = |rest: &str| ends_if_resending(&format!("  7: {near:08X}:9C40 {far:08X}:1F90 {rest} 0 0 51"));
        let ends = ["127.0.0.1:40000", "127.0.0.2:8080"].map(|end| end.parse().unwrap());
        assert_eq!(row("01 00000020:00000000 01:00000051 00000003"), Some(ends));
        assert_eq!(row("01 00000020:00000000 01:00000014 00000000"), None);
        assert_eq!(row("01 00020000:00000000 04:00000051 00000002"), None);
        assert_eq!(row("02 00000001:00000000 01:00000051 00000003"), None);
    }
}

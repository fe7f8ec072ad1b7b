//! Which of its addresses a host listens on, and calls from.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

/// Whether other hosts can call this address. A link-local one of IPv6 is nothing without its interface.
pub fn is_routable(ip: IpAddr) -> bool {
    !ip.is_loopback() && !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}

/// Whether this host has an address. Nothing is sent.
///
/// Under `ip_nonlocal_bind` any address can be bound. But IPv4 has no route from one that is not the host's, and IPv6
/// reaches one that is from itself.
pub fn is_own(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_ok_and(|socket| match ip {
        IpAddr::V4(_) => socket.connect((ip, 1)).is_ok(),
        IpAddr::V6(_) => address_facing(ip).is_ok_and(|source| source == ip),
    })
}

/// This host's address on the route to another. No packet is sent.
pub fn address_facing(remote: IpAddr) -> io::Result<IpAddr> {
    let any: IpAddr = if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect((remote, 1)).map_err(|error| io::Error::other(format!("cannot reach {remote}: {error}")))?;
    Ok(socket.local_addr()?.ip())
}

/// Of the addresses on which this host listens, the one that is likeliest to be reached from `remote`: the one on the
/// route there, or else the first of its family.
pub fn source_for(own: &[IpAddr], remote: IpAddr) -> Option<IpAddr> {
    let facing = (own.len() > 1).then(|| address_facing(remote).ok()).flatten();
    facing.filter(|ip| own.contains(ip)).or_else(|| own.iter().copied().find(|ip| ip.is_ipv4() == remote.is_ipv4()))
}

/// The addresses on which this host should listen, given those of its name and the best of each other host. There is
/// at least one, and the first is the best for a caller that gets no choice.
pub fn own_ips(name: &str, ips: &[IpAddr], others: impl Iterator<Item = IpAddr>) -> io::Result<Vec<IpAddr>> {
    let other = others.min_by_key(|other| !is_routable(*other));
    let mut own: Vec<_> = ips.iter().copied().filter(|ip| is_routable(*ip) && is_own(*ip)).collect();
    if !own.is_empty() {
        let best = other.and_then(|other| source_for(&own, other));
        own.sort_by_key(|ip| Some(*ip) != best);
        return Ok(own);
    }
    if ips.iter().all(|ip| is_routable(*ip)) {
        let ips = ips.iter().map(IpAddr::to_string).collect::<Vec<_>>().join(" or ");
        let message = format!(
            "cannot listen as {name}: this host does not have the address {ips}. \
             If a gateway passes the port on, as to a container, give --listen 0.0.0.0"
        );
        return Err(io::Error::new(io::ErrorKind::AddrNotAvailable, message));
    }
    // Debian gives a host's own name a loopback address, and systemd may give it a link-local one.
    match other {
        Some(other) if is_routable(other) => Ok(vec![address_facing(other)?]),
        None if name.parse::<IpAddr>().is_err() => {
            Err(io::Error::other(format!("{name} has no address for other hosts, and none of their names resolves")))
        }
        _ => Ok(vec![ips.iter().copied().find(IpAddr::is_loopback).unwrap_or(ips[0])]),
    }
}

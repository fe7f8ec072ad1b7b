//! Finds the first addresses of a cluster's hosts, and opens this one's port.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use super::listen::listen;
use crate::agent::Listeners;
use crate::bounds::LOOKUP_INTERVAL;
use crate::net::{is_routable, resolve};
use crate::site::Site;
use crate::{Event, Hosts};

/// Makes the site one of these hosts, and opens its port.
///
/// Names may appear late, as when hosts start together, so they get a timeout. After that, one that does not resolve
/// is a slip of the keyboard. But a job that resumes does not wait for the others' names: their hosts may be gone.
pub fn join(site: &mut Site, hosts: Hosts, is_resuming: bool, events: &mut impl FnMut(Event)) -> io::Result<Listeners> {
    let Hosts { names, machine, port, secret } = hosts;
    let own = usize::from(machine);
    if names.len() > u16::MAX.into() || own >= names.len() {
        return Err(io::Error::other(format!("machine {machine} is not one of {} hosts", names.len())));
    }
    let (began, timeout) = (Instant::now(), site.launch.timeout);
    let mut found: Vec<_> = names.iter().map(|name| resolve(name)).collect();
    let mut has_waited = false;
    let own_ip = loop {
        let missing = found.iter().find_map(|ips| ips.as_ref().err()).filter(|_| !is_resuming).map(copy_of);
        let others = (0..names.len()).filter(|other| *other != own).filter_map(|other| found[other].as_ref().ok());
        let own_ip =
            found[own].as_ref().map_err(copy_of).and_then(|ips| own_ip(&names[own], ips, others.map(|ips| ips[0])));
        let error = match missing.map_or(own_ip, Err) {
            Ok(ip) => break ip,
            Err(error) => error,
        };
        let can_change = names[own].parse::<IpAddr>().is_err() || error.kind() != io::ErrorKind::AddrNotAvailable;
        if !can_change || began.elapsed() >= timeout {
            return Err(error);
        }
        if !std::mem::replace(&mut has_waited, true) {
            events(Event::Notice(format!("{error}; trying again for {timeout:?}")));
        }
        std::thread::sleep(LOOKUP_INTERVAL.min(timeout / 8));
        for (other, ips) in found.iter_mut().enumerate().filter(|(other, ips)| *other == own || ips.is_err()) {
            *ips = resolve(&names[other]);
        }
    };
    let mut repeats = HashMap::<IpAddr, u16>::new();
    let mut address = |ips: io::Result<Vec<IpAddr>>| {
        let ip = ips.map_err(|error| events(Event::Notice(error.to_string()))).ok()?[0];
        // A host that is listed again takes the next port.
        let offset = *repeats.entry(ip).and_modify(|repeats| *repeats += 1).or_default();
        Some(SocketAddr::new(ip, port.wrapping_add(offset)))
    };
    let mut addresses: Vec<_> = found.into_iter().map(&mut address).collect();
    let own_address = addresses[own].as_mut().expect("this host's name has resolved");
    own_address.set_ip(own_ip);
    let listener = listen(*own_address)?;
    (site.machine, site.hosts, site.addresses, site.secret) = (machine, names, addresses, secret);
    Ok(Listeners { agents: Some(listener), ranks: None })
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// The address at which this host should listen, given those of its name and the best of each other host.
pub fn own_ip(name: &str, ips: &[IpAddr], others: impl Iterator<Item = IpAddr>) -> io::Result<IpAddr> {
    // Only an address of this host can be bound.
    if let Some(ip) = ips.iter().find(|ip| is_routable(**ip) && UdpSocket::bind((**ip, 0)).is_ok()) {
        return Ok(*ip);
    }
    if ips.iter().all(|ip| is_routable(*ip)) {
        let ips = ips.iter().map(IpAddr::to_string).collect::<Vec<_>>().join(" or ");
        let message = format!("cannot listen as {name}: this host does not have the address {ips}");
        return Err(io::Error::new(io::ErrorKind::AddrNotAvailable, message));
    }
    // Debian gives a host's own name a loopback address, and systemd may give it a link-local one.
    match others.min_by_key(|other| !is_routable(*other)) {
        Some(other) if is_routable(other) => address_facing(other),
        None if name.parse::<IpAddr>().is_err() => {
            Err(io::Error::other(format!("{name} has no address for other hosts, and none of their names resolves")))
        }
        _ => Ok(ips.iter().copied().find(IpAddr::is_loopback).unwrap_or(ips[0])),
    }
}

/// This host's address on the route to another. No packet is sent.
fn address_facing(remote: IpAddr) -> io::Result<IpAddr> {
    let any: IpAddr = if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect((remote, 1)).map_err(|error| io::Error::other(format!("cannot reach {remote}: {error}")))?;
    Ok(socket.local_addr()?.ip())
}

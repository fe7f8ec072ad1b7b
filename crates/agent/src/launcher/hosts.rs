//! Finds the first addresses of a cluster's hosts, and opens this one's port.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use super::listen::listen;
use crate::agent::Listeners;
use crate::bounds::LOOKUP_INTERVAL;
use crate::net::{own_ips, resolve};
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
    let own_ips = loop {
        let missing = found.iter().find_map(|ips| ips.as_ref().err()).filter(|_| !is_resuming).map(copy_of);
        let others = (0..names.len()).filter(|other| *other != own).filter_map(|other| found[other].as_ref().ok());
        let own_ips =
            found[own].as_ref().map_err(copy_of).and_then(|ips| own_ips(&names[own], ips, others.map(|ips| ips[0])));
        let error = match missing.map_or(own_ips, Err) {
            Ok(ips) => break ips,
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
    let mut repeats = HashMap::<Vec<IpAddr>, u16>::new();
    let mut address = |ips: io::Result<Vec<IpAddr>>| {
        let ips = ips.map_err(|error| events(Event::Notice(error.to_string()))).ok()?;
        let ip = ips[0];
        // A host that is listed again takes the next port. Two that share only some addresses are not one host.
        let offset = *repeats.entry(ips).and_modify(|repeats| *repeats += 1).or_default();
        Some(SocketAddr::new(ip, port.wrapping_add(offset)))
    };
    let mut addresses: Vec<_> = found.into_iter().map(&mut address).collect();
    let own_address = addresses[own].as_mut().expect("this host's name has resolved");
    own_address.set_ip(own_ips[0]);
    let agents = own_ips.iter().map(|ip| listen((*ip, own_address.port()).into())).collect::<io::Result<_>>()?;
    (site.machine, site.hosts, site.addresses, site.secret) = (machine, names, addresses, secret);
    Ok(Listeners { agents, ranks: None })
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

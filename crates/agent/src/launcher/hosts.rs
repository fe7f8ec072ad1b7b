//! Finds the first addresses of a cluster's hosts, and opens this one's port.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use crate::agent::Listeners;
use crate::bounds::LOOKUP_INTERVAL;
use crate::net::{listen_at, own_ips, resolve_all};
use crate::site::Site;
use crate::{Event, Hosts};

type Found = io::Result<Vec<IpAddr>>;

/// Makes the site one of these hosts, and opens its port.
///
/// Names may appear late, as when hosts start together, so they get a timeout. After that, one that does not resolve
/// is a slip of the keyboard. But a job that resumes does not wait for the others' names: their hosts may be gone. Nor
/// does a host that is called meanwhile, as a running job calls its spare.
pub fn join(site: &mut Site, hosts: Hosts, is_resuming: bool, events: &mut impl FnMut(Event)) -> io::Result<Listeners> {
    let Hosts { names, machine, port, secret, listen, .. } = hosts;
    let own = usize::from(machine);
    if names.len() > u16::MAX.into() || own >= names.len() {
        return Err(io::Error::other(format!("machine {machine} is not one of {} hosts", names.len())));
    }
    let (began, timeout) = (Instant::now(), site.launch.timeout);
    let mut found: Vec<Found> = names.iter().map(|_| Err(io::ErrorKind::NotFound.into())).collect();
    let mut has_waited = false;
    let own_ips = loop {
        // This host's own goes first, since the others' may keep the resolver busy.
        let unknown = (0..names.len()).filter(|other| *other != own && found[*other].is_err());
        let wanted: Vec<_> = [own].into_iter().chain(unknown).collect();
        let answers = resolve_all(wanted.iter().map(|host| names[*host].clone()).collect(), timeout);
        wanted.into_iter().zip(answers).for_each(|(host, ips)| found[host] = ips);

        let mut needed = found.iter().enumerate().filter(|(host, _)| *host != own || listen.is_none());
        let missing = needed.find_map(|(_, ips)| ips.as_ref().err()).filter(|_| !is_resuming).map(copy_of);
        let others = (0..names.len()).filter(|other| *other != own).filter_map(|other| found[other].as_ref().ok());
        let by_name = || own_ips(&names[own], found[own].as_ref().map_err(copy_of)?, others.map(|ips| ips[0]));
        let own_ips = listen.map_or_else(by_name, |address| Ok(vec![address.ip()]));
        let (error, own_ips) = match (missing, own_ips) {
            (None, Ok(ips)) => break ips,
            (Some(error), own_ips) => (error, own_ips.unwrap_or_default()),
            (None, Err(error)) => (error, Vec::new()),
        };
        let can_change = names[own].parse::<IpAddr>().is_err() || error.kind() != io::ErrorKind::AddrNotAvailable;
        if !can_change {
            return Err(error);
        }
        let is_last = began.elapsed() >= timeout;
        if !is_last && !std::mem::replace(&mut has_waited, true) {
            events(Event::Notice(format!("{error}; trying again for {timeout:?}")));
        }
        let own_port = listen.or(addresses(&found, port)[own]).map_or(port, |address| address.port());
        if is_called_within(LOOKUP_INTERVAL.min(timeout / 4), &listen_at(&own_ips, own_port).unwrap_or_default()) {
            break own_ips;
        }
        if is_last {
            return Err(error);
        }
    };
    found.iter().filter_map(|ips| ips.as_ref().err()).for_each(|error| events(Event::Notice(error.to_string())));
    let mut addresses = addresses(&found, port);
    addresses[own].iter_mut().filter(|_| listen.is_none()).for_each(|address| address.set_ip(own_ips[0]));
    let agents = listen_at(&own_ips, listen.or(addresses[own]).expect("this host's name has resolved").port())?;
    (site.machine, site.hosts, site.addresses, site.secret) = (machine, names.into(), addresses, secret);
    Ok(Listeners { agents, ranks: None })
}

/// A host that is listed again takes the next port. Two that share only some addresses are not one host.
fn addresses(found: &[Found], port: u16) -> Vec<Option<SocketAddr>> {
    let mut repeats = HashMap::<&[IpAddr], u16>::new();
    let mut address = |ips| {
        let offset = *repeats.entry(ips).and_modify(|repeats| *repeats += 1).or_default();
        SocketAddr::new(ips[0], port.wrapping_add(offset))
    };
    found.iter().map(|ips| ips.as_deref().ok().map(&mut address)).collect()
}

/// The caller is not answered, and will call again.
fn is_called_within(time: Duration, listeners: &[TcpListener]) -> bool {
    let mut callers: Vec<_> = listeners.iter().map(|listener| PollFd::new(listener, PollFlags::IN)).collect();
    poll(&mut callers, time.try_into().ok().as_ref()).is_ok_and(|count| count > 0)
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

//! Where the other agents listen. A name may resolve late, have several addresses, or move to another.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::own_addresses::{is_own, is_routable};
use super::waits::locked;
use crate::bounds::{LOOKUP_INTERVAL, MAX_LOOKUPS};
use crate::{mailbox, system};

/// A name's addresses, best first, whatever the resolver's order.
///
/// Hosts may all have the same private address, as on a bridge for containers. A call there would come back to this one.
pub fn resolve(name: &str) -> io::Result<Vec<IpAddr>> {
    let mut ips = system::addresses_of(name).map_err(|error| unknown(name, error))?;
    ips.sort_by_cached_key(|ip| (!is_routable(*ip), is_own(*ip), ip.is_ipv6(), *ip));
    ips.dedup();
    if ips.is_empty() { Err(unknown(name, "it has none")) } else { Ok(ips) }
}

/// The same for each of many names, several at a time. It gives up on the rest once none has resolved for `patience`.
pub fn resolve_all(names: Vec<String>, patience: Duration) -> Vec<io::Result<Vec<IpAddr>>> {
    let mut found: Vec<_> = names.iter().map(|name| Err(unknown(name, "the resolver does not answer"))).collect();
    let threads = names.iter().filter(|name| name.parse::<IpAddr>().is_err()).take(MAX_LOOKUPS).count();
    let (queue, (sender, answers)) = (Arc::new(Mutex::new(names.into_iter().enumerate())), channel());
    let work = move || {
        let next = || locked(&queue).next();
        let _ = std::iter::from_fn(next).try_for_each(|(place, name)| sender.send((place, resolve(&name))));
    };
    if (0..threads).filter(|_| mailbox::spawn("names", work.clone()).is_ok()).count() == 0 {
        work();
    }
    drop(work);
    let mut deadline = Instant::now() + patience;
    while let Ok((place, ips)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        deadline = if ips.is_ok() { Instant::now() + patience } else { deadline };
        found[place] = ips;
    }
    found
}

fn unknown(name: &str, why: impl Display) -> io::Error {
    io::Error::other(format!("cannot find the address of host {name:?}: {why}"))
}

/// What has been learnt of a machine since the launch.
#[derive(Default)]
struct Entry {
    /// Where its agent last proved to be. That beats the name, which may be out of date.
    proved: Option<SocketAddr>,
    /// Empty until its name has been resolved again.
    resolved: Vec<SocketAddr>,
    lookup_error: Option<String>,
    /// When the last lookup ended.
    looked_up: Option<Instant>,
    is_queued: bool,
}

struct State {
    /// What each name gave at the launch. The port is a later one if another name gave the same.
    first: Vec<Option<SocketAddr>>,
    /// With the usual port. `None` if the addresses are fixed.
    names: Option<(Arc<[String]>, u16)>,
    /// An agent has to do with only a few machines.
    entries: BTreeMap<u16, Entry>,
    queue: VecDeque<u16>,
    threads: usize,
}

impl State {
    fn proved(&self, machine: u16) -> Option<SocketAddr> {
        self.entries.get(&machine)?.proved
    }

    fn resolved(&self, machine: u16) -> &[SocketAddr] {
        let later = self.entries.get(&machine).map(|entry| &entry.resolved[..]).filter(|later| !later.is_empty());
        later.unwrap_or(self.first.get(usize::from(machine)).map_or(&[], Option::as_slice))
    }
}

/// No call waits for the resolver, which runs on threads of its own.
#[derive(Clone)]
pub struct Directory(Arc<Mutex<State>>);

impl Directory {
    /// `addresses` is what is known now. `names`, with the usual port, is where to look again.
    pub fn new(addresses: &[Option<SocketAddr>], names: Option<(Arc<[String]>, u16)>) -> Self {
        let (entries, queue) = Default::default();
        Self(Arc::new(Mutex::new(State { first: addresses.to_vec(), names, entries, queue, threads: 0 })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics with the directory locked")
    }

    pub fn len(&self) -> usize {
        self.state().first.len()
    }

    /// The likeliest address of a machine's agent.
    pub fn address(&self, machine: u16) -> Option<SocketAddr> {
        self.address_to_try(machine, 0).ok()
    }

    /// The address to call after so many calls have failed. Each gets its turn, and the name is looked up again.
    pub fn address_to_try(&self, machine: u16, failures: usize) -> io::Result<SocketAddr> {
        if failures > 0 {
            self.look_up(machine);
        }
        let state = self.state();
        let proved = state.proved(machine);
        let addresses = proved.iter().chain(state.resolved(machine).iter().filter(|address| Some(**address) != proved));
        let address = addresses.clone().nth(failures % addresses.count().max(1));
        let lookup_error = || state.entries.get(&machine)?.lookup_error.as_deref();
        address.copied().ok_or_else(|| io::Error::other(lookup_error().unwrap_or("its name has no address")))
    }

    /// What a machine's name last gave.
    pub fn resolved(&self, machine: u16) -> Vec<IpAddr> {
        self.state().resolved(machine).iter().map(SocketAddr::ip).collect()
    }

    /// The machine that is listed at this address. `likeliest` settles it among several on one host.
    pub fn machine_at(&self, ip: IpAddr, likeliest: u16) -> Option<u16> {
        let state = self.state();
        let is_there = |machine: &u16| {
            state.proved(*machine).iter().chain(state.resolved(*machine)).any(|address| address.ip() == ip)
        };
        (0..state.first.len() as u16).filter(is_there).min_by_key(|machine| *machine != likeliest)
    }

    /// Forgets the addresses of the places that have other names now, and looks those up.
    pub fn rename(&self, names: Arc<[String]>) {
        let mut state = self.state();
        let Some((old, _)) = &mut state.names else { return };
        let old = std::mem::replace(old, names.clone());
        let changed = Vec::from_iter((0..names.len()).filter(|place| old.get(*place) != names.get(*place)));
        let places = state.first.len().max(names.len());
        state.first.resize(places, None);
        for &place in &changed {
            (state.first[place], _) = (None, state.entries.remove(&(place as u16)));
        }
        drop(state);
        changed.into_iter().for_each(|place| self.look_up(place as u16));
    }

    pub fn note_proof(&self, machine: u16, address: SocketAddr) {
        self.state().entries.entry(machine).or_default().proved = Some(address);
    }

    pub fn is_proved(&self, machine: u16, address: SocketAddr) -> bool {
        self.state().proved(machine) == Some(address)
    }

    /// Has a name resolved again, unless it just was.
    pub fn look_up(&self, machine: u16) {
        let mut state = self.state();
        if state.names.is_none() {
            return;
        }
        let entry = state.entries.entry(machine).or_default();
        let is_recent = entry.looked_up.is_some_and(|then| then.elapsed() < LOOKUP_INTERVAL);
        if is_recent || std::mem::replace(&mut entry.is_queued, true) {
            return;
        }
        state.queue.push_back(machine);
        let directory = self.clone();
        // If no thread can be had, the next lookup's takes this one too.
        if state.threads < MAX_LOOKUPS && mailbox::spawn("names", move || directory.work_off_queue()).is_ok() {
            state.threads += 1;
        }
    }

    fn work_off_queue(&self) {
        let mut state = self.state();
        while let Some(machine) = state.queue.pop_front() {
            let (names, port) = state.names.clone().expect("only names are queued");
            let Some(name) = names.get(usize::from(machine)) else { continue };
            drop(state);
            let found = resolve(name);
            state = self.state();
            if state.names.iter().any(|(names, _)| names.get(usize::from(machine)) != Some(name)) {
                continue;
            }
            let is_unmoved = |first: &SocketAddr| found.as_ref().is_ok_and(|ips| ips.contains(&first.ip()));
            let port = state.first[usize::from(machine)].filter(is_unmoved).map_or(port, |first| first.port());
            let entry = state.entries.entry(machine).or_default();
            (entry.is_queued, entry.looked_up) = (false, Some(Instant::now()));
            // The old addresses outlast a resolver that is down.
            let resolved = found.map(|ips| entry.resolved = ips.into_iter().map(|ip| (ip, port).into()).collect());
            entry.lookup_error = resolved.err().map(|error| error.to_string());
        }
        state.threads -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proved_address_goes_first_and_every_address_gets_its_turn() {
        let [listed, moved] = ["192.0.2.1:7431", "192.0.2.9:7431"].map(|address| address.parse().unwrap());
        let directory = Directory::new(&[Some(listed), None], None);
        let turns = || [0, 1, 2].map(|failures| directory.address_to_try(0, failures).unwrap());
        assert_eq!(turns(), [listed; 3]);
        directory.note_proof(0, moved);
        assert_eq!(turns(), [moved, listed, moved]);
        directory.note_proof(0, listed);
        assert_eq!(turns(), [listed; 3]);
        assert_eq!(directory.address(1), None);
    }
}

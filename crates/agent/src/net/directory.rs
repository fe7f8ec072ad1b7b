//! Where the other agents listen. A name may resolve late, have several addresses, or move to another.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use super::own_addresses::{is_own, is_routable};
use crate::bounds::{LOOKUP_INTERVAL, MAX_LOOKUPS};
use crate::{mailbox, system};

/// A name's addresses, best first, whatever the resolver's order.
///
/// Hosts may all have the same private address, as on a bridge for containers. A call there would come back to this one.
pub fn resolve(name: &str) -> io::Result<Vec<IpAddr>> {
    let unknown = |why: String| io::Error::other(format!("cannot find the address of host {name:?}: {why}"));
    let mut ips = system::addresses_of(name).map_err(|error| unknown(error.to_string()))?;
    ips.sort_by_cached_key(|ip| (!is_routable(*ip), is_own(*ip), ip.is_ipv6(), *ip));
    ips.dedup();
    if ips.is_empty() { Err(unknown("it has none".into())) } else { Ok(ips) }
}

#[derive(Default)]
struct Entry {
    /// With the port. `None` if the address is fixed.
    name: Option<(String, u16)>,
    /// Where its agent last proved to be. That beats the name, which may be out of date.
    proved: Option<SocketAddr>,
    resolved: Vec<SocketAddr>,
    lookup_error: Option<String>,
    /// When the last lookup ended.
    looked_up: Option<Instant>,
    is_queued: bool,
}

struct State {
    entries: Vec<Entry>,
    queue: VecDeque<u16>,
    threads: usize,
}

/// No call waits for the resolver, which runs on threads of its own.
#[derive(Clone)]
pub struct Directory(Arc<Mutex<State>>);

impl Directory {
    /// `addresses` is what is known now. `names`, with the usual port, is where to look again.
    pub fn new(addresses: &[Option<SocketAddr>], names: Option<(&[String], u16)>) -> Self {
        let entry = |(machine, address): (usize, &Option<SocketAddr>)| Entry {
            name: names.map(|(names, port)| (names[machine].clone(), address.map_or(port, |address| address.port()))),
            resolved: address.iter().copied().collect(),
            ..Entry::default()
        };
        let entries = addresses.iter().enumerate().map(entry).collect();
        Self(Arc::new(Mutex::new(State { entries, queue: VecDeque::new(), threads: 0 })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics with the directory locked")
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
        let Entry { proved, resolved, lookup_error, .. } = &state.entries[usize::from(machine)];
        let addresses = proved.iter().chain(resolved.iter().filter(|address| Some(**address) != *proved));
        let address = addresses.clone().nth(failures % addresses.count().max(1));
        address.copied().ok_or_else(|| io::Error::other(lookup_error.as_deref().unwrap_or("its name has no address")))
    }

    pub fn note_proof(&self, machine: u16, address: SocketAddr) {
        self.state().entries[usize::from(machine)].proved = Some(address);
    }

    pub fn is_proved(&self, machine: u16, address: SocketAddr) -> bool {
        self.state().entries[usize::from(machine)].proved == Some(address)
    }

    /// Has a name resolved again, unless it just was.
    pub fn look_up(&self, machine: u16) {
        let mut state = self.state();
        let entry = &mut state.entries[usize::from(machine)];
        let is_recent = entry.looked_up.is_some_and(|then| then.elapsed() < LOOKUP_INTERVAL);
        if entry.name.is_none() || is_recent || std::mem::replace(&mut entry.is_queued, true) {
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
        while let Some(machine) = state.queue.pop_front().map(usize::from) {
            let (name, port) = state.entries[machine].name.clone().expect("only names are queued");
            drop(state);
            let found = resolve(&name);
            state = self.state();
            let entry = &mut state.entries[machine];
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

//! The interfaces that the user has chosen for routers and copies. Agents still meet by their hosts' names.
//!
//! An agent listens on each, and tells those addresses to any other that calls it by name and asks.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Mutex;

use hashferry_control::seal::Chain;
use hashferry_control::wire;

use super::flow::Inflow;
use super::listen::listen_at;
use super::waits::locked;
use crate::system::{Interface, interfaces};

/// Where an agent listens on the chosen interfaces that it has, by their places in the user's list.
type Doors = BTreeMap<usize, SocketAddr>;

/// How a call reaches a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    ByName,
    /// From one of this host's chosen interfaces to a door.
    Between(IpAddr, SocketAddr),
}

impl Way {
    pub fn address(self, named: SocketAddr) -> SocketAddr {
        if let Self::Between(_, door) = self { door } else { named }
    }
}

pub struct Ways {
    /// Links take these in turn. There is at least one.
    pub usual: Vec<Way>,
    /// The other pairs of interfaces, for when those fail.
    pub others: Vec<Way>,
}

impl Ways {
    /// Interfaces at the same place in both lists belong together. So do the rest, in order, since hosts may name them
    /// differently.
    fn between(own: &Doors, theirs: &Doors) -> Self {
        let way = |(near, far): (usize, usize)| Way::Between(own[&near].ip(), theirs[&far]);
        let (shared, only_own): (Vec<usize>, Vec<_>) = own.keys().partition(|place| theirs.contains_key(place));
        let only_theirs = theirs.keys().copied().filter(|place| !own.contains_key(place));
        let pairs = shared.into_iter().map(|place| (place, place)).chain(only_own.into_iter().zip(only_theirs));
        let usual: Vec<_> = pairs.map(way).collect();
        let all = own.keys().flat_map(|near| theirs.keys().map(|far| way((*near, *far))));
        let others = all.filter(|way| !usual.contains(way)).collect();
        Self { usual: if usual.is_empty() { vec![Way::ByName] } else { usual }, others }
    }

    /// The one for a link whose calls have failed so often.
    pub fn pick(mut self, turn: usize, failures: usize) -> Way {
        let first = turn % self.usual.len();
        self.usual.rotate_left(first);
        self.usual.append(&mut self.others);
        self.usual[failures % self.usual.len()]
    }
}

#[derive(Default)]
pub struct Fabric {
    doors: Doors,
    heard: Mutex<HashMap<u16, Doors>>,
}

impl Fabric {
    /// Listens on the named interfaces, but for those that `open` serves already. Returns the new listeners too.
    pub fn open(names: &[String], port: u16, open: &[TcpListener]) -> io::Result<(Self, Vec<TcpListener>)> {
        let chosen = choose_interfaces(names)?;
        let at = |listeners: &[TcpListener], ip: IpAddr| {
            listeners.iter().flat_map(TcpListener::local_addr).find(|address| address.ip() == ip)
        };
        let unserved: Vec<_> = chosen.iter().map(|own| own.ip).filter(|ip| at(open, *ip).is_none()).collect();
        let new = listen_at(&unserved, port)?;
        let door = |own: &Interface| {
            names.iter().position(|name| *name == own.name).zip(at(open, own.ip).or(at(&new, own.ip)))
        };
        let doors = chosen.iter().filter_map(door).collect();
        Ok((Self { doors, ..Self::default() }, new))
    }

    /// How many have been chosen.
    pub fn interfaces(&self) -> usize {
        self.doors.len()
    }

    pub fn knows(&self, machine: u16) -> bool {
        locked(&self.heard).contains_key(&machine)
    }

    /// The answer is far smaller than a new socket's buffer, so this never has to wait.
    pub fn tell(&self, caller: &mut impl Write) -> io::Result<()> {
        caller.write_all(&Chain::default().chunk(&wire::encode(&self.doors)))
    }

    pub fn hear(&self, machine: u16, answer: impl Read) -> io::Result<()> {
        let doors = wire::receive(Inflow::new(answer))?;
        locked(&self.heard).insert(machine, doors);
        Ok(())
    }

    /// `None` if that depends on doors that the machine has yet to tell.
    pub fn ways(&self, machine: u16) -> Option<Ways> {
        let heard = locked(&self.heard);
        Some(Ways::between(&self.doors, if self.doors.is_empty() { &self.doors } else { heard.get(&machine)? }))
    }
}

/// Those of the named interfaces that this host has. Hosts may differ, so one of them is enough.
pub fn choose_interfaces(names: &[String]) -> io::Result<Vec<Interface>> {
    if names.is_empty() { Ok(Vec::new()) } else { choose(names, &interfaces()?).map_err(io::Error::other) }
}

fn choose(names: &[String], all: &[Interface]) -> Result<Vec<Interface>, String> {
    let distinct = names.iter().enumerate().filter(|(place, name)| !names[..*place].contains(name));
    let chosen: Vec<_> = distinct.filter_map(|(_, name)| all.iter().find(|own| own.name == *name).cloned()).collect();
    if chosen.is_empty() {
        return Err(format!(
            "no interface named {} is up with an address; this host has {}",
            names.join(" or "),
            list(all)
        ));
    }
    Ok(chosen)
}

/// What the log says of the network. `named_ip` is the address of this host's name.
pub fn describe_network(names: &[String], named_ip: IpAddr) -> Option<String> {
    describe(names, named_ip, &interfaces().ok()?)
}

fn describe(names: &[String], named_ip: IpAddr, all: &[Interface]) -> Option<String> {
    let named = || all.iter().filter(|own| own.ip == named_ip && !named_ip.is_loopback()).cloned().collect();
    let used = choose(names, all).unwrap_or_else(|_| named());
    let speed = used.iter().map(|interface| interface.megabits_a_second).max()?;
    let faster = all.iter().rev().max_by_key(|interface| interface.megabits_a_second);
    let advice = faster
        .filter(|faster| speed.is_some() && faster.megabits_a_second > speed)
        .map(|faster| format!(", though {faster} is faster; to use that, say --interface {}", faster.name));
    Some(format!("traffic between hosts goes over {}{}", list(&used), advice.unwrap_or_default()))
}

fn list(interfaces: &[Interface]) -> String {
    interfaces.iter().map(Interface::to_string).collect::<Vec<_>>().join(" and ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interfaces_are_paired_by_their_places_and_every_pair_is_tried() {
        let doors = |places: &[u8]| places.iter().map(|&place| (place.into(), ([place; 4], 0).into())).collect();
        let way = |(near, far): (u8, u8)| Way::Between([near; 4].into(), ([far; 4], 0).into());
        let tries = |own, theirs| [0, 1, 2, 3].map(|count| Ways::between(&doors(own), &doors(theirs)).pick(1, count));
        assert_eq!(tries(&[0, 1], &[0, 1]), [(1, 1), (0, 0), (0, 1), (1, 0)].map(way));
        assert_eq!(tries(&[0, 1], &[1]), [(1, 1), (0, 1), (1, 1), (0, 1)].map(way));
        assert_eq!(tries(&[0, 1], &[2, 3]), [(1, 3), (0, 2), (0, 3), (1, 2)].map(way));
        assert_eq!(tries(&[0], &[]), [Way::ByName; 4]);
    }

    #[test]
    fn the_log_names_the_interface_and_a_faster_one() {
        let all =
            [("lo", "127.0.0.1", None), ("eth0", "192.0.2.1", Some(1000)), ("ib0", "198.51.100.1", Some(56_000))].map(
                |(name, ip, speed)| Interface { name: name.into(), ip: ip.parse().unwrap(), megabits_a_second: speed },
            );
        let said = |names: &[String], own: usize| describe(names, all[own].ip, &all);
        assert_eq!(said(&[], 0), None);
        assert_eq!(
            said(&[], 1).unwrap(),
            "traffic between hosts goes over eth0 (192.0.2.1, 1 Gbit/s), though ib0 (198.51.100.1, 56 Gbit/s) is faster; \
             to use that, say --interface ib0"
        );
        let names = ["ibp1s0", "ib0", "ib0"].map(String::from);
        assert_eq!(said(&names, 1).unwrap(), "traffic between hosts goes over ib0 (198.51.100.1, 56 Gbit/s)");
    }
}

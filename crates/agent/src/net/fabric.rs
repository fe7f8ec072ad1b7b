//! The interfaces that the user has chosen for routers and copies. Agents still meet by their hosts' names.
//!
//! An agent listens on each, and tells those addresses to any other that calls it by name and asks.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;
use std::time::Duration;

use hashferry_control::seal::Chain;
use hashferry_control::wire;

use super::flow::Inflow;
use super::listen::listen_at;
use super::waits::locked;
use crate::system::{Interface, interfaces};

/// Where an agent listens on its chosen interfaces, in the user's order.
type Doors = Vec<SocketAddr>;

#[derive(Default)]
pub struct Fabric {
    doors: Doors,
    heard: Mutex<HashMap<u16, Doors>>,
}

impl Fabric {
    /// Listens on the named interfaces, but for those that `open` serves already. Returns the new listeners too.
    pub fn open(names: &[String], port: u16, open: &[TcpListener]) -> io::Result<(Self, Vec<TcpListener>)> {
        let ips: Vec<_> = choose_interfaces(names)?.iter().map(|interface| interface.ip).collect();
        let at = |listeners: &[TcpListener], ip: IpAddr| {
            listeners.iter().flat_map(TcpListener::local_addr).find(|address| address.ip() == ip)
        };
        let new = listen_at(&ips.iter().copied().filter(|ip| at(open, *ip).is_none()).collect::<Vec<_>>(), port)?;
        let doors = ips.iter().filter_map(|&ip| at(open, ip).or(at(&new, ip))).collect();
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

    pub fn hear(&self, machine: u16, answer: TcpStream, timeout: Duration) -> io::Result<()> {
        answer.set_read_timeout(Some(timeout))?;
        let doors = wire::receive(Inflow::new(answer))?;
        locked(&self.heard).insert(machine, doors);
        Ok(())
    }

    /// The two ends of a link. Links take the interfaces in turn, and join those at the same place in both lists.
    pub fn ends(&self, machine: u16, turn: usize) -> Option<(IpAddr, SocketAddr)> {
        let theirs = locked(&self.heard).get(&machine)?.clone();
        let mut pairs = self.doors.iter().map(SocketAddr::ip).zip(theirs);
        pairs.nth(turn.checked_rem(pairs.clone().count())?)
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

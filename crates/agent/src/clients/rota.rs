//! The order in which a client calls the job's hosts.
//!
//! Hosts that fail together lie together in a list. So each list is walked with a long stride, which leaves any run of
//! them within a few calls and still comes to every host once in a round.

use std::io;
use std::net::SocketAddr;

use crate::net::Directory;

struct Walk {
    hosts: Directory,
    first: usize,
    stride: usize,
    calls: usize,
}

fn common_divisor(one: usize, other: usize) -> usize {
    if other == 0 { one } else { common_divisor(other, one % other) }
}

impl Walk {
    fn new(hosts: Directory, first: usize) -> Self {
        // The golden section spreads the calls most evenly.
        let stride = (hosts.len() * 618 / 1000..).find(|stride| common_divisor(*stride, hosts.len()) == 1);
        Self { hosts, first, stride: stride.expect("some number has no divisor in common"), calls: 0 }
    }

    fn next(&mut self) -> io::Result<SocketAddr> {
        let (round, place) = (self.calls / self.hosts.len(), self.calls % self.hosts.len());
        self.calls += 1;
        self.hosts.address_to_try(((self.first + place * self.stride) % self.hosts.len()) as u16, round)
    }
}

/// Every other call goes to a host that the client was given, since a firewall may hide the rest.
pub struct Rota {
    given: Walk,
    /// Those that the job has named last.
    named: Walk,
    is_turn_of_named: bool,
}

impl Rota {
    /// The first call goes to the first of them. Clients with another `random` take the job's own list in another order.
    pub fn new(given: Directory, random: u16) -> Self {
        let named = Walk::new(Directory::new(&[], None), random.into());
        Self { given: Walk::new(given, 0), named, is_turn_of_named: false }
    }

    pub fn rename(&mut self, hosts: Directory) {
        self.named = Walk { calls: self.named.calls, ..Walk::new(hosts, self.named.first) };
    }

    /// So many calls come to every host.
    pub fn round(&self) -> usize {
        match (self.given.hosts.len(), self.named.hosts.len()) {
            (given, 0) => given,
            (given, named) => 2 * given.max(named),
        }
    }

    pub fn has_called_all_given(&self) -> bool {
        self.given.calls >= self.given.hosts.len()
    }

    /// Whom to call, and whether the client was given that host.
    pub fn next(&mut self) -> (io::Result<SocketAddr>, bool) {
        self.is_turn_of_named = !self.is_turn_of_named && self.named.hosts.len() > 0;
        if self.is_turn_of_named { (self.named.next(), false) } else { (self.given.next(), true) }
    }
}

#[test]
fn a_round_comes_to_every_host_and_leaves_a_lost_half_within_a_few_calls() {
    let hosts = |ports: std::ops::Range<u16>| {
        Directory::new(&Vec::from_iter(ports.map(|port| Some(SocketAddr::from(([127, 0, 0, 1], port))))), None)
    };
    for count in (1..40).chain([150, 256, 4096]) {
        let mut rota = Rota::new(hosts(9000..9001), 7 * count);
        rota.rename(hosts(0..count));
        let (given, mut named): (Vec<u16>, Vec<u16>) =
            (0..rota.round()).map(|_| rota.next().0.unwrap().port()).partition(|port| *port == 9000);
        assert_eq!(given.len(), named.len());
        assert!(named.windows(6).all(|calls| calls.iter().any(|port| *port >= count / 2)), "{count}");
        named.sort_unstable();
        assert!(named.into_iter().eq(0..count));
    }
}

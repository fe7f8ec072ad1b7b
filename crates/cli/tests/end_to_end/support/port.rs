//! Ports for `--port`, which must be free on every host's address and stay so while a host is down.

use std::fmt;
use std::fs;
use std::net::TcpListener;

/// No test uses this address for a host.
const CLAIMS: &str = "127.0.255.1";
const RANGE_OF_THE_KERNEL: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// A port below those that the kernel hands to ranks and outgoing links. A listener on `CLAIMS` keeps other tests, in
/// any process, from choosing it.
pub struct Port(TcpListener);

impl Port {
    pub fn claim() -> Self {
        let range = fs::read_to_string(RANGE_OF_THE_KERNEL).unwrap();
        let lowest: u16 = range.split_whitespace().next().unwrap().parse().unwrap();
        let claim = (1024..lowest).rev().find_map(|port| TcpListener::bind((CLAIMS, port)).ok());
        Self(claim.unwrap_or_else(|| panic!("no port is free below {RANGE_OF_THE_KERNEL}")))
    }
}

impl fmt::Display for Port {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.local_addr().unwrap().port().fmt(formatter)
    }
}

//! Each connection between agents fails by itself, while their heartbeats pass. Machines 0-2 and 1-3 share copies.

use super::namespace::Namespace;
use super::{
    LOAD, Log, TIMEOUT, assert_unharmed, kill_everything, scratch, wait_for_attempt, wait_for_commit, wait_for_news,
};
use crate::support::{Running, Scratch};

pub const PORT: u16 = 7431;

/// Returns after the first commit.
pub fn start_hosts(network: &Namespace<'_>, hosts: u16, options: &str) -> Vec<Running> {
    let start = |machine| {
        let place = format!("--hosts 127.0.0.[1-{hosts}] --port {PORT} --machine {machine} --dir disk-{machine}");
        network.start_after("export HASHFERRY_SECRET='a secret of the tests'", &format!("{LOAD} {place} {options}"))
    };
    let mut runs: Vec<_> = (0..hosts).map(start).collect();
    runs.iter_mut().for_each(wait_for_commit);
    runs
}

pub fn filter(network: &Namespace<'_>, rules: &str) {
    network.run(&format!("nft 'table ip stall {{ chain input {{ type filter hook input priority 0; {rules} }}; }}'"));
}

fn heal(network: &Namespace<'_>) {
    network.run("nft delete table ip stall");
}

/// The calling end of each connection to an agent, as an address and a port, with the bytes that it has received.
fn calls(network: &Namespace<'_>, scratch: &Scratch) -> Vec<(String, u64)> {
    network.run(&format!("ss -Htin state established dport = :{PORT} > calls"));
    let listing = std::fs::read_to_string(scratch.path("calls")).unwrap().replace("\n\t", " ");
    let read = |line: &str| {
        let received = line.split_whitespace().find_map(|word| word.strip_prefix("bytes_received:")?.parse().ok());
        (line.split_whitespace().nth(2).unwrap().replace(':', " . "), received.unwrap_or(0))
    };
    listing.lines().map(read).collect()
}

/// The calling end of the connection that carries a host's second copies. Nothing but the handshake comes back on it.
pub fn shipment_from(host: &str, network: &Namespace<'_>, scratch: &Scratch) -> String {
    let calls = calls(network, scratch).into_iter().filter(|(end, _)| end.starts_with(&format!("{host} ")));
    calls.min_by_key(|(_, received)| *received).unwrap().0
}

#[test]
fn a_dead_connection_for_second_copies_is_named_and_replaced() {
    // The copies themselves, and then only their acknowledgements.
    for direction in ["ip saddr . tcp sport", "ip daddr . tcp dport"] {
        let scratch = scratch();
        let Some(network) = Namespace::new(&scratch) else { return };
        let hosts = start_hosts(&network, 2, TIMEOUT);
        filter(&network, &format!("{direction} {{ {} }} drop;", shipment_from("127.0.0.1", &network, &scratch)));
        let finished: Vec<_> = hosts.into_iter().map(Running::finish).collect();
        let log = finished[1].stderr.clone();
        Log(&log).assert_blames_only("rank 4 on 127.0.0.2 is cut off");
        assert!(log.contains("127.0.0.2 hears 127.0.0.1, but waits for second copies"), "{log}");
        finished.into_iter().for_each(|finished| _ = assert_unharmed(finished));
    }
}

#[test]
fn a_machine_that_cannot_open_a_connection_for_copies_is_left_out() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut hosts = start_hosts(&network, 4, TIMEOUT);
    let call = format!("tcp dport {PORT} tcp flags & (syn | ack) == syn");
    filter(&network, &format!("ip saddr 127.0.0.2 ip daddr 127.0.0.4 {call} drop;"));
    hosts[0].rank(0).signal(rustix::process::Signal::KILL);
    hosts[1].wait_for_log("waits for a new connection at 127.0.0.4:7431 (no answer)");
    for host in hosts {
        let finished = host.finish().expect(0, &["cannot reach each other", "take over the ranks of 127.0.0.4"]);
        assert_eq!(assert_unharmed(finished)["restarts"], 2);
    }
}

#[test]
fn a_machine_whose_firewall_refuses_calls_is_not_taken_for_dead() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut hosts = start_hosts(&network, 4, "");
    let call = format!("tcp dport {PORT} tcp flags & (syn | ack) == syn");
    filter(&network, &format!("ip daddr 127.0.0.3 {call} reject with tcp reset;"));
    // The others call a machine that they do not hear.
    hosts[2].launcher().signal(rustix::process::Signal::STOP);
    wait_for_news(&mut hosts[0], "on 127.0.0.3 is");
    heal(&network);
    hosts[2].launcher().signal(rustix::process::Signal::CONT);
    for host in hosts {
        let finished = host.finish();
        assert!(!finished.stderr.contains("is dead"), "{}", finished.stderr);
        assert_unharmed(finished);
    }
}

#[test]
fn a_fetch_that_stalls_is_named() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut hosts = start_hosts(&network, 4, TIMEOUT);
    // On a new connection, only a fetch brings back more than a handshake.
    let old = calls(&network, &scratch).into_iter().map(|(end, _)| end).collect::<Vec<_>>().join(", ");
    filter(&network, &format!("ip daddr . tcp dport {{ {old} }} accept; tcp sport {PORT} meta length > 400 drop;"));
    kill_everything(hosts.pop().unwrap());
    hosts[0].wait_for_log("restart 2");
    heal(&network);
    let logs = hosts.into_iter().map(Running::finish).map(|finished| {
        let log = finished.stderr.clone();
        assert_unharmed(finished);
        log
    });
    let logs = logs.collect::<String>();
    assert!(logs.contains("hears 127.0.0.2, but waits for the ranks that it fetches"), "{logs}");
}

/// One machine of four gets no large packets, or sends none.
fn assert_is_left_out(machine: usize, [own, others]: [&str; 2]) {
    let (scratch, host) = (scratch(), format!("127.0.0.{}", machine + 1));
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut hosts = start_hosts(&network, 4, TIMEOUT);
    filter(&network, &format!("ip {own} {host} ip {others} != {host} meta length > 1200 drop;"));
    wait_for_attempt(&mut hosts[1], 2);
    let other = usize::from(machine == 0);
    let [deaf, source] = if own == "daddr" { [machine, other] } else { [1, machine] };
    let [here, there] = [deaf, source].map(|machine| format!("127.0.0.{}", machine + 1));
    hosts[deaf].wait_for_log(&format!("{here} gets small packets from {there} at {there}:7431, but no large ones"));
    let finished = hosts.swap_remove(1).finish().expect(0, &[&format!("take over the ranks of {host}")]);
    Log(&finished.stderr).assert_blames_only(&format!("rank {} on {host} is cut off", 2 * machine));
    assert_unharmed(finished);
}

#[test]
fn a_machine_that_gets_no_large_packets_is_named_and_left_out() {
    assert_is_left_out(2, ["daddr", "saddr"]);
}

#[test]
fn a_leader_that_gets_no_large_packets_is_named_and_left_out() {
    assert_is_left_out(0, ["daddr", "saddr"]);
}

#[test]
fn a_machine_that_sends_no_large_packets_is_named_and_left_out() {
    assert_is_left_out(2, ["saddr", "daddr"]);
}

#[test]
fn a_leader_that_sends_no_large_packets_is_named_and_left_out() {
    assert_is_left_out(0, ["saddr", "daddr"]);
}

#[test]
fn a_signal_ends_a_job_whose_copies_have_stalled() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let hosts = start_hosts(&network, 2, TIMEOUT);
    filter(&network, &format!("ip saddr . tcp sport {{ {} }} drop;", shipment_from("127.0.0.1", &network, &scratch)));
    hosts[1].launcher().signal(rustix::process::Signal::TERM);
    hosts.into_iter().for_each(|host| _ = host.finish().expect(75, &["stopped on a signal, with round "]));
}

#[test]
fn a_signal_ends_a_machine_that_no_other_hears() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    scratch.vary("load.json", "load.json", serde_json::json!({"evaluations": 1_000_000}));
    let mut hosts = start_hosts(&network, 3, TIMEOUT);
    network.cut(&super::namespace::from(2, 3));
    wait_for_attempt(&mut hosts[0], 2);
    hosts[2].launcher().signal(rustix::process::Signal::TERM);
    hosts.pop().unwrap().finish().expect(75, &["stopped on a signal"]);
}

//! Hosts `a` and `b`, whose names are on a network for management, and which have two others.

use super::namespace::Namespace;
use super::stalls::filter;
use super::{LOAD, TIMEOUT, assert_unharmed, scratch, wait_for_commit};
use crate::support::{Running, Scratch, result_bits};

const SOLVE: &str = "solve shifts.json -n 4 --json --tcp --commit-every 20";
const LINKS: [(&str, &str); 3] = [("slow", "192.0.2"), ("fast0", "198.51.100"), ("fast1", "203.0.113")];

fn hosts(scratch: &Scratch) -> Option<Namespace<'_>> {
    let network = Namespace::new(scratch)?;
    network.run("mount -t tmpfs none /run && ip netns add a && ip netns add b");
    for (link, subnet) in LINKS {
        network.run(&format!("ip link add {link} netns a type veth peer name {link} netns b"));
        for (ip, last) in [("ip -n a", 1), ("ip -n b", 2)] {
            network.run(&format!("{ip} link set lo up && {ip} link set {link} up"));
            network.run(&format!("{ip} address add {subnet}.{last}/24 dev {link}"));
        }
        // The kernel takes a moment to see the carrier.
        network
            .run(&format!("for h in a b; do until ip -n $h link show {link} | grep -q 'state UP'; do :; done; done"));
    }
    Some(network)
}

fn start(network: &Namespace<'_>, host: &str, options: &str) -> Running {
    let shell =
        format!("export HASHFERRY_SECRET='a secret of the tests'; set -- nsenter --net=/run/netns/{host} \"$@\"");
    network.start_after(&shell, &format!("{SOLVE} --hosts 192.0.2.[1-2] --dir disk-{host} {options}"))
}

/// The job must give the right bits, with no restart.
fn run(network: &Namespace<'_>, options: [&str; 2]) -> [String; 2] {
    let finished = [start(network, "a", options[0]), start(network, "b", options[1])].map(Running::finish);
    let bits = result_bits(&scratch().run(SOLVE).json());
    finished.map(|finished| {
        let (log, result) = (finished.stderr.clone(), finished.json());
        assert_eq!((result_bits(&result), result["restarts"].as_u64()), (bits.clone(), Some(0)));
        log
    })
}

/// What `a` has sent on each link.
fn sent_bytes(network: &Namespace<'_>) -> [u64; 3] {
    LINKS.map(|(link, _)| {
        network.run(&format!("ip -n a -json -stats link show {link} > counters"));
        let counters: serde_json::Value =
            serde_json::from_slice(&std::fs::read(network.path("counters")).unwrap()).unwrap();
        counters[0]["stats64"]["tx"]["bytes"].as_u64().unwrap()
    })
}

#[test]
fn frames_and_copies_take_all_the_chosen_interfaces_and_no_other() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    let [a, _] = run(&network, ["--interface fast0,ib0,fast1"; 2]);
    assert!(a.contains("goes over fast0 (198.51.100.1) and fast1 (203.0.113.1)"), "{a}");
    let sent @ [slow, fast0, fast1] = sent_bytes(&network);
    assert!(fast0.min(fast1) > 2 * slow, "{sent:?}");
}

#[test]
fn so_do_those_of_a_first_host_that_began_alone() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    let start = |host: &str, arguments: &str| {
        let enter = format!("set -- nsenter --net=/run/netns/{host} \"$@\"");
        network.start_after(&format!("export HASHFERRY_SECRET='a secret of the tests'; {enter}"), arguments)
    };
    let solve = "solve ising-ring.json -n 4 --serve --hosts 192.0.2.1 --interface fast0";
    scratch.run("init --dir disk-a").expect(0, &[]);
    let _first = start("a", &format!("{solve} --dir disk-a"));
    let mut joiner = start("b", &format!("{solve} --dir disk-b --join=192.0.2.2"));
    super::wait_for_attempt(&mut joiner, 1);
    let mut client = start("a", "ask ising-ring.json --hosts 192.0.2.1 --timeout 3min");
    client.next_json();
    super::rebuilds::ask(&mut client, r#"{"build": [0.7, 0.6]}"#);
    let sent @ [_, fast0, unused] = sent_bytes(&network);
    assert!(fast0 > unused + 4096, "{sent:?}");
}

#[test]
fn a_host_that_chooses_none_is_reached_by_its_name() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    let [_, b] = run(&network, ["--interface fast0", ""]);
    assert!(b.contains("goes over slow (192.0.2.2)"), "{b}");
    let sent @ [slow, fast0, _] = sent_bytes(&network);
    assert!(slow > 100 * fast0, "{sent:?}");
}

#[test]
fn an_interface_that_leads_nowhere_is_passed_over_or_else_named() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    network.run("ip -n a route add unreachable 198.51.100.2 && ip -n b route add unreachable 198.51.100.1");
    // The one that gives up comes second, or a slow start could keep them from ever meeting.
    let mut patient = start(&network, "b", "--interface fast0 --timeout 2s --max-restarts 30");
    patient.wait_for_log("waiting: ");
    let alone = [start(&network, "a", "--interface fast0 --timeout 2s --max-restarts 0"), patient];
    let logs = alone.map(|run| run.finish().expect(75, &[]).stderr).concat();
    assert!(logs.contains("waits for a new connection at 198.51.100."), "{logs}");
    run(&network, ["--interface fast0,fast1"; 2]);
}

#[test]
fn a_host_that_has_none_of_the_interfaces_says_which_it_has() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    start(&network, "a", "--interface ib0").finish().expect(2, &["no interface named ib0", "fast1 (203.0.113.1)"]);
}

/// Four hosts in one namespace, each with an interface of its own.
fn start_four(network: &Namespace<'_>, command: &str) -> [Running; 4] {
    let places = [1, 2, 3, 4].map(|host| {
        network.run(&format!("ip link add fast{host} type veth peer name far{host} && ip link set far{host} up"));
        network.run(&format!("ip address add 198.51.100.{host} dev fast{host} && ip link set fast{host} up"));
        network.run(&format!("until ip link show fast{host} | grep -q 'state UP'; do :; done"));
        format!("--hosts 127.0.0.[1-4] --machine {} --dir disk-{host} --interface fast{host}", host - 1)
    });
    let secret = "export HASHFERRY_SECRET='a secret of the tests'";
    places.map(|place| network.start_after(secret, &format!("{command} {place}")))
}

#[test]
fn a_host_that_gets_no_large_packets_on_its_chosen_interface_is_left_out() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let [mut first, _second, _third, _fourth] = start_four(&network, &format!("{LOAD} {TIMEOUT} --max-restarts 2"));
    wait_for_commit(&mut first);
    filter(&network, "ip daddr 198.51.100.3 meta length > 1200 drop;");
    let finished = first.finish().expect(0, &["take over the ranks of 127.0.0.3"]);
    assert_unharmed(finished);
}

#[test]
fn a_host_whose_first_interface_is_down_is_reached_over_its_second() {
    let scratch = scratch();
    let Some(network) = hosts(&scratch) else { return };
    network.run("ip -n b address flush dev fast0");
    run(&network, ["--interface fast0,fast1 --max-restarts 0"; 2]);
}

#[test]
fn a_host_that_loses_packets_only_on_its_chosen_interface_is_named() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut hosts = start_four(&network, "solve ising-ring.json -n 4 --points -");
    assert_eq!(hosts[0].next_json()["ready"], true);
    network.run(
        "nft 'add table ip lossy; add chain ip lossy in { type filter hook input priority 0; }; \
         add rule ip lossy in ip saddr 198.51.100.3 numgen inc mod 4 == 0 drop'",
    );
    (0..1000).for_each(|number| hosts[0].send_line(&format!("[0.1, {number}]")));
    hosts[0].wait_for_log("on 127.0.0.3 is slow");
    hosts.into_iter().for_each(Running::kill_all);
}

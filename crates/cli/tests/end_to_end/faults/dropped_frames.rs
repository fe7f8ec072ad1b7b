//! A network that drops what two ranks send each other, while their agents notice nothing.

use rustix::process::Signal;

use super::namespace::Namespace;
use super::{TIMEOUT, scratch, signal_all};

/// Drops all of the routers' link at this hook of the firewall. Returns the hosts' logs.
fn logs_after_dropping(hook: &str) -> Option<String> {
    let scratch = scratch();
    let network = Namespace::new(&scratch)?;
    scratch.vary("load.json", "endless.json", serde_json::json!({"evaluations": 1_000_000}));
    let mut hosts = [0, 1].map(|machine| {
        let place = format!("--hosts 127.0.0.1,127.0.0.2 --port 7431 --machine {machine} --dir disk-{machine}");
        let command = format!("solve endless.json -n 2 --commit-every 6 {place} {TIMEOUT} --max-restarts 0");
        network.start_after("export HASHFERRY_SECRET='a secret of the tests'", &command)
    });
    // Only the routers' link carries much both ways, but at the first commit the agents' has still carried more.
    hosts[0].wait_for("300 rounds", |run| (run.committed_round() >= 300).then_some(()));
    network.run("ss -Htin state established dport = :7431 > calls");
    let calls = std::fs::read_to_string(scratch.path("calls")).unwrap().replace("\n\t", " ");
    let count =
        |call: &str, name: &str| call.split_whitespace().find_map(|word| word.strip_prefix(name)?.parse::<u64>().ok());
    let link =
        calls.lines().max_by_key(|call| count(call, "data_segs_in:").min(count(call, "data_segs_out:"))).unwrap();
    let (_, port) = link.split_whitespace().nth(2).unwrap().split_once(':').unwrap();
    // A packet that is under way would be sent again.
    let paused = if hook == "output" { vec![hosts[0].rank(0), hosts[1].rank(1)] } else { Vec::new() };
    signal_all(&paused, Signal::STOP);
    let is_all_acknowledged = || {
        network.run(&format!("ss -Htn state established sport = :{port} or dport = :{port} > ends"));
        let ends = std::fs::read_to_string(scratch.path("ends")).unwrap();
        ends.lines().all(|end| end.split_whitespace().take(2).all(|queued_bytes| queued_bytes == "0"))
    };
    // A router may still hold a frame at the first look.
    hosts[0].wait_for("an idle link", |_| (paused.is_empty() || (0..3).all(|_| is_all_acknowledged())).then_some(()));
    let rule = format!("tcp sport {port} drop; tcp dport {port} drop;");
    network.run(&format!("nft 'table ip hole {{ chain hole {{ type filter hook {hook} priority 0; {rule} }}; }}'"));
    signal_all(&paused, Signal::CONT);
    Some(hosts.map(|host| host.finish().expect(75, &["is cut off", "cannot reach each other"]).stderr).concat())
}

/// A host that refuses its own packets sends nothing again, and neither does one behind a proxy that has stalled.
#[test]
fn a_link_that_stalls_with_nothing_sent_again_is_a_cut_and_no_deadlock() {
    let Some(logs) = logs_after_dropping("output") else { return };
    assert!(!logs.contains("deadlock"), "{logs}");
}

#[test]
fn a_frame_that_is_sent_again_and_again_is_a_cut_and_no_deadlock() {
    let Some(logs) = logs_after_dropping("input") else { return };
    assert!(logs.contains("waits for an acknowledgement of its ranks' frames") && !logs.contains("deadlock"), "{logs}");
}

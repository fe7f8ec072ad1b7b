//! A network that drops what two ranks send each other, while their agents notice nothing.

use super::namespace::Namespace;
use super::{TIMEOUT, scratch};

#[test]
fn a_frame_that_is_sent_again_and_again_is_a_cut_and_no_deadlock() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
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
    let rule = format!("tcp sport {port} drop; tcp dport {port} drop;");
    network.run(&format!("nft 'table ip hole {{ chain input {{ type filter hook input priority 0; {rule} }}; }}'"));
    let logs = hosts.map(|host| host.finish().expect(75, &["is cut off", "cannot reach each other"]).stderr).concat();
    assert!(logs.contains("waits for an acknowledgement of its ranks' frames") && !logs.contains("deadlock"), "{logs}");
}

//! A network that drops what two ranks send each other, while their agents notice nothing.

use super::namespace::Namespace;
use super::{TIMEOUT, scratch, wait_for_commit};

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
    wait_for_commit(&mut hosts[0]);
    let rule = "tcp sport 7431 accept; tcp dport 7431 accept; drop;";
    network.run(&format!("nft 'table ip hole {{ chain input {{ type filter hook input priority 0; {rule} }}; }}'"));
    for host in hosts {
        host.finish().expect(75, &["is cut off", "the network drops what passes between it and rank "]);
    }
}

//! A host that is left out hands over the only copy of its ranks.

use rustix::process::Signal;

use super::namespace::Namespace;
use super::rebuilds::{POINT, ask};
use super::signal_all;
use crate::support::Running;

#[test]
fn a_disk_that_takes_no_writes_hands_over_the_ranks_that_it_shared_with_a_lost_host() {
    let scratch = super::scratch();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let mut hosts = Vec::from([0, 1, 2, 3, 4].map(|machine| {
        let place = format!("--hosts 127.0.0.[1-5] --port 7431 --machine {machine} --dir disk-{machine}/state");
        let solve = format!("solve ising-ring.json -n 7 --points - {place}");
        mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &solve)
    }));
    assert_eq!(hosts[0].next_json()["ready"], true);
    let answer = ask(&mut hosts[0], POINT);
    // With no majority awake, neither fault can be mended before the other has come.
    let others: Vec<_> = hosts[1..].iter().flat_map(Running::processes).collect();
    signal_all(&others, Signal::STOP);
    mounts.run("cd disk-0/state/machine-0 && mount --bind -o ro ledger ledger");
    signal_all(&hosts.remove(2).processes(), Signal::KILL);
    hosts.iter().for_each(|host| signal_all(&host.processes(), Signal::CONT));
    hosts[0].wait_for_log("127.0.0.1 hands over rank 0");
    assert_eq!(ask(&mut hosts[0], POINT), answer);
    for host in hosts {
        assert!(!host.finish().expect(0, &["Read-only file system"]).stderr.contains("builds again"));
    }
}

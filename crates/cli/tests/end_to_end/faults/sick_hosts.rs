//! Hosts that are neither well nor dead. With a timeout of an hour, only what they cost the job can have them left out.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use super::namespace::{Namespace, both_ways, from};
use super::{LOAD, Log, assert_unharmed, scratch, signal_all, wait_for_commit};
use crate::support::Running;

const PATIENT: &str = "--timeout 1h";

/// Repeats a spell of illness until the others have taken over.
fn until_taken_over(run: &mut Running, mut spell: impl FnMut()) {
    run.wait_for("a take-over", |run| {
        spell();
        run.stderr().contains("take over the ranks of").then_some(())
    });
}

#[test]
fn one_broken_link_costs_one_of_its_ends() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = network.start_on_leash(&format!("{LOAD} --machines 4 {PATIENT}"));
    wait_for_commit(&mut run);
    network.cut(&[(1, 3)]);
    run.wait_for_log("take over the ranks of");
    let finished = run.finish();
    let restarts = Log(&finished.stderr).restarts();
    let names_both = |line: &str| ["machine-1", "machine-3"].iter().all(|end| line.contains(end));
    assert!(matches!(restarts[..], [line] if names_both(line)), "{}", finished.stderr);
    assert_unharmed(finished);
}

#[test]
fn a_flapping_machine_is_left_out() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = network.start_on_leash(&format!("{LOAD} --machines 4 {PATIENT}"));
    wait_for_commit(&mut run);
    until_taken_over(&mut run, || {
        network.cut(&both_ways(&from(2, 4)));
        sleep(Duration::from_millis(2500));
        network.heal();
        sleep(Duration::from_millis(500));
    });
    let finished = run.finish().expect(0, &["take over the ranks of machine-2"]);
    Log(&finished.stderr).assert_blames_only("rank 4 on machine-2 is cut off");
    assert_unharmed(finished);
}

/// Its pauses are too short to be silences, so only its own agent can tell of them.
#[test]
fn a_stuttering_host_is_named_and_left_out() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    scratch.vary("load.json", "load.json", serde_json::json!({"evaluations": 1_000_000}));
    let mut hosts = super::stalls::start_hosts(&network, 4, PATIENT);
    let processes = hosts[2].family();
    until_taken_over(&mut hosts[0], || {
        signal_all(&processes, Signal::STOP);
        sleep(Duration::from_millis(600));
        signal_all(&processes, Signal::CONT);
        sleep(Duration::from_millis(30));
    });
    let log = hosts[0].stderr();
    assert!(log.contains("on 127.0.0.3 is slow") && log.contains("127.0.0.3 is left out"), "{log}");
}

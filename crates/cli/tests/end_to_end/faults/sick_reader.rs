//! The host that reads the points gives up its ranks, and goes on reading.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::TIMEOUT;
use super::machines::Cluster;
use super::namespace::{Namespace, both_ways};
use super::rebuilds::{POINT, STEP, ask, serving};
use crate::support::{Running, Scratch};

const OTHER_POINT: &str = "[0.5, 0.6]";

fn kill_ranks_until(host: &mut Running, notice: &str) {
    host.wait_for("the notice", |run| {
        run.family().iter().filter(|process| process.rank.is_some()).for_each(|rank| rank.signal(Signal::KILL));
        run.stderr().contains(notice).then_some(())
    });
}

/// With the same job on one host.
fn without_the_readers_ranks(changes: Value) -> (Cluster, Running) {
    let mut cluster = serving(changes);
    let mut undisturbed = cluster.undisturbed();
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    kill_ranks_until(cluster.reader(), "127.0.1.1 is left out: its ranks keep dying");
    cluster.assert_answers_like(&mut undisturbed, &[OTHER_POINT, POINT]);
    assert!(cluster.ranks_on(0).is_empty());
    (cluster, undisturbed)
}

fn assert_all_end_well(mut cluster: Cluster, lines: usize) {
    let finished: Vec<_> = cluster.finish().into_iter().map(|finished| finished.expect(0, &[])).collect();
    assert_eq!(finished.iter().map(|finished| finished.stdout.lines().count()).sum::<usize>(), lines);
}

#[test]
fn answers_go_on_when_the_heir_of_rank_0_is_lost_too() {
    let (mut cluster, mut undisturbed) = without_the_readers_ranks(json!({}));
    assert!(cluster.ranks_on(1).contains(&0));
    cluster.destroy(1);
    cluster.assert_answers_like(&mut undisturbed, &[OTHER_POINT, r#"{"build": [0.3, 0.4]}"#, POINT]);
    assert!(cluster.ranks_on(0).is_empty());
    assert_all_end_well(cluster, 7);
}

#[test]
fn a_new_launcher_on_that_host_gets_a_ready_line_with_every_step() {
    let (mut cluster, mut undisturbed) = without_the_readers_ranks(json!({"gradient": false}));
    cluster.assert_answers_like(&mut undisturbed, &[STEP, STEP]);
    cluster.kill(0);
    cluster.witness().wait_for_log("only 127.0.1.1 reads the points");
    cluster.boot(0, "");
    assert_eq!(cluster.reader().next_json()["grown_steps"], 2);
    cluster.assert_answers_like(&mut undisturbed, &[r#"{"steps": 2}"#, STEP, POINT]);
    assert_all_end_well(cluster, 4);
}

#[test]
fn a_signal_to_that_host_stops_the_job() {
    let (mut cluster, _undisturbed) = without_the_readers_ranks(json!({}));
    cluster.reader().launcher().signal(Signal::TERM);
    cluster.witness().wait_for_log("stopped on a signal");
    cluster.finish().into_iter().for_each(|finished| drop(finished.expect(75, &[])));
}

fn scratch() -> Scratch {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({}));
    scratch.write("secret", "a secret of the tests");
    scratch
}

/// Hosts with one rank each, on a network whose links can be cut. The first reads the points.
fn on_links_of_their_own(network: &Namespace<'_>, count: u16) -> (Vec<Running>, Running) {
    let job = format!("solve job.json -n {count} --points -");
    let place = format!("--hosts 127.0.0.[1-{count}] --secret-file secret {TIMEOUT}");
    let boot = |machine| network.start(&format!("{job} {place} --machine {machine} --dir disk-{machine}"));
    let mut hosts: Vec<_> = (0..count).map(boot).collect();
    let mut undisturbed = network.start(&format!("{job} --no-commit"));
    assert_eq!(hosts[0].next_json(), undisturbed.next_json());
    assert_eq!(ask(&mut hosts[0], POINT), ask(&mut undisturbed, POINT));
    (hosts, undisturbed)
}

fn assert_answers_go_on(mut hosts: Vec<Running>, mut undisturbed: Running) {
    for line in [OTHER_POINT, r#"{"build": [0.3, 0.4]}"#, POINT] {
        assert_eq!(ask(&mut hosts[0], line), ask(&mut undisturbed, line));
    }
}

#[test]
fn answers_go_on_while_that_host_is_cut_from_one_other() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let (mut hosts, undisturbed) = on_links_of_their_own(&network, 3);
    network.cut(&both_ways(&[(0, 1)]));
    hosts[2].rank(2).signal(Signal::KILL);
    assert_answers_go_on(hosts, undisturbed);
}

#[test]
fn so_they_do_once_it_is_left_out_and_then_cut_from_the_heir_of_rank_0() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let (mut hosts, mut undisturbed) = on_links_of_their_own(&network, 5);
    kill_ranks_until(&mut hosts[0], "127.0.0.1 is left out: its ranks keep dying");
    assert_eq!(ask(&mut hosts[0], POINT), ask(&mut undisturbed, POINT));
    let heir = hosts.iter().position(|host| host.family().iter().any(|process| process.rank == Some(0))).unwrap();
    assert_ne!(heir, 0);
    network.cut(&both_ways(&[(0, heir as u16)]));
    assert_answers_go_on(hosts, undisturbed);
}

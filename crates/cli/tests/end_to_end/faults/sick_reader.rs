//! The host that reads the points gives up its ranks, and goes on reading.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::machines::Cluster;
use super::rebuilds::{POINT, STEP, serving};
use crate::support::Running;

const OTHER_POINT: &str = "[0.5, 0.6]";

/// With the same job on one host.
fn without_the_readers_ranks(changes: Value) -> (Cluster, Running) {
    let mut cluster = serving(changes);
    let mut undisturbed = cluster.undisturbed();
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    cluster.reader().wait_for("the notice", |run| {
        run.family().iter().filter(|process| process.rank.is_some()).for_each(|rank| rank.signal(Signal::KILL));
        run.stderr().contains("127.0.1.1 is left out: its ranks keep dying").then_some(())
    });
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

//! Links that lose every packet. Machine K runs ranks 2K and 2K + 1, machine 0 leads, and 0-2 and 1-3 share copies.

use std::time::Duration;

use super::namespace::{Namespace, both_ways, from, reversed};
use super::solvers::solver;
use super::{LOAD, Log, TIMEOUT, assert_unharmed, scratch, wait_for_attempt, wait_for_commit, wait_for_news};

const MACHINES: u16 = 4;

fn culprit(machine: u16) -> String {
    format!("rank {} on machine-{machine} is cut off", 2 * machine)
}

/// Cuts a loaded job until it logs `until`, and returns its log once it has ended well.
fn cut_until(pairs: &[(u16, u16)], options: &str, until: &str) -> Option<String> {
    let scratch = scratch();
    let network = Namespace::new(&scratch)?;
    let mut run = network.start(&format!("{LOAD} --machines {MACHINES} {options}"));
    wait_for_commit(&mut run);
    network.cut(pairs);
    wait_for_news(&mut run, until);
    network.heal();
    let finished = run.finish();
    let log = finished.stderr.clone();
    assert_unharmed(finished);
    Some(log)
}

fn is_waited_for(pairs: &[(u16, u16)], machine: u16) {
    let Some(log) = cut_until(pairs, "", "waiting: ") else { return };
    assert!(Log(&log).once_started().waits().iter().all(|wait| wait.starts_with(&culprit(machine))), "{log}");
    assert!(Log(&log).restarts().is_empty(), "{log}");
}

fn is_blamed(pairs: &[(u16, u16)], machine: u16) {
    cut_until(pairs, TIMEOUT, "restart 1").inspect(|log| Log(log).assert_blames_only(&culprit(machine)));
}

/// Either end is as guilty as the other, so the message must name both.
fn both_ends_are_named(pairs: &[(u16, u16)]) {
    let Some(log) = cut_until(pairs, TIMEOUT, "restart 1") else { return };
    let (low, high) = (pairs[0].0.min(pairs[0].1), pairs[0].0.max(pairs[0].1));
    let message = Log(&log).restarts()[0];
    let named: Vec<_> = (0..MACHINES).filter(|machine| message.contains(&format!("machine-{machine}"))).collect();
    assert_eq!(named, [low, high], "{log}");
    Log(&log).assert_blames_only(&culprit(if message.starts_with(&culprit(low)) { low } else { high }));
}

#[test]
fn a_short_cut_is_waited_out() {
    is_waited_for(&both_ways(&from(2, MACHINES)), 2);
}

#[test]
fn a_short_cut_of_the_leader_is_waited_out() {
    is_waited_for(&both_ways(&from(0, MACHINES)), 0);
}

#[test]
fn a_long_cut_is_blamed_on_the_machine_behind_it() {
    is_blamed(&both_ways(&from(2, MACHINES)), 2);
}

#[test]
fn a_long_cut_of_the_leader_is_blamed_on_the_leader() {
    is_blamed(&both_ways(&from(0, MACHINES)), 0);
}

#[test]
fn a_machine_that_cannot_send_is_blamed() {
    is_blamed(&from(1, MACHINES), 1);
}

#[test]
fn a_machine_that_cannot_hear_is_blamed() {
    is_blamed(&reversed(&from(3, MACHINES)), 3);
}

#[test]
fn a_leader_that_cannot_hear_is_blamed() {
    is_blamed(&reversed(&from(0, MACHINES)), 0);
}

#[test]
fn a_cut_that_only_ranks_cross_names_both_ends() {
    both_ends_are_named(&both_ways(&[(1, 2)]));
}

#[test]
fn a_one_way_cut_between_two_machines_names_both_ends() {
    both_ends_are_named(&[(3, 1)]);
}

#[test]
fn a_cut_between_the_leader_and_one_other_names_both_ends() {
    both_ends_are_named(&both_ways(&[(0, 1)]));
}

/// No rank waits for another, so only the routers can know.
#[test]
fn any_cut_in_a_grid_with_relays_names_both_ends() {
    const MACHINES: u16 = 65;
    let program = solver("cuts::any_cut_in_a_grid_with_relays_names_both_ends", |world| {
        world.barrier().map(|()| std::thread::sleep(Duration::MAX))
    });
    let (scratch, mut rng) = (scratch(), fastrand::Rng::with_seed(1));
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = network.start(&format!("run -n {MACHINES} --machines {MACHINES} --timeout 5s {program}"));
    for restarts in 0..3 {
        run.wait_for("a start", |run| (Log(&run.stderr()).starts().count() > restarts).then_some(()));
        // The grid is nine wide.
        let (one, distance) = (rng.u16(..MACHINES), rng.u16(1..8) * [9, 1][restarts % 2]);
        let ends = [one, (one + distance) % MACHINES];
        network.cut(&both_ways(&[ends.into()]));
        let line = run.wait_for("a restart", |run| Some(Log(&run.stderr()).restarts().get(restarts)?.to_string()));
        network.heal();
        let names_both = ends.iter().all(|end| line.contains(&format!("machine-{end} ")));
        assert!(names_both && line.contains("cannot reach each other"), "{ends:?}: {}", run.stderr());
    }
    run.kill_all();
}

#[test]
fn a_job_gets_round_a_cut_that_never_heals() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut run = network.start(&format!("{LOAD} --machines {MACHINES} {TIMEOUT}"));
    wait_for_commit(&mut run);
    network.cut(&both_ways(&[(1, 2)]));
    wait_for_attempt(&mut run, 2);
    assert_eq!(assert_unharmed(run.finish().expect(0, &["take over the ranks of machine-"]))["restarts"], 1);
}

#[test]
fn a_firewall_need_admit_only_one_port() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let rule = "tcp dport != 7431 tcp flags & (syn | ack) == syn drop;";
    network.run(&format!("nft 'table ip wall {{ chain input {{ type filter hook input priority 0; {rule} }}; }}'"));
    let hosts = [0, 1].map(|machine| {
        let place = format!("--hosts 127.0.0.1,127.0.0.2 --port 7431 --machine {machine} --dir disk-{machine}");
        let secret = "export HASHFERRY_SECRET='a secret of the tests'";
        network.start_after(secret, &format!("{LOAD} {place} {TIMEOUT} --max-restarts 0"))
    });
    for host in hosts {
        assert_eq!(assert_unharmed(host.finish())["restarts"], 0);
    }
}

#[test]
fn neither_half_of_an_even_split_goes_on_alone() {
    let scratch = scratch();
    let Some(network) = Namespace::new(&scratch) else { return };
    let command = format!("{LOAD} --machines {MACHINES} {TIMEOUT} --dir state --max-restarts 1");
    let mut run = network.start(&command);
    wait_for_commit(&mut run);
    // Each half holds a copy of every rank.
    network.cut(&both_ways(&[(0, 2), (0, 3), (1, 2), (1, 3)]));
    let log = run.finish().expect(75, &["cut off"]).stderr;
    assert_eq!(Log(&log).starts().count(), 1, "{log}");
    network.heal();
    super::assert_resumed(network.start(&command).finish(), Log(&log).committed_round());
}

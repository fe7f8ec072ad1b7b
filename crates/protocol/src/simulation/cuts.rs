//! Jobs that a majority can carry on, though two machines are cut apart or failures have mounted up.

use std::time::Duration;

use super::rules::{running, stopped};
use super::world::{Due, TIMEOUT, World, millis};
use crate::{ErrorKind, Fault, Pace};

impl World {
    fn cut_apart(&mut self, one: u16, other: u16) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    pub fn members(&self, witness: u16) -> Option<Vec<u16>> {
        Some(self.layout(witness)?.members.clone())
    }
}

#[test]
fn if_both_ends_of_a_cut_have_an_only_copy_the_one_that_is_left_out_hands_its_over() {
    for seed in 0..8 {
        let mut world = running(5, |world| (world.config.max_restarts, _) = (10, world.rng.seed(seed)));
        // Machine 0 keeps the copies of both.
        world.cut_apart(2, 4);
        world.agent(2).unwrap().node.note_stalls([(4, TIMEOUT)].into());
        world.kill(0);
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
    }
}

#[test]
fn machines_that_are_heard_but_cut_apart_are_not_called_absent() {
    let mut world = stopped(3, |world| world.config.max_restarts = 2);
    world.boot_all();
    for machine in 1..3 {
        world.agent(machine).unwrap().node.note_stalls((0..machine).map(|other| (other, TIMEOUT)).collect());
    }
    let error = world.fail(ErrorKind::Resumable, &["cut off"]);
    let is_absent = |event: &crate::Event| matches!(event, crate::Event::Waiting(it) if it.fault == Fault::Absent);
    assert!(!world.events.iter().any(|(.., event)| is_absent(event)), "{error}");
}

#[test]
fn the_other_end_of_a_cut_is_left_out_if_one_has_the_only_copy() {
    let mut world = running(6, |world| world.config.max_restarts = 6);
    // Machine 5 alone has its ranks then, and is to copy them to machine 0.
    world.cut_apart(0, 5);
    world.kill(2);
    assert!(world.run_until(5 * TIMEOUT, |world| world.members(5) == Some(vec![1, 3, 4, 5])).unwrap());
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
}

#[test]
fn a_new_job_that_joins_slowly_is_founded_despite_a_cut() {
    let mut world = World::new(1, 3, 6, Pace::EveryRounds(1));
    world.config.max_restarts = 5;
    world.cut_apart(0, 1);
    world.joining_time = 3 * TIMEOUT;
    world.boot_all();
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn a_machine_gets_its_ranks_back_while_two_others_are_cut_apart() {
    let mut world = World::new(1, 5, 10, Pace::Timed);
    world.cut_apart(1, 3);
    world.boot_all();
    assert!(world.run_until(5 * TIMEOUT, |world| world.members(0).is_some_and(|members| members.len() == 4)).unwrap());
    world.wait(TIMEOUT).unwrap();
    world.kill(2);
    assert!(world.run_until(5 * TIMEOUT, |world| world.members(0).is_some_and(|members| members.len() == 3)).unwrap());
    world.boot(2);
    assert!(world.run_until(8 * TIMEOUT, |world| world.members(2).is_some()).unwrap());
}

#[test]
fn a_machine_that_has_returned_knows_which_failures_were_forgiven() {
    let mut world = running(3, |world| world.config.max_restarts = 2);
    world.kill_rank(0);
    world.wait(millis(100)).unwrap();
    world.commit_more(2);
    world.kill(2);
    world.commit_more(2);
    world.boot(2);
    world.wait(TIMEOUT / 2).unwrap();
    [0, 1].into_iter().for_each(|machine| world.lose_power(machine));
    world.wait(3 * TIMEOUT).unwrap();
    assert!(world.endings.is_empty(), "{:?}", world.endings);
}

#[test]
fn a_host_that_is_restarted_beside_a_cut_carries_the_job_again() {
    for (one, other) in [(0, 2), (0, 1)] {
        let mut world = running(3, |world| world.config.max_restarts = 4);
        let between = 3 - one - other;
        world.cut_apart(one, other);
        world.kill_rank(between);
        let is_pair = |world: &World| world.members(between).is_some_and(|members| members.len() == 2);
        assert!(world.run_until(8 * TIMEOUT, is_pair).unwrap());
        world.commit_more(1);
        world.kill(between);
        world.boot(between);
        assert!(world.verdict().unwrap().is_ok(), "{one} and {other}");
    }
}

#[test]
fn a_spare_that_is_cut_from_its_source_is_the_end_that_is_left_out() {
    for (spare, other) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
        let mut world = stopped(3, |world| world.config.max_restarts = 4);
        world.destroy(spare);
        world.cut_apart(spare, other);
        world.boot_all();
        assert!(world.verdict().unwrap().is_ok(), "spare {spare} and {other}");
    }
}

fn cut_on_a_longer_list(machines: u16, (one, other): (u16, u16)) -> World {
    let mut world = stopped(machines, |world| world.config.max_restarts = 10);
    world.set_machines(machines + 1);
    world.cut_apart(one, other);
    world.events.clear();
    world.boot_all();
    world
}

#[test]
fn a_job_that_needs_both_ends_of_a_cut_waits_for_it_to_heal() {
    let mut world = cut_on_a_longer_list(2, (0, 1));
    world.wait(8 * TIMEOUT).unwrap();
    assert!(world.endings.is_empty() && world.restarts_told(0).len() <= 2, "{:?}", world.endings);
    world.cuts.clear();
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
}

#[test]
fn and_names_the_cut_if_it_does_not() {
    cut_on_a_longer_list(2, (0, 1)).fail(ErrorKind::Resumable, &["giving up waiting", "cannot reach each other"]);
}

#[test]
fn a_longer_list_goes_on_whichever_two_hosts_are_cut_apart() {
    for machines in 3..6 {
        for pair in (0..=machines).flat_map(|other| (0..other).map(move |one| (one, other))) {
            let verdict = cut_on_a_longer_list(machines, pair).verdict().unwrap();
            assert!(verdict.as_ref().is_ok_and(|it| it.resumed_from_round >= 8), "{machines} {pair:?}: {verdict:?}");
        }
    }
}

/// Whom the restarts name, and for what, after a firewall has made the leader and machine 1 look dead to each other.
fn blamed_for_a_reset(seed: u64, is_mutual: bool, wait: Duration) -> Vec<(u16, Fault)> {
    let mut world = running(3, |world| world.rng.seed(seed));
    let [leader, other] = [0, 1].map(|machine| world.agent(machine).unwrap().ident);
    world.cut_apart(0, 1);
    world.soon(1, Due::Gone(leader));
    if is_mutual {
        world.soon(0, Due::Gone(other));
    }
    world.wait(wait).unwrap();
    let told = world.all().flat_map(|listener| world.restarts_told(listener));
    told.map(|(_, culprit)| (culprit.machine, culprit.fault)).collect()
}

/// Like any cut, it is waited out for one timeout.
fn resets() -> impl Iterator<Item = (u64, bool, Duration)> {
    (0..32).flat_map(|case| [5 * TIMEOUT / 4, 2 * TIMEOUT].map(|wait| (case / 2, case % 2 == 1, wait)))
}

#[test]
fn a_cut_that_resets_connections_is_blamed_on_one_of_its_ends() {
    for (seed, is_mutual, wait) in resets() {
        let blamed = blamed_for_a_reset(seed, is_mutual, wait);
        assert!(
            !blamed.is_empty() && blamed.iter().all(|(machine, _)| *machine != 2),
            "{seed} {is_mutual} {wait:?}: {blamed:?}"
        );
    }
}

#[test]
fn that_end_is_not_called_dead() {
    for (seed, is_mutual, wait) in resets() {
        let blamed = blamed_for_a_reset(seed, is_mutual, wait);
        assert!(blamed.iter().all(|(_, fault)| *fault == Fault::CutOff), "seed {seed}: {blamed:?}");
    }
}

#[test]
fn an_agent_that_says_why_it_ends_is_quoted() {
    for (seed, machine) in (0..12).map(|seed| (seed, seed as u16 % 3)) {
        let mut world = running(3, |world| world.rng.seed(seed));
        let parting = crate::Gossip::Parting(world.agent(machine).unwrap().ident, "its folder has failed".into());
        world.all().for_each(|other| world.after(Duration::ZERO, other, Due::Gossip(machine, parting.clone())));
        world.kill(machine);
        world.boot(machine);
        world.wait(TIMEOUT).unwrap();
        let told = world.restarts_told((machine + 1) % 3).into_iter();
        let told = Vec::from_iter(told.map(|(_, culprit)| (culprit.machine, culprit.detail.clone())));
        assert_eq!(told, [(machine, "its folder has failed".into())], "seed {seed}");
    }
}

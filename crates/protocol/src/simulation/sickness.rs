//! A machine that lives, though its disk has failed, its ranks keep dying or its links damage bytes.

use std::time::Duration;

use super::ranks::LAST_SAFE_POINT;
use super::rules::{running, stopped};
use super::world::{TIMEOUT, World, millis};
use crate::bounds::PROBATION_TIMEOUTS;
use crate::{Error, ErrorKind, Fault, Pace};

impl World {
    pub fn fill_disk(&mut self, machine: u16) {
        self.light_fuse(machine, 0, false);
    }

    /// For so long, or until the launch ends, ranks crash as they start if they are doomed on their machine.
    pub fn crash_ranks(&mut self, time: Duration, is_doomed: impl Fn(u32, u16) -> bool) {
        let until = self.now + time;
        while self.now < until && self.endings.is_empty() {
            for agent in self.agents.iter_mut().flatten() {
                let (machine, Some(crew)) = (agent.ident.machine, &agent.crew) else { continue };
                let doomed = crew.ranks.iter().find(|rank| is_doomed(rank.rank, machine));
                if let Some((rank, view)) = doomed.zip(agent.node.crew(crew.epoch)) {
                    view.dead = Some((self.config.culprit(rank.rank, machine, 0, Fault::Dead, "it crashed"), true));
                }
            }
            self.wait(millis(10)).unwrap();
        }
    }

    /// Until the launch ends, bytes arrive damaged over the links between members that are bad, from one to another.
    fn damage_bytes(&mut self, is_bad: fn(u16, u16) -> bool) {
        while self.endings.is_empty() {
            for agent in self.agents.iter_mut().flatten() {
                let (to, Some(crew)) = (agent.ident.machine, &mut agent.crew) else { continue };
                let mut senders = crew.layout.members.iter().filter(|from| **from != to && is_bad(**from, to));
                // The first damage stalls the job, so one report is all that can be counted on.
                if let Some((&from, view)) = senders.next().zip(agent.node.crew(crew.epoch)) {
                    view.symptom = Some(self.config.culprit(0, from, 0, Fault::CutOff, "bytes were damaged"));
                    view.damaged_from.insert(from);
                    // Its ranks get no further.
                    crew.ranks.iter_mut().for_each(|rank| rank.passed = LAST_SAFE_POINT);
                }
            }
            self.wait(millis(1)).unwrap();
        }
    }
}

fn default_restarts(world: &mut World) {
    world.config.max_restarts = 10;
}

#[test]
fn a_new_job_is_founded_with_no_ranks_on_a_machine_where_they_keep_dying() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (world.config.max_restarts, world.work_time) = (10, TIMEOUT);
    world.boot_all();
    world.crash_ranks(5 * TIMEOUT, |_, machine| machine == 3);
    assert!(world.reported_safe_point() > 0 && world.was_told("host3 is left out: its ranks keep dying"));
    let has_ranks = |world: &World| world.layout(3).is_some_and(|layout| layout.ranks_of(3) == [6, 7]);
    assert!(world.run_until(PROBATION_TIMEOUTS * TIMEOUT, has_ranks).unwrap());
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 3);
}

#[test]
fn one_heir_without_disk_does_not_stop_a_take_over() {
    let mut world = running(7, default_restarts);
    world.destroy(1);
    while let Some(agent) = world.agent(2) {
        let crew = agent.crew.as_ref().filter(|crew| crew.layout.kept_by(2).len() > 4);
        let failure = Error::new(ErrorKind::Limit, "too little disk");
        crew.and_then(|crew| agent.node.crew(crew.epoch)).map(|view| view.failure.insert(failure));
        world.wait(millis(2)).unwrap();
    }
    assert!(world.was_told("host2 is left out: too little disk"));
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
}

#[test]
fn a_new_job_leaves_out_the_machine_of_standard_input_if_its_ranks_keep_dying() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (world.config.max_restarts, world.config.anchored_ranks) = (10, 1);
    world.boot_all();
    world.crash_ranks(20 * TIMEOUT, |_, machine| machine == 0);
    world.verdict().unwrap().unwrap();
}

#[test]
fn that_machine_gets_rank_0_back_if_the_solver_reads_its_input() {
    let mut world = World::new(1, 5, 10, Pace::EveryRounds(1));
    (world.config.max_restarts, world.config.anchored_ranks) = (10, 1);
    world.boot_all();
    while world.restarts_told(0).len() < 5 {
        world.crash_ranks(millis(1), |_, machine| machine == 0);
        for agent in world.agents[1..].iter_mut().flatten() {
            let crew = agent.crew.as_ref().filter(|crew| crew.layout.machine_of[0] == agent.ident.machine);
            let failure = Error::new(ErrorKind::Limit, "only rank 0's own host has its standard input");
            crew.and_then(|crew| agent.node.crew(crew.epoch)).map(|view| view.failure.insert(failure));
        }
        assert_eq!(world.endings, []);
    }
    world.verdict().unwrap().unwrap();
}

#[test]
fn a_take_over_gets_past_six_heirs_without_disk() {
    let mut world = running(13, |world| (world.config.processes, world.config.max_restarts) = (156, 2));
    world.destroy(1);
    while world.endings.is_empty() {
        for agent in world.agents[2..8].iter_mut().flatten() {
            let crew = agent.crew.as_ref().filter(|crew| crew.layout.kept_by(agent.ident.machine).len() > 24);
            let failure = Error::new(ErrorKind::Limit, "too little disk");
            let crew = crew.filter(|crew| crew.layout.members.len() < 13);
            crew.and_then(|crew| agent.node.crew(crew.epoch)).map(|view| view.failure.insert(failure));
        }
        world.wait(millis(2)).unwrap();
    }
    world.verdict().unwrap().unwrap();
}

#[test]
fn the_others_go_on_at_once_without_a_machine_whose_disk_is_full() {
    for (machines, sick) in [(3, 0), (3, 2), (4, 1), (20, 0), (20, 7)] {
        let mut world =
            running(machines, |world| (world.config.timeout, world.config.has_reader) = (30 * TIMEOUT, true));
        world.fill_disk(sick);
        let goal = world.reported_safe_point() + 3;
        assert!(world.run_until(millis(1500), |world| world.reported_safe_point() >= goal).unwrap());
        assert!(world.was_told(&format!("host{sick} is left out")));
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
    }
}

#[test]
fn so_they_do_if_it_is_full_at_the_launch_or_a_second_machine_is_lost() {
    let mut world = stopped(6, default_restarts);
    world.boot_all();
    world.fill_disk(1);
    world.commit_more(3);
    // The next leader must not count on it either.
    world.destroy(0);
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 1);
}

#[test]
fn a_job_that_needs_that_machine_stops_with_the_disks_error() {
    type Adjust = fn(&mut World);
    let cases: [(u16, &[u16], Adjust); 5] = [
        (2, &[1], |_| {}),
        (5, &[1, 3], |_| {}),
        (5, &[0, 1, 2, 3, 4], |_| {}),
        (5, &[1], |world| world.config.means.room_bytes = 2),
        (5, &[0, 1, 2, 3, 4], |world| world.config.shared_storage = true),
    ];
    for (machines, sick, adjust) in cases {
        let mut world = running(machines, adjust);
        let since = world.now;
        sick.iter().for_each(|machine| world.break_disk(*machine));
        world.fail(ErrorKind::Resumable, &["job/machine-"]);
        assert!(world.now - since < TIMEOUT, "{sick:?} of {machines}");
        world.files.lock().unwrap().fail_reads("job", 0);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_full_disk_that_the_job_does_without_does_not_cut_short_its_wait_for_others() {
    let mut world = running(5, |world| (world.config.max_restarts, world.work_time) = (10, millis(300)));
    world.fill_disk(1);
    world.commit_more(3);
    [3, 4].into_iter().for_each(|machine| world.kill(machine));
    world.wait(4 * TIMEOUT).unwrap();
    assert!(world.endings.is_empty());
    world.boot_all();
    assert!(world.verdict().unwrap().is_ok());
}

#[test]
fn nor_does_it_end_the_job_as_their_links_heal() {
    for moment in 0..10 {
        let mut world = running(5, |world| (world.config.max_restarts, world.work_time) = (10, millis(300)));
        world.fill_disk(1);
        world.commit_more(3);
        world.partition(&[3, 4]);
        world.wait(4 * TIMEOUT + millis(13 * moment)).unwrap();
        world.cuts.clear();
        world.verdict().unwrap().unwrap();
    }
}

#[test]
fn a_machine_that_keeps_failing_to_look_at_the_solvers_files_is_left_out() {
    let mut world = running(4, default_restarts);
    while world.endings.is_empty() {
        let culprit = world.config.culprit(4, 2, 0, Fault::Stalled, "an input cannot be read");
        let agent = world.agent(2).unwrap();
        if let Some(view) = agent.crew.as_ref().and_then(|crew| agent.node.crew(crew.epoch)) {
            view.dead = Some((culprit, false));
        }
        world.wait(millis(10)).unwrap();
    }
    assert_eq!(world.verdict().unwrap().unwrap().restarts, 3);
}

#[test]
fn machines_whose_ranks_keep_dying_are_left_out() {
    for sick in [&[0][..], &[3], &[0, 4]] {
        let mut world = running(7, |world| (world.config.max_restarts, world.config.has_reader) = (10, true));
        world.crash_ranks(8 * TIMEOUT, |_, machine| sick.contains(&machine));
        assert!(sick.iter().all(|machine| world.was_told(&format!("host{machine} is left out"))));
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 3 * sick.len() as u32);
    }
}

#[test]
fn one_gets_them_back_after_a_probation_that_doubles() {
    let mut world = running(3, default_restarts);
    // The job must outlast both.
    world.work_time = Duration::from_secs(3);
    for probation in [1, 2].map(|times| times * PROBATION_TIMEOUTS * TIMEOUT) {
        let since = Some(world.now + millis(500));
        world.crash_ranks(millis(500), |_, machine| machine == 1);
        assert!(!world.run_until(probation, |world| world.whole_since > since).unwrap());
        assert!(world.run_until(8 * TIMEOUT, |world| world.whole_since > since).unwrap());
    }
}

#[test]
fn a_new_leader_knows_who_is_on_probation() {
    for (sick, is_replaced) in [(1, false), (3, false), (3, true)] {
        let mut world = running(7, default_restarts);
        world.work_time = millis(300);
        world.crash_ranks(millis(500), |_, machine| machine == sick);
        world.commit_more(2);
        world.kill(0);
        if is_replaced {
            world.boot(0);
        }
        world.crash_ranks(8 * TIMEOUT, |_, machine| machine == sick);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 3 + 1);
    }
}

#[test]
fn a_crash_that_follows_its_rank_is_the_solvers() {
    let mut world = running(5, default_restarts);
    world.crash_ranks(5 * TIMEOUT, |rank, _| rank == 4);
    world.fail(ErrorKind::Failed, &["giving up after 10 restarts: rank 4 on host2"]);
    assert!([0, 1, 3, 4].iter().all(|machine| !world.was_told(&format!("host{machine} is left out"))));
}

#[test]
fn a_machine_comes_back_with_the_next_progress_if_its_rank_has_died_elsewhere_too() {
    for deaths in [4, 5] {
        let mut world = running(7, |world| (world.config.max_restarts, world.work_time) = (10, millis(300)));
        while world.restarts_told(0).len() < deaths {
            world.crash_ranks(millis(1), |rank, _| rank == 4);
        }
        let since = Some(world.now);
        assert!(world.was_told("host2 is left out"));
        assert!(world.run_until(4 * TIMEOUT, |world| world.whole_since > since).unwrap());
        world.verdict().unwrap().unwrap();
    }
}

#[test]
fn a_rank_that_has_died_once_elsewhere_does_not_shield_a_machine_where_it_keeps_dying() {
    let mut world = running(5, |world| (world.config.max_restarts, world.work_time) = (10, millis(300)));
    world.commit_more(1);
    world.agent(1).unwrap().node.ask_to_leave();
    world.crash_ranks(5 * TIMEOUT, |rank, machine| rank == 2 && machine <= 2);
    assert!(world.was_told("host2 is left out: its ranks keep dying"), "{:?}", world.restarts_told(0));
}

#[test]
fn a_new_job_of_three_machines_does_without_the_ranks_of_its_first() {
    let mut world = World::new(1, 3, 6, Pace::EveryRounds(1));
    default_restarts(&mut world);
    world.boot_all();
    world.crash_ranks(5 * TIMEOUT, |_, machine| machine == 0);
    assert!(world.was_told("host0 is left out: its ranks keep dying"));
    world.verdict().unwrap().unwrap();
}

#[test]
fn a_machine_that_the_job_needs_is_tried_until_the_restarts_are_used_up() {
    let full = running(3, |world| (world.config.max_restarts, world.config.means.room_bytes) = (10, 2));
    for mut world in [full, running(2, default_restarts)] {
        world.crash_ranks(5 * TIMEOUT, |_, machine| machine == 0);
        world.fail(ErrorKind::Failed, &["giving up after 10 restarts: rank 0 on host0"]);
    }
}

#[test]
fn a_machine_whose_links_keep_damaging_bytes_is_left_out() {
    type IsBad = fn(u16, u16) -> bool;
    let cases: [(u16, bool, IsBad, &[u16]); 6] = [
        (3, false, |from, _| from == 0, &[0]),
        (3, false, |_, to| to == 2, &[2]),
        (7, false, |from, to| from == 3 || to == 3, &[3]),
        (5, false, |from, to| (from, to) == (1, 4), &[1]),
        (5, true, |from, to| (from, to) == (0, 4), &[0]),
        (7, false, |from, to| from == 1 || to == 5, &[1, 5]),
    ];
    for (machines, has_reader, is_bad, sick) in cases {
        let mut world = running(machines, |world| {
            (world.config.max_restarts, world.config.has_reader, world.config.timeout) = (10, has_reader, 30 * TIMEOUT);
        });
        world.damage_bytes(is_bad);
        assert!(world.verdict().unwrap().unwrap().restarts <= 3 + 2 * sick.len() as u32);
        assert_eq!(Vec::from_iter(world.last_directive.as_ref().unwrap().excuses.keys().copied()), sick);
        assert!(sick.iter().all(|machine| world.was_told(&format!("host{machine} is left out"))));
    }
}

#[test]
fn damage_on_every_link_still_ends_the_job() {
    for machines in [2, 5] {
        let mut world = running(machines, default_restarts);
        world.damage_bytes(|_, _| true);
        world.fail(ErrorKind::Resumable, &["giving up after 10 restarts", "bytes were damaged"]);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn a_fault_that_passes_in_ten_seconds_does_not_use_up_the_restarts() {
    let mut world = running(2, |world| (world.config.max_restarts, world.config.timeout) = (10, 30 * TIMEOUT));
    world.crash_ranks(10 * TIMEOUT, |_, _| true);
    assert!(world.verdict().unwrap().unwrap().restarts > 4);
}

#[test]
fn faults_do_not_add_up_if_the_job_waits_for_requests_for_a_timeout_between_them() {
    for (idle_time, survives) in [(TIMEOUT * 3 / 2, true), (TIMEOUT / 2, false)] {
        let mut world = running(2, |world| world.config.max_restarts = 2);
        (world.work_time, world.config.pace) = (100 * TIMEOUT, Pace::EveryRounds(100));
        for _ in 0..5 {
            world.kill_rank(1);
            world.wait(TIMEOUT / 2).unwrap();
            world.view(0).into_iter().for_each(|view| view.is_idle = true);
            world.wait(idle_time).unwrap();
        }
        assert_eq!(world.endings.is_empty(), survives);
    }
}

#[test]
fn a_leader_or_a_reader_whose_disk_works_again_gets_its_ranks_back_with_no_restart() {
    for (machines, sick, seed) in [(3, 0, 1), (3, 2, 2), (5, 0, 3), (20, 0, 4)] {
        let mut world = running(machines, |world| (world.config.has_reader, _) = (true, world.rng.seed(seed)));
        world.work_time = millis(300);
        world.fill_disk(sick);
        world.commit_more(3);
        for _ in 0..100 {
            let now = world.now;
            if world.agent(sick).unwrap().node.may_start_afresh(now) {
                break;
            }
            world.wait(world.config.beat()).unwrap();
        }
        let since = Some(world.now);
        world.kill(sick);
        world.boot(sick);
        assert_eq!(world.verdict().unwrap().unwrap().restarts, 0);
        assert!(world.whole_since >= since);
    }
}

#[test]
fn a_new_job_is_not_refused_for_the_memory_of_a_machine_that_stands_aside() {
    let mut world = World::new(1, 4, 8, Pace::EveryRounds(1));
    (world.config.means.room_bytes, world.config.means.need_bytes) = (2, 1);
    world.boot_all();
    world.crash_ranks(TIMEOUT, |_, machine| machine == 3);
    world.verdict().unwrap().unwrap();
}

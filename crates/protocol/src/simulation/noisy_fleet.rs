//! Machines of one core whose speeds differ by nature, as rented ones do. Their strains follow from the layout.

use std::time::Duration;

use fastrand::Rng;

use super::slowness::{long_job, seconds};
use super::world::{World, millis};
use crate::{Price, Strain};

const MACHINES: u16 = 32;
const OWN_RANKS: u16 = 16;

/// A round takes so many times as long as its busiest machine computes.
const ROUND_PER_BUSY_TIME: f32 = 1.4;

const DEAR_MOVE: Duration = Duration::from_secs(42);

struct Fleet {
    world: World,
    rng: Rng,
    speeds: Vec<f32>,
    /// This one makes each round take five times as long.
    lossy: Option<u16>,
    /// What each machine keeps. Second copies travel at 100 MiB a second.
    stored_bytes: u64,
    /// The work that the job has done, and what it would have done with none.
    work: f32,
    unmoved_work: f32,
}

fn any_speed(rng: &mut Rng) -> f32 {
    0.4 + 0.6 * rng.f32()
}

impl Fleet {
    fn new(seed: u64) -> Self {
        Self::of(MACHINES, seed)
    }

    fn of(machines: u16, seed: u64) -> Self {
        let world = long_job(machines, seconds(100), |world| world.config.processes = (machines * OWN_RANKS).into());
        let mut rng = Rng::with_seed(seed);
        let speeds = (0..machines).map(|_| any_speed(&mut rng)).collect();
        Self { world, rng, speeds, lossy: None, stored_bytes: 0, work: 0.0, unmoved_work: 0.0 }
    }

    /// Sixteen machines of one speed that hold gigabytes, so that each new attempt takes `DEAR_MOVE`.
    fn laden(seed: u64) -> Self {
        let mut fleet = Self { stored_bytes: 5500 << 20, speeds: vec![1.0; 16], ..Self::of(16, seed) };
        fleet.world.joining_time = DEAR_MOVE;
        (0..110).for_each(|_| fleet.run_a_second());
        fleet
    }

    fn run_a_second(&mut self) {
        let is_running = self.world.agent(0).unwrap().node.directive().is_running();
        let crews = self.world.agents.iter().map(|agent| agent.as_ref()?.crew.as_ref());
        let loads: Vec<_> = crews.map(|crew| crew.map_or(0.0, |crew| crew.ranks.len() as f32)).collect();
        let round_time = |loads: &[f32]| {
            ROUND_PER_BUSY_TIME * loads.iter().zip(&self.speeds).map(|(load, speed)| load / speed).fold(0.0, f32::max)
        };
        let is_held_up = self.lossy.is_some_and(|machine| loads[usize::from(machine)] > 0.0);
        let round = round_time(&loads).max(OWN_RANKS.into()) * if is_held_up { 5.0 } else { 1.0 };
        self.work += f32::from(is_running) / round;
        self.unmoved_work += 1.0 / round_time(&vec![OWN_RANKS.into(); loads.len()]);
        for ((agent, load), speed) in self.world.agents.iter_mut().zip(loads).zip(&self.speeds) {
            let Some(agent) = agent else { continue };
            let Some(view) = agent.crew.as_ref().and_then(|crew| agent.node.crew(crew.epoch)) else { continue };
            if self.stored_bytes > 0 {
                view.copies = (100 << 20, Price { cost: seconds(1), latency: seconds(1) });
                view.stored_bytes = self.stored_bytes;
            }
            let busy = load / speed / round;
            view.strain = Strain {
                waiting: 1.0 - busy,
                longest_runnable: busy,
                longest_run: 1.0 / round,
                total_runnable: busy * load / 2.0,
                total_run: load / round,
                resent: if self.lossy == Some(agent.ident.machine) { 0.2 } else { 0.0 },
                ..Strain::default()
            };
        }
        self.world.wait(millis(1000)).unwrap();
    }

    /// Each machine gets a new speed about once a minute.
    fn wander(&mut self) {
        for speed in &mut self.speeds {
            if self.rng.u8(..60) == 0 {
                *speed = any_speed(&mut self.rng);
            }
        }
    }

    /// How long it takes until the leader decides to move these machines, at this speed. It runs on until they are out.
    fn time_to_leave(&mut self, machines: &[u16], speed: f32) -> Duration {
        let (began, mut decided) = (self.world.now, None);
        let limit = seconds(if self.stored_bytes > 0 { 400 } else { 250 });
        machines.iter().for_each(|machine| self.speeds[usize::from(*machine)] = speed);
        while self.world.members(0).is_none_or(|members| machines.iter().any(|machine| members.contains(machine))) {
            assert!(self.world.now - began < limit, "{machines:?} stay");
            self.run_a_second();
            let cases = &self.world.agent(0).unwrap().node.directive().probations;
            if machines.iter().all(|machine| cases.keys().any(|(agent, _)| agent.machine == *machine)) {
                decided.get_or_insert(self.world.now - began);
            }
        }
        decided.unwrap()
    }
}

#[test]
fn no_machine_is_left_out_while_the_next_is_nearly_as_slow() {
    for seed in 0..3 {
        let mut fleet = Fleet::new(seed);
        for _ in 0..600 {
            fleet.wander();
            fleet.run_a_second();
        }
        let (moves, warnings) = (fleet.world.began.len() - 1, fleet.world.times_told(0, "is slow"));
        let gain = fleet.work / fleet.unmoved_work;
        assert!(moves == 0 && warnings <= 3, "seed {seed}: {warnings} warnings, {moves} moves, {gain} of the work");
    }
}

#[test]
fn sick_machines_among_them_leave_promptly_and_do_not_hide_each_other() {
    for sick in [&[19][..], &[5, 19], &[3, 4, 5, 6, 7, 8]] {
        let mut fleet = Fleet::new(1);
        let time = fleet.time_to_leave(sick, 0.07);
        assert!(time < seconds(21), "{sick:?}: {time:?}");
        assert_eq!(fleet.world.members(0).unwrap().len(), usize::from(MACHINES) - sick.len());
    }
}

#[test]
fn a_core_that_is_a_little_slow_does_not_hide_lost_packets() {
    for next_speed in [0.55, 0.7] {
        let mut fleet = Fleet::new(1);
        fleet.speeds.fill(1.0);
        (fleet.speeds[3], fleet.lossy) = (next_speed, Some(21));
        assert!(fleet.time_to_leave(&[21], 0.5) < seconds(21) && fleet.world.was_told("packet loss"));
    }
}

#[test]
fn a_move_is_not_made_if_an_heir_would_then_be_nearly_as_slow() {
    for (next_slowest, moves) in [(8, 0), (2, 1)] {
        let mut fleet = Fleet::new(1);
        fleet.speeds.fill(1.0);
        // Its heirs are as full as any will be, so the fullest machine says nothing of the next move.
        fleet.time_to_leave(&[23], 0.1);
        (fleet.speeds[7], fleet.speeds[next_slowest]) = (0.53, 0.68);
        (0..200).for_each(|_| fleet.run_a_second());
        assert_eq!(fleet.world.times_told(0, "to move the ranks of host7"), moves);
    }
}

#[test]
fn a_move_that_has_not_paid_delays_the_next_unless_that_machine_is_very_slow() {
    let next_move = |speed_after_the_first: f32, speed: f32| {
        let mut fleet = Fleet::new(1);
        fleet.speeds.fill(1.0);
        fleet.time_to_leave(&[7], 0.5);
        fleet.speeds.fill(speed_after_the_first);
        (0..40).for_each(|_| fleet.run_a_second());
        fleet.time_to_leave(&[20], speed * speed_after_the_first)
    };
    let [mild, grave] = [0.5, 0.1].map(|speed| (next_move(1.0, speed), next_move(0.5, speed)));
    assert!(mild.1 > mild.0 * 3 / 2 && grave.1 <= grave.0 + seconds(1), "{mild:?}, {grave:?}");
}

#[test]
fn gigabytes_move_once_waiting_has_cost_what_the_move_will() {
    for (speed, follows_a_takeover) in [(0.5, true), (0.25, true), (0.5, false), (0.25, false)] {
        let mut fleet = Fleet::laden(1);
        if follows_a_takeover {
            [14, 15].into_iter().for_each(|machine| fleet.world.destroy(machine));
            (0..100).for_each(|_| fleet.run_a_second());
        }
        // Until ranks have been handed over, only the speed of second copies is known.
        let price = if follows_a_takeover { DEAR_MOVE } else { seconds(55) };
        let wait = fleet.time_to_leave(&[5], speed);
        // Its heirs get an eighth more ranks.
        let lost = wait.mul_f32(1.0 - 1.125 * speed);
        assert!(lost.abs_diff(price) < seconds(3), "{speed}, {follows_a_takeover}: {lost:?} in {wait:?}");
    }
}

#[test]
fn a_dear_move_is_not_undone_for_ten_times_its_price() {
    let mut fleet = Fleet::laden(1);
    fleet.time_to_leave(&[5], 0.25);
    assert!(fleet.world.was_told("tried again after 550s"));
}

#[test]
fn machines_that_have_left_in_two_dear_moves_return_in_one() {
    let mut fleet = Fleet::laden(1);
    for machine in [5, 9] {
        fleet.time_to_leave(&[machine], 0.25);
        fleet.speeds.fill(1.0);
        (0..150).for_each(|_| fleet.run_a_second());
    }
    let attempts = fleet.world.began.len();
    (0..600).for_each(|_| fleet.run_a_second());
    assert_eq!((fleet.world.members(0).unwrap().len(), fleet.world.began.len()), (16, attempts + 1));
}

#[test]
fn spells_that_end_by_themselves_put_off_a_dear_move_but_not_for_good() {
    let mut fleet = Fleet::laden(1);
    for (machine, length) in [(3, 50), (9, 100), (1, 140), (12, 120)] {
        fleet.speeds[machine] = 0.25;
        (0..length).for_each(|_| fleet.run_a_second());
        fleet.speeds[machine] = 1.0;
    }
    assert!(!fleet.world.was_told("to move the ranks"));
    assert!(fleet.time_to_leave(&[5], 0.25) < seconds(320));
}

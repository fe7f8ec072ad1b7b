//! A job does not stop while some of its machines could carry it. Nobody launches anything again here.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::rules::running;
use super::schedules::assert_pass;
use super::world::{Checked, TIMEOUT, World, millis};
use crate::{ErrorKind, Pace};

/// The machines with each lasting fault.
#[derive(Debug, Default)]
struct Ailments {
    lost: Option<u16>,
    full: BTreeSet<u16>,
    /// Ranks die there.
    deadly: BTreeSet<u16>,
}

impl Ailments {
    fn add(&mut self, world: &mut World, rng: &mut Rng) {
        let (machine, other) = (rng.u16(world.all()), rng.u16(world.all()));
        match rng.u8(..5) {
            0 => world.destroy(*self.lost.get_or_insert(machine)),
            1 => {
                world.fill_disk(machine);
                self.full.insert(machine);
            }
            2 => _ = self.deadly.insert(machine),
            3 if machine != other => world.cuts.extend([(machine, other), (other, machine)]),
            _ => world.agent(machine).into_iter().for_each(|agent| agent.node.ask_to_leave()),
        }
    }

    /// Tries every group of machines. It must be a majority that can write, with no cut in it, and with the memory for
    /// all ranks. Two of them must be sound, for the two copies.
    fn leave_a_layout(&self, world: &World) -> bool {
        let can_vote =
            |it: &u16| Some(*it) != self.lost && !self.full.contains(it) && !world.farewells.contains(&(*it, Ok(())));
        (0..1u32 << world.config.machines()).any(|bits| {
            let group: Vec<_> = world.all().filter(|machine| bits >> machine & 1 == 1).filter(can_vote).collect();
            let sound = || group.iter().filter(|machine| !self.deadly.contains(machine));
            let room: u64 = sound().map(|machine| world.config_of(*machine).means.room_bytes).sum();
            world.config.is_majority(group.len())
                && group.iter().all(|one| group.iter().all(|other| world.are_joined(*one, *other)))
                && sound().count() >= 2
                && room >= world.config.processes.into()
        })
    }

    /// Returns whether the job has ended within so many hundredths of a second.
    fn last(&self, world: &mut World, hundredths: u32) -> bool {
        (0..hundredths).any(|_| {
            world.crash_ranks(millis(10), |_, machine| self.deadly.contains(&machine));
            world.endings.retain(|(_, it)| !it.verdict.as_ref().is_err_and(|error| error.kind == ErrorKind::Drained));
            !world.endings.is_empty()
        })
    }
}

fn run_ailments(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, share) = (rng.u16(3..9), rng.u32(1..4));
    let mut world = World::new(rng.u64(..), machines, share * u32::from(machines), Pace::EveryRounds(1));
    (world.config.max_restarts, world.work_time) = (10, millis(300));
    world.rooms = world.all().map(|machine| (machine, u64::from(share) + [0, 1, 3, 1000][rng.usize(..4)])).collect();
    world.boot_all();
    world.commit_more(2);
    let mut ailments = Ailments::default();
    for _ in 0..rng.u8(1..4) {
        ailments.add(&mut world, &mut rng);
        ailments.last(&mut world, [0, 5, 250][rng.usize(..3)]);
    }
    if !ailments.last(&mut world, 200 * TIMEOUT.as_millis() as u32 / 10) {
        return Err("the job hangs".into());
    }
    match world.verdict()? {
        Err(error) if ailments.leave_a_layout(&world) => {
            Err(format!("{ailments:?}, cuts {:?}, rooms {:?}: {error}", world.cuts, world.rooms.values()))
        }
        _ => Ok(()),
    }
}

#[test]
fn random_lasting_faults_stop_no_job_that_has_a_layout() {
    // Two machines on which ranks died passed for a crash of the solver's, and the larger end of a cut was left out.
    assert_eq!([578, 1450].map(run_ailments), [Ok(()), Ok(())]);
    // A sick machine got the ranks that only one which asked to leave had the room for.
    assert_eq!([762, 2133].map(run_ailments), [Ok(()), Ok(())]);
    // A machine was never left out, since its rank had once died elsewhere.
    assert_eq!([6192, 16289, 39460].map(run_ailments), [Ok(()), Ok(()), Ok(())]);
    assert_pass(0..600, run_ailments);
}

#[test]
fn two_deadly_machines_of_four_and_a_cut_stop_no_job() {
    for seed in 0..20 {
        let mut world = running(4, |world| (world.config.max_restarts, _) = (10, world.rng.seed(seed)));
        world.work_time = millis(500);
        world.cuts.extend([(0, 2), (2, 0)]);
        assert!(world.run_until(5 * TIMEOUT, |world| world.members(1).is_some_and(|it| it.len() == 3)).unwrap());
        let staying_end = world.members(1).unwrap().into_iter().find(|machine| machine % 2 == 0).unwrap();
        Ailments { deadly: [staying_end, 3].into(), ..Ailments::default() }.last(&mut world, 20_000);
        world.verdict().unwrap().unwrap();
    }
}

/// Only 1, 2 and 4 reach each other and have the room. Which of them are tried goes by their numbers, so those are shifted.
#[test]
#[should_panic = "giving up waiting"]
fn known_issue_three_cuts_stop_no_job_whose_uncut_majority_has_the_room() {
    for seed in 0..10 {
        let shift = |machine: u16| (machine + seed as u16) % 5;
        let mut world = running(5, |world| {
            (world.config.max_restarts, _) = (10, world.rng.seed(seed));
            world.rooms = (0..).map(shift).zip([2, 4, 4, 2, 2]).collect();
        });
        world.work_time = millis(500);
        let cuts = [(0, 1), (1, 3), (2, 3)].map(|(one, other)| (shift(one), shift(other)));
        world.cuts.extend(cuts.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]));
        world.verdict().unwrap().unwrap();
    }
}

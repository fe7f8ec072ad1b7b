//! Copies that move again and again, amid every other fault.

use std::time::Duration;

use fastrand::Rng;

use super::disk::Restore;
use super::schedules::assert_all_pass;
use super::world::{Checked, World, folder_of, millis};
use crate::Pace;
use crate::mutation::{Mutation, plant};

const MOST_MACHINES: u16 = 10;

impl World {
    /// Ends the launch. The next has other racks and spares, and perhaps more hosts or another order.
    pub fn rearrange(&mut self, rng: &mut Rng) {
        self.black_out();
        self.endings.clear();
        self.set_machines(MOST_MACHINES.min(self.config.machines() + [0, 0, 1, 2][rng.usize(..4)]));
        if rng.bool() {
            let mut folders: Vec<_> = self.all().map(|machine| self.back_up(machine)).collect();
            rng.shuffle(&mut folders);
            for (machine, folder) in self.all().zip(&folders) {
                self.files.lock().unwrap().put_back(&folder_of(machine), folder, Restore::Snapshot);
            }
        }
        self.config.arrangement.spares = [0, 0, 1, 2][rng.usize(..4)];
        self.config.arrangement.racks = (0..self.config.machines() * rng.u16(..2)).map(|_| rng.u16(..4)).collect();
        self.config.pace = [Pace::Timed, Pace::EveryRounds(1), Pace::EveryRounds(20)][rng.usize(..3)];
    }

    /// Whether the ranks of an attempt that began after this time have started, so that each has two copies again.
    pub fn has_copies_since(&self, time: Duration) -> bool {
        self.began.iter().any(|(epoch, began)| *began > time && self.oracle.has_resumed(*epoch))
    }
}

fn run_moves(seed: u64) -> Checked {
    run_moves_with(seed, |_, _| {})
}

/// One of the first machines can hold the whole job, and the others anything from nothing to all.
fn run_unequal_moves(seed: u64) -> Checked {
    run_moves_with(seed, |world, rng| {
        let all = u64::from(world.config.processes);
        world.rooms = (0..MOST_MACHINES).map(|machine| (machine, [0, 1, 2, 3, all, 1000][rng.usize(..6)])).collect();
        world.rooms.insert(rng.u16(world.all()), all);
        world.config.means.need_bytes = rng.u64(..2);
    })
}

/// A disk is destroyed whenever each rank should have two copies, so long as most folders are left.
fn run_moves_with(seed: u64, size_machines: fn(&mut World, &mut Rng)) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let first_machines = rng.u16(3..9);
    let mut world = World::new(rng.u64(..), first_machines, rng.u32(2..14), Pace::EveryRounds(1));
    size_machines(&mut world, &mut rng);
    plant(Some(Mutation::PairNeighbours));
    world.boot_all();
    world.commit_more(3);
    plant(None);
    world.rearrange(&mut rng);
    world.loss_percent = [0, 0, 5][rng.usize(..3)];
    let (mut destructions, mut last_loss) = (Vec::new(), Duration::ZERO);
    for _ in 0..rng.u32(5..30) {
        world.all().filter(|_| rng.u8(..6) > 0).for_each(|machine| world.boot(machine));
        let most_millis = [100, 400, 2500][rng.usize(..3)];
        world.run_until(millis(rng.u64(..most_millis)), |world| !world.farewells.is_empty())?;
        destructions.retain(|time| Some(*time) >= world.whole_since);
        let machine = rng.u16(world.all());
        let drained = std::mem::take(&mut world.farewells).into_iter().filter(|(_, farewell)| farewell.is_ok());
        let mut doomed: Vec<_> = drained.map(|(machine, _)| machine).collect();
        match rng.u8(..14) {
            0 => world.lose_power(machine),
            1 => world.kill_rank(machine),
            2..=4 => world.light_fuse(machine, rng.u64(..30), rng.bool()),
            5 => world.pause(machine, millis(rng.u64(..3000))),
            6 => world.partition(&[machine]),
            7 => world.cuts.clear(),
            8 | 9 => world.agent(machine).into_iter().for_each(|agent| agent.node.ask_to_leave()),
            10 => world.hang_disk(machine, millis(rng.u64(..3000))),
            // A new order would give a drained machine's number to another disk.
            11 if doomed.is_empty() => world.rearrange(&mut rng),
            _ => {}
        }
        if rng.u8(..4) == 0 && world.has_copies_since(last_loss) {
            doomed.push(rng.u16(world.all()));
            last_loss = world.now;
        }
        for machine in doomed {
            if 2 * (destructions.len() + 1) < usize::from(first_machines) {
                world.destroy(machine);
                destructions.push(world.now);
            }
        }
    }
    world.cuts.clear();
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_moves_of_copies_lose_no_commit() {
    // Added hosts that had missed an attempt made a sound folder pass for another history.
    assert_eq!(run_moves(4899), Ok(()));
    assert_all_pass(run_moves);
}

#[test]
fn random_moves_among_unequal_machines_never_stop_for_memory() {
    // A take-over ended with 3 while the large machine was away.
    assert_eq!([1241, 1280].map(run_unequal_moves), [Ok(()), Ok(())]);
    // So it did while that was a spare.
    assert_eq!([1564, 2665].map(run_unequal_moves), [Ok(()), Ok(())]);
    assert_all_pass(run_unequal_moves);
}

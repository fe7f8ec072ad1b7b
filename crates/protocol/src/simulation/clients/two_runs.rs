//! Two runs of one job, whose hosts take each other's addresses. The second is a new one, or goes on from copies of the
//! first one's folders.

use fastrand::Rng;

use crate::Pin;
use crate::mutation::{Mutation, plant};
use crate::simulation::disk::Restore;
use crate::simulation::rules::running;
use crate::simulation::schedules::assert_pass;
use crate::simulation::world::{Checked, TIMEOUT, World, millis};

const HOSTS: u16 = 5;

#[derive(Default)]
struct Client {
    pin: Pin,
    /// The runs that have replied, without repeats.
    histories: Vec<usize>,
    has_new_reply: bool,
}

impl Client {
    /// It is answered by any host that it heeds, if that runs rank 0.
    fn call(&mut self, (run, world): (usize, &mut World), machine: u16, is_given: bool) {
        let Some(node) = world.agent(machine).map(|agent| &agent.node) else { return };
        self.pin.hear(node.served_run(), is_given);
        if self.pin.admits(node.served_run()) && node.directive().is_running() && node.directive().roles.desk == machine
        {
            self.pin.settle();
            self.histories.push(run);
            self.histories.dedup();
            self.has_new_reply = true;
        }
    }
}

/// Equal seeds give equal folders, so the second run's backups are those of the first.
fn two_runs(seed: u64) -> [World; 2] {
    let is_copy = seed.is_multiple_of(2);
    let mut worlds = [seed, seed + u64::from(!is_copy)].map(|seed| running(HOSTS, |world| world.rng.seed(seed)));
    if is_copy {
        let second = &mut worlds[1];
        second.black_out();
        second.all().for_each(|machine| second.put_back(machine, &second.back_up(machine), Restore::CopyAll));
        second.boot_all();
    }
    worlds.iter_mut().for_each(|world| (world.work_time, world.config.max_restarts) = (TIMEOUT, 100));
    worlds
}

fn mix_two_runs(seed: u64) -> Checked {
    let (mut rng, mut worlds) = (Rng::with_seed(seed), two_runs(seed));
    let (mut clients, mut owners) = (Vec::<Client>::new(), [0; HOSTS as usize]);
    for tick in 0..600 {
        let (run, machine) = (rng.usize(..2), rng.u16(..HOSTS));
        match (tick % 150, rng.u8(..3)) {
            (50, 0) => worlds[run].destroy(machine),
            (50, 1) => worlds[run].black_out(),
            (50, _) => worlds[run].kill_rank(machine),
            (100, _) => worlds.iter_mut().for_each(World::boot_all),
            (tick, 0) if tick % 5 == 0 => owners[usize::from(machine)] = run,
            (tick, _) if tick % 20 == 0 => clients.push(Client::default()),
            _ => {}
        }
        worlds.iter_mut().try_for_each(|world| world.wait(millis(20)))?;
        for (client, given) in clients.iter_mut().zip((0..HOSTS).cycle()) {
            let machine = rng.u16(..HOSTS);
            let run = owners[usize::from(machine)];
            client.call((run, &mut worlds[run]), machine, machine == given);
            if client.histories.len() > 1 {
                return Err("a client has replies from both runs".into());
            }
        }
    }
    // Whatever has befallen its own run, each client still knows that for its own.
    for (run, world) in worlds.iter_mut().enumerate() {
        let serves = |world: &World| world.agents.iter().flatten().all(|agent| agent.node.directive().is_running());
        world.run_until(10 * TIMEOUT, serves)?;
        for client in clients.iter_mut().filter(|client| client.histories == [run]) {
            client.has_new_reply = false;
            (0..HOSTS).for_each(|machine| client.call((run, world), machine, false));
            if !client.has_new_reply {
                return Err(format!("a client has lost its own run: {:?}", world.endings));
            }
        }
    }
    if clients.iter().all(|client| client.histories.is_empty()) { Err("nobody was served".into()) } else { Ok(()) }
}

#[test]
fn random_swaps_of_addresses_give_each_client_the_replies_of_one_history() {
    assert_pass(0..12, mix_two_runs);
}

#[test]
fn a_client_that_follows_another_run_or_copies_of_its_own_is_caught() {
    for (mutation, seeds) in [(Mutation::FollowAnyRun, [1, 3, 5]), (Mutation::FollowCopies, [0, 2, 4])] {
        plant(Some(mutation));
        let is_caught =
            seeds.into_iter().any(|seed| mix_two_runs(seed).is_err_and(|error| error.contains("both runs")));
        plant(None);
        assert!(is_caught, "{mutation:?}");
    }
}

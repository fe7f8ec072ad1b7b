//! Random schedules of faults, a crash at every step, and proof that both can fail.

use std::ops::Range;
use std::panic::catch_unwind;

use fastrand::Rng;

use super::disk::Restore;
use super::world::{Agent, Checked, TIMEOUT, World, folder_of, millis};
use crate::Pace;
use crate::mutation::{Mutation, StoreMutation, plant};

const QUICK_SEEDS: Range<u64> = 0..600;

/// Runs one job under faults. It must finish, unless more disks were lost at once than two copies allow for.
fn run_schedule(seed: u64) -> Checked {
    run_adjusted(seed, 1, |_| {})
}

/// A crash in the first write of a ledger made its folder pass for a copy, until a second attempt. A torn
/// write made a ledger pass for one of an earlier release.
#[test]
fn schedules_that_once_failed_keep_every_promise() {
    for seed in [651, 972, 2561, 3943] {
        assert_eq!(run_schedule(seed), Ok(()), "{seed}");
    }
}

/// The same, with the faults so many times as long and as far apart.
pub fn run_adjusted(seed: u64, stretch: u32, adjust: fn(&mut World)) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = [1, 2, 2, 3, 3, 3, 4, 5, 7][rng.usize(..9)];
    let pace = [Pace::Timed, Pace::EveryRounds(1), Pace::EveryRounds(1), Pace::EveryRounds(5)][rng.usize(..4)];
    let mut world = World::new(rng.u64(..), machines, rng.u32(1..10), pace);
    (world.config.shared_storage, world.loss_percent) = (rng.u8(..8) == 0, [0, 0, 1, 5, 20][rng.usize(..5)]);
    adjust(&mut world);
    let has_copies = machines > 1 && !world.config.shared_storage;
    let is_reckless = has_copies && rng.u8(..5) == 0;
    // The machine that stays away for good, the one whose disk is always spared, and when a disk was last harmed.
    let (mut lost, spared, mut harmed) = (None, rng.u16(..machines), None);
    let mut backups = Vec::new();
    world.boot_all();
    for _ in 0..rng.u32(1..30) {
        let most_millis = [30, 300, 2500][rng.usize(..3)];
        world.wait(stretch * millis(rng.u64(..most_millis)))?;
        let (machine, other) = (rng.u16(..machines), rng.u16(..machines));
        let is_repaired = world.whole_since > harmed && lost.is_none();
        if is_repaired {
            world.stop_vouching();
        }
        let may_harm =
            has_copies && if is_reckless { machine != spared && world.whole_since.is_some() } else { is_repaired };
        backups.push((machine, world.back_up(machine)));
        match rng.u8(..20) {
            0 | 1 => world.kill(machine),
            2 => world.lose_power(machine),
            3 => world.black_out(),
            4 | 5 => world.light_fuse(machine, rng.u64(..40), rng.u8(..4) > 0),
            6 => world.pause(machine, stretch * millis(rng.u64(..4000))),
            7 => world.kill_rank(machine),
            8 => drop(world.cuts.insert((machine, other))),
            9 => world.partition(&[machine, other]),
            10 => world.agent(machine).into_iter().for_each(|agent| agent.node.stop()),
            11 | 12 if may_harm => {
                world.destroy(machine);
                harmed = Some(world.now);
            }
            13 if may_harm => {
                let file = ["ledger", "index", "data"][rng.usize(..3)];
                world.files.lock().unwrap().flip_bits(&folder_of(machine).join(file).to_string_lossy(), &mut rng);
                harmed = Some(world.now);
            }
            14 if machines > 2 && is_repaired && !is_reckless => {
                if has_copies {
                    world.destroy(machine)
                } else {
                    world.lose_power(machine)
                }
                lost = Some(machine);
            }
            15 | 16 => world.cuts.clear(),
            17 if may_harm => {
                let old: Vec<_> = backups.iter().filter(|(owner, _)| *owner == machine).collect();
                let how = [Restore::CopyAll, Restore::CopyChanged][rng.usize(..2)];
                world.put_back(machine, &old[rng.usize(..old.len())].1, how);
                harmed = Some(world.now);
            }
            _ => {}
        }
        // A machine never reaches itself through the network.
        world.cuts.retain(|(one, other)| one != other);
        world
            .all()
            .filter(|machine| Some(*machine) != lost && rng.u8(..3) > 0)
            .for_each(|machine| world.boot_as_told(machine));
    }
    world.cuts.clear();
    world.loss_percent = world.loss_percent.min(1);
    let verdict = match lost {
        Some(lost) if machines == 3 => world.finish_with(Some(lost), |world| {
            give_up_save_if_asked(world, lost)?;
            vouch_if_asked(world, lost)
        })?,
        Some(lost) => world.finish_with(Some(lost), |world| give_up_save_if_asked(world, lost))?,
        None => world.finish(None)?,
    };
    match verdict {
        Err(error) if !(is_reckless && error.message.contains("cannot be recovered")) => Err(error.message),
        _ => Ok(()),
    }
}

/// A launch waits for a machine that has a part of its save. The oracle still holds the next one to every commit.
fn give_up_save_if_asked(world: &mut World, lost: u16) -> Checked {
    let asks = |agent: &Agent| {
        let awaited = agent.node.directive().waiting.as_ref();
        awaited.is_some_and(|it| it.machine == lost && it.detail.contains("give that work up with --accept-loss"))
    };
    if world.agents.iter().flatten().any(asks) {
        if world.agents.iter().flatten().filter(|agent| asks(agent)).all(|agent| agent.has_run) {
            return Err("machines that kept running ask for --accept-loss".into());
        }
        world.agents.iter_mut().flatten().for_each(|agent| agent.node.stop());
        world.config.accept_loss = true;
    }
    Ok(())
}

/// Two of three wait for the third if either was launched anew. The user steps in only once both say so, and kills
/// nothing: they must end on a signal.
fn vouch_if_asked(world: &mut World, lost: u16) -> Checked {
    let asks = |agent: &&Agent| {
        let awaited = agent.node.directive().waiting.as_ref();
        awaited.is_some_and(|culprit| culprit.machine == lost && culprit.detail.contains("give --take-over"))
    };
    let asking: Vec<_> = world.agents.iter().flatten().filter(asks).collect();
    if asking.len() < 2 {
        return Ok(());
    }
    if asking.iter().all(|agent| agent.has_run) {
        return Err("two machines that kept running ask for --take-over".into());
    }
    // An agent that has the flag must go on by itself.
    let unvouched = world.agents.iter_mut().flatten().filter(|agent| !agent.has_take_over);
    unvouched.for_each(|agent| agent.node.stop());
    world.config.take_over = true;
    Ok(())
}

#[test]
fn random_schedules_keep_every_promise() {
    assert_all_pass(run_schedule);
}

/// Here others take over long before the timeout.
#[test]
fn random_schedules_with_a_long_timeout_keep_every_promise() {
    assert_all_pass(|seed| run_adjusted(seed, 4, |world| world.config.timeout = 15 * TIMEOUT));
}

pub fn assert_all_pass(run: fn(u64) -> Checked) {
    assert_pass(QUICK_SEEDS, run);
}

pub fn assert_pass(usual_seeds: Range<u64>, run: fn(u64) -> Checked) {
    let chosen = std::env::var("HASHFERRY_SEEDS").ok().map(|text| {
        let (from, to) = text.split_once("..").expect("HASHFERRY_SEEDS is a range, such as 0..10000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let (seeds, threads) =
        (chosen.unwrap_or(usual_seeds), std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8)));
    let failure = |seed: u64| {
        let why = catch_unwind(|| run(seed)).unwrap_or(Err("it panicked".into())).err()?;
        Some(format!("HASHFERRY_SEEDS={seed}..{} repeats this: {why}", seed + 1))
    };
    let failures: Vec<_> = std::thread::scope(|scope| {
        let share = |first| seeds.clone().skip(first).step_by(threads).filter_map(failure).collect::<Vec<_>>();
        let workers: Vec<_> = (0..threads).map(|first| scope.spawn(move || share(first))).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{} seeds fail:\n{}", failures.len(), failures[..failures.len().min(20)].join("\n"));
}

/// Cuts one machine's power at each change to its disk in turn, from the first promise to the last commit, with
/// that of all others or alone. Then its buddy's disk is lost too, so that its own copies have to be right.
#[test]
fn a_crash_at_every_step_loses_no_commit() {
    for (machines, victim) in [(1, 0), (2, 0), (3, 1)] {
        for changes in 0.. {
            let mut world = World::new(changes, machines, 3, Pace::EveryRounds(6));
            world.boot_all();
            world.light_fuse(victim, changes, true);
            world.run_until(millis(20_000), |world| world.agents[usize::from(victim)].is_none()).unwrap();
            if !world.endings.is_empty() {
                assert!(changes > 40, "the fuse must have met the steps of several commits");
                break;
            }
            if changes % 2 == 0 {
                world.black_out();
            }
            if machines > 1 && world.oracle.reported.is_some() {
                world.destroy(victim ^ 1);
            }
            let verdict = world.finish(None);
            assert!(matches!(verdict, Ok(Ok(_))), "{machines} machines, after {changes} changes: {verdict:?}");
        }
    }
}

fn assert_is_caught(mutation: Mutation, seeds: Range<u64>) {
    plant(Some(mutation));
    let is_loss =
        |why: &String| ["cannot be recovered", "did not cut", "reported"].iter().any(|words| why.contains(words));
    let caught = seeds.into_iter().find_map(|seed| Some((seed, run_schedule(seed).err().filter(is_loss)?)));
    plant(None);
    let (seed, why) = caught.expect("no schedule has noticed the bug");
    println!("{mutation:?} is caught by seed {seed}: {why}");
    assert_eq!(run_schedule(seed), Ok(()), "the seed must pass without the bug");
}

#[test]
fn removing_the_sync_is_caught() {
    assert_is_caught(Mutation::Store(StoreMutation::SkipSync), QUICK_SEEDS);
}

#[test]
fn removing_any_other_sync_of_a_commit_is_caught() {
    for name in [Some("index"), Some("index.new"), Some("ledger"), None] {
        assert_is_caught(Mutation::IgnoreSyncs(name), QUICK_SEEDS);
    }
}

#[test]
fn voting_early_is_caught() {
    assert_is_caught(Mutation::Store(StoreMutation::VoteEarly), QUICK_SEEDS);
}

#[test]
fn skipping_the_epoch_check_is_caught() {
    assert_is_caught(Mutation::Store(StoreMutation::SkipEpochCheck), 0..10_000);
}

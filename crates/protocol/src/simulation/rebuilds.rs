//! A job that builds again, since both copies of some ranks are away or gone.

use std::sync::Arc;

use fastrand::Rng;

use super::rules::{running, stopped};
use super::schedules::{assert_all_pass, assert_pass};
use super::world::{Checked, TIMEOUT, World, folder_of, millis};
use crate::mutation::{Mutation, plant};
use crate::{ErrorKind, Pace, Rebuild};

pub const BUILDS_AGAIN: &str = "builds again";

pub fn of_kind(rebuild: Rebuild) -> impl Fn(&mut World) {
    move |world| {
        (world.config.rebuild, world.config.max_restarts) = (rebuild, 10);
        world.recap = (rebuild == Rebuild::WithRecap).then(|| Arc::new(vec![b"a step".to_vec()]));
        world.launcher_has_recap = true;
    }
}

impl World {
    fn wait_for_rebuild(&mut self) {
        assert!(self.run_until(4 * TIMEOUT, |world| world.was_told(BUILDS_AGAIN)).unwrap());
    }
}

#[test]
fn a_job_builds_again_once_a_pair_has_been_away_for_a_timeout() {
    for rebuild in [Rebuild::IfQuick, Rebuild::Always, Rebuild::WithRecap] {
        let mut world = running(6, of_kind(rebuild));
        [1, 4].into_iter().for_each(|machine| world.kill(machine));
        world.wait(TIMEOUT * 3 / 4).unwrap();
        assert!(!world.was_told(BUILDS_AGAIN));
        world.wait_for_rebuild();
        assert_eq!(world.verdict().unwrap().unwrap().resumed_from_round, 0);
    }
}

#[test]
fn so_it_does_if_the_leader_is_one_of_them_or_spares_have_taken_their_place() {
    for (rebuild, pair, are_replaced) in [(Rebuild::IfQuick, [0, 3], false), (Rebuild::WithRecap, [1, 4], true)] {
        let mut world = running(6, of_kind(rebuild));
        pair.into_iter().for_each(|machine| world.destroy(machine));
        if are_replaced {
            world.boot_all();
        }
        world.wait_for_rebuild();
        assert!(world.verdict().unwrap().is_ok());
    }
}

#[test]
fn the_pair_catches_up_when_it_returns_to_that_launch_or_to_the_next() {
    for (commits, is_next_launch) in [(0, false), (0, true), (2, false), (12, true)] {
        let mut world = running(6, of_kind(Rebuild::WithRecap));
        [1, 4].into_iter().for_each(|machine| world.kill(machine));
        world.wait_for_rebuild();
        world.work_time = millis(200);
        world.commit_more(commits);
        if is_next_launch {
            world.black_out();
        }
        let since = Some(world.now);
        world.boot_all();
        world.verdict().unwrap().unwrap();
        assert!(!world.was_told("two histories"));
        assert!(world.whole_since >= since, "{commits} {is_next_launch}");
    }
}

#[test]
fn it_keeps_its_commit_if_building_again_would_lose_something_or_fail() {
    type Adjust = fn(&mut World);
    let cases: [(Rebuild, Adjust); 5] = [
        (Rebuild::Never, |_| {}),
        (Rebuild::WithRecap, |world| world.launcher_has_recap = false),
        (Rebuild::Always, |world| (world.config.means.room_bytes, world.config.means.need_bytes) = (2, 1)),
        // Only its ranks know that.
        (Rebuild::IfQuick, |world| world.config.means.room_bytes = 2),
        // It has run for longer than it may wait.
        (Rebuild::IfQuick, |world| world.work_time = 2 * TIMEOUT),
    ];
    for (rebuild, adjust) in cases {
        let mut world =
            running(6, |world| [&of_kind(rebuild) as &dyn Fn(&mut World), &adjust].iter().for_each(|it| it(world)));
        [1, 4].into_iter().for_each(|machine| world.kill(machine));
        world.fail(ErrorKind::Resumable, &["no other machine holds rank 2"]);
        assert!(world.succeed(None).resumed_from_round >= 8);
    }
}

#[test]
fn at_a_launch_only_a_job_with_nothing_to_lose_builds_again() {
    for rebuild in [Rebuild::IfQuick, Rebuild::Always, Rebuild::WithRecap] {
        let mut world = stopped(6, of_kind(rebuild));
        [1, 4].into_iter().for_each(|machine| world.destroy(machine));
        world.boot_all();
        match rebuild {
            Rebuild::Always => assert!(world.verdict().unwrap().is_ok()),
            _ => drop(world.fail(ErrorKind::Failed, &["cannot be recovered"])),
        }
    }
}

#[test]
fn an_outage_is_no_time_waited_for_those_whose_links_come_back_last() {
    for late in [[1, 4], [0, 3], [1, 2]] {
        let mut world = running(6, of_kind(Rebuild::Always));
        world.all().for_each(|machine| world.partition(&[machine]));
        world.wait(3 * TIMEOUT).unwrap();
        world.cuts.retain(|(one, other)| late.contains(one) || late.contains(other));
        world.wait(TIMEOUT * 3 / 4).unwrap();
        world.cuts.clear();
        assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
        assert!(!world.was_told("take over"), "{late:?}");
    }
}

/// The first host reads a file of points, and the fifth has this one.
fn reading_beside(other_file: u64) -> World {
    running(6, |world| {
        of_kind(Rebuild::Always)(world);
        (world.config.has_reader, world.points_files) = (true, [(0, 7), (4, other_file)].into());
    })
}

#[test]
fn a_job_that_serves_waits_for_its_reader() {
    let mut world = reading_beside(8);
    [0, 3].into_iter().for_each(|machine| world.pause(machine, 5 * TIMEOUT));
    world.wait(4 * TIMEOUT).unwrap();
    assert!(!world.was_told(BUILDS_AGAIN));
    assert!(world.verdict().unwrap().unwrap().resumed_from_round >= 8);
}

#[test]
fn it_builds_again_if_another_host_can_read_the_points() {
    let mut world = reading_beside(7);
    [0, 3].into_iter().for_each(|machine| world.kill(machine));
    world.wait_for_rebuild();
    assert_eq!(world.verdict().unwrap().unwrap().resumed_from_round, 0);
}

#[test]
fn it_waits_as_long_as_its_build_took_but_builds_rather_than_ends() {
    for (step_time, least_wait) in [(TIMEOUT, 3 * TIMEOUT), (2 * TIMEOUT, 5 * TIMEOUT)] {
        let mut world = running(6, |world| {
            of_kind(Rebuild::Always)(world);
            (world.work_time, world.config.max_restarts) = (step_time, 7);
        });
        [1, 4].into_iter().for_each(|machine| world.kill(machine));
        world.wait(least_wait).unwrap();
        assert!(!world.was_told(BUILDS_AGAIN));
        world.wait_for_rebuild();
    }
}

#[test]
fn a_launch_that_serves_gives_up_finished_points_only_if_they_are_gone_and_would_get_the_same_bits() {
    let mut world = stopped(6, of_kind(Rebuild::IfQuick));
    world.config.rebuild = Rebuild::Always;
    [0, 2, 3, 5].into_iter().for_each(|machine| world.boot(machine));
    world.fail(ErrorKind::Resumable, &["no other machine holds", "finished points"]);
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    assert_eq!(world.succeed(None).resumed_from_round, 0);

    let mut world = stopped(6, of_kind(Rebuild::IfQuick));
    (world.config.processes, world.config.resize) = (13, true);
    world.boot_all();
    world.verdict().unwrap().unwrap();
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.config.rebuild = Rebuild::Always;
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered"]);
}

#[test]
fn a_loss_that_no_new_build_can_mend_is_named_once_all_are_there() {
    let mut world = running(6, of_kind(Rebuild::WithRecap));
    world.launcher_has_recap = false;
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "rank 2"]);
}

fn with_stored_recap(world: &mut World) {
    of_kind(Rebuild::WithRecap)(world);
    (world.launcher_has_recap, world.ranks_keep_recap) = (false, true);
}

/// A job with a gradient, whose commits hold a build that a client has ordered.
fn with_clients_build(world: &mut World) {
    with_stored_recap(world);
    (world.config.rebuild, world.config.has_clients) = (Rebuild::Always, true);
}

#[test]
fn forgetting_a_clients_build_is_caught() {
    let run = |mutation| {
        let mut world = running(6, with_clients_build);
        plant(mutation);
        [1, 4].into_iter().for_each(|machine| world.kill(machine));
        let verdict = world.verdict();
        plant(None);
        verdict.map(|verdict| verdict.is_ok() && world.was_told(BUILDS_AGAIN))
    };
    assert_eq!(run(None), Ok(true));
    assert!(run(Some(Mutation::ForgetBuild)).unwrap_err().contains("without the steps"));
}

#[test]
fn a_missing_recap_is_no_empty_one() {
    let mut world = stopped(6, |world| {
        with_clients_build(world);
        world.ranks_keep_recap = false;
    });
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "whether a client has ordered a build"]);

    let mut world = running(6, with_clients_build);
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    assert!(world.run_until(5 * TIMEOUT, |world| world.reported_safe_point() == 0).unwrap());
    world.black_out();
    for machine in [0, 2, 3, 5] {
        world.files.lock().unwrap().ruin(&folder_of(machine).join("recap").to_string_lossy());
    }
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "recap"]);
}

#[test]
fn the_users_leave_to_go_back_costs_nothing_that_a_new_build_keeps() {
    for adjust in [with_stored_recap, with_clients_build] {
        let mut world = stopped(6, adjust);
        [1, 4].into_iter().for_each(|machine| world.destroy(machine));
        world.config.accept_loss = true;
        world.succeed(None);
        assert!(world.was_told(BUILDS_AGAIN));
    }
}

#[test]
fn an_only_copy_is_built_again_if_it_is_proven_damaged_and_not_if_it_is_out_of_sight() {
    let on_shared_storage = || {
        running(3, |world| {
            of_kind(Rebuild::IfQuick)(world);
            world.config.shared_storage = true;
        })
    };
    let mut world = on_shared_storage();
    world.kill(1);
    world.files.lock().unwrap().ruin(&folder_of(1).join("data").to_string_lossy());
    world.boot(1);
    assert!(world.verdict().unwrap().is_ok() && world.was_told(BUILDS_AGAIN));

    let mut world = on_shared_storage();
    world.destroy(1);
    world.boot(1);
    world.fail(ErrorKind::Failed, &["cannot be recovered", "mounted"]);
}

/// A stopped job is launched on most of its hosts, and then on all. No disk is harmed.
fn run_shorter_list(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(5..10);
    let mut world = World::new(rng.u64(..), machines, rng.u32(9..20), Pace::EveryRounds(1));
    [with_stored_recap, with_clients_build][rng.usize(..2)](&mut world);
    world.boot_all();
    world.commit_more(rng.u64(2..9));
    world.black_out();
    let mut folders = Vec::from_iter(world.all().map(|machine| world.back_up(machine)));
    rng.shuffle(&mut folders);
    (0..).zip(&folders).for_each(|(machine, folder)| world.put_in(machine, folder));
    let fewer = rng.u16(machines / 2 + 1..machines);
    world.set_machines(fewer);
    world.boot_all();
    match world.verdict()? {
        Err(error) if !error.message.contains("List them too") => return Err(error.message),
        Err(_) => {
            world.set_machines(machines);
            world.finish(None)?.map_err(|error| error.message)?;
        }
        Ok(_) => {}
    }
    if world.was_told(BUILDS_AGAIN) { Err("a commit was given up while every disk was whole".into()) } else { Ok(()) }
}

#[test]
fn random_shorter_lists_never_make_a_job_build_again() {
    assert_pass(0..100, run_shorter_list);
}

#[test]
fn taking_unlisted_hosts_for_lost_is_caught() {
    plant(Some(Mutation::LoseUnlisted));
    let caught = (0..100).find_map(|seed| run_shorter_list(seed).err());
    plant(None);
    assert!(caught.unwrap().contains("every disk was whole"));
}

#[test]
fn a_launch_that_cannot_build_again_names_the_one_that_keeps_the_steps() {
    let mut world = stopped(6, with_stored_recap);
    [1, 4].into_iter().for_each(|machine| world.destroy(machine));
    world.config.rebuild = Rebuild::IfQuick;
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "with -n 12 and --points"]);
    world.config.rebuild = Rebuild::WithRecap;
    world.succeed(None);
}

#[test]
fn a_grown_job_builds_again_if_a_pair_is_gone_at_its_launch() {
    for (pair, are_replaced) in [([1, 4], true), ([0, 3], true), ([2, 5], false)] {
        let mut world = stopped(6, with_stored_recap);
        pair.into_iter().for_each(|machine| world.destroy(machine));
        world.all().filter(|machine| are_replaced || !pair.contains(machine)).for_each(|machine| world.boot(machine));
        assert!(world.verdict().unwrap().is_ok() && world.was_told(BUILDS_AGAIN));
    }
}

/// A job that has begun to build again, and has stopped before any commit.
fn stopped_in_a_rebuild(machines: u16) -> World {
    let mut world = running(machines, of_kind(Rebuild::WithRecap));
    [1, 1 + machines / 2].into_iter().for_each(|machine| world.destroy(machine));
    assert!(world.run_until(5 * TIMEOUT, |world| world.reported_safe_point() == 0).unwrap());
    world.black_out();
    world.launcher_has_recap = false;
    world
}

#[test]
fn the_steps_outlive_their_launcher_and_its_disk_and_are_never_lost_unseen() {
    let mut world = stopped_in_a_rebuild(6);
    world.destroy(0);
    world.succeed(None);

    let mut world = stopped_in_a_rebuild(6);
    world.config.rebuild = Rebuild::IfQuick;
    world.boot_all();
    world.fail(ErrorKind::Usage, &["--points"]);

    let mut world = stopped_in_a_rebuild(6);
    for machine in [0, 2, 3, 5] {
        world.files.lock().unwrap().ruin(&folder_of(machine).join("recap").to_string_lossy());
    }
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "recap"]);
}

#[test]
fn nor_do_they_go_for_a_failed_read_or_another_p_or_a_launch_that_cannot_grow() {
    let recaps = [0, 2, 3, 5].map(|machine| folder_of(machine).join("recap").to_string_lossy().into_owned());
    for (rebuild, accept_loss) in [(Rebuild::IfQuick, false), (Rebuild::WithRecap, true)] {
        let mut world = stopped_in_a_rebuild(6);
        (world.config.rebuild, world.config.accept_loss) = (rebuild, accept_loss);
        recaps.iter().for_each(|recap| world.files.lock().unwrap().fail_reads(recap, u32::MAX));
        world.boot_all();
        world.fail(ErrorKind::Resumable, &["recap", "may well be whole"]);
        recaps.iter().for_each(|recap| world.files.lock().unwrap().fail_reads(recap, 0));
        world.config.rebuild = Rebuild::WithRecap;
        world.succeed(None);
    }
    let mut world = stopped_in_a_rebuild(6);
    world.config.processes += 1;
    world.boot_all();
    world.fail(ErrorKind::Usage, &["--resize"]);
    (world.config.rebuild, world.config.resize) = (Rebuild::IfQuick, true);
    recaps.iter().for_each(|recap| world.files.lock().unwrap().ruin(recap));
    world.boot_all();
    world.fail(ErrorKind::Failed, &["cannot be recovered", "recap"]);
}

#[test]
fn one_machine_that_is_given_the_others_folders_finds_the_steps_there() {
    for is_own_folder_gone in [false, true] {
        // A shorter list needs most of the folders.
        let mut world = stopped_in_a_rebuild(8);
        match is_own_folder_gone {
            true => world.destroy(0),
            false => world.files.lock().unwrap().purge(&folder_of(0).join("recap").to_string_lossy()),
        }
        world.set_machines(1);
        (world.config.shared_storage, world.config.rebuild) = (true, Rebuild::IfQuick);
        world.boot_all();
        world.fail(ErrorKind::Usage, &["--points"]);
        world.config.rebuild = Rebuild::WithRecap;
        world.succeed(None);
    }
}

#[test]
fn folders_that_build_again_neither_give_way_to_another_run_nor_replace_it() {
    let mut other = World::new(77, 6, 12, Pace::EveryRounds(1));
    other.boot_all();
    other.commit_more(2);
    other.black_out();
    for strangers in [&[1][..], &[1, 2, 3, 4, 5]] {
        let mut world = stopped_in_a_rebuild(6);
        strangers.iter().for_each(|machine| world.put_in(*machine, &other.back_up(*machine)));
        let contents = world.back_up(0);
        world.boot_all();
        world.fail(ErrorKind::Usage, &["two runs", "building again"]);
        assert!(world.back_up(0) == contents);
    }
}

#[test]
fn a_clone_of_a_snapshot_that_has_built_again_does_not_replace_the_job() {
    let [mut world, mut twin] = [(); 2].map(|()| running(6, of_kind(Rebuild::Always)));
    world.commit_more(4);
    world.black_out();
    [1, 4].into_iter().for_each(|machine| twin.kill(machine));
    assert!(twin.run_until(5 * TIMEOUT, |twin| twin.reported_safe_point() == 0).unwrap());
    [0, 2, 3, 5].into_iter().for_each(|machine| world.put_in(machine, &twin.back_up(machine)));
    world.boot_all();
    world.fail(ErrorKind::Usage, &["two histories"]);
}

/// Pairs go away and come back, amid other faults.
fn run_rebuilds(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(5..9);
    let mut world = World::new(rng.u64(..), machines, rng.u32(5..14), Pace::EveryRounds(rng.u64(1..6)));
    of_kind([Rebuild::IfQuick, Rebuild::Always, Rebuild::WithRecap][rng.usize(..3)])(&mut world);
    (world.config.max_restarts, world.loss_percent) = (1000, [0, 0, 5][rng.usize(..3)]);
    world.config.has_reader = world.config.rebuild != Rebuild::IfQuick && seed % 2 == 1;
    if world.config.rebuild == Rebuild::WithRecap && seed % 4 < 2 {
        with_stored_recap(&mut world);
    }
    if world.config.rebuild == Rebuild::Always && seed.is_multiple_of(4) {
        with_clients_build(&mut world);
        world.config.max_restarts = 1000;
    }
    if seed % 5 == 4 {
        world.config.means.room_bytes = world.config.processes.div_ceil(machines.into()).into();
    }
    world.boot_all();
    for _ in 0..rng.u32(3..14) {
        let (machine, told) = (rng.u16(..machines), world.events.len());
        let is_rebuilding = |world: &World| world.events.len() > told && world.oracle.is_about_to_rebuild();
        world.run_until(millis(rng.u64(..2500)), is_rebuilding)?;
        world.wait(millis(rng.u64(..20)))?;
        match rng.u8(..10) {
            0 if seed % 3 == 2 => {
                world.all().for_each(|machine| world.partition(&[machine]));
                world.wait(3 * TIMEOUT)?;
                world.cuts.clear();
                world.partition(&[machine, (machine + machines / 2) % machines]);
            }
            0 => world.black_out(),
            1 => world.light_fuse(machine, rng.u64(..20), true),
            2 => world.kill_rank(machine),
            3 => world.partition(&[machine, (machine + machines / 2) % machines]),
            4..=6 => [machine, (machine + machines / 2) % machines].into_iter().for_each(|one| world.lose_power(one)),
            _ => {
                world.cuts.clear();
                world.boot_all();
            }
        }
    }
    world.cuts.clear();
    // Hosts that have missed the job's end, or were launched again, may be building it once more.
    world.endings.retain(|(_, ending)| ending.verdict.is_err());
    world.finish(None)?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_rebuilds_go_back_only_when_they_say_so_and_keep_the_steps() {
    assert_all_pass(run_rebuilds);
}

/// One folder is harmed at a time, and its machine may stay away for longer than a pair would be awaited.
fn run_single_losses(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(3..8);
    let mut world = World::new(rng.u64(..), machines, rng.u32(3..10), Pace::EveryRounds(rng.u64(1..6)));
    of_kind([Rebuild::IfQuick, Rebuild::Always, Rebuild::WithRecap][rng.usize(..3)])(&mut world);
    world.boot_all();
    let mut harmed = None;
    for _ in 0..3 {
        world.run_until(10 * TIMEOUT, |world| world.whole_since > harmed || !world.endings.is_empty())?;
        world.wait(millis(rng.u64(..100)))?;
        if world.whole_since <= harmed || !world.endings.is_empty() {
            break;
        }
        let machine = rng.u16(..machines);
        if rng.bool() {
            world.destroy(machine);
        } else {
            world.lose_power(machine);
            world.files.lock().unwrap().flip_bits(&folder_of(machine).join("data").to_string_lossy(), &mut rng);
        }
        harmed = Some(world.now);
        world.run_until(millis(rng.u64(..2500)), |world| world.whole_since > harmed)?;
        world.boot_all();
    }
    world.finish(None)?.map_err(|error| error.message)?;
    if world.was_told(BUILDS_AGAIN) { Err("a commit was given up while it had a whole copy".into()) } else { Ok(()) }
}

#[test]
fn random_losses_of_one_copy_never_make_a_job_build_again() {
    assert_all_pass(run_single_losses);
}

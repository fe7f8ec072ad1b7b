//! Hosts that join a running job: as more room, as spares, and in the places of lost ones.

mod first_host;
mod stale_lists;

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use hashferry_control::wire;

use super::joining::{host_named, name_of};
use super::parity::make_it_a_build;
use super::schedules::assert_pass;
use super::world::{Checked, Due, TIMEOUT, World, millis};
use crate::mutation::{Mutation, plant};
use crate::{Application, Decision, Error, ErrorKind, Event, Gossip, Node, Pace, Rebuild, Role, Verdict};

/// A job that has made a commit, and has most of a minute's work left.
fn running(seed: u64, machines: u16, pace: Pace) -> World {
    let mut world = World::new(seed, machines, 12, pace);
    (world.work_time, world.hears_last_words) = (2 * TIMEOUT, false);
    world.boot_all();
    assert!(world.run_until(30 * TIMEOUT, |world| world.reported_safe_point() > 0).unwrap());
    world
}

const EACH_ROUND: Pace = Pace::EveryRounds(1);

impl World {
    fn hosts(&self) -> std::ops::Range<u16> {
        0..self.agents.len() as u16
    }

    /// Whether a host's ranks have started, in an attempt that has every host of its list.
    fn is_seated(&self, host: u16) -> bool {
        let agent = self.agents[usize::from(host)].as_ref().filter(|agent| agent.node.directive().is_running());
        agent.and_then(|agent| agent.crew.as_ref()).is_some_and(|crew| crew.layout.is_whole())
    }

    /// Has a host join, and waits until it has a vote.
    #[track_caller]
    fn take_in(&mut self, role: Role) -> u16 {
        let host = self.join(role);
        assert!(self.pass_until(10 * TIMEOUT, |world| world.is_seated(host)).unwrap(), "{}", self.log(host));
        host
    }

    fn ranks_on(&mut self, host: u16) -> usize {
        self.agent(host).and_then(|agent| agent.crew.as_ref()).map_or(0, |crew| crew.ranks.len())
    }

    /// The hosts of the latest list that a folder has.
    fn present_hosts(&self) -> Vec<u16> {
        let latest = self.joining.stored.values().max_by_key(|list| (list.names.len(), list.changes.count));
        latest.map_or_else(|| self.all().collect(), |list| list.names.iter().map(|name| host_named(name)).collect())
    }

    /// Until then, the shorter list's votes are needed too.
    fn has_committed_on(&self, machines: usize) -> bool {
        let records = self.agents.iter().flatten().filter_map(|agent| agent.node.standing().record);
        2 * records.filter(|record| usize::from(record.machines) == machines).count() > machines
    }

    fn was_replaced(&self, host: u16) -> bool {
        let is_told =
            |error: &Error| error.kind == ErrorKind::Usage && error.message.contains("has taken the place of");
        self.endings.iter().any(|(other, ending)| *other == host && ending.verdict.as_ref().is_err_and(is_told))
    }

    /// As a user would, whom a lost disk has left with half of the votes.
    fn vouch_if_asked(&mut self) {
        let (is_harmed, asks) =
            (self.files.lock().unwrap().is_harmed, |error: &Error| error.message.starts_with("only half"));
        if !self.config.take_over
            && is_harmed
            && self.endings.iter().any(|(_, ending)| ending.verdict.as_ref().is_err_and(asks))
        {
            self.hosts().for_each(|host| self.kill(host));
            self.config.take_over = true;
            self.endings
                .retain(|(_, ending)| !ending.verdict.as_ref().is_err_and(|error| error.kind == ErrorKind::Failed));
        }
    }

    /// Runs the job to its end, as a user would who gives these hosts their commands again, unless they were replaced.
    fn finish_on(&mut self, hosts: &[u16]) -> Checked<Verdict> {
        self.work_time = Duration::ZERO;
        let is_final = |verdict: &&Verdict| {
            let may_go_on =
                |error: &Error| error.kind == ErrorKind::Resumable || error.message.contains("has taken the place of");
            !verdict.as_ref().is_err_and(may_go_on)
        };
        let deadline = self.now + 200 * TIMEOUT;
        while self.now < deadline {
            self.vouch_if_asked();
            if let Some(verdict) = self.endings.iter().map(|(_, ending)| &ending.verdict).find(is_final) {
                return Ok(verdict.clone());
            }
            let wanted = Vec::from_iter(hosts.iter().copied().filter(|host| !self.was_replaced(*host)));
            wanted.into_iter().for_each(|host| self.launch_again(host));
            let endings = self.endings.len();
            self.pass_until(TIMEOUT, |world| world.endings.len() > endings)?;
        }
        Err("the job hangs".into())
    }

    #[track_caller]
    fn succeed_on(&mut self, hosts: &[u16]) {
        let verdict = self.finish_on(hosts);
        assert!(matches!(verdict, Ok(Ok(_))), "{verdict:?}\n{}", self.log(hosts[0]));
    }

    /// Ends each original host in turn, the first one last, and has another take its place. Returns those others.
    fn replace_all(&mut self, end: fn(&mut Self, u16)) -> Vec<u16> {
        let originals = self.all();
        let replace = |host| {
            end(self, host);
            self.take_in(Role::Any)
        };
        let mut heirs = Vec::from_iter(originals.rev().map(replace));
        heirs.reverse();
        heirs
    }

    fn attempts_since(&self, then: Duration) -> usize {
        self.began.values().filter(|began| **began > then).count()
    }
}

#[test]
fn a_host_that_joins_catches_up_behind_the_job_and_costs_one_restart() {
    for machines in [1, 2, 3, 5] {
        let mut world = running(1, machines, EACH_ROUND);
        let since = world.now;
        let host = world.take_in(Role::Any);
        assert_eq!((world.ranks_on(host), world.attempts_since(since)), (12 / usize::from(machines + 1), 1));
        assert!(world.was_told("is catching up") && world.was_told(&format!("which now has {} hosts", machines + 1)));
        assert!(world.restarts_told(0).is_empty());
        world.succeed_on(&Vec::from_iter(world.hosts()));
    }
}

#[test]
fn a_spare_that_joins_takes_the_ranks_of_the_next_host_that_is_lost() {
    let mut world = running(2, 2, EACH_ROUND);
    let spare = world.take_in(Role::Spare);
    assert_eq!([0, 1, spare].map(|host| world.ranks_on(host)), [6, 6, 0]);
    world.commit_more(1);
    world.destroy(0);
    world.commit_more(1);
    assert_eq!(world.ranks_on(spare), 6);
}

#[test]
fn every_host_is_replaced_in_turn_and_the_job_then_outlives_a_power_cut() {
    for machines in [3, 4, 5] {
        let mut world = running(3, machines, EACH_ROUND);
        let heirs = world.replace_all(World::destroy);
        assert_eq!(world.present_hosts(), heirs);
        heirs.iter().for_each(|host| world.lose_power(*host));
        world.succeed_on(&heirs);
    }
}

#[test]
fn a_host_that_has_been_replaced_is_told_so_and_may_join_again() {
    for wakes in [true, false] {
        let mut world = running(4, 3, EACH_ROUND);
        if wakes {
            world.pause(0, 8 * TIMEOUT)
        } else {
            world.lose_power(0)
        }
        let heir = world.take_in(Role::Any);
        let (since, folder) = (world.now, world.back_up(0));
        world.launch_again(0);
        assert!(world.pass_until(10 * TIMEOUT, |world| world.was_replaced(0)).unwrap());
        assert!(world.attempts_since(since) == 0 && (wakes || world.back_up(0) == folder));
        world.endings.clear();
        world.joining.applicants.insert(0, (Role::Any, None));
        assert!(world.pass_until(10 * TIMEOUT, |world| world.is_seated(0)).unwrap());
        world.succeed_on(&[heir, 1, 2, 0]);
    }
}

/// The attempts that follow a report of a replaced host, which another has held up and now passes on.
fn attempts_after_a_late_report() -> usize {
    let mut world = running(15, 4, EACH_ROUND);
    let mut late = world.agent(0).unwrap().node.reports().find(|it| it.from.machine == 3).unwrap().clone();
    world.destroy(3);
    world.take_in(Role::Any);
    (late.serial, late.work) = (u64::MAX, None);
    let since = world.now;
    world.deliver(0, Due::Gossip(1, Gossip::Report(Arc::new(late))));
    world.pass(2 * TIMEOUT).unwrap();
    world.attempts_since(since)
}

#[test]
fn a_replaced_host_is_not_heard_through_others() {
    assert_eq!(attempts_after_a_late_report(), 0);
    plant(Some(Mutation::HeedAnyList));
    assert_ne!(attempts_after_a_late_report(), 0);
}

#[test]
fn hosts_join_beyond_a_full_mesh_and_several_cost_one_restart() {
    let mut world = World::new(16, 15, 40, EACH_ROUND);
    world.work_time = 2 * TIMEOUT;
    world.boot_all();
    world.commit_more(1);
    let (since, added) = (world.now, [(); 5].map(|()| world.join(Role::Worker)));
    assert!(world.pass_until(10 * TIMEOUT, |world| added.iter().all(|host| world.is_seated(*host))).unwrap());
    assert_eq!((world.attempts_since(since), world.ranks_on(added[4])), (1, 2));
    world.destroy(0);
    world.take_in(Role::Any);
    world.succeed_on(&world.present_hosts());
}

#[test]
fn the_host_that_reads_the_points_is_replaced_only_on_the_users_word() {
    let mut world = World::new(17, 3, 12, EACH_ROUND);
    (world.work_time, world.config.has_reader) = (2 * TIMEOUT, true);
    world.boot_all();
    world.commit_more(1);
    world.destroy(0);
    let heir = world.join(Role::Any);
    world.pass(5 * TIMEOUT).unwrap();
    assert!(world.joining.applicants[&heir].1.as_ref().is_some_and(|why| why.contains("host0 reads the points")));
}

/// Whether the first hosts make an attempt by themselves, once all have been replaced.
fn relaunch_the_replaced(machines: u16) -> Checked {
    let mut world = running(5, machines, EACH_ROUND);
    let heirs = world.replace_all(World::lose_power);
    world.commit_more(2);
    world.partition(&heirs);
    // As if their lists had been lost, so that only the ledgers stand in the way.
    world.joining.stored.retain(|host, _| heirs.contains(host));
    world.boot_all();
    world.pass(10 * TIMEOUT)?;
    let refusals = world.endings.iter().filter_map(|(_, ending)| ending.verdict.as_ref().err());
    assert_eq!(refusals.filter(|error| error.message.contains("away or replaced")).count(), usize::from(machines));
    world.endings.clear();
    world.finish_on(&heirs)?.map(drop).map_err(|error| error.message)
}

#[test]
fn the_replaced_hosts_cannot_go_on_by_themselves() {
    assert_eq!([3, 4, 5].map(relaunch_the_replaced), [Ok(()), Ok(()), Ok(())]);
    plant(Some(Mutation::SkipFence));
    assert!(relaunch_the_replaced(3).is_err_and(|why| why.contains("was reported")));
}

/// Two hosts call the one that is cut off from the rest, and the cut heals.
fn join_a_minority() -> Checked<Verdict> {
    let mut world = running(6, 3, EACH_ROUND);
    let joiners = [(); 2].map(|()| world.join(Role::Any));
    world.partition(&[0, joiners[0], joiners[1]]);
    world.pass(6 * TIMEOUT)?;
    world.cuts.clear();
    let verdict = world.finish_on(&[0, 1, 2])?;
    if world.was_replaced(1) || world.was_replaced(2) {
        Err("a host of the majority was replaced".into())
    } else {
        Ok(verdict)
    }
}

#[test]
fn a_minority_gives_no_place_away() {
    assert!(matches!(join_a_minority(), Ok(Ok(_))));
    plant(Some(Mutation::ReplaceAnyHost));
    assert!(!matches!(join_a_minority(), Ok(Ok(_))));
}

#[test]
fn a_host_that_may_hold_the_only_copy_is_replaced_only_on_the_users_word() {
    let mut world = running(7, 6, EACH_ROUND);
    [0, 3].into_iter().for_each(|host| world.lose_power(host));
    let waiting = world.join(Role::Any);
    world.pass(5 * TIMEOUT).unwrap();
    let why = world.joining.applicants.remove(&waiting).and_then(|(_, why)| why).unwrap();
    assert!(why.contains("waits for host0, host3") && why.contains("--in-place-of"), "{why}");
    let heir = world.join(Role::InPlaceOf(name_of(3)));
    world.pass(3 * TIMEOUT).unwrap();
    world.succeed_on(&[0, 1, 2, heir, 4, 5]);
    assert_eq!(world.present_hosts(), [0, 1, 2, heir, 4, 5]);
}

#[test]
fn a_replaced_host_gets_its_place_back_if_the_job_needs_it_before_its_heir_has_a_vote() {
    let mut world = running(11, 3, EACH_ROUND);
    world.lose_power(2);
    let heir = world.join(Role::Any);
    assert!(world.pass_until(10 * TIMEOUT, |world| world.agents[usize::from(heir)].is_some()).unwrap());
    world.lose_power(1);
    world.joining.applicants.insert(2, (Role::InPlaceOf(name_of(heir)), None));
    assert!(world.pass_until(10 * TIMEOUT, |world| world.was_replaced(heir)).unwrap());
    world.succeed_on(&[0, 1, 2]);
}

/// The same, but the replaced host comes back with its old command.
#[test]
#[should_panic = "the job hangs"]
fn known_issue_a_second_loss_just_before_a_replacement_votes_needs_no_option() {
    let mut world = running(11, 3, EACH_ROUND);
    world.lose_power(2);
    let heir = world.join(Role::Any);
    assert!(world.pass_until(10 * TIMEOUT, |world| world.agents[usize::from(heir)].is_some()).unwrap());
    world.lose_power(1);
    world.succeed_on(&[0, 2, heir]);
}

#[test]
fn a_host_that_runs_keeps_its_place_until_it_is_drained() {
    let mut world = running(8, 4, EACH_ROUND);
    let (heir, _) = (world.join(Role::InPlaceOf(name_of(2))), world.join(Role::InPlaceOf("stranger".into())));
    world.pass(3 * TIMEOUT).unwrap();
    assert!(world.joining.applicants[&heir].1.as_ref().is_some_and(|why| why.contains("host2 is not lost")));
    assert!(world.joining.refusals[0].contains("not on the job's list"));
    world.agent(2).unwrap().node.ask_to_leave();
    assert!(world.pass_until(15 * TIMEOUT, |world| world.is_seated(heir)).unwrap());
    assert_eq!(world.present_hosts(), [0, 1, heir, 3]);
}

#[test]
fn a_candidate_that_dies_or_fails_costs_nothing_and_the_next_moves_up() {
    let ends: [fn(&mut World, u16); 2] = [World::destroy, |world, host| {
        world.agent(host).unwrap().node.fail(Error::new(ErrorKind::Usage, "its input differs"))
    }];
    for end in ends {
        let mut world = running(9, 2, EACH_ROUND);
        let (since, [first, second]) = (world.now, [(); 2].map(|()| world.join(Role::Worker)));
        assert!(world.pass_until(TIMEOUT, |world| world.agents.iter().all(Option::is_some)).unwrap());
        let [first, second] = if world.place_of(first) == 2 { [first, second] } else { [second, first] };
        end(&mut world, first);
        assert!(world.pass_until(10 * TIMEOUT, |world| world.is_seated(second)).unwrap());
        assert_eq!((world.present_hosts(), world.attempts_since(since)), (vec![0, 1, second], 1));
    }
}

/// Three hosts become five and are then replaced, in a job that makes no commit by itself meanwhile.
fn grow_and_replace() -> bool {
    let mut world = running(10, 3, Pace::EveryRounds(12));
    let added = [(); 2].map(|()| world.take_in(Role::Worker));
    // An order that is given at once falls within three safe points, and a step takes up to 1.5 s.
    let attempt = world.began.keys().last().copied();
    world.run_until(millis(4600), |world| world.oracle.reported.map(|(epoch, _)| epoch) == attempt).unwrap();
    world.pass(millis(100)).unwrap();
    [0, 1].into_iter().for_each(|host| world.lose_power(host));
    matches!(world.finish_on(&[2, added[0], added[1]]), Ok(Ok(_)))
}

#[test]
fn the_votes_of_added_hosts_count_without_waiting_for_the_jobs_next_commit() {
    assert!(grow_and_replace());
    plant(Some(Mutation::SkipCommitOfList));
    assert!(!grow_and_replace());
}

/// Twelve ranks need twelve bytes. The launchers may know that, or else the ranks find out.
fn outgrown(seed: u64, is_known: bool) -> World {
    let mut world = World::new(seed, 2, 12, EACH_ROUND);
    (world.config.means.room_bytes, world.config.means.need_bytes) = (3, is_known.into());
    (world.config.max_restarts, world.config.wait_for_hosts) = (1, Some(20 * TIMEOUT));
    world.boot_all();
    world.pass(5 * TIMEOUT).unwrap();
    assert!(
        world.events.iter().any(|(.., event)| matches!(event, Event::Outgrown { workers: 2, .. })),
        "{}",
        world.log(0)
    );
    world
}

#[test]
fn a_job_that_outgrows_its_hosts_waits_until_enough_have_joined() {
    for is_known in [false, true] {
        let mut world = outgrown(12, is_known);
        world.join(Role::Any);
        world.pass(5 * TIMEOUT).unwrap();
        assert!(world.endings.is_empty() && world.reported_safe_point() == 0);
        world.join(Role::Any);
        world.succeed_on(&[0, 1, 2, 3]);
        let mut world = outgrown(13, is_known);
        world.fail(ErrorKind::Budget, &["does not fit"]);
        assert!((20 * TIMEOUT..22 * TIMEOUT).contains(&world.now));
    }
}

#[test]
fn a_power_cut_at_any_step_leaves_an_outgrown_job_able_to_take_its_hosts_in() {
    assert_pass(0..240, |seed| {
        let mut world = outgrown(seed, seed % 2 == 0);
        (_, _, world.config.max_restarts) = (world.join(Role::Any), world.join(Role::Any), 1000);
        let goal = world.messages + 2 * seed;
        world.pass_until(10 * TIMEOUT, |world| world.messages >= goal)?;
        world.lose_power((seed / 2 % 4) as u16);
        world.finish_on(&[0, 1, 2, 3])?.map(drop).map_err(|error| error.message)
    });
}

/// Strikes the leader, another old host or the joiner after each few messages of a join. Whoever has lost only power comes back.
#[test]
fn a_death_or_a_cut_at_any_step_of_a_join_loses_no_commit() {
    assert_pass(0..600, |seed| {
        let (step, is_replacement, victim, blow) = (seed / 18, seed % 2 == 0, seed / 2 % 3, seed / 6 % 3);
        let mut world = running(seed, 3 + u16::from(is_replacement), EACH_ROUND);
        if is_replacement {
            world.destroy(3);
            world.commit_more(1);
        }
        let joiner = world.join(Role::Any);
        let (victim, goal) = ([0, 1, joiner][victim as usize], world.messages + 20 * step + seed % 20);
        world.pass_until(10 * TIMEOUT, |world| world.messages >= goal)?;
        match blow {
            0 => world.partition(&[victim]),
            // One more disk may go, since each rank has two copies throughout.
            1 if victim == joiner || !is_replacement => world.destroy(victim),
            _ => world.lose_power(victim),
        }
        world.pass(3 * TIMEOUT)?;
        world.cuts.clear();
        world.finish_on(&[0, 1, 2, joiner])?.map(drop).map_err(|error| error.message)
    });
}

/// Hosts join and fail at random. One disk at a time is lost, and hosts that have been replaced keep coming back.
fn run_schedule(seed: u64, adjust: fn(&mut World)) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let pace = [Pace::Timed, EACH_ROUND, EACH_ROUND, Pace::EveryRounds(5)][rng.usize(..4)];
    let mut world = World::new(rng.u64(..), [1, 2, 3, 3, 3, 4, 5][rng.usize(..7)], rng.u32(1..14), pace);
    (world.loss_percent, world.work_time) = ([0, 0, 1, 5, 20][rng.usize(..5)], TIMEOUT);
    adjust(&mut world);
    world.boot_all();
    let (mut destroyed, mut harmed) = (Vec::new(), None);
    for _ in 0..rng.u32(1..50) {
        let most_millis = [30, 300, 2500][rng.usize(..3)];
        world.pass(millis(rng.u64(..most_millis)))?;
        let (host, other, present) = (rng.u16(world.hosts()), rng.u16(world.hosts()), world.present_hosts());
        // A host that has been replaced is as good as a lost disk, until its heir has caught up.
        let replaces = |event: &Event| matches!(event, Event::Notice(notice) if notice.contains("takes the place of"));
        harmed = harmed.max(world.events.iter().rfind(|(.., event)| replaces(event)).map(|(time, ..)| *time));
        match rng.u8(..20) {
            0 => world.kill(host),
            1 | 2 => world.lose_power(host),
            3 if rng.bool() => world.hosts().for_each(|host| world.lose_power(host)),
            4 => world.light_fuse(host, rng.u64(..40), true),
            5 | 6 => world.pause(host, millis(rng.u64(..6000))),
            7 if host != other => drop(world.cuts.insert((host, other))),
            8 | 9 => world.partition(&[host, other]),
            10..=12 => world.cuts.clear(),
            13 if world.whole_since > harmed
                && world.has_committed_on(present.len())
                && present.len() > 2
                && present.contains(&host) =>
            {
                world.destroy(host);
                world.joining.places.insert(host, world.place_of(host));
                (harmed, _) = (Some(world.now), destroyed.push(host));
                world.join(Role::Any);
            }
            14..=17 if world.agents.len() < 12 => {
                _ = world.join([Role::Any, Role::Any, Role::Worker, Role::Spare][rng.usize(..4)].clone())
            }
            _ => {}
        }
        let back = world.hosts().filter(|host| !destroyed.contains(host) && rng.u8(..4) == 0);
        Vec::from_iter(back).into_iter().for_each(|host| world.launch_again(host));
    }
    world.cuts.clear();
    world.loss_percent = world.loss_percent.min(1);
    // An empty host under the old name stands for the user's word that a disk is gone.
    world.finish_on(&Vec::from_iter(world.hosts()))?.map(drop).map_err(|error| error.message)
}

#[test]
fn random_schedules_with_joins_keep_every_promise() {
    assert_pass(0..200, |seed| run_schedule(seed, |_| {}));
}

/// A job on one host restarted for candidates that stood behind one which was cut off, and then went on without them.
#[test]
fn candidates_behind_one_that_is_cut_off_cost_no_restart() {
    let mut world = running(18, 1, EACH_ROUND);
    let (since, added) = (world.now, [(); 3].map(|()| world.join(Role::Worker)));
    assert!(world.pass_until(TIMEOUT, |world| world.agents.iter().all(Option::is_some)).unwrap());
    let first = *added.iter().find(|host| world.place_of(**host) == 1).unwrap();
    world.agent(first).unwrap().node.note_stalls([(2, TIMEOUT)].into());
    world.pass(5 * TIMEOUT).unwrap();
    assert_eq!(world.attempts_since(since), 0);
    world.agent(first).unwrap().node.note_stalls([].into());
    assert!(world.pass_until(5 * TIMEOUT, |world| added.iter().all(|host| world.is_seated(*host))).unwrap());
}

#[test]
fn random_joins_in_a_build_with_saves_and_parity_keep_every_promise() {
    assert_pass(0..100, |seed| run_schedule(seed, make_it_a_build));
}

#[test]
fn random_joins_keep_every_promise_if_the_job_may_build_again_and_takes_over_early() {
    assert_pass(0..100, |seed| {
        run_schedule(seed, |world| (world.config.rebuild, world.config.timeout) = (Rebuild::IfQuick, 6 * TIMEOUT))
    });
}

/// Whatever decodes is either passed over, or taken without a panic. Only a host with the secret can send these.
#[test]
fn spoilt_lists_and_applications_do_not_break_an_agent() {
    let mut world = running(14, 3, EACH_ROUND);
    world.destroy(1);
    world.take_in(Role::Any);
    world.join(Role::Spare);
    assert!(world.pass_until(TIMEOUT, |world| world.agents[4].is_some()).unwrap());
    let (list, mut rng) = (world.agent(4).unwrap().node.host_list().clone(), Rng::with_seed(14));
    let application = Application { name: name_of(9), role: Role::InPlaceOf(name_of(2)) };
    let frames = [
        wire::encode(&Gossip::Hosts(list.clone(), None)),
        wire::encode(&application),
        wire::encode(&Decision::Placed(list)),
    ];
    let (config, mut taken) = (Arc::new(world.config_of(2)), 0);
    for _ in 0..20_000 {
        let mut frame = frames[rng.usize(..3)].clone();
        for _ in 0..rng.u8(1..3) {
            let place = rng.usize(4..frame.len());
            frame[place] = [rng.u8(..), rng.u8(..4), frame[place] ^ 1][rng.usize(..3)];
        }
        let mut node = Node::new(config.clone(), 1, Default::default(), None, Duration::ZERO);
        if let Ok(gossip @ Gossip::Hosts(..)) = wire::receive(&frame[..]) {
            node.hear(0, gossip, Duration::ZERO);
        }
        if let Ok(Decision::Placed(list)) = wire::receive(&frame[..]) {
            node.hear_list(list, None, Duration::ZERO);
        }
        if let Ok(application) = wire::receive(&frame[..]) {
            node.apply(application, Duration::ZERO);
        }
        (0..12).for_each(|beats| drop(node.step(beats * config.beat())));
        taken += usize::from(node.host_list().edition() != 0);
    }
    assert!((1000..19_000).contains(&taken), "{taken}");
}

//! Verdicts, from reports of different ages.

use std::sync::Arc;
use std::time::Duration;

use hashferry_store::Epoch;

use super::blame::{Diagnosis, Finding, Scene};
use super::membership::Membership;
use super::message::{Report, Work};
use super::*;
use crate::simulation::config;
use crate::{CrewState, RankList};

/// A leader of machines that run a rank each.
struct Leader {
    config: Config,
    membership: Membership,
    diagnosis: Diagnosis,
    now: Duration,
}

impl Leader {
    fn new() -> Self {
        Self::of(2)
    }

    fn of(machines: u16) -> Self {
        let now = Duration::ZERO;
        Self {
            config: config(machines, machines.into(), Pace::Timed),
            membership: Membership::new(now),
            diagnosis: Diagnosis::new(now),
            now,
        }
    }

    /// Hears all machines one beat later, and returns the verdict.
    fn beat(&mut self, crews: impl IntoIterator<Item = CrewView>) -> Option<String> {
        self.now += self.config.beat();
        let members: Vec<_> = (0..self.config.machines()).map(|machine| Ident { machine, life: 0 }).collect();
        for (from, crew) in members.iter().copied().zip(crews) {
            let work = Some(Work { crew, ..Work::default() });
            self.membership.hear(Arc::new(Report { from, work, ..Report::default() }), self.now);
        }
        let Self { config, membership, diagnosis, now } = self;
        let (works, layout): (Vec<_>, _) =
            (membership.works(&members, Epoch::default()).collect(), Layout::home(config));
        let scene = Scene {
            config,
            membership,
            members: &members,
            works: &works,
            layout: &layout,
            round: 0,
            patience: config.timeout,
            reserves: 0,
            now: *now,
        };
        diagnosis.look(&scene, true).map(|(Finding::Guilty(culprit, _) | Finding::Suspect(culprit))| culprit.detail)
    }

    /// Rank 1 waits for rank 0, which computes for longer than any limit.
    fn after_a_long_wait() -> Self {
        let mut leader = Self::new();
        while leader.now < 20 * leader.config.timeout {
            assert_eq!(leader.beat([CrewView::default(), waiting(1, 0, leader.now)]), None);
        }
        leader
    }
}

fn waiting(rank: u32, on: u32, age: Duration) -> CrewView {
    CrewView { stuck: RankList::from_iter([Stuck { rank, on, age }]), ..CrewView::default() }
}

fn finished(rank: u32) -> CrewView {
    CrewView { early: RankList::from_iter([rank]), ..CrewView::default() }
}

#[test]
fn a_wait_for_a_finished_rank_is_a_deadlock_only_a_timeout_after_it_finished() {
    let mut leader = Leader::after_a_long_wait();
    let due = leader.now + leader.config.timeout;
    // Its last frame may be on its way, or may have arrived since the other machine looked.
    while leader.now < due {
        assert_eq!(leader.beat([finished(0), waiting(1, 0, leader.now)]), None);
    }
    let verdict = leader.beat([finished(0), waiting(1, 0, leader.now)]);
    assert_eq!(verdict.unwrap(), "it waits for rank 0, which has finished");
}

#[test]
fn a_leader_that_was_paused_makes_no_cycle_of_an_old_report_and_a_new_one() {
    let mut leader = Leader::after_a_long_wait();
    let (before, pause) = (leader.now, 3 * leader.config.timeout);
    leader.now += pause;
    leader.membership.forgive_pause(pause, leader.now);
    // Meanwhile the two ranks have changed parts, and only one machine's news of that has been read.
    assert_eq!(leader.beat([waiting(0, 1, pause / 2), waiting(1, 0, before)]), None);
    assert_eq!(leader.beat([waiting(0, 1, pause / 2), CrewView::default()]), None);
}

#[test]
fn a_wait_for_a_rank_that_is_held_back_is_a_deadlock_only_from_short_of_the_cut() {
    let verdict = |safe_point| {
        let mut leader = Leader::after_a_long_wait();
        let held_back = RankList::from_iter([HeldBack { rank: 0, safe_point: 9, age: leader.now }]);
        let ahead = CrewView { held_back, last_cut: 5, rearmost: Some((9, 0)), ..CrewView::default() };
        leader.beat([ahead, CrewView { rearmost: Some((safe_point, 1)), ..waiting(1, 0, leader.now) }])
    };
    assert_eq!([5, 8].map(verdict), [None, None]);
    assert!(verdict(4).unwrap().contains("rank 0 has made a cut that rank 1 has not reached"));
}

#[test]
fn a_wait_for_a_rank_that_is_not_served_is_a_deadlock_only_from_short_of_its_cut() {
    let is_named = |safe_point| {
        let mut leader = Leader::after_a_long_wait();
        let unserved = RankList::from_iter([Unserved { rank: 0, cut: 5, age: leader.now }]);
        let ahead = CrewView { unserved, last_cut: 9, rearmost: Some((9, 0)), ..CrewView::default() };
        leader.beat([ahead, CrewView { rearmost: Some((safe_point, 1)), ..waiting(1, 0, leader.now) }]).is_some()
    };
    assert_eq!([4, 5, 8].map(is_named), [true, false, false]);
}

#[test]
fn a_rank_that_joins_within_a_lull_of_the_others_is_not_mentioned() {
    let (mut leader, crew) = (Leader::new(), CrewView::default);
    let verdicts = [(); 5].map(|()| {
        leader.beat([CrewState { joined: 1, ..CrewState::default() }.into(), CrewView { missing: Some(1), ..crew() }])
    });
    assert_eq!(verdicts.map(|verdict| verdict.is_some()), [false, false, false, false, true]);
}

#[test]
fn a_cycle_is_named_once_its_last_wait_is_a_timeout_old() {
    let mut leader = Leader::after_a_long_wait();
    let closed = leader.now;
    while leader.now - closed < leader.config.timeout {
        assert_eq!(leader.beat([waiting(0, 1, leader.now - closed), waiting(1, 0, leader.now)]), None);
    }
    let verdict = leader.beat([waiting(0, 1, leader.now - closed), waiting(1, 0, leader.now)]);
    assert_eq!(verdict.unwrap(), "it waits for rank 1, which waits for it");
}

#[test]
fn whatever_waits_ranks_show_they_are_deadlocked_only_a_timeout_after_the_last_has_stopped_computing() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut leader = Leader::of(rng.u16(2..12));
        let Config { processes, timeout, .. } = leader.config;
        // Until when each computes, and whom it then shows a wait for, unless it has finished.
        let mut draw = |rank| {
            let on = (rank == 0 || rng.u8(..4) > 0).then(|| rng.u32(..processes));
            (2 * timeout + leader.config.beat() * rng.u32(..100), on)
        };
        let fates: Vec<_> = (0..processes).map(&mut draw).collect();
        let due = fates.iter().map(|(until, _)| *until).max().unwrap() + timeout;
        while leader.now < due {
            let now = leader.now + leader.config.beat();
            let crew = |(rank, (until, on)): (u32, &(Duration, Option<u32>))| {
                let age = now.checked_sub(*until)?;
                Some(on.map_or_else(|| finished(rank), |on| waiting(rank, on, age)))
            };
            let verdict = leader.beat((0..).zip(&fates).map(|fate| crew(fate).unwrap_or_default()));
            assert_eq!(verdict.is_some(), now == due, "seed {seed}: {verdict:?}");
        }
    }
}

#[test]
fn the_machine_that_has_lost_all_its_links_is_named() {
    for victim in 0..5 {
        let mut leader = Leader::of(5);
        let crews = [0, 1, 2, 3, 4].map(|machine| {
            let blamed = if machine == victim { (victim + 1) % 5 } else { victim };
            let symptom = Some(leader.config.culprit(blamed.into(), blamed, 1, Fault::CutOff, blamed.to_string()));
            CrewView::from(CrewState { symptom, ..CrewState::default() })
        });
        assert_eq!((0..20).find_map(|_| leader.beat(crews.clone())), Some(victim.to_string()));
    }
}

//! The protocol's pure functions. The rest is tested by the simulation.

use std::collections::BTreeSet;
use std::time::Duration;

use super::message::Commits;
use super::pace::Pacer;
use super::*;
use crate::Progress;
use crate::simulation::config;
use crate::store::Point;

#[test]
fn a_thousand_machines_have_few_links_and_short_paths() {
    let (mut reached, mut hops) = (BTreeSet::from([0]), 0);
    while reached.len() < 1000 {
        reached = reached.iter().flat_map(|&machine| neighbours(machine, 1000)).chain(reached.clone()).collect();
        hops += 1;
    }
    assert!(hops <= 6);
    for machine in 0..1000 {
        let near = neighbours(machine, 1000);
        assert!(near.len() <= 20 && near.iter().all(|&other| neighbours(other, 1000).contains(&machine)));
    }
}

#[test]
fn every_rank_is_kept_by_two_members_and_stays_home_if_it_can() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let config = config(rng.u16(2..40), rng.u32(1..200), Pace::Timed);
        let members: Vec<_> = (0..config.machines()).filter(|machine| *machine < 2 || rng.u8(..4) > 0).collect();
        let (home, layout) = (Layout::home(&config), Layout::new(&config, members.clone()));
        let mut kept: Vec<_> = members.iter().flat_map(|&machine| layout.kept_by(machine)).collect();
        kept.sort_unstable();
        assert_eq!(kept, (0..config.processes).flat_map(|rank| [rank; 2]).collect::<Vec<_>>());
        assert!(
            home.machine_of.iter().zip(&layout.machine_of).all(|(home, now)| home == now || !members.contains(home))
        );
    }
}

/// The seconds at which a job without cheap safe points commits, in its first 200.
fn commit_seconds(private_bytes: u64, stall: Duration) -> Vec<u64> {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    let (mut crew, mut seconds) = (CrewView { private_bytes, ..CrewView::default() }, Vec::new());
    for tenths in 1..2000 {
        crew.held = (commits.turn, tenths);
        if commits.order.number > seconds.len() as u64 && tenths >= commits.order.any_from {
            commits.committed = Some(Point { safe_point: tenths, round: 0, obeyed: commits.order.number });
            crew.stall += stall;
            seconds.push(tenths / 10);
        }
        pacer.step(&mut commits, &[&crew], false, Duration::from_millis(100 * tenths));
    }
    seconds
}

#[test]
fn commits_come_within_ten_seconds_and_dear_ones_no_sooner_than_they_must() {
    let gaps =
        |seconds: Vec<u64>| [&[0], &seconds[..]].concat().windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
    let cheap = gaps(commit_seconds(100 << 20, Duration::from_millis(50)));
    assert!(cheap.len() >= 20 && cheap.iter().all(|gap| (8..=10).contains(gap)), "{cheap:?}");
    let dear = gaps(commit_seconds(4_000_000_000, Duration::from_secs(4)));
    assert!(dear.len() >= 20 && dear[1..].iter().all(|gap| (9..=10).contains(gap)), "{dear:?}");
}

#[test]
fn a_cheap_commit_does_not_make_the_next_dear_one_late() {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    // In tenths of a second: a cheap safe point comes every 130, and any other takes 30 to commit.
    let (mut cut, mut obeyed, mut safe_since, mut at_risk) = (None, 0, 0, Vec::new());
    for tenths in 1..2000 {
        let (order, is_cheap) = (commits.order, tenths % 130 == 0);
        if order.number > obeyed && tenths >= if is_cheap { order.cheap_from } else { order.any_from } {
            (cut, obeyed, crew.last_cut) = (Some(tenths + if is_cheap { 1 } else { 30 }), order.number, tenths);
        }
        if cut == Some(tenths) {
            commits.committed = Some(Point { safe_point: crew.last_cut, round: 0, obeyed });
            at_risk.push(tenths - std::mem::replace(&mut safe_since, crew.last_cut));
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], false, Duration::from_millis(100 * tenths));
    }
    assert!(at_risk.len() > 20 && at_risk[1..].iter().all(|tenths| *tenths <= 100), "{at_risk:?}");
}

#[test]
fn after_a_commit_that_outlasts_the_bound_the_ranks_run_their_full_time() {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    // In tenths of a second: every commit takes 300.
    let (mut committed, mut runs) = (0, Vec::new());
    for tenths in 1..3000 {
        if commits.order.number > runs.len() as u64 && tenths >= commits.order.any_from {
            crew.last_cut = tenths;
            runs.push(tenths - committed);
        }
        if crew.last_cut > 0 && tenths == crew.last_cut + 300 {
            commits.committed = Some(Point { safe_point: crew.last_cut, round: 0, obeyed: commits.order.number });
            committed = tenths;
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], false, Duration::from_millis(100 * tenths));
    }
    assert!(runs.len() > 5 && runs.iter().all(|tenths| (75..=95).contains(tenths)), "{runs:?}");
}

#[test]
fn a_rank_that_is_held_back_short_of_a_cheap_cut_is_sent_on() {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    for tenths in 1..110 {
        // The rank in front cuts after 5 s, and the one behind it runs out of time.
        crew.last_cut = if tenths < 50 { 0 } else { 50 };
        if tenths == 100 {
            assert_eq!((commits.order.number, commits.order.any_from), (1, u64::MAX));
            crew.held_back = Arc::new(vec![HeldBack { rank: 1, safe_point: 48, age: Duration::ZERO }]);
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], false, Duration::from_millis(100 * tenths));
    }
    assert!(commits.order.number == 1 && commits.order.any_from < u64::MAX && commits.turn.is_multiple_of(2));
}

/// The tenth of a second at which a job is first told to cut, if that is within 12 s.
fn first_order_tenths(percent_done: impl Fn(u64) -> u64) -> Option<u64> {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    (1..120).take_while(|tenths| percent_done(*tenths) < 100).find(|&tenths| {
        let progress = Some(Progress { work_done: percent_done(tenths), work_total: 100, ..Progress::default() });
        let crew = CrewView { progress, ..CrewView::default() };
        pacer.step(&mut commits, &[&crew], false, Duration::from_millis(100 * tenths));
        commits.turn > 0
    })
}

#[test]
fn a_short_job_makes_only_its_last_commit_unless_it_outstays_its_word() {
    assert_eq!(first_order_tenths(|tenths| 100 * tenths / 85), None);
    assert_eq!(first_order_tenths(|tenths| 100 * tenths / 110), Some(40));
    assert_eq!(first_order_tenths(|_| 0), Some(40));
    assert_eq!(first_order_tenths(|tenths| (2 * tenths).min(99)), Some(90));
}

#[test]
fn a_large_state_brings_the_first_commit_forward_and_never_puts_it_off() {
    let first = |private_bytes| commit_seconds(private_bytes, Duration::from_secs(4))[0];
    assert_eq!([100 << 20, 8_000_000_000, 1 << 40].map(first), [8, 5, 2]);
}

//! The protocol's pure functions. The rest is tested by the simulation.

use std::collections::BTreeSet;
use std::time::Duration;

use hashferry_control::Exposure;
use hashferry_store::Point;

use super::message::Commits;
use super::pace::Pacer;
use super::*;
use crate::Progress;
use crate::{CrewState, RankList};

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

/// The seconds at which a job without cheap safe points commits, in its first 200.
fn commit_seconds(private_bytes: u64, stall: Duration) -> Vec<u64> {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    let (mut crew, mut seconds) = (CrewView { private_bytes, ..CrewView::default() }, Vec::new());
    for tenths in 1..2000 {
        crew.held = (commits.turn, tenths);
        if commits.order.number > seconds.len() as u64 && tenths >= commits.order.any_from {
            commits.committed = Some(Point { safe_point: tenths, obeyed: commits.order.number, ..Point::default() });
            crew.stall += stall;
            seconds.push(tenths / 10);
        }
        pacer.step(&mut commits, &[&crew], None, Duration::from_millis(100 * tenths));
    }
    seconds
}

#[test]
fn commits_come_within_ten_seconds_unless_they_would_cost_a_tenth() {
    let gaps =
        |seconds: Vec<u64>| [&[0], &seconds[..]].concat().windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
    let cheap = gaps(commit_seconds(100 << 20, Duration::from_millis(50)));
    assert!(cheap.len() >= 20 && cheap.iter().all(|gap| (8..=10).contains(gap)), "{cheap:?}");
    let dear = gaps(commit_seconds(4_000_000_000, Duration::from_secs(4)));
    assert!(dear.len() >= 4 && dear[1..].iter().all(|gap| (40..=41).contains(gap)), "{dear:?}");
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
            commits.committed = Some(Point { safe_point: crew.last_cut, obeyed, ..Point::default() });
            at_risk.push(tenths - std::mem::replace(&mut safe_since, crew.last_cut));
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], None, Duration::from_millis(100 * tenths));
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
            commits.committed =
                Some(Point { safe_point: crew.last_cut, obeyed: commits.order.number, ..Point::default() });
            committed = tenths;
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], None, Duration::from_millis(100 * tenths));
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
            crew.held_back = RankList::from_iter([HeldBack { rank: 1, safe_point: 48, age: Duration::ZERO }]);
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], None, Duration::from_millis(100 * tenths));
    }
    assert!(commits.order.number == 1 && commits.order.any_from < u64::MAX && commits.turn.is_multiple_of(2));
}

/// One rank that keeps its side of the bound, for 2,000 s. Returns, for each tenth of a second, whether the bound was
/// waived and whether the rank waited.
fn bounded_run(latency_tenths: impl Fn(u64) -> u64, is_at_fault: bool) -> Vec<(bool, bool)> {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    let (mut exposure, mut obeyed, mut due) = (Exposure::default(), 0, 0);
    let tenth = |tenths| {
        let (now, order) = (Duration::from_millis(100 * tenths), commits.order);
        if tenths == due {
            commits.committed = Some(Point { safe_point: crew.last_cut, obeyed, ..Point::default() });
        }
        exposure.run_until(now);
        let committed = commits.committed.map_or(0, |point| point.safe_point);
        let waits = exposure.must_wait(committed, order, obeyed) && !commits.is_waived;
        if order.number > obeyed && tenths >= order.any_from {
            (obeyed, crew.last_cut, due) = (order.number, tenths, tenths + latency_tenths(tenths));
            exposure.note_cut(tenths);
        }
        crew.held = (commits.turn, tenths);
        crew.held_back = RankList::from_iter(waits.then_some(HeldBack { rank: 0, safe_point: tenths, age: now }));
        pacer.note_fault(is_at_fault, now);
        pacer.step(&mut commits, &[&crew], None, now);
        (commits.is_waived, waits)
    };
    (1..20_000).map(tenth).collect()
}

fn tenths_waited(run: &[(bool, bool)]) -> usize {
    run.iter().filter(|(_, waits)| *waits).count()
}

#[test]
fn a_disk_that_stays_slow_is_waited_for_only_once() {
    for latency_tenths in [70, 300] {
        let run = bounded_run(|_| latency_tenths, false);
        assert!(run[400..].iter().all(|(is_waived, _)| *is_waived), "{latency_tenths}");
        assert!((30..=70).contains(&tenths_waited(&run)), "{}", tenths_waited(&run));
    }
}

#[test]
fn prompt_commits_end_a_waiver_and_a_long_run_can_afford_a_very_late_one() {
    let run = bounded_run(|tenths| if tenths < 1000 || (15_000..15_100).contains(&tenths) { 300 } else { 10 }, false);
    assert!(run[1000].0 && run[1600..].iter().all(|(is_waived, _)| !is_waived));
    assert!(tenths_waited(&run[1600..15_000]) == 0 && tenths_waited(&run[15_000..]) > 250);
}

#[test]
fn commits_that_are_slow_by_turns_cost_no_more_than_a_tenth() {
    let run = bounded_run(|tenths| if tenths % 700 < 400 { 10 } else { 200 }, false);
    assert!(tenths_waited(&run) <= 30 + run.len() / 10, "{}", tenths_waited(&run));
}

#[test]
fn waiting_for_a_culprit_brings_no_waiver() {
    assert!(bounded_run(|_| 300, true).iter().all(|(is_waived, _)| !is_waived));
}

#[test]
fn only_waiting_for_a_request_is_idle_time() {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    for (seconds, is_idle) in [(1, false), (2, true), (30, true), (42, false), (50, false)] {
        pacer.step(
            &mut commits,
            &[&CrewView::from(CrewState { is_idle, ..CrewState::default() })],
            None,
            Duration::from_secs(seconds),
        );
    }
    assert_eq!(pacer.idle_time(), Duration::from_secs(40));
}

/// The tenth of a second at which a job is first told to cut, if that is within 12 s.
fn first_order_tenths(percent_done: impl Fn(u64) -> u64) -> Option<u64> {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    (1..120).take_while(|tenths| percent_done(*tenths) < 100).find(|&tenths| {
        let progress = Some(Progress { work_done: percent_done(tenths), work_total: 100, ..Progress::default() });
        let crew = CrewView { progress, ..CrewView::default() };
        pacer.step(&mut commits, &[&crew], None, Duration::from_millis(100 * tenths));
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

/// The tenth of a second at which the first cut is ordered, after an attempt that ran so long with such commits.
fn first_cut_after_failure(life_tenths: u64, latency_tenths: u64, failures_in_a_row: u32) -> u64 {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    let (time, mut obeyed) = (|tenths| Duration::from_millis(100 * tenths), 0);
    pacer.hurry(1, Duration::ZERO);
    for tenths in 1..=life_tenths {
        if commits.order.number > obeyed && tenths >= commits.order.any_from {
            (obeyed, crew.last_cut) = (commits.order.number, tenths);
        }
        if obeyed > 0 && tenths == crew.last_cut + latency_tenths {
            commits.committed = Some(Point { safe_point: crew.last_cut, obeyed, ..Point::default() });
        }
        crew.held = (commits.turn, tenths);
        pacer.step(&mut commits, &[&crew], None, time(tenths));
    }
    let (mut next, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default(), CrewView::default());
    next.hurry(failures_in_a_row, pacer.respite(time(life_tenths)));
    let is_ordered = |tenths: &u64| {
        for _ in 0..4 {
            crew.held = (commits.turn, *tenths);
            next.step(&mut commits, &[&crew], None, time(*tenths));
        }
        commits.order.number > 0 && commits.order.any_from < u64::MAX
    };
    (1..).find(is_ordered).unwrap()
}

#[test]
fn a_cut_comes_soon_after_a_failure_unless_it_is_dear_and_failures_are_rare() {
    assert_eq!(first_cut_after_failure(600, 1, 1), 10);
    assert_eq!(first_cut_after_failure(30, 15, 1), 10);
    assert_eq!(first_cut_after_failure(600, 15, 1), 80);
    assert_eq!([2, 3].map(|failures| first_cut_after_failure(30, 15, failures)), [5, 3]);
}

//! The pacer against a model of one rank whose cuts take time by their size. Times are in tenths of a second.

use std::time::Duration;

use hashferry_control::{Exposure, Forecast, Level, MAX_EXPOSURE};
use hashferry_store::Point;

use super::message::{Commits, CrewView, Experience, HeldBack};
use super::pace::{LossWarnings, Pacer};
use crate::mutation::{Mutation, plant};
use crate::{CrewState, RankList};
use crate::{Pace, Price};

const MB: u64 = 1_000_000;

#[derive(Clone, Copy)]
struct Step {
    tenths: u64,
    /// What a cut at its end writes.
    bytes: u64,
    /// What its forecast adds for checksums.
    checked_bytes: u64,
    /// For how long the whole job is suspended in the middle of that cut.
    suspended_tenths: u64,
    /// What a slow sync adds to its commit.
    late_tenths: u64,
    /// What a busy machine adds to its handing over.
    slow_tenths: u64,
    /// What the rank is seen to hold.
    memory_bytes: u64,
    /// What it deposits.
    deposited_bytes: u64,
    /// How fast the second copies of a commit at its end travel, while the rank stands still.
    copied_per_tenth: Option<u64>,
    /// The same while it works on.
    trailing_per_tenth: Option<u64>,
    is_cheap: bool,
}

fn step(tenths: u64, bytes: u64) -> Step {
    Step {
        tenths,
        bytes,
        checked_bytes: 0,
        suspended_tenths: 0,
        late_tenths: 0,
        slow_tenths: 0,
        memory_bytes: 0,
        deposited_bytes: 0,
        copied_per_tenth: None,
        trailing_per_tenth: None,
        is_cheap: false,
    }
}

/// A tenth of a second hands over so many bytes, and commits half as many.
const BYTES_PER_TENTH: u64 = 20 * MB;

#[derive(Debug, Default)]
struct Run {
    /// Handing over cuts and waiting for commits.
    lost_tenths: u64,
    /// The most work that no commit covered while the bound was not waived.
    most_at_risk: u64,
    was_waived: bool,
    /// The most work that was at risk beyond the last figure of a warning, or beyond 10 s before any.
    most_unstated: u64,
    warnings: Vec<String>,
    /// The steps at whose ends it cut.
    cuts: Vec<usize>,
    /// Those of them that were commits with second copies.
    copied: Vec<usize>,
}

fn time(tenths: u64) -> Duration {
    Duration::from_millis(100 * tenths)
}

/// Returns how long the second copies take.
fn copy(crew: &mut CrewView, cut_bytes: u64, bytes_per_tenth: u64, holds_rank_up: bool) -> u64 {
    let bytes = cut_bytes + std::mem::take(&mut crew.uncopied_bytes);
    let latency = time(1).mul_f64(bytes as f64 / bytes_per_tenth as f64);
    let price = Price { cost: latency * u32::from(holds_rank_up), latency };
    crew.copies = (crew.copies.0 + bytes, crew.copies.1.plus(price));
    bytes.div_ceil(bytes_per_tenth)
}

fn run(mut pacer: Pacer, steps: &[Step], is_near_budget: bool) -> Run {
    let forecast = Forecast { is_near_budget, ..Forecast::default() };
    let (mut commits, mut crew) = (Commits::default(), CrewView { forecast, ..CrewView::default() });
    let (mut run, mut exposure, mut obeyed) = (Run::default(), Exposure::default(), 0);
    let (mut passed, mut step_tenths, mut work, mut safe_work, mut busy_until) = (0, 0, 0, 0, 0);
    let mut cut: Option<(u64, Point, u64)> = None;
    let (mut now, mut suspended_tenths, mut warnings) = (0, 0, LossWarnings::default());
    pacer.may_save_locally = true;
    loop {
        now += 1 + std::mem::take(&mut suspended_tenths);
        let Some(step) = steps.get(passed) else { break };
        if let Some((_, point, covered)) = cut.take_if(|(due, ..)| *due <= now) {
            (commits.committed, safe_work) = (Some(point), covered);
        }
        if now < busy_until || step_tenths == step.tenths {
            run.lost_tenths += 1;
        } else {
            (step_tenths, work) = (step_tenths + 1, work + 1);
        }
        exposure.run_until(time(work));
        let (safe_point, order) = (passed as u64 + 1, commits.order);
        let committed = commits.committed.map_or(0, |point| point.safe_point);
        let has_arrived = step_tenths == step.tenths;
        let waits = has_arrived && exposure.must_wait(committed, order, obeyed) && !commits.is_waived;
        crew.held_back = RankList::from_iter(waits.then_some(HeldBack { rank: 0, safe_point, age: time(0) }));
        if has_arrived && !waits {
            crew.uncopied_bytes += step.deposited_bytes;
            let Forecast { any_cut_bytes, cheap_cut_bytes, .. } = &mut crew.forecast;
            *(if step.is_cheap { cheap_cut_bytes } else { any_cut_bytes }) = Some(step.bytes + step.checked_bytes);
            let is_ordered =
                order.number > obeyed && safe_point >= if step.is_cheap { order.cheap_from } else { order.any_from };
            if is_ordered && order.most_bytes.is_some_and(|bytes| step.bytes + step.checked_bytes > bytes) {
                (obeyed, crew.forecast.declined_order) = (order.number, Some(order.number));
            } else if is_ordered {
                let level = order.level_at(safe_point);
                let copying_tenths = step
                    .copied_per_tenth
                    .filter(|_| level == Level::Commit)
                    .map(|speed| copy(&mut crew, step.bytes, speed, true));
                let trailing = step.trailing_per_tenth.filter(|_| level == Level::Commit);
                let trailing_tenths = trailing.map(|speed| copy(&mut crew, step.bytes, speed, false));
                run.copied.extend(copying_tenths.or(trailing_tenths).map(|_| passed));
                let tenths = step.bytes / BYTES_PER_TENTH + step.slow_tenths + copying_tenths.unwrap_or(0);
                (obeyed, crew.last_cut, busy_until) = (order.number, safe_point, now + 1 + tenths);
                suspended_tenths = step.suspended_tenths;
                (crew.stall, crew.cut_bytes) =
                    (crew.stall + time(tenths + suspended_tenths), crew.cut_bytes + step.bytes);
                cut = Some((
                    now + 1 + 2 * tenths + step.late_tenths + trailing_tenths.unwrap_or(0),
                    Point { safe_point, obeyed, level, ..Point::default() },
                    work,
                ));
                exposure.note_cut(safe_point);
                run.cuts.push(passed);
            }
            (passed, step_tenths, crew.rearmost) = (passed + 1, 0, Some((safe_point, 0)));
        }
        if crew.needs_write_speed() {
            crew.write_speed = Some(10 * BYTES_PER_TENTH);
        }
        crew.private_bytes = step.memory_bytes;
        // An order takes next to no time.
        for _ in 0..2 {
            crew.held = (commits.turn, passed as u64);
            pacer.note_fault(false, time(now));
            pacer.step(&mut commits, &[&crew], None, time(now));
        }
        run.was_waived |= commits.is_waived;
        run.warnings.extend(warnings.next(&pacer, commits.is_waived, time(now)));
        let stated_tenths = warnings.stated.map_or(100, |stated| 10 * stated.as_secs());
        run.most_unstated = run.most_unstated.max((work - safe_work).saturating_sub(stated_tenths));
        run.most_at_risk = run.most_at_risk.max(if commits.is_waived { 0 } else { work - safe_work });
    }
    run
}

fn undisturbed(steps: &[Step]) -> Run {
    run(Pacer::new(Pace::Timed, Duration::ZERO), steps, false)
}

/// As [`undisturbed`], but with no cut that is made only because it costs next to nothing.
fn without_trifles(steps: &[Step]) -> Run {
    plant(Some(Mutation::SkipTrifles));
    let run = undisturbed(steps);
    plant(None);
    run
}

fn work_tenths(steps: &[Step]) -> u64 {
    steps.iter().map(|step| step.tenths).sum()
}

#[test]
fn saving_a_growing_state_takes_a_tenth_at_most_and_is_waived_only_if_dear() {
    for (last_bytes, is_dear) in [(100 * MB, false), (2000 * MB, true)] {
        let steps: Vec<_> = (1..=500).map(|number| step(2, last_bytes * number / 500)).collect();
        let run = undisturbed(&steps);
        assert!(10 * run.lost_tenths <= work_tenths(&steps) && run.most_at_risk <= 100, "{run:?}");
        assert_eq!(run.was_waived, is_dear, "{run:?}");
    }
}

#[test]
fn evaluations_whose_cuts_are_dear_are_committed_only_between_them() {
    let mut steps: Vec<_> = (1..=400).map(|number| step(2, 4 * MB * number)).collect();
    // The pruning writes only the plan.
    steps.extend((1..=100).map(|number| step(2, 4 * MB * number)));
    let built = steps.len();
    for _ in 0..4 {
        steps.extend([step(2, 1600 * MB); 125]);
        steps.push(Step { is_cheap: true, ..step(1, 1000) });
    }
    steps.insert(built, Step { is_cheap: true, ..step(1, 400 * MB) });
    let run = undisturbed(&steps);
    let later: Vec<_> = run.cuts.iter().filter(|cut| **cut > built).collect();
    assert!(later.len() == 4 && later.iter().all(|cut| steps[**cut].is_cheap) && run.most_at_risk <= 100, "{run:?}");
}

/// The pacer only reckons when a rank has used up its time, and ranks that were suspended in turn prove that wrong.
#[test]
fn a_rank_that_waits_again_right_after_a_late_commit_soon_gets_an_order() {
    let (mut pacer, mut commits, mut crew) =
        (Pacer::new(Pace::Timed, time(0)), Commits::default(), CrewView::default());
    let second_order = (1..500).find(|&now| {
        match now {
            150 => crew.last_cut = 1,
            300 => commits.committed = Some(Point { safe_point: 1, obeyed: 1, ..Point::default() }),
            301 => crew.held_back = RankList::from_iter([HeldBack { rank: 0, safe_point: 2, age: time(0) }]),
            _ => {}
        }
        crew.held = (commits.turn, crew.last_cut);
        pacer.note_fault((10..300).contains(&now), time(now));
        pacer.step(&mut commits, &[&crew], None, time(now));
        commits.order.number == 2 && commits.order.any_from == 2
    });
    assert!(second_order.is_some_and(|now| (305..315).contains(&now)), "{second_order:?}");
    assert!(!commits.is_waived);
}

#[test]
fn a_state_that_grows_fast_is_priced_before_it_is_dear() {
    let steps: Vec<_> = (1..=100).map(|number| step(2, 20 * MB * number)).collect();
    let run = undisturbed(&steps);
    assert!(10 * run.lost_tenths <= work_tenths(&steps) && run.most_at_risk <= 100, "{run:?}");
}

#[test]
fn a_state_that_is_dear_when_it_is_first_seen_is_not_cut_to_learn_its_price() {
    for megabytes in [1000, 2000, 3000] {
        let steps = [step(2, megabytes * MB); 100];
        let run = undisturbed(&steps);
        assert!(run.lost_tenths <= work_tenths(&steps) / 10 + 30 && run.most_at_risk <= 100, "{megabytes}: {run:?}");
    }
}

/// The last step of a pruning can do that, and it ends at a cheap safe point.
#[test]
fn a_cut_that_one_step_has_made_dear_is_declined_and_made_once_it_is_paid_for() {
    for (short_steps, is_cheap) in (10..120).flat_map(|steps| [(steps, false), (steps, true)]) {
        let small = Step { memory_bytes: 500 * MB, ..step(2, 20 * MB) };
        let large = Step { bytes: 2000 * MB, ..small };
        let steps = [vec![small; short_steps], vec![Step { is_cheap, ..large }], vec![large; 700]].concat();
        let (soon, run) = (undisturbed(&steps[..short_steps + 50]), undisturbed(&steps));
        assert!(soon.lost_tenths <= 30 && run.most_at_risk <= 100, "{short_steps}: {soon:?}, {run:?}");
        assert!(run.cuts.last() > Some(&short_steps), "{short_steps}: {run:?}");
    }
}

#[test]
fn no_cut_is_ordered_while_a_disk_is_being_timed() {
    let (mut pacer, mut commits) = (Pacer::new(Pace::Timed, Duration::ZERO), Commits::default());
    for (is_measuring_write_speed, turn) in [(true, 0), (false, 1)] {
        pacer.step(
            &mut commits,
            &[&CrewView::from(CrewState { is_measuring_write_speed, ..CrewState::default() })],
            None,
            time(85),
        );
        assert_eq!(commits.turn, turn);
    }
}

#[test]
fn cuts_that_cost_just_under_a_tenth_bring_no_waiver() {
    let steps = [&[step(2, MB); 20][..], &[step(2, 140 * MB); 180]].concat();
    let (run, plain) = (undisturbed(&steps), without_trifles(&steps));
    assert!(!plain.was_waived && plain.most_at_risk <= 100 && plain.cuts.len() <= 6, "{plain:?}");
    assert!(!run.was_waived && run.most_at_risk <= 100 && run.lost_tenths <= plain.lost_tenths, "{run:?}");
    // Only the small state of the first four seconds is cut more often, and for nothing.
    assert!(run.cuts[..3] == [5, 11, 17] && run.cuts[3] >= 20 && run.cuts.len() - 3 <= 6, "{run:?}");
}

/// The same start, with a long step after each of its three early cuts.
#[test]
fn the_early_cuts_of_that_small_state_are_needed() {
    for short_steps in [10, 16, 20] {
        let steps = [vec![step(2, MB); short_steps], vec![step(90, MB); 2]].concat();
        let (run, plain) = (undisturbed(&steps), without_trifles(&steps));
        assert!(run.most_at_risk <= 102 && plain.most_at_risk >= 110, "{short_steps}: {run:?}, {plain:?}");
    }
}

/// A cut of 100 MB costs 0.5 s, and any one of them up to five times that. The first has none to be compared with.
#[test]
fn one_slow_cut_brings_no_waiver() {
    for (slow_tenths, first) in (1..=20).flat_map(|tenths| (0..200).step_by(10).map(move |first| (tenths, first))) {
        let mut steps = [step(2, 100 * MB); 300];
        let slow = *undisturbed(&steps).cuts.iter().find(|cut| **cut >= first).unwrap();
        steps[slow].slow_tenths = if first == 0 { slow_tenths.min(12) } else { slow_tenths };
        let run = undisturbed(&steps);
        assert!(!run.was_waived && run.most_at_risk <= 100, "{slow_tenths} at {slow}: {run:?}");
    }
}

#[test]
fn cuts_that_allow_for_longer_steps_do_not_use_up_what_the_bound_needs() {
    for (tenths, megabytes) in (8..=20).flat_map(|tenths| [60, 80, 100, 120].map(|megabytes| (tenths, megabytes))) {
        let run = undisturbed(&[step(tenths, megabytes * MB); 100]);
        assert!(!run.was_waived && run.most_at_risk <= 100, "{tenths}, {megabytes} MB: {run:?}");
    }
}

#[test]
fn a_spell_of_slow_syncs_brings_no_waiver() {
    for late_tenths in 20..=50 {
        let mut steps = [step(2, 60 * MB); 300];
        steps[..100].iter_mut().for_each(|step| step.late_tenths = late_tenths);
        let run = undisturbed(&steps);
        assert!(!run.was_waived && run.most_at_risk <= 100, "{late_tenths}: {run:?}");
    }
}

/// Whatever the cuts cost, from one to the next too.
#[test]
fn saving_takes_a_tenth_and_three_seconds_at_most_beyond_what_was_not_foreseen() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (tenths, bytes, most_slow_tenths) = (rng.u64(1..20), rng.u64(10..500) * MB, rng.u64(..15));
        let noisy = |_| Step { slow_tenths: rng.u64(..=most_slow_tenths), ..step(tenths, bytes) };
        let steps: Vec<_> = (0..2000 / tenths).map(noisy).collect();
        let run = undisturbed(&steps);
        assert!(
            run.lost_tenths <= (work_tenths(&steps) + run.lost_tenths) / 10 + 30 + most_slow_tenths,
            "{seed}: {run:?}"
        );
    }
}

#[test]
fn steps_that_triple_do_not_carry_a_cut_past_the_bound() {
    for short_steps in 20..100 {
        let mut steps = vec![step(2, MB); short_steps];
        steps.extend([6, 18, 54, 20, 60, 25, 70, 5].map(|tenths| step(tenths, MB)));
        let run = undisturbed(&steps);
        assert!(run.most_at_risk <= 100 && !run.was_waived, "{short_steps}: {run:?}");
    }
}

#[test]
fn steps_that_suddenly_take_nine_seconds_lose_about_ten() {
    for short_steps in 20..100 {
        let run = undisturbed(&[vec![step(1, MB); short_steps], vec![step(90, MB); 3]].concat());
        assert!(run.most_at_risk <= 102 && !run.was_waived && run.lost_tenths <= 2, "{short_steps}: {run:?}");
    }
}

/// No pace can keep 10 s here: until its long step begins, the job looks like one whose steps stay short.
#[test]
fn steps_that_suddenly_grow_keep_the_exact_bound_and_bring_a_warning_as_they_pass_ten_seconds() {
    let mut warned = 0;
    for (short_steps, long_tenths) in (20..100).flat_map(|short_steps| [90, 350].map(|tenths| (short_steps, tenths))) {
        let run = undisturbed(&[vec![step(1, 40 * MB); short_steps], vec![step(long_tenths, 40 * MB); 8]].concat());
        // The manual allows four steps, for ranks that are not in step. One rank needs only the step that it is in.
        assert!(run.most_at_risk <= 95 + long_tenths && run.most_unstated <= 1, "{short_steps}: {run:?}");
        assert!(long_tenths > 90 || !run.was_waived, "{short_steps}: {run:?}");
        warned += usize::from(long_tenths == 90 && run.most_at_risk > 110);
    }
    assert!(warned > 0, "no step of 9 s passed the bound");
}

#[test]
fn a_job_that_keeps_the_bound_gets_no_warning() {
    for (tenths, bytes, late_tenths) in [(1, MB, 0), (5, 40 * MB, 0), (30, MB, 0), (2, MB, 15)] {
        let run = undisturbed(&[Step { late_tenths, ..step(tenths, bytes) }; 300]);
        assert!(run.most_at_risk <= 100 && run.warnings.is_empty(), "{tenths}: {run:?}");
    }
}

#[test]
fn a_job_that_is_hit_often_cuts_where_the_last_attempt_got_and_then_doubles_that() {
    let cuts = |gain, fruitless, steps: &[Step]| {
        let (mut pacer, experience) =
            (Pacer::new(Pace::Timed, Duration::ZERO), Experience { gain, ..Experience::default() });
        pacer.hurry(fruitless, experience.respite);
        pacer.brace(&experience, [5, fruitless], 0);
        run(pacer, steps, false).cuts
    };
    assert_eq!([1, 2].map(|fruitless| cuts(8, fruitless, &[step(1, MB); 30])[..2].to_vec()), [[7, 15], [1, 3]]);
    assert!(cuts(1000, 3, &[step(1, MB); 30])[0] <= 1);
    // Steps that have grown do not put the cut off.
    assert_eq!(cuts(1000, 1, &[step(4, MB); 20])[0], 2);
}

#[test]
fn waiting_for_the_first_commits_of_a_job_that_is_hit_often_brings_no_waiver() {
    let mut pacer = Pacer::new(Pace::Timed, Duration::ZERO);
    pacer.hurry(3, Duration::ZERO);
    pacer.brace(&Experience::default(), [3, 3], 0);
    let run = run(pacer, &[Step { late_tenths: 35, ..step(1, MB) }; 10], false);
    assert!(run.lost_tenths >= 60 && !run.was_waived, "{run:?}");
}

#[test]
fn finished_work_is_committed_about_once_a_second() {
    let run = undisturbed(&[Step { is_cheap: true, ..step(3, 1000) }; 200]);
    assert!(run.most_at_risk <= 15 && run.cuts.len() <= 60, "{run:?}");
}

#[test]
fn a_job_near_its_budget_saves_as_often_as_a_twentieth_allows() {
    let steps = [step(5, 20 * MB); 100];
    let run = run(Pacer::new(Pace::Timed, Duration::ZERO), &steps, true);
    assert!(run.most_at_risk <= 35 && 19 * run.lost_tenths <= work_tenths(&steps), "{run:?}");
}

#[test]
fn after_failures_with_no_progress_a_cut_comes_sooner_whatever_it_costs() {
    let first_cut = |fruitless| {
        let mut pacer = Pacer::new(Pace::Timed, Duration::ZERO);
        pacer.hurry(fruitless, Duration::from_secs(4));
        run(pacer, &[step(1, 20_000 * MB); 100], false).cuts[0]
    };
    assert_eq!([1, 2, 3, 4, 6].map(first_cut), [40, 20, 10, 5, 1]);
}

#[test]
fn cuts_after_a_failure_are_spaced_by_the_running_time_and_not_by_the_restoring() {
    let mut pacer = Pacer::new(Pace::Timed, Duration::ZERO);
    pacer.hurry(9, Duration::ZERO);
    let steps = [&[step(30, MB)][..], &[step(1, MB); 20]].concat();
    assert!(run(pacer, &steps, false).cuts.iter().any(|cut| (5..20).contains(cut)));
}

#[test]
fn a_large_state_that_hardly_changes_is_sampled_once() {
    let steps = |megabytes| [Step { checked_bytes: megabytes * MB, ..step(1, 1000) }; 80];
    for run in [without_trifles(&steps(10)), undisturbed(&steps(200))] {
        assert_eq!(run.cuts.len(), 1, "{run:?}");
    }
}

/// One cut in these 8 s would be too few: nothing shows that a long step is to come.
#[test]
fn a_state_that_is_checked_in_no_time_is_cut_once_a_second() {
    let short = [Step { checked_bytes: 10 * MB, ..step(1, 1000) }; 80];
    let run = undisturbed(&short);
    assert!(run.cuts == [2, 13, 24, 35, 46, 57, 68, 79] && run.lost_tenths == 0, "{run:?}");
    let steps = [&short[..], &[Step { tenths: 90, ..short[0] }; 2]].concat();
    assert!(undisturbed(&steps).most_at_risk <= 102 && without_trifles(&steps).most_at_risk > 160);
}

/// The leader would bring the cut forward, but may be frozen.
#[test]
fn a_cut_that_is_ordered_far_ahead_does_not_lift_the_wait() {
    let (mut pacer, experience) =
        (Pacer::new(Pace::Timed, Duration::ZERO), Experience { gain: 1000, ..Experience::default() });
    pacer.hurry(1, experience.respite);
    pacer.brace(&experience, [5, 1], 0);
    let (mut commits, mut exposure) = (Commits::default(), Exposure::default());
    exposure.run_until(MAX_EXPOSURE);
    for (tenths, any_from, must_wait) in [(1, 1000, true), (95, 8, false)] {
        for _ in 0..2 {
            let crew = CrewView { held: (commits.turn, 7), ..CrewView::default() };
            pacer.step(&mut commits, &[&crew], None, time(tenths));
        }
        assert_eq!((commits.order.any_from, exposure.must_wait(0, commits.order, 0)), (any_from, must_wait));
    }
}

#[test]
fn a_job_that_is_suspended_during_a_cut_goes_on_committing() {
    let mut steps = [step(1, 2 * MB); 600];
    steps[..200].iter_mut().for_each(|step| step.suspended_tenths = 6000);
    let run = undisturbed(&steps);
    assert!(run.cuts.iter().filter(|cut| **cut >= 200).count() >= 4, "{run:?}");
}

/// Its cuts grow to 10 s by the middle of its 24.
#[test]
fn an_evaluation_is_cut_at_any_cost_only_after_an_attempt_that_got_nowhere() {
    let steps: Vec<_> = (1..=120).map(|number| step(2, 2000 * MB * number.min(60) / 60)).collect();
    let lost_tenths = |has_progressed: bool| {
        let mut pacer = Pacer::new(Pace::Timed, Duration::ZERO);
        pacer.hurry(1, Duration::from_secs(9));
        has_progressed.then(|| pacer.mind_the_cost());
        run(pacer, &steps, false).lost_tenths
    };
    assert!(lost_tenths(true) == 0 && lost_tenths(false) >= 75);
}

#[test]
fn a_chosen_interval_is_kept_whatever_cuts_cost_and_ranks_wait_for_no_commit() {
    let cuts = |fruitless, steps: &[Step]| {
        let mut pacer = Pacer::new(Pace::Interval(Duration::from_secs(60)), Duration::ZERO);
        pacer.hurry(fruitless, Duration::ZERO);
        let run = run(pacer, steps, false);
        assert_eq!(run.lost_tenths, run.cuts.iter().map(|cut| steps[*cut].bytes / BYTES_PER_TENTH).sum::<u64>());
        run.cuts
    };
    let mut steps = [Step { late_tenths: 300, ..step(10, MB) }; 150];
    assert_eq!([0, 1, 2].map(|fruitless| cuts(fruitless, &steps)[0]), [60, 60, 30]);
    assert_eq!(cuts(0, &[step(10, 4000 * MB); 150]), [60, 101, 142]);
    [5, 70].into_iter().for_each(|cheap| steps[cheap].is_cheap = true);
    assert_eq!(cuts(0, &steps), [70, 146]);
}

/// One of 32 machines with 1.16 billion terms: 50 stages of 3 s, whose record is 1.5 GB.
#[test]
fn a_build_whose_copies_are_dear_loses_a_quarter_at_most_and_pays_a_tenth() {
    let build = |copied_per_tenth| {
        let stage =
            |number: u64| Step { deposited_bytes: 30 * MB, copied_per_tenth, ..step(30, 25 * MB * number.min(10)) };
        undisturbed(&Vec::from_iter((1..=50).map(stage)))
    };
    let run = build(Some(5 * MB));
    let longest_gap = [&[0], &run.cuts[..], &[49]].concat().windows(2).map(|pair| pair[1] - pair[0]).max();
    assert!(longest_gap <= Some(11) && run.lost_tenths <= 150 && run.copied.last() < Some(&5), "{run:?}");
    let quick = build(Some(500 * MB));
    assert_eq!(quick.cuts, quick.copied);
}

#[test]
fn copies_that_cost_nothing_but_take_longer_than_the_bound_bring_local_saves_and_a_commit_now_and_then() {
    let with = |deposited_bytes, bytes| Step { deposited_bytes, trailing_per_tenth: Some(MB), ..step(10, bytes) };
    // This one outruns its network.
    let run = undisturbed(&[with(12 * MB, 8 * MB); 300]);
    assert!(run.cuts.len() > 30 && run.cuts.windows(2).all(|pair| pair[1] - pair[0] <= 12), "{run:?}");
    let run = undisturbed(&[with(0, 120 * MB); 600]);
    assert!(run.copied.len() >= 4 && run.cuts.len() > 3 * run.copied.len(), "{run:?}");
}

#[test]
fn local_saves_leave_enough_credit_for_a_commit_now_and_then() {
    for megabytes in [100, 400, 1000] {
        let steps = vec![Step { copied_per_tenth: Some(2 * MB), ..step(10, megabytes * MB) }; 3 * megabytes as usize];
        let run = undisturbed(&steps);
        // The first commit has no price.
        let (lost_tenths, work_tenths) = (run.lost_tenths - megabytes / 2, work_tenths(&steps) + run.lost_tenths);
        assert!(run.copied.len() >= 3 && run.cuts.len() > 5 * run.copied.len(), "{megabytes}: {run:?}");
        assert!(10 * lost_tenths <= work_tenths, "{megabytes}: {run:?}");
    }
}

#[test]
fn a_long_build_whose_copies_outgrow_its_credit_is_still_committed_every_quarter_of_an_hour() {
    let run =
        undisturbed(&[Step { deposited_bytes: 30 * MB, copied_per_tenth: Some(5 * MB), ..step(30, 100 * MB) }; 1000]);
    let gaps = Vec::from_iter(run.copied.windows(2).map(|pair| pair[1] - pair[0]));
    assert!(gaps.len() >= 3 && gaps.iter().all(|gap| (200..=300).contains(gap)), "{gaps:?}");
}

#[test]
fn an_evaluation_gets_no_local_save_unless_it_is_long_beside_one() {
    let saves_within = |steps: usize| {
        let within = Step { copied_per_tenth: Some(5 * MB), ..step(10, 240 * MB) };
        let evaluation = [vec![Step { is_cheap: true, bytes: 1000, ..within }], vec![within; steps]].concat();
        let run = undisturbed(&evaluation.repeat(5));
        run.cuts.len() - run.copied.len()
    };
    assert!(saves_within(28) == 0 && saves_within(280) > 0);
}

#[test]
fn a_large_job_commits_between_its_evaluations_and_within_one_only_after_two_minutes() {
    let run_with = |steps: usize| {
        let within = Step { copied_per_tenth: Some(500 * MB), ..step(10, 40 * MB) };
        let evaluation = [vec![within; steps], vec![Step { is_cheap: true, bytes: 1000, ..within }]].concat();
        let mut pacer = Pacer::new(Pace::Timed, Duration::ZERO);
        pacer.covering.has_been_used = true;
        run(pacer, &evaluation.repeat(3), false)
    };
    let short = run_with(40);
    assert!(short.copied == [40, 81, 122] && short.most_at_risk <= 100 && !short.was_waived, "{short:?}");
    let long = run_with(300);
    let gaps = Vec::from_iter([&[0], &long.copied[..]].concat().windows(2).map(|pair| pair[1] - pair[0]));
    assert!(gaps.iter().all(|gap| *gap <= 130) && gaps.len() < 12, "{long:?}");
}

/// Its cache has taken the first cuts, so their prices say nothing of the next.
#[test]
#[should_panic = "over a tenth"]
fn known_issue_a_disk_that_slows_down_late_costs_a_tenth_at_most() {
    let slowed = Step { slow_tenths: 300, ..step(2, 100 * MB) };
    let steps = [[step(2, 100 * MB); 200], [slowed; 200]].concat();
    let run = undisturbed(&steps);
    assert!(run.lost_tenths <= work_tenths(&steps) / 10 + 30, "saving takes over a tenth: {run:?}");
}

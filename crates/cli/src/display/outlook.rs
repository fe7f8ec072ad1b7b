//! The share of a propagator's work that is done, and the time that it has left. See `journal/pauli-time-left.md`.
//!
//! One gate may cost a thousand times another, so the share is the time spent over that and the time still expected.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use hashferry_agent::Progress;
use hashferry_control::{Step, Task};

use super::time_left::{LEAST_SECONDS, SHORTEST, TERMS_DRIFT};

/// What one evaluation usually takes, against the build and its pruning. Points that share a pass take a quarter.
const EVALUATION_PER_BUILD: f64 = 0.085;

/// With more pairs than this for each term, the pruning and the evaluations take longer.
const USUAL_PAIRS_PER_TERM: f64 = 50.0;

/// That guess counts as much as having timed this share of the task.
const GUESS_WEIGHT: f64 = 0.5;

/// The usual share of an evaluation that goes to its errors.
const ERRORS_SHARE: f64 = 0.2;

/// The pace and the growth of the terms are those of this last share of a task's time.
const WINDOW: f64 = 0.4;

/// Sights lie at least this share of a task's time apart, which bounds their number.
const LEAST_GAP: f64 = 1.0 / 256.0;

/// With constant terms, the time is expected to grow as this power of the gates, as ever fewer terms are over the cut-off.
const FADING: f64 = 0.25;

/// The share waits for an estimate that has fallen by less. It cannot always wait: half of an hour's gates may take a second.
const MOST_LEAD: f64 = 0.1;

/// A task is first seen about so long after it began.
const UNSEEN_SECONDS: f64 = 0.2;

/// No time is given from less than this share of a task.
const LEAST_DONE: f64 = 0.3;

/// The range goes this factor either way: once whole points have been timed, and before.
const TIMED_MARGIN: f64 = 2.0;
const GUESSED_MARGIN: f64 = 2.5;

/// The same for a build that has yet to pass that share of its gates.
const EARLY_MARGIN: f64 = 4.0;

/// A build gives no time before this share of it is thought to be done.
const LEAST_BUILT: f64 = 0.05;

#[derive(Clone, Copy, Default)]
struct Sight {
    seconds: f64,
    /// The share of the task's gates or stages.
    done: f64,
    terms: f64,
}

#[derive(Clone, Copy)]
struct Left {
    seconds: f64,
    /// There is none if the figure is too unsure to be told.
    margin: Option<f64>,
}

/// Follows one piece of work at a time: a build with the evaluations that were announced, or a series of propagations.
/// It has no clock.
#[derive(Default)]
pub struct Outlook {
    /// The most that an attempt which has resumed may show at first. There is none once it has been seen.
    resumed_share: Option<f64>,
    last: Option<Step>,
    /// When this work was first seen, and its share then.
    start: Sight,
    /// The same for the task. An evaluation and its errors are one.
    task_start: Sight,
    /// Of this task, from just before the window on.
    sights: VecDeque<Sight>,
    build_seconds: Option<f64>,
    /// The first and the latest time at which a point began, each with the points before it.
    point_starts: Option<[(f64, u32); 2]>,
    share: f64,
    terms: u64,
    left: Option<Left>,
}

impl Outlook {
    /// That of the next attempt. It starts from the share of the gates, but a restart must not look like progress.
    pub fn resumed(&self) -> Self {
        let share = self.last.map(|_| self.share).or(self.resumed_share).unwrap_or(1.0);
        Self { resumed_share: Some(share), ..Self::default() }
    }

    pub fn note(&mut self, time: Duration, progress: &Progress, step: Step) {
        let now = Sight { seconds: time.as_secs_f64(), done: share_of_task(step), terms: progress.terms as f64 };
        match self.last.filter(|&last| goes_on(last, step)) {
            None => self.begin_work(now, progress, step),
            Some(last) if last.points_done == step.points_done && is_same_task(last.task, step.task) => {}
            Some(_) => self.begin_task(now, step),
        }
        let is_new_count = self.last.replace(step).is_none_or(|last| last.build_seconds != step.build_seconds);
        self.keep(now);
        self.left = match step.build_seconds {
            Some(seconds) => self.follow_build(now, step, seconds.map(f64::from), is_new_count),
            None if step.task <= Task::Pruning => self.left.filter(|_| step.task == Task::Pruning),
            None => self.timed_points(now, step).or_else(|| self.guess(now, step)),
        };
        if let Some(left) = self.left {
            let spent = now.seconds - self.start.seconds;
            let share = self.start.done + (1.0 - self.start.done) * spent / (spent + left.seconds);
            self.share = self.share.max(share).min(share + MOST_LEAD);
        }
        // A build drops no term, but the ranks do not count those that are on their way to being filed.
        self.terms = if step.task == Task::Build { self.terms.max(progress.terms) } else { progress.terms };
    }

    pub fn share(&self) -> f64 {
        self.share
    }

    pub fn terms(&self) -> u64 {
        self.terms
    }

    /// There is none unless the solver has said how much is to come.
    pub fn time_left(&self) -> Option<RangeInclusive<Duration>> {
        self.last.filter(|step| step.rung == 0 && step.points > 0)?;
        self.sights.back().filter(|sight| sight.seconds - self.start.seconds >= LEAST_SECONDS)?;
        let (seconds, margin) = (self.left?.seconds, self.left?.margin?);
        let time = |seconds| Duration::try_from_secs_f64(seconds).ok();
        Some(time(seconds / margin)?..=time(seconds * margin)?).filter(|range| *range.end() >= SHORTEST)
    }

    fn begin_work(&mut self, now: Sight, progress: &Progress, step: Step) {
        let among_points = |done: f64| match step.points {
            0 => done,
            points => (f64::from(step.points_done) + done) / f64::from(points),
        };
        self.share = if let Some(most) = std::mem::take(self).resumed_share {
            self.task_start = now;
            most.min(match step.task {
                Task::Propagation => among_points(now.done),
                Task::Build | Task::Pruning if step.build_seconds.is_some() => 0.0,
                _ => progress.work_done as f64 / progress.work_total.max(1) as f64,
            })
        } else {
            self.begin_task(now, step);
            among_points(0.0)
        };
        self.start = Sight { done: self.share, ..self.task_start };
    }

    fn begin_task(&mut self, now: Sight, step: Step) {
        let seconds = now.seconds - UNSEEN_SECONDS;
        self.task_start = Sight { seconds, ..Sight::default() };
        self.sights = [self.task_start].into();
        if step.task > Task::Pruning {
            // Points that share a pass are quicker than those that were timed.
            self.point_starts.take_if(|_| self.last.is_some_and(|last| last.points_at_once < step.points_at_once));
            let latest = (seconds, step.points_done);
            self.point_starts = Some([self.point_starts.map_or(latest, |[first, _]| first), latest]);
        }
    }

    fn keep(&mut self, now: Sight) {
        let spent = now.seconds - self.task_start.seconds;
        if self.sights.back().is_none_or(|last| now.done > last.done && now.seconds - last.seconds >= LEAST_GAP * spent)
        {
            self.sights.push_back(now);
        }
        while self
            .sights
            .get(1)
            .is_some_and(|next| next.seconds <= now.seconds - WINDOW * spent && next.done < now.done)
        {
            self.sights.pop_front();
        }
    }

    /// By the ranks' own reckoning, which their commits hold. So the time before a restart counts too.
    fn follow_build(&mut self, now: Sight, step: Step, [spent, left]: [f64; 2], is_new_count: bool) -> Option<Left> {
        if is_new_count {
            self.start = Sight { seconds: now.seconds - spent, ..Sight::default() };
        }
        let whole = spent + left;
        self.build_seconds = Some(whole);
        let points = whole * evaluations_per_build(points_left(step)[1]);
        // An evaluation can take next to nothing or half of the build, so a time must not rest on many that were never seen.
        let is_usual = points <= whole && step.pairs as f64 <= USUAL_PAIRS_PER_TERM * now.terms;
        let margin = if step.task == Task::Build && now.done < LEAST_DONE { EARLY_MARGIN } else { GUESSED_MARGIN };
        let margin = (is_usual && spent >= LEAST_BUILT * whole).then_some(margin);
        (whole > 0.0).then_some(Left { seconds: left + points, margin })
    }

    /// By the points that were seen from start to end, if any.
    fn timed_points(&self, now: Sight, step: Step) -> Option<Left> {
        let [first, latest] = self.point_starts.filter(|[first, latest]| latest.1 > first.1)?;
        let each = (latest.0 - first.0) / f64::from(latest.1 - first.1);
        let ([under_way, later], spent) = (points_left(step), now.seconds - latest.0);
        let is_overdue = spent > TIMED_MARGIN * each * under_way + LEAST_SECONDS;
        let seconds = (each * under_way - spent).max(0.0) + each * later;
        Some(Left { seconds, margin: (!is_overdue).then_some(TIMED_MARGIN) })
    }

    /// By the evaluation or the propagation under way.
    fn guess(&self, now: Sight, step: Step) -> Option<Left> {
        let (spent, seen) = (now.seconds - self.task_start.seconds, now.done - self.task_start.done);
        let [under_way, later] = points_left(step);
        let evenly = |per_build: f64| match self.build_seconds {
            Some(build) => Some((spent + GUESS_WEIGHT * per_build * build) / (seen + GUESS_WEIGHT) * (1.0 - now.done)),
            None => (seen > 0.0).then(|| spent / seen * (1.0 - now.done)),
        };
        let then = *self.sights.front()?;
        let (own, is_growing) = match step.task {
            Task::Propagation => (gates_left(then, now)?, then.terms < (1.0 - TERMS_DRIFT) * now.terms),
            _ => (evenly(evaluations_per_build(under_way))?, false),
        };
        let whole = (spent + own) / (1.0 - self.task_start.done);
        let points = match step.task {
            // Its first gates say less than the end of the one in which the job was resumed.
            Task::Propagation => whole.max(self.task_start.seconds - self.start.seconds) * later,
            _ => whole * later / under_way.max(1.0),
        };
        let knows_the_rest = step.task == Task::Propagation || later <= 2.0 * under_way;
        let is_sure = !is_growing && seen >= LEAST_DONE && knows_the_rest;
        let left = Left { seconds: own + points, margin: is_sure.then_some(GUESSED_MARGIN) };
        left.seconds.is_finite().then_some(left)
    }
}

/// The seconds for the remaining gates, at the latest time per term and gate. The terms keep their slope for as many
/// gates again as have been passed.
fn gates_left(then: Sight, now: Sight) -> Option<f64> {
    let span = Some(now.done - then.done).filter(|&span| span > 0.0)?;
    let growth = (now.terms - then.terms).max(0.0) / span * now.done.min(1.0 - now.done);
    // Afresh, the terms may dip tenfold in each Trotter step.
    let dearer = ((2.0 * now.terms + growth) / (now.terms + then.terms).max(1.0)).max(1.0);
    Some((now.seconds - then.seconds) / span * dearer * now.done * (now.done.powf(-FADING) - 1.0) / FADING)
}

/// Up to three points have a pass each.
fn evaluations_per_build(points: f64) -> f64 {
    EVALUATION_PER_BUILD * points.min(3.0 + (points - 3.0) / 4.0)
}

/// Those under way, and those after them.
fn points_left(step: Step) -> [f64; 2] {
    let under_way = super::step::points_under_way(step);
    [under_way, step.points.saturating_sub(step.points_done).saturating_sub(under_way)].map(f64::from)
}

fn share_of_task(step: Step) -> f64 {
    let share = (f64::from(step.done) / f64::from(step.total.max(1))).min(1.0);
    match step.task {
        Task::Evaluation => (1.0 - ERRORS_SHARE) * share,
        Task::Errors => 1.0 - ERRORS_SHARE * (1.0 - share),
        _ => share,
    }
}

fn is_same_task(last: Task, next: Task) -> bool {
    last == next || (last, next) == (Task::Evaluation, Task::Errors)
}

/// Whether both belong to one piece of work.
fn goes_on(last: Step, next: Step) -> bool {
    let kind = |step: Step| (step.rung, step.points, step.task == Task::Propagation);
    let place = |step: Step| (step.points_done, step.task, step.done);
    let builds_again = next.task <= Task::Pruning && last.task > Task::Pruning;
    let is_unannounced = next.points == 0 && next.points_done != last.points_done;
    kind(last) == kind(next) && place(last) <= place(next) && !builds_again && !is_unannounced
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECONDS: u32 = 1000;

    fn step(task: Task, done: f64, [points_done, points]: [u32; 2]) -> Step {
        let points_at_once = u8::from(task > Task::Pruning);
        Step { task, done: (done * 1e4) as u32, total: 10_000, points_done, points, points_at_once, ..Step::default() }
    }

    /// `state` gives the step and the terms from the share of the time. Every time left must be true.
    /// Returns the share's largest error, and how often a time was shown.
    fn follow(mut outlook: Outlook, from: u32, state: impl Fn(f64) -> (Step, f64)) -> (f64, u32) {
        let (mut worst, mut shown) = (0.0_f64, 0);
        for second in from..SECONDS {
            let passed = f64::from(second) / f64::from(SECONDS);
            let (step, terms) = state(passed);
            let progress = Progress { terms: terms as u64, ..Progress::default() };
            outlook.note(Duration::from_secs(second.into()), &progress, step);
            assert!((0.0..=1.0).contains(&outlook.share()) && outlook.sights.len() < 256);
            worst = worst.max((outlook.share() - passed).abs());
            if let Some(range) = outlook.time_left() {
                assert!(range.contains(&Duration::from_secs((SECONDS - second).into())), "{range:?} at {second}");
                shown += 1;
            }
        }
        (worst, shown)
    }

    #[test]
    fn growing_terms_hold_the_share_back_and_give_no_time() {
        // The gates alone are up to 0.38 ahead of the time.
        let state = |passed: f64| (step(Task::Propagation, passed.cbrt(), [0, 1]), 1e8 * passed.cbrt().powi(2));
        let (worst, shown) = follow(Outlook::default(), 0, state);
        assert!(worst < 0.15 && shown == 0, "{worst} {shown}");
    }

    #[test]
    fn a_share_from_quick_first_gates_is_taken_back() {
        let mut outlook = Outlook::default();
        let [early, later] = [(1, 0.8, 100), (60, 0.801, 1_000_000)].map(|(second, done, terms)| {
            let progress = Progress { terms, ..Progress::default() };
            outlook.note(Duration::from_secs(second), &progress, step(Task::Propagation, done, [0, 1]));
            outlook.share()
        });
        assert!(early > 0.5 && later < 0.15, "{early} {later}");
    }

    #[test]
    fn restarts_do_not_raise_the_share() {
        let see = |mut outlook: Outlook, second, done, terms| {
            let progress = Progress { terms, ..Progress::default() };
            outlook.note(Duration::from_secs(second), &progress, step(Task::Propagation, done, [0, 1]));
            outlook
        };
        let before = see(see(Outlook::default(), 1, 0.8, 100), 60, 0.801, 1_000_000);
        let after = see(before.resumed().resumed(), 70, 0.801, 1_000_000);
        assert!(after.share() <= before.share(), "{} {}", before.share(), after.share());
    }

    #[test]
    fn a_series_is_timed_by_its_finished_points_also_after_a_resume() {
        let state = |passed: f64| {
            let done = (10.0 * passed).fract().cbrt();
            (step(Task::Propagation, done, [(10.0 * passed) as u32, 10]), 1e8 * done * done)
        };
        for (outlook, from, least_shown) in [(Outlook::default(), 0, 880), (Outlook::default().resumed(), 450, 380)] {
            let (worst, shown) = follow(outlook, from, state);
            // That is less than one point.
            assert!(worst < 0.1 && shown > least_shown, "{worst} {shown}");
        }
    }

    #[test]
    fn a_build_gives_no_time_for_many_evaluations_and_a_rung_gives_none() {
        let state = |passed: f64| match 2000.0 * passed - 1000.0 {
            _ if passed < 0.4 => step(Task::Build, passed / 0.4, [0, 1000]),
            ..0.0 => step(Task::Pruning, 10.0 * passed - 4.0, [0, 1000]),
            points => step(Task::Evaluation, 0.0, [points.round() as u32, 1000]),
        };
        assert!(follow(Outlook::default(), 0, |passed| (state(passed), 1e6)).1 > 480);
        assert_eq!(follow(Outlook::default(), 0, |passed| (Step { rung: 2, ..state(passed) }, 1e6)).1, 0);
    }

    #[test]
    fn a_build_has_the_same_share_and_time_after_a_restart_and_in_a_new_launch() {
        let state = |passed: f64| {
            let build_seconds = Some([passed, 1.0 - passed].map(|share| 920.0 * share as f32));
            (Step { build_seconds, ..step(Task::Build, passed * passed, [0, 1]) }, 1e8 * passed)
        };
        for (mut outlook, launched) in
            [(Outlook::default(), 0), (Outlook::default().resumed(), 0), (Outlook::default(), 440)]
        {
            let ((step, terms), time) = (state(0.5), Duration::from_secs(460 - launched));
            outlook.note(time, &Progress { terms: terms as u64, ..Progress::default() }, step);
            assert!((outlook.share() - 0.46).abs() < 0.01, "{}", outlook.share());
            assert!(outlook.time_left().unwrap().contains(&Duration::from_secs(540)));
        }
    }

    #[test]
    fn the_terms_of_a_build_do_not_fall_until_the_next_begins() {
        let mut outlook = Outlook::default();
        let shown = [(1, 0.1, 451), (2, 0.2, 433), (3, 0.3, 543), (4, 0.1, 20)].map(|(second, done, terms)| {
            let progress = Progress { terms, ..Progress::default() };
            outlook.note(Duration::from_secs(second), &progress, step(Task::Build, done, [0, 1]));
            outlook.terms()
        });
        assert_eq!(shown, [451, 451, 543, 20]);
    }
}

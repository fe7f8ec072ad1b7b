//! The time that a job has left, as a range, and only where its course so far says something about that.
//!
//! A solver's units of work are alike only while it holds about as many terms. A build whose terms grow may get ten times
//! slower or ten times faster, and nothing that it has done tells which.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use hashferry_agent::Progress;

/// Work counts toward the pace if the terms were then within this share of what they are now.
pub const TERMS_DRIFT: f64 = 0.05;

/// The least time from which a pace is judged.
pub const LEAST_SECONDS: f64 = 3.0;

/// That time is cut in so many parts, and the slowest may take `MOST_SPREAD` times as long for its work as the fastest.
const PARTS: usize = 3;
const MOST_SPREAD: f64 = 3.0;

/// The range goes this factor beyond those two paces.
const MARGIN: f64 = 1.5;

/// What is left may be this many times the work that was timed, or once more for each `SECONDS_PER_REACH` that took.
/// Work that is further off may be of another kind, as evaluations are after a build.
const LEAST_REACH: f64 = 4.0;
const SECONDS_PER_REACH: f64 = 10.0;

/// A last commit or a long step would outlast any shorter time.
pub const SHORTEST: Duration = Duration::from_secs(5);

/// With more, every other one is dropped.
const MOST_SIGHTS: usize = 1024;

#[derive(Clone, Copy)]
struct Sight {
    seconds: f64,
    done: u64,
    terms: u64,
}

/// The course of one attempt. It has no clock.
#[derive(Default)]
pub struct Course {
    /// Oldest first. All have about the latest one's terms.
    sights: VecDeque<Sight>,
    /// The least time between two that are kept.
    gap_seconds: f64,
    total: u64,
    /// The work has begun again, so it is that of one pass among an unknown number.
    repeats: bool,
}

impl Course {
    pub fn note(&mut self, time: Duration, progress: &Progress) {
        let sight = Sight { seconds: time.as_secs_f64(), done: progress.work_done, terms: progress.terms };
        if progress.work_total != self.total {
            *self = Self { total: progress.work_total, ..Self::default() };
        }
        self.repeats |= self.sights.back().is_some_and(|last| sight.done < last.done);
        let is_unlike = |old: &Sight| old.terms.abs_diff(sight.terms) as f64 > TERMS_DRIFT * sight.terms as f64;
        if let Some(last) = self.sights.iter().rposition(is_unlike) {
            self.sights.drain(..=last);
        }
        match self.sights.iter().nth_back(1) {
            None => self.gap_seconds = 0.0,
            Some(before) if self.sights[self.sights.len() - 1].seconds < before.seconds + self.gap_seconds => {
                self.sights.pop_back();
            }
            Some(_) if self.sights.len() >= MOST_SIGHTS => {
                self.sights = self.sights.iter().copied().step_by(2).collect();
                self.gap_seconds = (sight.seconds - self.sights[0].seconds) / self.sights.len() as f64;
            }
            Some(_) => {}
        }
        self.sights.push_back(sight);
    }

    /// From the latest sight on.
    pub fn time_left(&self) -> Option<RangeInclusive<Duration>> {
        let (first, last) = (self.sights.front()?, self.sights.back().filter(|_| !self.repeats)?);
        // The pace may have changed, as from one phase to the next, and have been steady since.
        let spans = [1.0, 0.5, 0.25].map(|share| share * (last.seconds - first.seconds));
        let left = spans.into_iter().filter(|&span| span >= LEAST_SECONDS).find_map(|span| self.judge(*last, span))?;
        (*left.end() >= SHORTEST).then_some(left)
    }

    /// By the last `span` seconds, if their pace was steady.
    fn judge(&self, last: Sight, span: f64) -> Option<RangeInclusive<Duration>> {
        let marks: [Sight; PARTS + 1] = std::array::from_fn(|part| {
            let seconds = last.seconds - span * (PARTS - part) as f64 / PARTS as f64;
            self.sights[self.sights.partition_point(|sight| sight.seconds <= seconds).saturating_sub(1)]
        });
        let (mut fastest, mut slowest) = (f64::INFINITY, 0.0_f64);
        for part in marks.windows(2) {
            let work = part[1].done.checked_sub(part[0].done).filter(|&work| work > 0)?;
            let pace = (part[1].seconds - part[0].seconds) / work as f64;
            (fastest, slowest) = (fastest.min(pace), slowest.max(pace));
        }
        let (timed, left) = ((last.done - marks[0].done) as f64, self.total.checked_sub(last.done)? as f64);
        if slowest > MOST_SPREAD * fastest || left > timed * LEAST_REACH.max(span / SECONDS_PER_REACH) {
            return None;
        }
        let time = |pace: f64| Duration::try_from_secs_f64(left * pace).ok();
        Some(time(fastest / MARGIN)?..=time(slowest * MARGIN)?)
    }
}

/// Such as `20-45s` or `3-8m`, rounded outward.
pub fn text(range: &RangeInclusive<Duration>) -> String {
    let (least, most) = (range.start().as_secs(), range.end().as_secs().saturating_add(1));
    let units = [(86_400, 'd'), (3600, 'h'), (60, 'm')];
    let (seconds, unit) = units.into_iter().find(|(seconds, _)| least >= 2 * seconds).unwrap_or((1, 's'));
    format!("{}-{}{unit}", least / seconds, most.div_ceil(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOTAL: u64 = 1_000_000;

    /// What is shown at each of so many moments of a job of `seconds`, with the true time left. `state` gives the share
    /// of the work that is done and the terms, from the share of the time that has passed.
    fn follow(seconds: f64, moments: u32, state: impl Fn(f64) -> (f64, f64)) -> Vec<(RangeInclusive<f64>, f64)> {
        let mut course = Course::default();
        let shown = (0..moments).filter_map(|moment| {
            let passed = f64::from(moment) / f64::from(moments);
            let (done, terms) = state(passed);
            let (work_done, terms) = ((done * TOTAL as f64) as u64, terms as u64);
            let progress = Progress { work_done, work_total: TOTAL, terms, ..Progress::default() };
            course.note(Duration::from_secs_f64(passed * seconds), &progress);
            assert!(course.sights.len() <= MOST_SIGHTS + 1);
            let left = course.time_left()?;
            Some((left.start().as_secs_f64()..=left.end().as_secs_f64(), (1.0 - passed) * seconds))
        });
        shown.collect()
    }

    #[test]
    fn steady_work_has_a_true_range_for_most_of_its_course() {
        for (seconds, moments, least_share) in [(60.0, 150, 0.7), (36_000.0, 9000, 0.95)] {
            let shown =
                follow(seconds, moments, |passed| (passed + 0.002 * (passed * 30.0 * std::f64::consts::PI).sin(), 1e6));
            assert!(shown.len() as f64 > least_share * f64::from(moments), "{} of {moments}", shown.len());
            assert!(shown.iter().all(|(range, left)| range.contains(left) && *range.end() < 7.0 * range.start()));
        }
    }

    #[test]
    fn no_time_is_shown_while_the_terms_grow_or_the_work_repeats() {
        assert_eq!(follow(30.0, 75, |passed| (passed.powf(0.3), 1e4 * (5.0 * passed).exp())), []);
        let shown = follow(60.0, 150, |passed| ((passed * 30.0).fract(), 1e6));
        assert_eq!(shown, []);
    }

    #[test]
    fn a_slow_start_is_not_taken_for_the_pace_of_all_the_rest() {
        // A build, and then a thousand quick evaluations.
        let shown = follow(80.0, 200, |passed| ((passed / 70.0).max(2.0 * passed - 1.0), 1e6));
        assert!(shown.len() > 40 && shown.iter().all(|(range, left)| range.contains(left)), "{shown:?}");
    }

    #[test]
    fn a_job_that_stalls_shows_no_time() {
        let shown = follow(100.0, 250, |passed| ((3.0 * passed).min(0.9), 1e6));
        assert!(!shown.is_empty() && shown.iter().all(|(_, left)| *left > 55.0), "{shown:?}");
    }

    #[test]
    fn a_range_is_rounded_outward() {
        let text = |least, most| text(&(Duration::from_secs_f64(least)..=Duration::from_secs_f64(most)));
        assert_eq!([text(20.9, 44.2), text(170.0, 430.0), text(7300.0, 2e4)], ["20-45s", "2-8m", "2-6h"]);
    }
}

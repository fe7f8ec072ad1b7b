//! How long a silent machine is waited for, if the others can carry its ranks.
//!
//! A take-over loses no commit, so the wait is short. It is longer only after silences that have ended by themselves,
//! which show what is normal for this job, and while ending the attempt would throw away more than a crash may lose.
//! Silences of one machine alone may be its sickness, so they lengthen the wait only a little. So do any in a job that
//! answers requests, where a take-over costs one evaluation and the wait is a gap in the answers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Config, Layout};
use crate::Pace;
use crate::bounds::{LAPSE_HALF_LIFE, LAPSE_MARGIN, LEAST_PATIENCE, MOST_LONE_PATIENCE, REACH_MARGIN};

/// Whether a silence that has ended can lengthen the wait.
pub fn is_notable(silence: Duration) -> bool {
    LAPSE_MARGIN * silence > LEAST_PATIENCE
}

/// The wait that past silences call for, as of some time.
#[derive(Clone, Copy, Default)]
struct Lesson {
    wait: Duration,
    since: Duration,
}

impl Lesson {
    fn at(self, now: Duration) -> Duration {
        self.wait.mul_f64(0.5_f64.powf((now - self.since).div_duration_f64(LAPSE_HALF_LIFE)))
    }

    fn raise(&mut self, wait: Duration, now: Duration) {
        *self = Self { wait: self.at(now).max(wait), since: now };
    }
}

#[derive(Default)]
pub struct Patience {
    /// What a restart should take, if that counts. Until an attempt runs, hosts may still be starting.
    restart_cost: Option<Duration>,
    /// Of the machines with the longest silences.
    lessons: BTreeMap<u16, Lesson>,
    /// The limit of an earlier leader.
    inherited: Lesson,
    /// Somebody waits for each answer, and the last restart has not been in vain.
    pub is_awaited: bool,
}

impl Patience {
    /// `None` stands for the whole timeout.
    pub fn limit(&self, now: Duration) -> Option<Duration> {
        let [longest, next] = self.longest_waits(now);
        let learnt = if next > LEAST_PATIENCE { longest } else { longest.min(MOST_LONE_PATIENCE) };
        let learnt =
            learnt.max(self.inherited.at(now)).min(if self.is_awaited { MOST_LONE_PATIENCE } else { Duration::MAX });
        Some(self.restart_cost?.max(learnt).max(LEAST_PATIENCE))
    }

    /// How long a machine may be out of reach in all. The silences of one alone do not add to that.
    pub fn allowance(&self, now: Duration) -> Option<Duration> {
        let [_, next] = self.longest_waits(now);
        let inherited = Some(self.inherited.at(now)).filter(|limit| *limit > MOST_LONE_PATIENCE).unwrap_or_default();
        Some(self.restart_cost?.max(next).max(inherited).max(LEAST_PATIENCE) + REACH_MARGIN)
    }

    fn longest_waits(&self, now: Duration) -> [Duration; 2] {
        let waits = self.lessons.values().map(|lesson| lesson.at(now));
        waits.fold(Default::default(), |[longest, next], wait| [longest.max(wait), next.max(longest.min(wait))])
    }

    /// Under a waiver or after local saves, a take-over loses much. Waiting as long as acting would take is then at most
    /// twice as dear as the better choice.
    pub fn note_restart_cost(&mut self, cost: Duration, loses_much: bool) {
        self.restart_cost = Some(if loses_much { cost } else { Duration::ZERO });
    }

    /// A machine is heard again after a silence. One of twice the limit was an outage, and worth a take-over.
    pub fn note_lapse(&mut self, machine: u16, silence: Duration, now: Duration) {
        if self.limit(now).is_none_or(|limit| silence < 2 * limit) {
            self.lessons.entry(machine).or_default().raise(LAPSE_MARGIN * silence, now);
        }
    }

    /// The machines whose silences lengthen the wait.
    pub fn teachers(&self) -> impl Iterator<Item = u16> {
        self.lessons.keys().copied()
    }

    /// Drops the silences of these machines, and those that no longer matter.
    pub fn forget(&mut self, machines: &[u16], now: Duration) {
        self.lessons.retain(|machine, lesson| !machines.contains(machine) && lesson.at(now) > LEAST_PATIENCE);
    }

    /// Carries on with the limit of an earlier leader.
    pub fn inherit(&mut self, limit: Duration, now: Duration) {
        if self.restart_cost.is_none() {
            self.restart_cost = Some(Duration::ZERO);
            self.inherited.raise(limit, now);
        }
    }
}

impl Config {
    /// Whether an attempt's other members could go on without these, and lose little. If not, ending it gains nothing.
    /// `reserves` are the machines outside it that would help with their votes.
    pub(super) fn can_do_without(&self, layout: &Layout, lost: &[u16], reserves: usize) -> bool {
        let is_needed = |machine: &u16| layout.buddy(*machine).is_some_and(|buddy| lost.contains(&buddy));
        self.placed.is_none()
            && self.pace != Pace::Never
            && self.is_majority(layout.members.len().saturating_sub(lost.len()) + reserves)
            && !lost.iter().any(is_needed)
    }
}

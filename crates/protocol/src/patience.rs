//! How long a silent machine is waited for, if the others can carry its ranks.
//!
//! A take-over loses no commit, so the wait is short. It is longer only after silences that have ended by themselves,
//! which show what is normal for this job, and while ending the attempt would throw away more than a crash may lose.

use std::time::Duration;

use super::{Config, Layout};
use crate::Pace;
use crate::bounds::{LAPSE_HALF_LIFE, LAPSE_MARGIN, LEAST_PATIENCE};

#[derive(Default)]
pub struct Patience {
    /// What a restart should take, if that counts. Until an attempt runs, hosts may still be starting.
    restart_cost: Option<Duration>,
    /// The wait that past silences call for, as of this time.
    learnt: (Duration, Duration),
}

impl Patience {
    /// `None` stands for the whole timeout.
    pub fn limit(&self, now: Duration) -> Option<Duration> {
        self.restart_cost.map(|cost| cost.max(self.learnt(now)).max(LEAST_PATIENCE))
    }

    /// Under a waiver or after local saves, a take-over loses much. Waiting as long as acting would take is then at most
    /// twice as dear as the better choice.
    pub fn note_restart_cost(&mut self, cost: Duration, loses_much: bool) {
        self.restart_cost = Some(if loses_much { cost } else { Duration::ZERO });
    }

    /// A machine is heard again after a silence. One of twice the limit was an outage, and worth a take-over.
    pub fn note_lapse(&mut self, silence: Duration, now: Duration) {
        if self.limit(now).is_none_or(|limit| silence < 2 * limit) {
            self.learnt = (self.learnt(now).max(LAPSE_MARGIN * silence), now);
        }
    }

    /// Carries on with the limit of an earlier leader.
    pub fn inherit(&mut self, limit: Duration, now: Duration) {
        if self.restart_cost.is_none() {
            (self.restart_cost, self.learnt) = (Some(Duration::ZERO), (self.learnt(now).max(limit), now));
        }
    }

    fn learnt(&self, now: Duration) -> Duration {
        let (wait, since) = self.learnt;
        wait.mul_f64(0.5_f64.powf((now - since).div_duration_f64(LAPSE_HALF_LIFE)))
    }
}

impl Config {
    /// Whether an attempt's other members could go on without these, and lose little. If not, ending it gains nothing.
    pub(super) fn can_do_without(&self, layout: &Layout, lost: &[u16]) -> bool {
        self.can_leave_out(layout, lost) && self.reader.is_none_or(|reader| !lost.contains(&reader))
    }

    /// The same for machines that can still pass on requests.
    pub(super) fn can_leave_out(&self, layout: &Layout, lost: &[u16]) -> bool {
        let is_needed = |machine: &u16| layout.buddy(*machine).is_some_and(|buddy| lost.contains(&buddy));
        self.placed.is_none()
            && self.pace != Pace::Never
            && self.is_majority(layout.members.len().saturating_sub(lost.len()))
            && !lost.iter().any(is_needed)
    }
}

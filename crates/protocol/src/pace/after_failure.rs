//! Makes the first cuts of an attempt come early, since a job that has been hit may be hit again.

use super::Pacer;
use crate::Pace;
use crate::bounds::{CUTS_PER_FAILURE, FIRST_CUT_AFTER_FAILURE, LOSS_TARGET, RUN_PER_STALL, SHORT_LIFE, beat};
use crate::message::Experience;
use crate::strides::Strides;
use std::time::Duration;

impl Pacer {
    /// A job that has been hit may be hit again, so it commits soon, whatever that costs, and then at intervals that
    /// double. `fruitless` attempts in a row have made no progress, the last one included.
    pub fn hurry(&mut self, fruitless: u32, respite: Duration) {
        let respite = if respite.is_zero() { FIRST_CUT_AFTER_FAILURE } else { respite };
        let interval = respite / 2_u32.saturating_pow(fruitless.saturating_sub(1));
        // The leader may not look again for a beat.
        self.first_interval = Some(if 2 * interval < beat(Duration::MAX) { Duration::ZERO } else { interval });
        self.fruitless = fruitless;
    }

    /// The last attempt has made progress, so nothing shows that this one needs cuts which cost more than the credit.
    pub fn mind_the_cost(&mut self) {
        self.minds_cost = true;
    }

    /// Makes the cuts go by [`Strides`], if the job has failed more than once and its attempts are short or in vain.
    pub fn brace(&mut self, experience: &Experience, [failures, fruitless]: [u32; 2], resumed_from: u64) {
        let is_short_lived = experience.respite < FIRST_CUT_AFTER_FAILURE;
        (self.resumed_from, self.earlier_gain) = (resumed_from, experience.gain);
        if self.pace == Pace::Timed && (fruitless > 1 || (failures > 1 && fruitless > 0 && is_short_lived)) {
            self.strides = Some(Strides::new(experience.gain, fruitless));
            // Steps may have grown, so the clock still orders a cut once the attempt has outlived the last.
            self.first_interval =
                Some((CUTS_PER_FAILURE * experience.respite).clamp(FIRST_CUT_AFTER_FAILURE, SHORT_LIFE));
        }
    }

    /// What the next attempt should know as [`Experience::gain`]. One poor attempt only halves it.
    pub fn gain(&self) -> u64 {
        if self.gain == 0 { self.earlier_gain } else { self.gain.max(self.earlier_gain / 2) }
    }

    /// The respite of the next attempt, if this one failed now. Dear cuts are worth hurrying only if faults come often.
    pub fn respite(&self, now: Duration) -> Duration {
        let worthwhile = (RUN_PER_STALL * self.forced_latency).clamp(FIRST_CUT_AFTER_FAILURE, LOSS_TARGET);
        let respite = worthwhile.min((now - self.began) / CUTS_PER_FAILURE);
        // Each change floods every link.
        match respite.as_secs() {
            0 => Duration::from_millis((respite.as_millis() as u64 + 1).next_multiple_of(100)),
            seconds => Duration::from_secs(seconds),
        }
    }

    /// Nothing shows that the job needs early cuts, and its credit is short.
    pub(super) fn is_unhurried(&self) -> bool {
        self.minds_cost && self.local_price.is_some()
    }

    pub(super) fn is_hurried(&self, now: Duration) -> bool {
        let saved_time = self.restored.map_or(Duration::ZERO, |restored| self.safe_since.saturating_sub(restored));
        !self.is_unhurried() && self.first_interval.is_some_and(|first| now - self.safe_since >= first.max(saved_time))
    }

    pub(super) fn is_due_after_failure(&self, now: Duration) -> bool {
        let cost = self.next_price().cost;
        let is_too_dear = self.minds_cost && !self.credit.covers_need(cost, cost);
        self.is_hurried(now) && (self.fruitless > 0 || self.committed == 0) && !is_too_dear
    }
}

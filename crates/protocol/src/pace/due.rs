//! Whether it is time for a cut, and whether the bound on lost work can be kept.

use super::{Pacer, forecast, fullest_bytes, would_sample};
use crate::Pace;
use crate::bounds::{
    ASSUMED_BYTES_PER_SECOND, DOUBTFUL_COST, LEAST_EARLY_INTERVAL, LONG_STEP, LOSS_TARGET, PROGRESS_SETTLING,
    RUN_PER_EARLY_STALL, RUN_PER_STALL, RUN_PER_TRIFLING_STALL, STALE_WAIT, STEP_GROWTH, WAIVER_DUE,
};
use crate::message::{Commits, CrewView};
use crate::mutation::Mutation;
use crate::price::Price;
use hashferry_control::{Level, MAX_EXPOSURE};
use std::time::Duration;

impl Pacer {
    /// Whether the job is set to end before it has more to lose than a crash may cost. Its last commit is then enough.
    pub(super) fn is_short_job(&self, now: Duration) -> bool {
        let is_fresh = self.committed == 0 && self.first_interval.is_none();
        let Some([(first, since), (last, until)]) = self.progress.filter(|_| is_fresh) else { return false };
        let (done, left) = (last.work_done - first.work_done, last.work_total.saturating_sub(last.work_done));
        let left = Duration::try_from_secs_f64((until - since).as_secs_f64() * left as f64 / done as f64);
        let (age, may_end_soon) =
            (now - self.safe_since, left.is_ok_and(|left| until.saturating_add(left) < self.safe_since + LOSS_TARGET));
        let lead = if self.steps.longest() > LONG_STEP { self.lead() } else { Duration::ZERO };
        (may_end_soon || (last.work_total > 0 && age < PROGRESS_SETTLING)) && age + lead < LOSS_TARGET
    }

    /// How long an order may wait for a safe point.
    pub(super) fn lead(&self) -> Duration {
        (STEP_GROWTH * self.steps.longest()).min(LOSS_TARGET)
    }

    /// How soon after the last cut the next must be ordered, to be committed within the bound if it waits `lead` for a
    /// safe point.
    pub(super) fn interval(&self, lead: Duration, crews: &[&CrewView]) -> Duration {
        // What the ranks have gained since the last cut will be in the next, which takes that much longer.
        let grown_bytes = fullest_bytes(crews).saturating_sub(self.saved_bytes);
        let guess = Duration::from_secs_f64(grown_bytes as f64 / ASSUMED_BYTES_PER_SECOND);
        let latency = match (self.local_price, self.level) {
            (None, _) => self.price.latency.max(self.latency).max(self.forced_latency),
            (Some(price), Level::LocalSave) => price.latency.max(self.latency),
            (Some(price), Level::Commit) => price.latency,
        };
        LOSS_TARGET.saturating_sub(latency.max(guess)).max(LOSS_TARGET / 4).saturating_sub(lead)
    }

    /// If the bound calls for a cut at any safe point, whether there is credit for it.
    pub(super) fn is_paid_for(&self, crews: &[&CrewView], now: Duration) -> Option<bool> {
        let is_due = |lead| now - self.safe_since >= self.interval(lead, crews);
        // The credit is short where local saves stand in, so it pays for no precaution.
        let lead = if self.local_price.is_some() { self.steps.longest() } else { self.lead() };
        is_due(lead).then(|| match (self.local_price, is_due(self.steps.longest())) {
            (Some(price), _) => self.is_local_save_paid_for(price, crews, now),
            (None, true) => self.credit.covers_need(self.price.cost, self.hoped_cost),
            (None, false) => self.credit.covers_precaution(self.price.cost),
        })
    }

    /// The cost past which the ranks are to decline a cut that is ordered now.
    pub(super) fn most_cost(&self, is_any_due: bool, crews: &[&CrewView], now: Duration) -> Duration {
        let slight_cost = self.cheap_cut(crews).1.cost.min((now - self.safe_since) / RUN_PER_EARLY_STALL);
        let accepted_cost = if is_any_due { self.next_price().cost } else { slight_cost };
        self.credit.most_for(accepted_cost)
    }

    /// Whether it is time for a cut at any safe point, and whether for one at a cheap safe point.
    ///
    /// The first cheap one gets the second half of the interval to come along, or three quarters if none came in the
    /// last. Once the solver has shown that it has them, they are taken as often as that costs little.
    pub(super) fn due_cuts(&self, commits: &Commits, crews: &[&CrewView], now: Duration) -> (bool, bool) {
        let (forecast, age, interval) = (forecast(crews), now - self.safe_since, self.interval(self.lead(), crews));
        let is_short_job = self.is_short_job(now) && !forecast.is_near_budget && !self.needs_first_commit(crews);
        let awaits_price = crews.iter().any(|crew| crew.is_measuring_write_speed);
        if self.pace != Pace::Timed || self.is_cutting() || is_short_job || awaits_price {
            return (false, false);
        }
        // If the ranks will wait anyway, they first run all that they may.
        let is_stranded = self.stranded_since.is_some_and(|since| now - since >= STALE_WAIT);
        let has_run =
            is_stranded || commits.is_waived || self.latency < LOSS_TARGET || now - self.running_since >= LOSS_TARGET;
        let is_affordable = |price: Price| has_run && self.credit.covers(price.cost);
        let is_slight = |price: Price| has_run && age >= RUN_PER_EARLY_STALL * price.cost;

        let (price, is_paid) = (self.next_price(), self.is_paid_for(crews, now) == Some(true));
        let is_due = (is_paid && has_run) || (self.is_hurried(now) && is_affordable(price));
        // The first large cut has no price, so it is made while the state is still small.
        let is_sample = !self.prices.is_measured()
            && !self.has_sampled
            && would_sample(forecast)
            && (self.committed == 0 || age >= LEAST_EARLY_INTERVAL);
        let least_age = (RUN_PER_TRIFLING_STALL * price.cost).max(RUN_PER_STALL * self.forced_latency);
        let is_trifle = forecast.any_cut_bytes.is_some() && age >= least_age.max(LEAST_EARLY_INTERVAL);
        let is_due = is_due || (is_trifle && is_affordable(price) && !Mutation::SkipTrifles.is_active());
        let any =
            is_due || self.is_due_after_failure(now) || ((forecast.is_near_budget || is_sample) && is_slight(price));
        let any = (any || self.needs_first_commit(crews)) && !self.lacks_disk(crews);
        let (cheap_level, cheap_price) = self.cheap_cut(crews);
        if cheap_level == Level::LocalSave {
            return (any, any || self.is_local_save_paid_for(cheap_price, crews, now));
        }
        let is_near = age >= interval / if self.was_forced { 4 } else { 2 } && is_affordable(cheap_price);
        let is_early = forecast.cheap_cut_bytes.is_some() && age >= LEAST_EARLY_INTERVAL && is_slight(cheap_price);
        (any, any || is_near || is_early)
    }

    /// The same at an interval that the user has chosen. A solver that has cheap safe points gets a quarter of it more to
    /// reach one. Attempts that get nowhere halve it, or a job that fails more often than that would never end.
    pub(super) fn due_cuts_at(&self, interval: Duration, crews: &[&CrewView], now: Duration) -> (bool, bool) {
        let interval = interval / 2_u32.saturating_pow(self.fruitless.saturating_sub(1));
        let grace = if forecast(crews).cheap_cut_bytes.is_some() { interval / 4 } else { Duration::ZERO };
        let is_due = |time| !self.is_cutting() && now - self.safe_since >= time;
        (is_due(interval + grace) && !self.lacks_disk(crews), is_due(interval))
    }

    /// Whether the bound is about to be passed, and is known to cost over a tenth of the run.
    pub(super) fn foresees_waiver(&self, is_ordered: bool, now: Duration) -> bool {
        let Price { cost, latency } = self.next_price();
        // Ranks do not count their handing over. A longer stall may be that of copies, which they do count.
        let at_risk =
            self.at_risk(now).saturating_sub(if self.stall <= DOUBTFUL_COST { self.stall } else { Duration::ZERO });
        let under_way = now - self.cutting_since.unwrap_or(now);
        let at_commit = at_risk.saturating_sub(under_way) + latency.saturating_sub(cost.min(DOUBTFUL_COST));
        let wait = at_commit.saturating_sub(MAX_EXPOSURE).min(latency.saturating_sub(under_way));
        let is_in_time = self.is_cutting() || (is_ordered && at_risk < MAX_EXPOSURE);
        // One cut is under way at a time, so two commits must fit in the bound.
        let is_dear = self.was_put_off || 2 * latency > MAX_EXPOSURE;
        self.pace == Pace::Timed
            && at_risk >= WAIVER_DUE
            && is_dear
            && !(is_in_time && self.credit.covers_wait(wait, cost))
    }
}

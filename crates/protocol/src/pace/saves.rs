//! When a save stands in for a commit whose second copies are too dear.

use super::{Pacer, cheap_bytes, forecast};
use crate::Pace;
use crate::bounds::{
    LEAST_EARLY_INTERVAL, LOCAL_SAVE_PARTS, LONGEST_UNCOPIED, LONGEST_UNCOVERED, LOSS_TARGET, RUN_PER_LOCAL_STALL,
    RUN_PER_STALL,
};
use crate::message::{Commits, CrewView};
use crate::price::Price;
use hashferry_control::{Level, MAX_EXPOSURE};
use hashferry_store::SavedWork;
use std::time::Duration;

impl Pacer {
    /// What a save would hold that was cut now.
    pub fn work_so_far(&self, now: Duration) -> SavedWork {
        let mut work = self.saved_work;
        work.time += self.cutting_since.unwrap_or(now).saturating_sub(self.safe_since);
        work
    }

    /// Whether saves stand in for commits.
    pub fn are_copies_dear(&self) -> bool {
        self.local_price.is_some()
    }

    /// That of the cut which would be made at an ordinary safe point.
    pub(super) fn next_price(&self) -> Price {
        self.local_price.unwrap_or(self.price)
    }

    pub(super) fn is_local_save_paid_for(&self, Price { cost, .. }: Price, crews: &[&CrewView], now: Duration) -> bool {
        let age = now - self.safe_since;
        let work = (now - self.began).saturating_sub(self.idle.total).max(self.saved_work.uncovered_time() + age);
        // Such work, like an evaluation, ends in a cut that makes this one useless.
        let is_in_pieces = self.was_awaited || forecast(crews).cheap_cut_bytes.is_some();
        let is_lasting = !is_in_pieces || crews.iter().any(|crew| crew.is_building);
        let is_much = is_lasting && age >= LOSS_TARGET / 2 && LOCAL_SAVE_PARTS * age >= work;
        self.credit.covers(cost) && (is_much || age >= (RUN_PER_LOCAL_STALL * cost).max(LEAST_EARLY_INTERVAL))
    }

    pub(super) fn are_copies_overdue(&self, commits: &Commits, crews: &[&CrewView], now: Duration) -> bool {
        let (age, is_saved) = (now - self.safe_since, !self.saved_work.uncovered_time().is_zero());
        if !self.uses_parity() {
            return is_saved && self.saved_work.uncovered_time() + age >= LONGEST_UNCOPIED;
        }
        self.is_long_unsafe(now) && self.may_cover(commits, crews)
    }

    /// Whether a lost machine would cost a large job more than it should.
    fn is_long_unsafe(&self, now: Duration) -> bool {
        self.saved_work.uncovered_time() + (now - self.safe_since) >= LONGEST_UNCOVERED
    }

    /// Whether a large job has its plan, and cuts within its evaluations are kept to one copy. Each is as large as the plan, and
    /// is of no use once its evaluation has ended.
    pub(super) fn saves_within_evaluations(&self, now: Duration) -> bool {
        self.has_large_plan() && self.may_save_locally && !self.is_long_unsafe(now)
    }

    pub(super) fn has_large_plan(&self) -> bool {
        self.covering.has_been_used && !self.covering.is_building
    }

    /// Whether such a job is to be committed as soon as an evaluation ends.
    pub(super) fn awaits_cheap_commit(&self, crews: &[&CrewView], now: Duration) -> bool {
        let is_paid_for = self.credit.covers(self.cheap_commit_price(crews).cost);
        self.has_large_plan()
            && !self.saved_work.uncovered_time().is_zero()
            && (is_paid_for || self.is_long_unsafe(now))
    }

    /// The price of a local save of so many bytes, if that spares most of what their commit would cost.
    pub(super) fn local_price(&self, bytes: u64, commit: Price) -> Option<Price> {
        let price = self.prices.at(Level::LocalSave, bytes, 0);
        (self.pace == Pace::Timed && self.may_save_locally && 2 * price.cost < commit.cost).then_some(price)
    }

    /// The same if that commit would cost the ranks little, but would take longer than a crash may lose. No cut can pass one,
    /// so it is made only once it takes a tenth of the time since the last. Parity has a pace of its own.
    pub(super) fn local_price_beside_slow_copies(&self, bytes: u64, commit: Price) -> Option<Price> {
        let price = self.prices.at(Level::LocalSave, bytes, 0);
        let is_slow = self.prices.copy_speed().is_some() && commit.latency > MAX_EXPOSURE.max(2 * price.latency);
        let is_due = self.saved_work.time / RUN_PER_STALL >= commit.latency;
        let may_have_parity = self.covering.has_sets && (self.covering.is_building || self.covering.has_been_used);
        (self.pace == Pace::Timed && self.may_save_locally && is_slow && !is_due && !may_have_parity).then_some(price)
    }

    /// The cut that would be made at a cheap safe point.
    pub(super) fn cheap_cut(&self, crews: &[&CrewView]) -> (Level, Price) {
        let commit = self.cheap_commit_price(crews);
        let local = self.local_price(cheap_bytes(crews), commit);
        let local = local.filter(|_| self.local_price.is_some() && !self.credit.covers(commit.cost));
        local.map_or((Level::Commit, commit), |price| (Level::LocalSave, price))
    }

    pub(super) fn cheap_commit_price(&self, crews: &[&CrewView]) -> Price {
        self.prices.at(Level::Commit, cheap_bytes(crews), self.unsent_bytes(crews))
    }
}

//! Bounds the work that a crash can lose at the default pace, unless the agents waive that as too dear.
//!
//! Each rank counts how long it has run since the cut of the newest commit, and at the limit waits at its next safe
//! point. That cannot hold up the commit. A rank that has made the cut has sent all that others need to make it, one
//! that has yet to obey an order goes on, and the agents give their orders without the ranks' help.

use std::time::Duration;

use crate::Order;

/// How long a rank runs past the newest commit. The rest of 10 s is for reaching a safe point.
pub const MAX_EXPOSURE: Duration = Duration::from_millis(9500);

/// One rank's running time that no commit covers yet.
#[derive(Debug, Default)]
pub struct Exposure {
    /// The latest reading of the rank's clock.
    clock: Duration,
    /// It stops at the limit: a rank that has not reached a safe point by then may be blocked by one that waits.
    running: Duration,
    /// The safe point of the rank's uncommitted cut, and the running time that it covers.
    cut: Option<(u64, Duration)>,
}

impl Exposure {
    /// The rank has been running until its clock showed this. The clock may fall back when it learns of idle time.
    pub fn run_until(&mut self, clock: Duration) {
        self.running = MAX_EXPOSURE.min(self.running + clock.saturating_sub(self.clock));
        self.rest_until(clock);
    }

    /// The rank has done no work since the last call.
    pub fn rest_until(&mut self, clock: Duration) {
        self.clock = self.clock.max(clock);
    }

    /// The rank has cut. It was ordered to or it has awaited the commit, so any earlier cut is committed.
    pub fn note_cut(&mut self, safe_point: u64) {
        self.note_commit(u64::MAX);
        self.cut = Some((safe_point, self.running));
    }

    /// Whether the rank must wait at its safe point, given the newest commit and the last order that it has obeyed.
    pub fn must_wait(&mut self, committed: u64, order: Order, obeyed: u64) -> bool {
        self.note_commit(committed);
        // A cheap safe point may never come, so only an order for any one will do.
        let is_near_a_cut = order.number > obeyed && order.any_from != u64::MAX && !order.is_far_off;
        let awaits_commit = order.is_awaited && order.number == obeyed && self.cut.is_some();
        awaits_commit || (self.running == MAX_EXPOSURE && !is_near_a_cut)
    }

    fn note_commit(&mut self, committed: u64) {
        if let Some((_, covered)) = self.cut.take_if(|(safe_point, _)| *safe_point <= committed) {
            self.running -= covered;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Order = Order {
        number: 1,
        cheap_from: 5,
        any_from: 7,
        is_awaited: false,
        is_far_off: false,
        most_bytes: None,
        cheap_level: crate::Level::Commit,
        any_level: crate::Level::Commit,
    };

    fn seconds(count: f64) -> Duration {
        Duration::from_secs_f64(count)
    }

    #[test]
    fn a_late_commit_frees_only_the_time_before_its_cut() {
        let mut exposure = Exposure::default();
        exposure.run_until(seconds(6.0));
        exposure.note_cut(7);
        exposure.run_until(seconds(9.4));
        assert!(!exposure.must_wait(0, FIRST, 1));
        // It spends this time blocked by a rank that waits.
        exposure.run_until(seconds(100.0));
        assert!(exposure.must_wait(0, FIRST, 1) && !exposure.must_wait(7, FIRST, 1));
        exposure.run_until(seconds(105.9));
        assert!(!exposure.must_wait(7, FIRST, 1));
        exposure.run_until(seconds(106.0));
        assert!(exposure.must_wait(7, FIRST, 1));
    }

    #[test]
    fn at_the_limit_a_rank_goes_on_only_to_a_cut_that_is_sure_to_come() {
        let mut exposure = Exposure::default();
        exposure.run_until(MAX_EXPOSURE);
        assert!(exposure.must_wait(0, Order::default(), 0));
        assert!(exposure.must_wait(0, Order { any_from: u64::MAX, ..FIRST }, 0));
        assert!(exposure.must_wait(0, Order { is_far_off: true, ..FIRST }, 0));
        assert!(!exposure.must_wait(0, FIRST, 0));
        exposure.note_cut(7);
        assert!(exposure.must_wait(0, FIRST, 1));
    }

    #[test]
    fn an_awaited_order_holds_a_rank_from_its_cut_to_the_commit() {
        let (mut exposure, order) = (Exposure::default(), Order { is_awaited: true, ..FIRST });
        assert!(!exposure.must_wait(0, order, 0));
        exposure.note_cut(7);
        assert!(exposure.must_wait(0, order, 1) && !exposure.must_wait(7, order, 1));
    }

    #[test]
    fn rest_and_idle_time_are_no_work() {
        let mut exposure = Exposure::default();
        exposure.rest_until(seconds(50.0));
        [55.0, 54.0, 59.0].into_iter().for_each(|clock| exposure.run_until(seconds(clock)));
        assert!(!exposure.must_wait(0, Order::default(), 0));
    }
}

//! Decides when the ranks cut, so that they seldom have to wait for a commit. The bound itself is theirs to keep.

use std::time::Duration;

use hashferry_control::MAX_EXPOSURE;

use super::message::{Commits, CrewView};
use super::waiver::Waiver;
use crate::bounds::{ASSUMED_BYTES_PER_SECOND, CUTS_PER_FAILURE, FIRST_CUT_AFTER_FAILURE, LOSS_TARGET, RUN_PER_STALL};
use crate::{Pace, Progress};

pub struct Pacer {
    pace: Pace,
    /// When the state was that a crash would go back to.
    safe_since: Duration,
    /// The same, but later by the time that the ranks have had to wait since.
    running_since: Duration,
    /// When the oldest cut that is not yet committed began.
    cutting_since: Option<Duration>,
    /// What the last commit took from its cut to its record, and how long it held the ranks up.
    latency: Duration,
    stall: Duration,
    stall_so_far: Duration,
    /// The memory of the fullest machine's ranks at the last commit.
    saved_bytes: u64,
    committed: u64,
    /// The last commit could not wait for a cheap safe point.
    was_forced: bool,
    /// What the last such commit took. Cheap ones since say nothing of the next.
    forced_latency: Duration,
    /// The solver's first word of its progress in this attempt, and its newest, each with when it came.
    progress: Option<[(Progress, Duration); 2]>,
    /// The first safe point after a commit became urgent.
    urgent_from: Option<u64>,
    held: Stopwatch,
    idle: Stopwatch,
    /// The part of the ranks' waiting that was for a rank or a machine, and says nothing of what commits cost.
    excused: Stopwatch,
    began: Duration,
    /// After a failure, how soon the first cut is due.
    first_interval: Option<Duration>,
    waiver: Waiver,
}

/// Adds up the time for which something has been so.
#[derive(Default)]
struct Stopwatch {
    total: Duration,
    /// The last look, if it was so then.
    since: Option<Duration>,
}

impl Stopwatch {
    fn look(&mut self, is_so: bool, now: Duration) {
        self.total += self.since.map_or(Duration::ZERO, |since| now - since);
        self.since = is_so.then_some(now);
    }
}

impl Pacer {
    pub fn new(pace: Pace, now: Duration) -> Self {
        let (latency, stall) = (Duration::from_secs(1), Duration::ZERO);
        Self {
            pace,
            safe_since: now,
            running_since: now,
            cutting_since: None,
            latency,
            stall,
            stall_so_far: stall,
            saved_bytes: 0,
            committed: 0,
            was_forced: false,
            forced_latency: Duration::ZERO,
            progress: None,
            urgent_from: None,
            held: Stopwatch::default(),
            idle: Stopwatch::default(),
            excused: Stopwatch::default(),
            began: now,
            first_interval: None,
            waiver: Waiver::default(),
        }
    }

    /// A job that has been hit may be hit again, so it commits soon, and then at intervals that double.
    pub fn hurry(&mut self, failures_in_a_row: u32, respite: Duration) {
        let halvings = failures_in_a_row.saturating_sub(1);
        self.first_interval = Some(FIRST_CUT_AFTER_FAILURE.max(respite) / 2_u32.saturating_pow(halvings));
    }

    /// The respite of the next attempt, if this one failed now. Dear cuts are worth hurrying only if faults come often.
    pub fn respite(&self, now: Duration) -> Duration {
        let respite = (RUN_PER_STALL * self.forced_latency).min((now - self.began) / CUTS_PER_FAILURE).min(LOSS_TARGET);
        Duration::from_secs(respite.as_secs())
    }

    /// How long the job has waited for requests.
    pub fn idle_time(&self) -> Duration {
        self.idle.total
    }

    /// Tells it whether the job waits for a rank or a machine that is at fault.
    pub fn note_fault(&mut self, is_at_fault: bool, now: Duration) {
        self.excused.look(is_at_fault && self.held.since.is_some(), now);
    }

    /// What a crash may lose without the bound, going by the last commit and by the one that is under way.
    pub fn unbounded_loss(&self, now: Duration) -> Duration {
        let latency = self.latency.max(now - self.cutting_since.unwrap_or(now));
        (latency + latency.max(RUN_PER_STALL * self.stall)).max(now - self.running_since).max(MAX_EXPOSURE)
    }

    /// Whether a cut is on its way to a commit.
    pub fn is_cutting(&self) -> bool {
        self.cutting_since.is_some()
    }

    /// Whether all that was done before the commit became urgent is committed.
    pub fn has_caught_up(&self) -> bool {
        self.urgent_from.is_some_and(|safe_point| self.committed >= safe_point)
    }

    /// Whether the job is set to end before it has more to lose than a crash may cost. Its last commit is then enough.
    fn is_short_job(&self, now: Duration) -> bool {
        let is_fresh = self.committed == 0 && self.first_interval.is_none();
        let Some([(first, since), (last, until)]) = self.progress.filter(|_| is_fresh) else { return false };
        let (done, left) = (last.work_done - first.work_done, last.work_total.saturating_sub(last.work_done));
        let left = Duration::try_from_secs_f64((until - since).as_secs_f64() * left as f64 / done as f64);
        left.is_ok_and(|left| until.saturating_add(left).max(now) - self.safe_since < LOSS_TARGET)
    }

    /// Holds and releases the boards. Cheap safe points get the second half of each interval to come along, and three
    /// quarters if none came in the last.
    pub fn step(&mut self, commits: &mut Commits, crews: &[&CrewView], is_urgent: bool, now: Duration) {
        self.measure(commits, crews, now);
        self.urgent_from = self.urgent_from.filter(|_| is_urgent);
        // What the ranks have gained since the last cut will be in the next, which takes that much longer.
        let grown_bytes = fullest_bytes(crews).saturating_sub(self.saved_bytes);
        let guess = Duration::from_secs_f64(grown_bytes as f64 / ASSUMED_BYTES_PER_SECOND);
        let interval =
            LOSS_TARGET.saturating_sub(self.latency.max(self.forced_latency).max(guess)).max(LOSS_TARGET / 4);
        let interval =
            self.first_interval.map_or(interval, |first| interval.min(first.max(self.safe_since - self.began)));
        let (least, least_if_cheap) = self.least_runs();
        let is_timed = self.pace == Pace::Timed && !self.is_cutting() && !self.is_short_job(now);
        let is_due = |after, least| is_timed && now - self.safe_since >= after && now - self.running_since >= least;
        // When some ranks have cut without being forced to, the others cannot know that the cut is near.
        let is_awaited = self.is_cutting() && crews.iter().any(|crew| !crew.held_back.is_empty());
        let wants_any = (is_urgent && !self.has_caught_up()) || is_awaited || is_due(interval, least);
        let wants_cheap = wants_any || is_due(interval / if self.was_forced { 4 } else { 2 }, least_if_cheap);

        let order = &mut commits.order;
        let is_obeyed = commits.committed.map_or(0, |point| point.obeyed) == order.number;
        let can_order = wants_cheap && is_obeyed;
        let can_escalate = wants_any && order.any_from == u64::MAX;
        if commits.turn.is_multiple_of(2) {
            commits.turn += u64::from(can_order || can_escalate);
        } else if crews.iter().all(|crew| crew.held.0 == commits.turn) {
            let next = crews.iter().map(|crew| crew.held.1).max().unwrap_or(0) + 1;
            if can_order {
                (order.number, order.cheap_from, order.any_from) = (order.number + 1, next, u64::MAX);
            }
            if wants_any {
                order.any_from = order.any_from.min(next);
            }
            self.urgent_from = self.urgent_from.or(is_urgent.then_some(next));
            commits.turn += 1;
        }
    }

    /// How long the ranks run before any cut, and before a cheap one. Only a cost that was measured may put one off.
    fn least_runs(&self) -> (Duration, Duration) {
        let thrifty = RUN_PER_STALL * self.stall;
        if self.waiver.is_given {
            return (thrifty, thrifty);
        }
        // If the ranks will wait anyway, they first run all that they may.
        let least = if self.latency >= LOSS_TARGET { LOSS_TARGET } else { thrifty.min(LOSS_TARGET) };
        (least, if self.was_forced { least.min(LOSS_TARGET / 2) } else { least })
    }

    fn measure(&mut self, commits: &mut Commits, crews: &[&CrewView], now: Duration) {
        let are_ranks_waiting = crews.iter().any(|crew| !crew.held_back.is_empty());
        self.held.look(are_ranks_waiting, now);
        self.idle.look(crews.iter().any(|crew| crew.is_idle), now);
        let committed = commits.committed.map_or(0, |point| point.safe_point);
        if committed > std::mem::replace(&mut self.committed, committed) {
            commits.held_time = self.held.total;
            self.safe_since = self.cutting_since.take().unwrap_or(now);
            let ran_until = (self.running_since + MAX_EXPOSURE).clamp(self.safe_since, now);
            self.running_since = self.safe_since + if self.waiver.is_given { Duration::ZERO } else { now - ran_until };
            (self.latency, self.saved_bytes) = (now - self.safe_since, fullest_bytes(crews));
            self.was_forced = committed >= commits.order.any_from;
            if self.was_forced {
                self.forced_latency = self.latency;
            }
            let stall_so_far = crews.iter().map(|crew| crew.stall).max().unwrap_or_default();
            self.stall = stall_so_far.saturating_sub(std::mem::replace(&mut self.stall_so_far, stall_so_far));
            self.waiver.note_commit(self.latency, self.stall);
        }
        let cost = self.stall_so_far + self.held.total.saturating_sub(self.excused.total);
        self.waiver.weigh(cost, now - self.began, self.stall, are_ranks_waiting && self.excused.since.is_none());
        commits.is_waived = self.waiver.is_given;
        if let Some(new) = crews.iter().filter_map(|crew| crew.progress).reduce(Progress::merge) {
            self.progress = match self.progress.filter(|[first, _]| first.0.work_total == new.work_total) {
                Some([first, last]) => Some([first, if new.work_done > last.0.work_done { (new, now) } else { last }]),
                None => Some([(new, now); 2]),
            };
        }
        if crews.iter().any(|crew| crew.last_cut > committed) {
            self.cutting_since.get_or_insert(now);
        }
    }
}

pub fn fullest_bytes(crews: &[&CrewView]) -> u64 {
    crews.iter().map(|crew| crew.private_bytes).max().unwrap_or(0)
}

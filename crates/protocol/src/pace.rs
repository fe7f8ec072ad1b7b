//! Decides when the ranks cut, so that they seldom have to wait for a commit. The bound itself is theirs to keep.

mod accounts;
mod after_failure;
mod at_risk;
mod covers;
mod due;
mod saves;

use std::time::Duration;

use hashferry_control::{Forecast, Level, MAX_EXPOSURE, Order};
use hashferry_store::SavedWork;

pub use self::at_risk::LossWarnings;
use self::at_risk::Unsaved;
pub use self::covers::Covering;
use super::credit::Credit;
use super::message::{Commits, CrewView};
use super::price::{Price, Prices};
use super::steps::Steps;
use super::strides::Strides;
use super::waiver::Waiver;
use crate::bounds::{RUN_PER_LOCAL_STALL, RUN_PER_STALL, SAMPLE_CUT_BYTES, SHORT_LIFE, STATE_GROWTH, STEP_GROWTH};
use crate::{Pace, Progress};

/// What is wanted now, whatever it costs.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// A save will do, if second copies are dear.
    Cut,
    /// A save with parity, since the disks lack the room for second copies.
    Parity,
    Commit,
}

pub struct Pacer {
    pace: Pace,
    /// When the state was that a crash would go back to.
    safe_since: Duration,
    /// The same, but later by the time that the ranks have had to wait since.
    running_since: Duration,
    unsaved: Unsaved,
    /// When the oldest cut that is not yet committed began.
    cutting_since: Option<Duration>,
    /// What the last commit took from its cut to its record, and how long it held the ranks up.
    latency: Duration,
    stall: Duration,
    stall_so_far: Duration,
    /// What the fullest machine's cuts had come to by then.
    cut_bytes_so_far: u64,
    copies_so_far: (u64, Price),
    pub prices: Prices,
    /// Of a commit at an ordinary safe point, as things stand.
    price: Price,
    hoped_cost: Duration,
    /// Of a local save there, if one is to stand in for that commit.
    local_price: Option<Price>,
    pub may_save_locally: bool,
    pub covering: Covering,
    /// The running time from the last commit to the last save since.
    pub saved_work: SavedWork,
    /// The ranks are reading a local save back, and have yet to show what its copies would take.
    pub awaits_restore: bool,
    /// The attempt ends once the need is met, so a later cut would only put that off.
    pub is_ending: bool,
    credit: Credit,
    /// What it has paid for deposits. Any beyond their allowance were made for lack of memory, and are no cost of saving.
    deposit_time: Duration,
    steps: Steps,
    last_look: Duration,
    /// The memory of the fullest machine's ranks at the last commit.
    saved_bytes: u64,
    /// The safe point of the last commit or local save, and which that was.
    committed: u64,
    level: Level,
    /// The solver has waited for that commit.
    was_awaited: bool,
    /// The last commit could not wait for a cheap safe point.
    was_forced: bool,
    /// What the last such commit took. Cheap ones since say nothing of the next.
    forced_latency: Duration,
    /// The solver's first word of its progress in this attempt, and its newest, each with when it came.
    progress: Option<[(Progress, Duration); 2]>,
    need: Option<Need>,
    /// The first safe point after that arose.
    urgent_from: Option<u64>,
    held: Stopwatch,
    /// Since when a rank has waited with no cut under way.
    stranded_since: Option<Duration>,
    idle: Stopwatch,
    /// The holds of the boards since the last commit.
    ordering: Stopwatch,
    /// A rank or a machine has been at fault since then, or the leader suspended, so the next one says nothing of prices.
    was_at_fault: bool,
    is_at_fault: bool,
    /// The part of the ranks' waiting that was for a rank or a machine, and says nothing of what commits cost.
    excused: Stopwatch,
    began: Duration,
    /// When the ranks were first seen at a safe point, and so had restored their state.
    restored: Option<Duration>,
    /// After a failure, how soon the first cut is due.
    first_interval: Option<Duration>,
    fruitless: u32,
    minds_cost: bool,
    strides: Option<Strides>,
    /// The ranks are to wait for the next commit because the job is hit often, which says nothing of the bound's cost.
    is_awaiting: bool,
    /// The safe point that the attempt has resumed from, and how many more it has committed in its first seconds.
    resumed_from: u64,
    gain: u64,
    earlier_gain: u64,
    /// A cut has been ordered that was forecast to be large enough for a price. It may have written far less.
    has_sampled: bool,
    waiver: Waiver,
    /// Since the last commit, a cut that was due has had to wait for credit, or for room on a disk.
    was_put_off: bool,
    /// The bound has been waived until the next commit, on the word of the prices.
    has_foreseen_waiver: bool,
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
            unsaved: Unsaved::default(),
            cutting_since: None,
            latency,
            stall,
            stall_so_far: stall,
            cut_bytes_so_far: 0,
            copies_so_far: Default::default(),
            prices: Prices::default(),
            price: Price::default(),
            hoped_cost: Duration::ZERO,
            local_price: None,
            may_save_locally: false,
            covering: Covering::default(),
            saved_work: SavedWork::default(),
            awaits_restore: false,
            is_ending: false,
            credit: Credit::new(),
            deposit_time: Duration::ZERO,
            steps: Steps::default(),
            last_look: now,
            saved_bytes: 0,
            committed: 0,
            level: Level::Commit,
            was_awaited: false,
            was_forced: false,
            forced_latency: Duration::ZERO,
            progress: None,
            need: None,
            urgent_from: None,
            held: Stopwatch::default(),
            stranded_since: None,
            idle: Stopwatch::default(),
            ordering: Stopwatch::default(),
            was_at_fault: false,
            is_at_fault: false,
            excused: Stopwatch::default(),
            began: now,
            restored: None,
            first_interval: None,
            fruitless: 0,
            minds_cost: false,
            strides: None,
            is_awaiting: false,
            resumed_from: 0,
            gain: 0,
            earlier_gain: 0,
            has_sampled: false,
            waiver: Waiver::default(),
            was_put_off: false,
            has_foreseen_waiver: false,
        }
    }

    /// How long the job has waited for requests.
    pub fn idle_time(&self) -> Duration {
        self.idle.total
    }

    /// Tells it whether the job waits for a rank or a machine that is at fault.
    pub fn note_fault(&mut self, is_at_fault: bool, now: Duration) {
        (self.is_at_fault, self.was_at_fault) = (is_at_fault, self.was_at_fault || is_at_fault);
        self.excused.look((is_at_fault || self.is_awaiting) && self.held.since.is_some(), now);
    }

    /// What a crash may lose without the bound, going by the last commit and by the one that is under way.
    pub fn unbounded_loss(&self, now: Duration) -> Duration {
        let price = self.next_price();
        let latency = self.latency.max(price.latency).max(now - self.cutting_since.unwrap_or(now));
        let run_per_stall = if self.local_price.is_some() { RUN_PER_LOCAL_STALL } else { RUN_PER_STALL };
        let interval = latency.max(run_per_stall * price.cost) + STEP_GROWTH * self.steps.longest();
        (latency + interval).max(self.at_risk(now)).max(MAX_EXPOSURE)
    }

    /// What a crash would lose now.
    pub fn at_risk(&self, now: Duration) -> Duration {
        now - self.running_since
    }

    /// Whether a cut is on its way to a commit.
    pub fn is_cutting(&self) -> bool {
        self.cutting_since.is_some()
    }

    /// Whether all that was done before the need arose is as safe as that asks.
    pub fn has_caught_up(&self) -> bool {
        (self.level == Level::Commit || self.need != Some(Need::Commit))
            && self.urgent_from.is_some_and(|safe_point| self.committed >= safe_point)
    }

    /// Holds and releases the boards.
    pub fn step(&mut self, commits: &mut Commits, crews: &[&CrewView], need: Option<Need>, now: Duration) {
        self.measure(commits, crews, now);
        let is_urgent = need.is_some();
        self.need = need;
        self.urgent_from = self.urgent_from.filter(|_| is_urgent && !commits.is_damaged);
        self.awaits_restore &= crews.iter().any(|crew| crew.is_restoring) && !crews.iter().any(|crew| crew.is_idle);
        let is_last_cut_made =
            self.is_ending && need == Some(Need::Parity) && self.has_caught_up() && !self.is_cutting();
        if (self.awaits_restore || is_last_cut_made) && commits.turn.is_multiple_of(2) {
            return;
        }
        let (is_any_due, is_cheap_due) = match self.pace {
            Pace::Interval(interval) => self.due_cuts_at(interval, crews, now),
            _ => self.due_cuts(commits, crews, now),
        };
        // When some ranks have cut without being forced to, the others cannot know that the cut is near.
        let is_awaited = self.is_cutting() && crews.iter().any(|crew| !crew.held_back.is_empty());
        let overdue = self.are_copies_overdue(commits, crews, now).then_some(Level::Commit);
        let overdue = overdue.or(self.renewal(commits, crews, now));
        let overdue = overdue.filter(|_| !self.is_cutting() && !self.lacks_disk(crews));
        let is_overdue = overdue.is_some();
        let cheap_overdue = self.awaits_cheap_commit(crews, now).then_some(Level::Commit);
        let cheap_overdue = cheap_overdue.or(self.last_renewal(commits, crews)).filter(|_| !self.is_cutting());
        let wants_any = (is_urgent && !self.has_caught_up()) || is_overdue || is_awaited || is_any_due;
        let wants_cheap = wants_any || is_cheap_due || cheap_overdue.is_some();

        // With a second cut, the strides of later attempts grow however slow commits are.
        let is_young = commits.order.number < 2 || now - self.began < SHORT_LIFE;
        let strides = self.strides.as_ref().filter(|_| is_young && !self.is_cutting() && !self.lacks_disk(crews));
        let goal = strides.map(|strides| self.resumed_from + strides.goal(self.gain));

        let is_worth_any_cost = self.pace != Pace::Timed || (self.is_due_after_failure(now) && !self.minds_cost);
        let is_forced = is_urgent || is_overdue || is_awaited || goal.is_some() || is_worth_any_cost;
        let (prices, most_cost) = (self.prices, self.most_cost(is_any_due, crews, now));
        let needs_copies = need.is_some_and(|need| need != Need::Cut) || overdue == Some(Level::Commit);
        let may_be_save = self.are_copies_dear() || is_overdue || self.saves_within_evaluations(now);
        let any_level = if may_be_save && !needs_copies { Level::LocalSave } else { Level::Commit };
        let cheap_level = cheap_overdue.unwrap_or_else(|| self.cheap_cut(crews).0);
        let (cheap_level, covers_cheap) =
            if self.has_large_plan() { (cheap_level, false) } else { self.level_to_order(cheap_level, need) };
        let (any_level, covers_any) = self.level_to_order(any_level, need);
        let (is_obeyed, unsent_bytes) = (is_order_done(commits, crews), self.unsent_bytes(crews));
        let most_bytes = |order: Order| {
            let level = if order.any_from == u64::MAX { order.cheap_level } else { order.any_level };
            let is_forced = is_forced || (cheap_overdue.is_some() && order.any_from == u64::MAX);
            if is_forced { u64::MAX } else { prices.most_bytes(level, unsent_bytes, most_cost) }
        };

        let order = &mut commits.order;
        let can_order = (wants_cheap || goal.is_some()) && is_obeyed;
        let can_escalate = wants_any && (order.any_from == u64::MAX || (order.is_far_off && !is_obeyed));
        let can_allow_more = !is_obeyed && order.most_bytes.is_some_and(|bytes| bytes < most_bytes(*order) / 3 * 2);
        if commits.turn.is_multiple_of(2) {
            commits.turn += u64::from(can_order || can_escalate || (can_allow_more && !self.is_cutting()));
        } else if crews.iter().all(|crew| crew.held.0 == commits.turn) {
            let next = crews.iter().map(|crew| crew.held.1).max().unwrap_or(0) + 1;
            if can_order {
                let (number, from) = (order.number + 1, goal.map(|goal| goal.max(next)));
                *order = Order {
                    number,
                    cheap_from: from.unwrap_or(next),
                    any_from: from.unwrap_or(u64::MAX),
                    is_awaited: from.is_some(),
                    is_far_off: from > Some(next),
                    most_bytes: None,
                    cheap_level,
                    any_level,
                };
                self.covering.stands_in = [covers_cheap, from.is_some() && covers_any];
            }
            if wants_any {
                self.covering.stands_in[1] |= covers_any;
                order.any_level = if order.any_from == u64::MAX { any_level } else { order.any_level };
                (order.cheap_from, order.any_from) = (order.cheap_from.min(next), order.any_from.min(next));
                order.is_far_off = false;
                self.has_sampled |= would_sample(forecast(crews));
            }
            order.most_bytes = match can_order {
                // Where no cut could be too dear, the ranks are spared their meeting.
                true => Some(most_bytes(*order)).filter(|bytes| bytes / STATE_GROWTH < fullest_bytes(crews)),
                false => order.most_bytes.map(|bytes| bytes.max(most_bytes(*order))),
            };
            self.urgent_from = self.urgent_from.or(is_urgent.then_some(next));
            commits.turn += 1;
        }
        self.is_awaiting = order.is_awaited && (can_order || !is_obeyed);
        self.ordering.look(!commits.turn.is_multiple_of(2), now);
    }
}

fn forecast(crews: &[&CrewView]) -> Forecast {
    crews.iter().fold(Forecast::default(), |all, crew| all.merge(crew.forecast, u64::max))
}

/// A cheap safe point that has not been seen yet is taken to have half the bytes of an ordinary one.
fn cheap_bytes(crews: &[&CrewView]) -> u64 {
    let Forecast { any_cut_bytes, cheap_cut_bytes, .. } = forecast(crews);
    let any_bytes = any_cut_bytes.or(cheap_cut_bytes).unwrap_or(0);
    cheap_cut_bytes.map_or(any_bytes / 2, |bytes| bytes.min(any_bytes))
}

fn is_declined(order: Order, crews: &[&CrewView]) -> bool {
    forecast(crews).declined_order == Some(order.number)
}

/// Whether the last order has led to a commit, or never will.
fn is_order_done(commits: &Commits, crews: &[&CrewView]) -> bool {
    commits.committed.map_or(0, |point| point.obeyed) == commits.order.number || is_declined(commits.order, crews)
}

fn would_sample(forecast: Forecast) -> bool {
    forecast.any_cut_bytes >= Some(SAMPLE_CUT_BYTES)
}

pub fn fullest_bytes(crews: &[&CrewView]) -> u64 {
    crews.iter().map(|crew| crew.private_bytes).max().unwrap_or(0)
}
